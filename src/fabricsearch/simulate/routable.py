"""Refuse a wiring on which a job has no route, without scoring it."""

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.reach import Reach


def check_routes(candidate: Candidate, campaign: Campaign) -> None:
    """Raise Unbuildable if the evaluator would. Only unjoined GPUs need its kernels."""
    wirings = (each.wiring.compact for each in candidate.phases or [candidate])
    if campaign.cluster.nic_failover == "port" and any(
        Reach(each, campaign.limits.gpu_forwarding).of_gpus.size.max() < each.gpus
        for each in wirings
    ):
        from fabricsearch.simulate.evaluator import Evaluator

        Evaluator(campaign.for_offer(candidate.wiring.offer)).prepare(candidate.design)
