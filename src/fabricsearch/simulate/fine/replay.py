"""The event loop in which each class of flows has a max-min rate of its own.

A flow's size and its weight are both its share of what its sender sends. So it is enough to count,
for every class, the bytes that a sender would have sent at that class's rate.
"""

import numpy as np

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.classes import Flows
from fabricsearch.simulate.fine.events import TOGETHER, followers_of
from fabricsearch.simulate.fine.packs import (
    Sending,
    add_packs,
    advance,
    list_ending,
    next_batch,
    nothing_sent,
)
from fabricsearch.simulate.fine.plan import COMPUTE, Plan
from fabricsearch.simulate.fine.timers import add_timer, first_timer, soonest
from fabricsearch.simulate.lanes import DOUBLES, lowest_bit
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.shares import Shares, idle_shares, settle, start, stop
from fabricsearch.simulate.workload.costs import Floats


@kernel
def replay(plan: Plan, flows: Flows, sender_bytes: Floats, window: float) -> tuple[float, int]:
    """The time at which the last task ends, and the classes under way at each event, summed.

    Classes that end within `window` of a step's length of each other end at their mean time.
    `timers` holds the end of every step that is not sending.
    """
    shares, tasks = idle_shares(flows.uses, flows.spots), len(plan.size)
    state = nothing_sent(len(flows.latency_s), len(sender_bytes))
    waits, steps_left = np.full(tasks, 2, np.int8), plan.steps.copy()
    timers, timed, ready = first_timer(tasks), 1, np.empty(tasks, np.uint32)
    now_s, packs, sending, work = 0.0, 0, 0, 0
    while timed or sending:
        settle(shares)
        work += sending
        span_s = soonest(timers, timed)[0] - now_s
        if sending:
            batch = next_batch(state, shares.rate, packs, now_s, span_s, window)
            total_s, before = 0.0, sending
            for end in range(list_ending(state, packs, batch)):
                pack = state.ending[end]
                ended, total_s = _end_classes(state, pack, shares, flows, now_s, total_s)
                step, sending = state.steps[state.packs[pack].transfer], sending - ended
                if not step.packs:
                    timed = add_timer(timers, timed, step.arrives_s, step.task)
            span_s = total_s / (before - sending) if batch.early else batch.firm_s
            packs = advance(state, shares.rate, packs, span_s)
        now_s += span_s

        while timed and soonest(timers, timed)[0] <= now_s * (1 + TOGETHER):
            freed = _end_step(plan, soonest(timers, timed)[1], steps_left, waits, ready)
            timed -= 1
            for place in range(freed - 1, -1, -1):
                task = ready[np.uint32(place)]
                if plan.transfer[task] == COMPUTE:
                    timed = add_timer(timers, timed, now_s + plan.size[task], task)
                    continue
                own = np.uint32(plan.transfer[task])
                first, last = flows.first[own], flows.first[own + 1]
                assert first < last, "a step with no flows would never end"
                state.steps[own].task, state.steps[own].began_s = task, now_s
                for started in range(first, last):
                    start(shares, started)
                size_bytes = plan.size[task] * sender_bytes[own]
                packs = add_packs(state, packs, own, first, last, size_bytes)
                sending += last - first
    return now_s, work


@inner_kernel
def _end_classes(
    state: Sending, place: np.uint32, shares: Shares, flows: Flows, now_s: float, total_s: float
) -> tuple[int, float]:
    """Stop a pack's classes that end now. Returns their number, and adds their times to a total."""
    pack, ended = state.packs[place], 0
    step, lanes = state.steps[pack.transfer], np.int64(pack.ending)
    arrives_s = step.arrives_s
    while lanes:
        lane = lowest_bit(lanes)
        one, need_s = np.uint32(pack.first + lane), state.need_s[place * DOUBLES + lane]
        stop(shares, one)
        at_s = now_s + need_s + flows.latency_s[one]
        arrives_s = at_s if at_s > arrives_s else arrives_s
        total_s, ended, lanes = total_s + need_s, ended + 1, lanes & (lanes - 1)
    pack.unsent ^= pack.ending
    step.arrives_s, step.packs = arrives_s, step.packs - (not pack.unsent)
    return ended, total_s


@inner_kernel
def _end_step(
    plan: Plan, task: np.uint32, steps_left: Indices, waits: np.ndarray, ready: np.ndarray
) -> int:
    """List in `ready` the task itself if it has steps left, or else those that it sets free."""
    steps_left[task] -= 1
    if steps_left[task]:
        ready[0] = task
        return 1
    freed = 0
    for place in followers_of(plan, task):
        follower = np.uint32(plan.followers[place])
        ready[np.uint32(freed)] = follower
        waits[follower] -= 1
        freed += not waits[follower]
    return freed
