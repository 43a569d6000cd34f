"""Whether a front holds a design that is as good as a given one, for practical purposes."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.search.front import Points

_LEAST_SIDE = 64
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
    found = np.zeros(len(targets), dtype=np.bool_)
    side = max(_LEAST_SIDE, 4 * math.isqrt(len(targets)))
    for start in range(0, len(front), side):
        if found.all():
            break
        left = targets[~found]
        found[~found] = _least_by_table(front[start : start + side], left) <= left[:, 2]
    return found


def least_steps(front: Points, designs: Points) -> NDArray[np.float64]:
    """For each design, the least step of the points that are as cheap and as resilient."""
    front, designs, least = (
        front[:, [0, 2, 1]],
        designs[:, [0, 2, 1]],
        np.full(len(designs), np.inf),
    )
    side = max(_LEAST_SIDE, 4 * math.isqrt(len(designs)))
    for start in range(0, len(front), side):
        least = np.minimum(least, _least_by_table(front[start : start + side], designs))
    return least


def reaches(offers: Points, targets: Points) -> NDArray[np.bool_]:
    """Indexed by target and offer."""
    columns = np.ascontiguousarray(offers.T)
    return np.asarray(np.logical_and.reduce([columns[i] <= targets[:, i, None] for i in range(3)]))


def _least_by_table(front: Points, targets: Points) -> NDArray[np.float64]:
    """For each target, the least third objective of a few points that reach its other two.

    table[i, j] is the least third objective among points that are within the i lowest values of
    the first and the j lowest of the second, so a target takes two binary searches.
    """
    firsts, rows = np.unique(front[:, 0], return_inverse=True)
    seconds, columns = np.unique(front[:, 1], return_inverse=True)
    table = np.full((len(firsts) + 1, len(seconds) + 1), np.inf)
    np.minimum.at(table, (rows + 1, columns + 1), front[:, 2])
    table = np.minimum.accumulate(np.minimum.accumulate(table, axis=0), axis=1)
    row = np.searchsorted(firsts, targets[:, 0], side="right")
    column = np.searchsorted(seconds, targets[:, 1], side="right")
    return np.asarray(table[row, column])
