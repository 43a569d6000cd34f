"""Keep each switch within its cages, although a cage holds only one medium.

A full switch with 7 copper and 9 optical links, four to a cage, needs five cages where it has four.
So three of its copper links take the way of its longer ones. That may leave their other ends short,
which are then mended in turn. A link goes back to a way that it has left only if a switch is stuck.

A switch with odd numbers of links up and down leaves a lane dark in a bundle of each. One splitter
can hold both links, so a mender that `splits` also offers those, and counts a freed lane as a gain.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from dataclasses import replace
from functools import cache, cached_property, partial
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import components
from fabricsearch.fabric.laying.bundles import Bundles, is_bundled
from fabricsearch.fabric.laying.columns import distinct, members_of
from fabricsearch.fabric.laying.draft import Draft, Runs
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.ways import Way, Ways
from fabricsearch.fabric.sorting import numbered_rows, sorted_rows

_MOST_TRIES, _TRIES_A_LINK = 400_000, 40
_MOST_UNITS_A_MOVE, _MOST_FRESH_STARTS = 16, 3
_MOST_HARM = 500
"""Two to this power is still a float."""
_PARTS_OF_A_CAGE = 720_720
_NO_PLUG = 2**20
"""The cages that are counted for a connector which a model cannot take."""

_End = tuple[int, int]
"""A way and a side."""
Load = defaultdict[_End, int]
"""A switch's links, or its connectors if the way is bundled."""
_Lack = tuple[int, int, int]


class _Seat(NamedTuple):
    """A cage holds `size` such connectors. Up to `width` ends of one `sort` share a splitter's."""

    medium: int
    size: int
    width: int
    sort: int


class _Unit(NamedTuple):
    """Links that change their way together, since they share a bundle or a host's cage."""

    links: list[int]
    ends: list[tuple[int, int, int, bool]]
    """For each end in a switch: its link, switch and side, and whether it opens a connector."""
    left: set[int]
    """The ways that it has had."""


def with_splitters(draft: Draft, catalogue: Catalogue) -> Draft | None:
    """Return the draft with the way of every splitter of its media, or None if they have none."""
    ways, media = catalogue.derived(Ways), {way.medium for way in draft.ways}
    plugs = {
        plug
        for model in {model.name for own in draft.models for model in own}
        for gbps in catalogue.cages[model].lanes
        for plug in ways.in_switch(model, gbps)
        if plug.medium in media
    }
    every = ways.between(own := tuple(plugs), own, 1, 1, 0, True)
    if not (splitters := [way for way in every if max(way.widths) > 1 and not is_bundled(way)]):
        return None
    known = [*draft.ways, *(way for way in splitters if way not in draft.ways)]
    return replace(draft, ways=known)


