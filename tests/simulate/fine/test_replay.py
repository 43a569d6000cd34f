from itertools import combinations

import numpy as np
import pytest

from fabricsearch.fabric.graph import graph_of_links
from fabricsearch.simulate.fine import details, lengths, timing
from fabricsearch.simulate.fine.pacing.events import Pacer
from fabricsearch.simulate.fine.replay import events
from fabricsearch.simulate.fine.replay.classes import Classifier
from fabricsearch.simulate.fine.replay.hot_spots import HotSpotFinder
from fabricsearch.simulate.fine.routes import messages
from fabricsearch.simulate.fine.timing import Trial
from validation.fine.at_scale import every_flow, every_flow_s
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.packets import Setting, build_case
from validation.fine.short_cuts import EXPOSED_TOLERANCE, STEP_TOLERANCE, errors, random_case
from validation.fine.twin import twin_s

BLOCKING = "fat-tree:switch:1x400G:4:1"


def experts(gpus, ep, micro_batches, family=BLOCKING, routing="ecmp", **more):
    model = {"layers": 4, "hidden": 4096, "seq_len": 4096, "experts": 2 * ep, "top_k": 2}
    workload = {"model": model, "parallel": {"pp": 4, "ep": ep}, **more}
    workload["global_batch"] = gpus // 4 * micro_batches
    campaign = small_campaign(gpus, workload, 16, routing, gpus_per_server=4)
    return Case(campaign, textbook(family, campaign).graph, shuffle=0)


@pytest.mark.parametrize("seed", range(1000, 1020))
def test_a_replay_of_every_flow_is_the_twin_and_the_lower_bound_holds(seed):
    case = random_case(seed)[1]
    exact_s = twin_s(case)
    assert every_flow_s(case, window=0.0) == pytest.approx(exact_s, rel=1e-8)
    assert Pacer(case.routed.loads(case.seed)).bound_s(case.plan) <= exact_s * (1 + 1e-9)


@pytest.mark.parametrize("seed", range(1000, 1008))
def test_what_earlier_tries_have_sorted_changes_no_later_one(seed, monkeypatch):
    monkeypatch.setattr(messages, "_BATCH_SENDERS", 40)
    job = (case := random_case(seed)[1]).routed
    loads, used = job.loads(case.seed), np.ones(len(job.hashed_hops), np.bool_)
    spots = HotSpotFinder(loads, job.alike).find(np.ones(loads.resources), 0.0, False, 1 << 20)
    kept, fitted = Classifier(job, spots.of_resource, case.seed, used), []
    for most_uses in 1, 30, 300, 1 << 20, 300, 30, 1:
        fresh = Classifier(job, spots.of_resource, case.seed, used).flows(spots.usage, most_uses)
        np.testing.assert_equal(kept.flows(spots.usage, most_uses), fresh)
        fitted.append(fresh is not None)
    assert any(fitted) and not all(fitted)


@pytest.mark.parametrize("tuned", [False, True])
@pytest.mark.parametrize("seed", [25, 94, 133, 159, 267, 279])
def test_the_cases_that_pacing_gets_most_wrong_are_within_tolerance(seed, tuned):
    step, exposed = errors(random_case(seed, tuned=tuned)[1])
    assert abs(step) < STEP_TOLERANCE
    assert abs(exposed) < EXPOSED_TOLERANCE


@pytest.mark.parametrize("detail", [*details.FOLLOWED, *details.UNCOUPLED, details.LAST_RESORT])
def test_every_detail_removes_most_of_what_pacing_adds(detail):
    case = random_case(159, tuned=False)[1]
    trial = Trial(case.lengths, case.routed, case.seed)
    paced_s, replayed_s = (
        trial.paced_s(),
        trial.replayed_s([details.Choice(detail._replace(most_work=1e9), 0)]),
    )
    exact_s = every_flow_s(case)
    assert paced_s > 1.02 * exact_s
    assert abs(replayed_s - exact_s) < (paced_s - exact_s) / 4


def test_a_sample_of_an_all_to_alls_messages_is_nearly_as_good(monkeypatch):
    monkeypatch.setattr(details, "CLOSELY", (details.CLOSELY[0]._replace(most_work=1e8),))
    case = experts(128, 32, 4)
    whole = case.timing()
    monkeypatch.setattr(messages, "SAMPLED_MESSAGES", 1)
    sampled = case.timing()
    assert sampled.work < whole.work
    assert abs(sampled.replayed_s - whole.replayed_s) < (whole.paced_s - whole.replayed_s) / 4


