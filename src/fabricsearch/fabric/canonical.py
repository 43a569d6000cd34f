"""The canonical order of a wiring's switches, and the key that follows from it."""

import hashlib
from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import Any

import numpy as np

from fabricsearch.fabric.compact import (
    Compact,
    ServerClasses,
    SwitchLinks,
    first_above,
    graph_of_compact,
    server_classes,
    switch_rows,
)
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.labelling import Edges, canonical_ranks
from fabricsearch.fabric.memo import Memo
from fabricsearch.fabric.numbering import ascending
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import (
    Hashes,
    Int32s,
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
    return _order(compact, canonical_ranks(*_coloured(compact)))


@loop
def _coloured(compact: Compact) -> tuple[Hashes, Edges]:
    return _colours(compact), _labelled_edges(compact.switches)


@loop
def in_order(compact: Compact, order: Int32s) -> Compact:
    """The same wiring, in which the switch `order[v]` has become v."""
    rank, tier = zeros(len(order)), zeros(len(order))
    for switch in range(len(order)):
        rank[order[switch]], tier[switch] = switch, compact.tier[order[switch]]
    servers, switches = _renamed_rows(compact.servers, rank), compact.switches
    return Compact(compact.gpus, compact.server_gpus, tier, servers, _moved(switches, order, rank))


@inner
def first_two_gpus(compact: Compact) -> tuple[Int32s, Int32s]:
    """For each switch, the lowest rank among its GPUs and the next, or `gpus` for want of one."""
    switches, size, servers = len(compact.tier), compact.server_gpus, compact.servers
    class_of, first_row, leaf = servers.class_of, servers.first_row, servers.leaf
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
def _order(compact: Compact, ranks: Int32s) -> Int32s:
    """Each switch's tier and first GPU go before its rank. GPUs are passed up, tier by tier."""
    gpus, tier, first, peer = (
        compact.gpus,
        compact.tier,
        compact.switches.first,
        compact.switches.peer,
    )
    first_gpu, keys = first_two_gpus(compact)[0], zero_hashes(len(tier))
    for switch in range(len(tier)):
        keys[switch] = wrap(ranks[switch])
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
                keys[switch] += wrap((level * gpus + least) * len(tier))
        level += 1
    return ascending(keys)


@inner
def _label(gbps: int, links: int) -> int:
    label: int = scramble(gbps * 2**32 + links) | wrap(1)
    return label


@inner
def _colours(compact: Compact) -> Hashes:
    """For each switch, the sum over its GPUs of the rank's hash times the row's label."""
    colour: Hashes = zero_hashes(len(compact.tier))
    size, (class_of, _, first_row, leaf, gbps, links) = compact.server_gpus, compact.servers[:6]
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


@inner
def _labelled_edges(switches: SwitchLinks) -> Edges:
    first, peer, gbps, links, _ = switches
    edges, at = len(peer) // 2, 0
    a, b, label = zeros(edges), zeros(edges), zero_hashes(edges)
    for switch in range(len(first) - 1):
        start = first_above(switches, switch)
        for edge in range(first[switch + 1] - start):
            a[at + edge], b[at + edge] = switch, peer[start + edge]
            label[at + edge] = _label(gbps[start + edge], links[start + edge])
        at += first[switch + 1] - start
    return Edges(a, b, label)


@inner
def _renamed_rows(servers: ServerClasses, rank: Int32s) -> ServerClasses:
    """Each GPU's few rows are sorted again, by insertion."""
    first_row, rows = servers.first_row, len(servers.leaf)
    leaf, gbps, links = zeros(rows), zeros(rows), zeros(rows)
    for like in range(len(first_row) - 1):
        for row in range(first_row[like], first_row[like + 1]):
            at, switch = row, rank[servers.leaf[row]]
            while at > first_row[like] and leaf[at - 1] > switch:
                leaf[at], gbps[at], links[at] = leaf[at - 1], gbps[at - 1], links[at - 1]
                at -= 1
            leaf[at], gbps[at], links[at] = switch, servers.gbps[row], servers.links[row]
    return server_classes(len(rank), servers.class_of, servers.size, first_row, leaf, gbps, links)


@inner
def _moved(old: SwitchLinks, order: Int32s, rank: Int32s) -> SwitchLinks:
    """Each switch in turn takes the next place in its peers' lists, which are therefore in order.

    An edge then learns its own place from its opposite, so all writes stay within one switch's.
    """
    first, end, edges = zeros(len(order) + 1), zeros(len(order)), len(old.peer)
    for switch in range(len(order)):
        own = order[switch]
        end[own] = first[switch]
        first[switch + 1] = first[switch] + old.first[own + 1] - old.first[own]
    back, opposite = zeros(edges), zeros(edges)
    peer, gbps, links = zeros(edges), zeros(edges), zeros(edges)
    for switch in range(len(order)):
        for edge in range(old.first[order[switch]], old.first[order[switch] + 1]):
            other = old.peer[edge]
            at = end[other]
            back[edge], end[other] = at, at + 1
    for edge in range(edges):
        at = back[old.opposite[edge]]
        peer[at], opposite[at] = rank[old.peer[edge]], back[edge]
        gbps[at], links[at] = old.gbps[edge], old.links[edge]
    return SwitchLinks(first, peer, gbps, links, opposite)
