"""What NCCL can and cannot route, and the same with a library that relays through any GPU."""

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.reach import connectivity
from fabricsearch.prose import text
from fabricsearch.simulate.damage import is_routable
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from fabricsearch.simulate.workload.job import place_job
from tests.fabric.campaigns import cable_list
from validation.fine.cases import finalist, network_and_ports
from validation.screen.cases import campaign_of, has_routes, random_case
from validation.screen.naive import NaiveFabric, messages_of
from validation.screen.rules import stock_route_exists

GPT = {"layers": 48, "hidden": 6144, "seq_len": 2048}
RAIL_ONLY = Genome((Attached(400, 31, stride=8),))
RAIL_OPTIMIZED = Genome((Attached(400, 8, stride=8), Upper(0, 400, uplinks=8, switches=4)))
TWO_PLANES = Genome((Attached(200, 8, 2, stride=8), Upper(0, 200, 8, switches=4, planes=2)))


def job(gpus, tp, failover="port", **rest):
    workload = {"name": "job", "model": GPT, "parallel": {"tp": tp, "pp": 2}, "global_batch": gpus}
    cluster = {"gpus": gpus, "nic_failover": failover}
    return campaign_of(cluster, workload, routing="spray", **rest)


def scored(campaign, design, stage):
    evaluator = Evaluator(campaign)
    return evaluator.score(evaluator.prepare(design), stage)


def test_racks_that_straddle_leaves_reduce_through_every_nic():
    model = {"layers": 126, "hidden": 16384, "ffn_hidden": 53248, "gated": True, "seq_len": 8192}
    model |= {"kv_ratio": 0.0625, "vocab": 128256}
    workload = {"name": "llama", "model": model, "parallel": {"tp": 8, "pp": 4}}
    workload |= {"global_batch": 576, "gradient_bytes": 2, "dp_overlap": 0}
    cluster = {"gpus": 1152, "gpus_per_server": 72, "servers_per_rack": 1, "scale_up_gbps": 7200}
    evaluator = Evaluator(campaign_of(cluster, workload, routing="spray"))
    straddling, aligned = (
        evaluator.prepare(Genome((Attached(400, group), Upper(0, 400, group, switches=8))))
        for group in (32, 24)
    )
    reduce = evaluator.explain(straddling).workloads["llama"].bottlenecks[0]
    assert (reduce.phase, reduce.phase_s) == ("all_reduce", pytest.approx(0.110, rel=0.01))
    for stage in STAGES:
        step_s = evaluator.score(aligned, stage).step_time_s
        assert evaluator.score(straddling, stage).step_time_s == pytest.approx(step_s, rel=1e-4)


def test_one_port_a_gpu_does_not_survive_its_leaf_unless_the_library_relays():
    limits = {"survive_any_switch": True}
    with pytest.raises(Unbuildable, match="cuts 64 GPUs off") as refusal:
        scored(job(256, 8, limits=limits), RAIL_OPTIMIZED, "screen")
    assert refusal.value.limit == "survive_any_switch"
    assert scored(job(256, 8, limits=limits), TWO_PLANES, "screen").resilience > 0
    assert scored(job(256, 8, "server", limits=limits), RAIL_OPTIMIZED, "screen").resilience > 0


def test_pipeline_partners_on_unjoined_rails_are_refused_unless_the_library_relays():
    with pytest.raises(Unbuildable, match=r"pipeline of workload 'job' .* gpu0 to gpu124") as no:
        scored(job(248, 4), RAIL_ONLY, "screen")
    assert no.value.limit == "connectivity"
    assert scored(job(248, 4, "server"), RAIL_ONLY, "screen").step_time_s > 0


def test_an_all_to_all_crosses_unjoined_rails_through_its_own_members():
    workload = {"name": "moe", "model": GPT | {"experts": 248, "top_k": 2}, "global_batch": 248}
    evaluator = Evaluator(campaign_of({"gpus": 248}, workload | {"parallel": {"ep": 248}}))
    assert evaluator.explain(evaluator.prepare(RAIL_ONLY)).routing.scale_up_hops


def without_cables(graph, gpu, size, forwarding):
    """The wiring with one GPU unplugged, if its servers are then still joined."""
    kept = graph.a != gpu
    rows = {name: getattr(graph, name)[kept] for name in ("a", "b", "gbps", "links")}
    fewer = graph._replace(**rows)
    return fewer if is_routable(fewer, size, forwarding) else graph


