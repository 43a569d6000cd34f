"""Max-min rates of a few variables, over a dense table that is read a vector at a time.

Every capacity is 1, and no rate passes 1.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.kernels.lanes import (
    DOUBLES,
    lanes_at,
    least,
    lower,
    put,
    repeated,
    where,
)
from fabricsearch.kernels.tables import lowest_bit
from fabricsearch.simulate.sharing.problem import TOLERANCE
from fabricsearch.simulate.workload.costs import Floats

MOST_RESOURCES = 384
Variables = NDArray[np.uint32]
_SPARE, _TOTAL_USAGE, _RISING, _LEVEL = range(0, 4 * DOUBLES, DOUBLES)


class Table(NamedTuple):
    """Resources are added one by one. The rest is room to solve over them."""

    size: NDArray[np.int64]
    """size[0] counts them."""
    usage: Floats
    """Indexed by variable and resource."""
    weight: Floats
    rising: Variables
    stopped: Variables
    binding: NDArray[np.uint32]
    """Where each vector starts that has a resource which could fill."""
    state: Floats
    """For each of those, four vectors."""


def empty_table(weight: Floats) -> Table:
    """Allocate a table. Its memory is cleared only as it fills."""
    vectors = MOST_RESOURCES // DOUBLES
    return Table(
        size=np.zeros(1, np.int64),
        usage=np.empty((len(weight), MOST_RESOURCES + DOUBLES)),
        weight=weight,
        rising=np.empty(len(weight), np.uint32),
        stopped=np.empty(len(weight), np.uint32),
        binding=np.empty(vectors, np.uint32),
        state=np.empty((vectors, _LEVEL + DOUBLES)),
    )


@inner_kernel
def add_resource(table: Table, usages: NDArray[np.float32], column: int) -> None:
    """The one in a column of `usages`."""
    place = table.size[0]
    for variable in range(len(table.usage)):
        put(table.usage[variable], place, repeated(0.0))
        table.usage[variable, place] = usages[variable, column]
    table.size[0] = place + 1


@inner_kernel
def solve(table: Table, running: Variables, count: int, rates: Floats) -> None:
    """Set the rates of the first `count` running variables."""
    rising = table.rising
    for place in range(count):
        rising[place], rates[running[place]] = running[place], 1.0
    vectors, level = _binding(table, count), 0.0
    while count and vectors:
        next_level, full = _next_full(table, vectors)
        if next_level == np.inf:
            return
        level, capped, kept, stopped = max(level, next_level), False, 0, 0
        for place in range(count):
            capped |= table.weight[rising[place]] * level > 1 + TOLERANCE
        for place in range(count):
            variable = rising[place]
            rate = table.weight[variable] * level
            if rate > 1 + TOLERANCE if capped else table.usage[variable, full] > 0:
                rates[variable] = min(rate, 1.0)
                table.stopped[np.uint32(stopped)], stopped = variable, stopped + 1
            else:
                rising[np.uint32(kept)], kept = variable, kept + 1
        count = kept
        if kept:
            vectors = _stop_rising(table, vectors, stopped, rates)


@inner_kernel
def _binding(table: Table, count: int) -> int:
    """Set up the vectors with a resource that the variables would overload, and count them."""
    zero, one, vectors = repeated(0.0), repeated(1.0), 0
    for first in range(0, table.size[0] if count > 1 else 0, DOUBLES):
        together = total = rising = zero
        for place in range(count):
            variable = table.rising[place]
            usage = lanes_at(table.usage[variable], first)
            together = together + usage
            total = total + repeated(table.weight[variable]) * usage
            rising = where(usage > zero, rising + one, rising)
        state, binding = table.state[np.uint32(vectors)], together > one
        table.binding[np.uint32(vectors)] = first
        put(state, _SPARE, one)
        put(state, _TOTAL_USAGE, total)
        put(state, _RISING, where(binding, rising, zero))
        vectors += binding != 0
    return vectors


@inner_kernel
def _next_full(table: Table, vectors: int) -> tuple[float, int]:
    """The lowest level at which a resource fills, and the first that does."""
    zero, never = repeated(0.0), repeated(np.inf)
    lowest = never
    for vector in range(vectors):
        state = table.state[vector]
        total = lanes_at(state, _TOTAL_USAGE)
        fills = (lanes_at(state, _RISING) > zero) & (total > zero)
        level = where(fills, lanes_at(state, _SPARE) / total, never)
        put(state, _LEVEL, level)
        lowest = lower(level, lowest)
    full_at = least(lowest)
    for vector in range(vectors):
        full = lanes_at(table.state[vector], _LEVEL) == repeated(full_at)
        if full:
            return full_at, table.binding[vector] + lowest_bit(full)
    return np.inf, 0


@inner_kernel
def _stop_rising(table: Table, vectors: int, stopped: int, rates: Floats) -> int:
    """Take off the first so many `stopped` variables, and count the vectors that can still fill."""
    zero, one, kept = repeated(0.0), repeated(1.0), 0
    for vector in range(vectors):
        state, first = table.state[vector], table.binding[vector]
        spare, total = lanes_at(state, _SPARE), lanes_at(state, _TOTAL_USAGE)
        rising = lanes_at(state, _RISING)
        for place in range(stopped):
            variable = table.stopped[place]
            usage = lanes_at(table.usage[variable], first)
            spare = spare - repeated(rates[variable]) * usage
            total = total - repeated(table.weight[variable]) * usage
            rising = where(usage > zero, rising - one, rising)
        state, table.binding[np.uint32(kept)] = table.state[np.uint32(kept)], first
        put(state, _SPARE, spare)
        put(state, _TOTAL_USAGE, total)
        put(state, _RISING, rising)
        kept += (rising > zero) != 0
    return kept
