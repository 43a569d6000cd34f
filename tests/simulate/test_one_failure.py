"""A failure has one model: scores, outages and cable lists agree on what it does."""

from itertools import combinations

import numpy as np
import pytest

from fabricsearch.decision.downtime import downtime
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.reach import EXACT_LOSSES
from fabricsearch.report.trials import Trials
from fabricsearch.simulate.damage import with_links_down
from fabricsearch.simulate.result import Rivals
from tests.fabric.campaigns import cable_list
from tests.open_bugs import open_bug
from tests.simulate.failure_cases import PACKED, plain, random_trials, trials_of
from tests.simulate.test_outages import SWAP, planes
from tests.simulate.test_tenants import DENSE, MOE, mix
from validation.fine.cases import small_campaign
from validation.screen.cases import random_case

FAILS_OVER = {"failures": {"port_failover": True}}
NEAR = plain("near", 1e-6, "0-15", "16-31", 1e9)


@pytest.mark.parametrize("seed", range(40))
def test_a_switch_cuts_off_as_many_gpus_in_an_outage_as_in_the_scores(seed):
    trials = random_trials(seed)
    scored = trials.evaluator.outages(trials.candidate).reach.gpus_cut_off
    tried = np.array([trials.outage([name]).gpus_cut_off for name in trials.names[64:]])
    assert ((tried > 0) == (scored > 0)).all()
    assert sorted(tried)[-EXACT_LOSSES:] == sorted(scored)[-EXACT_LOSSES:]


@pytest.mark.parametrize("seed", [*range(20), 51, 93])
def test_so_does_a_switch_of_an_irregular_wiring(seed):
    campaign, graph = random_case(seed)
    trials = Trials(campaign, CableList(cable_list(graph)))
    scored = trials.evaluator.outages(trials.candidate).reach.gpus_cut_off
    tried = np.array([trials.outage([name]).gpus_cut_off for name in trials.names[graph.gpus :]])
    assert ((tried > 0) == (scored > 0)).all() and tried.max() == scored.max()


@pytest.mark.parametrize("seed", range(0, 40, 2))
def test_the_gpus_that_an_outage_spares_keep_a_pair_of_ports(seed):
    trials = random_trials(seed, nic_failover="port", port_pairing="position")
    outages, dice = trials.evaluator.outages(trials.candidate), np.random.default_rng(seed)
    for share in 0.01, 0.03, 0.1:
        damaged = with_links_down(trials.candidate.wiring.graph, share, dice)
        lost = {gpu for a, b in outages.of(damaged).cut_off for gpu in range(a, b + 1)}
        leaf = outages.screen(damaged).fabric.ports.leaf
        has = leaf[[gpu for gpu in range(64) if gpu not in lost]] >= 0
        assert (has @ has.T).all()


def two_leaves_a_rack():
    rows = [(f"gpu{g}", f"leaf{g // 16}{side}", 1) for g in range(64) for side in "ab"]
    return rows + [(f"leaf{n}{s}", f"spine{m}", 4) for n in range(4) for s in "ab" for m in (0, 1)]


@pytest.mark.parametrize(("pairing", "cut_off"), [("position", 16), ("best", 0)])
def test_two_racks_that_keep_unlike_positions_are_parted(pairing, cut_off):
    cluster = PACKED | {"port_pairing": pairing}
    trials = trials_of(two_leaves_a_rack(), SWAP, cluster=cluster, **FAILS_OVER)
    counts = [trials.outage(["leaf0a", f"leaf3{side}"]).gpus_cut_off for side in "ab"]
    assert sorted(counts) == [0, cut_off]


@pytest.mark.parametrize("seed", range(0, 24, 2))
def test_the_worst_pair_cuts_off_as_many_as_any(seed):
    trials = random_trials(seed, nic_failover="port", port_pairing="position")
    every = [trials.outage(pair).gpus_cut_off for pair in combinations(trials.names[64:], 2)]
    assert max((each.gpus_cut_off for each in trials.worst_pairs().worst), default=0) == max(every)


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize("plane", range(4))
def test_a_port_that_both_ends_have_lost_passes_its_share_to_the_next(plane, stage):
    trials = planes(4, NEAR, **FAILS_OVER)
    scored = trials.evaluator.score(trials.candidate, stage).failure_slowdown
    for down in f"leaf{plane}-0", f"link:gpu0/leaf{plane}-0":
        assert trials.outage([down], stage).slowdown == pytest.approx(scored, rel=2e-3)
    assert scored == pytest.approx(2, rel=2e-3)


