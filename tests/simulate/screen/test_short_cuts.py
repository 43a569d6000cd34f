"""What is put off, cached, listed again or done in pieces gives what the plain way does."""

import numpy as np
import pytest

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.graph import Graph
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen import stage
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst import jobs, leaves
from fabricsearch.simulate.screen.worst.alike import write_remainder_keys
from fabricsearch.simulate.screen.worst.search import worst_failures
from tests.simulate.elsewhere import Elsewhere
from tests.simulate.test_evaluator import MOE, screened
from validation.screen.cases import campaign_of

UNEVEN_SPINES = Genome((Attached(400, 3, stride=8), Upper(0, 400, uplinks=2, switches=3)))
RING_OF_LEAVES = Genome(
    (Attached(400, 6, dimensions=(Dimension("ring", 400, 22),)), Upper(0, 400, 1, 3))
)
FORWARDING = Genome((Attached(400, 12), Attached(400, 11, stride=12)))
WIRINGS = pytest.mark.parametrize("genome", [UNEVEN_SPINES, RING_OF_LEAVES, FORWARDING])
ROUTINGS = pytest.mark.parametrize("routing", ["ecmp", "spray"])


def campaign_with(routing):
    workload = MOE | {"parallel": {"pp": 4, "ep": 16}}
    limits = {"lossless_classes": 0, "gpu_forwarding": True, "max_nics_per_gpu": 2}
    cluster = {"gpus": 128, "nic_failover": "server"}
    return campaign_of(cluster, workload, routing=routing, limits=limits)


def opened(genome, routing="ecmp"):
    campaign = campaign_with(routing)
    graph = Evaluator(campaign).prepare(genome).wiring.graph
    _, job = screened(campaign, graph)
    screen = Screen(fabric_of(graph, 8, genome is FORWARDING), campaign.cluster)
    return screen, job.on(screen.pace)


def leaf_paces(screen, job, failed):
    failed = np.array(failed, np.int32)
    wanted = dict.fromkeys(job.loads, np.arange(len(failed), dtype=np.int32))
    return np.hstack(list(screen.paces_without(failed, wanted).values()))


@WIRINGS
@ROUTINGS
def test_putting_lone_stages_off_finds_the_same_worst_failure_with_less_work(genome, routing):
    (lazy, job), (eager, same_job) = opened(genome, routing), opened(genome, routing)
    worst = worst_failures(lazy, [job])[0][0]
    assert worst.step_s == worst_failures(eager, [same_job], listed=99)[0][0].step_s
    assert lazy.spent_s < eager.spent_s


@WIRINGS
@pytest.mark.parametrize("listed", [0, 2])
def test_jobs_that_share_loads_and_rounds_have_the_worst_failures_of_each_alone(genome, listed):
    screen, job = opened(genome)
    slower = job.on(lambda load: screen.pace(load) * np.linspace(1.5, 1, load.lanes + 1))
    together = worst_failures(screen, [job, slower, job], listed=listed)
    for one, own in zip([job, slower, job], together, strict=True):
        assert own[0].step_s == worst_failures(screen, [one], listed=listed)[0][0].step_s


@WIRINGS
@pytest.mark.parametrize("listed", [1, 2, 5])
def test_no_runner_up_is_lost_by_putting_lone_stages_off(genome, listed, monkeypatch):
    def runners_up():
        screen, job = opened(genome)
        [found] = worst_failures(screen, [job], listed=listed)
        least_s = jobs.least_close_s(job.healthy_s, found[0].step_s)
        near = [each for each in found if each.step_s >= least_s]
        return jobs.few_unlike(found, listed), near

    lazy = runners_up()
    monkeypatch.setattr(leaves, "_least_listed_s", lambda *_: 0.0)
    assert lazy == runners_up()


