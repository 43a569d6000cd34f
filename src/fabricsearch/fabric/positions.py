"""The order of each GPU's ports, which exports number and stock NCCL pairs.

Ports go by speed, plane, wing and leaf, so that those of one position are in one plane on every
GPU. A *plane* is a set of switches that are joined without a GPU. Where planes meet at the top, as
in a core that they share, a *wing* is a set that is joined without the highest tiers.
"""

import numpy as np

from fabricsearch.fabric.compact import Compact, Links, ServerClasses, switch_links
from fabricsearch.fabric.graph import Integers, components
from fabricsearch.fabric.islands import islands_of
from fabricsearch.fabric.memo import per_wiring
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros

EMPTY = -1
_LEAST_WING = 2
"""In tiers."""
_RECENT = 1 << 13


class Unfinished(Compact):
    """A wiring that has only some `switches_built` of a `final` one, and keeps its ports' order."""

    final: Compact
    switches_built: Integers


def leaf_order(compact: Compact, by_position: bool = True) -> Int32s:
    """For each leaf, the key by which a GPU sorts those of its ports that have one speed.

    Wings count only if ports pair `by_position`, so stored campaigns keep their cabling.
    """
    if isinstance(compact, Unfinished):
        return leaf_order(compact.final, by_position)[compact.switches_built]
    of_plane, of_wing, of_leaf = _colourings(compact, by_position)
    colours = int(of_leaf.max()) + 1
    keys: Int32s = (of_plane * colours + of_wing) * colours + of_leaf
    return keys


def leaf_planes(compact: Compact) -> Int32s:
    """Few numbers that differ for any two leaves of a GPU: by plane or wing, if those do."""
    first_row, leaf = compact.servers.first_row, compact.servers.leaf
    if _most_ports(first_row, compact.servers.links) == 1:
        return np.zeros_like(compact.tier)
    of_plane, of_wing, of_leaf = _colourings(compact, True)
    for colours in of_plane, of_wing:
        if isinstance(colours, np.ndarray) and _all_differ(first_row, leaf, colours):
            return colours.copy()
    return of_leaf.copy()


@per_wiring
def _colourings(compact: Compact, by_position: bool) -> tuple[Int32s, Int32s | int, Int32s]:
    """For each leaf, the colours of its plane, of its wing and of itself."""
    planes, switches = islands_of(compact, False).of, compact.switch_count
    first_row, leaf = compact.servers.first_row, compact.servers.leaf
    of_plane, of_leaf = (_colours(first_row, own, switches) for own in (planes[leaf], leaf))
    colours, has_wings = int(of_leaf.max()) + 1, by_position and compact.tier.max() > _LEAST_WING
    of_wing = _wing_colours(compact, colours) if has_wings and of_plane.max() + 1 < colours else 0
    return of_plane[planes], of_wing, of_leaf


@loop
def _all_differ(first_row: Int32s, leaf: Int32s, colour: Int32s) -> bool:
    for gpu in range(len(first_row) - 1):
        for row in range(first_row[gpu], first_row[gpu + 1]):
            for other in range(first_row[gpu], row):
                if leaf[row] != leaf[other] and colour[leaf[row]] == colour[leaf[other]]:
                    return False
    return True


@per_wiring
def port_rows(compact: Compact, by_position: bool) -> Int32s:
    """The row of each port, or EMPTY, indexed by GPU of a class and by port.

    Unless they go `by_position`, ports are in the order of their rows. If they do, a GPU with fewer
    than others is taken to have lost some: the rest keep the positions that their leaves have.
    """
    servers = compact.servers
    width = _most_ports(servers.first_row, servers.links)
    rows = _rows_in_turn(servers.first_row, servers.links, width)
    if by_position and width > 1:
        _sort_ports(rows, width, servers, leaf_order(compact))
        _leave_gaps(rows, width, servers.leaf, compact.switch_count)
    return rows.reshape(-1, width)


def sorted_port_rows(compact: Compact, of_leaf: Int32s | None) -> Int32s:
    """The row of each port of each GPU of a class, in turn or by speed and `leaf_order`."""
    servers = compact.servers
    width = _most_ports(servers.first_row, servers.links)
    rows = _rows_in_turn(servers.first_row, servers.links, width)
    if of_leaf is not None:
        _sort_ports(rows, width, servers, of_leaf)
    return rows


def of_ports(column: Int32s, rows: Int32s, empty: int = EMPTY) -> Int32s:
    """A column of the rows, in the shape of `port_rows`."""
    values: Int32s = np.append(column, np.int32(empty)).take(rows)
    return values


