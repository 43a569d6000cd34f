"""The event loop: run a plan's tasks while the transfers share the fabric."""

import heapq

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.fine.plan import COMPUTE, START, Plan
from fabricsearch.simulate.fine.sharing import (
    Loads,
    Memory,
    Watched,
    is_exact,
    make_exact,
    recall,
    start_sharing,
)

TOGETHER = 1e-10
"""Events closer than this share of the time so far are handled as one."""
CHECK_SPACING = 2e-5
"""After n checks, rates may go unchecked for n times this share of the step."""


def simulate(plan: Plan, loads: Loads, least_s: float, spacing: float = CHECK_SPACING) -> float:
    """The time at which the last task ends. `least_s` is the step's time with no fabric."""
    return _run(plan, loads, *start_sharing(loads), least_s, spacing)


@kernel
def _run(
    plan: Plan, loads: Loads, watched: Watched, memory: Memory, least_s: float, spacing: float
) -> float:
    """Rates are found again whenever a transfer starts or ends.

    A transfer's steps are alike, so they run as one stretch: all their bytes, at the rate of the
    moment, and then all their latencies. `timers` holds the end of every task that is not sending.
    """
    transfer_of, size, steps, first_follower, followers = plan
    active, sending = np.empty(len(loads.latency_s), np.int32), 0
    task_of, steps_left = np.empty(len(active), np.int64), np.empty(len(active))
    half_ready = np.zeros(len(size), np.bool_)
    timers = [(0.0, START)]
    now_s, unchecked_s, checks, slot, rates = 0.0, 0.0, 0, 0, memory.rates
    changed = True
    while timers or sending:
        if changed:
            slot, changed = recall(loads, watched, memory, active[:sending]), False
        next_s = timers[0][0] if timers else np.inf
        for place in range(sending):
            next_s = min(next_s, now_s + steps_left[active[place]] / rates[slot, active[place]])
        if not is_exact(memory, slot):
            unchecked_s += next_s - now_s
            if unchecked_s >= checks * spacing * max(least_s, now_s):
                make_exact(loads, watched, memory, slot, active[:sending])
                unchecked_s, checks = 0.0, checks + 1
                continue

        until_s = next_s * (1 + TOGETHER)
        for place in range(sending - 1, -1, -1):
            transfer = active[place]
            if steps_left[transfer] > rates[slot, transfer] * (until_s - now_s):
                steps_left[transfer] -= rates[slot, transfer] * (next_s - now_s)
            else:
                task = task_of[transfer]
                heapq.heappush(timers, (next_s + steps[task] * loads.latency_s[transfer], task))
                active[place], sending, changed = active[sending - 1], sending - 1, True
        now_s = next_s

        while timers and timers[0][0] <= until_s:
            ended = heapq.heappop(timers)[1]
            for follower in range(first_follower[ended], first_follower[ended + 1]):
                task = int(np.int64(followers[follower]))
                if not half_ready[task]:
                    half_ready[task] = True
                elif transfer_of[task] == COMPUTE:
                    heapq.heappush(timers, (now_s + size[task], task))
                else:
                    transfer = transfer_of[task]
                    task_of[transfer], steps_left[transfer] = task, size[task] * steps[task]
                    active[sending], sending, changed = transfer, sending + 1, True
    return now_s
