"""The pipeline schedules, one a file."""

from fabricsearch.campaign.workload import Parallel
from fabricsearch.simulate.workload.schedules.base import Schedule
from fabricsearch.simulate.workload.schedules.one_f_one_b import OneForwardOneBackward


def schedule_of(parallel: Parallel, micro_batches: int) -> Schedule:
    """The schedule that a job with this layout runs."""
    return OneForwardOneBackward(parallel, micro_batches)
