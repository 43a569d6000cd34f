"""The event loop: run a plan's tasks while the transfers share the fabric."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.contention import Contention, Loads, contention_of, peak_loads
from fabricsearch.simulate.fine.overloads import Singles
from fabricsearch.simulate.fine.plan import COMPUTE, Plan
from fabricsearch.simulate.fine.sharing import (
    EXACT,
    Sharing,
    make_exact,
    recall,
    start_sharing,
    toggled,
)
from fabricsearch.simulate.fine.timers import add_timer, first_timer, soonest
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


def simulate(plan: Plan, loads: Loads, least_s: float) -> float:
    """The time at which the last task ends. `least_s` is the step's time with no fabric."""
    contention, no_peaks = contention_of(loads), np.empty(0, np.float32)
    return _runs(plan, loads.latency_s, contention, least_s, CHECKING, no_peaks, False)[0]


def scout(plan: Plan, loads: Loads, least_s: float) -> Scouted:
    """Simulate, and keep what a replay needs to know. The time may not be `simulate`'s."""
    contention = contention_of(loads)
    peak = np.zeros(contention.usage.shape[1], np.float32)
    found = _runs(plan, loads.latency_s, contention, least_s, CHECKING, peak, True)
    return Scouted(*found, peak_loads(loads, contention, peak))


@kernel
def _runs(
    plan: Plan,
    latency_s: Floats,
    contention: Contention,
    least_s: float,
    checking: float,
    peak: Singles,
    bounded: bool,
) -> tuple[float, float, float]:
    """As in `Scouted`. The bound is 0 unless it is asked for.

    If the bound's run leaves unchecked paces in the first slot, the next starts with an idle check.
    Where credit runs short, that moves later checks, so it is part of the simulator's version.
    """
    sharing, bound_s = start_sharing(contention, peak), 0.0
    if bounded:
        bound_s = _run(plan, np.zeros_like(latency_s), sharing, least_s, 0.0)[0]
    paced_s, crowd = _run(plan, latency_s, sharing, least_s, checking)
    return paced_s, bound_s, crowd


@kernel
def _run(
    plan: Plan, latency_s: Floats, sharing: Sharing, least_s: float, checking: float
) -> tuple[float, float]:
    """Paces are found again whenever a transfer starts or ends.

    A transfer's steps are alike, so they run as one stretch: all their bytes, at the pace of the
    moment, and then all their latencies. `timers` holds the end of every task that is not sending.
    Time earns the credit for checking paces, so paces that will last long are always checked.
    """
    transfer_of, size, steps = plan.transfer, plan.size, plan.steps
    alone_s = sharing.contention.alone_s
    active, sending = np.empty(len(latency_s), np.uint32), 0
    task_of, left_s = np.empty(len(active), np.uint32), np.empty(len(active))
    half_ready, timers, timed = np.zeros(len(size), np.bool_), first_timer(len(size)), 1
    key = recalled = np.uint64(0)
    now_s, credit, row, slot = 0.0, checking, np.uint32(0), np.uint32(0)
    starts = company = 1
    while timed or sending:
        if key != recalled:
            slot, recalled = recall(sharing, active[:sending], key), key
            row = sharing.slots[slot].row
        next_s, paces = soonest(timers, timed)[0], sharing.paces[row]
        for place in range(sending):
            end_s = now_s + left_s[place] / paces[active[place]]
            next_s = end_s if end_s < next_s else next_s
        earned = checking * (next_s - now_s) / max(least_s, next_s)
        if sharing.slots[slot].watched != EXACT and credit + earned > 0:
            credit -= make_exact(sharing, active[:sending], paces)
            sharing.slots[slot].watched = EXACT
            continue

        until_s = next_s * (1 + TOGETHER)
        for back in range(sending - 1, -1, -1):
            place = int(np.uint32(back))
            transfer = active[place]
            if left_s[place] > paces[transfer] * (until_s - now_s):
                left_s[place] -= paces[transfer] * (next_s - now_s)
            else:
                task, last = task_of[transfer], np.uint32(sending - 1)
                starts, company = starts + steps[task], company + steps[task] * sending
                timed = add_timer(timers, timed, next_s + steps[task] * latency_s[transfer], task)
                active[place], left_s[place] = active[last], left_s[last]
                sending, key = sending - 1, toggled(key, transfer)
        now_s, credit = next_s, credit + earned

        while timed and soonest(timers, timed)[0] <= until_s:
            ended, timed = soonest(timers, timed)[1], timed - 1
            for follower in followers_of(plan, ended):
                task = np.uint32(plan.followers[follower])
                if not half_ready[task]:
                    half_ready[task] = True
                elif transfer_of[task] == COMPUTE:
                    timed = add_timer(timers, timed, now_s + size[task], task)
                else:
                    transfer, place = np.uint32(transfer_of[task]), int(np.uint32(sending))
                    task_of[transfer], active[place] = task, transfer
                    left_s[place] = size[task] * steps[task] * alone_s[transfer]
                    sending, key = sending + 1, toggled(key, transfer)
                    starts, company = starts + steps[task], company + steps[task] * sending
    return now_s, company / starts


@inner_kernel
def followers_of(plan: Plan, task: np.uint32) -> range:
    """Their places. Unsigned indices spare numba a test for negatives."""
    return range(np.uint32(plan.first_follower[task]), np.uint32(plan.first_follower[task + 1]))
