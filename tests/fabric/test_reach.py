from itertools import combinations
from pathlib import Path
from unittest.mock import Mock

import msgspec
import networkx as nx
import numpy as np
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.build import build_compact
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.graph import graph_of_links
from fabricsearch.fabric.islands import contacts_of
from fabricsearch.fabric.reach import Reach, connectivity
from fabricsearch.kernels.loops import compile_loops
from tests.fabric.campaigns import campaign, random_graph
from validation.screen.rules import fewest_to_lose, servers_lost


def server_sets(graph, server_gpus, forwarding, failed=None):
    """The servers on each island of the fabric. A GPU that may not forward is one node a link."""
    fabric = nx.Graph()
    for row, (a, b) in enumerate(zip(graph.a.tolist(), graph.b.tolist(), strict=True)):
        if failed not in (a, b):
            fabric.add_edge(a if a >= graph.gpus else (a, 0 if forwarding else row), b)
    return [
        {node[0] // server_gpus for node in island if isinstance(node, tuple)}
        for island in nx.connected_components(fabric)
    ]


def all_reach(islands, servers):
    return all(any({*p} <= island for island in islands) for p in combinations(range(servers), 2))


def lost_by_server(islands, servers):
    pairs = combinations(range(servers), 2)
    return fewest_to_lose(nx.Graph(p for p in pairs if not any({*p} <= one for one in islands)))


def scattered_graph(rng, gpus):
    """Few links between switches, so that no one island need touch every server."""
    switches, ports = int(rng.integers(2, 9)), int(rng.integers(1, 4))
    a = np.append(np.repeat(np.arange(gpus), ports), gpus + rng.integers(switches, size=2))
    b = gpus + rng.integers(switches, size=len(a))
    return graph_of_links(gpus, a[a != b], b[a != b], np.full((a != b).sum(), 400))


@pytest.mark.parametrize("forwarding", [False, True])
@pytest.mark.parametrize("draw", [random_graph, scattered_graph])
def test_reach_and_cut_off_equal_failing_every_switch_in_turn(draw, forwarding):
    rng, connected, fragile = np.random.default_rng(1), 0, 0
    for _ in range(400):
        server_gpus, servers = int(rng.choice([1, 2, 4, 6])), int(rng.integers(2, 8))
        graph = draw(rng, server_gpus * servers)
        islands = server_sets(graph, server_gpus, forwarding)
        reach = Reach(compact_of(graph, server_gpus), forwarding)
        if pair := reach.unreachable_gpus():
            assert pair[0] != pair[1]
            assert not any({gpu // server_gpus for gpu in pair} <= island for island in islands)
            continue
        assert all_reach(islands, servers)
        expected = []
        for switch in range(graph.gpus, graph.gpus + graph.switches):
            islands = server_sets(graph, server_gpus, forwarding, switch)
            expected.append(lost_by_server(islands, servers) * server_gpus)
        assert reach.cut_off().tolist() == expected
        connected += 1
        fragile += any(expected)
    assert 20 < fragile < connected - 20


@pytest.mark.parametrize("forwarding", [False, True])
@pytest.mark.parametrize("draw", [random_graph, scattered_graph])
def test_servers_lost_with_their_ports_equal_failing_every_switch_in_turn(draw, forwarding):
    rng, harmless, harmful = np.random.default_rng(2), 0, 0
    for _ in range(300):
        size, servers = int(rng.choice([1, 2, 4])), int(rng.integers(1, 7))
        graph = draw(rng, size * servers)
        switches = range(graph.gpus, graph.gpus + graph.switches)
        expected = [size * servers_lost(graph, size, forwarding, down) for down in switches]
        assert Reach(compact_of(graph, size), forwarding).cut_off_by_port().tolist() == expected
        quick = Reach(compact_of(graph, size), forwarding, exact=2).cut_off_by_port().tolist()
        assert sorted(quick)[-2:] == sorted(expected)[-2:]
        assert [*map(bool, quick)] == [*map(bool, expected)]
        harmless, harmful = harmless + expected.count(0), harmful + np.count_nonzero(expected)
    assert min(harmless, harmful) > 50


@pytest.mark.parametrize(
    ("family", "forwarding", "by_server", "by_port"),
    [
        ("fat-tree", False, 16, 16),
        ("rail-only", False, 0, 128),
        ("hpn", False, 0, 0),
        ("zcube", False, 0, 0),
        ("bcube", True, 0, 0),
    ],
)
def test_gpus_forward_only_where_that_helps(family, forwarding, by_server, by_port):
    question = campaign(1024, gpu_forwarding=True)
    graph = named_baseline(family, question).candidate.wiring.graph
    for failover, cut_off in ("server", by_server), ("port", by_port):
        cluster = question.cluster.model_copy(update={"nic_failover": failover})
        found = connectivity(graph, question.model_copy(update={"cluster": cluster}))
        assert (found.forwarding, found.gpus_cut_off.max()) == (forwarding, cut_off)


def overlapping_planes(rng, servers, planes, ports):
    """Each plane is a tree with a few more links, and each server is on some of the planes."""
    switches = servers // 4
    own = np.argsort(rng.random((servers, planes)), axis=1)[:, :ports].ravel()
    a = [np.repeat(np.arange(servers), ports)]
    b = [servers + own * switches + rng.integers(switches, size=len(own))]
    for start in range(servers, servers + planes * switches, switches):
        lower = np.append(np.arange(1, switches), rng.integers(1, switches, size=2))
        names = start + rng.permutation(switches)
        a.append(names[lower])
        b.append(names[rng.integers(np.maximum(0, lower - 4), lower)])
    a, b = np.concatenate(a), np.concatenate(b)
    return graph_of_links(servers, a, b, np.full(len(a), 400))


@pytest.mark.parametrize(("planes", "ports"), [(1, 1), (3, 2), (11, 6), (12, 7)])
def test_deep_trees_with_more_kinds_of_server_than_a_word_has_bits(planes, ports):
    compile_loops()
    graph = overlapping_planes(np.random.default_rng(3), servers := 100, planes, ports)
    reach, switches = Reach(compact_of(graph, 1), False), range(servers, servers + graph.switches)
    assert reach.unreachable_gpus() is None
    by_server, by_port = reach.cut_off(), reach.cut_off_by_port()
    for down in switches[::planes]:
        islands = server_sets(graph, 1, False, down)
        assert by_server[down - servers] == lost_by_server(islands, servers)
        assert by_port[down - servers] == servers_lost(graph, 1, False, down)


def wired(gpus, rows):
    """From pairs of a GPU's number or a switch's name, and a switch's name."""
    names = {name: gpus + place for place, name in enumerate(dict.fromkeys(b for _, b in rows))}
    a, b = np.array([[names.get(end, end) for end in row] for row in rows]).T
    return graph_of_links(gpus, np.minimum(a, b), np.maximum(a, b), np.full(len(a), 400))


def two_planes(gpus, size):
    rails = [(gpu, f"{plane}{gpu % size}") for plane in "ab" for gpu in range(gpus)]
    return rails + [(f"{p}{r}", f"{p}-{s}") for p in "ab" for r in range(size) for s in (0, 1)]


def test_one_missing_cable_risks_one_server():
    graph = wired(256, [row for row in two_planes(256, 8) if row != (5, "b5")])
    assert Reach(compact_of(graph, 8), False).cut_off_by_port().max() == 8


def test_the_piece_with_the_most_whole_servers_carries_on():
    rows = [(gpu, f"leaf{gpu % 8 // 4 if gpu < 48 else 2}") for gpu in range(64)]
    graph = wired(64, rows + [(f"leaf{leaf}", "spine") for leaf in range(3)])
    assert Reach(compact_of(graph, 8), False).cut_off_by_port().tolist() == [48, 48, 16, 48]


@pytest.mark.parametrize("seed", range(20))
def test_planes_that_lack_some_cables_lose_the_fewest_servers(seed):
    rng, rows = np.random.default_rng(seed), two_planes(64, 4)
    missing = rng.choice(128, 1 + seed, replace=False)
    graph = wired(64, [row for place, row in enumerate(rows) if place not in missing])
    expected = [4 * servers_lost(graph, 4, False, 64 + down) for down in range(graph.switches)]
    assert Reach(compact_of(graph, 4), False).cut_off_by_port().tolist() == expected


def test_no_pass_over_all_servers_for_each_of_a_thousand_splitting_switches(monkeypatch):
    """It was saved as hung. Any two of its servers share several planes, and none has them all."""
    benchmarks, passes = Path(__file__).parents[2] / "benchmarks", Mock(wraps=contacts_of)
    question = load_campaign(benchmarks / "teams/10-small-switches.yaml")
    cluster = question.cluster.model_copy(update={"port_pairing": "best", "nic_failover": "server"})
    question = question.model_copy(update={"cluster": cluster})
    design = (benchmarks / "slow-wirings/small-switches-overlapping-planes.json").read_bytes()
    compact = build_compact(msgspec.json.decode(design, type=Genome), 16384, 4)
    assert (Reach(compact, False).islands.splits > 0).sum() > 1000
    monkeypatch.setattr("fabricsearch.fabric.reach.contacts_of", passes)
    found = connectivity(compact, question)
    assert (found.forwarding, found.gpus_cut_off.max(), passes.call_count) == (False, 0, 1)
