import numpy as np
import pytest

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.routing.network import network_of_edges
from fabricsearch.simulate.screen import held, leaves, outage
from fabricsearch.simulate.screen.failures import worst_failures
from fabricsearch.simulate.screen.jobs import Load
from fabricsearch.simulate.screen.stages import Stages
from fabricsearch.simulate.screen.symmetry import joined_in_cells
from tests.simulate.test_evaluator import MOE, screened
from validation.screen.cases import campaign_of

UNEVEN_SPINES = Genome((Attached(400, 3, stride=8), Upper(0, 400, uplinks=2, switches=3)))
RING_OF_LEAVES = Genome(
    (Attached(400, 6, dimensions=(Dimension("ring", 400, 22),)), Upper(0, 400, 1, 3))
)
WIRINGS = pytest.mark.parametrize("genome", [UNEVEN_SPINES, RING_OF_LEAVES])


def opened(genome, routing="ecmp"):
    workload = MOE | {"parallel": {"pp": 4, "ep": 16}}
    campaign = campaign_of({"gpus": 128}, workload, routing=routing, limits={"lossless_classes": 8})
    screen, job = screened(campaign, Evaluator(campaign).prepare(genome).wiring.graph)
    return screen, job.on(screen.pace)


def leaf_paces(screen, job, failed):
    failed = np.array(failed, np.int32)
    wanted = dict.fromkeys(job.loads, np.arange(len(failed), dtype=np.int32))
    return np.hstack(list(screen.paces_without(failed, wanted).values()))


@WIRINGS
@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_putting_lone_stages_off_finds_the_same_worst_failure_with_less_work(genome, routing):
    (lazy, job), (eager, same_job) = opened(genome, routing), opened(genome, routing)
    worst = worst_failures(lazy, [job])[0][0]
    assert worst.step_s == worst_failures(eager, [same_job], runners_up=True)[0][0].step_s
    assert sum(lazy.work_s.values()) < sum(eager.work_s.values())


@WIRINGS
@pytest.mark.parametrize("listed", [1, 2, 5])
def test_no_runner_up_is_lost_by_putting_lone_stages_off(genome, listed, monkeypatch):
    def runners_up():
        screen, job = opened(genome)
        [found] = worst_failures(screen, [job], runners_up=True)
        near = [each for each in found if each.step_s >= found[0].step_s * (1 - leaves.NEAR)]
        return leaves.few_unlike(found), near

    monkeypatch.setattr(leaves, "_MOST_LISTED", listed)
    lazy = runners_up()
    monkeypatch.setattr(leaves, "_least_runner_up_s", lambda _: 0.0)
    assert lazy == runners_up()


@WIRINGS
def test_a_full_cache_of_plans_changes_no_bit(genome):
    screen, job = opened(genome)
    expected = leaf_paces(*opened(genome), range(8))
    for leaf in range(8):
        held.opened(screen._bench)[1].plans.used[:] = 1 << 30
        assert leaf_paces(screen, job, [leaf]).tolist() == [expected[leaf].tolist()]


def test_remembered_detours_change_no_bit(monkeypatch):
    expected = leaf_paces(*opened(RING_OF_LEAVES), [5, 3, 0, 4])
    monkeypatch.setattr(outage, "_WORTH_KEEPING", 1)
    screen, job = opened(RING_OF_LEAVES)
    leaf_paces(screen, job, [0, 1, 2, 3])
    assert screen._detourer._known
    assert leaf_paces(screen, job, [5, 3, 0, 4]).tolist() == expected.tolist()


@WIRINGS
def test_a_pooled_pace_is_that_of_the_same_traffic_routed_as_one_stage(genome):
    screen, job = opened(genome)
    pooled = next(transfer.pooled for transfer in job.transfers if transfer.pooled)
    as_one = Load(pooled.pattern, Stages(1, pooled.stages.masks), pooled.flows, False, 8)
    assert screen.pace(pooled) == pytest.approx(screen.pace(as_one), rel=1e-9)


def test_nodes_that_only_refinement_confuses_are_not_joined():
    hexagon_and_two_triangles = np.array([1, 2, 3, 4, 5, 0, 7, 8, 6, 10, 11, 9], np.int32)
    nodes, ones = np.arange(12, dtype=np.int32), np.ones(24, np.int32)
    ends = np.append(nodes, hexagon_and_two_triangles), np.append(hexagon_and_two_triangles, nodes)
    network = network_of_edges(0, 12, nodes, *ends, ones, ones)
    orbit = joined_in_cells(network, np.zeros(12, np.int64), [nodes, nodes[:6], nodes[6:]])
    assert orbit.tolist() == [0] * 6 + [6] * 6
