"""The front in the form in which workers judge wirings against it."""

from fabricsearch.search.front import Points
from fabricsearch.simulate.result import Rivals


def rivals_of(front: Points) -> Rivals:
    """`Rivals.of` for points, whose last column is the resilience negated."""
    return Rivals((front * [1, 1, -1]).astype("<f8").tobytes())
