"""What a new campaign must say of its jobs' software, since either guess can buy the wrong fabric.

This is no check of the file, so that a stored campaign opens whatever it says.
"""

from collections.abc import Iterable, Iterator

from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.layout import experts_leave_servers
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.workload import Workload

_CHOICES = {
    "dispatcher": "`dispatcher: alltoall`, or `dispatcher: deepep` if you run DeepEP",
    "ep_overlap": "`ep_overlap: 0`, or `ep_overlap: 1` if it overlaps computation (in "
    "Megatron-Core that takes --overlap-moe-expert-parallel-comm, and in a pipeline virtual "
    "stages)",
}


def unstated_software(campaign: Campaign) -> Iterator[Problem]:
    """An overlap that a second measured step may yet fit is not asked for."""
    steps = [each.workload for each in campaign.measured if each.step_s]
    phases = phase_campaigns(campaign) or [campaign]
    for index, job in enumerate(campaign.workloads):
        if isinstance(job, Workload):
            fitted = ["ep_overlap"] * (steps.count(job.name) + steps.count(None) > 1)
            if text := question_about(job, phases, *fitted):
                yield Problem(("workloads", index), text)


def question_about(job: Workload, campaigns: Iterable[Campaign], *fitted: str) -> str:
    """The lines that a job lacks to run as it does in these campaigns, or nothing."""
    known = job.model_fields_set.union(fitted)
    wanted = [f" Add {lines}." for name, lines in _CHOICES.items() if name not in known]
    crosses = any(
        experts_leave_servers(own, campaign.cluster)
        for campaign in campaigns
        for own in campaign.workloads
        if own.name == job.name
    )
    if not (wanted and job.model.moe_layers and crosses):
        return ""
    return (
        f"the experts' traffic of {job.name!r} can cross the fabric, so that workload must say how "
        f"your software sends it.{''.join(wanted)}"
    )