def test_a_sample_that_misses_the_only_hot_link_still_ends_the_step(monkeypatch):
    # A leaf for each GPU, in a mesh. Links between expert groups are thin, and so is one within.
    model = {"layers": 2, "hidden": 4096, "seq_len": 4096, "experts": 32, "top_k": 8}
    workload = {"model": model, "parallel": {"ep": 32}, "global_batch": 128}
    links = [(gpu, 64 + gpu, 400) for gpu in range(64)]
    for a, b in combinations(range(64, 128), 2):
        links.append((a, b, 1 if a // 32 != b // 32 or (a, b) == (64, 66) else 400))
    graph = graph_of_links(64, *np.transpose(links))
    case = Case(small_campaign(64, workload, 64, gpus_per_server=1), graph)
    monkeypatch.setattr(timing, "CLOSE_STEP", -1.0)
    whole_s = case.fine_s()
    monkeypatch.setattr(messages, "SAMPLED_MESSAGES", 1)
    assert case.fine_s() == pytest.approx(whole_s, rel=STEP_TOLERANCE)


def test_stand_in_flows_are_replayed_with_the_loads_that_they_were_paced_with(monkeypatch):
    monkeypatch.setattr("fabricsearch.simulate.fine.routes.stand_ins.HASHED_FLOWS", 1)
    case = experts(64, 16, 4, flows_per_pair=64)
    assert any(len(batch.sprayed.usage) for batch in case.routed.batches())
    bound_s = Pacer(case.routed.loads(case.seed)).bound_s(case.plan)
    paced_s, replayed_s, work = case.timing()
    assert work > 0
    assert bound_s <= replayed_s == pytest.approx(paced_s, rel=0.1)


def test_a_step_is_still_replayed_when_no_detail_is_within_its_work(monkeypatch):
    case = experts(64, 16, 4)
    usual = case.timing()
    for name in ("CLOSELY", "FOLLOWED", "UNCOUPLED"):
        monkeypatch.setattr(details, name, (getattr(details, name)[-1]._replace(most_work=1),))
    monkeypatch.setattr(details, "LAST_RESORT", details.LAST_RESORT._replace(most_work=1))
    least = case.timing()
    assert 0 < least.work < usual.work
    assert (
        Pacer(case.routed.loads(case.seed)).bound_s(case.plan) <= least.replayed_s < least.paced_s
    )


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
@pytest.mark.parametrize("micro_batches", [200, 203])
def test_a_long_step_follows_from_two_short_ones(micro_batches, routing, monkeypatch):
    monkeypatch.setattr(lengths, "MOST_TASKS", 1)
    case = experts(64, 16, micro_batches, routing=routing, ep_overlap=0.7)
    loads, cut = case.routed.loads(case.seed), case.lengths
    assert len(cut.halvings[0].plan.size) < len(case.plan.size) / 5
    assert np.all(np.diff([length.least_s for length in cut.halvings]) < 0)
    whole_s = Pacer(loads).pace(case.plan, case.least_s).step_s
    assert Trial(cut, case.routed, case.seed).paced_s() == pytest.approx(
        whole_s, rel=STEP_TOLERANCE
    )


def test_links_with_equal_loads_are_not_pooled_if_their_flows_go_on_to_unlike_ones():
    """Pooled by loads alone, this dragonfly comes out 2.6% too fast."""
    case = build_case(Setting("fair", 1, 256, "MoE step", "dragonfly"), None)
    assert case.fine_s() == pytest.approx(every_flow_s(case), rel=0.001)


@pytest.mark.parametrize("shuffle", [None, 0])
def test_a_long_ring_run_in_bunches_takes_as_long_as_step_by_step(shuffle):
    model = {"layers": 8, "hidden": 4096, "seq_len": 4096}
    workload = {"model": model, "parallel": {"tp": 2, "pp": 2}, "global_batch": 512}
    campaign = small_campaign(512, workload, 32, gpus_per_server=2)
    case = Case(campaign, textbook(BLOCKING, campaign).graph, shuffle)
    flows, sender_bytes = every_flow(case), case.routed.transfers.sender_bytes
    bunched, exact = (events.replay(case.plan, flows, sender_bytes, 0.01, by) for by in (0.3, 0.0))
    assert bunched.starts < exact.starts / 2
    assert bunched.step_s == pytest.approx(exact.step_s, rel=0.002)
