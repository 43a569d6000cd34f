"""Count whole parts: links fill connectors, and connectors fill modules, splitters and shuffles.

Each is filled with the longest links first, and is bought for the longest that it holds.
"""

from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.pricing.assemblies import Assembly, Ladder, Plug, rung
from fabricsearch.fabric.pricing.catalogue import Kind, Part
from fabricsearch.fabric.pricing.host_cages import CageTrunks
from fabricsearch.fabric.pricing.terms import Item
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.kernels.portable import Int32s, inner, loop, zeros

_IN_ORDER: tuple[Kind, ...] = "cable", "module", "fibre"


class Cabling(NamedTuple):
    """A trunk's links are `assemblies[of_trunk[t]]`, but link `link[i]` of `trunk[i]` is upgraded
    to `assemblies[upgrade[i]]`."""

    assemblies: list[Assembly]
    of_trunk: Int32s
    trunk: Int32s
    link: Int32s
    upgrade: Int32s


class Nodes(NamedTuple):
    """Node n has `cages[end[n]]`. Each of the first stands for so many `copies`."""

    end: Int32s
    cages: Int32s
    copies: Int32s


class Seat(NamedTuple):
    """What one end of a link asks of its device. Seats that differ only in their lengths may
    share a connector, and those with one `plug` a cage."""

    plug: Plug
    side: tuple[int, ...]
    """Of a splitter or a shuffle: which side, and the two widths. Empty for any other."""
    stock: Ladder
    steps: int
    reach: int
    """That of the cheapest module that would do."""


def seats_of(assembly: Assembly) -> list[Seat]:
    """Those of its low and high ends."""
    _, low, high, stock, steps, module_steps = assembly
    seats = []
    for side, plug in enumerate((low, high)):
        reach = rung(plug.modules, module_steps)[1] if plug.modules else 0
        if low.width == high.width == 1:
            seats.append(Seat(plug, (), (), 0, reach))
        else:
            seats.append(Seat(plug, (side, low.width, high.width), stock, steps, reach))
    return seats


class _Columns(NamedTuple):
    """Column c is packed in units of `size[c]`. If it `continues`, what the last left is used."""

    size: Int32s
    continues: Int32s


def whole_parts(trunks: CageTrunks, nodes: Nodes, cabling: Cabling) -> list[Item] | None:
    """The cables, modules and fibres. None if some device has too few cages."""
    asked = [seat for assembly in cabling.assemblies for seat in seats_of(assembly)]
    seats = {seat: at for at, seat in enumerate(sorted({*asked}, reverse=True))}
    slots = sorted({(seat.plug, seat.reach) for seat in seats}, reverse=True)
    seat_of = np.array([seats[seat] for seat in asked], np.int32)
    slot_of = np.array([slots.index((seat.plug, seat.reach)) for seat in seats], np.int32)
    table = np.zeros(len(nodes.end) * len(seats), np.int32)
    links = _tally(
        table, len(seats), trunks, cabling.of_trunk, cabling.trunk, cabling.upgrade, seat_of
    )
    connectors, modules, fits = _pack(
        table,
        nodes,
        _columns([(seat.plug.width, seat[:3]) for seat in seats]),
        slot_of,
        _columns([(plug.connectors, plug) for plug, _ in slots]),
    )
    if not fits:
        return None
    parts: Counter[tuple[int, int, Part]] = Counter()
    for (plug, reach), number in zip(slots, modules.tolist(), strict=True):
        if plug.modules:
            parts[1, 0, rung(plug.modules, reach)[0]] += number
    for each, number in zip(cabling.assemblies, links.tolist(), strict=True):
        part, length = rung(each.stock, each.steps)
        if each.low.medium.is_cable:
            parts[0, each.steps if part.cost_per_step else 0, part] += number
        elif each.links == 1:
            parts[2, length, part] += number
    for (part, length), number in _shared_fibres(
        dict(zip(seats, connectors.tolist(), strict=True))
    ):
        parts[2, length, part] += number
    return [
        Item(_IN_ORDER[kind], part, number, steps)
        for (kind, steps, part), number in sorted(parts.items())
        if number
    ]


def _columns(sizes_and_keys: list[tuple[int, object]]) -> _Columns:
    sizes, keys = zip(*sizes_and_keys, strict=True)
    continues = [at > 0 and key == keys[at - 1] for at, key in enumerate(keys)]
    return _Columns(np.array(sizes, np.int32), np.array(continues, np.int32))


def _shared_fibres(connectors: dict[Seat, int]) -> list[tuple[tuple[Part, int], int]]:
    """Down to each length, there are enough for the connectors of both sides."""
    families: dict[object, list[Seat]] = defaultdict(list)
    for seat in connectors:
        if seat.side:
            families[seat.plug.medium, seat.side[1:], seat.stock].append(seat)
    found = []
    for seats in families.values():
        served, bought = [0, 0], 0
        for seat in sorted(seats, key=lambda seat: -seat.steps):
            side, low_width, high_width = seat.side
            served[side] += connectors[seat]
            more = max(0, ceil_div(served[side], low_width if side else high_width) - bought)
            found.append((rung(seat.stock, seat.steps), more))
            bought += more
    return found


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
    width, alike, fits = len(slot_of), 0, True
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
            own[seat] = table[node * width + seat] // copies
        _fill(own, seats)
        for seat in range(width):
            connectors[seat] += own[seat] * alike
            in_slots[slot_of[seat]] += own[seat]
        fits &= _fill(in_slots, slots) <= nodes.cages[nodes.end[node]]
        for slot in range(len(cages)):
            cages[slot], in_slots[slot] = cages[slot] + in_slots[slot] * alike, 0
        alike = 0
    return connectors, cages, fits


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
