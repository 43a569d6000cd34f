from functools import partial
from itertools import product

import numpy as np
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.graph import graph_of_links
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.routes import balancing, easing
from fabricsearch.simulate.fine.routes.balancing import Demand, balance
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.evenness import is_even, like_links
from fabricsearch.simulate.fine.routes.loads import RoutedJob, Transfers
from fabricsearch.simulate.fine.routes.paths import shortest_paths
from fabricsearch.simulate.fine.routes.resources import RoutedFabric
from fabricsearch.simulate.fine.routes.tally import sprayed_loads
from fabricsearch.simulate.fine.stage import Part, PlacedJob, Recheck
from fabricsearch.simulate.routing.keys import firsts_of
from fabricsearch.simulate.routing.network import NONE, switch_network
from validation.attack.campaigns import TEAMS
from validation.fine import best_split
from validation.fine.best_split import Sprayed
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.short_cuts import random_case


def surplus(paths, on_links):
    """What each node sends beyond what it gets."""
    first, head, _ = paths.links
    nodes = len(first) - 1
    tail = np.arange(nodes).repeat(np.diff(first))
    return np.bincount(tail, on_links, nodes) - np.bincount(head, on_links, nodes)


@pytest.mark.parametrize("seed", range(48))
def test_the_split_is_within_a_percent_of_the_linear_programme_s(seed):
    case = Sprayed(seed, fails=seed % 2)
    usual, balanced, least = case.usual(), case.balanced(), case.least_time()
    assert least * (1 - 1e-9) <= balanced.max() <= min(1.01 * least, usual.max() * (1 + 1e-9))
    assert surplus(case.paths, balanced) == pytest.approx(surplus(case.paths, usual), abs=1e-9)
    assert balanced.sum() == pytest.approx(usual.sum())


@pytest.mark.parametrize("seed", range(48))
def test_no_split_beats_the_usual_one_on_a_fabric_that_counts_as_even(seed):
    case = Sprayed(seed, is_intact=seed % 4 > 0, fails=seed % 2)
    if is_even(case.paths, case.failed):
        assert case.usual().max() == pytest.approx(case.least_time())
    else:
        assert seed % 4 != 2 or seed % 3 == 2, "an intact Clos network is even"


@pytest.mark.parametrize("shuffle", [None, 0])
def test_a_thin_even_fabric_takes_no_sweep(shuffle):
    model = {"layers": 4, "hidden": 4096, "seq_len": 4096, "experts": 32, "top_k": 2}
    workload = {"model": model, "parallel": {"pp": 4, "ep": 16}, "global_batch": 256}
    campaign = small_campaign(256, workload, 16, "spray")
    case = Case(campaign, textbook("fat-tree:switch:1x400G:4:1", campaign).graph, shuffle)
    assert case.routed.adapted == ({}, 0)
    assert vars(case.fabric)["is_even"]


def stages_s(trunks, *sent, gpus_s=0.0):
    """Two stages' times alone and at once, on leaves with those trunks to two spines.

    A cable takes a second for a message, and each stage's own GPUs need `gpus_s`.
    """
    leaves = len(trunks)
    cables = [(leaf, leaves + leaf, 400) for leaf in range(leaves)]
    for leaf, spine in product(range(leaves), range(2)):
        cables += [(leaves + leaf, 2 * leaves + spine, 400)] * trunks[leaf][spine]
    network = switch_network(graph_of_links(leaves, *np.transpose(cables)), False)
    paths, first = shortest_paths(network, weighs=True), firsts_of(np.array([*map(len, sent)]))
    source, target = np.array([pair for own in sent for pair in own], np.int32).T.copy()
    bundles = Bundles(first, source, target, np.ones_like(source), np.ones(len(source)))
    links = np.arange(len(paths.links.head), dtype=np.int32)
    own_s = np.hstack([np.zeros((2, len(links))), gpus_s * np.eye(2)])
    demand = Demand(bundles, np.ones(2), links[None], np.ones(len(links)), links, own_s)
    found = balance(paths, like_links(paths, NONE), demand).messages
    found = found or sprayed_loads(paths, links[None], bundles)[0]
    alone = [own.max() for own in np.split(found.usage, found.first[1:2])]
    return *alone, np.bincount(found.resource, found.usage).max()


