"""Whether a job carries on after a failure. Servers import this, so it loads no kernel."""

from fabricsearch.campaign.model import Campaign


def relays(campaign: Campaign) -> bool:
    """Whether a GPU with no link left can send through another GPU of its server."""
    return campaign.cluster.nic_failover == "server" and campaign.cluster.gpus_per_server > 1


def fails_over(campaign: Campaign) -> bool:
    """Whether a job can outlive any dead port at all."""
    return _needs_no_port(campaign) or campaign.failures.port_failover


def needs_port_failover(campaign: Campaign) -> bool:
    """Whether a job outlives a dead port only if NCCL moves its traffic to another."""
    return campaign.failures.port_failover and not _needs_no_port(campaign)


def survives_dead_port(ports_left: int, campaign: Campaign) -> bool:
    """Whether a job carries on when one of its GPUs loses a port, and has so many others."""
    return _needs_no_port(campaign) or (fails_over(campaign) and ports_left > 0)


def survives_dead_switch(gpus_cut_off: int, campaign: Campaign) -> bool:
    """Whether a job carries on without a switch whose loss cuts so many GPUs off."""
    return fails_over(campaign) and not gpus_cut_off


def _needs_no_port(campaign: Campaign) -> bool:
    """A cluster of one server sends nothing over its fabric."""
    return relays(campaign) or campaign.cluster.gpus == campaign.cluster.gpus_per_server
