"""A wiring without its single GPUs: classes of like servers, and a multigraph of switches."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import DEEPEST_TIER, Graph, gpu_rows
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


class SwitchLinks(NamedTuple):
    """The links between switches, in both directions.

    Switch v has the edges from `first[v]` up to `first[v + 1]`, sorted by `peer` and then `gbps`.
    An edge is `links` parallel links, and `opposite` is the same edge from its other end.
    """

    first: Int32s
    peer: Int32s
    gbps: Int32s
    links: Int32s
    opposite: Int32s


class ServerClasses(NamedTuple):
    """Servers are of one class if their j-th GPUs have the same links, for every j.

    Classes are in the order of their first servers. With G GPUs a server, GPU j of class c has the
    rows from `first_row[c * G + j]` up to the next, sorted by `leaf` and then `gbps`.

    A class's *places* are its distinct leaves, as its rows come on them: those of class c are
    `place_leaf[first_place[c] : first_place[c + 1]]`, and a row's `place` is an index into them.
    """

    class_of: Int32s
    size: Int32s
    first_row: Int32s
    leaf: Int32s
    gbps: Int32s
    links: Int32s
    place: Int32s
    first_place: Int32s
    place_leaf: Int32s


class Compact(NamedTuple):
    """Switches count from 0. A `tier` is hops from the nearest GPU, or -1 if there is no path."""

    gpus: int
    server_gpus: int
    tier: Int32s
    servers: ServerClasses
    switches: SwitchLinks

    @property
    def switch_count(self) -> int:
        return len(self.tier)

    @property
    def rows(self) -> int:
        """How many rows the wiring has as a `Graph`."""
        bounds = self.servers.first_row[:: self.server_gpus]
        return int((bounds[1:] - bounds[:-1]).dot(self.servers.size)) + len(self.switches.peer) // 2

    @property
    def leaves(self) -> int:
        """The switches that join GPUs. In canonical order they come first."""
        return int(np.count_nonzero(self.tier == 1))


class Links(NamedTuple):
    """Row i is `links[i]` parallel links between the switches `a[i]` and `b[i]`."""

    a: Int32s
    b: Int32s
    gbps: Int32s
    links: Int32s


def empty_columns(columns: int, rows: int) -> list[Int32s]:
    """Arrays for a loop to fill."""
    return [np.empty(rows, np.int32) for _ in range(columns)]


def compact_of(graph: Graph | Compact, server_gpus: int, alike: Int32s | None = None) -> Compact:
    """The compact form of any graph, unless it has that already. Its switches keep their order.

    Servers that are known to be of one class may have the same number in `alike`, and the rest -1.
    """
    if isinstance(graph, Compact):
        return graph
    a, b, gbps, links = (np.array(column[gpu_rows(graph) :], np.int32) for column in graph[2:])
    switches = switch_links(Links(a - graph.gpus, b - graph.gpus, gbps, links), graph.switches)
    return joined(graph.gpus, server_gpus, _classes(graph, server_gpus, alike), switches)


def joined(gpus: int, server_gpus: int, servers: ServerClasses, switches: SwitchLinks) -> Compact:
    """The wiring of these servers and switches."""
    tier = _tiers(servers.place_leaf, switches.first, switches.peer)
    return Compact(gpus, server_gpus, tier, servers, switches)


@inner
def first_above(switches: SwitchLinks, switch: int) -> int:
    """The first of a switch's edges whose peer has a higher number, or the end of its edges."""
    low, high = switches.first[switch], switches.first[switch + 1]
    while low < high:
        middle = (low + high) >> 1
        if switches.peer[middle] > switch:
            high = middle
        else:
            low = middle + 1
    return int(low)


def switch_links(rows: Links, switches: int) -> SwitchLinks:
    """Rows may repeat and come in any order, but a pair's slower ones come first."""
    edges, are_sorted = _by_switch(rows, switches)
    return edges if are_sorted else transposed(*edges[:4], np.arange(switches, dtype=np.int32))


def graph_of_compact(compact: Compact) -> Graph:
    """The inverse of `compact_of`."""
    gpus, size, _, servers, switches = compact
    columns = Links(*empty_columns(4, compact.rows))
    _write_gpu_rows(columns, servers.class_of, size, *servers[2:6])
    _write_switch_rows(columns, gpus, switches)
    return Graph(gpus, compact.switch_count, *columns)


