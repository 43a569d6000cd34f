"""Tenants are simulated together: over their neighbours' whole steps, on their own servers."""

import random

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.decision.downtime import downtime
from fabricsearch.simulate.damage import with_switches_down
from fabricsearch.simulate.fine import tenants
from fabricsearch.simulate.workload.drained import drained_placement, missing_hosts
from fabricsearch.simulate.workload.traffic import placement
from tests.open_bugs import open_bug
from tests.simulate.failure_cases import plain, random_job, trials_of
from tests.simulate.test_tenants import DENSE, mix, read
from validation.screen.tenants import slowdowns

TRUNK = [(f"gpu{g}", f"leaf{g // 8 % 2}", 1) for g in range(64)] + [("leaf0", "leaf1", 1)]
"""Servers take two leaves in turn, which one link of 12.5 GB/s joins."""


def scores(trials, stage):
    return trials.evaluator.score(trials.candidate, stage)


def steps_on_one_link_s(jobs):
    """Each job computes, and then sends for so long if alone. Those that send share the link.

    A job's mean step is over its steps until one ends after every other job's first.
    """
    now_s, ends, left = 0.0, [[] for _ in jobs], [[False, compute_s] for compute_s, _ in jobs]
    while not all(ends) or min(own[-1] for own in ends) < max(own[0] for own in ends):
        rates = [1 / sum(sends for sends, _ in left) if sends else 1 for sends, _ in left]
        now_s += (passed_s := min(own[1] / rate for own, rate in zip(left, rates, strict=True)))
        for job, own, rate, ended in zip(jobs, left, rates, ends, strict=True):
            own[1] -= passed_s * rate
            if own[1] < 1e-12:
                ended += [now_s] * own[0]
                own[:] = not own[0], job[not own[0]]
    last_s = 0.998 * max(own[0] for own in ends)
    return [next(s / n for n, s in enumerate(own, 1) if s >= last_s) for own in ends]


def on_the_trunk(jobs):
    own = [plain(f"j{n}", c, "0-7", "8-15", s * 12.5e9 / 8) for n, (c, s) in enumerate(jobs)]
    return trials_of(TRUNK, *own, mix(*(job["name"] for job in own)))


@pytest.mark.parametrize("stage", ["fine", "final"])
@pytest.mark.parametrize("seed", range(8))
def test_a_tenant_meets_its_neighbours_traffic_over_their_whole_steps(seed, stage):
    dice = random.Random(seed)
    jobs = [(dice.uniform(0.3, 0.7), 0.1 * 4**n * dice.uniform(1, 2)) for n in range(3 - seed % 2)]
    jobs[-1] = jobs[-1][0], dice.uniform(2, 4)
    found = scores(on_the_trunk(jobs), stage).workloads
    steps_s = [found[f"mix: j{n}"].packed_s for n in range(len(jobs))]
    assert steps_s == pytest.approx(steps_on_one_link_s(jobs), rel=0.01)


def test_a_tenant_that_cannot_run_for_so_long_still_meets_the_end_of_a_neighbour_s_step(
    monkeypatch,
):
    jobs = [(0.01, 0.01), (4, 4)]
    monkeypatch.setattr(tenants, "MOST_TASKS", 200)
    step_s = scores(on_the_trunk(jobs), "fine").workloads["mix: j0"].packed_s
    assert step_s == pytest.approx(steps_on_one_link_s(jobs)[0], rel=0.03) and step_s > 0.024


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize("seed", range(4))
def test_tenants_that_share_no_link_equal_each_one_alone(seed, stage):
    dice = random.Random(seed)
    rows = [(f"gpu{g}", f"leaf{g // 32}", 1) for g in range(64)] + [("leaf0", "leaf1", 1)]
    jobs = [random_job(dice, name, 32) for name in "ab"]
    trials = trials_of(rows, *jobs, mix("a", "b"), routing=dice.choice(["spray", "ecmp"]))
    found = scores(trials, stage).workloads
    assert [found[f"mix: {name}"].slowdown for name in "ab"] == pytest.approx([1, 1], rel=2e-3)


