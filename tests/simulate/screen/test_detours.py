"""The distances that a failure lengthens, against a fresh search without the failed node."""

import numba
import numpy as np
import pytest

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.graph import Graph
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.routing.network import UNREACHABLE
from fabricsearch.simulate.screen import stage
from fabricsearch.simulate.screen.failures.outage import outage_of
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.wiring.distances import row_of
from validation.fine.distances import distances


def ring_with_chords(seed):
    """Half of its switches have a GPU. Few chords make long detours, whose far ends come first."""
    random = np.random.default_rng(seed)
    nodes = int(random.integers(4, 160))
    order, gpus = random.permutation(nodes), nodes // 2
    pairs = [*zip(order, np.roll(order, 1), strict=True)][seed % 2 :]
    pairs += [random.choice(nodes, 2, replace=False) for _ in range(seed % 5 * 2)]
    rows = [(gpu, gpus + gpu) for gpu in range(gpus)]
    rows += sorted({(gpus + min(pair), gpus + max(pair)) for pair in pairs})
    a, b = np.array(rows, np.int32).T.copy()
    graph = Graph(gpus, nodes, a, b, np.full_like(a, 400), np.ones_like(a))
    return Screen(fabric_of(graph, 1, False), Cluster.model_construct(gpus=gpus), plain=True)


@numba.njit
def write_distances(engine, ways, failed, table):
    outage = outage_of(engine, ways, failed)
    for leaf in range(len(table)):
        leaf_type = engine.distances.type_of[leaf]
        for node, distance in enumerate(row_of(engine.distances, leaf_type)):
            table[leaf, node] = distance
        for detour in outage.detours[leaf_type].listed:
            table[leaf, detour.node] = min(UNREACHABLE, table[leaf, detour.node] + detour.excess)
        table[leaf, leaf] = 0


@pytest.mark.parametrize("seed", range(40))
def test_detours_equal_a_fresh_search(seed):
    screen = ring_with_chords(seed)
    network, router = screen.fabric.network, screen.router
    healthy, nodes = distances(network), screen.fabric.node_of
    for failed in nodes.tolist():
        found, expected = np.empty_like(healthy), distances(network, failed)
        with router.scratch():
            write_distances(router.engine, router.ways, failed, found)
        to_leaves = healthy[:, : network.leaves]
        passed = healthy[:, [failed]] + healthy[:, failed] == to_leaves
        passed[nodes[: network.leaves] == failed] = passed[:, nodes[: network.leaves] == failed] = (
            False
        )
        live = np.ix_(passed.any(axis=1), nodes != failed)
        assert (found[live] == expected[live]).all()
        between_leaves = np.ix_(*[np.flatnonzero(nodes[: network.leaves] != failed)] * 2)
        assert (found[between_leaves] == expected[between_leaves]).all()


@pytest.mark.parametrize("seed", range(0, 40, 2))
def test_growth_is_infinite_just_where_leaves_move_apart_in_parts_of_any_size(seed, monkeypatch):
    screen = ring_with_chords(seed)
    network = screen.fabric.network
    leaves, others = np.split(screen.fabric.node_of, [network.leaves])
    whole, healthy = screen.growth(others), distances(network)
    apart = [(distances(network, node) != healthy)[:, leaves].any() for node in others.tolist()]
    assert np.isinf(whole).tolist() == apart
    monkeypatch.setattr(stage, "BATCH_S", 0)
    assert (screen.growth(others) == whole).all()
