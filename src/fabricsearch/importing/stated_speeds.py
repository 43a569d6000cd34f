"""The speed that a row states, in whatever column. Nothing that is inferred may contradict it."""

import re
from collections import Counter
from collections.abc import Iterator
from fractions import Fraction
from functools import cache
from itertools import chain
from statistics import median_high

from fabricsearch.campaign.harmless import inert
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.cable_list import plain_name, plain_port
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.cable_speeds import (
    INFINIBAND_LANES,
    USUAL_GBPS,
    amount_of,
    gbps_of,
    is_generation,
    speeds_in,
    unit_in,
)
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.mapping import Mapping, question
from fabricsearch.importing.tables import Cable, Table

_PORT_SPEEDS = {"hundredgig": 100, "twohundredgig": 200, "fourhundredgig": 400}
_PORT_SPEEDS |= {"eighthundredgig": 800}
_FAST_PORT = re.compile("|".join([*_PORT_SPEEDS, "([1248]00)g(?:b?e|ig)"]), re.I)
_TWIN = re.compile(
    r"twin(?!ax)|break-?out|fan-?out|split|\by[- ]?[ck]ab|\b2 ?x ?[a-z]|\b2[dfls]r4|\bto 2 [oq]sfp",
    re.I,
)
_LANE = re.compile(r"(.*[0-9])(?:\D+[0-2]|/5|s3|[ab])", re.I)
_TWO_TO_A_CAGE = {400: re.compile(r"\bndr(400)?\b", re.I), 800: re.compile(r"\bxdr(800)?\b", re.I)}
"""These generations name a link's speed, and have two such links in a cage."""
_PER_LANE = re.compile(r"[^0-9]{0,40}(?:\b(?:per|pro|par|por|je|each) |/ ?)lane\W*", re.I)


