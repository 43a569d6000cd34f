"""What both event loops need of tasks: when those that are not sending end, and what that frees."""

import numpy as np

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.simulate.fine.plan import START, TaskGraph

TOGETHER = 1e-10
"""Events closer than this share of the time so far are handled as one."""
Timers = np.ndarray
"""Few, so kept sorted. The soonest is timers[count], and the caller keeps the count."""
_TIMER = np.dtype([("at_s", np.float64), ("task", np.int64)], align=True)


def first_timer(tasks: int) -> Timers:
    """Room for every task, and one timer: task START ends at once."""
    timers = np.empty(tasks + 1, _TIMER)
    timers[:2] = [(np.inf, tasks), (0.0, START)]
    return timers


@inner_kernel
def soonest(timers: Timers, count: int) -> tuple[float, np.uint32]:
    """The next timer's time and task. To remove it, lower the count."""
    timer = timers[np.uint32(count)]
    return timer.at_s, np.uint32(timer.task)


@inner_kernel
def add_timer(timers: Timers, count: int, at_s: float, task: np.uint32) -> int:
    """Of tasks that end together, the lowest comes first. Returns the new count."""
    place = count
    while True:
        other = timers[np.uint32(place)]
        if not (other.at_s < at_s or (other.at_s == at_s and other.task < task)):
            break
        timers[np.uint32(place + 1)] = other
        place -= 1
    timer = timers[np.uint32(place + 1)]
    timer.at_s, timer.task = at_s, task
    return count + 1


@inner_kernel
def followers_of(plan: TaskGraph, task: np.uint32) -> range:
    """Their places. Unsigned indices spare numba a test for negatives."""
    return range(np.uint32(plan.first_follower[task]), np.uint32(plan.first_follower[task + 1]))
