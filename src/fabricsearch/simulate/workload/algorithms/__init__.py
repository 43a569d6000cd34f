"""The algorithms of a reduction, one a file."""

from fabricsearch.simulate.workload.algorithms.base import Algorithm
from fabricsearch.simulate.workload.algorithms.halving_doubling import HalvingDoubling
from fabricsearch.simulate.workload.algorithms.ring import Ring

ALGORITHMS: dict[str, Algorithm] = {"ring": Ring(), "halving-doubling": HalvingDoubling()}
"""Each is listed under the value of a workload's `collective` that asks for it."""
