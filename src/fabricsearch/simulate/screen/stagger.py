"""Pipeline stages do not all send at once.

A phase takes J with every stage sending, and A for a stage alone. What a stage waits in a real
step lies between the two.
"""

import math

import numpy as np

from fabricsearch.simulate.workload.compose import PHASES, step_times_s
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job

_ALL_REDUCE, _FORWARD, _BACKWARD, _ALL_TO_ALL = (
    PHASES.index(f"{name}_s")
    for name in ("all_reduce", "send_forward", "send_backward", "all_to_all")
)
_REFINEMENTS = 3


def staggered_s(job: Job, together_s: Floats, alone_s: Floats, unlucky_s: float) -> Floats:
    """The phase times as the pipeline staggers them. The arrays are indexed by phase and stage.

    An all-to-all takes A + (J - A + S) u, where u is the share of the step that a stage spends in
    them, and S is its part of the stage's sends. The last stage starts its all-reduce a lead L
    before the first, so one takes max(A, J - L). Under ECMP the unluckiest stage's takes
    `unlucky_s` more than any one expects to, and has a lead of L / 2 on average.
    """
    times_s, schedule = together_s.copy(), job.schedule
    last_passes_s = job.compute_s[schedule.first_gradients]
    if len(job.all_to_all.stage):
        count = np.bincount(schedule.stage, job.all_to_alls)
        sends = job.workload.micro_batches * job.workload.parallel.virtual_stages
        sends_s = sends * (together_s[_FORWARD] + together_s[_BACKWARD]) / np.maximum(count, 1)
        crowding_s = (
            together_s[_ALL_TO_ALL] - alone_s[_ALL_TO_ALL] + sends_s * job.workload.pp_overlap
        )
        for _ in range(_REFINEMENTS):
            busy_s = math.fsum(count * times_s[_ALL_TO_ALL]) / len(count)
            share = busy_s / step_times_s(job, times_s[None])[0]
            times_s[_ALL_TO_ALL] = alone_s[_ALL_TO_ALL] + crowding_s * share
        waits_s = job.all_to_alls[schedule.first_gradients] * times_s[_ALL_TO_ALL]
        hidden_s = job.workload.ep_overlap * waits_s
        last_passes_s = np.maximum(last_passes_s, hidden_s) + (waits_s - hidden_s)
    lead_s = math.fsum(last_passes_s[:-1])
    times_s[_ALL_REDUCE] = np.maximum(alone_s[_ALL_REDUCE], together_s[_ALL_REDUCE] - lead_s)
    times_s[_ALL_REDUCE] += max(0.0, unlucky_s - lead_s / 2)
    return times_s
