"""Fill in the defaults of a workload that depend on its cluster, or on several of its sections."""

from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.campaign.workload import Workload


def derive_workload(workload: AnyWorkload, cluster_gpus: int) -> AnyWorkload:
    """Fill in the fields that one workload leaves out."""
    return derive_job(workload, cluster_gpus) if isinstance(workload, Workload) else workload


def derive_job(workload: Workload, cluster_gpus: int) -> Workload:
    """Fill in the fields that a training job leaves out."""
    workload = workload.with_defaults(gpus=cluster_gpus)
    model = workload.model.with_defaults(ffn_hidden=4 * workload.model.hidden)
    model = model.with_defaults(
        expert_hidden=model.ffn_hidden, moe_layers=model.layers if model.experts else 0
    )
    gpus = workload.gpus // workload.copies
    return workload.with_derived(model=model).with_layouts(
        each.with_defaults(dp=max(1, gpus // (each.tp * each.cp * each.pp)))
        for each in workload.layouts
    )
