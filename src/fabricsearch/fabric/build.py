"""From a genome to its servers and switches."""

from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import (
    Compact,
    Links,
    ServerClasses,
    empty_columns,
    graph_of_compact,
    joined,
    server_classes,
    switch_links,
    transposed,
)
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.numbering import number_rows, sort_by_group
from fabricsearch.fabric.shape import (
    attached_size,
    ceil_div,
    check_genome,
    dimension_ports,
    fold_period,
    pod_count,
    stretches,
    tier_sizes,
    upper_size,
)
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


class _Cut(NamedTuple):
    """A tier, whose switches are numbered from `first`, cut into blocks by pod and plane."""

    first: int
    size: int
    pod_size: int
    planes: int
    plane_stride: int


class _Uplinks(NamedTuple):
    gbps: int
    below: _Cut
    above: _Cut
    uplinks: int

    @property
    def tiers(self) -> list[int]:
        return sorted((self.below.first, self.above.first))

    @property
    def most_rows(self) -> int:
        return self.below.size * min(self.uplinks, self.above.size)

    def lay(self, out: Links, at: int) -> int:
        blocks = max(ceil_div(cut.size, cut.pod_size) * cut.planes for cut in self[1:3])
        return _lay_uplinks(out, at, self.below, self.above, blocks, self.uplinks)


class _Sideways(NamedTuple):
    gbps: int
    first: int
    size: int
    dimension: Dimension

    @property
    def tiers(self) -> list[int]:
        return [self.first, self.first]

    @property
    def most_rows(self) -> int:
        return self.size * dimension_ports(self.dimension, self.size)

    def lay(self, out: Links, at: int) -> int:
        dimension = self.dimension
        genes = out, at, self.first, self.size, dimension.size, dimension.stride, dimension.links
        if dimension.kind == "global":
            return _lay_global(*genes)
        return _lay_groups(*genes, dimension.kind == "mesh")


def build_graph(genome: Genome, gpus: int) -> Graph:
    """Build a genome's wiring as a graph with a node for every GPU."""
    return graph_of_compact(build_compact(genome, gpus, 1))


def build_compact(genome: Genome, gpus: int, server_gpus: int) -> Compact:
    """The wiring that a genome describes, with its switches numbered tier by tier."""
    check_genome(genome, gpus)
    sizes = tier_sizes(genome.tiers, gpus)
    first = list(accumulate(sizes, initial=0))
    # In this order most wirings' edges need no sorting.
    link_sets = sorted(_link_sets(genome, first, sizes), key=lambda each: (each.tiers, each.gbps))
    rows, laid = Links(*empty_columns(4, sum(each.most_rows for each in link_sets))), 0
    for each in link_sets:
        start, laid = laid, each.lay(rows, laid)
        rows.gbps[start:laid] = each.gbps
    switches = switch_links(Links(*(column[:laid] for column in rows)), first[-1])
    used = switches.first[1:] > switches.first[:-1]
    for tier, start, size in zip(genome.tiers, first, sizes, strict=False):
        if isinstance(tier, Attached):
            used[start : start + size] = True
    if not used.all():
        switches = transposed(*switches[:4], np.flatnonzero(used).astype(np.int32))
        first = [int(used[:start].sum()) for start in first]
    return joined(gpus, server_gpus, _servers(genome, first, gpus, server_gpus), switches)


def _link_sets(
    genome: Genome, first: list[int], sizes: list[int]
) -> Iterator[_Uplinks | _Sideways]:
    def lower_cut(genes: Upper | Bundle, tier: int) -> _Cut:
        pod_size = genes.pod_size or sizes[tier]
        return _Cut(first[tier], sizes[tier], pod_size, genes.planes, genes.plane_stride)

    for index, tier in enumerate(genome.tiers):
        if isinstance(tier, Upper):
            parent, start = lower_cut(tier, tier.parent), first[index]
            for own in stretches(tier.restarts, parent.size):
                below = _Cut(parent.first + own.start, len(own), *parent[2:])
                size = upper_size(tier, own.stop) - (start - first[index])
                above = _Cut(start, size, tier.planes * tier.switches, tier.planes, 1)
                yield _Uplinks(tier.gbps, below, above, tier.uplinks)
                start += size
        for dimension in tier.dimensions:
            yield _Sideways(dimension.gbps, first[index], sizes[index], dimension)
    for bundle in genome.bundles:
        below, size = lower_cut(bundle, bundle.lower), sizes[bundle.upper]
        pod_size = ceil_div(size, pod_count(bundle.pod_size, below.size))
        # Any further planes would be empty on both sides.
        planes = min(bundle.planes, max(pod_size, min(below.pod_size, below.size)))
        above = _Cut(first[bundle.upper], size, pod_size, planes, bundle.upper_plane_stride)
        yield _Uplinks(bundle.gbps, below._replace(planes=planes), above, bundle.uplinks)


