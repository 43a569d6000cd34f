"""Give a campaign that an earlier release stored the meaning that it had then.

A release writes out every field that it knows, so the fields that are missing tell its age.
"""

from dataclasses import dataclass, field
from typing import Any

from fabricsearch.campaign.workload import USUAL_SEQ_LEN

_WRITTEN_OUT = {
    "cluster": {
        "gpus",
        "gpus_per_server",
        "scale_up_gbps",
        "gpu_tflops",
        "scattered_share",
        "hop_latency_us",
        "servers_per_rack",
        "racks_per_row",
        "rack_pitch_m",
        "row_pitch_m",
        "cable_slack_m",
        "switch_height_u",
        "switch_space_u",
        "network_rack_u",
    },
    "hardware": {"nics"},
    "limits": {
        "max_tiers",
        "max_nics_per_gpu",
        "gpu_forwarding",
        "survive_any_switch",
        "max_cost",
        "max_watts",
        "max_switches",
    },
    "search": {"evaluations", "seed", "start_from_known"},
}
"""Every release writes these. It leaves `host_gbps` out if that differs by offer."""


@dataclass(frozen=True)
class _Assumed:
    """What some releases assumed, in the fields that the next one added."""

    unless: str
    """A field of `cluster` that every later release writes."""
    cluster: dict[str, object] = field(default_factory=dict)
    limits: dict[str, object] = field(default_factory=dict)
    failures: dict[str, object] = field(default_factory=dict)
    workload: dict[str, object] = field(default_factory=dict)
    model: dict[str, object] = field(default_factory=dict)
    cage_for_each_nic_port: bool = False

    def stated_in(self, values: dict[str, Any]) -> dict[str, Any]:
        if self.unless in values["cluster"]:
            return values
        if self.failures and isinstance(own := values.get("failures") or {}, dict):
            values = values | {"failures": self.failures | own}
        if self.cage_for_each_nic_port:
            nics = [{"cages": nic["ports"]} | nic for nic in values["hardware"]["nics"]]
            values = values | {"hardware": values["hardware"] | {"nics": nics}}
        workloads = [
            self.workload | one | {"model": self.model | one["model"]} if _has_sizes(one) else one
            for one in values["workloads"]
        ]
        cluster, limits = self.cluster | values["cluster"], self.limits | values["limits"]
        return values | {"cluster": cluster, "limits": limits, "workloads": workloads}


_BEFORE_TRANSPORTS = _Assumed(
    unless="pxn",
    cluster={"pxn": True, "site_starts": ()},
    failures={"port_failover": True, "deepep_failover": True},
    workload={"deepep_flows": 0},
)
_UP_TO_0_3_0 = _Assumed(
    unless="nic_failover",
    cluster={"nic_failover": "server"},
    limits={"lossless_classes": 2},
    workload={"align_groups": False, "distributed_optimizer": False, "dispatcher": "alltoall"},
    model={"causal": False},
)
_UP_TO_0_5_0 = _Assumed(
    unless="drained_share",
    cluster={
        "drained_share": 0,
        "port_pairing": "best",
        "cable_ns_per_m": 0,
    },
    model={"expert_groups": 1, "top_groups": 1},
    cage_for_each_nic_port=True,
)
_UP_TO_0_7_0 = _Assumed(
    unless="nccl_latency", cluster={"nccl_latency": 0}, workload={"dp_schedule": "eager"}
)


def migrated(values: Any) -> Any:
    """A stored campaign with what its release assumed stated in today's fields. Others pass."""
    if not is_stored(values):
        return values
    values = _BEFORE_TRANSPORTS.stated_in(values)
    if all(map(_has_sizes, values["workloads"])):  # Plain traffic came later.
        for assumed in (_UP_TO_0_3_0, _UP_TO_0_5_0):
            values = assumed.stated_in(values)
    values = _UP_TO_0_7_0.stated_in(values)
    rate, added = values["cluster"]["gpu_tflops"], values.get("measured")
    workloads = [
        one if _is_fitted(one, added) else _at_one_rate(one, rate) for one in values["workloads"]
    ]
    return values | {"workloads": workloads}


def _is_fitted(workload: dict[str, Any], measured: Any) -> bool:
    """No measurement is ever stored. If a step of this workload was added, that gives its rates."""
    return _all_have(measured, set()) and any(
        each.get("step_s") and each.get("workload") in (None, workload.get("name"))
        for each in measured
    )


def _at_one_rate(workload: dict[str, Any], cluster_tflops: object) -> dict[str, Any]:
    """Up to 0.6.0, attention ran at the matrices' rate however long the sequence."""
    seq_len = str(workload["model"].get("seq_len")) if _has_sizes(workload) else ""
    if seq_len.isdecimal() and float(seq_len) > USUAL_SEQ_LEN:  # A file's numbers are still text.
        return {"attention_tflops": workload.get("gpu_tflops") or cluster_tflops} | workload
    return workload


def _has_sizes(workload: dict[str, Any]) -> bool:
    return isinstance(workload.get("model"), dict)


def is_stored(values: Any) -> bool:
    """Whether a release wrote these values, and not a user."""
    return (
        _has(values, {"workloads", *_WRITTEN_OUT})
        and all(_has(values[section], names) for section, names in _WRITTEN_OUT.items())
        and _all_have(values["hardware"]["nics"], {"ports"})
        and _all_have(values["workloads"], set())
    )


def _all_have(sections: Any, names: set[str]) -> bool:
    return isinstance(sections, list | tuple) and all(_has(each, names) for each in sections)


def _has(section: Any, names: set[str]) -> bool:
    return isinstance(section, dict) and names <= section.keys()
