"""With the defaults, collectives run as stock NCCL's do."""

import json

import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.simulate.evaluator import Evaluator

GRADIENT_BYTES = 12.885e9
NO_NVLS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ring is 11% slower")
ONE_ALL_REDUCE = {
    "model": {"layers": 1, "hidden": 16384, "seq_len": 1, "vocab": 1},
    "dp_overlap": 0,
    "distributed_optimizer": False,
}


def campaign(cluster, workload, nic=(1, 400), switch=None, routing="spray"):
    (ports, gbps), switch = nic, switch or {nic[1]: 64}
    hardware = {
        "switches": [{"name": "box", "price": 12000, "ports": switch}],
        "nics": [{"name": "card", "ports": ports, "gbps": gbps, "price": 1600}],
        "cables": [{"name": f"{g}G", "gbps": g, "max_m": 500, "price": 3 * g} for g in switch],
    }
    workloads = [{"name": "job", "global_batch": cluster["gpus"], **workload}]
    document = {"name": "trial", "cluster": cluster, "hardware": hardware, "workloads": workloads}
    return parse_campaign(json.dumps(document | {"routing": routing}).encode())


def packed_s(question, family, stage):
    candidate = named_baseline(family, question).candidate
    return Evaluator(question).score(candidate, stage).workloads["job"].packed_s


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize(
    ("gpu", "gpus", "gbps", "measured"),
    [
        ("h200", 32, 400, 350),
        ("b200", 32, 400, 377),
        ("b300", 32, 800, 762),
        pytest.param("gb200", 144, 400, 810, marks=NO_NVLS),
    ],
)
def test_an_all_reduce_reaches_the_measured_bus_bandwidth(gpu, gpus, gbps, measured, stage):
    """In GB/s, from Stas Bekman's ml-engineering and CoreWeave's nccl-tests."""
    cluster = {"gpus": gpus, "gpu": gpu, "gpu_tflops": 100_000}
    step_s = packed_s(campaign(cluster, ONE_ALL_REDUCE, (1, gbps)), "fat-tree", stage)
    bus_bytes = GRADIENT_BYTES * 2 * (gpus - 1) / gpus
    assert bus_bytes / step_s / 1e9 == pytest.approx(measured, rel=0.1)


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize(
    "more",
    [
        {},
        {"collective": "halving-doubling"},
        {"distributed_optimizer": True},
        {"parallel": {"fsdp": 32}},
    ],
)
def test_a_reduction_takes_as_long_as_its_slower_part_alone(more, stage):
    def step_s(scale_up_gbps, gbps):
        cluster = {"gpus": 32, "gpu_tflops": 100_000, "hop_latency_us": 0, "host_gbps": gbps}
        cluster["scale_up_gbps"] = scale_up_gbps
        return packed_s(campaign(cluster, ONE_ALL_REDUCE | more, (1, gbps)), "fat-tree", stage)

    within_s, between_s = step_s(3600, 100_000), step_s(1_000_000, 400)
    assert 0.5 < within_s / between_s < 2
    assert step_s(3600, 400) == pytest.approx(max(within_s, between_s), rel=1e-3)


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize("limits", [{}, {"host_gbps": 150}, {"scale_up_gbps": 300}])
def test_links_of_half_the_efficiency_are_as_links_of_half_the_speed(limits, stage):
    model = {"layers": 4, "hidden": 2048, "seq_len": 1024, "experts": 32, "top_k": 4}
    job, cluster = {"model": model, "parallel": {"pp": 2, "ep": 32}}, {"gpus": 128, "gpu": "h100"}
    lossy = campaign(cluster | limits | {"link_efficiency": 0.5}, job)
    slow = campaign(cluster | limits, job, (1, 200))
    for family in ("fat-tree", "rail-only"):
        assert packed_s(lossy, family, stage) == pytest.approx(packed_s(slow, family, stage))


def test_two_flows_a_pair_are_hashed_unless_a_campaign_says_otherwise():
    workload = {"model": "llama3-70b", "parallel": {"tp": 8, "fsdp": 128}, "micro_batch": 2}
    workload["global_batch"], cluster = 256, {"gpus": 1024, "gpu": "h100", "nccl_latency": 0}
    usual_s, single_s = (
        packed_s(campaign(cluster, own, routing="ecmp"), "fat-tree", "screen")
        for own in (workload, workload | {"flows_per_pair": 1})
    )
    assert usual_s <= 3.01 and single_s > 1.4 * usual_s


EXPERTS = {"layers": 16, "hidden": 4096, "seq_len": 4096, "top_k": 8, "expert_hidden": 1024}


def exposed_s(family, traffic, gpus, stage, **cluster):
    """On switches of which ZCube's cube is full, with nothing but the fabric taking time."""
    cluster |= {"gpus": gpus, "gpu_tflops": 1e6, "scale_up_gbps": 100_000, "hop_latency_us": 0}
    cluster |= {"scattered_share": 0, "drained_share": 0, "nccl_latency": 0}
    workload, side = ONE_ALL_REDUCE | {"collective": "ring"}, round(gpus**0.5)
    if traffic == "all-to-all":
        workload = {"model": EXPERTS | {"experts": gpus}, "parallel": {"ep": gpus}}
        workload |= {"dispatcher": "alltoall", "gradient_bytes": 0.001, "weight_bytes": 0.001}
    question = campaign(cluster, workload, (2, 200), {400: side, 200: 2 * side})
    return packed_s(question, family, stage)


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize(
    ("traffic", "gpus", "least"),
    [
        ("all-to-all", 256, 1.48),
        ("all-to-all", 1024, 1.73),
        ("ring", 256, 1.5),
        ("ring", 1024, 1.25),
    ],
)
def test_zcube_equals_hpn_only_if_ports_may_cross(traffic, gpus, least, stage):
    """`least` is the mean load on the links between switches over that on the ports."""
    hpn_s, zcube_s = (exposed_s(family, traffic, gpus, stage) for family in ("hpn", "zcube"))
    assert zcube_s > (least - 0.005) * hpn_s
    crossed_s = exposed_s("zcube", traffic, gpus, stage, port_pairing="best")
    assert crossed_s == pytest.approx(hpn_s, rel=0.01)
