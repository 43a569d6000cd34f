"""A row that is struck out, hidden or coloured may be saying that it is no cable."""

from itertools import groupby, pairwise, starmap
from operator import ne

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.sheets.mapping import Mapping, mapping_line, question
from fabricsearch.fabric.sheets.marks import set_apart
from fabricsearch.fabric.sheets.tables import Cable

STRUCK, HIDDEN = "struck out", "hidden"
FORMAT = "format"
"""What a mapping calls a row's look, as if it were a column."""

_BANDS = 16


class Styled(list[str]):
    """A workbook's row, with the looks of those of its columns that have one."""

    looks: dict[int, str]


def look_of(cable: Cable) -> str:
    """That of its devices and ports. An old length that is struck out says nothing of the cable."""
    if not isinstance(cells := cable.row.cells, Styled):
        return ""
    header = cable.table.header
    looks = {cells.looks.get(at, "") for at in (*header.ends, *header.having("quantity"))}
    return STRUCK if STRUCK in looks else max(looks)


def check_struck_or_hidden(cables: list[Cable], mapping: Mapping) -> None:
    """Installers also strike out what they have laid, so such a row is not simply left out."""
    for cable in () if mapping.skips(FORMAT) else cables:
        if look_of(cable) in (STRUCK, HIDDEN):
            raise _ask(cable, mapping)


def check_colours(cables: list[Cable], upper: set[str], mapping: Mapping) -> None:
    """`upper` switches have no GPU."""
    looks = [] if mapping.skips(FORMAT) else [*map(look_of, cables)]
    if not _is_banded(looks) and (cable := set_apart(cables, looks, upper)) and look_of(cable):
        raise _ask(cable, mapping)


def _is_banded(looks: list[str]) -> bool:
    """Anywhere, since each heading and each row that is left out breaks the pattern."""
    runs = groupby(starmap(ne, pairwise(looks)))
    return any(differ and len([*run]) + 1 >= _BANDS for differ, run in runs)


def _ask(cable: Cable, mapping: Mapping) -> Unbuildable:
    return question(
        f"line {cable.line} is {look_of(cable)}. If such rows are cables of the fabric, give "
        f"`{mapping_line('skip_columns', [*mapping.skip_columns, FORMAT])}`. If not, leave "
        "them out",
        "skip_rows",
        [*mapping.skip_rows, f"{FORMAT}={look_of(cable)}"],
    )
