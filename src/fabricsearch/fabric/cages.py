"""Keep each switch within its cages, although a cage holds only one model of cable.

A full switch with 7 copper and 9 optical links, four to a cage, needs five cages where it has four.
So three of its copper links are *upgraded*: they take the cable of its longer links.
"""

from collections import Counter
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.catalogue import Catalogue, Ports
from fabricsearch.fabric.graph import Graph, Integers, gpu_rows
from fabricsearch.fabric.needs import Length, Needs, tally_lengths
from fabricsearch.fabric.shape import ceil_div

_Counts = tuple[int, ...]
"""A switch's links of each kind."""


class Upgrade(NamedTuple):
    """One link of a graph's row takes the cable that is cheapest at `reach` half metres."""

    row: int
    reach: int


class _Kind(NamedTuple):
    """A model of cable, by the longest of the wiring's lengths at which it is the cheapest."""

    gbps: int
    reach: int


class Cabling(NamedTuple):
    """A wiring's cables by speed and length, and the links that are upgraded."""

    lengths: list[Length]
    upgrades: list[Upgrade]


def choose_cables(graph: Graph, steps: Integers, catalogue: Catalogue) -> Cabling:
    """The cheapest cable for each link, but for upgrades. Raises Unbuildable if none reaches."""
    lengths = list(tally_lengths(graph, steps, catalogue))
    if not (upgrades := _upgrades(graph, steps, lengths, catalogue)):
        return Cabling(lengths, [])
    links = graph.links.copy()
    np.subtract.at(links, [row for row, _ in upgrades], 1)
    lengths = list(tally_lengths(graph._replace(links=links), steps, catalogue))
    upgraded = Counter((int(graph.gbps[row]), int(steps[row]), reach) for row, reach in upgrades)
    for (gbps, length, reach), cables in sorted(upgraded.items()):
        lengths.append(Length(gbps, length, cables, catalogue.cable_for(gbps, reach), reach))
    return Cabling(lengths, upgrades)


def upgrades_hold(needs: Needs, old: Catalogue, new: Catalogue) -> bool:
    """Whether `new` is sure to upgrade the same links as `old`, under which `needs` was found."""
    if _layout(needs, old) == _layout(needs, new):
        return True
    models = {(band.gbps, new.cable_for(band.gbps, band.longest)) for band in needs.bands}
    kinds = Counter(gbps for gbps, _ in models)
    return not any(band.reach for band in needs.bands) and all(
        _always_fits(ports, kinds, new) for ports, _ in needs.switches
    )


def _layout(needs: Needs, catalogue: Catalogue) -> object:
    """Which bands share a cable, and each switch's cages. Upgrades depend on no more than this."""
    cables = [catalogue.cable_for(band.gbps, band.longest) for band in needs.bands]
    cages = [catalogue.cages_for(ports) for ports, _ in needs.switches]
    return [cables.index(cable) for cable in cables], cages


def _always_fits(ports: Ports, kinds: Counter[int], catalogue: Catalogue) -> bool:
    """Whether a switch has cages enough however its links divide between the kinds of cable."""
    cages, lanes = catalogue.cages_for(ports)
    most = (min(n, (n + kinds[gbps] * (lanes[gbps] - 1)) // lanes[gbps]) for gbps, n in ports)
    return sum(most) <= cages


def _upgrades(
    graph: Graph, steps: Integers, lengths: list[Length], catalogue: Catalogue
) -> list[Upgrade]:
    reaches = {length.part: _Kind(length.gbps, length.steps) for length in lengths}
    kinds = sorted(reaches.values())
    if len(kinds) == len({kind.gbps for kind in kinds}):
        return []
    table = np.zeros((len(kinds), max(kind.reach for kind in kinds) + 1), np.intp)
    speeds = np.array([kind.gbps for kind in kinds], np.int32)
    for gbps, length, _, part, _ in lengths:
        table[speeds == gbps, length] = kinds.index(reaches[part])
    return _Upgrader(
        graph, table[np.searchsorted(speeds, graph.gbps), steps], kinds, catalogue
    ).run()


class _Upgrader:
    """Mends one switch at a time. An upgrade between two switches may leave the other one short."""

    def __init__(
        self, graph: Graph, kind: Integers, kinds: Sequence[_Kind], catalogue: Catalogue
    ) -> None:
        self._graph, self._row_kind, self._kinds, self._catalogue = graph, kind, kinds, catalogue
        self._counts = np.zeros((graph.gpus + graph.switches, len(kinds)), np.int32)
        """By node and kind. Only the switches' are right."""
        for first, end in ((gpu_rows(graph), graph.a), (0, graph.b)):
            cell = end[first:] * np.intp(len(kinds)) + kind[first:]
            np.add.at(self._counts.reshape(-1), cell, graph.links[first:])
        self._move = cache(self._next_move)

    def run(self) -> list[Upgrade]:
        graph, counts = self._graph, self._counts
        each = enumerate(map(tuple, counts[graph.gpus :].tolist()), graph.gpus)
        if not (pending := [switch for switch, used in each if self._move(used)][::-1]):
            return []
        speeds = [kind.gbps for kind in self._kinds]
        can_rise = np.append(np.diff(speeds) == 0, False)
        rows = np.flatnonzero(can_rise[self._row_kind])
        rows = np.repeat(rows, graph.links[rows])
        a, b, kind = graph.a[rows], graph.b[rows], self._row_kind[rows]
        while pending:
            switch = pending.pop()
            if switch >= graph.gpus and (move := self._move(tuple(counts[switch].tolist()))):
                old, new, number = move
                own = np.flatnonzero((a == switch) | (b == switch))
                # A link to a GPU, if there is one, comes first and disturbs no other switch.
                chosen = own[kind[own] == old][:number]
                kind[chosen] = new
                for end in (*a[chosen].tolist(), *b[chosen].tolist()):
                    counts[end, old] -= 1
                    counts[end, new] += 1
                    pending.append(end)
        raised = np.flatnonzero(kind != self._row_kind[rows])
        return [Upgrade(int(rows[link]), self._kinds[kind[link]].reach) for link in raised]

    def _next_move(self, counts: _Counts) -> tuple[int, int, int] | None:
        """None if a switch fits. Else a kind with a partly used cage, the next, and those links."""
        used: dict[int, list[int]] = {}
        for index, (kind, count) in enumerate(zip(self._kinds, counts, strict=True)):
            if count:
                used.setdefault(kind.gbps, []).append(index)
        ports = {gbps: sum(counts[index] for index in each) for gbps, each in used.items()}
        cages, lanes = self._catalogue.cages_for(tuple(ports.items()))
        taken = {
            gbps: sum(ceil_div(counts[index], lanes[gbps]) for index in each)
            for gbps, each in used.items()
        }
        if sum(taken.values()) <= cages:
            return None
        gbps = next(gbps for gbps in used if taken[gbps] > ceil_div(ports[gbps], lanes[gbps]))
        old, new, *_ = (index for index in used[gbps] if counts[index] % lanes[gbps])
        return old, new, counts[old] % lanes[gbps]
