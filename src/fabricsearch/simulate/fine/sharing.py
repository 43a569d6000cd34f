"""Max-min rates of the transfers under way.

A transfer ends with its slowest message, so all its messages are paced at one rate, and it is one
variable of the solver. Its pace is that rate over the rate that it has alone. Of the fabric's
100,000 resources only a few dozen ever bind, so paces are solved over the watched ones and checked
against the rest. Any that proves overloaded is watched from then on.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.contention import OVERLOAD, Contention
from fabricsearch.simulate.fine.paths import mix
from fabricsearch.simulate.maxmin import Uses, max_min_rates
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.workload.costs import Floats

EXACT = -1
_MOST_WATCHED = 1024
_REMEMBERED_PACES = 1 << 18


class Memory(NamedTuple):
    """Paces of recent sets of transfers, in the slot given by a set's hash."""

    key: NDArray[np.uint64]
    watched: Indices
    """How many resources were watched when they were solved, or EXACT once checked."""
    paces: Floats
    """Indexed by slot and transfer."""
    load: NDArray[np.float32]
    """Room for a sum of rows."""
    columns: Indices
    """columns[0] counts the watched columns that follow it."""
    peak: NDArray[np.float32]
    """Each column's greatest load under any paces that were checked."""


def empty_memory(contention: Contention) -> Memory:
    """Nothing is watched yet."""
    transfers, columns = contention.usage.shape
    slots = _REMEMBERED_PACES // transfers
    return Memory(
        np.zeros(slots, np.uint64),
        np.full(slots, EXACT, np.int32),
        np.empty((slots, transfers)),
        np.empty(columns, np.float32),
        np.zeros(1 + _MOST_WATCHED, np.int32),
        np.zeros(columns, np.float32),
    )


@inner_kernel
def slot_of(memory: Memory, key: np.uint64) -> int:
    """Where the paces of the set of transfers with this hash are kept."""
    return int(np.int64(key % np.uint64(len(memory.key))))


@inner_kernel
def is_known(memory: Memory, slot: int, key: np.uint64) -> bool:
    """Does the slot hold this set's paces, solved over all that is watched now?"""
    solved = memory.watched[slot]
    return bool(memory.key[slot] == key and (solved == EXACT or solved == memory.columns[0]))


@kernel
def learn(contention: Contention, memory: Memory, active: Indices, key: np.uint64) -> None:
    """Solve and keep the paces of the transfers whose hash is `key`."""
    slot = slot_of(memory, key)
    _solve(contention, memory, active, memory.paces[slot])
    memory.key[slot] = key
    memory.watched[slot] = EXACT if len(active) < 2 else memory.columns[0]


@inner_kernel
def toggled(key: np.uint64, transfer: int) -> np.uint64:
    """The hash of a set of transfers, with one more or one less. The empty set's is 0."""
    return key ^ mix(np.uint64(0), transfer)


@kernel
def make_exact(contention: Contention, memory: Memory, active: Indices, paces: Floats) -> int:
    """Watch more resources until the paces overload none, and so are max-min over them all.

    Returns the number of usages read.
    """
    watched, work = memory.columns, 0
    while True:
        for transfer in active:
            work += contention.span[transfer, 1] - contention.span[transfer, 0]
        column = _most_overloaded(contention, memory, active, paces)
        if column == NONE or watched[0] == _MOST_WATCHED:
            peak, load = memory.peak, memory.load
            for column in range(len(peak)):
                peak[column] = max(peak[column], load[column])
            return work + len(load)
        watched[0] += 1
        watched[watched[0]] = column
        _solve(contention, memory, active, paces)


@kernel
def _solve(contention: Contention, memory: Memory, active: Indices, paces: Floats) -> None:
    """Besides the watched resources, each transfer has one of its own that caps its pace at 1."""
    watched, usage = memory.columns[1 : memory.columns[0] + 1], contention.usage
    first, weight = np.zeros(len(active) + 1, np.int32), np.empty(len(active))
    resources = np.empty(len(active) * (len(watched) + 1), np.int32)
    usages, end, binding = np.empty(len(resources)), 0, 0
    columns = np.empty(len(watched), np.int32)
    for column in watched:
        together = 0.0
        for transfer in active:
            together += usage[transfer, column]
        columns[binding] = column
        binding += together > 1
    for variable, transfer in enumerate(active):
        for place in range(binding):
            resources[end], usages[end] = place, usage[transfer, columns[place]]
            end += usages[end] > 0
        resources[end], usages[end] = binding + variable, 1.0
        end += 1
        first[variable + 1], weight[variable] = end, contention.weight[transfer]
    solved = max_min_rates(Uses(first, resources, usages), weight, np.ones(binding + len(active)))
    for variable, transfer in enumerate(active):
        paces[transfer] = solved[variable]


@kernel
def _most_overloaded(contention: Contention, memory: Memory, active: Indices, paces: Floats) -> int:
    """The column of the most overloaded resource, or NONE."""
    load = memory.load
    load.fill(0)
    for transfer in active:
        low, high = contention.span[transfer]
        part, usage = load[low:high], contention.usage[transfer, low:high]
        pace = np.float32(paces[transfer])
        for column in range(len(part)):
            part[column] += pace * usage[column]
    # Floats above 0 sort as their bits do, and only an integer maximum compiles to vector code.
    bits, worst = load.view(np.int32), np.int32(0)
    for column in range(len(bits)):
        worst = max(worst, bits[column])
    if np.int32(worst).view(np.float32) > OVERLOAD:
        for column in range(len(bits)):
            if bits[column] == worst:
                return column
    return NONE
