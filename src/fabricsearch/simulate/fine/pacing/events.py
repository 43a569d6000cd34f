"""The event loop in which all of a transfer's flows have one rate."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.pacing.contention import Contention, contention_of, peak_loads
from fabricsearch.simulate.fine.pacing.memory import (
    CHECKED,
    SOLVED,
    Memory,
    check,
    empty_memory,
    recall,
    toggled,
)
from fabricsearch.simulate.fine.plan import COMPUTE, TaskGraph
from fabricsearch.simulate.fine.routes.loads import Loads
from fabricsearch.simulate.fine.timers import (
    TOGETHER,
    Timers,
    add_timer,
    first_timer,
    followers_of,
    soonest,
)
from fabricsearch.simulate.routing.keys import whole
from fabricsearch.simulate.sharing.dense import Variables
from fabricsearch.simulate.workload.costs import Floats

CHECKING = 5e6
"""Vectors that checks may read at the start of a step, and again in the course of it."""


class Paced(NamedTuple):
    """A step with each transfer's flows paced together."""

    step_s: float
    crowd: float
    """How many transfers are under way as a step starts or ends, on average, with its own."""
    reads: int
    """Of vectors, to solve and to check."""
    peak: Floats
    """Each resource's greatest load, if that was asked for."""
    ends: Floats
    """By task: how often it ended, and when it last did."""


class _Tasks(NamedTuple):
    half_ready: NDArray[np.bool_]
    """Has one of the two that it waits for ended?"""
    timers: Timers
    """The end of every task that is not sending."""
    active: Variables
    """The transfers under way."""
    left_s: Floats
    """Of each of those, at pace 1."""
    task_of: NDArray[np.uint32]
    """Of each transfer."""
    latency_s: Floats
    ends: Floats


class Pacer:
    """Runs plans under one seed's loads."""

    def __init__(self, loads: Loads, effort: float = 1.0) -> None:
        """`effort` scales the credit for checks."""
        self.loads, self.contention, self._checking = loads, contention_of(loads), effort * CHECKING

    def pace(self, plan: TaskGraph, least_s: float, peaks: bool = False) -> Paced:
        """`least_s` is the step's time with no fabric."""
        contention, latency_s = self.contention, self.loads.latency_s
        count, transfers = len(plan.size), len(latency_s)
        # Every sender weighs the same, so a weight is the pace at which each sends a byte a second.
        weight = contention.alone_s / self.loads.sender_bytes
        memory = empty_memory(weight, count, contention.usage.shape[1] * peaks)
        active, task_of = np.empty((2, transfers), np.uint32)
        half_ready, left_s = np.zeros(count, np.bool_), np.empty(transfers)
        ends = np.zeros((count, 2))
        tasks = _Tasks(half_ready, first_timer(count), active, left_s, task_of, latency_s, ends)
        found = _run(plan, tasks, contention, memory, least_s, self._checking)
        peak = peak_loads(self.loads, contention, memory.peak) if peaks else np.empty(0)
        return Paced(*found, peak, ends)

    def bound_s(self, plan: TaskGraph, added_s: Floats | float = 0.0) -> float:
        """With no latency, and the fabric to itself for each transfer. No sharing beats this.

        A step of each transfer may be made so much longer.
        """
        return _longest_path_s(plan, self.contention.alone_s + added_s)


@kernel
def _longest_path_s(plan: TaskGraph, alone_s: Floats) -> float:
    """Tasks come after those that they wait for, but for any that repeat beside the last one."""
    begins_s, longest_s, end_s = np.zeros(len(plan.size)), 0.0, 0.0
    for task in range(np.uint32(plan.last + 1 or len(plan.size))):
        transfer, size = plan.transfer[task], plan.size[task]
        if transfer != COMPUTE:
            size *= plan.steps[task] * alone_s[np.uint32(transfer)]
        end_s = begins_s[task] + size
        longest_s = max(longest_s, end_s)
        for place in followers_of(plan, np.uint32(task)):
            follower = np.uint32(plan.followers[place])
            begins_s[follower] = max(begins_s[follower], end_s)
    return end_s if plan.last >= 0 else longest_s


@kernel
def _run(
    plan: TaskGraph,
    tasks: _Tasks,
    contention: Contention,
    memory: Memory,
    least_s: float,
    checking: float,
) -> tuple[float, float, int]:
    """Paces are found again whenever a transfer starts or ends.

    A transfer's steps are alike, so they run as one stretch: all their bytes, at the pace of the
    moment, and then all their latencies. Time earns the credit for checking paces, so paces that
    will last long are always checked.
    """
    (half_ready, timers, active, left_s, task_of, latency_s, ends), steps = tasks, plan.steps
    key = recalled = np.uint64(0)
    now_s, credit, row, slot = 0.0, checking, np.uint32(0), np.uint32(0)
    sending, timed, starts, company, reads = whole(0), whole(1), 1, 1, 0
    while timed or sending:
        if key != recalled:
            slot, recalled = recall(memory, active, sending, key), key
            row = memory.slots[slot].row
        next_s, paces = soonest(timers, timed)[0], memory.paces[row]
        for place in range(sending):
            end_s = now_s + left_s[place] / paces[active[place]]
            next_s = end_s if end_s < next_s else next_s
        earned = checking * (next_s - now_s) / max(least_s, next_s)
        if memory.slots[slot].watched != CHECKED and credit + earned > reads:
            reads += check(memory, contention, active, sending, paces)
            memory.slots[slot].watched = CHECKED
            continue

        until_s = next_s * (1 + TOGETHER)
        for back in range(sending - 1, -1, -1):
            own = np.uint32(back)
            transfer = active[own]
            if left_s[own] > paces[transfer] * (until_s - now_s):
                left_s[own] -= paces[transfer] * (next_s - now_s)
            else:
                task, last = task_of[transfer], np.uint32(sending - 1)
                starts, company = starts + steps[task], company + steps[task] * sending
                timed = add_timer(timers, timed, next_s + steps[task] * latency_s[transfer], task)
                active[own], left_s[own] = active[last], left_s[last]
                sending, key = sending - 1, toggled(key, transfer)
        now_s, credit = next_s, credit + earned

        while timed and soonest(timers, timed)[0] <= until_s:
            ended, timed = soonest(timers, timed)[1], timed - 1
            ends[ended, 0], ends[ended, 1] = ends[ended, 0] + 1, now_s
            if ended == plan.last:
                timed = sending = whole(0)
                break
            for follower in followers_of(plan, ended):
                task = np.uint32(plan.followers[follower])
                half_ready[task] = not half_ready[task]
                if half_ready[task]:
                    continue
                if plan.transfer[task] == COMPUTE:
                    timed = add_timer(timers, timed, now_s + plan.size[task], task)
                else:
                    transfer, own = np.uint32(plan.transfer[task]), np.uint32(sending)
                    task_of[transfer], active[own] = task, transfer
                    left_s[own] = plan.size[task] * steps[task] * contention.alone_s[transfer]
                    sending, key = sending + 1, toggled(key, transfer)
                    starts, company = starts + steps[task], company + steps[task] * sending
    return now_s, company / starts, reads + memory.counts[SOLVED] // 8
