"""Refuse a mix whose quick jobs would take too many steps during one of its slowest."""

from collections.abc import Iterator

from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import AnyWorkload, Mix, PlainTraffic
from fabricsearch.campaign.workload import MAX_PASSES, Workload
from fabricsearch.simulate.workload.costs import workload_costs


def mix_problems(campaign: Campaign) -> Iterator[Problem]:
    """The limit on a step's passes holds for all that a job makes in that time."""
    named = {each.name: each for each in campaign.workloads}
    for index, mix in enumerate(campaign.workloads):
        members = mix.together if isinstance(mix, Mix) else ()
        steps = {name: _step(named[name], campaign.cluster) for name in members}
        for name, (step_s, passes) in steps.items():
            slowest = max(steps, key=steps.__getitem__)
            if passes * (count := round(steps[slowest][0] / step_s)) > MAX_PASSES:
                text = (
                    f"{name!r} would take {count:,} steps during one of {slowest!r}, and at most "
                    f"{max(1, MAX_PASSES // passes):,} of them are simulated; lengthen its step"
                )
                yield Problem(("workloads", index, "together", members.index(name)), text)


def _step(job: AnyWorkload, cluster: Cluster) -> tuple[float, int]:
    """The least time of a step, roughly, and its passes or entries of traffic."""
    if isinstance(job, PlainTraffic):
        sent_s = max(entry.bytes for entry in job.traffic) * 8e-9 / cluster.host_gbps
        return max(job.compute_s, sent_s), len(job.traffic)
    assert isinstance(job, Workload)
    costs = workload_costs(job, cluster)
    compute_s = float((costs.forward_s + costs.backward_s).sum()) / job.parallel.pp
    return job.micro_batches * compute_s, job.passes