def _wing_colours(compact: Compact, most: int) -> Int32s | int:
    """Of the largest wings that part each GPU's leaves with at `most` so many colours, or 0."""
    servers, tier, (first, peer, *_) = compact.servers, compact.tier, compact.switches
    own = np.repeat(np.arange(len(tier)), np.diff(first))
    pairs = _meetings(servers.first_row, servers.leaf)[2]
    for top in range(int(tier.max()) - 1, _LEAST_WING - 1, -1):
        below = (own < peer) & (tier[own] <= top) & (tier[peer] <= top)
        wings = components(len(tier), own[below], peer[below])
        if _meetings(servers.first_row, wings[servers.leaf])[2] == pairs:
            colours = _colours(servers.first_row, wings[servers.leaf], len(tier))
            if colours.max() < most:
                return colours.take(wings)
    return 0


def _colours(first_row: Int32s, reached: Int32s, switches: int) -> Int32s:
    """Few numbers, which differ for any two switches that one GPU's rows have `reached`."""
    a, b, _ = _meetings(first_row, reached)
    nothing = np.zeros_like(a)
    return _first_free_colours(*switch_links(Links(a, b, nothing, nothing), switches)[:2])


@loop
def _meetings(first_row: Int32s, reached: Int32s) -> tuple[Int32s, Int32s, int]:
    """The pairs that meet at a GPU, with most repeats left out, and their count with all."""
    room = 0
    for gpu in range(len(first_row) - 1):
        rows = first_row[gpu + 1] - first_row[gpu]
        room += rows * (rows - 1) // 2
    a, b, recent, at, count = zeros(room), zeros(room), zeros(_RECENT), 0, 0
    for gpu in range(len(first_row) - 1):
        for row in range(first_row[gpu], first_row[gpu + 1]):
            for other in range(first_row[gpu], row):
                one, another = reached[row], reached[other]
                cell, count = (one * 97 + another) & (_RECENT - 1), count + (one != another)
                if one != another and (a[recent[cell]] != one or b[recent[cell]] != another):
                    a[at], b[at], recent[cell], at = one, another, at, at + 1
    return a[:at], b[:at], count


@loop
def _first_free_colours(first: Int32s, peer: Int32s) -> Int32s:
    """Going breadth first, two are enough wherever two can be."""
    nodes, done, found = len(first) - 1, 0, 0
    colour: Int32s = zeros(nodes)
    queue, place, taken_for = zeros(nodes), zeros(nodes), zeros(nodes + 1)
    for root in range(nodes):
        if not place[root]:
            queue[found], place[root], found = root, found + 1, found + 1
        while done < found:
            node, done = queue[done], done + 1
            for edge in range(first[node], first[node + 1]):
                if not place[peer[edge]]:
                    queue[found], place[peer[edge]], found = peer[edge], found + 1, found + 1
                elif place[peer[edge]] < done:
                    taken_for[colour[peer[edge]]] = done
            while taken_for[colour[node]] == done:
                colour[node] += 1
    return colour


@loop
def _most_ports(first_row: Int32s, links: Int32s) -> int:
    most = 1
    for gpu in range(len(first_row) - 1):
        ports = 0
        for row in range(first_row[gpu], first_row[gpu + 1]):
            ports += links[row]
        most = max(most, ports)
    return most


@loop
def _rows_in_turn(first_row: Int32s, links: Int32s, width: int) -> Int32s:
    rows: Int32s = zeros((len(first_row) - 1) * width)
    for gpu in range(len(first_row) - 1):
        port = gpu * width
        for row in range(first_row[gpu], first_row[gpu + 1]):
            for _ in range(links[row]):
                rows[port], port = row, port + 1
        for unused in range(port, (gpu + 1) * width):
            rows[unused] = EMPTY
    return rows


@loop
def _sort_ports(rows: Int32s, width: int, servers: ServerClasses, key: Int32s) -> None:
    """By insertion, which leaves ties in the order of their leaves."""
    for first in range(0, len(rows), width):
        for port in range(first + 1, first + width):
            at, row = port, rows[port]
            while at > first and row != EMPTY and _precedes(servers, key, row, rows[at - 1]):
                rows[at], at = rows[at - 1], at - 1
            rows[at] = row


@inner
def _precedes(servers: ServerClasses, key: Int32s, row: int, other: int) -> bool:
    if servers.gbps[row] != servers.gbps[other]:
        return bool(servers.gbps[row] < servers.gbps[other])
    return bool(key[servers.leaf[row]] < key[servers.leaf[other]])


@loop
def _leave_gaps(rows: Int32s, width: int, leaf: Int32s, switches: int) -> None:
    """Move a short GPU's ports up, each towards its leaf's position on some GPU that has all."""
    usual = zeros(switches)
    for first in range(0, len(rows), width):
        if rows[first + width - 1] != EMPTY:
            for position in range(width - 1, -1, -1):
                usual[leaf[rows[first + position]]] = position
    for first in range(0, len(rows), width):
        position = 0
        while position < width and rows[first + width - 1] == EMPTY:
            row = rows[first + position]
            if row != EMPTY and usual[leaf[row]] > position:
                for port in range(first + width - 1, first + position, -1):
                    rows[port] = rows[port - 1]
                rows[first + position] = EMPTY
            position += 1
