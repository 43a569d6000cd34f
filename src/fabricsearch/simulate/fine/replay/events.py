"""The event loop in which each class of flows has a max-min rate of its own.

A flow's size and its weight are both its share of what its sender sends. So it is enough to count,
for every class, the bytes that a sender would have sent at that class's rate.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import DOUBLES
from fabricsearch.kernels.tables import lowest_bit
from fabricsearch.simulate.fine.plan import COMPUTE, TaskGraph
from fabricsearch.simulate.fine.replay.packs import (
    Sending,
    add_packs,
    advance,
    list_ending,
    next_batch,
    nothing_sent,
)
from fabricsearch.simulate.fine.replay.pools import Flows
from fabricsearch.simulate.fine.replay.steps import (
    BUNCHING,
    Tasks,
    begin_step,
    end_step,
    idle_tasks,
    steps_of,
)
from fabricsearch.simulate.fine.timers import (
    TOGETHER,
    add_timer,
    soonest,
)
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.sharing.incremental import (
    Shares,
    idle_shares,
    reads_of,
    settle,
    start,
    stop,
)
from fabricsearch.simulate.workload.costs import Floats

_READS_AT_ONCE, _READS_A_START = 4_000_000, 6


class Replayed(NamedTuple):
    """A step with a rate for each class."""

    step_s: float
    starts: int
    """Of classes."""
    reads: int
    """Of uses, resources and packs, and a few for each start. The time is closely proportional."""


_CLOCK = np.dtype(
    [("now_s", "f8")]
    + [
        (name, "i8")
        for name in ("timed", "packs", "sending", "starts", "scanned", "begun", "reads")
    ],
    align=True,
)
"""Where the loop stands."""


class _Classes(NamedTuple):
    first: Indices
    """Of each transfer."""
    latency_s: Floats
    sender_bytes: Floats
    """Of each transfer."""


def replay(
    plan: TaskGraph,
    flows: Flows,
    sender_bytes: Floats,
    window: float,
    bunching: float = BUNCHING,
    most_reads: float = np.inf,
    getting_on: Callable[[], None] = lambda: None,
    head_start: float = 1.0,
) -> Replayed:
    """Classes that end within `window` of a step's length of each other end at their mean time.

    It is given up, with an infinite step, once it is on course for more than `most_reads`, of
    which it may use the share `head_start` at once. A long one calls `getting_on` several times a
    second.
    """
    count, transfers = len(plan.size), len(sender_bytes)
    first = np.searchsorted(flows.transfer, np.arange(transfers + 1)).astype(np.int32)
    steps = steps_of(plan, transfers)
    assert np.diff(first)[steps > 0].all(), "a step with no flows would never end"
    tasks = idle_tasks(plan, transfers, bunching)
    shares, state = idle_shares(flows.uses, flows.spots), nothing_sent(int(first[-1]), transfers)
    classes = _Classes(first, flows.latency_s, sender_bytes)
    clock = np.zeros(1, _CLOCK)
    at, clock["timed"] = clock[0], 1
    while not _run(plan, tasks, classes, shares, state, window, clock):
        if at["reads"] > most_reads * min(1.0, head_start + at["begun"] / count):
            at["now_s"] = np.inf
            break
        getting_on()
    return Replayed(float(at["now_s"]), int(at["starts"]), int(at["reads"]))


@kernel
def _run(
    plan: TaskGraph,
    tasks: Tasks,
    classes: _Classes,
    shares: Shares,
    state: Sending,
    window: float,
    clock: np.ndarray,
) -> bool:
    """Go on for a while, and say whether the step has ended."""
    timers, at = tasks.timers, clock[0]
    now_s, timed, packs = at.now_s, at.timed, at.packs
    sending, work, scanned = at.sending, at.starts, at.scanned
    while (timed or sending) and scanned + reads_of(shares) < at.reads + _READS_AT_ONCE:
        settle(shares)
        scanned += packs
        span_s = soonest(timers, timed)[0] - now_s
        if sending:
            batch = next_batch(state, shares.rate, packs, now_s, span_s, window)
            total_s, before = 0.0, sending
            for end in range(list_ending(state, packs, batch)):
                pack = state.ending[end]
                ended, total_s = _end_classes(state, pack, shares, classes, now_s, total_s)
                step, sending = state.steps[state.packs[pack].transfer], sending - ended
                if not step.packs:
                    timed = add_timer(timers, timed, step.arrives_s, step.task)
            span_s = total_s / (before - sending) if batch.early else batch.firm_s
            packs = advance(state, shares.rate, packs, span_s)
        now_s += span_s

        while timed and soonest(timers, timed)[0] <= now_s * (1 + TOGETHER):
            done, timed = soonest(timers, timed)[1], timed - 1
            if done == plan.last:
                timed = sending = 0
                break
            freed = end_step(plan, done, tasks, now_s)
            for place in range(freed - 1, -1, -1):
                task = tasks.ready[np.uint32(place)]
                at.begun += tasks.steps_left[task] == plan.steps[task]
                if plan.transfer[task] == COMPUTE:
                    timed = add_timer(timers, timed, now_s + plan.size[task], task)
                    continue
                own = np.uint32(plan.transfer[task])
                first, last = classes.first[own], classes.first[own + 1]
                size_bytes = begin_step(plan, task, tasks, timed, now_s) * classes.sender_bytes[own]
                step = state.steps[own]
                step.task, step.began_s, step.bunch = task, now_s, tasks.latest[own].bunch
                for started in range(first, last):
                    start(shares, started)
                packs = add_packs(state, packs, own, first, last, size_bytes)
                sending, work = sending + last - first, work + last - first
                scanned += _READS_A_START * (last - first)
    at.now_s, at.timed, at.packs = now_s, timed, packs
    at.sending, at.starts, at.scanned, at.reads = sending, work, scanned, scanned + reads_of(shares)
    return not (timed or sending)


@inner_kernel
def _end_classes(
    state: Sending,
    place: np.uint32,
    shares: Shares,
    classes: _Classes,
    now_s: float,
    total_s: float,
) -> tuple[int, float]:
    """Stop a pack's classes that end now. Returns their number, and adds their times to a total."""
    pack, ended = state.packs[place], 0
    step, lanes = state.steps[pack.transfer], np.int64(pack.ending)
    arrives_s = step.arrives_s
    while lanes:
        lane = lowest_bit(lanes)
        one, need_s = np.uint32(pack.first + lane), state.need_s[place * DOUBLES + lane]
        stop(shares, one)
        at_s = now_s + need_s + classes.latency_s[one] * step.bunch
        arrives_s = at_s if at_s > arrives_s else arrives_s
        total_s, ended, lanes = total_s + need_s, ended + 1, lanes & (lanes - 1)
    pack.unsent ^= pack.ending
    step.arrives_s, step.packs = arrives_s, step.packs - (not pack.unsent)
    return ended, total_s