@pytest.mark.parametrize("pairing", ["position", "best"])
@pytest.mark.parametrize("down", ["spine0-*", "spine1-*"])
def test_without_failover_a_job_restarts_if_it_sends_across_a_parted_plane(down, pairing):
    experts = MOE | {"gpus": 64, "parallel": {"ep": 64}, "model": MOE["model"] | {"experts": 64}}
    jobs, cluster = (
        (SWAP, NEAR, MOE, experts | {"name": "wide"}),
        PACKED | {"port_pairing": pairing},
    )
    for fails_over in False, True:
        trials = planes(2, *jobs, cluster=cluster, failures={"port_failover": fails_over})
        found = trials.outage([down]).workloads
        assert all(job.step_s for job in found.values())
        restarted = [name for name, job in found.items() if job.must_restart]
        assert restarted == ["swap", "wide"] * (not fails_over)


def test_a_leaf_that_loses_its_uplinks_stops_a_job_where_ports_share_spines():
    cables = [f"link:leaf0a/spine{spine}" for spine in (0, 1)] * 4
    [job] = trials_of(two_leaves_a_rack(), SWAP).outage(cables).workloads.values()
    assert job.step_s and job.must_restart


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize("failover", ["port", "server"])
def test_a_job_in_one_server_needs_its_gpus_but_no_link(failover, stage):
    small, cluster = DENSE | {"gpus": 8}, PACKED | {"nic_failover": failover}
    far = plain("far", 0.1, "0-7", "8-15", 1e9)
    trials = planes(2, small, far, mix("dense", "far", "dense"), cluster=cluster)
    for down, cut_off in ("rack:*", 8), ("gpu3", 8), ("links:100%", 0), ("leaf*-0", 0):
        job = trials.outage([down], stage).workloads["dense"]
        assert (job.gpus_cut_off, job.must_restart) == (cut_off, bool(cut_off))
        assert job.step_s == (None if cut_off else job.healthy_s)
    found = trials.outage(["gpu3"], stage).workloads
    assert [name for name, job in found.items() if job.step_s] == ["mix: far", "mix: dense (2)"]
    found = trials.outage([f"link:gpu{g}/leaf{p}-0" for g in range(8) for p in (0, 1)], stage)
    assert found.workloads["mix: dense"].step_s and found.workloads["mix: far"].step_s


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize("failover", ["port", "server"])
def test_copies_that_keep_to_their_leaves_need_no_spine(failover, stage):
    copies, cluster = DENSE | {"gpus": 64, "copies": 2}, PACKED | {"nic_failover": failover}
    trials = planes(2, copies, cluster=cluster)
    [job] = trials.outage(["spine*"], stage).workloads.values()
    assert job.step_s == pytest.approx(job.healthy_s) and not job.must_restart
    assert trials.outage(["leaf*-1"]).workloads["dense"].gpus_cut_off == 32


@pytest.mark.parametrize("stage", ["fine", "final"])
def test_a_tenant_whose_neighbour_is_cut_off_is_simulated_without_it(stage):
    """The first two share a trunk, and the third takes a server of each leaf that it loses."""
    rows = [(f"gpu{g}", f"leaf{g // 8 % 2}", 1) for g in range(64)] + [("leaf0", "leaf1", 1)]
    jobs = [
        plain(name, s, "0-7", "8-15", 1e8) for name, s in zip("abc", (1, 0.2, 0.01), strict=True)
    ]
    trials = trials_of(rows, *jobs, mix("a", "b", "c"))
    two = trials_of(rows, *jobs, mix("a", "b"))
    found, expected = (own.outage(["gpu32"], stage).workloads for own in (trials, two))
    assert not found["mix: c"].step_s
    for name in "mix: a", "mix: b":
        least_s = max(expected[name].step_s, found[name].healthy_s)
        assert found[name].step_s == pytest.approx(least_s, rel=1e-6)