@WIRINGS
@ROUTINGS
def test_caches_that_are_always_full_change_no_bit_and_no_count(genome, routing):
    screen, job = opened(genome, routing)
    expected, caches = leaf_paces(screen, job, range(8)), screen.router.engine.caches
    caches.servers["key"] = caches.peaks.peaks["key"] = 0
    try:
        for cache in (caches.plans.whole, caches.plans.changes, caches.peaks.steps):
            cache.arena.used = 1 << 40
        again, job = opened(genome, routing)
        assert (leaf_paces(again, job, range(8)) == expected).all()
    finally:
        for cache in (caches.plans.whole, caches.plans.changes, caches.peaks.steps):
            cache.arena.used = 0
    assert again.spent_s == screen.spent_s


@WIRINGS
def test_failures_leave_the_distances_healthy(genome):
    screen, job = opened(genome)
    healthy = np.array(screen.router.engine.distances.table)
    leaf_paces(screen, job, range(8))
    assert (screen.router.engine.distances.table == healthy).all()


@WIRINGS
@ROUTINGS
def test_neither_order_nor_listing_demands_again_changes_a_bit(genome, routing):
    expected = leaf_paces(*opened(genome, routing), range(8))
    screen, job = opened(genome, routing)
    screen.router.listed_bytes = 1 << 40
    assert (leaf_paces(screen, job, range(7, -1, -1))[::-1] == expected).all()


@WIRINGS
@ROUTINGS
def test_pieces_give_the_same_bits_wherever_they_run(genome, routing, monkeypatch):
    campaign = campaign_with(routing)
    evaluator = Evaluator(campaign)
    whole = evaluator.score(evaluator.prepare(genome), "screen")
    monkeypatch.setattr(stage, "FIRST_S", 0)
    monkeypatch.setattr(stage, "BATCH_S", 3e-4)
    assert Elsewhere.score(campaign, genome, "screen") == whole
    monkeypatch.setattr(stage, "LONG_ROW_S", 0)
    assert Elsewhere.score(campaign, genome, "screen") == whole
    monkeypatch.setattr(stage, "SHARE_S", 2e-5)
    divided = evaluator.score(evaluator.prepare(genome), "screen")
    assert Elsewhere.score(campaign, genome, "screen") == divided
    assert divided.step_time_s == pytest.approx(whole.step_time_s, rel=1e-9)
    assert divided.resilience == pytest.approx(whole.resilience, rel=1e-9)


def test_long_failures_are_announced_with_a_step_that_some_failure_reaches(monkeypatch):
    monkeypatch.setattr(stage, "FIRST_S", 0)
    monkeypatch.setattr(stage, "BATCH_S", 3e-4)
    (screen, job), warnings = opened(RING_OF_LEAVES), []
    [[worst]] = worst_failures(screen, [job], lambda _, __, steps_s: warnings.extend(steps_s()))
    assert job.step_s(screen.pace) < warnings[-1] <= worst.step_s
    assert warnings == sorted(warnings)


def test_switches_that_only_refinement_confuses_are_not_alike():
    hexagon_and_two_triangles = [1, 2, 3, 4, 5, 0, 7, 8, 6, 10, 11, 9]
    rows = [(0, 1)] + [(1, 2 + upper) for upper in range(12)]
    rows += sorted((2 + min(pair), 2 + max(pair)) for pair in enumerate(hexagon_and_two_triangles))
    a, b = np.array(rows, np.int32).T.copy()
    graph = Graph(1, 13, a, b, np.full_like(a, 400), np.ones_like(a))
    screen, keys = (
        Screen(fabric_of(graph, 1, False), campaign_with("ecmp").cluster),
        np.zeros(12, int),
    )
    write_remainder_keys(screen.router.engine, np.arange(1, 13, dtype=np.int32), keys)
    assert len(set(screen.router.cell_of[1:])) == 1
    assert (keys == keys[0]).tolist() == [True] * 6 + [False] * 6
    assert len(set(keys[6:])) == 1
