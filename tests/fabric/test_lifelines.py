"""The links that nothing can stand in for, against taking each link away in turn."""

import random
from itertools import combinations

import networkx as nx
import pytest

from fabricsearch.fabric.cable_list import read_cable_list
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.lifelines import bridges, lifelines
from fabricsearch.fabric.reach import connectivity
from tests.report import samples

GPUS = 64


def counted(links, relays=False):
    text = "a,b,gbps\n" + "".join(f"{a},{b},400\n" for a, b in links)
    compact = compact_of(read_cable_list(text, GPUS, True), 8)
    campaign = samples.campaign(nic_failover="server" if relays else "port")
    limits = campaign.limits.model_copy(update={"gpu_forwarding": False})
    reach = connectivity(compact, campaign.model_copy(update={"limits": limits}))
    return lifelines(compact, reach, relays)


def joined_pairs(links, relays):
    """Of GPUs, or of servers, that touch one island."""
    switches = nx.Graph(link for link in links if not link[0].startswith("gpu"))
    switches.add_nodes_from(leaf for _, leaf in links)
    island = {s: n for n, each in enumerate(nx.connected_components(switches)) for s in each}
    touched = {}
    for gpu, leaf in links:
        if gpu.startswith("gpu"):
            touched.setdefault(int(gpu[3:]) // (8 if relays else 1), set()).add(island[leaf])
    return sum(bool(a & b) for a, b in combinations(touched.values(), 2))


def naive(links, relays=False):
    whole = joined_pairs(links, relays)
    rest = ((link, links[:n] + links[n + 1 :]) for n, link in enumerate(links))
    fatal = [link[0].startswith("gpu") for link, left in rest if joined_pairs(left, relays) < whole]
    return sum(fatal), len(fatal) - sum(fatal)


RAILS = [(f"gpu{gpu}", f"rail{gpu % 8}") for gpu in range(GPUS)]
HUB = [(f"gpu{gpu}", "hub") for gpu in range(GPUS)]
UPLINKS = [(f"rail{rail}", "spine") for rail in range(8)]


@pytest.mark.parametrize(
    ("links", "expected"),
    [
        (RAILS, (64, 0)),
        (RAILS + HUB, (64, 0)),
        (RAILS + RAILS, (0, 0)),
        (RAILS + UPLINKS, (64, 8)),
        (RAILS + UPLINKS + UPLINKS[1:], (64, 1)),
        (RAILS + UPLINKS + HUB, (0, 0)),
    ],
)
def test_by_hand(links, expected):
    assert counted(links) == naive(links) == expected


@pytest.mark.parametrize("relays", [False, True])
@pytest.mark.parametrize("seed", range(15))
def test_random_wirings_of_one_island(seed, relays):
    draw, leaves = random.Random(seed), [f"s{n}" for n in range(8)]
    links = [(f"gpu{gpu}", leaves[gpu // 8]) for gpu in range(GPUS)]
    links += [(f"gpu{draw.randrange(GPUS)}", draw.choice(leaves)) for _ in range(seed)]
    links += [(leaves[n], draw.choice(leaves[:n])) for n in range(1, 8)]
    links += [tuple(draw.sample(leaves, 2)) for _ in range(seed % 4)]
    assert counted(links, relays) == naive(links, relays)


@pytest.mark.parametrize("seed", range(40))
def test_a_bridge_is_a_link_without_which_two_leaves_are_parted(seed):
    """The switches form a random forest with a few more links, and only some have GPUs."""
    draw, names = random.Random(seed), [f"s{n}" for n in range(12)]
    leaves = draw.sample(names, 8)
    links = [(names[n], draw.choice(names[:n])) for n in range(1, 12) if draw.random() < 0.85]
    links += [tuple(draw.sample(names, 2)) for _ in range(seed % 5)]

    def pairs(trunks):
        islands = nx.connected_components(nx.Graph(trunks))
        return sum(len([*combinations(each.intersection(leaves), 2)]) for each in islands)

    rows = [(f"gpu{gpu}", leaves[gpu // 8]) for gpu in range(GPUS)] + links
    text = "a,b,gbps\n" + "".join(f"{a},{b},400\n" for a, b in rows)
    expected = sum(pairs(links[:n] + links[n + 1 :]) < pairs(links) for n in range(len(links)))
    assert bridges(compact_of(read_cable_list(text, GPUS, True), 8)) == expected
