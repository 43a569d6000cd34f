"""The canonical order of a wiring's switches, and the key that follows from it."""

import hashlib
from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import Any

import numpy as np

from fabricsearch.fabric.compact import (
    Compact,
    graph_of_compact,
    server_classes,
    switch_rows,
    transposed,
)
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.labelling import Edges, canonical_ranks
from fabricsearch.fabric.memo import Memo
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import (
    Hashes,
    Int32s,
    Int64s,
    inner,
    scramble,
    wrap,
    zero_hashes,
    zeros,
)


class Wiring:
    """Servers and switches, with the switches in canonical order."""

    def __init__(self, compact: Compact, offer: str = "") -> None:
        self.compact, self.offer = compact, offer
        self._memo = Memo.of(compact)  # Workers build other wirings before they score this one.

    @cached_property
    def graph(self) -> Graph:
        """The wiring as a graph with a node for every GPU."""
        return graph_of_compact(self.compact)

    @cached_property
    def key(self) -> str:
        """A digest of the whole graph and of its offer, in 32 hexadecimal digits.

        So two different wirings never share one, whatever the labelling does.
        """
        each, columns = _key_columns(self.compact)
        digest = _opening(self.compact.gpus, each).copy()
        for column in columns:
            digest.update(column.astype("<i4", copy=False).data)
        digest.update(self.offer.encode())
        return str(digest.hexdigest()[:32])


def _key_columns(compact: Compact) -> tuple[int, Sequence[Int32s]]:
    """The rows that every GPU has, or 0, and the graph's columns without their `_opening`."""
    servers = compact.servers
    if not (each := _common_length(servers.first_row)):
        return 0, graph_of_compact(compact)[2:]
    a, *others = switch_rows(compact)
    columns, of_classes = [a], (servers.leaf + np.int32(compact.gpus), servers.gbps, servers.links)
    for own, rest in zip(of_classes, others, strict=True):
        columns += own.reshape(len(servers.size), -1).take(servers.class_of, 0), rest
    return each, columns


@loop
def _common_length(first: Int32s) -> int:
    differences = 0
    for each in range(len(first)):
        differences |= first[each] ^ each * first[1]
    return 0 if differences else int(first[1])


@lru_cache(maxsize=256)
def _opening(gpus: int, rows_a_gpu: int) -> Any:
    """The digest of what all wirings with so many rows for each GPU begin with."""
    ends = np.repeat(np.arange(gpus, dtype="<i4"), rows_a_gpu)
    return hashlib.sha256(gpus.to_bytes(4, "little") + ends.tobytes())


def canonical_wiring(compact: Compact, offer: str = "") -> Wiring:
    """The wiring, whatever the order of its switches."""
    return Wiring(in_order(compact, canonical_order(compact)), offer)


def canonical_order(compact: Compact) -> Int32s:
    """The switches by tier, then by the first GPU below them, and then by their labelling.

    GPUs keep their labels, so a switch's GPUs are its colour, and only the links between switches
    need labelling.
    """
    _, size, tier, servers, switches = compact
    colour = _colours(len(tier), size, servers.class_of, *servers[2:6])
    ranks = canonical_ranks(colour, _labelled_edges(*switches[:4]))
    keys = ranks.astype(np.int64)
    _by_tier_and_gpu(keys, first_two_gpus(compact)[0], compact.gpus, tier, *switches[:2])
    return keys.argsort().astype(np.int32)


def in_order(compact: Compact, order: Int32s) -> Compact:
    """The same wiring, in which the switch `order[v]` has become v."""
    servers = compact.servers
    rows = _renamed_rows(order, *servers[2:6])
    return compact._replace(
        tier=compact.tier[order],
        servers=server_classes(
            len(order), servers.class_of, servers.size, servers.first_row, *rows
        ),
        switches=transposed(*compact.switches[:4], order),
    )


def first_two_gpus(compact: Compact) -> tuple[Int32s, Int32s]:
    """For each switch, the lowest rank among its GPUs and the next, or `gpus` for want of one."""
    _, size, tier, servers, _ = compact
    return _first_two_gpus(len(tier), size, servers.class_of, servers.first_row, servers.leaf)


