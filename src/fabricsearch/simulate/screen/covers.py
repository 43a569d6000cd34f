"""The time of collectives that run beside each other, from loads that are routed anyway.

Some traffic is *covered* by as much of the mix as it holds, whose pace shows how far the parts
share links, and then by what is left of each collective, in turn. No link needs longer than that.
Each function says how many of each there are, by collective and stage, and then of the mix.
"""

import numpy as np

from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.step import Moment
from fabricsearch.simulate.workload.traffic import Timing


def opening_cover(job: Job) -> Floats:
    """Of the overlapped share of the weights' gather, and all that is sent beside it."""
    overlap = job.workload.dp_overlap
    shares = [overlap if one.timing == Timing.AFTER_PASSES else 1.0 for one in job.collectives]
    return _cover(job, job.program.times_sent[:, Moment.FIRST] * np.array(shares)[:, None])


def whole_cover(job: Job) -> Floats:
    """Of all that a stage sends in a step."""
    return _cover(job, job.program.times_sent.sum(axis=1))


def _cover(job: Job, times: Floats) -> Floats:
    timing = np.array([one.timing if one.rounds else -1 for one in job.collectives])[:, None]
    mixed = job.program.times_sent[:, Moment.LAST] * (timing >= 0)
    held = (mixed > 0) & (timing != Timing.BETWEEN_PASSES)
    mixes = np.divide(times, mixed, out=np.full_like(times, np.inf), where=held).min(axis=0)
    mixes[~(held & (timing == Timing.AFTER_PASSES)).any(axis=0)] = 0.0
    return np.vstack([np.maximum(0.0, times - mixed * mixes), mixes])
