"""When the tasks that are not sending will end. There are few, so they are kept sorted."""

import numpy as np

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.plan import START

Timers = np.ndarray
"""The soonest is timers[count], and the caller keeps the count. timers[0] never comes."""
_TIMER = np.dtype([("at_s", np.float64), ("task", np.int64)])


@kernel
def first_timer(tasks: int) -> Timers:
    """Room for every task, and one timer: task START ends at once."""
    timers = np.empty(tasks + 1, _TIMER)
    timers[0].at_s, timers[0].task = np.inf, tasks
    timers[1].at_s, timers[1].task = 0.0, START
    return timers


@inner_kernel
def soonest(timers: Timers, count: int) -> tuple[float, np.uint32]:
    """Its time and its task. To remove it, lower the count."""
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
