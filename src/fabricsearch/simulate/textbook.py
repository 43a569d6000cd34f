"""Textbook families that can be built, but on which a job has no route."""

from collections.abc import Collection

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layouts import with_each_choice
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.fabric.baselines import small_baselines
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.simulate.scores import placement_shares
from fabricsearch.simulate.workload.drained import shift_unit
from fabricsearch.simulate.workload.job import place_job

_UNJOINED = "rail-only"
"""In every other family, all GPUs' own ports are joined."""


def unrouted_families(campaign: Campaign, families: Collection[str]) -> dict[str, str]:
    """Of families that fit, those whose plain builds leave a job no route, and the reason."""
    cluster = campaign.cluster
    if _UNJOINED not in families or cluster.nic_failover == "server":
        return {}
    design = next(small_baselines(_UNJOINED, campaign)).candidate.design
    shifts = "drained" in placement_shares(cluster)
    if all(
        _keeps_to_rails(workload, cluster)
        and not (shifts and shift_unit(workload, cluster) % _rails(design))
        for own in with_each_choice(campaign)
        for workload in jobs_of(own)
    ):
        return {}  # This spares most campaigns the compiling of the evaluator's kernels.
    from fabricsearch.simulate.evaluator import Evaluator

    try:
        Evaluator(campaign).prepare(design)
    except Unbuildable as error:
        return {_UNJOINED: str(error)}
    return {}


def _rails(design: Design) -> int:
    assert isinstance(design, Genome)
    return max(tier.stride for tier in design.tiers if isinstance(tier, Attached))


def _keeps_to_rails(workload: AnyWorkload, cluster: Cluster) -> bool:
    """Whether each receiver's rail has a sender, or a member of its group, in each other server."""
    job, size = place_job(workload, cluster), cluster.gpus_per_server
    for traffic in (one.traffic for each in job.collectives for one in each.rounds):
        senders, receivers = divmod(traffic.senders, size), divmod(traffic.receivers, size)
        if (members := traffic.senders.shape[1]) == 1:
            kept = np.equal(senders, receivers).any(0)
        else:
            servers, rails = ((np.diff(np.sort(part)) != 0).sum(1) + 1 for part in senders)
            kept = servers * rails == members
        if not kept.all():
            return False
    return True