def test_the_year_s_stops_count_each_trunk_whose_outage_takes_a_restart():
    rows = [(f"gpu{g}", f"leaf{p}-{g // 32}", 1) for g in range(64) for p in (0, 1)]
    rows += [(f"leaf{p}-0", f"leaf{p}-1", 1) for p in (0, 1)]
    rates = {"link_per_year": 1, "optic_per_year": 0, "switch_per_year": 0}
    trials = trials_of(rows, SWAP, failures=rates)
    stops = sum(trials.outage([f"link:{a}/{b}"]).workloads["swap"].must_restart for a, b, _ in rows)
    result = trials.evaluator.score(trials.candidate, "screen")
    assert downtime(result, trials.campaign).stops == pytest.approx(stops)


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize("whole", [4, 1])
def test_a_switch_that_is_a_whole_plane_costs_the_same_in_an_outage(whole, stage):
    """Each other plane has two leaves, and the loss of one of those doubles the step."""
    rows = [
        (f"gpu{g}", f"leaf{p}-{g // 32 * (p >= whole)}", 1) for g in range(64) for p in range(4)
    ]
    rows += [(f"leaf{p}-0", f"leaf{p}-1", 32) for p in range(whole, 4)]
    trials = trials_of(rows, SWAP, **FAILS_OVER)
    scored = trials.evaluator.score(trials.candidate, stage)
    outages = [trials.outage([name], stage).slowdown for name in ("leaf0-0", "leaf3-0")]
    assert max(outages) == pytest.approx(scored.failure_slowdown, rel=2e-3)
    assert outages == pytest.approx([4 / 3, 4 / 3 if whole == 4 else 2], rel=2e-3)


def test_a_bound_of_whole_planes_is_sound():
    rows = [(f"gpu{g}", f"leaf{p}", 1) for g in range(64) for p in range(4)]
    trials = trials_of(rows, SWAP, **FAILS_OVER)
    screen = trials.evaluator.score(trials.candidate, "screen")
    for resilience in 0.9 * screen.resilience, 1:
        rivals = Rivals.of([(0, screen.step_time_s * 0.999, resilience)])
        found = trials.evaluator.score(trials.candidate, "screen", rivals)
        assert found.resilience >= screen.resilience


@pytest.mark.parametrize(
    "pairing",
    ["best", pytest.param("position", marks=open_bug("shared-spines-leave-the-ports-order-open"))],
)
def test_the_outage_of_a_shared_spine_is_the_cable_list_without_it(pairing):
    """Each word has a leaf's cables to the four spines."""
    rows = [f"gpu{g},leaf{p}-{g // 12},200,1" for g in range(48) for p in (0, 1)]
    for p, words in enumerate(["2420 4411 1102 4201", "1411 4141 1241 2440"]):
        for leaf, word in enumerate(words.split()):
            rows += [f"leaf{p}-{leaf},spine{at},200,{n}" for at, n in enumerate(word) if n != "0"]
    job = {"model": {"layers": 12, "hidden": 1024, "seq_len": 512}, "parallel": {"pp": 2}}
    job |= {"gpus": 44, "global_batch": 88}
    campaign = small_campaign(48, job, 128, "spray", gpus_per_server=4, port_pairing=pairing)
    whole, listed = (
        Trials(campaign, CableList("\n".join(["a,b,gbps,quantity", *own])))
        for own in (rows, [row for row in rows if "spine1" not in row])
    )
    step_s = listed.evaluator.score(listed.candidate, "screen").workloads["job"].packed_s
    assert whole.outage(["spine1"]).workloads["job"].step_s == pytest.approx(step_s, rel=0.02)


@open_bug("the-failure-table-is-harsher-than-the-outage")
@pytest.mark.parametrize("seed", [52, 12])
def test_the_screen_s_worst_switch_is_no_harsher_than_its_outage(seed):
    campaign, graph = random_case(seed)
    trials = Trials(campaign, CableList(cable_list(graph)))
    slowdown = max(trials.outage([name]).slowdown for name in trials.names[graph.gpus :])
    scored = trials.evaluator.score(trials.candidate, "screen").failure_slowdown
    assert scored == pytest.approx(slowdown, rel=0.02)
