"""Fill in the defaults that depend on other fields."""

from typing import TypeVar

from fabricsearch.campaign.fields import Section
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.campaign.workload import Workload

S = TypeVar("S", bound=Section)


def with_derived_defaults(campaign: Campaign) -> Campaign:
    """The campaign with every `derived()` field that the user left out worked out."""
    return campaign.model_copy(
        update={
            "cluster": _fill(campaign.cluster, host_gbps=campaign.fastest_nic_gbps),
            "hardware": campaign.hardware.with_cages(),
            "workloads": tuple(
                derive_workload(w, campaign.cluster.gpus) for w in campaign.workloads
            ),
        }
    )


def derive_workload(workload: AnyWorkload, cluster_gpus: int) -> AnyWorkload:
    """Fill in the fields that one workload leaves out."""
    return derive_job(workload, cluster_gpus) if isinstance(workload, Workload) else workload


def derive_job(workload: Workload, cluster_gpus: int) -> Workload:
    """Fill in the fields that a training job leaves out."""
    workload = _fill(workload, gpus=cluster_gpus)
    model = _fill(workload.model, ffn_hidden=4 * workload.model.hidden)
    model = _fill(
        model, expert_hidden=model.ffn_hidden, moe_layers=model.layers if model.experts else 0
    )
    replica_gpus = workload.parallel.tp * workload.parallel.cp * workload.parallel.pp
    parallel = _fill(workload.parallel, dp=max(1, workload.gpus // workload.copies // replica_gpus))
    return workload.model_copy(update={"model": model, "parallel": parallel})


def _fill(section: S, **defaults: int) -> S:
    unset = {name: v for name, v in defaults.items() if name not in section.model_fields_set}
    return section.model_copy(update=unset)
