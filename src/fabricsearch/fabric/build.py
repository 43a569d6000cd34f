"""From a genome to its graph."""

from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.graph import Graph, Integers, graph_of_links
from fabricsearch.fabric.shape import ceil_div, check_genome, fold_period, pod_count, tier_sizes

_Pairs = tuple[Integers, Integers]


class _Cut(NamedTuple):
    """A tier cut into blocks by pod and plane."""

    size: int
    pod_size: int
    planes: int
    plane_stride: int


def build_graph(genome: Genome, gpus: int) -> Graph:
    """The graph that a genome describes, with its switches numbered tier by tier."""
    check_genome(genome, gpus)
    ends, other_ends, speeds = zip(*_link_sets(genome, gpus), strict=True)
    gbps = np.repeat(np.array(speeds, np.int32), [len(part) for part in ends])
    return graph_of_links(gpus, np.concatenate(ends), np.concatenate(other_ends), gbps)


def _link_sets(genome: Genome, gpus: int) -> Iterator[tuple[Integers, Integers, int]]:
    sizes = tier_sizes(genome.tiers, gpus)
    first = list(accumulate(sizes, initial=gpus))
    for index, tier in enumerate(genome.tiers):
        if isinstance(tier, Attached):
            gpu, switch = _attached_links(tier, gpus)
            yield gpu, switch + first[index], tier.gbps
        else:
            above = _Cut(sizes[index], tier.planes * tier.switches, tier.planes, 1)
            lower, upper = _uplinks(_lower_cut(tier, sizes[tier.parent]), above, tier.uplinks)
            yield lower + first[tier.parent], upper + first[index], tier.gbps
        for dimension in tier.dimensions:
            one, other = _dimension_links(dimension, sizes[index])
            yield one + first[index], other + first[index], dimension.gbps
    for bundle in genome.bundles:
        below, size = _lower_cut(bundle, sizes[bundle.lower]), sizes[bundle.upper]
        pod_size = ceil_div(size, pod_count(bundle.pod_size, below.size))
        above = _Cut(size, pod_size, bundle.planes, bundle.upper_plane_stride)
        lower, upper = _uplinks(below, above, bundle.uplinks)
        yield lower + first[bundle.lower], upper + first[bundle.upper], bundle.gbps


def _attached_links(tier: Attached, gpus: int) -> _Pairs:
    period = min(gpus, fold_period(tier, gpus))
    rank = np.arange(period, dtype=np.int32)
    block = min(period, tier.group // tier.fold * tier.stride)
    slot = np.resize(rank // block * tier.stride + rank % tier.stride, gpus)
    switch = slot * tier.copies + np.arange(tier.copies, dtype=np.int32)[:, None]
    return np.tile(np.arange(gpus, dtype=np.int32), tier.copies), switch.ravel()


def _lower_cut(genes: Upper | Bundle, size: int) -> _Cut:
    return _Cut(size, genes.pod_size or size, genes.planes, genes.plane_stride)


def _blocks(cut: _Cut) -> _Pairs:
    """Each switch's block, and its place in that block."""
    pod, place = np.divmod(np.arange(cut.size), cut.pod_size)
    turn, plane = np.divmod(place // cut.plane_stride, cut.planes)
    return pod * cut.planes + plane, turn * cut.plane_stride + place % cut.plane_stride


def _uplinks(below: _Cut, above: _Cut, uplinks: int) -> _Pairs:
    block, place = _blocks(below)
    upper_block, _ = _blocks(above)
    members = np.argsort(upper_block, kind="stable").astype(np.int32)
    start = np.searchsorted(upper_block[members], block)
    count = np.searchsorted(upper_block[members], block, "right") - start
    lower = np.flatnonzero(count).astype(np.int32)
    chosen = (uplinks * place[lower, None] + np.arange(uplinks)) % count[lower, None]
    return np.repeat(lower, uplinks), members[(start[lower, None] + chosen).ravel()]


def _dimension_links(dimension: Dimension, size: int) -> _Pairs:
    if dimension.kind == "global":
        return _global_links(dimension, size)
    stride = dimension.stride
    switch = np.arange(size)
    place = switch // stride % dimension.size
    members_after = np.minimum(dimension.size - 1 - place, (size - 1 - switch) // stride)
    if dimension.kind == "mesh":
        one, steps = np.nonzero(np.arange(members_after.max()) < members_after[:, None])
        other = one + (steps + 1) * stride
    else:
        step = np.where(members_after > 0, 1, -place)
        one = switch[(members_after > 0) | (place > 1)]
        other = one + step[one] * stride
    return np.repeat(one, dimension.links), np.repeat(other, dimension.links)


def _global_links(dimension: Dimension, size: int) -> _Pairs:
    """A group's ports go, round after round, to the groups +1, -1, +2, -2, ... away from it."""
    members, stride, links = dimension.size, dimension.stride, dimension.links
    groups = ceil_div(size, members * stride)
    if groups == 1:
        return np.arange(0), np.arange(0)
    one, link = np.divmod(np.arange(size * links), links)
    group, place = np.divmod(one // stride, members)
    port = place * links + link
    turn = port % (groups - 1)
    # A forward port with no backward one after it goes half way round, if there is a group there.
    opposite = (turn % 2 == 0) & ((turn == groups - 2) | (port == members * links - 1))
    other_group = (group + np.where(opposite, groups // 2, turn // 2 + 1)) % groups
    other_place = np.where(opposite, port, port + 1) // links
    other = (other_group * members + other_place) * stride + one % stride
    laid = np.where(opposite, (groups % 2 == 0) & (group < other_group), turn % 2 == 0)
    laid &= other < size
    return one[laid], other[laid]
