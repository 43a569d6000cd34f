"""Whether a front holds a design that is as good as a given one, for practical purposes."""

from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.search.front import Points
from fabricsearch.simulate.result import SLACK

_CELLS_A_POINT, _CELLS_A_TARGET, _CELLS_A_LEVEL = 5, 1, 4000
"""Each takes a level of a `Staircase` as long as filling so many of its cells does."""
_MOST_CELLS = 1_000_000
"""No level has more."""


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
    """It holds some points in a range tree, whose shape suits so many `targets` in all.

    The tree divides the points by their first objective, and each node lists its own by the second.
    So a target takes two binary searches, and then two look-ups at each level.
    """

    def __init__(self, front: Points, targets: int) -> None:
        self._front, self._targets = front, targets

    def reaches(self, targets: Points) -> NDArray[np.bool_]:
        """For each target, whether some point is at or below it in all three objectives."""
        if not len(self._front):
            return np.zeros(len(targets), dtype=np.bool_)
        return np.asarray(self.least(targets) <= targets[:, 2])

    def least(self, targets: Points) -> NDArray[np.float64]:
        """For each target, the least third objective of the points that reach its other two."""
        least = np.full(len(targets), np.inf)
        if not (len(targets) and len(self._front)):
            return least
        firsts, seconds, levels = self._tree
        within_first = np.searchsorted(firsts, targets[:, 0], side="right")
        within_second = np.searchsorted(seconds, targets[:, 1], side="right")
        for level in levels:
            cells = within_first // level.child_size * level.width + within_second
            np.minimum(least, level.least[cells], out=least)
            if level.child_size > 1:
                within_second = level.counts[cells]
        return least

    @cached_property
    def _tree(self) -> tuple[Points, Points, list["_Level"]]:
        front, count = self._front, len(self._front)
        branches, depth = _shape(count, self._targets)
        by_first = front[np.argsort(front[:, 0])]
        ranks, thirds = np.arange(branches**depth), np.full(branches**depth, np.inf)
        ranks[:count], thirds[:count] = np.argsort(by_first[:, 1]), by_first[:, 2]
        seconds, levels = by_first[ranks[:count], 1], []
        for child_size in (branches**height for height in reversed(range(depth))):
            levels.append(_Level.of(ranks, thirds, branches, child_size))
            if child_size > 1:
                ranks = ranks[np.argsort(ranks // child_size, kind="stable")]
        return by_first[:, 0].copy(), seconds, levels


def reaches(offers: Points, targets: Points) -> NDArray[np.bool_]:
    """Indexed by target and offer."""
    columns = np.ascontiguousarray(offers.T)
    return np.asarray(np.logical_and.reduce([columns[i] <= targets[:, i, None] for i in range(3)]))


class _Level(NamedTuple):
    """On one level of a `Staircase`, each child of each node has a row of `width` cells.

    Cell j is about the node's j points that are lowest in the second objective.
    """

    child_size: int
    width: int
    least: NDArray[np.float64]
    """This is the least third objective of those that are in earlier children."""
    counts: NDArray[np.int32]
    """So many of them are in this child."""

    @classmethod
    def of(
        cls, ranks: NDArray[np.intp], thirds: Points, branches: int, child_size: int
    ) -> "_Level":
        """The `ranks` by the first objective are given by node, and then by the second."""
        nodes = ranks.reshape(-1, 1, size := branches * child_size)
        children, each = nodes // child_size % branches, np.arange(branches)[:, None]
        least = np.full((len(nodes), branches, size + 1), np.inf)
        np.copyto(least[..., 1:], thirds[nodes], where=children < each)
        counts = np.zeros(least.shape if child_size > 1 else 0, np.int32)
        if child_size > 1:
            np.cumsum(children == each, axis=2, out=counts[..., 1:])
        np.minimum.accumulate(least, axis=2, out=least)
        return cls(child_size, size + 1, least.ravel(), counts.ravel())


def _shape(points: int, targets: int) -> tuple[int, int]:
    """Return the branches of a node and the depth that take the least time, within `_MOST_CELLS`.

    The tree has room for one more point, since a target may reach them all.
    """
    shapes = []
    for depth in range(1, points.bit_length() + 1):
        branches = int(points ** (1 / depth))
        while branches**depth <= points:
            branches += 1
        cells = (branches + _CELLS_A_POINT) * branches**depth
        cost = depth * (cells + _CELLS_A_TARGET * targets + _CELLS_A_LEVEL)
        shapes.append((max(cells, _MOST_CELLS), cost, branches, depth))
    return min(shapes)[2:]
