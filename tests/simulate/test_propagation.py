"""Latency follows the length of the way that a message takes."""

import copy

import pytest

from fabricsearch.fabric.baselines import baselines, named_baseline
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.report.exports.formats import export
from fabricsearch.service.pool.requote import Requote, changes_to_scores
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Rivals
from tests.fabric.campaigns import switch
from tests.fabric.test_site import halls, parsed, routes, stated

FAR = {
    "switches": [switch(64)],
    "cables": [{"name": f"zr-{g}", "gbps": g, "max_m": 90_000, "price": 6000} for g in (200, 400)],
}
FLIGHT_S = 40_000 * 4.5e-9
ALL_TO_ALLS = 94 * 4 * 4
SPREAD = Genome((Attached(400, 16), Upper(0, 400, 16, 2)))
PODS = Genome((Attached(400, 16), Upper(0, 400, 16, 1, 2), Upper(1, 400, 32, 2)))


def experts(ep, site=None, **cluster):
    values = stated(site, 64, {"gpu": "h100", "servers_per_rack": 4, **cluster}, FAR)
    workload = {"name": "moe", "model": "qwen3-235b", "global_batch": 256, "ep_overlap": 0}
    workload["dp_overlap"] = 0
    return values | {"workloads": [workload | {"parallel": {"ep": ep}}], "routing": "spray"}


def two_halls(metres):
    return {"halls": halls(1, 1), "routes": routes(AB=metres)}


def scored(values, design, stage="screen"):
    evaluator = Evaluator(parsed(values))
    return evaluator.score(evaluator.prepare(design), stage)


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize("far", [{"site": two_halls(40_000)}, {"row_pitch_m": 40_000}])
def test_each_all_to_all_between_racks_40_km_apart_waits_for_its_flight(far, stage):
    near_s, far_s = (
        scored(experts(64, racks_per_row=1, **room), PODS, stage).step_time_s for room in ({}, far)
    )
    assert 0.999 < (far_s - near_s) / (ALL_TO_ALLS * FLIGHT_S) < 1.03


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize(("design", "flights"), [(PODS, 0), (SPREAD, 2)])
def test_traffic_within_a_hall_waits_only_if_it_passes_through_another(design, flights, stage):
    near_s, far_s = (
        scored(experts(32, two_halls(metres)), design, stage).workloads["moe"].packed_s
        for metres in (1, 40_000)
    )
    assert (far_s - near_s) / (ALL_TO_ALLS * FLIGHT_S) == pytest.approx(flights, abs=0.05)


def test_a_small_room_with_no_site_scores_as_if_cables_took_no_time():
    assert scored(experts(64), PODS) == scored(experts(64, cable_ns_per_m=0), PODS)


@pytest.mark.parametrize(
    ("old", "new", "holds"),
    [
        ({}, {"racks_per_row": 1}, True),
        ({}, {"racks_per_row": 1, "row_pitch_m": 300}, False),
        ({}, {"site": two_halls(100)}, False),
        ({"site": two_halls(100)}, {"site": two_halls(101)}, False),
        ({"site": two_halls(100)}, {"site": two_halls(100), "cable_ns_per_m": 5}, False),
        ({"site": two_halls(100)}, {"site": two_halls(100) | {"network_rack": {"u": 2}}}, True),
    ],
)
def test_scores_are_reused_only_where_distances_are_the_same(old, new, holds):
    old, new = experts(32, **old), experts(32, **new)
    assert (not changes_to_scores(parsed(old), parsed(new))) == holds
    if holds:
        reused = Requote(parsed(old), parsed(new)).reprice(scored(old, SPREAD), SPREAD)
        assert reused == scored(new, SPREAD)


def test_a_score_is_not_reused_if_a_hotter_switch_moves_to_another_hall():
    site = two_halls(40_000) | {"network_rack": {"kw": 1.5}, "server_rack": {"u": 0}}
    site["halls"][0]["network_racks"] = 2
    new = copy.deepcopy(old := experts(32, site))
    new["hardware"]["switches"][0]["watts"] = 800
    assert scored(new, PODS).step_time_s > scored(old, PODS).step_time_s
    with pytest.raises(Unbuildable, match="other halls"):
        Requote(parsed(old), parsed(new)).reprice(scored(old, PODS), PODS)


def test_bounds_count_the_same_delays_as_screens():
    campaign = parsed(experts(32, two_halls(40_000)))
    evaluator, bounds = Evaluator(campaign), 0
    for _, _, candidate in baselines(campaign):
        screen = evaluator.score(candidate, "screen")
        bound = evaluator.score(candidate, "screen", Rivals.of([(0, 0, 1)]))
        bounds += bound.stage == "bound"
        assert bound.step_time_s <= screen.step_time_s and bound.resilience >= screen.resilience
        assert bound.workloads["moe"].packed_s == screen.workloads["moe"].packed_s
    assert bounds


def test_simai_is_told_each_links_delay():
    campaign = parsed(experts(32, two_halls(40_000)))
    [text] = export(
        campaign, named_baseline("fat-tree", campaign).candidate, "simai"
    ).files.values()
    delays_ms = [float(line.split()[3][:-2]) for line in text.splitlines()[2:]]
    assert max(delays_ms) == pytest.approx(0.181, abs=1e-4)
