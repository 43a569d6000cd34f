"""Count whole parts: links fill connectors, and connectors fill modules, splitters and shuffles.

A connector holds links of one fibre. A module takes the longest first, and is bought for those.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.assemblies import Assembly, Plug, rung
from fabricsearch.fabric.pricing.catalogue import Kind, Part
from fabricsearch.fabric.pricing.host_cages import CageTrunks
from fabricsearch.fabric.pricing.terms import Item
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros

_IN_ORDER: tuple[Kind, ...] = "cable", "module", "fibre"
Sort = tuple[int, int, Part]
"""A part's place among those kinds, its length, and the part."""


class Cabling(NamedTuple):
    """A trunk's links are `assemblies[of_trunk[t]]`, but link `link[i]` of `trunk[i]` is upgraded
    to `assemblies[upgrade[i]]`."""

    assemblies: Sequence[Assembly]
    of_trunk: Int32s
    trunk: Int32s
    link: Int32s
    upgrade: Int32s

    def runs(self, trunks: CageTrunks) -> tuple[Integers, Integers, Integers]:
        """The trunk, assembly and links of each trunk's usual links, and then of each upgrade."""
        left = trunks.links - np.bincount(self.trunk, minlength=len(trunks.links))
        return (
            np.append(np.arange(len(left)), self.trunk),
            np.append(self.of_trunk, self.upgrade),
            np.append(left, np.ones_like(self.trunk)),
        )


class Nodes(NamedTuple):
    """Node n has `cages[end[n]]`. Each of the first stands for so many `copies`."""

    end: Int32s
    cages: Int32s
    copies: Int32s


class Seat(NamedTuple):
    """What one end of a link asks of its device. Equal seats may share a connector, and those
    with one `plug` a cage."""

    plug: Plug
    peer_width: int
    steps: int
    reach: int
    """That of the cheapest module that would do."""
    shared: Part | None = None
    """The splitter or the shuffle, which is `steps` long."""


def seats_of(assembly: Assembly) -> list[Seat]:
    """The seats that an assembly's low and high ends take."""
    low, high, seats = assembly.low, assembly.high, []
    for plug, other in (low, high), (high, low):
        reach = rung(plug.modules, assembly.steps)[1] if plug.modules else 0
        if low.width == high.width == 1:
            seats.append(Seat(plug, 1, 0, reach))
        else:
            seats.append(Seat(plug, other.width, assembly.steps, reach, assembly.part))
    return seats


class _Columns(NamedTuple):
    """Column c is packed in units of `size[c]`. If it `continues`, what the last left is used."""

    size: Int32s
    continues: Int32s


class Layout:
    """How the links of some assemblies are counted. Few sets of them ever meet in a wiring."""

    def __init__(self, assemblies: frozenset[Assembly]) -> None:
        asked = {assembly: self.asked_by(assembly) for assembly in assemblies}
        seats = sorted({seat for both in asked.values() for seat in both}, reverse=True)
        self.seats = seats = sorted(seats, key=self.family, reverse=True)
        self.seats_of = {each: [*map(seats.index, both)] for each, both in asked.items()}
        slots = sorted({(seat.plug, seat.reach) for seat in seats}, reverse=True)
        self.slot_of = np.array([slots.index((seat.plug, seat.reach)) for seat in seats], np.int32)
        self.columns = (
            _columns([(seat.plug.width, self.family(seat)) for seat in seats]),
            self.slot_of,
            _columns([(plug.connectors, plug) for plug, _ in slots]),
        )
        self.modules = [(1, 0, rung(p.modules, at)[0]) if p.modules else None for p, at in slots]
        self.unshared = {each: _unshared(each) for each in assemblies}

    def asked_by(self, assembly: Assembly) -> list[Seat]:
        return seats_of(assembly)

    def family(self, seat: Seat) -> tuple[object, ...]:
        """Seats of one family may share a connector."""
        return seat

    def items(
        self, assemblies: Sequence[Assembly], links: Integers, connectors: Integers, cages: Integers
    ) -> list[Item]:
        """For so many links of each assembly, connectors of each seat and cages of each slot."""
        parts: dict[Sort | None, int] = defaultdict(int)
        for sort, number in (
            *zip(self.modules, cages.tolist(), strict=True),
            *zip(map(self.unshared.get, assemblies), links.tolist(), strict=True),
            *self.shared_fibres(connectors.tolist()),
        ):
            parts[sort] += number
        bought = sorted((*sort, number) for sort, number in parts.items() if sort and number)
        return [Item(_IN_ORDER[kind], part, number, steps) for kind, steps, part, number in bought]

    def shared_fibres(self, connectors: list[int]) -> Iterator[tuple[Sort, int]]:
        """There are enough of each for the connectors of both its sides."""
        served: dict[tuple[int, Part], Counter[tuple[int, int]]] = defaultdict(Counter)
        for (plug, peer_width, steps, _, part), number in zip(self.seats, connectors, strict=True):
            if part:
                ends = peer_width * (2 if peer_width == plug.width else 1)
                served[steps, part][plug.width, ends] += number
        for (steps, part), sides in served.items():
            yield (2, steps, part), max(ceil_div(n, ends) for (_, ends), n in sides.items())