def test_a_gpu_that_never_had_a_cable_borrows_a_nic_in_either_mode():
    graph = Evaluator(job(256, 8)).prepare(RAIL_OPTIMIZED).wiring.graph
    design = CableList(cable_list(without_cables(graph, 7, 8, False)))
    for stage in STAGES:
        stock, relaying = (scored(job(256, 8, mode), design, stage) for mode in ("port", "server"))
        assert stock.step_time_s == relaying.step_time_s
        assert stock.step_time_s > 1.05 * scored(job(256, 8), RAIL_OPTIMIZED, stage).step_time_s
        assert stock.gpus_cut_off == 64


def test_a_job_is_refused_exactly_if_one_of_its_messages_has_no_route():
    verdicts = []
    for seed in range(2, 240, 4):
        campaign, graph = random_case(seed, routed=False)
        cluster, forwarding = campaign.cluster, connectivity(graph, campaign).forwarding
        if seed % 8 == 6:
            graph = without_cables(graph, seed % graph.gpus, cluster.gpus_per_server, forwarding)
        size, naive = cluster.gpus_per_server, NaiveFabric(graph, cluster, forwarding)
        live = naive.links_from.__getitem__
        jobs = (place_job(campaign.workloads[0], cluster, how) for how in (None, SCREEN_DRAW))
        routed = all(
            sender // size == receiver // size
            or stock_route_exists(naive.apart, live, size, (sender, receiver), group)
            for placed in jobs
            for load in Loads(campaign).screened(placed).loads
            for sender, receiver, _, group in messages_of(load, size)
        )
        assert has_routes(campaign, graph, forwarding) == routed
        verdicts.append(routed)
    assert 3 <= sum(verdicts) <= len(verdicts) - 3


def test_both_stages_report_the_worst_failure_that_loses_no_server():
    campaign = job(256, 8)
    evaluator = Evaluator(campaign)
    candidate = evaluator.prepare(RAIL_OPTIMIZED)
    screen, fine = (evaluator.score(candidate, stage) for stage in STAGES)
    assert screen.resilience == fine.resilience == -64 / 256
    spine = network_and_ports(candidate.wiring.graph, campaign)[0].leaves
    slowdowns = finalist(campaign, candidate.wiring.graph, [spine]).slowdowns()
    assert evaluator.score(candidate, "final").failure_slowdown == pytest.approx(
        slowdowns[0][spine]
    )
    assert fine.failure_slowdown > 1
    assert screen.failure_slowdown - 1 == pytest.approx(fine.failure_slowdown - 1, rel=0.2)
    assert text.harm(1.25, 64) == "64 GPUs cut off, or 25.0% slower"
    *leaves, other = evaluator.explain(candidate).workloads["job"].worst_failures
    assert {leaf.gpus_cut_off for leaf in leaves} == {64}
    assert other.slowdown == pytest.approx(fine.failure_slowdown, rel=0.02)


def test_a_re_check_reports_no_slowdown_if_every_failure_loses_servers():
    result = scored(job(240, 8), Genome((Attached(400, 30, stride=8),)), "fine")
    assert (result.resilience, result.failure_slowdown) == (-1, None)


def test_under_stress_a_gpu_s_only_link_stops_the_job_and_other_links_slow_it():
    evaluator = Evaluator(job(256, 8))
    stress = evaluator.stress(evaluator.prepare(RAIL_OPTIMIZED))
    assert stress.links_down[1].step_times_s == [None] * 3
    assert all(step_s > stress.packed_s for step_s in stress.trunks_down[1].step_times_s)


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("seed", [2, 3, 6, 7, 11, 14, 18, 19, 22, 23])
def test_a_library_that_relays_changes_no_healthy_time_and_loses_no_more(seed, stage):
    campaign, graph = random_case(seed)
    cluster = campaign.cluster.model_copy(update={"nic_failover": "server"})
    stock, relaying = (
        scored(each, CableList(cable_list(graph)), stage)
        for each in (campaign, campaign.model_copy(update={"cluster": cluster}))
    )
    assert campaign.cluster.nic_failover == "port"
    assert stock.step_time_s == relaying.step_time_s
    assert stock.gpus_cut_off >= relaying.gpus_cut_off
    assert stock.gpus_cut_off or stock.resilience == relaying.resilience
