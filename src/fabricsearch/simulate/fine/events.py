"""The event loop: run a plan's tasks while the transfers share the links."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inline_kernel, kernel
from fabricsearch.simulate.fine.plan import COMPUTE, START, Plan
from fabricsearch.simulate.fine.sharing import Loads, Sharing, check_rates, current_rates

TOGETHER = 1e-10
"""Events closer than this share of the time so far are handled as one."""


class _Running(NamedTuple):
    """The tasks under way. Each is either sending or waiting for a time."""

    sender: NDArray[np.int32]
    """For each transfer, the task that runs it."""
    steps_left: NDArray[np.float64]
    """For each transfer."""
    waiter: NDArray[np.int32]
    wakes_s: NDArray[np.float64]
    waiters: NDArray[np.int64]
    """One number: how many entries of `waiter` and `wakes_s` are in use."""


@kernel
def run_plan(plan: Plan, loads: Loads, sharing: Sharing) -> float:
    """The time at which the last task ends.

    A transfer's steps are alike, so they run as one stretch: all their bytes at the rate of the
    moment, and then their latencies. Rates are found again whenever a transfer starts or ends.
    """
    tasks, transfers = len(plan.transfer), len(loads.latency_s)
    running = _Running(
        np.empty(transfers, np.int32),
        np.empty(transfers),
        np.empty(tasks, np.int32),
        np.empty(tasks),
        np.zeros(1, np.int64),
    )
    half_ready = np.zeros(tasks, np.bool_)
    now_s = 0.0
    _wait(running, START, now_s)
    while running.waiters[0] or sharing.active.count[0]:
        rates = current_rates(sharing, loads)
        next_s = _next_event_s(running, sharing, rates, now_s)
        if check_rates(sharing, loads, now_s, next_s):
            continue
        _send_until(running, plan, loads, sharing, rates, now_s, next_s)
        now_s = next_s
        _end_tasks(running, plan, sharing, half_ready, now_s)
    return now_s