@pytest.mark.parametrize("seed", range(20))
def test_equal_tenants_are_placed_as_unequal_ones_are(seed):
    dice = random.Random(seed)
    cluster = dice.choice([{"gpus": 72 * 12, "gpu": "gb200"}, {"gpus": 512, "gpu": "h100"}])
    gpus, count = dice.choice([12, 36, 64, 72, 100, 128]), dice.randint(2, 4)
    job = DENSE | {"gpus": gpus, "parallel": {"tp": 4}, "global_batch": gpus}
    jobs = job, job | {"name": "other", "deepep_flows": 63}

    def placed(*members):
        campaign = read(*jobs, mix(*members), cluster=cluster)
        own, missing = campaign.cluster, missing_hosts(campaign.cluster, seed)
        tenants = jobs_of(campaign)[2:]
        packed = [gpu for each in tenants for gpu in placement(each, own)[: each.gpus]]
        return packed, [gpu for each in tenants for gpu in drained_placement(each, own, missing)]

    assert placed(*["dense"] * count) == placed(*(["dense", "other"] * 2)[:count])


def test_nine_tenants_are_refused_eight_racks_unless_the_campaign_is_stored():
    job, cluster = DENSE | {"gpus": 64}, {"gpus": 72 * 8, "gpu": "gb200"}
    with pytest.raises(InputError, match="need 9 servers, and the cluster has 8"):
        read(job, mix(*["dense"] * 9), cluster=cluster)
    stored = read(job, mix(*["dense"] * 8), cluster=cluster).model_dump(mode="json")
    stored["workloads"][1]["together"].append("dense")
    [_, tenant] = jobs_of(Campaign.model_validate(stored))
    assert (tenant.gpus, tenant.copies) == (576, 9)


@pytest.mark.parametrize("seed", range(6))
def test_the_year_s_stops_count_every_tenant(seed):
    """Every GPU has one link, so each failure of a busy one's stops some job."""
    dice = random.Random(seed)
    jobs = [random_job(dice, name, 16) | {"weight": 1e-6} for name in "abc"]
    members, rates = dice.choices("abc", k=dice.randint(2, 4)), {"link_per_year": 0.5}
    rates |= {"optic_per_year": 0, "switch_per_year": 0}
    trials = trials_of(TRUNK, *jobs, mix(*members), failures=rates)
    found = downtime(scores(trials, "screen"), trials.campaign)
    assert found.stops == pytest.approx(0.5 * 65 * len(members) / 4, rel=1e-4)


@open_bug("screen-misjudges-tenants")
def test_the_screen_is_near_the_final_slowdown_of_scattered_tenants():
    screen, final = zip(*slowdowns(20), strict=True)
    assert screen == pytest.approx(final, rel=0.15)


@pytest.mark.parametrize("layouts", [[{"tp": 8, "pp": 4}, {"tp": 4}], [{"tp": 8}, {"tp": 4}]])
def test_equal_tenants_that_list_layouts_keep_their_size_in_a_phase_that_holds_them(layouts):
    job = DENSE | {"gpus": 32, "parallel": layouts, "global_batch": 64}
    cluster = {"gpus": 128, "phases": [{"gpus": 64}, {"gpus": 128, "months": 12}]}
    first, _ = phase_campaigns(read(job, mix("dense", "dense"), cluster=cluster))
    assert [each.gpus for each in jobs_of(first)] == [32, 32, 32]


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize(("second", "name"), [("b", "mix: b"), ("a", "mix: a (2)")])
def test_two_equal_tenants_each_have_their_own_step(second, name, stage):
    """The first is under one leaf, and the second crosses the trunk."""
    steps = scores(on_two_leaves("a", second), stage).workloads
    assert steps["mix: a"].packed_s < 0.99 * steps[name].packed_s
    assert steps["mix: a"].packed_s == pytest.approx(steps["a"].packed_s)
    unequal = scores(on_two_leaves("a", "c"), stage).workloads
    assert steps["mix"].packed_s == pytest.approx(unequal["mix"].packed_s)


def test_an_outage_stops_only_the_one_of_two_equal_tenants_that_it_cuts_off():
    trials = on_two_leaves("a", "b")
    outages = trials.evaluator.outages(trials.candidate)
    graph = outages.wiring.graph
    down = (outages.of(with_switches_down(graph, [graph.gpus + leaf])) for leaf in (0, 1))
    runs = {tuple(bool(one.workloads[f"mix: {n}"].step_s) for n in "ab") for one in down}
    assert runs == {(False, False), (True, False)}


def on_two_leaves(*members):
    """Job `c` differs from the others only in a field that a dense model does not use."""
    links = [(f"gpu{g}", f"leaf{int(g >= 24)}", 1) for g in range(64)] + [("leaf0", "leaf1", 1)]
    jobs = [DENSE | {"name": n, "gpus": 16, "parallel": {}, "global_batch": 16} for n in "abc"]
    return trials_of(links, *jobs[:2], jobs[2] | {"deepep_flows": 63}, mix(*members))
