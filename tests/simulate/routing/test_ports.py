from itertools import permutations

import networkx as nx
import numba
import numpy as np
import pytest

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Bundle, Genome, Upper
from fabricsearch.simulate.routing import ports as routing
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.routing.ports import Ports, gpu_distances, pair_ports
from validation.fine.distances import distances
from validation.screen.cases import random_case

RAILS = Attached(400, group=2, stride=4)
RAIL_OPTIMIZED = Genome((RAILS, Upper(0, 400, uplinks=2, switches=2)))
RAIL_ONLY = Genome((RAILS, Upper(0, 400, uplinks=2, switches=2, planes=4)))
ZCUBE = Genome((Attached(200, 4), Attached(200, 4, stride=4)), (Bundle(0, 1, 200, uplinks=4),))


@numba.njit
def choose_gpus(pair, team, sender, receiver):
    return routing.carriers(pair, team, sender, receiver)


def carriers(genome, sender, receiver, group=range(16), dead_gpu=None):
    """On four servers of four GPUs, the two GPUs whose ports carry a message of a group."""
    fabric = fabric_of(build_graph(genome, 16), 4, forwarding=False)
    network, ports = fabric.network, fabric.ports
    distance = distances(network, NONE if dead_gpu is None else int(ports.leaf[dead_gpu, 0]))
    pair = gpu_distances(ports, distance, sender // 4, receiver // 4)
    team = np.isin(np.arange(16), group).reshape(4, 4)[[sender // 4, receiver // 4]]
    out, into = choose_gpus(pair, team, sender % 4, receiver % 4)
    return sender // 4 * 4 + out, receiver // 4 * 4 + into


def test_a_scale_up_hop_is_taken_only_if_it_shortens_the_path():
    assert carriers(RAIL_OPTIMIZED, 0, 6) == (2, 6)
    assert carriers(RAIL_OPTIMIZED, 0, 14) == (0, 14)


def test_only_members_of_an_all_to_all_relay_and_only_in_exchange():
    assert carriers(RAIL_OPTIMIZED, 0, 6, group=[]) == (0, 6)
    assert carriers(RAIL_OPTIMIZED, 0, 6, group=[0, 2, 6]) == (0, 6)
    assert carriers(RAIL_OPTIMIZED, 0, 6, group=[0, 2, 4, 6]) == (2, 6)


def test_unconnected_rails_are_crossed_in_the_senders_server():
    assert carriers(RAIL_ONLY, 0, 14) == (2, 14)
    assert carriers(RAIL_ONLY, 0, 14, group=[0, 2, 14]) == (2, 14)


def test_a_dead_gpu_relays_through_the_next_live_one():
    assert carriers(RAIL_OPTIMIZED, 3, 15, [], dead_gpu=3) == (0, 15)
    assert carriers(RAIL_ONLY, 3, 15, [], dead_gpu=3) == (0, 12)


@pytest.mark.parametrize("receiver", [1, 4, 5])
@pytest.mark.parametrize(("pairing", "crossed"), [("best", 0.5), ("position", 0)])
def test_zcube_uses_both_ports_and_direct_links_if_they_may_cross(receiver, pairing, crossed):
    fabric = fabric_of(build_graph(ZCUBE, 16), 1, False, pairing)
    network, ports = fabric.network, fabric.ports
    shares = np.empty((2, 2))
    pair_ports(ports, distances(network), 0, receiver, NONE, shares)
    assert shares.tolist() == [[0.5 - crossed, crossed], [crossed, 0.5 - crossed]]


@pytest.mark.parametrize(
    ("dead", "quarters"),
    [([], [1, 1, 1, 1]), ([1], [1, 0, 2, 1]), ([7], [2, 1, 1, 0]), ([0, 7], [0, 3, 1, 0])],
)
def test_positions_share_evenly_and_a_dead_one_fails_over_to_the_next(dead, quarters):
    gbps = np.array([[100, 200, 400, 400]] * 2, np.int32)
    ports = Ports(1, False, np.arange(8, dtype=np.int32).reshape(2, 4), gbps, True)
    distance, shares = np.full((8, 8), 2, np.int16), np.empty((4, 4))
    distance[dead] = distance[:, dead] = UNREACHABLE
    pair_ports(ports, distance, 0, 1, NONE, shares)
    assert (4 * shares).tolist() == np.diag(quarters).tolist()


@pytest.mark.parametrize("seed", range(60))
def test_ports_are_paired_as_by_trying_every_pairing(seed):
    random = np.random.default_rng(seed)
    count = 1 + seed % 6
    gbps = random.choice(np.array([200, 200, 400], np.int32), (2, count))
    ports = Ports(1, False, np.arange(2 * count, dtype=np.int32).reshape(2, count), gbps)
    distance = random.choice(np.array([1, 2, 2, 3, UNREACHABLE], np.int16), (2 * count, 2 * count))
    length, rows = distance[:count, count:].astype(int), np.arange(count)
    speed = np.minimum.outer(*gbps) * (length < UNREACHABLE)
    length *= speed > 0
    orders = list(permutations(rows))
    merit = [
        (speed[rows, o].sum(), -length[rows, o].sum(), -(length[rows, o] ** 2).sum())
        for o in orders
    ]
    expected, shares, best = np.zeros((count, count)), np.empty((count, count)), max(merit)
    for order in (o for o, m in zip(orders, merit, strict=True) if m == best):
        expected[rows, order] += speed[rows, order]
    assert pair_ports(ports, distance, 0, 1, NONE, shares) == pytest.approx(best[0])
    assert shares == pytest.approx(expected / max(1, expected.sum()))
    pairings = [np.eye(count)[list(o)] for o, m in zip(orders, merit, strict=True) if m == best]
    for turn in range(count):
        pair_ports(ports, distance, 0, 1, turn, shares)
        assert any(np.allclose(shares * best[0], pairing * speed) for pairing in pairings)


@pytest.mark.parametrize("seed", range(1, 9))
def test_distances_are_those_of_networkx(seed):
    network = fabric_of(random_case(seed).graph, 1, forwarding=seed % 2 == 0).network
    graph = nx.Graph(zip(network.tail.tolist(), network.head.tolist(), strict=True))
    graph.add_nodes_from(range(len(network.first) - 1))
    graph.remove_node(0)
    expected = np.full((network.leaves, len(network.first) - 1), UNREACHABLE)
    for leaf in range(1, network.leaves):
        for node, length in nx.shortest_path_length(graph, leaf).items():
            expected[leaf, node] = length
    assert (distances(network, 0) == expected).all()


@pytest.mark.parametrize("seed", range(20))
def test_the_turns_use_each_pair_of_ports_about_as_often_as_the_screen_expects(seed):
    count = (2, 4, 8)[seed % 3]
    leaf = np.arange(2 * count, dtype=np.int32).reshape(2, count)
    ports = Ports(1, False, leaf, np.full_like(leaf, 100))
    distance = np.random.default_rng(seed).choice(np.array([2, 4], np.int16), (2 * count,) * 2)
    shares = np.empty((count + 1, count, count))
    for turn, own in zip([NONE, *range(count)], shares, strict=True):
        pair_ports(ports, distance, 0, 1, turn, own)
    assert count * shares[1:].sum(axis=0) == pytest.approx(count**2 * shares[0], abs=1.5)
