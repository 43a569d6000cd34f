"""A bill of materials or a title that counts the spines must have as many as the cables do."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from fabricsearch.fabric.cable_evidence import family
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.fabric.sheets.columns import role_of
from fabricsearch.fabric.sheets.known import KnownDevices, has_number
from fabricsearch.fabric.sheets.mapping import question
from fabricsearch.fabric.sheets.tables import Line

_ITEM = r"(?P<item>.*?)(?<!for )(?<!for the )(?<!to )(?<!leaf )(?<![\w/-])spine"
_QUANTITY = r"(?P<count>[0-9]{1,4})(?: (?:pcs|ea|units)\.?)?"
_LINE = re.compile(rf"{_ITEM}(?:s|[ -]switch(?:es)?) {_QUANTITY}(?: [$€£]?[0-9.,]+)*")
"""As in `QM9700, Spine switch, 4`, with any prices."""
_CELL = re.compile(rf"{_ITEM}(?:s?|[ -]switch(?:es)?(?P<details>(?:, | ?\(| - | (?=\S*[0-9])).*)?)")
_A_PART = re.compile(r"cable|cord|optic|transceiver|kit|licen|support|spare|psu|\bfan|aoc|dac")
_FURTHER = {"additional", "extra", "further", "more", "managed", "unmanaged"}
_OF_A_SHARE = re.compile(
    r"\b(per|each|every|pod|plane|rack|row|su|super|loss)\b|super-?spine|fail|toler|surviv", re.I
)
_HEADING = re.compile(r"\W*spines?( switch(es)?)? [0-9]+\W*", re.I)


class Count(NamedTuple):
    """Some words of the file that count spines."""

    place: str
    text: str
    spines: int


def billed(
    lines: Iterable[tuple[str, Line]], upper: set[str], plain: Callable[[str], str]
) -> list[list[Count]]:
    """The lines of each sheet that count spines, item by item. `plain` gives a text's words."""
    known, columns = KnownDevices(upper), dict[str, int]()
    items: dict[object, list[Count]] = defaultdict(list)
    for sheet, line in lines:
        if titled := [at for at, cell in enumerate(line.cells) if _is_quantity(cell)]:
            columns[sheet] = titled[0]
        if "spine" not in (words := plain(line.text)) or known.named_in(line.text):
            continue
        for item, count in _items(line, words, line.cell(columns.get(sheet, -1)), plain):
            own = [word for word in item.split() if not (has_number(word) or word in _FURTHER)]
            items[sheet, *own].append(Count(f"line {line.place}", line.text, count))
            break
    return [*items.values()]


def _is_quantity(title: str) -> bool:
    return 0 < len(title) < 20 and not has_number(title) and role_of(title) == "quantity"


def _items(
    line: Line, words: str, quantity: str, plain: Callable[[str], str]
) -> Iterator[tuple[str, int]]:
    """A line of one cell, such as `Spine switch 2`, is a heading."""
    if count := re.fullmatch(_QUANTITY, quantity.lower()):
        for found in (_CELL.fullmatch(plain(cell).strip()) for cell in line.cells):
            if found and not _A_PART.search(found[0]):
                yield found["item"], int(count["count"])
    found = _LINE.fullmatch(words) if line.text not in line.cells else None
    if found and not _A_PART.search(found["item"]):
        yield found["item"], int(found["count"])


def check_spines(bill: list[list[Count]], said: list[Count], upper: set[str], most: float) -> None:
    """An item's lines add up. Beside the spines, the other items of a `bill` are their parts.

    `upper` switches have no GPU. A number above `most` is a model or a price.
    """
    items = [kept for item in bill if (kept := [c for c in item if 0 < c.spines <= most])]
    said = [count for count in said if 0 < count.spines <= most]
    is_right = len(upper) in map(_total, items)
    for item in [[count] for count in said] + items * (not is_right):
        if _total(item) > len(upper):
            raise _ask(item, upper, "lost. Add them")
    every = [count for count in said if count.spines > 1 and not _HEADING.fullmatch(count.text)]
    every += [count for item in items for count in item if count not in every]
    is_whole = not any(_OF_A_SHARE.search(count.text) for count in every)
    if is_whole and 0 < _total(every) < len(upper) and len(set(map(family, upper))) == 1:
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
