import pickle
import weakref
from collections import defaultdict
from itertools import combinations, product
from math import gcd

import networkx as nx
import numpy as np
import pytest

from fabricsearch.fabric import labelling
from fabricsearch.fabric.baselines import baselines, named_baseline
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.graph import components, graph_of_links
from fabricsearch.fabric.positions import port_rows
from tests.fabric.campaigns import campaign, random_graph, renamed

UNLIKE_PARTS = [
    Genome(
        (
            Attached(200, 128, copies=2, stride=8),
            Upper(0, 200, 128, 128, planes=2, dimensions=(Dimension("global", 200, 16, 2),)),
            Upper(1, 200, 64, 1, planes=64, plane_stride=2),
        )
    ),
    Genome(
        (
            Attached(200, 32, copies=2, fold=16),
            Upper(0, 400, 48, 32, planes=32),
            Upper(1, 200, 16, 8, pod_size=32, dimensions=(Dimension("ring", 400, 32),)),
        )
    ),
]
"""At 16,384 GPUs, each has unlike orbits that refinement leaves in one cell, which hangs BLISS."""


def wiring_of(graph):
    return canonical_wiring(compact_of(graph, gcd(graph.gpus, 4)))


def assert_survives_renaming(graph, rng, times):
    wiring = wiring_of(graph)
    for _ in range(times):
        again = wiring_of(renamed(graph, rng))
        assert again.key == wiring.key
        assert all(map(np.array_equal, again.graph, wiring.graph))


def isomorphic(*graphs):
    """NetworkX's VF2, with each GPU pinned to itself and each row's speeds and links compared."""
    both = []
    for graph in graphs:
        both.append(plain := nx.Graph())
        plain.add_nodes_from((gpu, {"gpu": gpu}) for gpu in range(graph.gpus))
        for a, b, gbps, links in zip(*(column.tolist() for column in graph[2:]), strict=True):
            plain.add_edge(a, b)
            plain.edges[a, b][gbps] = links
    return nx.is_isomorphic(*both, node_match=dict.__eq__, edge_match=dict.__eq__)


def hung_from_one_gpu(edges, switches, speeds=None):
    """GPU 0 joins every switch, so that nothing but their own links tells the switches apart."""
    a, b = np.array([(-2, switch) for switch in range(switches)] + list(edges)).T + 2
    return graph_of_links(2, a, b, np.array([400] * switches + (speeds or [400] * len(edges))))


def test_renamed_switches_give_the_same_key_and_graph():
    rng = np.random.default_rng(1)
    for _ in range(600):
        assert_survives_renaming(random_graph(rng, int(rng.integers(2, 100))), rng, 2)


def test_renamed_textbook_designs_give_the_same_key_and_graph():
    for baseline in baselines(campaign(1016, radix=16, gpu_forwarding=True)):
        assert_survives_renaming(baseline.candidate.wiring.graph, np.random.default_rng(2), 1)


def test_regular_graphs_that_refinement_cannot_split_survive_renaming():
    rng = np.random.default_rng(3)
    for seed in range(150):
        parts = [nx.random_regular_graph(3, 8, seed + int(rng.integers(2))) for _ in range(3)]
        edges = list(nx.disjoint_union_all(parts).edges) * (1 + seed % 2)
        speeds = rng.choice([200, 400], len(edges), p=[0.5, 0.5] if seed % 3 else [0, 1]).tolist()
        assert_survives_renaming(hung_from_one_gpu(edges, 24, speeds), rng, 2)


def test_every_graph_of_up_to_seven_switches_has_one_key_of_its_own():
    rng, graphs = np.random.default_rng(6), nx.graph_atlas_g()[1:]
    keys = set()
    for shape in graphs:
        graph = hung_from_one_gpu(list(shape.edges), len(shape))
        assert_survives_renaming(graph, rng, 1)
        keys.add(wiring_of(graph).key)
    assert len(keys) == len(graphs)


@pytest.mark.parametrize("genome", UNLIKE_PARTS)
def test_many_unlike_parts_that_refinement_cannot_split_get_their_key(genome):
    assert_survives_renaming(build_graph(genome, 16_384), np.random.default_rng(7), 1)


def orbits(cell, edges, count):
    graph, colours = labelling._bliss_graph(cell, edges)
    images = np.array([each[:count] for each in graph.automorphism_group(color=colours)], int)
    return components(count, np.resize(np.arange(count), images.size), images.ravel()).tolist()