layout_of = lru_cache(maxsize=4096)(Layout)


def whole_parts(
    trunks: CageTrunks,
    nodes: Nodes,
    cabling: Cabling,
    lay_out: Callable[[frozenset[Assembly]], Layout] = layout_of,
) -> list[Item] | None:
    """The cables, modules and fibres. None if some device has too few cages."""
    assemblies, of_trunk, upgraded, _, upgrade = cabling
    layout = lay_out(frozenset(assemblies))
    seat_of = np.array([seat for each in assemblies for seat in layout.seats_of[each]], np.int32)
    table = np.zeros(len(nodes.end) * len(layout.seats), np.int32)
    links = _tally(table, len(layout.seats), trunks, of_trunk, upgraded, upgrade, seat_of)
    connectors, modules, fits = _pack(table, nodes, *layout.columns)
    return layout.items(assemblies, links, connectors, modules) if fits else None


def _unshared(assembly: Assembly) -> Sort | None:
    """Its cable or its fibre, unless that carries other links too."""
    part, steps = assembly.part, assembly.steps
    if assembly.low.medium.is_cable:
        return 0, steps if part.cost_per_step else 0, part
    return (2, steps, part) if assembly.low.width == assembly.high.width == 1 else None


def _columns(sizes_and_keys: list[tuple[int, object]]) -> _Columns:
    sizes, keys = zip(*sizes_and_keys, strict=True)
    continues = [at > 0 and key == keys[at - 1] for at, key in enumerate(keys)]
    return _Columns(np.array(sizes, np.int32), np.array(continues, np.int32))


@loop
def _tally(
    table: Int32s,
    seats: int,
    trunks: CageTrunks,
    of_trunk: Int32s,
    upgraded: Int32s,
    upgrade: Int32s,
    seat_of: Int32s,
) -> Int32s:
    """Add up each node's links by seat. Returns the links of each assembly."""
    links: Int32s = zeros(len(seat_of) // 2)
    for trunk in range(len(of_trunk)):
        own, number = of_trunk[trunk], trunks.links[trunk]
        table[trunks.low[trunk] * seats + seat_of[2 * own]] += number
        table[trunks.high[trunk] * seats + seat_of[2 * own + 1]] += number
        links[own] += number
    for at in range(2 * len(upgraded)):
        trunk = upgraded[at >> 1]
        own, number = (upgrade[at >> 1], 1) if at & 1 else (of_trunk[trunk], -1)
        table[trunks.low[trunk] * seats + seat_of[2 * own]] += number
        table[trunks.high[trunk] * seats + seat_of[2 * own + 1]] += number
        links[own] += number
    return links


@loop
def _pack(
    table: Int32s, nodes: Nodes, seats: _Columns, slot_of: Int32s, slots: _Columns
) -> tuple[Int32s, Int32s, bool]:
    """The connectors of each seat, the cages of each slot, and whether every node has enough.

    A run of nodes with the same links is packed once.
    """
    width, alike = len(slot_of), 0
    connectors, cages = zeros(width), zeros(len(slots.size))
    own, in_slots = zeros(width), zeros(len(cages))
    for node in range(len(nodes.end)):
        copies = nodes.copies[node] if node < len(nodes.copies) else 1
        alike += copies
        if node + 1 < len(nodes.end) and node + 1 != len(nodes.copies):
            differs = nodes.end[node] ^ nodes.end[node + 1]
            differs |= copies ^ nodes.copies[node + 1] if node < len(nodes.copies) else 0
            for at in range(node * width, (node + 1) * width):
                differs |= table[at] ^ table[at + width]
            if not differs:
                continue
        for seat in range(width):
            links = table[node * width + seat]
            own[seat] = links // copies if links and copies > 1 else links
        _fill(own, seats)
        for seat in range(width):
            connectors[seat] += own[seat] * alike
            in_slots[slot_of[seat]] += own[seat]
        if _fill(in_slots, slots) > nodes.cages[nodes.end[node]]:
            return connectors, cages, False
        for slot in range(len(cages)):
            cages[slot], in_slots[slot] = cages[slot] + in_slots[slot] * alike, 0
        alike = 0
    return connectors, cages, True


@inner
def _fill(counts: Int32s, columns: _Columns) -> int:
    """Turn each count into the whole units that it opens. Returns their sum."""
    free = total = 0
    for at in range(len(counts)):
        free, counts[at] = free * columns.continues[at] - counts[at], 0
        if free < 0:
            counts[at] = (columns.size[at] - 1 - free) // columns.size[at]
            free, total = free + counts[at] * columns.size[at], total + counts[at]
    return total
