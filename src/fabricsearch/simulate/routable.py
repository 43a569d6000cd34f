"""Refuse a wiring on which a job has no route, without scoring it."""

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.reach import Reach


def check_routes(candidate: Candidate, campaign: Campaign) -> None:
    """Raise Unbuildable if the evaluator would. Only unjoined GPUs need its kernels."""
    cluster = campaign.cluster
    reach = Reach(candidate.wiring.compact, campaign.limits.gpu_forwarding)
    if cluster.nic_failover == "port" and reach.of_gpus.size.max() < cluster.gpus:
        from fabricsearch.simulate.evaluator import Evaluator

        Evaluator(campaign.for_offer(candidate.wiring.offer)).prepare(candidate.design)
