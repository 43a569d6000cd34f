"""A bill of materials or a title that counts the spines must have as many as the cables do."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from fabricsearch.fabric.cable_rows import shown
from fabricsearch.importing.columns import role_of
from fabricsearch.importing.known import KnownDevices, has_number
from fabricsearch.importing.mapping import question
from fabricsearch.importing.marks import is_other_network
from fabricsearch.importing.tables import Line

_QUANTITY = r"([0-9]{1,4})(?: (?:pcs|ea|units)\.?)?"
_LINE = re.compile(
    rf"(.*)(?<!for )(?<!for the )\bspine(?:s|[ -]switch(?:es)?) {_QUANTITY}(?: [$€£]?[0-9.,]+)*"
)
"""As in `QM9700, Spine switch, 4`, with any prices."""
_OF_A_SPINE = {"spine", "spines", "switch", "switches", "additional", "extra", "further", "managed"}
_OF_A_SPINE |= {"unmanaged", "compute", "fabric", "infiniband", "ib", "ndr", "xdr", "hdr", "nvidia"}
_OF_A_SPINE |= {"x", "pcs", "ea", "units", "eur", "usd", "gbp"}
"""With any other word, an item may be a part of a spine, or the spine of another network."""
_A_VARIANT, _VARIANTS = re.compile(r"spine switch(es)?(,| \(| -)"), ","
"""`Spine switch, reverse airflow` may make up the number, but need not be a further spine."""
_AN_ITEM = re.compile("item|desc|product|device|equipment", re.I)
_A_SWITCH = re.compile(r"(?<!for )(?<!of )\bswitch(es)?($|,| \(| with)")
_LEAVES = re.compile(r"lea(?:f|ves)(?: switch(?:es)?)? ([0-9]{1,4})(?!\S)")
_LEFT_OUT = re.compile(r"\b(not?|excl\w*|without|and)\b|&", re.I)
_HEADING_WORDS = 4
_OF_A_SHARE = re.compile(
    r"\b(per|each|every|pod|plane|rack|cabinet|row|side|feed|su)\b|^[a-z][0-9]{2}:", re.I
)
_ALL = re.compile(
    r"(^|[,;:] ?|only |quote |offer )([0-9]+ ?x?|three|four|six|eight) spine(s| switches)"
    r"($|[,;.]| (are |will be )?(ordered|bought|quoted|included|offered|delivered|supplied))",
    re.I,
)
"""Unlike `Any 2 spines may be drained`, it counts them all."""


class Count(NamedTuple):
    """Some words of the file that count spines."""

    place: str
    text: str
    spines: int


Bill = dict[tuple[int, str], list[Count]]
"""By a table's number and an item. The spines themselves are the item with no name."""


def billed(
    lines: Iterable[tuple[str, Line]], upper: set[str], leaves: int, plain: Callable[[str], str]
) -> Bill:
    """Each line has its sheet. `plain` gives a text's words, if they may count this fabric's.

    A table with no title for quantities, and too few `leaves`, gives heights, pages or the like.
    """
    known, bill = KnownDevices(upper), defaultdict[tuple[int, str], list[Count]](list)
    table, column, last_sheet, heading, no_bills = 0, -1, None, "", set()
    for sheet, line in lines:
        titled = [at for at, cell in enumerate(line.cells) if _is_quantity(cell)]
        is_heading, words = line.text in line.cells, plain(line.text)
        if sheet != last_sheet:
            heading = sheet
        if is_heading:
            heading = line.text if line.text.count(" ") < _HEADING_WORDS else sheet
        if titled or sheet != last_sheet:
            table, column, last_sheet = table + 1, min(titled, default=-1), sheet
            roles = [at for at, cell in enumerate(line.cells) if not _AN_ITEM.search(cell)]
        if is_heading or (is_other_network(heading) and not _LEFT_OUT.search(heading)):
            continue
        if column < 0 and (found := _LEAVES.match(words)) and int(found[1]) < leaves:
            no_bills.add(table)
        if "spine" not in words or known.named_in(line.text):
            continue
        item, spines = _counted(line, column, roles, plain)
        if spines and not re.search("lea[fv]", item):
            bill[table, item].append(Count(f"line {line.place}", line.text, spines))
    return {key: counts for key, counts in bill.items() if key[0] not in no_bills}


def _counted(
    line: Line, column: int, roles: list[int], plain: Callable[[str], str]
) -> tuple[str, int]:
    """The line's item, and its quantity or 0. `roles` are the columns not titled as items."""
    if count := re.fullmatch(_QUANTITY, line.cell(column).lower()):
        cells = [plain(cell).strip() for cell in line.cells if cell.strip() != line.cell(column)]
        is_role = any(line.cell(at).lower() == "spine" for at in roles)
        if is_role and not any(map(_A_SWITCH.search, cells)):  # Of what the other cells name.
            return _other_words(" ".join(cells)), int(count[1])
        if any("spine" in cell and not _other_words(cell) for cell in cells):
            return "", int(count[1])
        if any(map(_A_VARIANT.match, cells)):
            return _VARIANTS, int(count[1])
    found = _LINE.fullmatch(plain(line.text))
    return (_other_words(found[1]), int(found[2])) if found else ("", 0)


def _is_quantity(title: str) -> bool:
    return 0 < len(title) < 20 and not has_number(title) and role_of(title) == "quantity"


def _other_words(item: str) -> str:
    found = re.findall(r"[\w-]+", re.sub(r"([0-9]|[0-9]g\w*) ports?\b", r"\1", item))
    words = (word.strip("-") for word in found if not has_number(word))
    return " ".join(word for word in words if not _OF_A_SPINE.issuperset(word.split("-")))


def check_spines(
    bill: Bill, said: list[Count], upper: set[str], most: float, is_flat: bool
) -> None:
    """An item's lines add up. Beside the spines, the other items of a `bill` are their parts.

    `upper` switches have no GPU, and if the wiring `is_flat` all are spines. A number above `most`
    is a model or a price.
    """
    items = {key: [c for c in item if 0 < c.spines <= most] for key, item in bill.items()}
    said = [count for count in said if 0 < count.spines <= most]
    is_right = len(upper) in (_total(each) for key, each in items.items() if key[1] != _VARIANTS)
    variants = [count for key in [*items] if key[1] == _VARIANTS for count in items.pop(key)]
    for item in [[count] for count in said] + [*items.values()] * (not is_right):
        if _total(item) > len(upper):
            raise _ask(item, upper, "lost. Add them")
    every = [count for (_, item), counts in items.items() if not item for count in counts]
    every += [count for count in said if _ALL.search(count.text) and count not in every]
    is_whole = is_flat and not any(_OF_A_SHARE.search(count.text) for count in every)
    is_right |= _total(every + variants) == len(upper)
    if is_whole and not is_right and 0 < _total(every) < len(upper):
        raise _ask(every, upper, "withdrawn. Delete their rows")


def _total(counts: list[Count]) -> int:
    return sum(count.spines for count in counts)


def _ask(counts: list[Count], upper: set[str], cause: str) -> Exception:
    said = " and ".join(f"{count.place} says {shown(count.text)}" for count in counts[:3])
    return question(
        f"{said}, but the rows have {len(upper):,}, so some may be {cause}. If those words are "
        "about something else, pass over them",
        "skip_remarks",
        True,
    )
