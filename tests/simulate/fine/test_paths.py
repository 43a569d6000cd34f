import numpy as np
import pytest

from fabricsearch.simulate.fine.routes import tally
from fabricsearch.simulate.fine.routes.bundles import Bundles, in_a_row
from fabricsearch.simulate.fine.routes.hashing import empty_counter
from fabricsearch.simulate.fine.routes.paths import shortest_paths, without_leaf
from fabricsearch.simulate.fine.routes.spraying import no_spray, spray_keys
from fabricsearch.simulate.routing.keys import scrambled
from fabricsearch.simulate.routing.network import (
    NONE,
    UNREACHABLE,
    Network,
    network_of_edges,
)
from validation.fine.best_split import Sprayed
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.distances import distances
from validation.fine.flows import hashed_loads, one_bundle, sprayed_link_loads


def indices(*values):
    return np.array(values, np.int32)


@pytest.mark.parametrize("gbps", [400, 1_000_000])
def test_a_spray_is_shared_evenly_by_the_links_of_the_largest_switch_allowed(gbps):
    links, ends = 4095, indices(0, 1)
    edges = ends, indices(1, 0), indices(gbps, gbps), indices(links, links)
    network = Network(2, ends, indices(0, 1, 2), *edges)
    messages = sprayed_link_loads(shortest_paths(network), 0, 1, links)
    assert messages == pytest.approx([1] * links + [0] * links)


