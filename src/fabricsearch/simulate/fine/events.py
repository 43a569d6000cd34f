"""The event loop: run a plan's tasks while the transfers share the fabric."""

import heapq
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.fine.contention import Contention, Loads, contention_of, peak_loads
from fabricsearch.simulate.fine.plan import COMPUTE, START, Plan
from fabricsearch.simulate.fine.sharing import (
    EXACT,
    Memory,
    empty_memory,
    is_known,
    learn,
    make_exact,
    slot_of,
    toggled,
)
from fabricsearch.simulate.workload.costs import Floats

TOGETHER = 1e-10
"""Events closer than this share of the time so far are handled as one."""
CHECKING = 1e8
"""Usages that checks may read at the start of a step, and again in the course of it."""


class Scouted(NamedTuple):
    """A step with each transfer's flows paced together."""

    paced_s: float
    bound_s: float
    """With no latency, and the fabric to itself for each transfer. No sharing beats this."""
    crowd: float
    """How many transfers are under way as a step starts or ends, on average, with its own."""
    peak: Floats
    """Each resource's greatest load."""


def simulate(plan: Plan, loads: Loads, least_s: float, checking: float = CHECKING) -> float:
    """The time at which the last task ends. `least_s` is the step's time with no fabric."""
    contention = contention_of(loads)
    return _run(plan, loads.latency_s, contention, empty_memory(contention), least_s, checking)[0]


def scout(plan: Plan, loads: Loads, least_s: float) -> Scouted:
    """Simulate, and keep what a replay needs to know."""
    contention = contention_of(loads)
    memory = empty_memory(contention)
    bound_s = _run(plan, np.zeros_like(loads.latency_s), contention, memory, least_s, 0.0)[0]
    paced_s, crowd = _run(plan, loads.latency_s, contention, memory, least_s, CHECKING)
    return Scouted(paced_s, bound_s, crowd, peak_loads(loads, contention, memory.peak))


@kernel
def _run(
    plan: Plan,
    latency_s: Floats,
    contention: Contention,
    memory: Memory,
    least_s: float,
    checking: float,
) -> tuple[float, float]:
    """Paces are found again whenever a transfer starts or ends.

    A transfer's steps are alike, so they run as one stretch: all their bytes, at the pace of the
    moment, and then all their latencies. `timers` holds the end of every task that is not sending.
    Time earns the credit for checking paces, so paces that will last long are always checked.
    """
    transfer_of, size, steps, first_follower, followers = plan
    active, sending = np.empty(len(latency_s), np.int32), 0
    task_of, left_s = np.empty(len(active), np.int64), np.empty(len(active))
    half_ready, paces = np.zeros(len(size), np.bool_), memory.paces
    timers = [(0.0, START)]
    key = recalled = np.uint64(0)
    now_s, credit, slot = 0.0, checking, 0
    starts = company = 1
    while timers or sending:
        if key != recalled:
            slot, recalled = slot_of(memory, key), key
            if not is_known(memory, slot, key):
                learn(contention, memory, active[:sending], key)
        next_s = timers[0][0] if timers else np.inf
        for place in range(sending):
            next_s = min(next_s, now_s + left_s[active[place]] / paces[slot, active[place]])
        earned = checking * (next_s - now_s) / max(least_s, next_s)
        if memory.watched[slot] != EXACT and credit + earned > 0:
            credit -= make_exact(contention, memory, active[:sending], paces[slot])
            memory.watched[slot] = EXACT
            continue

        until_s = next_s * (1 + TOGETHER)
        for place in range(sending - 1, -1, -1):
            transfer = active[place]
            if left_s[transfer] > paces[slot, transfer] * (until_s - now_s):
                left_s[transfer] -= paces[slot, transfer] * (next_s - now_s)
            else:
                task = task_of[transfer]
                starts, company = starts + steps[task], company + steps[task] * sending
                heapq.heappush(timers, (next_s + steps[task] * latency_s[transfer], task))
                active[place], sending, key = (
                    active[sending - 1],
                    sending - 1,
                    toggled(key, transfer),
                )
        now_s, credit = next_s, credit + earned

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
                    task_of[transfer] = task
                    left_s[transfer] = size[task] * steps[task] * contention.alone_s[transfer]
                    active[sending], sending, key = transfer, sending + 1, toggled(key, transfer)
                    starts, company = starts + steps[task], company + steps[task] * sending
    return now_s, company / starts
