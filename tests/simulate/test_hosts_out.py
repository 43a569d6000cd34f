"""Wirings that fit one exact placement score badly or are refused. Eight racks show it."""

import json

import numpy as np
import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.reach import Reach, connectivity
from fabricsearch.report.findings import stress_section
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import SCORED_STAGES
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.stranded import stranded
from fabricsearch.simulate.textbook import unrouted_families
from validation.attack.trays import losses, patterns
from validation.fine.cases import small_campaign
from validation.screen.cases import is_accepted, random_case
from validation.software import as_in_0_7_0

LEAVES = Attached(200, 24, copies=2, stride=24)
"""Each takes three GPUs from every rack."""
ISLANDS = Genome((LEAVES,))
THIN, FULL = (Genome((LEAVES, Upper(0, 200, uplinks, 1, planes=2))) for uplinks in (1, 24))


def racks(limits=(), job_gpus=512, parallel=(), software=(), **cluster):
    workload = {"name": "moe", "model": "deepseek-v3", "gpus": job_gpus, "global_batch": 1024}
    workload |= dict(software)
    hardware = {
        "switches": [
            {"name": "leaf", "price": 20_000, "ports": {200: 48}},
            {"name": "spine", "price": 200_000, "ports": {200: 576}},
        ],
        "nics": [{"name": "2x200G", "ports": 2, "gbps": 200, "price": 2000}],
        "cables": [{"name": "optic", "gbps": 200, "max_m": 500, "price": 400}],
    }
    campaign = {
        "name": "racks",
        "cluster": {"gpus": 576, "gpu": "gb300", **cluster},
        "hardware": hardware,
        "workloads": [workload | {"parallel": {"pp": 2, "ep": 64, **dict(parallel)}}],
        "routing": "spray",
        "limits": dict(limits),
    }
    return parse_campaign(json.dumps(campaign).encode())


def scored(campaign, design, stage="screen"):
    evaluator = Evaluator(campaign)
    return evaluator.score(evaluator.prepare(design), stage)


@pytest.mark.parametrize("stage", SCORED_STAGES)
def test_a_wiring_that_fits_one_placement_is_as_fast_only_if_no_host_is_out(stage):
    thin, full = (scored(racks(drained_share=0), design, stage) for design in (THIN, FULL))
    assert thin.step_time_s == pytest.approx(full.step_time_s, rel=0.001)
    assert thin.workloads["moe"].drained_s is None
    assert scored(racks(hosts_out=0), THIN, stage) == thin
    assert scored(racks(), THIN, stage).step_time_s > 1.2 * thin.step_time_s
    assert scored(racks(), FULL, stage).step_time_s == pytest.approx(full.step_time_s, rel=0.001)


def test_the_drained_step_is_near_what_a_renumbered_cable_list_gives():
    score = scored(racks(), THIN).workloads["moe"]
    [loss] = losses(racks(), THIN, [{1: [0, 1], 7: [0]}])
    assert score.drained_s / score.packed_s == pytest.approx(1 + loss, rel=0.1)
    assert max(losses(racks(), FULL, patterns(8, 18).values())) < 0.001


def test_a_wiring_that_bears_one_tray_out_of_a_rack_but_not_two_is_charged_for_it():
    runs = Genome((Attached(200, 208, 2, fold=8, dimensions=(Dimension("mesh", 200, 3, 2, 4),)),))
    one, two = losses(racks(), runs, [{3: [0]}, {3: [0, 1]}])
    assert one < 0.01 and two > 0.05
    score = scored(racks(), runs, "fine").workloads["moe"]
    assert score.drained_s > 1.05 * score.packed_s


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_missing_trays_make_wide_all_to_alls_meet_the_gather_on_the_uplinks(stage):
    campaign = as_in_0_7_0(racks(parallel={"ep": 128, "virtual_stages": 2}))
    design = Genome((LEAVES, Upper(0, 200, 6, 1, planes=2)))
    [loss] = losses(campaign, design, [{1: [0], 6: [0]}], stage)
    assert loss == pytest.approx(0.033, abs=0.01)


@pytest.mark.parametrize("software", [{}, {"distributed_optimizer": False}], ids=str)
def test_the_stages_agree_on_missing_trays(software):
    parallel = {"ep": 128, "virtual_stages": 2}
    campaign = racks(parallel=parallel, software=software)
    design, missing = Genome((LEAVES, Upper(0, 200, 6, 1, planes=2))), [{1: [0], 6: [0]}]
    [screen], [fine] = (losses(campaign, design, missing, stage) for stage in ("screen", "fine"))
    assert screen == pytest.approx(fine, abs=0.01)


