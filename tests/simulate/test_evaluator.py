import math

import msgspec
import numpy as np
import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import NO_FRONT
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.scores import geometric_mean
from fabricsearch.simulate.screen import stage as screen_stage
from fabricsearch.simulate.screen.failures.rerouting import KNOWN, WANTED
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.job import place_job
from tests.fabric.campaigns import cable_list, renamed
from validation.screen.cases import campaign_of, random_case
from validation.screen.naive import messages_of

MOE = {
    "name": "moe",
    "model": {"layers": 8, "hidden": 4096, "seq_len": 2048, "experts": 16, "top_k": 2},
    "parallel": {"pp": 2, "ep": 16},
    "global_batch": 128,
}
TOP_OF_RACK = Genome((Attached(400, 16), Upper(0, 400, uplinks=4, switches=4)))
RAILS = Genome((Attached(400, 4, stride=8), Upper(0, 400, uplinks=2, switches=2)))
UNEVEN = Genome((Attached(400, 3, stride=8), Upper(0, 400, 2, 3)))
RELAYING = {"gpus": 64, "nic_failover": "server"}
"""A cluster on which the rails above outlive a leaf."""
SEEDS = range(100, 120)


def scored(campaign, design, *rivals):
    evaluator = Evaluator(campaign)
    return evaluator.score(evaluator.prepare(design), "screen", *rivals)


def screened(campaign, graph):
    """The screen of a graph, with GPUs forwarding if they may, and the campaign's packed job."""
    cluster = campaign.cluster
    fabric = fabric_of(
        graph, cluster.gpus_per_server, campaign.limits.gpu_forwarding, cluster.port_pairing
    )
    return Screen(fabric, cluster), Loads(campaign).screened(
        place_job(campaign.workloads[0], cluster)
    )


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_no_failure_slows_a_workload_that_stays_in_its_servers(stage):
    local = MOE | {"name": "local", "copies": 16, "parallel": {"tp": 8}, "global_batch": 8}
    campaign = campaign_of(
        {"gpus": 128}, MOE, workloads=[MOE, local], limits={"lossless_classes": 0}
    )
    ring_with_a_hub = Attached(400, 8, copies=2, dimensions=(Dimension("ring", 400, 32),))
    evaluator = Evaluator(campaign)
    candidate = evaluator.prepare(Genome((ring_with_a_hub, Upper(0, 400, uplinks=1, switches=1))))
    score = evaluator.score(candidate, stage).workloads["local"]
    assert score.failure_s == pytest.approx(score.packed_s)