def test_hubs_change_no_orbit():
    rng, hubbed = np.random.default_rng(0), 0
    for _ in range(150):
        cell, rows = rng.integers(0, 3, 6).repeat(6), set()
        for one, other, label in rng.integers((0, 0, 1), (6, 6, 3), (rng.integers(2, 6), 3)):
            pairs = product(range(6 * one, 6 * one + 6), range(6 * other, 6 * other + 6))
            rows |= {(min(p), max(p), 2 * label + 1) for p in pairs if p[0] != p[1]}
        rows = sorted(rows)
        a, b, label = np.array([row for row in rows if rng.random() > 0.01]).T
        edges = labelling.Edges(a.astype(np.int32), b.astype(np.int32), label.astype(np.uint64))
        cell = np.unique(cell, return_inverse=True)[1].astype(np.int32)
        sparse = labelling._with_hubs(cell, edges)
        assert orbits(*sparse, len(cell)) == orbits(cell, edges, len(cell))
        hubbed += len(sparse[1].a) < len(a)
    assert hubbed > 75


def test_a_chain_longer_than_refinement_follows_survives_renaming():
    chain = hung_from_one_gpu(list(nx.path_graph(200).edges), 200)
    assert_survives_renaming(chain, np.random.default_rng(4), 5)


def test_two_keys_are_equal_exactly_when_networkx_finds_an_isomorphism():
    rng, alike = np.random.default_rng(5), defaultdict(list)
    graphs = [random_graph(rng, 4) for _ in range(700)]
    for seed in range(60):
        edges = list(nx.random_regular_graph(2 + seed % 2, 8, seed).edges)
        graphs.append(hung_from_one_gpu(edges, 8))
        graphs.append(hung_from_one_gpu(edges, 8, [200] * 2 + [400] * (len(edges) - 2)))
    for graph in graphs:
        if graph.switches <= 8:
            wiring = wiring_of(graph)
            assert isomorphic(graph, wiring.graph)
            alike[graph.switches, *np.sort(graph.gbps), graph.links.sum()].append(wiring)
    pairs = [pair for wirings in alike.values() for pair in combinations(wirings[:15], 2)]
    verdicts = [isomorphic(one.graph, other.graph) for one, other in pairs]
    assert verdicts == [one.key == other.key for one, other in pairs]
    assert 100 < sum(verdicts) < len(verdicts) - 100


@pytest.mark.parametrize(
    ("tiers", "same"),
    [
        ((Attached(200, 4, stride=4), Attached(200, 4)), True),
        ((Attached(400, 4), Attached(200, 4, stride=4)), False),
        ((Attached(200, 4, stride=2), Attached(200, 4, stride=4)), False),
    ],
)
def test_tier_order_does_not_matter_but_speeds_and_gpu_ranks_do(tiers, same):
    reference = Genome((Attached(200, 4), Attached(200, 4, stride=4)))
    keys = {wiring_of(build_graph(genome, 16)).key for genome in (reference, Genome(tiers))}
    assert (len(keys) == 1) == same


# Saved results are found by key, so a change to these values needs a new simulator version.
@pytest.mark.parametrize(
    ("family", "key", "cost"),
    [
        ("fat-tree", "b623f1a8cb0a8fa7a0471fb4b806e637", 6102936),
        ("hpn", "77bde078a9fe2e8ac13014d299bd5ed1", 5280468),
        ("zcube", "306282017b5b2465b70acffdd8779a93", 4574381),
        ("dragonfly", "924a5a3fc6930eb55cb8bdde192767d0", 4653967),
    ],
)
def test_keys_and_costs_are_the_same_on_every_machine(family, key, cost):
    candidate = named_baseline(family, campaign(1016)).candidate
    assert (candidate.wiring.key, candidate.bill.cost) == (key, cost)


def test_bliss_labels_the_same_way_on_every_machine():
    petersen = hung_from_one_gpu(list(nx.petersen_graph().edges), 10)
    assert wiring_of(petersen).key == "1970de9c196ee022ec1dc860831e2e6f"


def test_a_wirings_facts_last_as_long_as_it_does_and_no_longer():
    first = named_baseline("hpn", campaign(1016)).candidate
    rows = weakref.ref(port_rows(first.wiring.compact, True))
    named_baseline("zcube", campaign(1016))
    assert port_rows(first.wiring.compact, True) is rows()
    assert pickle.loads(pickle.dumps(first.wiring)).key == first.wiring.key
    del first
    named_baseline("zcube", campaign(1016))
    assert rows() is None