def test_islands_are_refused_unless_ranks_never_shift():
    Evaluator(racks(drained_share=0)).prepare(ISLANDS)
    with pytest.raises(Unbuildable, match="with hosts out of use, has no route") as refusal:
        Evaluator(racks()).prepare(ISLANDS)
    assert refusal.value.limit == "connectivity"


def test_islands_are_refused_even_if_the_screens_draw_misses_the_job(monkeypatch):
    monkeypatch.setattr("fabricsearch.simulate.workload.drained._MOST_SCREEN_DRAWS", 1)
    with pytest.raises(Unbuildable, match="no switches join gpu0 and gpu4, which have the same"):
        Evaluator(racks(job_gpus=128, gpus=1152)).prepare(Genome((Attached(200, 48, 2, 24),)))


def test_stress_shows_hosts_out_of_use_even_where_they_have_no_weight(monkeypatch):
    monkeypatch.setattr("fabricsearch.simulate.workload.drained._MOST_SCREEN_DRAWS", 1)

    def stress(design, **cluster):
        evaluator = Evaluator(racks(**cluster))
        return evaluator.stress(evaluator.prepare(design))

    drained_s = stress(THIN, drained_share=0).drained_s
    assert drained_s[0] == scored(racks(), THIN).workloads["moe"].drained_s
    assert len(set(drained_s)) > 1
    assert stress(THIN, hosts_out=0).drained_s == []
    row = stress_section(stress(ISLANDS, drained_share=0)).table.rows[2]
    assert (row[0], row[-1]) == ("Hosts out of use, 4 draws", "the job stops in 4")


def test_the_ratio_is_in_the_result_and_the_limit_refuses_the_thin_wiring():
    assert scored(racks(), THIN).oversubscription == 24
    assert scored(racks({"max_oversubscription": 1}), FULL).oversubscription == 1
    with pytest.raises(Unbuildable, match="oversubscribed 24:1"):
        scored(racks({"max_oversubscription": 3}), THIN)


def test_a_rail_for_each_gpu_of_a_tray_needs_no_spine():
    result = scored(racks(), Genome((Attached(200, 144, copies=2, stride=4),)))
    assert result.workloads["moe"].drained_s == result.workloads["moe"].packed_s


@pytest.mark.parametrize("gpus", [48, 64])
def test_rails_need_no_spine_if_a_tensor_group_fills_the_server_that_loses_a_host(gpus):
    workload = {"model": "llama3-70b", "gpus": gpus, "parallel": {"tp": 8}, "global_batch": 64}
    campaign = small_campaign(64, workload, gpus_per_host=4)
    assert scored(campaign, Genome((Attached(400, 8, stride=8),)), "fine").outcome == "scored"


@pytest.mark.parametrize(("fields", "unrouted"), [({}, ["rail-only"]), ({"drained_share": 0}, [])])
def test_check_leaves_out_rails_on_which_only_a_drained_job_has_no_route(fields, unrouted):
    workload = {"model": "llama3-70b", "global_batch": 64}
    campaign = small_campaign(64, workload, gpus_per_host=4, **fields)
    assert list(unrouted_families(campaign, ["rail-only"])) == unrouted


def test_a_drained_step_never_counts_as_faster_than_the_packed_one():
    [score] = Placed(racks()).scores([2.0], [1.5, 1.0])
    assert (score.packed_s, score.scattered_s, score.drained_s) == (2.0, 1.5, 2.0)


def test_a_wiring_that_is_accepted_has_routes_under_later_draws():
    verdicts = []
    for seed in range(2, 600, 4):
        campaign, graph = random_case(seed, routed=False)
        where = graph, campaign.cluster, connectivity(graph, campaign).forwarding
        if (
            Reach(compact_of(graph, campaign.cluster.gpus_per_server), where[2]).of_gpus.size.max()
            == graph.gpus
        ):
            continue
        verdicts.append(is_accepted(campaign, graph, where[2]))
        placed = Placed(campaign)
        later = (job for draw in range(1, 9) for job in placed.drawn("drained", draw))
        assert not (verdicts[-1] and stranded(*where, later))
    assert 3 <= np.sum(verdicts) <= len(verdicts) - 3
