"""A bill of materials or a title that counts the spines must have as many as the cables do."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from fabricsearch.fabric.cable_rows import shown
from fabricsearch.fabric.sheets.columns import role_of
from fabricsearch.fabric.sheets.known import KnownDevices, has_number
from fabricsearch.fabric.sheets.mapping import question
from fabricsearch.fabric.sheets.tables import Line

_QUANTITY = r"([0-9]{1,4})(?: (?:pcs|ea|units)\.?)?"
_LINE = re.compile(
    rf"(.*)(?<!for )(?<!for the )\bspine(?:s|[ -]switch(?:es)?) {_QUANTITY}(?: [$€£]?[0-9.,]+)*"
)
"""As in `QM9700, Spine switch, 4`, with any prices."""
_OF_A_SPINE = {"spine", "spines", "switch", "switches", "additional", "extra", "further", "managed"}
_OF_A_SPINE |= {"unmanaged", "compute", "fabric", "infiniband", "ib", "ndr", "xdr", "hdr", "nvidia"}
_OF_A_SPINE |= {"x", "port", "ports"}
"""With any other word, an item may be a part of a spine, or the spine of another network."""
_OF_A_SHARE = re.compile(r"\b(per|each|every|pod|plane|rack|row|su)\b", re.I)
_ALL = re.compile(
    r"(^|[,;:] ?|only )[0-9]+ ?x? spine(s| switches)"
    r"($|[,;.]| (are |will be )?(ordered|bought|quoted|included|offered))",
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


def billed(lines: Iterable[tuple[str, Line]], upper: set[str], plain: Callable[[str], str]) -> Bill:
    """Each line has its sheet. `plain` gives a text's words, if they may count this fabric's."""
    known, bill = KnownDevices(upper), defaultdict[tuple[int, str], list[Count]](list)
    table, column, last_sheet = 0, -1, None
    for sheet, line in lines:
        titled = [at for at, cell in enumerate(line.cells) if _is_quantity(cell)]
        if titled or sheet != last_sheet:
            table, column, last_sheet = table + 1, min(titled, default=-1), sheet
        if "spine" not in (words := plain(line.text)) or known.named_in(line.text):
            continue
        count = re.fullmatch(_QUANTITY, line.cell(column).lower())
        if count and any("spine" in c and not _other_words(c) for c in map(plain, line.cells)):
            item, spines = "", count[1]
        elif line.text not in line.cells and (found := _LINE.fullmatch(words)):  # No heading.
            item, spines = _other_words(found[1]), found[2]
        else:
            continue
        if not re.search("lea[fv]", item):
            bill[table, item].append(Count(f"line {line.place}", line.text, int(spines)))
    return bill


def _is_quantity(title: str) -> bool:
    return 0 < len(title) < 20 and not has_number(title) and role_of(title) == "quantity"


def _other_words(item: str) -> str:
    words = (word.strip("-") for word in re.findall(r"[\w-]+", item) if not has_number(word))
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
    is_right = len(upper) in map(_total, items.values())
    for item in [[count] for count in said] + [*items.values()] * (not is_right):
        if _total(item) > len(upper):
            raise _ask(item, upper, "lost. Add them")
    every = [count for (_, item), counts in items.items() if not item for count in counts]
    every += [count for count in said if _ALL.search(count.text) and count not in every]
    is_whole = is_flat and not any(_OF_A_SHARE.search(count.text) for count in every)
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
