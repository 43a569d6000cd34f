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
from fabricsearch.simulate.fine.contention import Contention
from fabricsearch.simulate.fine.overloads import (
    Singles,
    Survey,
    most_overloaded,
    raise_peaks,
    survey_of,
)
from fabricsearch.simulate.fine.paces import (
    MOST_WATCHED,
    Transfers,
    Watched,
    none_watched,
    solve,
    watch,
)
from fabricsearch.simulate.fine.paths import mix
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.workload.costs import Floats

EXACT = -1
_REMEMBERED_PACES = 1 << 18
_SLOT = np.dtype([("key", np.uint64), ("watched", np.int32), ("row", np.uint32)])
"""A set of transfers: its hash, how many resources were watched when its paces were solved (or
EXACT once they are checked), and their row, which is 0 until the slot is first used.
"""


class Sharing(NamedTuple):
    """All that a run has learnt."""

    contention: Contention
    watched: Watched
    survey: Survey
    slots: np.ndarray
    """Recent sets of transfers, each in the slot given by its hash."""
    paces: Floats
    """Indexed by row and transfer. Rows are handed out in turn, to touch little memory."""
    rows: NDArray[np.int64]
    peak: Singles
    """Each column's greatest load under any paces that were checked, unless it is empty."""


@kernel
def start_sharing(contention: Contention, peak: Singles) -> Sharing:
    """Nothing is watched yet."""
    transfers = len(contention.weight)
    slots = np.zeros(_REMEMBERED_PACES // transfers, _SLOT)
    slots[0].watched = EXACT  # The empty set's.
    paces, rows = np.empty((len(slots) + 1, transfers)), np.zeros(1, np.int64)
    watched, survey = none_watched(contention), survey_of(contention)
    return Sharing(contention, watched, survey, slots, paces, rows, peak)


@inner_kernel
def toggled(key: np.uint64, transfer: np.uint32) -> np.uint64:
    """The hash of a set of transfers, with one more or one less. The empty set's is 0."""
    return key ^ mix(np.uint64(0), int(transfer))


@inner_kernel
def recall(sharing: Sharing, active: Transfers, key: np.uint64) -> np.uint32:
    """The slot of the transfers whose hash is `key`, with paces over all that is watched now."""
    place = np.uint32(key % np.uint64(len(sharing.slots)))
    slot, watched = sharing.slots[place], sharing.watched.size[0]
    if not slot.row:
        sharing.rows[0] += 1
        slot.row = sharing.rows[0]
    if slot.key != key or (slot.watched != EXACT and slot.watched != watched):
        solve(sharing.watched, active, sharing.paces[slot.row])
        slot.key, slot.watched = key, EXACT if len(active) < 2 else watched
    return place


@inner_kernel
def make_exact(sharing: Sharing, active: Transfers, paces: Floats) -> int:
    """Watch more resources until the paces overload none, and so are max-min over them all.

    Returns the work: the usages that a plain check would read.
    """
    contention, watched, spans, rounds = sharing.contention, sharing.watched, 0, 1
    for transfer in active:
        spans += contention.span[transfer, 1] - contention.span[transfer, 0]
    while watched.size[0] < MOST_WATCHED:
        column = most_overloaded(sharing.survey, active, paces)
        if column == NONE:
            break
        watch(watched, contention, column)
        solve(watched, active, paces)
        rounds += 1
    if len(sharing.peak):
        raise_peaks(sharing.survey, active, paces, sharing.peak)
    return rounds * spans + len(contention.resource)
