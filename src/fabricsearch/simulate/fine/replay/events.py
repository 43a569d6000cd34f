"""The event loop in which each class of flows has a max-min rate of its own.

A flow's size and its weight are both its share of what its sender sends. So it is enough to count,
for every class, the bytes that a sender would have sent at that class's rate.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import DOUBLES
from fabricsearch.kernels.tables import lowest_bit
from fabricsearch.simulate.fine.plan import COMPUTE, Plan
from fabricsearch.simulate.fine.replay.packs import (
    Sending,
    add_packs,
    advance,
    list_ending,
    next_batch,
    nothing_sent,
)
from fabricsearch.simulate.fine.replay.pools import Flows
from fabricsearch.simulate.fine.timers import (
    TOGETHER,
    Timers,
    add_timer,
    first_timer,
    followers_of,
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

BUNCHING = 0.3
_READS_AT_ONCE, _READS_A_START = 4_000_000, 6


class Replayed(NamedTuple):
    """A step with a rate for each class."""

    step_s: float
    starts: int
    """Of classes."""
    reads: int
    """Of uses, resources and packs, and a few for each start. The time is closely proportional."""


class _Tasks(NamedTuple):
    waits: NDArray[np.int8]
    """For how many others each still does."""
    steps_left: Indices
    timers: Timers
    """The end of every step that is not sending."""
    ready: NDArray[np.uint32]
    ends_s: Floats
    """When each transfer's task should end: at once if unknown, and never if it has none."""


_CLOCK = np.dtype(
    [("now_s", "f8"), ("changed_s", "f8")]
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
    plan: Plan,
    flows: Flows,
    sender_bytes: Floats,
    window: float,
    bunching: float = BUNCHING,
    most_reads: float = np.inf,
    getting_on: Callable[[], None] = lambda: None,
    head_start: float = 1.0,
) -> Replayed:
    """Classes that end within `window` of a step's length of each other end at their mean time.

    While no task starts or ends, a ring's steps meet the same traffic whatever their length. So
    they run in bunches, each for `bunching` of the time since a ring last started or ended, or of
    that until any task next may.

    It is given up, with an infinite step, once it is on course for more than `most_reads`, of
    which it may use the share `head_start` at once. A long one calls `getting_on` several times a
    second.
    """
    count, transfers = len(plan.size), len(sender_bytes)
    first = np.searchsorted(flows.transfer, np.arange(transfers + 1)).astype(np.int32)
    steps = steps_of(plan, transfers)
    assert np.diff(first)[steps > 0].all(), "a step with no flows would never end"
    ready = np.empty(count, np.uint32)
    tasks = _Tasks(
        np.full(count, 2, np.int8),
        plan.steps.copy(),
        first_timer(count),
        ready,
        np.full(transfers, np.inf),
    )
    shares, state = idle_shares(flows.uses, flows.spots), nothing_sent(int(first[-1]), transfers)
    classes = _Classes(first, flows.latency_s, sender_bytes)
    clock = np.zeros(1, _CLOCK)
    at, clock["timed"] = clock[0], 1
    while not _run(plan, tasks, classes, shares, state, window, bunching, clock):
        if at["reads"] > most_reads * min(1.0, head_start + at["begun"] / count):
            at["now_s"] = np.inf
            break
        getting_on()
    return Replayed(float(at["now_s"]), int(at["starts"]), int(at["reads"]))


def steps_of(plan: Plan, transfers: int) -> NDArray[np.int64]:
    """How many steps the plan runs of each transfer."""
    return np.bincount(plan.transfer - COMPUTE, plan.steps, transfers + 1)[1:].astype(np.int64)


@kernel
def _run(
    plan: Plan,
    tasks: _Tasks,
    classes: _Classes,
    shares: Shares,
    state: Sending,
    window: float,
    bunching: float,
    clock: np.ndarray,
) -> bool:
    """Go on for a while, and say whether the step has ended."""
    timers, at = tasks.timers, clock[0]
    now_s, changed_s, timed, packs = at.now_s, at.changed_s, at.timed, at.packs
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
            freed = _end_step(plan, done, tasks)
            changed_s = now_s if plan.steps[done] > 1 and not tasks.steps_left[done] else changed_s
            for place in range(freed - 1, -1, -1):
                task = tasks.ready[np.uint32(place)]
                at.begun += tasks.steps_left[task] == plan.steps[task]
                if plan.transfer[task] == COMPUTE:
                    timed = add_timer(timers, timed, now_s + plan.size[task], task)
                    continue
                own = np.uint32(plan.transfer[task])
                first, last = classes.first[own], classes.first[own + 1]
                step, bunch, tasks.ends_s[own] = state.steps[own], 1, now_s
                if tasks.steps_left[task] < plan.steps[task]:
                    each_s = (now_s - step.began_s) / step.bunch
                    tasks.ends_s[own] += each_s * tasks.steps_left[task]
                    calm_s = min(_next_change_s(plan, tasks, timed) - now_s, now_s - changed_s)
                    bunch = max(1, int(bunching * calm_s / each_s)) if each_s else 1
                    tasks.steps_left[task] -= bunch - 1
                elif plan.steps[task] > 1:
                    changed_s = now_s
                step.task, step.began_s, step.bunch = task, now_s, bunch
                for started in range(first, last):
                    start(shares, started)
                size_bytes = bunch * plan.size[task] * classes.sender_bytes[own]
                packs = add_packs(state, packs, own, first, last, size_bytes)
                sending, work = sending + last - first, work + last - first
                scanned += _READS_A_START * (last - first)
    at.now_s, at.changed_s, at.timed, at.packs = now_s, changed_s, timed, packs
    at.sending, at.starts, at.scanned, at.reads = sending, work, scanned, scanned + reads_of(shares)
    return not (timed or sending)


@inner_kernel
def _next_change_s(plan: Plan, tasks: _Tasks, timed: int) -> float:
    """When the next computation or transfer may end."""
    soonest_s = np.inf
    for end_s in tasks.ends_s:
        soonest_s = end_s if end_s < soonest_s else soonest_s
    while timed and plan.transfer[soonest(tasks.timers, timed)[1]] != COMPUTE:
        timed -= 1
    return min(soonest_s, soonest(tasks.timers, timed)[0])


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


@inner_kernel
def _end_step(plan: Plan, task: np.uint32, tasks: _Tasks) -> int:
    """List in `ready` the task itself if it has steps left, or else those that it sets free."""
    waits, steps_left, ready = tasks.waits, tasks.steps_left, tasks.ready
    steps_left[task] -= 1
    if steps_left[task]:
        ready[0] = task
        return 1
    freed = 0
    if plan.transfer[task] != COMPUTE:
        tasks.ends_s[plan.transfer[task]] = np.inf
    for place in followers_of(plan, task):
        follower = np.uint32(plan.followers[place])
        ready[np.uint32(freed)] = follower
        waits[follower] -= 1
        if not waits[follower]:
            freed, waits[follower], steps_left[follower] = freed + 1, 2, plan.steps[follower]
    return freed
