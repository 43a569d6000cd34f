"""The futures that are tried if the user gives none."""

from collections.abc import Iterator
from contextlib import suppress

from pydantic import ValidationError

from fabricsearch.campaign.checks import check_workload
from fabricsearch.campaign.claims import Stated, Value, stated_claims
from fabricsearch.campaign.derive import derive_job
from fabricsearch.campaign.fields import MAX_GBPS
from fabricsearch.campaign.layouts import problems_in_each
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import check_phases
from fabricsearch.campaign.software import STOCK, crosses_the_fabric, planned_phases
from fabricsearch.campaign.stated import restated
from fabricsearch.campaign.tenants import check_room, jobs_of
from fabricsearch.campaign.traffic import AnyWorkload, PlainTraffic
from fabricsearch.campaign.workload import Parallel, Workload
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.simulate.scores import placement_shares
from fabricsearch.simulate.survival import job_fails_over, relays

_MANY_HOSTS_OUT = 0.05
_DP_OVERLAP = Workload.model_fields["dp_overlap"].default


def usual_futures(campaign: Campaign, offer: str) -> list[Campaign]:
    """Each is named by the assumption that it changes. `offer` is the pick's."""
    return [
        future.with_derived(name=name)
        for name, future in _cases(restated(campaign).varied(calibration=None), offer)
        if not any(problem.path[0] == "workloads" for problem in feasibility_problems(future))
    ]


def _cases(campaign: Campaign, offer: str) -> Iterator[tuple[str, Campaign]]:
    offered = campaign.for_offer(offer)
    cluster, workloads = offered.cluster, campaign.workloads

    def with_cluster(**fields: object) -> Campaign:
        return campaign.varied(cluster=fields)

    of_workloads = {
        "No traffic overlaps computation": [_overlapping(w, False) for w in workloads],
        "All traffic overlaps that can": [_overlapping(w, True) for w in workloads],
        "Expert groups are twice as wide": [_widened(w, campaign) for w in workloads],
    }
    for case, varied in of_workloads.items():
        other = campaign.varied(workloads=varied)
        if other.workloads != workloads and _has_room(other):
            yield case, _with_stock_software(other, campaign)
    capped = offered.fastest_nic_gbps * campaign.limits.max_nics_per_gpu > cluster.host_gbps
    gbps = min(2 * cluster.host_gbps, MAX_GBPS) if capped else -(-cluster.host_gbps // 2)
    yield f"The host link is {gbps}G, not {cluster.host_gbps}G", with_cluster(host_gbps=gbps)
    if "drained" in placement_shares(cluster) and cluster.hosts_out < _MANY_HOSTS_OUT:
        yield (
            f"{_MANY_HOSTS_OUT:.0%} of hosts are out of use",
            with_cluster(hosts_out=_MANY_HOSTS_OUT),
        )
    if doubted := _doubted(campaign, offer):
        yield f"Offer {offer} is no better than its rivals", doubted
    if relays(campaign):
        yield "A GPU cannot relay around a dead NIC", with_cluster(nic_failover="port")
        return
    if relays(relaying := with_cluster(nic_failover="server")):
        yield "A GPU can relay around a dead NIC", relaying
    is_on = offered.failures.port_failover
    offers = [
        o.varied(failures={"port_failover": None}) if o.failures else o for o in campaign.offers
    ]
    other = campaign.varied(failures={"port_failover": not is_on}, offers=offers)
    if any(job_fails_over(job, offered if is_on else other) for job in jobs_of(campaign)):
        yield "A dead port always stops the job" if is_on else "NCCL's port failover is on", other


def _has_room(future: Campaign) -> bool:
    return not (problems_in_each(future, check_room) or problems_in_each(future, check_phases))


def _with_stock_software(future: Campaign, today: Campaign) -> Campaign:
    """Experts that now leave their servers get stock software, where the user has named none."""
    jobs, notes = [*future.workloads], list[str]()
    phases = [planned_phases(each) for each in (today, future)]
    for index, job in enumerate(jobs):
        unsaid = {name: own for name, own in STOCK.items() if name not in job.model_fields_set}
        if isinstance(job, Workload) and unsaid:
            crosses_today, crosses_then = (crosses_the_fabric(job, own) for own in phases)
            if crosses_today or not crosses_then:
                continue
            jobs[index] = job.varied(**unsaid)
            lines = " and ".join(f"`{name}: {own}`" for name, own in unsaid.items())
            notes.append(
                f"The experts' traffic of {job.name} then crosses the fabric, and is sent as in "
                f"stock Megatron-Core, with {lines}. State your own if they differ."
            )
    return future.varied(workloads=jobs, calibration=notes)


def _doubted(campaign: Campaign, name: str) -> Campaign | None:
    """Each of the offer's claims has the worst of the other offers' values, if that is worse."""
    others, changed = campaign.by_offer(), dict[Stated, Value]()
    own = others.pop(campaign.offer_named(name))
    for claim in (each for each in stated_claims(campaign) if each.offer == name):
        for value in (claim.without_it(own, other) for other in others.values()):
            if claim.is_better(changed.get(claim, claim.value), value):
                changed[claim] = value
    offers = {offer.name: offer for offer in campaign.offers}
    for claim, value in changed.items():
        offers[name] = claim.changed(offers[name], value)
    return campaign.varied(offers=[*offers.values()]) if changed else None


def _overlapping(workload: AnyWorkload, fully: bool) -> AnyWorkload:
    """Fully is as much as the defaults hide."""
    if isinstance(workload, PlainTraffic):
        return workload.varied(overlap=fully)
    if not isinstance(workload, Workload):
        return workload
    fields: dict[str, object] = {"dp_overlap": max(workload.dp_overlap, _DP_OVERLAP) * fully}
    if workload.model.experts:
        fields["ep_overlap"] = float(fully)
    if not fully and any(each.pp > 1 for each in workload.layouts):
        fields["pp_overlap"] = False
    return workload.varied(**fields)


def _widened(workload: AnyWorkload, campaign: Campaign) -> AnyWorkload:
    """The workload with twice the experts, in those of its layouts that can be twice as wide.

    It is unchanged if none can.
    """
    if not isinstance(workload, Workload):
        return workload
    with suppress(ValidationError):
        larger = workload.varied(model={"experts": 2 * workload.model.experts})
        each = (_wider(larger, sizes, workload.gpus, campaign) for sizes in workload.layouts)
        if layouts := [*dict.fromkeys(filter(None, each))]:
            return derive_job(larger.varied(parallel=layouts), workload.gpus)
    return workload


def _wider(job: Workload, sizes: Parallel, gpus: int, campaign: Campaign) -> Parallel | None:
    """It has half the stages if one has no room for the group."""
    for edits in {}, {"pp": max(1, sizes.pp // 2), "dp": 2 * sizes.dp}:
        own = derive_job(job.varied(parallel=sizes.varied(ep=2 * sizes.ep, **edits)), gpus)
        if not any(check_workload(0, own, campaign.cluster)):
            return own.parallel
    return None
