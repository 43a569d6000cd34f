"""What a new campaign must say of its software and routing, since a guess can buy the wrong fabric.

This is no check of the file, so that a stored campaign opens whatever it says.
"""

from collections.abc import Iterable, Iterator

from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.layout import experts_leave_servers
from fabricsearch.campaign.layouts import with_each_choice
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.campaign.workload import Workload

STOCK = {"dispatcher": "alltoall", "ep_overlap": 0}
"""How Megatron-Core sends its experts' traffic, if it is not told otherwise."""
_CHOICES = {
    "dispatcher": "`dispatcher: alltoall`, or `dispatcher: deepep` if you run DeepEP",
    "ep_overlap": "`ep_overlap: 0`, or `ep_overlap: 1` if it overlaps computation (in "
    "Megatron-Core that takes --overlap-moe-expert-parallel-comm, and in a pipeline virtual "
    "stages)",
}


def unstated_software(campaign: Campaign) -> Iterator[Problem]:
    """An overlap that a second measured step may yet fit is not asked for."""
    steps = [each.workload for each in campaign.measured if each.step_s]
    phases = planned_phases(campaign)
    for index, job in enumerate(campaign.workloads):
        if isinstance(job, Workload):
            fitted = ["ep_overlap"] * (steps.count(job.name) + steps.count(None) > 1)
            if text := question_about(job, phases, *fitted):
                yield Problem(("workloads", index), text)


def unstated_routing(campaign: Campaign) -> Iterator[Problem]:
    """A wiring is scored before its protocol is chosen, so a quote needs one routing for all."""
    for index, own in enumerate(campaign.by_offer().values()):
        if len(own.hardware.stock_routings) > 1 and "routing" not in own.model_fields_set:
            text = (
                "InfiniBand switches route adaptively and the others hash, but this catalogue has "
                "both. Put each protocol's parts in an offer of its own, or state one `routing` "
                "(ecmp or spray) for all"
            )
            yield Problem(("offers", index) if campaign.offers else ("hardware", "switches"), text)


def disagreeing_timers(campaign: Campaign) -> Iterator[Problem]:
    """A port cannot count as dead before its first retry."""
    for index, offer in enumerate(campaign.offers or [None]):
        flaps = campaign.failing_as(offer.name if offer else "").failures.flaps
        if flaps.retry_s > flaps.timeout_s:
            claims = offer and offer.of_failures.get("flaps")
            text = (
                f"retry_s ({flaps.retry_s:g}) is more than timeout_s ({flaps.timeout_s:g}), which "
                "is the time of all retries; change one of them"
            )
            yield Problem((*(("offers", index) if claims else ()), "failures", "flaps"), text)


def planned_phases(campaign: Campaign) -> list[Campaign]:
    """Every phase under every choice of layouts. A cluster that is built at once has one phase."""
    return [own for each in with_each_choice(campaign) for own in phase_campaigns(each) or [each]]


def crosses_the_fabric(job: Workload, campaigns: Iterable[Campaign]) -> bool:
    """Whether its experts' traffic can, as it runs in these campaigns, alone or in a mix."""
    return bool(job.model.moe_layers) and any(
        experts_leave_servers(own, campaign.cluster)
        for campaign in campaigns
        for own in jobs_of(campaign)
        if job.name in (own.tenancy.members.values() if own.tenancy else [own.name])
    )


def question_about(job: Workload, campaigns: Iterable[Campaign], *fitted: str) -> str:
    """The lines that a job lacks to run as it does in these campaigns, or nothing."""
    known = job.model_fields_set.union(fitted)
    wanted = [f" Add {lines}." for name, lines in _CHOICES.items() if name not in known]
    if not (wanted and crosses_the_fabric(job, campaigns)):
        return ""
    return (
        f"the experts' traffic of {job.name!r} can cross the fabric, so that workload must say how "
        f"your software sends it.{''.join(wanted)}"
    )
