"""A tenant's step beside its neighbours', as one plan.

All begin together, as `copies` do, and each neighbour repeats its step for as long as the plan
runs. That is until the tenant ends the step in which the slowest of them ends its first. When that
happens depends on the wiring, so each run begins by pacing a *race* of all the tenants.
"""

import math
from collections.abc import Sequence
from functools import cached_property
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.fine.lengths import MOST_TASKS, Length, Lengths
from fabricsearch.simulate.fine.plan import COMPUTE, START, TaskGraph
from fabricsearch.simulate.workload.costs import Floats

_UNMET = 0.002
"""The tenant begins no further step for the sake of this last share of the slowest neighbour's."""


class Company:
    """A tenant and then its neighbours, which have so many transfers each."""

    def __init__(self, each: Sequence[Lengths], transfers: Sequence[int]) -> None:
        self._each, self._firsts = each, [*accumulate(transfers, initial=0)]
        self._latest: tuple[object, Lengths] = None, each[0]

    @property
    def race(self) -> Lengths:
        """All repeat their steps until every neighbour has made one."""
        least_s = max(one.halvings[0].least_s for one in self._each[1:])
        return Lengths((Length(self._race[0], least_s),), least_s, 0.0)

    def lengths(self, ends: Floats) -> Lengths:
        """The tenant's plans, given how often and when each task of the race ended.

        A neighbour whose plan lacks micro-batches repeats it for as long as its whole step takes.
        If the tenant would need too many tasks for that, the neighbours' steps are compressed.
        """
        counts, times_s = ends[self._race[1]].T
        made, made_s, firsts_s = int(counts[:, 0].sum()), times_s[:, 0].max(), times_s[0, 1:]
        shortened = [min(1.0, self._share(job)) for job in range(1, len(self._each))]
        until_s = (1 - _UNMET) * (firsts_s / shortened).max()
        wanted = max(made, math.ceil(made * until_s / made_s)) if made else 1
        wanted = min(wanted, made + 1) if until_s < firsts_s.max() else wanted
        steps = max(1, min(wanted, MOST_TASKS // len(self._each[0].halvings[0].plan.size)))
        lasts_s = steps * made_s / made if steps < wanted else np.inf
        shares = [min(1.0, lasts_s / first_s) for first_s in firsts_s.tolist()]
        if self._latest[0] != (steps, shares):
            self._latest = (steps, shares), self._shared(steps, shares)
        return self._latest[1]

    @cached_property
    def _race(self) -> tuple[TaskGraph, list[tuple[int, int]]]:
        """Also, for each job, the last task of its first step and that of its further ones."""
        union, lasts = _Union(), []
        for job, first in enumerate(self._firsts[:-1]):
            _, once = union.add(plan := self._plan(job, 0), 1, first)
            union.repeat(*(again := union.add(plan, 1, first, once)))
            lasts.append((once, again[1]))
        return union.plan(union.join([once for once, _ in lasts[1:]])), lasts

    def _shared(self, steps: int, shares: list[float]) -> Lengths:
        own = self._each[0]

        def length(place: int) -> Length:
            least_s, union = steps * own.halvings[place].least_s, _Union()
            _, last = union.add(own.halvings[place].plan, steps, 0)
            for job, share in enumerate(shares, 1):
                count = _steps_in(least_s / share, _halving(self._each[job], place))
                plan = _compressed(self._plan(job, place), share)
                union.repeat(*union.add(plan, count, self._firsts[job]))
            return Length(union.plan(last), least_s)

        halvings = tuple(map(length, range(len(own.halvings))))
        chunks = max(one.chunks for one in self._each)
        return Lengths(halvings, steps * own.least_s, own.beyond, chunks, steps)

    def _plan(self, job: int, place: int) -> TaskGraph:
        """Where the tenant has fewer micro-batches, so do its neighbours."""
        lengths = self._each[job]
        return _thinned(_halving(lengths, place).plan, lengths, self._share(job))

    def _share(self, job: int) -> float:
        """The share of its step that a job's longest plan has, over that of the tenant's."""
        return _share_run(self._each[job]) / _share_run(self._each[0])


def _halving(lengths: Lengths, place: int) -> Length:
    return lengths.halvings[min(place, len(lengths.halvings) - 1)]


def _compressed(plan: TaskGraph, share: float) -> TaskGraph:
    """The plan in that share of its time. It sends at the same rates, for the same part of it."""
    if share == 1:
        return plan
    steps = np.maximum(1, np.rint(share * plan.steps)).astype(np.int32)
    return plan._replace(size=share * plan.size * plan.steps / steps, steps=steps)


def _share_run(lengths: Lengths) -> float:
    return lengths.halvings[0].least_s / lengths.least_s


def _thinned(plan: TaskGraph, lengths: Lengths, share: float) -> TaskGraph:
    """A neighbour that is cut shorter than the tenant repeats its step too often, so what it sends
    once a step gets that share of its bytes.
    """
    if not lengths.beyond or share >= 1:
        return plan
    count = int(plan.transfer.max()) + 2
    longer, shorter = (
        np.bincount(one.plan.transfer - COMPUTE, minlength=count) for one in lengths.halvings[:2]
    )
    is_once = (longer == shorter).take(plan.transfer - COMPUTE) & (plan.transfer != COMPUTE)
    return plan._replace(size=np.where(is_once, share * plan.size, plan.size))


def _steps_in(time_s: float, length: Length) -> int:
    """A neighbour's are spelled out too, since a replay's work is foreseen from the tasks."""
    return max(1, min(round(time_s / length.least_s), MOST_TASKS // len(length.plan.size)))


class _Union:
    """A plan that is being put together. Each row of `_edges` is a task and one that awaits it."""

    def __init__(self) -> None:
        self._tasks: list[tuple[NDArray[np.int32], NDArray[np.float64], NDArray[np.int32]]] = []
        self._edges: list[NDArray[np.int64]] = []
        self._count = 0
        self._add_idle(1)

    def add(
        self, plan: TaskGraph, steps: int, first_transfer: int, after: int = START
    ) -> tuple[int, int]:
        """So many steps in a row, after some task. Returns their first task and their last."""
        size, followers = len(plan.size), np.diff(plan.first_follower)
        ends = np.flatnonzero(followers == 0)
        joins = size + np.arange(len(ends))
        sources = np.concatenate(
            [np.repeat(np.arange(size), followers), ends, ends[:1], joins[:-1]]
        )
        edges = np.column_stack([sources, np.concatenate([plan.followers, joins, joins])])
        transfer = np.where(plan.transfer == COMPUTE, COMPUTE, plan.transfer + first_transfer)
        first, last = self._count, after
        for _ in range(steps):
            self._edges += np.array([[last, self._count]] * 2), edges + self._count
            self._tasks.append((transfer, plan.size, plan.steps))
            self._count += size
            self._add_idle(len(joins))
            last = self._count - 1
        return first, last

    def repeat(self, first: int, last: int) -> None:
        """Begin again at one task whenever another ends."""
        self._edges.append(np.array([[last, first]] * 2))

    def join(self, tasks: list[int]) -> int:
        """A task that ends once all those have, of which none may repeat."""
        last = tasks[0]
        for task in tasks[1:]:
            self._edges.append(np.array([[last, self._count], [task, self._count]]))
            last = self._count
            self._add_idle(1)
        return last

    def plan(self, last: int) -> TaskGraph:
        """The plan that ends with that task."""
        transfer, size, steps = map(np.concatenate, zip(*self._tasks, strict=True))
        awaited, follower = np.concatenate(self._edges).T
        first = np.append(0, np.bincount(awaited, minlength=self._count).cumsum())
        followers = follower[np.argsort(awaited, kind="stable")]
        return TaskGraph(
            transfer, size, steps, first.astype(np.int32), followers.astype(np.int32), last
        )

    def _add_idle(self, count: int) -> None:
        transfer = np.full(count, COMPUTE, np.int32)
        self._tasks.append((transfer, np.zeros(count), np.ones(count, np.int32)))
        self._count += count