def test_a_gigabyte_over_400_gbps_takes_20_ms_plus_latency():
    model = {"layers": 2, "hidden": 50_000, "seq_len": 10_000}
    workload = {"name": "pair", "model": model, "parallel": {"pp": 2}, "global_batch": 1}
    campaign = campaign_of({"gpus": 2, "gpus_per_server": 1}, workload)
    graph = Evaluator(campaign).prepare(Genome((Attached(400, 2),))).wiring.graph
    screen, job = screened(campaign, graph)
    sent = place_job(campaign.workloads[0], campaign.cluster).traffic("send_forward")
    assert sent.message_bytes.tolist() == [1e9]
    send_s = job.times_s(job.table(screen.pace, 1)).max()
    assert send_s == pytest.approx(0.020 + 2e-6, rel=1e-12)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_phase_beats_the_cut_between_two_halves_or_a_servers_ports(seed):
    campaign, graph = random_case(seed)
    screen, job = screened(campaign, graph)
    size, network = campaign.cluster.gpus_per_server, screen.fabric.network
    random = np.random.default_rng(seed)
    for load in job.loads:
        sender, receiver, amount = np.array([m[:3] for m in messages_of(load, size)]).T
        servers = np.arange(graph.gpus) // size
        for inside in (servers == 0, servers <= servers[-1] // 2):
            switches = random.random(len(network.node_of) - graph.gpus) < inside.mean()
            side = np.append(inside, switches)
            cut_gbps = (graph.gbps * graph.links)[side[graph.a] != side[graph.b]].sum()
            crossing = amount[inside[sender.astype(int)] & ~inside[receiver.astype(int)]].sum()
            assert screen.pace(load)[:-1].max() >= crossing / cut_gbps * (1 - 1e-12)


@pytest.mark.parametrize("seed", SEEDS)
def test_doubling_every_speed_halves_every_transfer(seed):
    campaign, graph = random_case(seed)
    speeds = {name: 2 * getattr(campaign.cluster, name) for name in ("host_gbps", "scale_up_gbps")}
    faster = campaign.model_copy(update={"cluster": campaign.cluster.model_copy(update=speeds)})
    slow, job = screened(campaign, graph)
    fast, _ = screened(faster, graph._replace(gbps=2 * graph.gbps))
    for load in job.loads:
        assert 2 * fast.pace(load)[:-1] == pytest.approx(slow.pace(load)[:-1], rel=1e-9)


@pytest.mark.parametrize("seed", SEEDS)
def test_names_and_row_order_change_no_bit_and_a_failure_never_helps(seed):
    campaign, graph = random_case(seed)
    other = renamed(graph, np.random.default_rng(seed))
    result, again = (scored(campaign, CableList(cable_list(each))) for each in (graph, other))
    assert result == msgspec.structs.replace(again, design=result.design)
    if not result.gpus_cut_off:
        assert result.workloads["job"].failure_s >= result.workloads["job"].packed_s
        assert 0 < result.resilience <= 1 <= result.failure_slowdown


def test_the_objectives_follow_from_the_workloads():
    dense = MOE | {"name": "dense", "weight": 3, "parallel": {"tp": 8}}
    dense["model"] = {"layers": 8, "hidden": 4096, "seq_len": 2048}
    campaign = campaign_of(
        RELAYING | {"scattered_share": 0.2, "drained_share": 0.3}, MOE, workloads=[MOE, dense]
    )
    result = scored(campaign, RAILS)
    moe, dense = result.workloads.values()
    packed_s, scattered_s, failure_s, drained_s = (
        a**0.25 * b**0.75
        for a, b in zip(*(msgspec.structs.astuple(s)[:4] for s in (moe, dense)), strict=True)
    )
    moe_s, dense_s = (place_job(w, campaign.cluster).program.least_s for w in campaign.workloads)
    assert result.step_time_s == pytest.approx(packed_s**0.5 * scattered_s**0.2 * drained_s**0.3)
    assert result.resilience == pytest.approx(moe_s**0.25 * dense_s**0.75 / failure_s)
    assert result.failure_slowdown == pytest.approx(failure_s / packed_s)


def test_a_switch_that_cuts_gpus_off_makes_resilience_negative():
    result = scored(campaign_of(RELAYING, MOE), TOP_OF_RACK)
    assert (result.resilience, result.gpus_cut_off) == (-0.25, 16)
    moe = result.workloads["moe"]
    assert result.failure_slowdown == moe.failure_s / moe.packed_s > 1


def test_with_no_other_share_only_the_packed_job_counts():
    result = scored(campaign_of({"gpus": 64, "scattered_share": 0, "drained_share": 0}, MOE), RAILS)
    assert result.workloads["moe"].scattered_s is None
    assert result.step_time_s == pytest.approx(result.workloads["moe"].packed_s, rel=1e-15)


@pytest.mark.parametrize("gpus", [8, 64])
def test_a_job_that_needs_no_fabric_is_never_slowed(gpus):
    alone = MOE | {"gpus": 8, "parallel": {"tp": 8}}
    alone["model"] = {"layers": 8, "hidden": 4096, "seq_len": 2048}
    evaluator = Evaluator(campaign_of({"gpus": gpus}, alone))
    candidate = evaluator.prepare(Genome((Attached(400, gpus, copies=2),)))
    assert evaluator.score(candidate, "screen").resilience == pytest.approx(1)
    assert evaluator.explain(candidate).workloads["moe"].bottlenecks == []


def test_hashing_costs_time_and_more_flows_cost_less():
    def step_s(routing, flows):
        campaign = campaign_of({"gpus": 64}, MOE | {"flows_per_pair": flows}, routing=routing)
        return scored(campaign, TOP_OF_RACK).step_time_s

    assert step_s("spray", 1) == step_s("spray", 16) < step_s("ecmp", 16) < step_s("ecmp", 1)


def test_an_explanation_adds_up_and_names_real_links():
    evaluator = Evaluator(campaign_of(RELAYING, MOE))
    candidate = evaluator.prepare(RAILS)
    result, explanation = evaluator.score(candidate, "screen"), evaluator.explain(candidate)
    moe, graph = explanation.workloads["moe"], candidate.wiring.graph
    assert math.fsum(msgspec.structs.astuple(moe.parts)) == pytest.approx(moe.step_s)
    assert moe.step_s == result.workloads["moe"].packed_s
    assert moe.worst_failures[0].slowdown == pytest.approx(result.failure_slowdown)
    phases = [bottleneck.phase for bottleneck in moe.bottlenecks]
    assert phases == ["all_reduce", "send_forward", "send_backward", "all_to_all"]
    links = set(zip(graph.a.tolist(), graph.b.tolist(), strict=True))
    assert all(tuple(sorted(bottleneck.ends)) in links for bottleneck in moe.bottlenecks)
    assert explanation.routing.scale_up_hops and not explanation.routing.gpu_forwarding


def test_stress_repeats_the_scored_case_and_varies_it():
    evaluator = Evaluator(campaign_of(RELAYING, MOE))
    candidate = evaluator.prepare(RAILS)
    moe, stress = evaluator.score(candidate, "screen").workloads["moe"], evaluator.stress(candidate)
    assert (stress.packed_s, stress.scattered_s[0]) == pytest.approx(
        (moe.packed_s, moe.scattered_s)
    )
    assert len(set(stress.scattered_s)) > 1
    assert stress.other_routing == "spray" and stress.other_routing_step_time_s < stress.step_time_s
    assert [down.share for down in stress.links_down] == [0.01, 0.05]
    assert all(s is None or s > stress.packed_s for s in stress.links_down[1].step_times_s)
    assert stress == evaluator.stress(candidate)


def test_geometric_mean():
    assert geometric_mean([(2.0, 1.0), (16.0, 2.0), (5.0, 0.0)]) == pytest.approx(8.0, rel=1e-15)
    for values, weights in 10 ** np.random.default_rng(0).uniform(-4, 4, (200, 2, 3)):
        expected = np.exp(np.average(np.log(values), weights=weights))
        assert geometric_mean(zip(values, weights, strict=True)) == pytest.approx(
            expected, rel=2e-14
        )


@pytest.mark.parametrize("seed", SEEDS[:6])
def test_failing_in_small_batches_changes_no_bit(seed, monkeypatch):
    campaign, graph = random_case(seed)
    monkeypatch.setattr(screen_stage, "FIRST_S", 0.0)
    monkeypatch.setattr(screen_stage, "BATCH_S", 1e-5)
    design = CableList(cable_list(graph))
    assert scored(campaign, design, NO_FRONT) == scored(campaign, design)


def test_long_failures_are_told_how_much_work_is_left(monkeypatch):
    campaign = campaign_of(RELAYING, MOE)
    graph = Evaluator(campaign).prepare(UNEVEN).wiring.graph
    (screen, job), leaves = screened(campaign, graph), np.arange(graph.switches - 3, dtype=np.int32)
    monkeypatch.setattr(screen_stage, "FIRST_S", 0.0)
    monkeypatch.setattr(screen_stage, "BATCH_S", 1e-4)
    table = screen.table(job.loads, leaves)
    table.asked[:], before_s = WANTED, screen.spent_s
    expected_s = [left_s for _, left_s in screen.settle(table)]
    assert (table.asked == KNOWN).all()
    assert expected_s[0] == pytest.approx(screen.spent_s - before_s, rel=0.2)
