"""Max-min rates of the transfers under way.

A transfer ends with its slowest message, so all its messages are paced at one rate, and it is one
variable of the solver. Of the fabric's 100,000 resources only a few dozen ever bind. Rates are
solved over the watched ones, and checked against them all; any that is overloaded is then watched.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.fine.paths import mix
from fabricsearch.simulate.maxmin import Uses, max_min_rates
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.costs import Floats

OVERLOAD = 1.002
"""A resource is watched once the rates would load it this much."""
_MOST_WATCHED = 2048
_REMEMBERED_RATES = 1 << 18
_EXACT = -1


class Loads(NamedTuple):
    """What one step of each transfer asks of the fabric, under one hash seed."""

    busy_s: Uses
    """How long it occupies each resource. A transfer's resources ascend."""
    resources: int
    message_bytes: Floats
    latency_s: Floats


class Watched(NamedTuple):
    """Transfer t occupies watched resource `place[t, i]` for `busy_s[t, i]`, for i < uses[t]."""

    resource: Indices
    """resource[0] counts those that follow it."""
    uses: Indices
    place: Indices
    busy_s: Floats
    load: Floats
    """Room for `check`: 0 for every resource."""


class Memory(NamedTuple):
    """Rates of recent sets of transfers, in the slot given by a set's hash."""

    key: NDArray[np.uint64]
    watched: Indices
    """How many resources were watched when they were solved, or _EXACT once checked."""
    rates: Floats
    """Steps a second, indexed by slot and transfer."""


def start_sharing(loads: Loads) -> tuple[Watched, Memory]:
    """Each transfer's own bottleneck is watched from the start, so alone it is always exact."""
    transfers = len(loads.latency_s)
    room = transfers + _MOST_WATCHED
    watched = Watched(
        np.zeros(room + 1, np.int32),
        np.zeros(transfers, np.int32),
        np.empty((transfers, room), np.int32),
        np.empty((transfers, room)),
        np.zeros(loads.resources),
    )
    _watch_bottlenecks(loads.busy_s, watched)
    slots = _REMEMBERED_RATES // transfers
    keys, solved = np.zeros(slots, np.uint64), np.zeros(slots, np.int32)
    return watched, Memory(keys, solved, np.empty((slots, transfers)))


@kernel
def recall(loads: Loads, watched: Watched, memory: Memory, active: Indices) -> int:
    """The slot of `memory` that holds the rates of these transfers, solved now if need be."""
    key = np.uint64(0)
    for transfer in active:
        key ^= mix(np.uint64(0), transfer)
    slot = int(np.int64(key % np.uint64(len(memory.key))))
    solved = memory.watched[slot]
    if memory.key[slot] != key or (solved != _EXACT and solved != watched.resource[0]):
        _solve(loads, watched, active, memory.rates[slot])
        memory.key[slot] = key
        memory.watched[slot] = _EXACT if len(active) < 2 else watched.resource[0]
    return slot


@kernel
def is_exact(memory: Memory, slot: int) -> bool:
    """Are the slot's rates known to overload nothing?"""
    return bool(memory.watched[slot] == _EXACT)


@kernel
def make_exact(loads: Loads, watched: Watched, memory: Memory, slot: int, active: Indices) -> None:
    """Watch more resources until the rates overload none. They are then max-min over them all."""
    while _watch_overloaded(loads.busy_s, watched, active, memory.rates[slot]):
        _solve(loads, watched, active, memory.rates[slot])
    memory.watched[slot] = _EXACT


@kernel
def _solve(loads: Loads, watched: Watched, active: Indices, rates: Floats) -> None:
    """Every message has the same weight, so a transfer's is the inverse of its message size."""
    first, weight = np.zeros(len(active) + 1, np.int32), np.empty(len(active))
    for variable, transfer in enumerate(active):
        first[variable + 1] = first[variable] + watched.uses[transfer]
        weight[variable] = 1 / loads.message_bytes[transfer]
    uses = Uses(first, np.empty(first[-1], np.int32), np.empty(first[-1]))
    for variable, transfer in enumerate(active):
        for use in range(watched.uses[transfer]):
            uses.resource[first[variable] + use] = watched.place[transfer, use]
            uses.usage[first[variable] + use] = watched.busy_s[transfer, use]
    solved = max_min_rates(uses, weight, np.ones(watched.resource[0]))
    for variable, transfer in enumerate(active):
        rates[transfer] = solved[variable]


@kernel
def _watch_overloaded(busy_s: Uses, watched: Watched, active: Indices, rates: Floats) -> bool:
    """Watch each transfer's most overloaded resource. Returns whether there was a new one."""
    first, resource, usage = busy_s
    load, before = watched.load, watched.resource[0]
    for transfer in active:
        for use in range(first[transfer], first[transfer + 1]):
            load[resource[use]] += rates[transfer] * usage[use]
    for transfer in active:
        worst, worst_load = 0, OVERLOAD
        for use in range(first[transfer], first[transfer + 1]):
            if load[resource[use]] > worst_load:
                worst, worst_load = resource[use], load[resource[use]]
            load[resource[use]] = 0
        if worst_load > OVERLOAD:
            _watch(busy_s, watched, worst)
    return bool(watched.resource[0] > before)


@kernel
def _watch_bottlenecks(busy_s: Uses, watched: Watched) -> None:
    first, resource, usage = busy_s
    for transfer in range(len(first) - 1):
        worst = first[transfer]
        for use in range(first[transfer], first[transfer + 1]):
            if usage[use] > usage[worst]:
                worst = use
        if worst < first[transfer + 1]:
            _watch(busy_s, watched, resource[worst])


@kernel
def _watch(busy_s: Uses, watched: Watched, resource: int) -> None:
    place = watched.resource[0]
    for known in watched.resource[1 : place + 1]:
        if known == resource:
            return
    if place + 1 == len(watched.resource):
        return
    watched.resource[0], watched.resource[place + 1] = place + 1, resource
    for transfer in range(len(watched.uses)):
        low, high = busy_s.first[transfer], busy_s.first[transfer + 1]
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (middle, high) if busy_s.resource[middle] <= resource else (low, middle)
        if low < high and busy_s.resource[low] == resource:
            use = watched.uses[transfer]
            watched.place[transfer, use], watched.busy_s[transfer, use] = place, busy_s.usage[low]
            watched.uses[transfer] += 1
