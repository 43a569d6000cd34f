"""The paces of each set of transfers that has been under way.

A transfer ends with its slowest message, so all its messages are paced at one rate, and it is one
variable of the solver. Of the fabric's 100,000 resources only a few dozen ever bind, so paces are
solved over the *watched* ones and checked against the rest. Any that proves overloaded is watched
from then on.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.simulate.fine.pacing.contention import (
    Contention,
    Singles,
    most_overloaded,
    note_peaks,
    set_paces,
)
from fabricsearch.simulate.routing.keys import mix
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.sharing.dense import (
    MOST_RESOURCES,
    Table,
    Variables,
    add_resource,
    empty_table,
    solve,
)
from fabricsearch.simulate.workload.costs import Floats

CHECKED = -1
_ROWS, SOLVED = range(2)
_REMEMBERED_PACES = 1 << 18
_SLOT = np.dtype([("key", np.uint64), ("watched", np.int32), ("row", np.uint32)], align=True)
"""A set of transfers: its key, how many resources were watched when its paces were solved (or
CHECKED), and their row, which is 0 until the slot is first used.
"""


class Memory(NamedTuple):
    """All that a run has learnt."""

    watched: Table
    slots: np.ndarray
    """Recent sets of transfers, each in the slot given by its key."""
    paces: Floats
    """Indexed by row and transfer. Rows are handed out in turn, to touch little memory."""
    counts: NDArray[np.int64]
    """Of the rows handed out, and of the usages that were solved over."""
    peak: Singles
    """Each column's greatest load under any paces that were checked, unless it is empty."""
    passed: Floats
    """Each transfer's pace at the end of the last check, or 0."""


def empty_memory(weight: Floats, tasks: int, columns: int) -> Memory:
    """Peaks are kept for so many columns."""
    slots = np.zeros(1 << min(2 * tasks, _REMEMBERED_PACES // len(weight)).bit_length(), _SLOT)
    slots["watched"][0] = CHECKED  # The empty set's.
    paces, peak = np.empty((len(slots) + 1, len(weight))), np.zeros(columns, np.float32)
    return Memory(
        empty_table(weight), slots, paces, np.zeros(2, np.int64), peak, np.zeros(len(weight))
    )


@inner_kernel
def toggled(key: np.uint64, transfer: np.uint32) -> np.uint64:
    """The key of a set of transfers, with one more or one less. The empty set's is 0."""
    return key ^ mix(np.uint64(0), int(transfer))


@inner_kernel
def recall(memory: Memory, active: Variables, count: int, key: np.uint64) -> np.uint32:
    """The slot of the first `count` active transfers, with paces over all that is watched now."""
    place = np.uint32(key & np.uint64(len(memory.slots) - 1))
    slot, watched = memory.slots[place], memory.watched.size[0]
    if not slot.row:
        memory.counts[_ROWS] += 1
        slot.row = memory.counts[_ROWS]
    if slot.key != key or (slot.watched != CHECKED and slot.watched != watched):
        solve(memory.watched, active, count, memory.paces[slot.row])
        memory.counts[SOLVED] += count * watched
        slot.key, slot.watched = key, CHECKED if count < 2 else watched
    return place


@inner_kernel
def check(
    memory: Memory, contention: Contention, active: Variables, count: int, paces: Floats
) -> int:
    """Watch more resources until the paces overload none, and so are max-min over them all.

    Returns the counted work of finding them, in vectors.
    """
    reads, faster = 0, set_paces(contention, active, count, paces, memory.passed)
    while memory.watched.size[0] < MOST_RESOURCES:
        column, read = most_overloaded(contention, active, count, faster)
        reads += read
        if column == NONE:
            break
        add_resource(memory.watched, contention.usage, column)
        solve(memory.watched, active, count, paces)
        faster = set_paces(contention, active, count, paces, memory.passed)
    if len(memory.peak):
        note_peaks(contention, active, count, faster, memory.peak)
    for transfer in range(len(memory.passed)):
        memory.passed[transfer] = 0.0
    for place in range(count):
        memory.passed[active[place]] = paces[active[place]]
    return reads
