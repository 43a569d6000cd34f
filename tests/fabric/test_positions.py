"""The order of a GPU's ports, and what pairing them in that order rules out."""

from collections import defaultdict

import numpy as np
import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.build import build_compact, build_graph
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.graph import components, graph_of_links, node_tiers
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.pairing import first_crossing
from fabricsearch.fabric.reach import Reach, connectivity
from fabricsearch.fabric.swaps import misplaced_ports, scored_cablings
from fabricsearch.simulate.damage import with_trunks_down
from tests.fabric.campaigns import cable_list, campaign, random_graph
from validation.screen.rules import is_crossed, ports_in_order, servers_lost

PLANES = Genome((Attached(200, 8, 2), Upper(0, 200, 4, 4, planes=2)))
SHARED_SPINES = Genome((Attached(200, 8, 2), Upper(0, 200, 4, 4)))
TWO_STRIDES = Genome(
    (Attached(200, 8), Attached(200, 4, stride=8), Upper(0, 200, 2, 2), Upper(1, 200, 2, 2))
)
RAILS_AND_TREE = Genome((Attached(200, 4, stride=8), Attached(200, 8), Upper(1, 200, 4, 4)))


def tangled_graph(rng, gpus):
    """Two or three ports on any few leaves, which a few links join."""
    switches, ports = int(rng.integers(3, 8)), int(rng.integers(2, 4))
    a = np.append(np.repeat(np.arange(gpus), ports), gpus + rng.integers(switches, size=9))
    b = gpus + rng.integers(switches, size=len(a))
    kept = (a != b) & (rng.random(len(a)) > rng.choice([0, 0, 0.1]))
    return graph_of_links(gpus, a[kept], b[kept], np.full(kept.sum(), 400))


def canonical_cases(draw, count):
    rng = np.random.default_rng(3)
    for _ in range(count):
        size, servers = int(rng.choice([1, 2, 4])), int(rng.integers(2, 7))
        compact = compact_of(draw(rng, size * servers), size)
        if compact.tier.min() > 0:
            yield canonical_wiring(compact), size


@pytest.mark.parametrize("draw", [random_graph, tangled_graph])
def test_positions_and_crossings_equal_the_plain_rules(draw):
    crossed = []
    for wiring, size in canonical_cases(draw, 300):
        gpus = wiring.graph.gpus
        assert scored_cablings(wiring.compact) == [
            [(link[1] - gpus, link[2]) if link else (-1, -1) for link in own]
            for own in ports_in_order(wiring.graph)
        ]
        crossed.append(is_crossed(wiring.graph, size))
        assert (first_crossing(wiring.compact) is not None) == crossed[-1]
    assert 5 < sum(crossed) < len(crossed) - 50


def test_servers_are_lost_where_only_ports_of_unlike_positions_are_left():
    more = 0
    for wiring, size in canonical_cases(tangled_graph, 400):
        if not is_crossed(graph := wiring.graph, size):
            switches = range(graph.gpus, graph.gpus + graph.switches)
            reach = Reach(wiring.compact, False)
            lost = reach.cut_off_by_port(by_position=True).tolist()
            assert lost == [size * servers_lost(graph, size, False, s, True) for s in switches]
            more += lost != reach.cut_off_by_port().tolist()
    assert more > 20


@pytest.mark.parametrize(("pairing", "lost"), [("position", 1), ("best", 0)])
def test_a_leaf_that_is_first_on_one_gpu_and_second_on_another_parts_them(pairing, lost):
    """Three GPUs on the three pairs of three leaves, all joined to each other."""
    a, b = np.array([0, 0, 1, 1, 2, 2, 3, 4, 3]), np.array([3, 4, 4, 5, 3, 5, 4, 5, 5])
    question = campaign(3, cluster={"gpus_per_server": 1, "port_pairing": pairing})
    graph = graph_of_links(3, a, b, np.full(9, 200))
    assert connectivity(graph, question).gpus_cut_off.tolist() == [0, lost, 0]


def test_a_wiring_whose_paired_ports_cannot_meet_is_refused_unless_they_need_not():
    with pytest.raises(Unbuildable, match=r"gpu0 and gpu1 .* ports numbered 2") as refusal:
        assemble(RAILS_AND_TREE, campaign(32))
    assert refusal.value.limit == "connectivity"
    assemble(RAILS_AND_TREE, campaign(32, cluster={"port_pairing": "best"}))
    forwarding = campaign(32, gpu_forwarding=True)
    assert connectivity(assemble(RAILS_AND_TREE, forwarding).wiring.compact, forwarding).forwarding


