"""The short cuts for failures that generated wirings are mostly too small for, against the twin."""

import numpy as np
import pytest

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst import uppers
from fabricsearch.simulate.screen.worst.progress import Progress
from tests.simulate.test_evaluator import MOE, screened
from validation.screen.cases import Case, campaign_of
from validation.screen.twin import differences

ROUTINGS = pytest.mark.parametrize("routing", ["ecmp", "spray"])
RACKS = {
    "GPUs die": (Attached(400, 3, stride=16), Upper(0, 400, 2, 3)),
    "rails apart": (Attached(400, 7, stride=2), Attached(200, 4, stride=16), Upper(0, 400, 3, 2)),
    "rails joined": (
        Attached(400, 7, stride=2),
        Attached(400, 3, stride=16),
        Upper(0, 400, 3, 2),
        Upper(1, 400, 2, 3),
    ),
}
PODS = (Attached(400, 4), Upper(0, 400, 4, 3, pod_size=4), Upper(1, 400, 2, 5))
UNEVEN_PODS = (Attached(400, 4), Upper(0, 200, 3, 4, pod_size=6), Upper(1, 200, 3, 4, planes=4))


def case_of(tiers, gpus_per_server, routing):
    cluster = {"gpus": 64, "gpus_per_server": gpus_per_server, "nic_failover": "server"}
    workload = MOE | {"parallel": {"pp": 2, "ep": 32}}
    workload["model"] = MOE["model"] | {"experts": 32}
    limits = {"lossless_classes": 0, "max_nics_per_gpu": 2}
    campaign = campaign_of(cluster, workload, routing=routing, limits=limits)
    return Case(campaign, build_graph(Genome(tiers), 64))


@ROUTINGS
@pytest.mark.parametrize("name", RACKS)
def test_racks_whose_gpus_have_leaves_of_their_own(name, routing):
    gaps = differences(case_of(RACKS[name], 16, routing))
    assert "each failure" in gaps
    assert max(gaps.values()) < 1e-9, gaps


@ROUTINGS
def test_pods_whose_leaves_are_unevenly_linked(routing):
    case = case_of(PODS, 8, routing)
    router = Screen(fabric_of(case.graph, 8, False), case.campaign.cluster).router
    assert (np.asarray(router.engine.distances.pod_of) != NONE).all()
    gaps = differences(case)
    assert "each failure" in gaps
    assert max(gaps.values()) < 1e-9, gaps


def opened(tiers, routing):
    case = case_of(tiers, 8, routing)
    screen = Screen(fabric_of(case.graph, 8, False), case.campaign.cluster)
    _, job = screened(case.campaign, case.graph)
    return screen, job.on(screen.pace)


@ROUTINGS
@pytest.mark.parametrize("tiers", [PODS, UNEVEN_PODS])
def test_own_growths_and_raised_limits_find_the_worst_switch_without_gpus(
    tiers, routing, monkeypatch
):
    for name in ("_MANY_SUSPECTS", "_MANY_TRIED"):
        monkeypatch.setattr(uppers, name, 1)
    screen, job = opened(tiers, routing)
    nodes, progress = np.sort(screen.fabric.node_of)[screen.router.leaves :], Progress(None, [0.0])
    paces = screen.paces_without(nodes, dict.fromkeys(job.loads, np.arange(len(nodes))))
    worst_s = job.steps_s(paces.__getitem__, len(nodes)).max()
    assert worst_s > job.healthy_s
    for limit_s in np.linspace(job.healthy_s, worst_s, 5)[:-1]:
        switches = uppers.UpperSwitches(screen, job.loads, nodes, progress)
        [found] = switches.failures([job], [limit_s], every=False)
        assert max(found).step_s == pytest.approx(worst_s, rel=1e-9)


@ROUTINGS
@pytest.mark.parametrize("gbps", [100, 200, 400, 6400])
def test_planes_whose_links_have_room_to_spare_or_nearly(gbps, routing):
    tiers = Attached(100, 16, copies=2), Upper(0, gbps, 8, 3, planes=2)
    gaps = differences(case_of(tiers, 8, routing))
    assert "each failure" in gaps
    assert max(gaps.values()) < 1e-9, gaps