def _servers(genome: Genome, first: list[int], gpus: int, server_gpus: int) -> ServerClasses:
    tiers = [(t, at) for t, at in zip(genome.tiers, first, strict=False) if isinstance(t, Attached)]
    first_copy, width = np.empty(gpus * len(tiers), np.int32), len(tiers)
    for column, (tier, start) in enumerate(tiers):
        period = min(gpus, fold_period(tier, gpus))
        block = min(period, tier.group // tier.fold * tier.stride)
        for ranks in stretches(tier.restarts, gpus):
            own = first_copy[ranks.start * width : ranks.stop * width]
            leaf = start + (ranks.start and attached_size(tier, ranks.start))
            _attach(own, column, width, leaf, period, block, tier.stride, tier.copies)
    copies, gbps = np.array([[t.copies for t, _ in tiers], [t.gbps for t, _ in tiers]], np.int32)
    return _classes(first_copy, server_gpus, copies, gbps, sum(copies.tolist()), first[-1])


@loop
def _classes(
    first_copy: Int32s, size: int, copies: Int32s, speeds: Int32s, ports: int, switches: int
) -> ServerClasses:
    """Each class has the port rows of its first server."""
    class_of, example, sizes = number_rows(first_copy, size * len(copies))
    gpus, tiers, row = len(example) * size, len(copies), 0
    first_row = zeros(gpus + 1)
    leaf, gbps, links = zeros(gpus * ports), zeros(gpus * ports), zeros(gpus * ports)
    for each in range(len(example)):
        for gpu in range(size):
            for tier in range(tiers):
                for copy in range(copies[tier]):
                    leaf[row] = first_copy[(example[each] * size + gpu) * tiers + tier] + copy
                    gbps[row], links[row], row = speeds[tier], 1, row + 1
            first_row[each * size + gpu + 1] = row
    return server_classes(switches, class_of, sizes, first_row, leaf, gbps, links)


@loop
def _attach(
    table: Int32s,
    column: int,
    width: int,
    first: int,
    period: int,
    block: int,
    stride: int,
    copies: int,
) -> None:
    """Fill a column with each GPU's first switch in an attached tier."""
    gpus = len(table) // width
    for start in range(0, gpus, period):
        end, leaf = min(gpus, start + period), first
        for low in range(start, end, block):
            count = min(block, end - low)
            for turn in range(min(stride, count)):
                for gpu in range(low + turn, low + count, stride):
                    table[gpu * width + column] = leaf + turn * copies
            leaf += stride * copies


@inner
def _blocks(cut: _Cut) -> tuple[Int32s, Int32s]:
    """Each switch's block, and its place in that block."""
    block, place = zeros(cut.size), zeros(cut.size)
    pod = in_pod = turn = plane = step = 0
    for switch in range(cut.size):
        block[switch], place[switch] = pod * cut.planes + plane, turn * cut.plane_stride + step
        in_pod, step = in_pod + 1, step + 1
        if in_pod == cut.pod_size:
            pod, in_pod, turn, plane, step = pod + 1, 0, 0, 0, 0
        elif step == cut.plane_stride:
            turn, plane, step = (
                (turn + 1, 0, 0) if plane + 1 == cut.planes else (turn, plane + 1, 0)
            )
    return block, place


@inner
def _lay(out: Links, at: int, one: int, other: int, links: int) -> int:
    out.a[at], out.b[at], out.links[at] = one, other, links
    return at + 1


@loop
def _lay_uplinks(out: Links, at: int, below: _Cut, above: _Cut, blocks: int, uplinks: int) -> int:
    """Deal each lower switch's uplinks round the upper switches of its block.

    Those that wrap round are laid first, so that its peers ascend.
    """
    (block, place), first, members = _blocks(below), zeros(blocks + 2), zeros(above.size)
    sort_by_group(_blocks(above)[0], first, members)
    for switch in range(below.size):
        start, count = first[block[switch]], first[block[switch] + 1] - first[block[switch]]
        if count:
            each, extra, turn = uplinks // count, uplinks % count, uplinks * place[switch] % count
            peers = min(uplinks, count)
            wrapped = max(0, turn + peers - count)
            for peer in range(peers):
                link = peer - wrapped + peers * (peer < wrapped)
                other = members[start + (peer if peer < wrapped else turn + link)]
                at = _lay(out, at, below.first + switch, above.first + other, each + (link < extra))
    return at


@loop
def _lay_groups(
    out: Links, at: int, first: int, size: int, members: int, stride: int, links: int, mesh: bool
) -> int:
    """Write the side links of groups that are meshes or rings."""
    for switch in range(size):
        place = switch // stride % members
        after = min(members - 1 - place, (size - 1 - switch) // stride)
        for step in range(1, 1 + (after if mesh else min(after, 1))):
            at = _lay(out, at, first + switch, first + switch + step * stride, links)
        if not mesh and after == 0 and place > 1:
            at = _lay(out, at, first + switch, first + switch - place * stride, links)
    return at


@loop
def _lay_global(
    out: Links, at: int, first: int, size: int, members: int, stride: int, links: int
) -> int:
    """A group's ports go, round after round, to the groups +1, -1, +2, -2, ... away from it."""
    groups = (size - 1) // (members * stride) + 1
    for switch in range(size if groups > 1 else 0):
        group, place = switch // stride // members, switch // stride % members
        for port in range(place * links, (place + 1) * links):
            turn = port % (groups - 1)
            if turn % 2:
                continue
            other_group, other_port = (group + turn // 2 + 1) % groups, port + 1
            if turn == groups - 2 or port == members * links - 1:
                # With no backward port after it, it goes half way round, if there is a group there.
                other_group, other_port = group + groups // 2, port
                if groups % 2 or other_group >= groups:
                    continue
            other = (other_group * members + other_port // links) * stride + switch % stride
            if other < size:
                at = _lay(out, at, first + switch, first + other, 1)
    return at