@pytest.mark.parametrize("genome", [PLANES, SHARED_SPINES, TWO_STRIDES])
def test_exports_number_the_ports_as_they_are_scored(genome):
    question, exported = campaign(32), defaultdict(dict)
    candidate = assemble(genome, question)
    for link in install(candidate, question).cables:
        exported[link.a][link.a_port] = link.b - 32, link.gbps
    scored = scored_cablings(candidate.wiring.compact)
    assert [[exported[gpu][1], exported[gpu][2]] for gpu in range(32)] == scored


@pytest.mark.parametrize("seed", range(4))
def test_planes_that_meet_in_a_core_keep_their_ports_apart_though_links_are_missing(seed):
    pods = Upper(0, 200, 4, 8, pod_size=32, planes=2)
    genome = Genome((Attached(200, 4, 2, 8), pods, Upper(1, 200, 2, 2, planes=4, plane_stride=2)))
    damaged = with_trunks_down(build_graph(genome, 256), 0.01, np.random.default_rng(seed))
    wiring = canonical_wiring(compact_of(damaged, 8))
    graph, tier = wiring.graph, node_tiers(wiring.graph)
    below = (graph.a >= 256) & (tier[graph.b] < 3)
    wing = components(len(tier), graph.a[below], graph.b[below])[256:]
    leaves = [[leaf for leaf, _ in own] for own in scored_cablings(wiring.compact)]
    assert not set(wing[leaves][:, 0]) & set(wing[leaves][:, 1])
    assert leaves == [[link[1] - 256 for link in own] for own in ports_in_order(graph)]


def test_a_stored_campaign_keeps_the_port_numbers_of_its_release():
    """0.5.0 ordered a GPU's ports by plane and leaf, and knew no wings."""
    pods = Upper(0, 200, 4, 8, pod_size=32, planes=2)
    genome = Genome((Attached(200, 4, 2, 8), pods, Upper(1, 200, 2, 2, planes=4, plane_stride=2)))
    damaged = with_trunks_down(build_graph(genome, 256), 0.01, np.random.default_rng(0))
    firsts = {}
    for pairing in "best", "position":
        question = campaign(256, cluster={"port_pairing": pairing})
        cables = install(assemble(CableList(cable_list(damaged)), question), question).cables
        ports = {(link.a, link.a_port): link.b for link in cables}
        firsts[pairing] = all(ports[gpu, 1] < ports[gpu, 2] for gpu in range(256))
    assert firsts == {"best": True, "position": False}


def test_a_missing_cable_leaves_the_other_ports_in_their_planes():
    four_ports = {"nics": [{"name": "4x200G", "ports": 4, "gbps": 200, "price": 1}]}
    graph = canonical_wiring(build_compact(Genome((Attached(200, 16, 4),)), 16, 8)).graph
    damaged = graph._replace(**{name: getattr(graph, name)[1:] for name in graph._fields[2:]})
    wiring = assemble(CableList(cable_list(damaged)), campaign(16, hardware=four_ports)).wiring
    first, second, *_ = scored_cablings(wiring.compact)
    assert first.count((-1, -1)) == 1
    assert all(own in (other, (-1, -1)) for own, other in zip(first, second, strict=True))


@pytest.mark.parametrize("genome", [PLANES, SHARED_SPINES, TWO_STRIDES])
@pytest.mark.parametrize("mirrored", [False, True])
def test_only_the_gpus_that_are_cabled_unlike_the_rest_need_a_swap(genome, mirrored):
    compact = canonical_wiring(build_compact(genome, 32, 8)).compact
    cabled = {
        gpu: own[:: -1 if mirrored else 1] for gpu, own in enumerate(scored_cablings(compact))
    }
    assert misplaced_ports(compact, cabled) == {}
    for gpu in 0, 21:
        cabled[gpu].reverse()
    assert misplaced_ports(compact, cabled) == {0: [1, 0], 21: [1, 0]}


@pytest.mark.parametrize(("genome", "swaps"), [(SHARED_SPINES, 0), (PLANES, 8)])
def test_two_leaves_may_change_places_if_they_are_wired_alike(genome, swaps):
    compact = canonical_wiring(build_compact(genome, 32, 8)).compact
    cabled = {gpu: own[:: -1 if gpu < 8 else 1] for gpu, own in enumerate(scored_cablings(compact))}
    assert sorted(misplaced_ports(compact, cabled)) == [*range(swaps)]


def test_following_the_moves_puts_four_ports_in_order():
    compact = canonical_wiring(build_compact(Genome((Attached(200, 16, 4),)), 16, 8)).compact
    cabled = {
        gpu: [own[p] for p in (2, 0, 3, 1)] for gpu, own in enumerate(scored_cablings(compact))
    }
    cabled[5] = [cabled[5][port] for port in (1, 2, 0, 3)]
    ((gpu, ports),) = misplaced_ports(compact, cabled).items()
    assert (gpu, [cabled[5][port] for port in ports]) == (5, cabled[0])
