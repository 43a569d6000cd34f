"""Max-min paces of a few transfers, over a dense table of the resources that are watched.

Resources are taken a vector at a time, yet fill just as they would from a heap that is checked only
at its top. Besides the watched ones, each transfer has one of its own that caps its pace at 1.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.contention import Contention
from fabricsearch.simulate.lanes import (
    DOUBLES,
    least,
    load,
    lower,
    lowest_bit,
    spread,
    store,
    where,
)
from fabricsearch.simulate.maxmin import TOLERANCE
from fabricsearch.simulate.workload.costs import Floats

MOST_WATCHED = 1024
Transfers = NDArray[np.uint32]
_LEFT, _APPETITE, _RISING, _QUEUED, _LEVEL = range(0, 5 * DOUBLES, DOUBLES)


class Watched(NamedTuple):
    """The watched resources, and room to solve over them."""

    size: NDArray[np.int64]
    """size[0] counts them."""
    usage: Floats
    """Indexed by transfer and watched resource."""
    weight: Floats
    cap: Floats
    """The level at which each transfer has pace 1."""
    rising: Transfers
    binding: NDArray[np.uint32]
    """Where each vector starts that has a resource which could fill."""
    state: Floats
    """For each of those, five vectors."""


@kernel
def none_watched(contention: Contention) -> Watched:
    """The table is cleared as it fills."""
    transfers = len(contention.weight)
    return Watched(
        np.zeros(1, np.int64),
        np.empty((transfers, MOST_WATCHED + DOUBLES)),
        contention.weight,
        1 / contention.weight,
        np.empty(transfers, np.uint32),
        np.empty(MOST_WATCHED // DOUBLES, np.uint32),
        np.empty((MOST_WATCHED // DOUBLES, _LEVEL + DOUBLES)),
    )


@inner_kernel
def watch(watched: Watched, contention: Contention, column: int) -> None:
    """Watch one more column."""
    place = watched.size[0]
    for transfer in range(len(watched.usage)):
        store(watched.usage[transfer], place, spread(0.0))
        watched.usage[transfer, place] = contention.usage[transfer, column]
    watched.size[0] = place + 1


@inner_kernel
def solve(watched: Watched, active: Transfers, paces: Floats) -> None:
    """Set the paces of the active transfers."""
    rising, count = watched.rising, 0
    for transfer in active:
        weight = watched.weight[transfer]
        paces[transfer] = watched.cap[transfer] * weight if weight > 0 else 0.0
        rising[np.uint32(count)] = transfer
        count += weight > 0
    vectors = _binding(watched, active) if count > 1 else 0
    while count and vectors:
        level, full = _next_full(watched, vectors)
        if level == np.inf:
            return
        capped = 0
        for place in range(count):
            if watched.cap[rising[place]] < level:
                level, capped, full = watched.cap[rising[place]], place, MOST_WATCHED
        _requeue(watched, vectors, level, full)
        kept = 0
        for place in range(count):
            transfer = rising[place]
            if place == capped if full == MOST_WATCHED else watched.usage[transfer, full] > 0:
                paces[transfer] = level * watched.weight[transfer]
                _stop_rising(watched, vectors, transfer, paces[transfer])
            else:
                rising[np.uint32(kept)], kept = transfer, kept + 1
        count = kept


@inner_kernel
def _binding(watched: Watched, active: Transfers) -> int:
    """Set up the vectors with a resource that the transfers would overload, and count them."""
    zero, one, vectors = spread(0.0), spread(1.0), 0
    for first in range(0, watched.size[0], DOUBLES):
        together = appetite = rising = zero
        for transfer in active:
            usage = load(watched.usage[transfer], first)
            together = together + usage
            appetite = appetite + spread(watched.weight[transfer]) * usage
            rising = where(usage > zero, rising + one, rising)
        state, binding = watched.state[np.uint32(vectors)], together > one
        watched.binding[np.uint32(vectors)] = first
        store(state, _LEFT, one)
        store(state, _APPETITE, appetite)
        store(state, _RISING, where(binding, rising, zero))
        store(state, _QUEUED, one / appetite)
        vectors += binding != 0
    return vectors


@inner_kernel
def _next_full(watched: Watched, vectors: int) -> tuple[float, int]:
    """The lowest level at which a resource fills, and the first that does.

    A resource keeps the level at which it was queued, unless that is out by over the tolerance.
    """
    zero, lowest = spread(0.0), spread(np.inf)
    for vector in range(vectors):
        state = watched.state[vector]
        queued, appetite = load(state, _QUEUED), load(state, _APPETITE)
        level = load(state, _LEFT) / appetite
        risen = (level > queued * spread(1 + TOLERANCE)) & (appetite > zero)
        level = where(load(state, _RISING) > zero, where(risen, level, queued), spread(np.inf))
        store(state, _LEVEL, level)
        lowest = lower(level, lowest)
    full_at = least(lowest)
    for vector in range(vectors):
        full = load(watched.state[vector], _LEVEL) == spread(full_at)
        if full:
            return full_at, watched.binding[vector] + lowest_bit(full)
    return np.inf, MOST_WATCHED


@inner_kernel
def _requeue(watched: Watched, vectors: int, level: float, full: int) -> None:
    """Those queued ahead of the full resource have had their turn, and wait at their new levels."""
    for vector in range(vectors):
        state = watched.state[vector]
        queued, before = load(state, _QUEUED), full - watched.binding[vector]
        tied = (queued == spread(level)) & ((1 << min(max(before, 0), DOUBLES)) - 1)
        store(state, _QUEUED, where((spread(level) > queued) | tied, load(state, _LEVEL), queued))


@inner_kernel
def _stop_rising(watched: Watched, vectors: int, transfer: np.uint32, pace: float) -> None:
    usages, weight = watched.usage[transfer], spread(watched.weight[transfer])
    for vector in range(vectors):
        state, usage = watched.state[vector], load(usages, watched.binding[vector])
        rising = load(state, _RISING)
        store(state, _LEFT, load(state, _LEFT) - spread(pace) * usage)
        store(state, _APPETITE, load(state, _APPETITE) - weight * usage)
        store(state, _RISING, where(usage > spread(0.0), rising - spread(1.0), rising))
