"""Training software other than the default."""

UNTUNED = {
    "recompute": "selective",
    "gradient_bytes": 2,
    "distributed_optimizer": False,
    "dispatcher": "alltoall",
    "dp_overlap": 0,
    "ep_overlap": 0,
    "tp_overlap": 0,
    "pp_overlap": True,
    "flows_per_pair": 1,
}
"""A plain all-reduce after the step, a plain all-to-all, and only the pipeline's sends hidden."""


def as_in_0_7_0(campaign):
    """The campaign with that release's reductions, for a case that was chosen under them."""
    workloads = [
        one.varied(dp_schedule="eager", collective=one.collective.replace("auto", "ring"))
        for one in campaign.workloads
    ]
    return campaign.varied(cluster={"nccl_latency": 0}, workloads=workloads)


def as_stated(campaign):
    """The campaign with the defaults that users get."""
    return campaign


BOTH_RELEASES = as_stated, as_in_0_7_0