class Mender:
    """Changes the ways of one draft."""

    def __init__(
        self, draft: Draft, runs: Runs, bundles: Bundles, catalogue: Catalogue, splits: bool = False
    ) -> None:
        self._splits = splits
        self._draft, self._runs, self._bundles, self._catalogue = draft, runs, bundles, catalogue
        self._ways, self._way = catalogue.derived(Ways), draft.way.tolist()
        links, hosts = np.arange(len(draft.way)), np.arange(len(draft.cage))
        self._unit_of = components(
            len(links), np.append(links, hosts), np.append(bundles.bundle, draft.cage)
        )
        self._by_unit = sorted_rows(self._unit_of)
        self._first = np.append(0, np.bincount(self._unit_of).cumsum())
        self._of_switch = members_of(runs.ends.ravel() + 1)[1:]
        self._tries, self._only_lengthens, self._turns = 0, False, [0] * len(draft.models)
        self._is_bundled = [*map(is_bundled, draft.ways)]
        self._opens = bundles.connector == np.array([links, links + len(links)])
        self._loads = [Load(int) for _ in draft.models]
        side, link = np.nonzero(
            (runs.ends >= 0) & (self._opens | ~draft.column(self._is_bundled).astype(bool))
        )
        kinds, table = distinct(runs.ends[side, link], draft.way[link], side)
        for (switch, way, own), number in zip(table, kinds.size.tolist(), strict=True):
            self._loads[switch][way, own] = number
        self._unit, self._weight = cache(self._make_unit), cache(self._link_weight)
        self._cages, self._held = cache(self._count_cages), cache(self._ways.held)
        self._seat, self._sorts = cache(self._seat_of), dict[object, int]()
        self._models = [tuple(model.name for model in own) for own in draft.models]
        self._may_take = cache(self._check)
        self._fits_switch, self._fits_host = cache(self._any_takes), cache(self._host_takes)
        self._excess = [self._need(at, load)[0] for at, load in enumerate(self._loads)]
        self.short = self._short()
        """The switches that lack cages in the draft as it stands."""

    def mend(self, allowed: int) -> int:
        """If any switch stays short, links then only get longer ways, which is dear but surer.

        Failing that too, it is left short, for another model to serve. It tries a unit in another
        way only so often as is `allowed`, and returns how often it did.
        """
        most = min(allowed // 2, _MOST_TRIES, _TRIES_A_LINK * len(self._way))
        self._tries = most = allowed if self._splits else most
        self._settle()
        self._draft.way, spent, self.short = np.array(self._way), most - self._tries, self._short()
        if not self.short or self._splits:
            return spent
        width, self._only_lengthens, self._tries = self._draft.width.copy(), True, most
        self._settle()
        if max(self._excess) > 0:
            self._draft.width = width
        else:
            self._draft.way, self.short = np.array(self._way), []
        return spent + most - self._tries

    def free_cages(self) -> int:
        """Return those of all switches together."""
        return -sum(min(0, excess) for excess in self._excess)

    def _short(self) -> list[int]:
        return [switch for switch, excess in enumerate(self._excess) if excess > 0]

    def _settle(self) -> None:
        queue = deque(at for at, excess in enumerate(self._excess) if excess > 0)
        forgiven = Counter[int]()
        while queue and self._tries > 0:
            if self._excess[switch := queue.popleft()] <= 0:
                continue
            self._turns[switch] += 1
            if move := min(self._moves(switch), default=None):
                touched = (each for unit in move[2] for each in self._move(unit, move[1]))
                queue.extendleft([*touched, switch])
            elif forgiven[switch] < _MOST_FRESH_STARTS and not self._only_lengthens:
                forgiven[switch] += 1
                for unit in self._unit_of[self._of_switch[switch] % len(self._way)].tolist():
                    self._unit(unit).left.clear()
                queue.append(switch)

    def _need(self, switch: int, load: Load) -> _Lack:
        """Return the cages that it lacks on its best model, which are negative if some are free.

        Then come its connectors, and the media that leave a cage partly used. If it `splits`, the
        lanes that it fills take the connectors' place, and partly used splitters count too.
        """
        held = frozenset([each for each in load.items() if each[1]])
        return self._cages(self._models[switch], held)

    def _count_cages(self, models: tuple[str, ...], load: frozenset[tuple[_End, int]]) -> _Lack:
        return min([self._lack_on(model, load) for model in models])

    def _lack_on(self, model: str, load: frozenset[tuple[_End, int]]) -> _Lack:
        """The connectors of which a cage holds fewest go first, and others take its free places."""
        seats, connectors = defaultdict[_Seat, int](int), defaultdict[tuple[int, int], int](int)
        for end, number in load:
            seats[self._seat(model, end)] += number
        for (medium, size, width, _), number in seats.items():
            connectors[medium, size] -= -number // width
        cages, free = -self._catalogue.cages[model].number, defaultdict[int, int](int)
        for (medium, size), number in sorted(connectors.items()):
            new = -(min(0, free[medium] - number) // size) if size else 0
            free[medium] += new * size - number * bool(size)
            cages += new if size else number * _NO_PLUG
        loose = sum(map(bool, free.values()))
        if not self._splits:
            return cages, sum(connectors.values()), loose
        filled = sum(n * _PARTS_OF_A_CAGE // (s.size * s.width or 1) for s, n in seats.items())
        return cages, filled, loose + sum(bool(n % seat.width) for seat, n in seats.items())

    def _seat_of(self, model: str, end: _End) -> _Seat:
        (at, side), sorts = end, self._sorts
        need = (way := self._draft.ways[at]).need(side)
        is_centre = need.width > 1 and not self._is_bundled[at]
        keys = need.medium, (need, is_centre and way.line)
        medium, sort = (sorts.setdefault(key, len(sorts)) for key in keys)
        return _Seat(medium, self._held(model, need), need.width if is_centre else 1, sort)

    def _moves(self, switch: int) -> Iterator[tuple[tuple[float, ...], int, list[int]]]:
        """For each way and another, the fewest units whose change leaves the switch needing less.

        Each comes after its rank: moves that free a cage go first, and then those that cost least.
        One that mends another switch too counts as half, and one that harms another as double.
        """
        links = self._of_switch[switch] % len(self._way)
        by_way: dict[int, dict[int, None]] = {}
        self._tries -= len(links)
        for link, unit in zip(links.tolist(), self._unit_of[links].tolist(), strict=True):
            by_way.setdefault(self._way[link], {})[unit] = None
        before, ways = self._need(switch, self._loads[switch]), self._draft.ways
        ranked = {
            old: sorted(units, key=partial(self._harm, switch)) for old, units in by_way.items()
        }
        for targets in by_way, range(len(ways)):
            is_found = False
            for new in targets:
                for old, units in ranked.items():
                    is_open = old != new and ways[old].medium.gbps == ways[new].medium.gbps
                    is_open &= ways[new].steps > ways[old].steps or not self._only_lengthens
                    if is_open and (move := self._least_move(switch, units, new, before)):
                        is_found = True
                        yield move
            if is_found:
                return

    def _least_move(
        self, switch: int, units: list[int], new: int, before: _Lack
    ) -> tuple[tuple[float, ...], int, list[int]] | None:
        load, taken, steps = self._loads[switch].copy(), [], self._draft.ways[new].steps
        for at in units:
            self._tries -= 1
            if self._steps[at] > steps:
                continue
            is_new = new not in (unit := self._unit(at)).left or self._only_lengthens
            if is_new and self._may_take(at, new):
                for end in unit.ends:
                    if end[1] == switch:
                        self._shift(load, end, new)
                taken.append(at)
                if (after := self._need(switch, load)) < before:
                    cost = sum(self._extra_weight(each, new) for each in taken)
                    harm = min(_MOST_HARM, sum(self._harm(switch, each) for each in taken))
                    return (after[0] == before[0], abs(cost) * 2.0**harm), new, taken
                if len(taken) == _MOST_UNITS_A_MOVE:
                    break
        return None

    def _extra_weight(self, unit: int, new: int) -> float:
        links = self._unit(unit).links
        return sum(self._weight(new) - self._weight(self._way[link]) for link in links)

    def _harm(self, switch: int, unit: int) -> int:
        """A unit is best moved if its other switches are short too, and worst if just full.

        Each turn that those have had counts against it, or two full switches would pass one lack
        to and fro until all their parallel links had the dearest way.
        """
        harm = 0
        for end in self._switches(unit):
            if end != switch and (excess := self._excess[end]) >= 0:
                harm += self._turns[end] + (-1 if excess else 1)
        return harm

    def _switches(self, unit: int) -> list[int]:
        """Return those that a unit touches. Most units are only ranked, and so are never made."""
        first, switches = self._touched
        return switches[first[unit] : first[unit + 1]]

    @cached_property
    def _steps(self) -> list[int]:
        """The length of each unit's longest link."""
        np.maximum.at(
            most := np.zeros(len(self._first) - 1, np.int32), self._unit_of, self._runs.steps
        )
        return [*most.tolist()]

    @cached_property
    def _touched(self) -> tuple[list[int], list[int]]:
        """Where each unit's switches begin, and all of those, in the order of the units' ends."""
        ends, unit = (
            self._runs.ends.T[self._by_unit].ravel(),
            self._unit_of[self._by_unit].repeat(2),
        )
        own = np.sort(numbered_rows(unit, ends)[1])
        own = own[ends[own] >= 0]
        sizes = np.bincount(unit[own], minlength=len(self._first) - 1)
        return [0, *sizes.cumsum().tolist()], ends[own].tolist()

    def _shift(self, load: Load, end: tuple[int, int, int, bool], new: int) -> None:
        """Count one of a unit's ends under the new way, in place of its link's own."""
        link, _, side, opens = end
        old = self._way[link]
        load[old, side] -= opens or not self._is_bundled[old]
        load[new, side] += opens or not self._is_bundled[new]

    def _move(self, at: int, new: int) -> list[int]:
        """Returns the switches that it touches."""
        unit = self._unit(at)
        for end in unit.ends:
            self._shift(self._loads[end[1]], end, new)
        for link in unit.links:
            unit.left.add(self._way[link])
            self._way[link] = new
        if unit.links[0] < len(self._draft.width):
            self._draft.width[unit.links] = self._draft.ways[new].widths[0]
        for switch in (touched := self._switches(at)):
            self._excess[switch] = self._need(switch, self._loads[switch])[0]
        return touched

    def _make_unit(self, at: int) -> _Unit:
        links, ends = self._by_unit[self._first[at] : self._first[at + 1]].tolist(), self._runs.ends
        own = [
            (link, switch, side, self._opens.item(side, link))
            for link in links
            for side in (0, 1)
            if (switch := ends.item(side, link)) >= 0
        ]
        return _Unit(links, own, set())

    def _check(self, at: int, new: int) -> bool:
        """Whether the way fits the unit's bundles, and each of its switches and hosts takes it."""
        draft, unit, bundles = self._draft, self._unit(at), self._bundles
        if self._is_bundled[new]:
            shape = bundles.shapes.index(draft.ways[new][3:])
            if any(bundles.shape.item(link) != shape for link in unit.links):
                return False
        for _, switch, side, _ in unit.ends:
            if not self._fits_switch(self._models[switch], (new, side)):
                return False
        if unit.links[0] >= len(draft.cage):
            return True
        cages = [(draft.cage.item(link), draft.nic.item(link)) for link in unit.links]
        return all(self._fits_host(cage[1], cages.count(cage), new) for cage in {*cages})

    def _any_takes(self, models: tuple[str, ...], end: _End) -> bool:
        return any(self._seat(model, end).size for model in models)

    def _host_takes(self, nic: int, links: int, at: int) -> bool:
        """Return whether a cage of that NIC takes so many links of one way."""
        need = self._draft.ways[at].need(0)
        return links % need.width == 0 and any(
            plug.serves(need) and plug.connectors * need.width >= links
            for plug in self._ways.in_host(self._draft.nics[nic], need.medium.gbps, links)
        )

    def _link_weight(self, at: int) -> float:
        """About what one link costs in this way, if its parts are full."""
        way: Way = self._draft.ways[at]
        weight = way.line.part.weight / min(
            way.legs[0] * way.widths[0], way.legs[1] * way.widths[1]
        )
        for side in () if way.medium.is_cable else (0, 1):
            weight += min(
                (
                    plug.module.part.weight / (plug.connectors * way.widths[side])
                    for part, model in self._catalogue.switches
                    if way.medium.gbps in model.ports
                    for plug in self._ways.in_switch(part.name, way.medium.gbps)
                    if plug.module and plug.serves(way.need(side))
                ),
                default=0,
            )
        return weight
