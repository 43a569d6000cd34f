"""The algorithms of a reduction, one a file, and the choice among them."""

from fabricsearch.simulate.workload.algorithms.base import Algorithm
from fabricsearch.simulate.workload.algorithms.halving_doubling import HalvingDoubling
from fabricsearch.simulate.workload.algorithms.nccl import Call
from fabricsearch.simulate.workload.algorithms.pat import Pat
from fabricsearch.simulate.workload.algorithms.ring import Ring
from fabricsearch.simulate.workload.algorithms.tree import Tree

ALGORITHMS: dict[str, tuple[Algorithm, ...]] = {
    "auto": (Ring(), Pat(), Tree()),
    "ring": (Ring(),),
    "halving-doubling": (HalvingDoubling(),),
}
"""Each value of a workload's `collective` allows these."""


def tuned(collective: str, call: Call, is_split: bool) -> Algorithm:
    """The one that NCCL's tuner expects to be fastest. Like the tuner, it ignores the wiring."""
    able = (one for one in ALGORITHMS[collective] if one.serves(call, is_split))
    return min(able, key=lambda one: one.expected_s(call))
