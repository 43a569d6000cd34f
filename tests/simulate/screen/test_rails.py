"""Rails are folded together even where leaves end in mid-server, or ports come in another order."""

from random import Random

import numpy as np
import pytest

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Bundle, Genome, Upper
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.damage import is_routable
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from validation.screen.cases import campaign_of, is_accepted

GPUS, SIZE = 96, 8


def campaign_with(parallel, **cluster):
    model = {"layers": 12, "hidden": 2048, "seq_len": 1024, "experts": 48, "top_k": 2}
    workload = {"name": "job", "model": model, "parallel": parallel, "global_batch": 4 * GPUS}
    cluster |= {"gpus": GPUS, "gpus_per_server": SIZE}
    return campaign_of(cluster, workload, limits={"lossless_classes": 0, "max_nics_per_gpu": 2})


def two_networks(groups, strides, planes, copies=1):
    one, other = (
        Attached(200, groups[0], copies, strides[0]),
        Attached(200, groups[1], 1, strides[1]),
    )
    if not planes[1]:
        return build_graph(Genome((one, other), (Bundle(0, 1, 200, 2, planes=planes[0]),)), GPUS)
    uppers = (Upper(below, 200, 3, 2, planes=count) for below, count in enumerate(planes))
    return build_graph(Genome((one, other, *uppers)), GPUS)


def random_rails(seed):
    random = Random(seed)
    while True:
        order = random.choice([["tp", "dp", "pp"]] * 3 + [["tp", "pp", "dp"]])
        campaign = campaign_with(
            {"pp": 2, "ep": random.choice([12, 16, 24]), "order": order},
            nic_failover=("server", "port")[seed % 2],
            port_pairing=random.choice(["position", "position", "best"]),
        )
        strides = random.choices([2, 4, 8], k=2)
        planes = [random.choice([1, *[min(strides)] * 4]), random.choice([0, 1, *strides])]
        graph = two_networks(
            random.choices(range(3, 8), k=2), strides, planes, random.randint(1, 2)
        )
        if is_routable(graph, SIZE, False) and is_accepted(campaign, graph, False):
            return campaign, graph


def opened(campaign, graph, plain=False):
    cluster = campaign.cluster
    return Screen(fabric_of(graph, SIZE, False, cluster.port_pairing), cluster, plain=plain)


@pytest.mark.parametrize(("groups", "rails"), [((5, 7), 4), ((3, 4), 8)])
def test_only_one_of_some_alike_rails_is_routed(groups, rails):
    campaign = campaign_with({"pp": 2, "ep": 16})
    router = opened(campaign, two_networks(groups, [rails] * 2, [rails] * 2)).router
    for load in Placed(campaign).packed[0].plain:
        assert set(router.folding(load).weight) == {0, rails}


@pytest.mark.parametrize("seed", range(60))
def test_folded_paces_and_alike_failures_are_those_of_a_plain_screen(seed):
    campaign, graph = random_rails(seed)
    screen, plain, placed = opened(campaign, graph), opened(campaign, graph, True), Placed(campaign)
    for load in (load for job in placed.packed + placed.moved for load in job.healthy):
        assert screen.pace(load) == pytest.approx(plain.pace(load), rel=1e-8)
    nodes = np.sort(screen.fabric.node_of[connectivity(graph, campaign).gpus_cut_off == 0])
    leaves = nodes[nodes < screen.router.leaves]
    wanted = dict.fromkeys(placed.packed[0].plain, slice(None))
    for load, paces in plain.paces_without(leaves, wanted).items():
        lowest = np.searchsorted(leaves, screen.router.orbits(load)[leaves])
        assert paces == pytest.approx(paces[lowest], rel=1e-8)


def test_alike_rails_are_not_folded_if_one_carries_the_detours_of_a_split_rail():
    """Two halves of the servers meet by one link, which rails 0 and 1 cannot reach.

    Both send by rail 2. Taking rail 3 to be like it would count those messages twice on that link.
    """
    spine = GPUS + 2 * SIZE
    rows = [(gpu, GPUS + gpu % (2 * SIZE)) for gpu in range(GPUS)]
    rows += [(GPUS + leaf, spine + leaf // SIZE) for leaf in range(2 * SIZE) if leaf % SIZE >= 2]
    a, b = np.array([*rows, (spine, spine + 1)], np.int32).T.copy()
    graph = Graph(GPUS, 2 * SIZE + 2, a, b, np.full_like(a, 200), np.ones_like(a))
    campaign = campaign_with({"tp": SIZE, "pp": 2}, nic_failover="server")
    assert is_accepted(campaign, graph, False)
    screen, plain = opened(campaign, graph), opened(campaign, graph, True)
    for load in Placed(campaign).packed[0].healthy:
        assert screen.pace(load) == pytest.approx(plain.pace(load), rel=1e-8)
