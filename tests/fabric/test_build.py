from collections import Counter
from itertools import combinations

import numpy as np
import pytest

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import dimension_ports, tier_sizes
from tests.fabric.campaigns import random_genome, single_links


def blocks(size, pod_size, planes, stride):
    found = {}
    for switch in range(size):
        pod, place = divmod(switch, pod_size or size)
        found.setdefault((pod, place // stride % planes), []).append(switch)
    return found


def naive_uplinks(below, above, uplinks):
    for block, members in below.items():
        for k, switch in enumerate(members if block in above else ()):
            for m in range(uplinks):
                yield switch, above[block][(uplinks * k + m) % len(above[block])]


def naive_global(groups, size, links):
    offsets = [sign * step for step in range(1, len(groups)) for sign in (1, -1)][: len(groups) - 1]
    for port in range(size * links if offsets else 0):
        offset = offsets[port % len(offsets)]
        for group, members in enumerate(groups):
            if offset > 0 and (port == size * links - 1 or 2 * offset == len(groups)):
                if len(groups) % 2 == 0 and group < len(groups) // 2:
                    yield members[port // links], groups[group + len(groups) // 2][port // links]
            elif offset > 0:
                yield (
                    members[port // links],
                    groups[(group + offset) % len(groups)][(port + 1) // links],
                )


def naive_dimension(dimension, switches):
    size, stride = dimension.size, dimension.stride
    for plane in range(stride):
        starts = range(plane, switches + plane, size * stride)
        groups = [range(start, start + size * stride, stride) for start in starts]
        if dimension.kind == "global":
            yield from (p for p in naive_global(groups, size, dimension.links) if max(p) < switches)
            continue
        for group in groups:
            members = [switch for switch in group if switch < switches]
            if dimension.kind == "mesh" or len(members) < 3:
                yield from list(combinations(members, 2)) * dimension.links
            else:
                yield from list(zip(members, members[1:] + members[:1], strict=True)) * (
                    dimension.links
                )


def naive_links(genome, gpus):
    """The genome's docstrings, one link at a time. A node is (tier, index); GPUs are tier -1."""
    sizes = tier_sizes(genome.tiers, gpus)
    for t, tier in enumerate(genome.tiers):
        if isinstance(tier, Attached):
            period = next(p for p in range(0, 9999, tier.stride) if p * tier.fold >= gpus)
            for g in range(gpus):
                slot = g % period // (tier.group // tier.fold * tier.stride) * tier.stride
                for c in range(tier.copies):
                    yield (-1, g), (t, (slot + g % tier.stride) * tier.copies + c), tier.gbps
        else:
            below = blocks(sizes[tier.parent], tier.pod_size, tier.planes, tier.plane_stride)
            above = {
                (pod, plane): [
                    (pod * tier.switches + j) * tier.planes + plane for j in range(tier.switches)
                ]
                for pod, plane in below
            }
            for one, other in naive_uplinks(below, above, tier.uplinks):
                yield (tier.parent, one), (t, other), tier.gbps
        for dimension in tier.dimensions:
            for one, other in naive_dimension(dimension, sizes[t]):
                yield (t, one), (t, other), dimension.gbps
    for bundle in genome.bundles:
        below = blocks(sizes[bundle.lower], bundle.pod_size, bundle.planes, bundle.plane_stride)
        pod_size = -(-sizes[bundle.upper] // (max(below)[0] + 1))
        above = blocks(sizes[bundle.upper], pod_size, bundle.planes, bundle.upper_plane_stride)
        for one, other in naive_uplinks(below, above, bundle.uplinks):
            yield (bundle.lower, one), (bundle.upper, other), bundle.gbps


def test_the_graph_is_what_the_genes_say():
    rng = np.random.default_rng(1)
    for _ in range(500):
        genome, gpus = random_genome(rng), int(rng.integers(2, 70))
        links = list(naive_links(genome, gpus))
        nodes = sorted({end for link in links for end in link[:2]})
        number = {node: index for index, node in enumerate(nodes)}
        expected = Counter((*sorted((number[a], number[b])), gbps) for a, b, gbps in links)
        graph = build_graph(genome, gpus)
        rows = list(zip(graph.a, graph.b, graph.gbps, graph.links, strict=True))
        assert rows == sorted((*row, count) for row, count in expected.items()), genome
        assert graph.switches == len(nodes) - gpus and (graph.a < graph.b).all()
        for t, size in enumerate(tier_sizes(genome.tiers, gpus)):
            if isinstance(genome.tiers[t], Attached):
                assert size == len({b for a, b, _ in links if a[0] == -1 and b[0] == t})


def test_a_dimension_takes_no_more_ports_than_its_arithmetic_says():
    rng = np.random.default_rng(2)
    for _ in range(300):
        kind = str(rng.choice(["mesh", "ring", "global"]))
        dimension = Dimension(kind, 200, *rng.integers(1, 6, 3).tolist())
        switches = int(rng.integers(2, 40))
        a, b, gbps = single_links(
            build_graph(Genome((Attached(400, 1, dimensions=(dimension,)),)), switches)
        )
        most = np.bincount([*a[gbps == 200], *b[gbps == 200], 0])[1:].max(initial=0)
        promised = dimension_ports(dimension, switches)
        assert most <= promised if kind == "global" else most == promised


@pytest.mark.parametrize(("p", "gpus"), [(4, 1056), (8, 16512)])
def test_a_full_dragonfly_joins_every_two_groups_once(p, gpus):
    dimensions = Dimension("mesh", 400, 2 * p), Dimension("global", 200, 2 * p, links=p)
    a, b, gbps = single_links(build_graph(Genome((Attached(400, p, 1, 1, 1, dimensions),)), gpus))
    groups = np.stack((a - gpus, b - gpus))[:, gbps == 200] // (2 * p)
    assert sorted(map(tuple, groups.T)) == list(combinations(range(2 * p * p + 1), 2))


LEAF = Attached(400, 16)


@pytest.mark.parametrize(
    ("genome", "message"),
    [
        (Genome(()), "1 to 8 tiers"),
        (Genome((LEAF,) * 9), "1 to 8 tiers"),
        (Genome((Attached(400, 0),)), r"tiers\[0\].group: must be from 1"),
        (Genome((Attached(400, 10**30),)), r"tiers\[0\].group"),
        (Genome((Attached(400, 16, fold=3),)), "fold must divide group"),
        (Genome((Upper(0, 400, 1, 1),)), "earlier tier"),
        (Genome((LEAF, Upper(-1, 400, 1, 1))), r"tiers\[1\].parent"),
        (Genome((LEAF,), (Bundle(0, 0, 400, 1),)), "two different tiers"),
        (Genome((LEAF,), (Bundle(0, 1, 400, 1),)), "two different tiers"),
        (Genome((Attached(400, 16, dimensions=(Dimension("ring", 400, 0),)),)), "size: must be"),
        (Genome((LEAF, Upper(0, 400, 10**6, 1))), "the limits are"),
        (Genome((LEAF, Upper(0, 400, 1, 10**6, 1, 10**6))), "the limits are"),
        (Genome((Attached(400, 1, dimensions=(Dimension("mesh", 400, 10**6),)),)), "the limits"),
    ],
)
def test_a_senseless_or_huge_genome_is_refused_before_it_is_built(genome, message):
    with pytest.raises(Unbuildable, match=message):
        build_graph(genome, 16384)


@pytest.mark.parametrize("kind", ["mesh", "ring", "global"])
def test_the_largest_genes_that_ask_for_few_links_build_at_once(kind):
    huge = 10**6
    idle = Dimension(kind, 400, huge, huge, huge)
    tiers = Attached(400, huge, 1, huge, huge, (idle,)), Upper(0, 400, 1, 1, huge, 1, huge)
    graph = build_graph(Genome(tiers, (Bundle(0, 1, 400, 1, huge, huge, huge, huge),)), 64)
    assert (graph.switches, graph.links.sum()) == (65, 192)
