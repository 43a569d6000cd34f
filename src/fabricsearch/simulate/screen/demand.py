"""Demands between leaves. Millions of them come in a few thousand kinds, which can be kept once."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inline_kernel, inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Distances, Indices
from fabricsearch.simulate.screen.keys import mix
from fabricsearch.simulate.screen.rows import at
from fabricsearch.simulate.workload.costs import Floats

Words = NDArray[np.int64]

_RECENT_KINDS = 1 << 14


class Demand(NamedTuple):
    """Each row is the flows from one leaf to another."""

    bits: int
    rows: Words
    """The kind, the source and the target, of which the last two have `bits` each."""
    stages: Indices
    """By kind, like the rest."""
    sizes: Floats
    """Two columns: the sum of the flows' sizes, and of their squares."""
    length: Distances
    """Between its two leaves. Only `with_shared_kinds` fills it in."""


@inline_kernel
def room_for_demand(bits: int, rows: Words, kinds: int) -> Demand:
    """Kinds to be filled in."""
    stages, length = np.empty(kinds, np.int32), np.empty(kinds, np.int16)
    return Demand(bits, rows, stages, np.empty((kinds, 2)), length)


@inline_kernel
def with_rows(demand: Demand, rows: Words) -> Demand:
    """Other rows, of the same kinds."""
    return Demand(demand.bits, rows, demand.stages, demand.sizes, demand.length)


@inner_kernel
def unpacked(demand: Demand, row: int) -> tuple[int, int, int]:
    """A row's kind, source and target."""
    word, leaf = demand.rows[at(row)], (1 << demand.bits) - 1
    return at(word >> 2 * demand.bits), at(word >> demand.bits & leaf), at(word & leaf)


@inner_kernel
def ends_of(demand: Demand, row: int) -> int:
    """A row without its kind."""
    return int(demand.rows[at(row)] & (1 << 2 * demand.bits) - 1)


@inner_kernel
def copy_kind(old: Demand, kind: int, new: Demand, to: int) -> None:
    """Copy one kind."""
    kind, to = at(kind), at(to)
    new.stages[to], new.length[to] = old.stages[kind], old.length[kind]
    new.sizes[to, 0], new.sizes[to, 1] = old.sizes[kind, 0], old.sizes[kind, 1]


@kernel
def with_kinds(demand: Demand, kinds: int, room: int) -> Demand:
    """The same rows, and a copy of the first kinds in a table of another size."""
    new = room_for_demand(demand.bits, demand.rows, room)
    for kind in range(kinds):
        copy_kind(demand, kind, new, kind)
    return new


@kernel
def with_shared_kinds(demand: Demand, distance: Distances) -> Demand:
    """Let equal rows share a kind, by rewriting them. One that is forgotten is listed again.

    Rows that share a kind already must be equally long.
    """
    kinds = len(demand.stages)
    new, renamed = room_for_demand(demand.bits, demand.rows, kinds), np.full(kinds, NONE, np.int32)
    recent, words = np.zeros(min(kinds, _RECENT_KINDS), np.int32), new.sizes.view(np.int64)
    kind = count = 0
    for row in range(len(demand.rows)):
        old, source, target = unpacked(demand, row)
        if renamed[old] == NONE:
            copy_kind(demand, old, new, count)
            new.length[count] = away = distance[source, target]
            if count and not _alike(new, words, count, kind):
                key = mix(mix(words[count, 0], words[count, 1]), new.stages[count] << 16 | away)
                slot = (key & 0xFFFFFFFF) * len(recent) >> 32
                kind = recent[slot] = (
                    recent[slot] if _alike(new, words, count, recent[slot]) else count
                )
            renamed[old], count = kind, count + (kind == count)
        demand.rows[row] = np.int64(renamed[old]) << 2 * demand.bits | ends_of(demand, row)
    return with_kinds(new, count, count)


@inner_kernel
def _alike(demand: Demand, words: Words, one: int, other: int) -> bool:
    one, other = at(one), at(other)
    sizes = words[one, 0] == words[other, 0] and words[one, 1] == words[other, 1]
    rest = demand.stages[one] == demand.stages[other] and demand.length[one] == demand.length[other]
    return bool(sizes and rest)
