"""A row that is struck out, hidden or coloured may be saying that it is no cable."""

from collections import Counter
from functools import cache, lru_cache
from itertools import groupby, pairwise, starmap
from operator import ne
from typing import NamedTuple

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import refusal
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.mapping import Mapping, mapping_line, question
from fabricsearch.importing.marks import set_apart, singled_out
from fabricsearch.importing.tables import Cable

STRUCK, HIDDEN = "struck out", "hidden"
BY_A_RULE = "perhaps marked by a conditional format"
BOLD, UNDERLINED = "in bold", "underlined"
FORMAT = "format"
"""What a mapping calls a row's look, as if it were a column."""

_BANDS = 16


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


def look_of(cable: Cable) -> Look:
    """That of its devices and ports. An old length that is struck out says nothing of the cable."""
    if not isinstance(cells := cable.row.cells, Styled):
        return PLAIN
    header = cable.table.header
    return together(
        *(cells.looks.get(at, PLAIN) for at in (*header.ends, *header.having("quantity")))
    )


def traits_of(cable: Cable) -> tuple[str, ...]:
    """Its look, and then that of its other cells."""
    if not isinstance(cells := cable.row.cells, Styled):
        return (*PLAIN, *PLAIN)
    roles = cable.table.header.roles
    others = (look for at, look in cells.looks.items() if roles.get(at, "skipped") != "skipped")
    return (*look_of(cable), *(each and f"{each} in another cell" for each in together(*others)))


def check_struck_or_hidden(cables: list[Cable], mapping: Mapping) -> None:
    """Installers also strike out what they have laid, so such a row is not simply left out."""
    for cable in () if mapping.skips(FORMAT) else cables:
        if trait := look_of(cable).gone:
            raise _ask(cable, trait, mapping)


def check_colours(cables: list[Cable], upper: set[str], mapping: Mapping) -> None:
    """`upper` switches have no GPU. A colour that GPUs' links have too may hide one that marks."""
    looks, name = [] if mapping.skips(FORMAT) else [*map(traits_of, cables)], cache(plain_name)
    for traits in filter(any, zip(*looks, strict=True)):
        pairs = zip(cables, traits, strict=True)
        below = {trait for cable, trait in pairs if upper.isdisjoint(map(name, cable[:3:2]))}
        bands, judge = _bands(traits), set_apart
        if max(traits).startswith((BOLD, UNDERLINED)):  # These also part a list into groups.
            bands, judge = bands | below | _openers(cables, traits), singled_out
        for decoration in bands, bands | below:
            marks = ["" if trait in decoration else trait for trait in traits]
            if (cable := judge(cables, marks, upper)) and (mark := marks[cables.index(cable)]):
                raise _ask(cable, mark, mapping)


def _openers(cables: list[Cable], traits: tuple[str, ...]) -> set[str]:
    """Those that only start a device's rows."""
    openers = set(traits)
    for _, run in groupby(zip(cables, traits, strict=True), lambda x: x[0].a):
        first, *others = (trait for _, trait in run)
        openers -= set(others or [first])
    return openers


def _bands(traits: tuple[str, ...]) -> set[str]:
    """The two that alternate. Each heading and each row that is left out breaks their pattern."""
    runs = groupby(starmap(ne, pairwise(traits)))
    if not any(differ and len([*run]) + 1 >= _BANDS for differ, run in runs):
        return set()
    in_step, last = Counter[str](), dict[str, int]()
    for at, trait in enumerate(traits):
        in_step[trait] += (at - last.get(trait, at - 1)) % 2 == 0
        last[trait] = at
    return {trait for trait, _ in in_step.most_common(2)}


def _ask(cable: Cable, trait: str, mapping: Mapping) -> Unbuildable:
    problem = (
        f"line {cable.line} is {trait}. If such rows are cables of the fabric, give "
        f"`{mapping_line('skip_columns', [*mapping.skip_columns, FORMAT])}`"
    )
    if trait.startswith(BY_A_RULE):
        return refusal(f"{problem} in a mapping, the file NAME.mapping.yaml. If not, delete them")
    left_out = [*mapping.skip_rows, f"{FORMAT}={trait}"]
    return question(f"{problem}. If not, leave them out", "skip_rows", left_out)
