"""Add up a demand, row by row, in little room.

A row that is added to gets a kind of its own. When very many have one, equal rows share theirs.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inline_kernel, inner_kernel, kernel
from fabricsearch.simulate.routing.network import Distances, Indices
from fabricsearch.simulate.screen.demand import (
    Demand,
    Words,
    copy_kind,
    ends_of,
    room_for_demand,
    with_kinds,
    with_rows,
    with_shared_kinds,
)
from fabricsearch.simulate.screen.keys import mix
from fabricsearch.simulate.screen.rows import at, more_rows

_ROWS, _KINDS, _SHARED = range(3)
_SMALL_TABLE = 1 << 22


class Ledger(NamedTuple):
    """A demand with room to spare."""

    used: Words
    """Its rows, its kinds, and how many of those, which come first, may be shared."""
    leaves: int
    table: Indices
    """Finds 1 + the row of two leaves."""
    demand: Demand


@inline_kernel
def empty_ledger(leaves: int) -> Ledger:
    """One with no room."""
    bits = 0
    while leaves > 1 << bits:
        bits += 1
    demand = room_for_demand(bits, np.empty(0, np.int64), 0)
    return Ledger(np.zeros(3, np.int64), leaves, np.empty(0, np.int32), demand)


@inline_kernel
def demand_of(ledger: Ledger) -> Demand:
    """All that has been added."""
    (bits, rows, stages, sizes, length), kinds = ledger.demand, ledger.used[_KINDS]
    return Demand(bits, rows[: ledger.used[_ROWS]], stages[:kinds], sizes[:kinds], length[:kinds])


@inner_kernel
def has_room(ledger: Ledger, additions: int) -> bool:
    """Whether it is sure to take so many."""
    rows = min(ledger.leaves**2, ledger.used[_ROWS] + additions)
    kinds = min(ledger.leaves**2 + ledger.used[_SHARED], ledger.used[_KINDS] + additions)
    return bool(rows <= len(ledger.demand.rows) and kinds <= len(ledger.demand.stages))


@kernel
def with_room(
    ledger: Ledger, additions: int, done: float, distance: Distances, many_kinds: int
) -> Ledger:
    """The same with room for so many at least, when this share of all is `done`.

    Rows come to share kinds if `many_kinds` have their own.
    """
    (used, leaves, table, demand), count = ledger, ledger.used[_ROWS]
    most, rows = leaves * leaves, demand.rows
    if min(most, count + additions) > len(rows):
        room = min(most, more_rows(count, done) + additions)
        slots = min(most, room + min(2 * room, _SMALL_TABLE // 2 + room // 8))
        if most <= min(4 * room, _SMALL_TABLE):
            room = slots = most
        rows, table = np.empty(room, np.int64), np.zeros(slots, np.int32)
        for row in range(count):
            rows[row] = demand.rows[row]
            table[_find(table, demand, leaves, ends_of(demand, row))] = row + 1
    if used[_KINDS] - used[_SHARED] >= many_kinds:
        demand = with_shared_kinds(with_rows(demand, rows[:count]), distance)
        used[_KINDS] = used[_SHARED] = len(demand.stages)
    own = min(len(rows), many_kinds + max(used[_SHARED], count // 16))
    room = max(used[_SHARED] + own, used[_KINDS] + min(additions, most))
    return Ledger(used, leaves, table, with_kinds(with_rows(demand, rows), used[_KINDS], room))


@inner_kernel
def _find(table: Indices, demand: Demand, leaves: int, ends: int) -> int:
    """The slot that holds 1 + the row of two leaves, or else the free one that they would take."""
    if len(table) >= leaves * leaves:
        return at((ends >> demand.bits) * leaves + (ends & (1 << demand.bits) - 1))
    slot = (mix(0, ends) & 0xFFFFFFFF) * len(table) >> 32
    while table[at(slot)] and ends_of(demand, table[at(slot)] - 1) != ends:
        slot = slot + 1 if slot + 1 < len(table) else 0
    return at(slot)


@inner_kernel
def add_flows(
    ledger: Ledger, start: int, end: int, stages: int, size: float, square: float
) -> None:
    """Add to the row from one leaf to another."""
    used, leaves, table, demand = ledger
    ends = int(np.int64(start)) << demand.bits | end
    slot, kind = _find(table, demand, leaves, ends), used[_KINDS]
    if table[slot]:
        old = demand.rows[at(table[slot] - 1)] >> 2 * demand.bits
        if old >= used[_SHARED]:
            kind = old
        else:
            copy_kind(demand, old, demand, kind)
    else:
        table[slot] = used[_ROWS] = used[_ROWS] + 1
        demand.sizes[at(kind), 0] = demand.sizes[at(kind), 1] = demand.stages[at(kind)] = 0
    if kind == used[_KINDS]:
        demand.rows[at(table[slot] - 1)], used[_KINDS] = kind << 2 * demand.bits | ends, kind + 1
    demand.stages[at(kind)] |= stages
    demand.sizes[at(kind), 0] += size
    demand.sizes[at(kind), 1] += square
