"""A few points just behind the front, by which a worker can tell that a wiring is of no use."""

import numpy as np

from fabricsearch.search.front import Points
from fabricsearch.search.match import MATCH, Tolerance
from fabricsearch.simulate.result import Rivals

MOST_RIVALS = 16
MARGIN = Tolerance(cost=0.01, step_time=0.04, resilience=0.04)
"""Wider than the two stages' disagreement, so that nothing worth a re-check is dropped."""


def rivals_of(front: Points) -> Rivals:
    """The best all-rounder of each stretch of a front that is sorted by cost, made worse."""
    rivals = []
    for stretch in np.array_split(front, MOST_RIVALS):
        if len(stretch):
            badness = np.log(stretch[:, 1]) / MATCH.step_time + stretch[:, 2] / MATCH.resilience
            cost, step_time_s, fragility = stretch[badness.argmin()].tolist()
            rivals.append(
                (
                    cost * (1 + MARGIN.cost),
                    step_time_s * (1 + MARGIN.step_time),
                    -fragility - MARGIN.resilience,
                )
            )
    return tuple(rivals)