class StatedSpeeds:
    """Reads speeds from columns of speeds, and failing those from the names of parts."""

    def __init__(self, campaign: Campaign, mapping: Mapping) -> None:
        self._mapping = mapping
        self._offered = {part.gbps for part in campaign.hardware.cables}
        self._parts = {
            plain_name(name): part.gbps
            for part in campaign.hardware.cables
            for name in (part.name, inert(part.name))
        }
        self._amount, self._gbps, self._in = cache(amount_of), cache(gbps_of), cache(speeds_in)
        self._name, self._is_blank = cache(plain_name), cache(lambda cell: not plain_port(cell))
        self._is_generation, self._unit = cache(is_generation), cache(_bare_unit)
        self._is_per_lane = cache(_PER_LANE.fullmatch)
        self._columns, self._other_columns = cache(_speed_columns), cache(_other_columns)

    def roughly(self, cable: Cable) -> Fraction | None:
        """The first speed that the row has, unchecked."""
        cells = ((cable.row.cell(at), unit) for at, unit in self._with_units(cable))
        return next(filter(None, (self._amount(*each) for each in cells)), None)

    def is_offered(self, cable: Cable) -> bool:
        """Whether the row states a speed at which the catalogue has a cable."""
        return self.roughly(cable) in self._offered

    def of_all(
        self, cables: list[Cable], repeats: list[tuple[Cable, Cable]], hosts: set[str]
    ) -> list[int | None]:
        """Each cable's. One that is listed twice may have it on either row."""
        again = {}
        for first, second in repeats:
            again[id(first.row)] = gbps = self._of(second)
            if gbps and self._of(first) not in (gbps, None):
                raise refusal(f"lines {first.line} and {second.line} give one cable two speeds")
        speeds = [self._of(cable) or again.get(id(cable.row)) for cable in cables]
        self._check_twins(cables, speeds, hosts)
        return speeds

    def _check_twins(self, cables: list[Cable], speeds: list[int | None], hosts: set[str]) -> None:
        """A part's speed may be its cage's, if the fastest rows have only that and share cages."""
        if not (stated := set(filter(None, speeds))):
            return
        fastest = max(stated)
        downlinks: list[Cable] = []
        uplinks: list[Cable] = []
        for cable, gbps in zip(cables, speeds, strict=True):
            if gbps == fastest:
                is_down = self._name(cable.a) in hosts or self._name(cable.b) in hosts
                (downlinks if is_down else uplinks).append(cable)
        for rows in filter(None, (downlinks, uplinks)):
            if any(map(self.roughly, rows)) or not (said := [*self._mentions(rows[0])]):
                continue
            column, lanes = said[0][0], self._lanes_to_a_cage(rows, hosts)
            is_settled = self._names_its_link(rows[0], fastest, lanes)
            can_be_shared = Fraction(fastest, lanes) in self._offered and not is_settled
            if lanes in (2, 4) and (len(stated) > 1 or can_be_shared):
                raise self._ask(rows[0], column, f"so the link may be part of one {fastest}G port")

    def _names_its_link(self, cable: Cable, gbps: int, lanes: int) -> bool:
        """Whether the row names a cable of the catalogue, or a generation that has such cages."""
        cells = [cable.row.cell(at) for at in self._other_columns(cable.table)[0]]
        usual = _TWO_TO_A_CAGE.get(gbps) if lanes == 2 else None
        return any(self._name(c) in self._parts or (usual and usual.search(c)) for c in cells)

    def _lanes_to_a_cage(self, rows: list[Cable], hosts: set[str]) -> int:
        """The usual number of rows in a switch's cage, or 1 unless each row names a lane."""
        cages = [
            [
                (device, lane[1])
                for device, port in cable.ends
                if self._name(device) not in hosts and (lane := _LANE.fullmatch(port[:200]))
            ]
            for cable in rows
        ]
        if not all(cages):
            return 1
        lanes = Counter(chain.from_iterable(cages))
        return median_high(max(lanes[cage] for cage in own) for own in cages)

    def _with_units(self, cable: Cable) -> list[tuple[int, Fraction | None]]:
        """The columns of speeds. A unit is in the title, or alone in the next cell."""
        beside = cable.row.cell
        return [(at, self._unit(beside(at + 1)) or unit) for at, unit in self._columns(cable.table)]

    def _of(self, cable: Cable) -> int | None:
        """Refuses a speed that is unreadable, or that may not be one link's."""
        header, cell = cable.table.header, cable.row.cell
        columns = [each for each in self._with_units(cable) if not self._is_blank(cell(each[0]))]
        try:
            speeds = {self._gbps(cell(at), unit): at for at, unit in columns}
        except ValueError as error:
            raise refusal(f"line {cable.line}: {error}") from None
        if len(speeds) > 1:
            said = " and ".join(map(str, speeds))
            raise self._ask(cable, max(speeds.values()), f"so its speeds are {said}")
        for gbps, column in speeds.items():
            self._check_lanes(cable, gbps, self._is_generation(cell(column)))
            for other, mentioned in (
                self._mentions(cable) if self._is_generation(cell(column)) else ()
            ):
                if Fraction(gbps, 2) in mentioned:
                    raise self._ask(cable, other, f"so the link may be half of a {gbps}G port")
            return gbps
        for column in header.having("odd speed"):
            if cell(column):
                raise self._ask(cable, column, "which may not be the speed of one link")
        if (hinted := self._hinted(cable)) is not None:
            self._check_lanes(cable, hinted, False)
        return hinted

    def check(self, cable: Cable, gbps: int, is_inferred: bool) -> None:
        """A part may be faster than its link, unless it is all that the file says of the speed."""
        for column, speeds in self._mentions(cable):
            if speeds != {gbps} if is_inferred else max(speeds) < gbps:
                raise self._ask(cable, column, f"but would be scored at {gbps}G")
        for words in (cable.row.heading, cable.table.sheet) if is_inferred else ():
            if (said := self._in(words) & USUAL_GBPS) and gbps not in said:
                raise refusal(
                    f"line {cable.line} is under {shown(words)}, but would be scored at {gbps}G. "
                    "Give the speeds in a column"
                )
        for _, port in cable.ends if is_inferred else ():
            named = _FAST_PORT.match(port)
            if named and int(named[1] or _PORT_SPEEDS[named[0].lower()]) < gbps:
                raise refusal(
                    f"line {cable.line} has the port {shown(port)}, but would be scored at "
                    f"{gbps}G. Give the speeds in a column"
                )

    def _hinted(self, cable: Cable) -> int | None:
        roles, cell = cable.table.header.roles, cable.row.cell
        for column in cable.table.header.having("part", "unknown"):
            if gbps := self._parts.get(self._name(cell(column))):
                return gbps
        for column, speeds in self._mentions(cable):
            is_bare = cell(column).isdigit()
            is_speed = roles[column] == "part" or self._amount(cell(column))
            if is_speed and not is_bare and len(speeds) == 1 and min(speeds).denominator == 1:
                if _TWIN.search(cell(column)[:200]):
                    raise self._ask(cable, column, "so the link may be a part of that port")
                return int(min(speeds))
        return None

    def _mentions(self, cable: Cable) -> Iterator[tuple[int, frozenset[Fraction]]]:
        """Marks such as rack `1G` or `12T` are no speeds of a fabric, and are passed over."""
        columns, numbers = self._other_columns(cable.table)
        for column in columns:
            if (text := cable.row.cell(column)) and self._name(text) not in self._parts:
                said = {self._amount(text)} if column in numbers else self._in(text)
                if speeds := USUAL_GBPS.intersection(said):
                    yield column, speeds

    def _check_lanes(self, cable: Cable, gbps: int, is_of_four: bool) -> None:
        for column in self._other_columns(cable.table)[0]:
            if self._is_per_lane(cable.row.cell(column)):
                raise self._ask(cable, column, f"so the link may not run at {gbps}G")
        for column in cable.table.header.having("lanes"):
            if number := re.fullmatch(r"x?([0-9]{1,2}) ?x?", cable.row.cell(column), re.I):
                lanes = int(number[1])
                is_a_lanes = lanes > 1 and gbps <= 200 and gbps * lanes in self._offered
                if lanes != INFINIBAND_LANES if is_of_four else is_a_lanes:
                    raise self._ask(cable, column, f"so the link may not run at {gbps}G")

    def _ask(self, cable: Cable, column: int, problem: str) -> Unbuildable:
        return question(
            f"{cable.said(column)}, {problem}. Give each link's own speed in a column Speed, as "
            "in 200G. Then this column may be left out",
            "skip_columns",
            [*self._mapping.skip_columns, cable.table.header.name(column)],
        )


def _bare_unit(cell: str) -> Fraction | None:
    unit, rest = unit_in(cell)
    return unit if len(cell) > 2 and not rest.strip() else None


def _speed_columns(table: Table) -> list[tuple[int, Fraction | None]]:
    return [(at, unit_in(table.header.name(at))[0]) for at in table.header.having("speed")]


def _other_columns(table: Table) -> tuple[list[int], set[int]]:
    """Those that may mention a speed, and those of them that hold only numbers like speeds."""
    header, numbers = table.header, set()
    for column in [] if header.having("speed") else header.having("unknown"):
        cells = {line.cell(column) for line in table.lines} - {""}
        if len(cells) <= len(USUAL_GBPS) and all(amount_of(cell) for cell in cells):
            numbers.add(column)
    return header.having("part", "unknown", "harmless", "note", "network", "of a port"), numbers
