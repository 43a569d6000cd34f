"""The classes of flows that a replay has under way, and when they will end.

Every event looks at them all, so they are kept in packs: a vector's worth of one transfer's
classes. A class keeps its lane until its whole pack has ended. The caller counts the packs.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.kernels.lanes import (
    DOUBLES,
    greatest,
    higher,
    lanes_at,
    least,
    lower,
    put,
    repeated,
    where,
)
from fabricsearch.simulate.fine.timers import TOGETHER
from fabricsearch.simulate.workload.costs import Floats

_PACK = np.dtype(
    [("transfer", "u4"), ("first", "u4"), ("unsent", "u4"), ("ending", "u4")], align=True
)
"""The classes from `first` on, with masks of those under way and of those that end now."""
_STEP = np.dtype(
    [("began_s", "f8"), ("arrives_s", "f8"), ("bunch", "i8"), ("task", "u4"), ("packs", "u4")],
    align=True,
)
"""A transfer's latest step, how many steps it stands for, and how many packs are under way."""


class Sending(NamedTuple):
    """A transfer's packs follow each other."""

    packs: np.ndarray
    left_bytes: Floats
    """For each lane of each pack."""
    need_s: Floats
    """The same, at its present rate."""
    steps: np.ndarray
    ending: NDArray[np.uint32]
    """Room for a list of packs."""


class Batch(NamedTuple):
    """The times that bound the next batch of events, counted from now."""

    soon_s: float
    """When the first class ends."""
    firm_s: float
    """The next timer, or the last class of a step. These are met exactly."""
    reach_s: float
    """A class that ends by then counts as ended at the next event."""
    early: bool
    """Does that event come before the firm one?"""


def nothing_sent(classes: int, transfers: int) -> Sending:
    """Room for them all to be under way."""
    most = classes // DOUBLES + transfers
    left_bytes, need_s = np.empty(most * DOUBLES), np.empty(most * DOUBLES)
    steps, ending = np.zeros(transfers, _STEP), np.empty(most, np.uint32)
    return Sending(np.empty(most, _PACK), left_bytes, need_s, steps, ending)


@inner_kernel
def add_packs(
    state: Sending, count: int, transfer: np.uint32, first: int, end: int, size_bytes: float
) -> int:
    """Send the classes from `first` to `end` - 1. Returns the new count."""
    for one in range(first, end, DOUBLES):
        pack = state.packs[np.uint32(count)]
        pack.transfer, pack.first, pack.unsent = transfer, one, (1 << min(end - one, DOUBLES)) - 1
        put(state.left_bytes, count * DOUBLES, repeated(size_bytes))
        state.steps[transfer].packs += 1
        count += 1
    return count


@inner_kernel
def next_batch(
    state: Sending, rate: Floats, count: int, now_s: float, timer_s: float, window: float
) -> Batch:
    """Find the next batch of events, and set `need_s`."""
    soonest_s, firm_s, shortest_s, end = repeated(np.inf), timer_s, np.inf, 0
    while end < count:
        step, latest_s = state.steps[state.packs[np.uint32(end)].transfer], repeated(0.0)
        for place in range(end, end + step.packs):
            pack = state.packs[np.uint32(place)]
            need_s = lanes_at(state.left_bytes, place * DOUBLES) / lanes_at(rate, pack.first)
            put(state.need_s, place * DOUBLES, need_s)
            soonest_s = where(pack.unsent, lower(need_s, soonest_s), soonest_s)
            latest_s = where(pack.unsent, higher(need_s, latest_s), latest_s)
        longest_s = greatest(latest_s)
        firm_s, end = min(firm_s, longest_s), end + step.packs
        shortest_s = min(shortest_s, now_s - step.began_s + longest_s)
    soon_s, hair_s = least(soonest_s), TOGETHER * (now_s + firm_s)
    reach_s = min(soon_s + window * shortest_s + hair_s, firm_s - hair_s)
    early = soon_s < reach_s
    return Batch(soon_s, firm_s, reach_s if early else firm_s + hair_s, early)


@inner_kernel
def list_ending(state: Sending, count: int, batch: Batch) -> int:
    """Mark the classes that end in the batch, list their packs, and count those."""
    listed = 0
    for place in range(count if batch.soon_s <= batch.reach_s else 0):
        pack, later = (
            state.packs[place],
            lanes_at(state.need_s, place * DOUBLES) > repeated(batch.reach_s),
        )
        pack.ending, state.ending[np.uint32(listed)] = pack.unsent & ~later, place
        listed += pack.ending != 0
    return listed


@inner_kernel
def advance(state: Sending, rate: Floats, count: int, span_s: float) -> int:
    """Send for so long, and drop the packs that have ended. Returns the new count."""
    kept = 0
    for place in range(count):
        pack = state.packs[place]
        sent_bytes, unsent = lanes_at(rate, pack.first) * repeated(span_s), pack.unsent
        left_bytes = lanes_at(state.left_bytes, place * DOUBLES) - sent_bytes
        put(state.left_bytes, kept * DOUBLES, left_bytes)
        state.packs[np.uint32(kept)] = pack
        kept += unsent != 0
    return kept