def generated_network(random, most_leaves=30):
    """Leaves copy the links of a few patterns, so that many are twins. Some get side links."""
    leaves, others = int(random.integers(2, most_leaves)), int(random.integers(1, 9))
    patterns = random.integers(0, 3, (random.integers(1, 5), others))
    links = np.zeros((leaves + others,) * 2, np.int32)
    links[:leaves, leaves:] = patterns[random.integers(len(patterns), size=leaves)]
    links[leaves:, leaves:] = random.random((others, others)) < 0.3
    links[
        tuple(random.integers(leaves, size=(2, random.integers(3) * (1 + leaves // 30) ** 3)))
    ] = 1
    links = np.triu(links, 1) + np.triu(links, 1).T
    tail, head = np.nonzero(links)
    edges = tail, head, 100 + 100 * (np.maximum(tail, head) % 2), links[tail, head]
    nodes = np.arange(len(links), dtype=np.int32)
    return network_of_edges(leaves, len(links), nodes, *(e.astype(np.int32) for e in edges))


def naive_spray(links, distance, source, messages):
    loads, held = np.zeros(len(links.head)), {source: messages}
    while distance[node := max(held, key=distance.__getitem__)]:
        own = np.arange(links.first[node], links.first[node + 1])
        own, amount = own[distance[links.head[own]] == distance[node] - 1], held.pop(node)
        loads[own] = amount * links.gbps[own] / links.gbps[own].sum()
        for head, part in zip(links.head[own].tolist(), loads[own], strict=True):
            held[head] = held.get(head, 0) + part
    return loads


@pytest.mark.parametrize("seed", range(30))
def test_twins_share_their_paths_and_are_sprayed_together_to_no_other_effect(seed):
    random = np.random.default_rng(seed)
    network = generated_network(random, 30 if seed % 10 else 150)
    failed = int(random.integers(NONE, len(network.first) - 1))
    paths, distance = shortest_paths(network, failed), distances(network, failed)
    assert (paths.distance == distance[:, : network.leaves]).all()
    joined = (paths.distance > 0) & (paths.distance < UNREACHABLE)
    target, source = np.nonzero(joined & (random.random(joined.shape) < 20 / len(joined)))
    messages, expected = random.integers(-3, 9, len(source)), np.zeros(len(paths.links.head))
    for start, end, amount in zip(source.tolist(), target, messages, strict=True):
        expected += naive_spray(paths.links, distance[end], start, amount)
    assert sprayed_link_loads(paths, source, target, messages) == pytest.approx(expected)


@pytest.mark.parametrize("weighs", [False, True])
def test_a_leaf_keeps_the_healthy_paths_exactly_if_its_loss_moves_no_other_traffic(weighs):
    random, kept = np.random.default_rng(1), []
    for network in (generated_network(random) for _ in range(100)):
        healthy = shortest_paths(network, NONE, weighs)
        for leaf in range(network.leaves):
            joined = (healthy.distance > 0) & (healthy.distance < UNREACHABLE)
            joined[leaf] = joined[:, leaf] = False
            target, source = np.nonzero(joined)
            loads = sprayed_link_loads(healthy, source, target, 1 + source)
            kept.append(patched := without_leaf(healthy, leaf))
            assert (patched is None) == loads[healthy.links.head == leaf].any()
            if patched:
                failed = shortest_paths(network, leaf, weighs)
                assert np.array_equal(patched.distance, failed.distance)
                assert np.allclose(sprayed_link_loads(failed, source, target, 1 + source), loads)
    assert 5 < kept.count(None) < len(kept) / 2


@pytest.mark.parametrize("seed", range(10))
def test_dealt_flows_load_each_link_as_named_ones_do(seed):
    """Each is on a link with the chance that spraying gives it, whatever the others do."""
    random, flows, seeds = np.random.default_rng(seed), 101, 600
    network = generated_network(random)
    paths = shortest_paths(
        network._replace(gbps=network.gbps if seed % 3 else network.gbps * 0 + 1)
    )
    lengths = paths.distance * (paths.distance < UNREACHABLE)
    target, source = np.unravel_index(lengths.argmax(), lengths.shape)
    chance = sprayed_link_loads(paths, source, target, 1)
    bundle, variance = one_bundle(source, target, flows, 1.0), flows * chance * (1 - chance)
    for deals in False, True:
        loads = np.array([hashed_loads(paths, bundle, one, 0, deals) for one in range(seeds)])
        assert (loads.sum(axis=1) == flows * lengths.max()).all()
        assert (
            abs(loads.mean(axis=0) - flows * chance) <= 4.5 * abs(variance / seeds) ** 0.5 + 1e-9
        ).all()
        assert loads.var(axis=0) == pytest.approx(variance, rel=0.35, abs=1e-9)


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
@pytest.mark.parametrize("family", ["bcube", "dragonfly", "zcube", "fat-tree"])
def test_transfers_that_are_sprayed_together_load_links_as_they_do_apart(family, routing):
    workload = {"model": {"layers": 2, "hidden": 4096, "seq_len": 4096}, "global_batch": 256}
    campaign = small_campaign(256, workload, 32, routing, gpus_per_server=2)
    fabric = Case(campaign, textbook(family, campaign).graph).fabric
    paths, draw, each = fabric.paths, np.random.default_rng(0), []
    for _ in range(11):
        ends = np.argwhere((paths.distance > 0) & (draw.random(paths.distance.shape) < 0.3))
        target, source = ends[np.argsort(paths.twins.place[ends[:, 0]], kind="stable")].T
        columns = (one.astype(np.int32) for one in (source, target, np.ones_like(source)))
        each.append(Bundles(np.array([0, len(ends)], np.int32), *columns, draw.random(len(ends))))
    bundles = in_a_row(each)
    together = tally.no_uses(len(each), len(each) * len(fabric.bytes_per_s))
    counter = empty_counter(paths, fabric.resource_of_link, len(paths.links.head), 1 << 16)
    tally._spray_together(counter, no_spray(paths, True), bundles, bundles.first.copy(), together)
    for transfer, one in enumerate(each):
        apart = tally.sprayed_loads(paths, fabric.resource_of_link, one)[0]
        own = slice(*together.first[transfer : transfer + 2])
        assert together.resource[own].tolist() == apart.resource.tolist() != []
        assert together.usage[own] == pytest.approx(apart.usage, rel=1e-9)


@pytest.mark.parametrize("seed", range(12))
def test_pairs_of_leaves_share_a_spray_key_only_if_they_load_the_marked_links_alike(seed):
    case, dice = Sprayed(seed, is_intact=seed % 2, fails=seed % 4 > 1), np.random.default_rng(seed)
    paths, loads_of = case.paths, {0: np.zeros(3)}
    spot = dice.choice(4, len(case.tail), p=[0.7, 0.1, 0.1, 0.1])
    keys = spray_keys(paths, scrambled(spot) * (spot > 0))
    for target, source in np.argwhere((paths.distance > 0) & (paths.distance < UNREACHABLE)):
        loads = np.bincount(spot, sprayed_link_loads(paths, source, target, 1.0), 4)[1:]
        assert loads == pytest.approx(loads_of.setdefault(keys[target, source], loads))
    assert len(loads_of) > 1 and not keys.diagonal().any()
