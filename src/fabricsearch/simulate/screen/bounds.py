"""The least step time that a job can have, when only some of its loads have been routed.

A message's route does not depend on other traffic. So part of a load puts no more on any resource
than the whole does, and its pace is no higher. Any other pace that is unknown is at least 0. The
step never falls when a pace rises, and is least under the `kindest` staggering.

Under ECMP a pace is the expected maximum of binomials that are fitted to the loads. More flows
raise the true maximum. For the fitted one, `validation.screen.bounds` tests it.
"""

from collections.abc import Mapping

import numpy as np

from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.workload.costs import Floats


def least_step_s(job: ScreenedJob, exact: Floats, sampled: Mapping[Load, Floats]) -> float:
    """A lower bound on the step, from the healthy paces of some loads and of parts of others.

    `exact` is a row of the job's paces, with 0 for the loads that are not routed.
    """
    paces, known = exact.copy(), exact.tolist()
    for load in sampled.keys() & job.columns.keys():
        if not any(known[job.columns[load]]):
            paces[job.columns[load]] = sampled[load]
    for transfer in job.transfers:
        if not any(known[job.columns[transfer.load]]):
            whole = paces[job.columns[transfer.load]]
            for one in (one for one in transfer.alone if one.is_part):
                np.maximum(whole, paces[job.columns[one.load]], out=whole)
    return job.least_step_s(paces, exact)
