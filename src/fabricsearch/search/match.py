"""Whether a front holds a design that is as good as a given one, for practical purposes."""

import math
from functools import cached_property, reduce
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.search.front import Points
from fabricsearch.simulate.result import SLACK

_LEAST_SIDE, _MOST_SIDE = 64, 1500
"""A table costs its side squared, and its look-ups cost the designs, so the two are balanced."""


class Tolerance(NamedTuple):
    """How much worse a match may be: shares of cost and step time, and an amount of resilience."""

    cost: float = 0.01
    step_time: float = 0.005
    resilience: float = 0.01

    def scaled(self, share: float) -> "Tolerance":
        """That share of each."""
        return Tolerance(*(share * amount for amount in self))


MATCH = Tolerance()
CLOSE_MATCH = Tolerance(step_time=0.001)
NEAR_TIE = Tolerance(*SLACK)
NEAR_FASTEST = 0.1
"""A design is near the fastest if its step is at most this share longer. People buy from there."""


def matched_share(front: Points, designs: Points, tolerance: Tolerance = MATCH) -> float:
    """The share of the designs that the front matches; 1 if there are none."""
    return float(matched(front, designs, tolerance).mean()) if len(designs) else 1.0


def matched(front: Points, designs: Points, tolerance: Tolerance = MATCH) -> NDArray[np.bool_]:
    """For each design, whether the front matches it."""
    return reached(front, slackened(designs, tolerance))


def near_fastest(points: Points) -> NDArray[np.bool_]:
    """Which points are near the fastest of them."""
    return np.asarray(points[:, 1] <= (1 + NEAR_FASTEST) * points[:, 1].min(initial=np.inf))


def overpay(front: Points, designs: Points) -> Points:
    """For each design, the share more that the front's cheapest costs that is as good otherwise.

    That is as fast and as resilient, within the tolerances. If none is, the share is infinite.
    """
    least = np.full(len(designs), np.inf)
    for index, (_, step_time_s, fragility) in enumerate(slackened(designs, MATCH)):
        as_good = (front[:, 1] <= step_time_s) & (front[:, 2] <= fragility)
        least[index] = front[:, 0].min(initial=np.inf, where=as_good)
    return np.asarray(least / designs[:, 0] - 1)


def slackened(designs: Points, tolerance: Tolerance) -> Points:
    """The worst scores that match each design."""
    worst = designs * [1 + tolerance.cost, 1 + tolerance.step_time, 1]
    worst[:, 2] += tolerance.resilience
    return worst


def reached(front: Points, targets: Points) -> NDArray[np.bool_]:
    """For each target, whether some point is at or below it in all three objectives."""
    return Staircase(front, len(targets)).reaches(targets)


class Staircase:
    """Some points, in tables that suit so many `targets` in all. Each is made on first use."""

    def __init__(self, front: Points, targets: int) -> None:
        side = min(_MOST_SIDE, max(_LEAST_SIDE, 4 * math.isqrt(targets)))
        starts = range(0, len(front), side)
        self._tables = [_Table(front[start : start + side]) for start in starts]

    def reaches(self, targets: Points) -> NDArray[np.bool_]:
        """For each target, whether some point is at or below it in all three objectives."""
        found = np.zeros(len(targets), dtype=np.bool_)
        for table in self._tables:
            if len(left := targets[~found]):
                found[~found] = table.least(left) <= left[:, 2]
        return found

    def least(self, targets: Points) -> NDArray[np.float64]:
        """For each target, the least third objective of the points that reach its other two."""
        each = (table.least(targets) for table in self._tables)
        return reduce(np.minimum, each, np.full(len(targets), np.inf))


def reaches(offers: Points, targets: Points) -> NDArray[np.bool_]:
    """Indexed by target and offer."""
    columns = np.ascontiguousarray(offers.T)
    return np.asarray(np.logical_and.reduce([columns[i] <= targets[:, i, None] for i in range(3)]))


class _Table:
    """A target takes two binary searches in it.

    Cell i, j is the least third objective among the points that are within the i lowest values of
    the first and the j lowest of the second.
    """

    def __init__(self, points: Points) -> None:
        self._points = points

    def least(self, targets: Points) -> NDArray[np.float64]:
        firsts, seconds, cells = self._made
        row = np.searchsorted(firsts, targets[:, 0], side="right")
        column = np.searchsorted(seconds, targets[:, 1], side="right")
        return np.asarray(cells[row, column])

    @cached_property
    def _made(self) -> tuple[Points, Points, Points]:
        firsts, rows = np.unique(self._points[:, 0], return_inverse=True)
        seconds, columns = np.unique(self._points[:, 1], return_inverse=True)
        cells = np.full((len(firsts) + 1, len(seconds) + 1), np.inf)
        np.minimum.at(cells, (rows + 1, columns + 1), self._points[:, 2])
        return firsts, seconds, np.minimum.accumulate(np.minimum.accumulate(cells, axis=0), axis=1)
