"""What both kinds of replay need of tasks, whose steps they run one by one or in bunches."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.simulate.fine.plan import COMPUTE, TaskGraph
from fabricsearch.simulate.fine.timers import Timers, first_timer, followers_of, soonest
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.costs import Floats

BUNCHING = 0.3
_LATEST = np.dtype(
    [("began_s", "f8"), ("ends_s", "f8"), ("bunch", "i8"), ("task", "u4")], align=True
)
"""A transfer's latest step, and how many steps it stands for. Its task should end at `ends_s`,
which is at once if that is unknown, and never if it has none."""


class Tasks(NamedTuple):
    """Those of one plan."""

    waits: NDArray[np.int8]
    """For how many others each still does."""
    steps_left: Indices
    timers: Timers
    """The end of every step that is not sending."""
    ready: NDArray[np.uint32]
    latest: np.ndarray
    """Of each transfer."""
    changed_s: Floats
    """Its one item is when a ring last started or ended."""
    bunching: float


def idle_tasks(plan: TaskGraph, transfers: int, bunching: float) -> Tasks:
    """While no task starts or ends, a ring's steps meet the same traffic whatever their length.

    So they run in bunches, each for `bunching` of the time since a ring last started or ended, or
    of that until any task next may.
    """
    count, latest = len(plan.size), np.zeros(transfers, _LATEST)
    latest["ends_s"], waits, ready = np.inf, np.full(count, 2, np.int8), np.empty(count, np.uint32)
    return Tasks(waits, plan.steps.copy(), first_timer(count), ready, latest, np.zeros(1), bunching)


def steps_of(plan: TaskGraph, transfers: int) -> NDArray[np.int64]:
    """How many steps the plan runs of each transfer."""
    return np.bincount(plan.transfer - COMPUTE, plan.steps, transfers + 1)[1:].astype(np.int64)


@inner_kernel
def begin_step(plan: TaskGraph, task: np.uint32, tasks: Tasks, timed: int, now_s: float) -> float:
    """Returns the size of the bunch of steps that a task now sends, over its transfer's own."""
    step, bunch = tasks.latest[np.uint32(plan.transfer[task])], 1
    step.ends_s = now_s
    if tasks.steps_left[task] < plan.steps[task]:
        each_s = (now_s - step.began_s) / step.bunch
        step.ends_s += each_s * tasks.steps_left[task]
        calm_s = min(_next_change_s(plan, tasks, timed) - now_s, now_s - tasks.changed_s[0])
        bunch = max(1, int(tasks.bunching * calm_s / each_s)) if each_s else 1
        tasks.steps_left[task] -= bunch - 1
    elif plan.steps[task] > 1:
        tasks.changed_s[0] = now_s
    step.task, step.began_s, step.bunch = task, now_s, bunch
    return float(bunch * plan.size[task])


@inner_kernel
def end_step(plan: TaskGraph, task: np.uint32, tasks: Tasks, now_s: float) -> int:
    """List in `ready` the task itself if it has steps left, or else those that it sets free."""
    waits, steps_left, ready = tasks.waits, tasks.steps_left, tasks.ready
    steps_left[task] -= 1
    if steps_left[task]:
        ready[0] = task
        return 1
    freed = 0
    if plan.steps[task] > 1:
        tasks.changed_s[0] = now_s
    if plan.transfer[task] != COMPUTE:
        tasks.latest[plan.transfer[task]].ends_s = np.inf
    for place in followers_of(plan, task):
        follower = np.uint32(plan.followers[place])
        ready[np.uint32(freed)] = follower
        waits[follower] -= 1
        if not waits[follower]:
            freed, waits[follower], steps_left[follower] = freed + 1, 2, plan.steps[follower]
    return freed


@inner_kernel
def _next_change_s(plan: TaskGraph, tasks: Tasks, timed: int) -> float:
    """When the next computation or transfer may end."""
    soonest_s = np.inf
    for step in tasks.latest:
        soonest_s = step.ends_s if step.ends_s < soonest_s else soonest_s
    while timed and plan.transfer[soonest(tasks.timers, timed)[1]] != COMPUTE:
        timed -= 1
    return min(soonest_s, soonest(tasks.timers, timed)[0])
