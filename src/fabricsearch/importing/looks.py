"""How a workbook shows a row, in words."""

from functools import lru_cache
from typing import NamedTuple

from fabricsearch.importing.tables import Cable

STRUCK, HIDDEN = "struck out", "hidden"
BOLD, UNDERLINED = "in bold", "underlined"


class Look(NamedTuple):
    """Each trait in words, or empty."""

    gone: str = ""
    ink: str = ""
    ground: str = ""
    slant: str = ""
    weight: str = ""


PLAIN = Look()


class Styled(list[str]):
    """A workbook's row, with the looks of those of its columns that have one."""

    looks: dict[int, Look]


@lru_cache(maxsize=2**12)
def together(*looks: Look) -> Look:
    return Look(*map(max, zip(PLAIN, *looks, strict=True)))


def traits_of(cable: Cable) -> tuple[str, ...]:
    """The look of its devices, ports and quantity, and then that of its other cells."""
    if not isinstance(cells := cable.row.cells, Styled):
        return (*PLAIN, *PLAIN)
    header = cable.table.header
    main = {header.a, header.b, *header.having("a_port", "b_port", "quantity")}
    own = together(*(cells.looks.get(at, PLAIN) for at in main))
    others = together(*(cells.looks.get(at, PLAIN) for at in header.roles.keys() - main))
    return (*own, *(each and f"{each} in another cell" for each in others))
