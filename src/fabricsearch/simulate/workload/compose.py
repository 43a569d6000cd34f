"""A step's time from fixed phase times: the longest path through the pipeline schedule."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job, PhaseTimes
from fabricsearch.simulate.workload.schedule import NO_PASS, Schedule


class _Overlap(NamedTuple):
    dp: float
    dp_s: Floats
    ep: float
    pp: bool


def step_time_s(
    job: Job,
    all_reduce_s: ArrayLike = 0.0,
    send_forward_s: ArrayLike = 0.0,
    send_backward_s: ArrayLike = 0.0,
    all_to_all_s: ArrayLike = 0.0,
    overlapped_s: ArrayLike = 0.0,
) -> float:
    """The step's time if each phase always takes as long as given, as in `PhaseTimes`.

    Each is one number, or one for each stage. With none given this is the time on an infinitely
    fast fabric. The result never falls when a phase's time rises. `overlapped_s` is what the
    overlapped share of the all-reduce takes, if other traffic slows it.
    """
    given = all_reduce_s, send_forward_s, send_backward_s, all_to_all_s
    phases = PhaseTimes(*map(np.maximum, job.within_servers, given))
    workload = job.workload
    early_s = np.maximum(
        workload.dp_overlap * (phases.all_reduce_s + job.server_reduce_s), overlapped_s
    )
    overlap = _Overlap(
        float(workload.dp_overlap), early_s, float(workload.ep_overlap), workload.pp_overlap
    )
    return _longest_path_s(
        job.schedule, job.compute_s, job.all_to_alls, job.server_reduce_s, phases, overlap
    )


@kernel
def _longest_path_s(
    schedule: Schedule,
    compute_s: Floats,
    all_to_alls: NDArray[np.int64],
    server_reduce_s: Floats,
    phases: PhaseTimes,
    overlap: _Overlap,
) -> float:
    """A pass starts when its stage is free and its input has arrived. Sends queue up.

    With computation C and all-to-alls A it lasts max(C, e A) + (1 - e) A. The share d of the
    all-reduce R starts with the last micro-batch's backward pass, and the rest follows both.
    """
    free_s = np.zeros(len(server_reduce_s))
    gradients_s = np.zeros(len(server_reduce_s))
    sent_s = np.zeros((2, len(server_reduce_s)))
    arrives_s = np.zeros(len(compute_s))
    for index in range(len(compute_s)):
        stage, fed_by = schedule.stage[index], schedule.fed_by[index]
        now_s = free_s[stage] if fed_by == NO_PASS else max(free_s[stage], arrives_s[fed_by])
        if index == schedule.first_gradients[stage]:
            gradients_s[stage] = now_s
        experts_s = all_to_alls[index] * phases.all_to_all_s[stage]
        now_s += max(compute_s[index], overlap.ep * experts_s) + (1 - overlap.ep) * experts_s
        arrives_s[index] = now_s
        if schedule.sends[index]:
            way = int(schedule.backward[index])
            send_s = phases.send_backward_s[stage] if way else phases.send_forward_s[stage]
            arrives_s[index] = sent_s[way, stage] = max(now_s, sent_s[way, stage]) + send_s
        free_s[stage] = now_s if overlap.pp else arrives_s[index]
    step_s = 0.0
    for stage in range(len(free_s)):
        reduce_s = phases.all_reduce_s[stage] + server_reduce_s[stage]
        early_s = gradients_s[stage] + overlap.dp_s[stage]
        step_s = max(step_s, max(free_s[stage], early_s) + (1 - overlap.dp) * reduce_s)
    return step_s
