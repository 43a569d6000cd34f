"""Whether a job carries on after a failure. Servers import this, so it loads no kernel."""

from fabricsearch.campaign.layout import experts_leave_servers
from fabricsearch.campaign.layouts import in_each_layout
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.campaign.workload import Workload


def relays(campaign: Campaign) -> bool:
    """Whether a GPU with no link left can send through another GPU of its server."""
    return campaign.cluster.nic_failover == "server" and campaign.cluster.gpus_per_server > 1


def job_fails_over(job: AnyWorkload, campaign: Campaign) -> bool:
    """Whether a job can outlive any dead port at all. NCCL's failover does not cover DeepEP."""
    rates = campaign.failures
    is_covered = rates.deepep_failover or not _sends_by_deepep(job, campaign)
    return _needs_no_port(campaign) or (rates.port_failover and is_covered)


def fails_over(campaign: Campaign) -> bool:
    """Whether every job can."""
    return all(job_fails_over(job, campaign) for job in jobs_of(campaign))


def why_ports_stop(campaign: Campaign) -> str:
    """The cause, as a clause, if some job does not fail over."""
    if campaign.failures.port_failover:
        return "DeepEP has no failover (failures.deepep_failover), so it survives no dead port"
    return "Without failures.port_failover, which is off in stock NCCL, no dead port is survived"


def needs_port_failover(campaign: Campaign) -> bool:
    """Whether a job outlives a dead port only if NCCL moves its traffic to another."""
    return fails_over(campaign) and not _needs_no_port(campaign)


def survives_dead_switch(gpus_cut_off: int, campaign: Campaign) -> bool:
    """Whether the jobs carry on without a switch whose loss cuts so many GPUs off."""
    return not gpus_cut_off and fails_over(campaign)


def _sends_by_deepep(job: AnyWorkload, campaign: Campaign) -> bool:
    """If it has several layouts, in any of them."""
    if not isinstance(job, Workload) or job.dispatcher != "deepep" or not job.model.moe_layers:
        return False
    return any(experts_leave_servers(each, campaign.cluster) for each in in_each_layout(job))


def _needs_no_port(campaign: Campaign) -> bool:
    """A cluster of one server sends nothing over its fabric."""
    return relays(campaign) or campaign.cluster.gpus == campaign.cluster.gpus_per_server