def test_a_stage_makes_way_for_another_as_far_as_its_gpus_hold_it_up_anyway():
    """Both leave leaf 0, and the first can only take spine 0. An even split of the second's
    message would put 3/4 on each cable to that."""
    times_s = stages_s([(2, 2), (2, 0), (4, 4)], [(0, 1)], [(0, 2)], gpus_s=1 / 2)
    assert times_s == pytest.approx((1 / 2, 1 / 2, 1 / 2), rel=0.005)


def test_no_stage_is_slowed_alone_where_that_would_end_both_no_sooner():
    times_s = stages_s([(2, 2), (1, 0), (4, 4)], [(0, 1)], [(0, 2)])
    assert times_s == pytest.approx((1, 1 / 4, 1))


def test_a_stage_is_balanced_although_another_is_slower():
    """The second's four receivers would each ask for a split of 4:1, which takes 4/5."""
    trunks, spread = [(1, 0), (1, 0), (4, 4), *[(4, 1)] * 4], [(2, leaf) for leaf in range(3, 7)]
    assert stages_s(trunks, [(0, 1)], spread) == pytest.approx((1, 1 / 2, 1), rel=1e-3)


@pytest.mark.parametrize("seed", [94, 267, 1008, 1017, 1087, 1094, 1107])
def test_each_adapted_transfer_of_a_job_still_takes_its_bytes_from_leaf_to_leaf(seed):
    case = random_case(seed)[1]
    job, of_link = case.routed, case.fabric.resource_of_link[0]
    adapted, job.adapted = job.adapted, job.adapted._replace(sprayed={})
    assert adapted.sprayed
    for [routed] in (job._sprayed([batch]) for batch in job.transfers.batches):
        own, usual = routed.batch.transfers, routed.sprayed
        for place in range(len(own)):
            moved = []
            for first, resource, messages in usual, adapted.replace(usual, own):
                at = slice(*first[place : place + 2])
                loads = np.bincount(resource[at], messages[at], len(case.fabric.bytes_per_s))
                moved.append(surplus(case.fabric.paths, loads[of_link]))
            assert moved[0] == pytest.approx(moved[1], abs=1e-6)


@pytest.mark.parametrize("seed", range(24))
def test_sheaves_of_like_links_get_the_loads_that_the_links_get_one_by_one(seed, monkeypatch):
    monkeypatch.setattr(balancing, "_MOST_SWEEPS", balancing._FEWEST_SWEEPS)
    case = Sprayed(seed, is_intact=seed % 4 == 0, fails=seed % 2)
    in_sheaves = case.balanced()
    monkeypatch.setattr(best_split, "like_links", partial(like_links, apart=True))
    assert in_sheaves == pytest.approx(case.balanced(), rel=1e-6, abs=1e-9)


@pytest.mark.parametrize("kept", [0, 40])
@pytest.mark.parametrize("seed", range(6))
def test_steps_that_are_listed_again_for_each_sweep_give_the_same_bits(seed, kept, monkeypatch):
    usual = (case := Sprayed(seed)).balanced()
    monkeypatch.setattr(easing, "_KEPT_STEPS", kept)
    assert (case.balanced() == usual).all()


def test_long_balancing_shows_that_it_is_getting_on_and_has_the_same_bits(monkeypatch):
    """An evaluator that shows no progress for a minute counts as hung."""
    case, marks = random_case(1087)[1], []
    usual = RoutedJob(case.fabric, Transfers(case.job), lambda: marks.append(None)).adapted
    assert not marks
    monkeypatch.setattr(balancing, "_TAKEN_AT_ONCE", 0)
    marked = RoutedJob(case.fabric, Transfers(case.job), lambda: marks.append(None)).adapted
    assert len(marks) >= 16
    np.testing.assert_equal(marked, usual)


def test_a_run_keeps_the_usual_split_if_its_step_is_then_shorter(monkeypatch):
    """Here each stage's all-reduce is no slower alone, but is crowded where a few stages meet."""
    evaluator = Evaluator(load_campaign(TEAMS / "02-llama-spray.yaml"))
    design = Genome((Attached(400, 28, stride=4), Upper(0, 400, uplinks=8, switches=10, planes=4)))

    def steps_s():
        site = evaluator.site(evaluator.rebuild(design), Recheck)
        jobs = PlacedJob(0), PlacedJob(0, "scattered")
        return [site.run(Part(NONE, job, 0)).step_s for job in jobs]

    packed_s, scattered_s = steps_s()
    monkeypatch.setattr(RoutedFabric, "is_even", True)
    usual_packed_s, usual_scattered_s = steps_s()
    assert packed_s == usual_packed_s
    assert scattered_s < usual_scattered_s
