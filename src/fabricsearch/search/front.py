"""Exact Pareto fronts of results."""

import math
from bisect import bisect
from collections.abc import Iterable
from itertools import chain, compress
from operator import attrgetter

import moocore
import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.result import Result

Point = tuple[float, float, float]
"""Cost, step time and minus resilience, so that lower is better in each."""
Points = NDArray[np.float64]
"""One point a row."""
_MOST_QUEUED = 8192
_ORDER = attrgetter("cost", "step_time_s", "key")


def point_of(result: Result) -> Point | None:
    """The result's objectives, or None unless it has three finite scores."""
    cost, step_time_s, resilience = result.cost, result.step_time_s, result.resilience
    if result.outcome != "scored" or cost is None or step_time_s is None or resilience is None:
        return None
    return (
        (cost, step_time_s, -resilience) if math.isfinite(cost + step_time_s + resilience) else None
    )


def as_points(points: Iterable[Point]) -> Points:
    """An array with three columns, even if there are no points."""
    return np.fromiter(chain.from_iterable(points), np.float64).reshape(-1, 3)


def points_of(results: Iterable[Result]) -> Points:
    """The objectives of those results that have scores."""
    return as_points(filter(None, map(point_of, results)))


def non_dominated(points: Points) -> NDArray[np.bool_]:
    """Which points no other point dominates. Equal points don't dominate each other."""
    if len(points) < 2:
        return np.ones(len(points), dtype=np.bool_)
    return np.asarray(moocore.is_nondominated(points, keep_weakly=True), dtype=np.bool_)


def front_of(results: Iterable[Result]) -> list[Result]:
    """The non-dominated scored results, ties included, by cost, then step time, then key."""
    front = LiveFront()
    for result in results:
        front.add(result)
    return front.members()


class LiveFront:
    """The front of a growing set of results of one stage.

    Adding queues a result. Reading, or a full queue, merges the queue into the front, in time that
    depends on the sizes of those two alone.
    """

    def __init__(self) -> None:
        self._members: list[Result] = []
        self._points = as_points([])
        self._queued: list[Result] = []

    def add(self, result: Result) -> None:
        """Take in a result. One without finite scores never reaches the front."""
        self._queued.append(result)
        if len(self._queued) >= _MOST_QUEUED:
            self._merge()

    def members(self) -> list[Result]:
        """The front, by cost, then step time, then key. Later additions leave this list alone."""
        self._merge()
        return self._members

    def points(self) -> Points:
        """The members' objectives, in the same order."""
        self._merge()
        return self._points

    def _merge(self) -> None:
        if not self._queued:
            return
        queued = list(map(point_of, self._queued))
        scored, self._queued = compress(self._queued, queued), []
        points = np.concatenate([self._points, as_points(filter(None, queued))])
        stays, joins = np.split(non_dominated(points), [len(self._members)])
        if joins.any():
            members = list(compress(self._members, stays.tolist()))
            new = sorted(compress(scored, joins.tolist()), key=_ORDER)
            places = [bisect(members, _ORDER(result), key=_ORDER) for result in new]
            for place, result in zip(places[::-1], new[::-1], strict=True):
                members.insert(place, result)
            self._members = members
            self._points = np.insert(self._points[stays], places, points_of(new), axis=0)
