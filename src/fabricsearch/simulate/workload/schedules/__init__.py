"""The pipeline schedules, one a file."""

from fabricsearch.campaign.workload import Parallel
from fabricsearch.simulate.workload.schedules.base import Schedule
from fabricsearch.simulate.workload.schedules.dual_pipe import DualPipe
from fabricsearch.simulate.workload.schedules.one_f_one_b import OneForwardOneBackward
from fabricsearch.simulate.workload.schedules.zero_bubble import ZeroBubble

SCHEDULES: dict[str, type[Schedule]] = {
    "1f1b": OneForwardOneBackward,
    "zero-bubble": ZeroBubble,
    "dualpipe": DualPipe,
}


def schedule_of(parallel: Parallel, micro_batches: int) -> Schedule:
    """The schedule that a job with this layout runs."""
    return SCHEDULES[parallel.schedule](parallel, micro_batches)
