"""A tenant's step beside its neighbours', as one plan.

All begin together, as `copies` do, and each neighbour repeats its step for as long as the plan
runs. That is until the tenant has made as many steps as fit into the longest of theirs.
"""

from collections.abc import Sequence
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.fine.lengths import MOST_TASKS, Length, Lengths
from fabricsearch.simulate.fine.plan import COMPUTE, START, TaskGraph


def shared_lengths(each: Sequence[Lengths], transfers: Sequence[int]) -> Lengths:
    """For the first of some jobs, which have so many transfers each.

    Where it has fewer micro-batches, so do its neighbours.
    """
    own, firsts = each[0], [*accumulate(transfers, initial=0)]
    steps = _steps_in(max(one.halvings[0].least_s for one in each), own.halvings[0])

    def length(place: int) -> Length:
        least_s, union = steps * own.halvings[place].least_s, _Union()
        _, last = union.add(own.halvings[place].plan, steps, 0)
        for other, first in zip(each[1:], firsts[1:], strict=False):
            theirs = other.halvings[min(place, len(other.halvings) - 1)]
            plan = _thinned(theirs.plan, other, _share_run(other) / _share_run(own))
            union.repeat(*union.add(plan, _steps_in(least_s, theirs), first))
        return Length(union.plan(last), least_s)

    halvings = tuple(map(length, range(len(own.halvings))))
    chunks = max(one.chunks for one in each)
    return Lengths(halvings, steps * own.least_s, own.beyond, chunks, steps)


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

    def add(self, plan: TaskGraph, steps: int, first_transfer: int) -> tuple[int, int]:
        """So many steps in a row, from the start. Returns their first task and their last."""
        size, followers = len(plan.size), np.diff(plan.first_follower)
        ends = np.flatnonzero(followers == 0)
        joins = size + np.arange(len(ends))
        sources = np.concatenate(
            [np.repeat(np.arange(size), followers), ends, ends[:1], joins[:-1]]
        )
        edges = np.column_stack([sources, np.concatenate([plan.followers, joins, joins])])
        transfer = np.where(plan.transfer == COMPUTE, COMPUTE, plan.transfer + first_transfer)
        first, last = self._count, START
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