def switch_rows(compact: Compact) -> Links:
    """The rows of its graph that join two switches."""
    columns = Links(*empty_columns(4, len(compact.switches.peer) // 2))
    _write_switch_rows(columns, compact.gpus, compact.switches)
    return columns


def _classes(graph: Graph, size: int, alike: Int32s | None) -> ServerClasses:
    a, b, gbps, links = (column[: gpu_rows(graph)] for column in graph[2:])
    (server, gpu), servers = np.divmod(a, size), graph.gpus // size
    rows = np.column_stack((gpu, b - graph.gpus, gbps, links)).astype(np.int32)
    bounds = pairwise(np.searchsorted(server, np.arange(servers + 1, dtype=a.dtype)).tolist())
    numbers = zip([-1] * servers if alike is None else alike.tolist(), bounds, strict=True)
    keys = (rows[start:end].tobytes() if n < 0 else n for n, (start, end) in numbers)
    known: dict[bytes | int, int] = {}
    class_of = np.array([known.setdefault(key, len(known)) for key in keys])
    is_first = np.diff(np.maximum.accumulate(class_of), prepend=-1) > 0
    kept = np.flatnonzero(is_first.take(server))
    owner = class_of[server[kept]] * size + gpu[kept]
    first_row = np.searchsorted(owner, np.arange(len(known) * size + 1))
    columns = class_of, np.bincount(class_of), first_row, *rows[kept].T[1:]
    return _with_places(graph.switches, *[np.array(column, np.int32) for column in columns])


@inner
def server_classes(
    switches: int,
    class_of: Int32s,
    sizes: Int32s,
    first_row: Int32s,
    leaf: Int32s,
    gbps: Int32s,
    links: Int32s,
) -> ServerClasses:
    """The classes that have these rows, with their places."""
    classes = len(sizes)
    place, first_place, place_leaf = zeros(len(leaf)), zeros(classes + 1), zeros(len(leaf))
    places_until, places, size = zeros(switches), 0, (len(first_row) - 1) // classes
    for each in range(classes):
        start = places
        for row in range(first_row[each * size], first_row[(each + 1) * size]):
            if places_until[leaf[row]] <= start:
                place_leaf[places] = leaf[row]
                places_until[leaf[row]] = places = places + 1
            place[row] = places_until[leaf[row]] - 1 - start
        first_place[each + 1] = places
    return ServerClasses(
        class_of, sizes, first_row, leaf, gbps, links, place, first_place, place_leaf[:places]
    )


_with_places = loop(server_classes)


@loop
def _by_switch(rows: Links, switches: int) -> tuple[SwitchLinks, bool]:
    """Each switch's edges in the order of the rows, and whether its peers then ascend.

    Writes in no order are the dearest, so those that would equal the first row's are not made.
    """
    a, b, edges = rows.a, rows.b, 2 * len(rows.a)
    first, peer, opposite = zeros(switches + 2), zeros(edges), zeros(edges)
    gbps, links = zeros(edges), zeros(edges)
    usual_gbps, usual_links = (rows.gbps[0], rows.links[0]) if edges else (0, 0)
    for edge in range(edges):
        gbps[edge], links[edge] = usual_gbps, usual_links
    for row in range(len(a)):
        first[a[row] + 2] += 1
        first[b[row] + 2] += 1
    for switch in range(switches):
        first[switch + 2] += first[switch + 1]
    for row in range(len(a)):
        low, high = a[row], b[row]
        one, other = first[low + 1], first[high + 1]
        first[low + 1], first[high + 1] = one + 1, other + 1
        peer[one], peer[other], opposite[one], opposite[other] = high, low, other, one
        if rows.gbps[row] != usual_gbps:
            gbps[one] = gbps[other] = rows.gbps[row]
        if rows.links[row] != usual_links:
            links[one] = links[other] = rows.links[row]
    first = first[: switches + 1]
    return SwitchLinks(first, peer, gbps, links, opposite), _ascend(first, peer)


@inner
def _ascend(first: Int32s, peer: Int32s) -> bool:
    """Whether each switch's peers do."""
    falls = 0
    for edge in range(1, len(peer)):
        falls += peer[edge] <= peer[edge - 1]
    for switch in range(len(first) - 1):
        if 0 < first[switch] < first[switch + 1]:
            falls -= peer[first[switch]] <= peer[first[switch] - 1]
    return falls == 0


@loop
def transposed(
    old_first: Int32s, old_peer: Int32s, old_gbps: Int32s, old_links: Int32s, order: Int32s
) -> SwitchLinks:
    """The switches of `order`, renumbered, with their edges sorted and repeated ones added up.

    Each switch in turn writes itself into its peers' lists, which are therefore in order.
    """
    first, end, edges = zeros(len(order) + 1), zeros(len(old_first)), len(old_peer)
    for switch in range(len(order)):
        old = order[switch]
        end[old], first[switch + 1] = (
            first[switch],
            first[switch] + old_first[old + 1] - old_first[old],
        )
    peer, gbps, links, opposite = zeros(edges), zeros(edges), zeros(edges), zeros(edges)
    for switch in range(len(order)):
        for edge in range(old_first[order[switch]], old_first[order[switch] + 1]):
            at = end[old_peer[edge]]
            end[old_peer[edge]], peer[at], opposite[at] = at + 1, switch, edge
    for edge in range(edges):
        gbps[edge], links[edge] = old_gbps[opposite[edge]], old_links[opposite[edge]]
    if not _ascend(first, peer):
        edges = _add_up_repeats(first, peer, gbps, links)
    for switch in range(len(order)):
        end[switch] = first[switch]
    for edge in range(edges):
        opposite[edge] = end[peer[edge]]
        end[peer[edge]] += 1
    return SwitchLinks(first, peer[:edges], gbps[:edges], links[:edges], opposite[:edges])


@inner
def _add_up_repeats(first: Int32s, peer: Int32s, gbps: Int32s, links: Int32s) -> int:
    edges = 0
    for switch in range(len(first) - 1):
        start, first[switch] = first[switch], edges
        for edge in range(start, first[switch + 1]):
            if edge > start and peer[edge] == peer[edges - 1] and gbps[edge] == gbps[edges - 1]:
                links[edges - 1] += links[edge]
                continue
            if edges < edge:
                peer[edges], gbps[edges], links[edges] = peer[edge], gbps[edge], links[edge]
            edges += 1
    first[len(first) - 1] = edges
    return edges


@loop
def _tiers(leaves: Int32s, first: Int32s, peer: Int32s) -> Int32s:
    switches = len(first) - 1
    tier: Int32s = zeros(switches)
    queue, done, found = zeros(switches), 0, 0
    for switch in range(switches):
        tier[switch] = -1
    for place in range(len(leaves)):
        if tier[leaves[place]] < 0:
            tier[leaves[place]], queue[found], found = 1, leaves[place], found + 1
    while done < found < switches and tier[queue[done]] < DEEPEST_TIER:
        switch, done = queue[done], done + 1
        for edge in range(first[switch], first[switch + 1]):
            if tier[peer[edge]] < 0:
                tier[peer[edge]], queue[found], found = tier[switch] + 1, peer[edge], found + 1
    return tier


@loop
def _write_gpu_rows(
    out: Links,
    class_of: Int32s,
    size: int,
    first_row: Int32s,
    leaf: Int32s,
    gbps: Int32s,
    links: Int32s,
) -> None:
    at, gpus, gpu = 0, len(class_of) * size, zeros(len(leaf))
    for like in range(len(first_row) - 1):
        for row in range(first_row[like], first_row[like + 1]):
            gpu[row] = like
    for server in range(len(class_of)):
        like = class_of[server] * size
        start, rows = first_row[like], first_row[like + size] - first_row[like]
        for row in range(rows):
            out.a[at + row] = server * size + gpu[start + row] - like
            out.b[at + row] = gpus + leaf[start + row]
            out.gbps[at + row], out.links[at + row] = gbps[start + row], links[start + row]
        at += rows


@loop
def _write_switch_rows(out: Links, gpus: int, switches: SwitchLinks) -> None:
    at = len(out.a) - len(switches.peer) // 2
    for switch in range(len(switches.first) - 1):
        start = first_above(switches, switch)
        edges = switches.first[switch + 1] - start
        for edge in range(edges):
            out.a[at + edge], out.b[at + edge] = gpus + switch, gpus + switches.peer[start + edge]
        for edge in range(edges):
            out.gbps[at + edge] = switches.gbps[start + edge]
            out.links[at + edge] = switches.links[start + edge]
        at += edges