@loop
def _first_two_gpus(
    switches: int, size: int, class_of: Int32s, first_row: Int32s, leaf: Int32s
) -> tuple[Int32s, Int32s]:
    first, second, met = zeros(switches), zeros(switches), zeros(len(class_of))
    for switch in range(switches):
        first[switch] = second[switch] = len(class_of) * size
    for server in range(len(class_of)):
        met[class_of[server]] += 1
        for place in range(size if met[class_of[server]] <= 2 else 0):
            gpu, like = server * size + place, class_of[server] * size + place
            for row in range(first_row[like], first_row[like + 1]):
                if gpu <= first[leaf[row]]:
                    first[leaf[row]] = gpu
                elif gpu < second[leaf[row]]:
                    second[leaf[row]] = gpu
    return first, second


@loop
def _by_tier_and_gpu(
    ranks: Int64s, first_gpu: Int32s, gpus: int, tier: Int32s, first: Int32s, peer: Int32s
) -> None:
    """Put each switch's tier and first GPU before its rank. GPUs are passed up, tier by tier."""
    level, more = 1, True
    while more:
        more = False
        for switch in range(len(tier)):
            more |= tier[switch] > level
            if tier[switch] == level:
                least = first_gpu[switch]
                for edge in range(first[switch], first[switch + 1] if level > 1 else 0):
                    if tier[peer[edge]] == level - 1:
                        least = min(least, first_gpu[peer[edge]])
                first_gpu[switch] = least
                ranks[switch] += (level * gpus + least) * len(tier)
        level += 1


@inner
def _label(gbps: int, links: int) -> int:
    label: int = scramble(gbps * 2**32 + links) | wrap(1)
    return label


@loop
def _colours(
    switches: int,
    size: int,
    class_of: Int32s,
    first_row: Int32s,
    leaf: Int32s,
    gbps: Int32s,
    links: Int32s,
) -> Hashes:
    """For each switch, the sum over its GPUs of the rank's hash times the row's label."""
    colour: Hashes = zero_hashes(switches)
    ranks = zero_hashes(len(first_row) - 1)
    for server in range(len(class_of)):
        for place in range(size):
            like = class_of[server] * size + place
            ranks[like] = wrap(ranks[like] + scramble(server * size + place))
    label = wrap(0)
    for like in range(len(ranks)):
        for row in range(first_row[like], first_row[like + 1]):
            if not row or gbps[row] != gbps[row - 1] or links[row] != links[row - 1]:
                label = _label(gbps[row], links[row])
            colour[leaf[row]] = wrap(colour[leaf[row]] + ranks[like] * label)
    return colour


@loop
def _labelled_edges(first: Int32s, peer: Int32s, gbps: Int32s, links: Int32s) -> Edges:
    edges, at = len(peer) // 2, 0
    a, b, label = zeros(edges), zeros(edges), zero_hashes(edges)
    for switch in range(len(first) - 1):
        for edge in range(first[switch], first[switch + 1]):
            if peer[edge] > switch:
                a[at], b[at], label[at] = switch, peer[edge], _label(gbps[edge], links[edge])
                at += 1
    return Edges(a, b, label)


@loop
def _renamed_rows(
    order: Int32s, first_row: Int32s, old_leaf: Int32s, old_gbps: Int32s, old_links: Int32s
) -> tuple[Int32s, Int32s, Int32s]:
    """Each GPU's few rows are sorted again, by insertion."""
    rank, rows = zeros(len(order)), len(old_leaf)
    leaf, gbps, links = zeros(rows), zeros(rows), zeros(rows)
    for switch in range(len(order)):
        rank[order[switch]] = switch
    for like in range(len(first_row) - 1):
        for row in range(first_row[like], first_row[like + 1]):
            at, switch = row, rank[old_leaf[row]]
            while at > first_row[like] and leaf[at - 1] > switch:
                leaf[at], gbps[at], links[at] = leaf[at - 1], gbps[at - 1], links[at - 1]
                at -= 1
            leaf[at], gbps[at], links[at] = switch, old_gbps[row], old_links[row]
    return leaf, gbps, links
