"""How much a job's time rests on the rate of attention, which differs widely between frameworks."""

from collections.abc import Iterator

from fabricsearch.calibration.curves import MODEL_ERROR
from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.workload import USUAL_SEQ_LEN, Workload
from fabricsearch.simulate.workload.costs import scores_share

_SLOW_KERNELS = 4
"""In published runs, attention is from one to about so many times slower than the matrices."""


def apart(one: Workload, other: Workload) -> float:
    """The factor by which an unknown rate of attention can move one's time against the other's."""
    if one.attention_tflops:
        return 1.0
    times = [1 + (_SLOW_KERNELS - 1) * scores_share(job.model) for job in (one, other)]
    return max(times) / min(times)


def unstated_attention(campaign: Campaign) -> Iterator[Problem]:
    """A new campaign's jobs that are too long for `gpu_tflops` alone, and have no step to fit."""
    steps = {each.workload for each in campaign.measured if each.step_s}
    for index, job in enumerate(campaign.workloads):
        if isinstance(job, Workload) and steps.isdisjoint({job.name, None}) and _is_long(job):
            yield Problem(
                ("workloads", index),
                f"at a seq_len of {job.model.seq_len}, attention is "
                f"{scores_share(job.model):.0%} of the FLOPs of {job.name!r}, and its rate differs "
                "over twofold between frameworks. Add `attention_tflops`, or list a step at about "
                "that length under `measured`. If gpu_tflops was measured at that length, state "
                "the same. In published runs on H100s it is about 370 for Llama 3, 267 under NeMo "
                "and 150 under torchtitan.",
            )


def _is_long(job: Workload) -> bool:
    """A rate that was measured at a usual length has that length's attention in it."""
    model = job.model.with_derived(seq_len=min(job.model.seq_len, USUAL_SEQ_LEN))
    return apart(job, job.with_derived(model=model)) > 1 + MODEL_ERROR
