"""The order of each GPU's ports, which exports number and stock NCCL pairs.

Ports go by speed, plane, wing and leaf, so that those of one position are in one plane on every
GPU. A *plane* is a set of switches that are joined without a GPU. Where planes meet at the top, as
in a core that they share, a *wing* is a set that is joined without the highest tiers.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact, ServerClasses, SwitchLinks, first_above
from fabricsearch.fabric.graph import Integers, roots_of
from fabricsearch.fabric.islands import islands_of
from fabricsearch.fabric.memo import per_wiring
from fabricsearch.fabric.numbering import rows_at, sort_by_group
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros

EMPTY = -1
_LEAST_WING = 2
"""In tiers."""
_RECENT = 1 << 10
_IN_TURN = np.zeros(0, np.int32)


class Unfinished(Compact):
    """A wiring that has only some `switches_built` of a `final` one, and keeps its ports' order."""

    final: Compact
    switches_built: Integers


class _Colouring(NamedTuple):
    """Few numbers, which differ for any two of some sets of switches that one GPU touches."""

    of: Int32s
    """By switch, its set's."""
    colours: int
    parts_leaves: bool
    """Whether no two leaves of a GPU are in one set."""


def leaf_order(compact: Compact, by_position: bool = True) -> Int32s:
    """For each leaf, the key by which a GPU sorts those of its ports that have one speed.

    Wings count only if ports pair `by_position`, so stored campaigns keep their cabling.
    """
    if isinstance(compact, Unfinished):
        return leaf_order(compact.final, by_position)[compact.switches_built]
    first, *others = _colourings(compact, by_position)
    keys = first.of
    for each in others:
        keys = keys * np.int32(each.colours) + each.of
    return keys


def leaf_planes(compact: Compact) -> Int32s:
    """Few numbers that differ for any two leaves of a GPU: by plane or wing, if those do."""
    if most_ports(compact) == 1:
        return np.zeros_like(compact.tier)
    return _colourings(compact, True)[-1].of.copy()


@per_wiring
def _colourings(compact: Compact, by_position: bool) -> list[_Colouring]:
    """That of the planes. Unless it parts each GPU's leaves, that of the wings or the leaves."""
    servers, tier = compact.servers, compact.tier
    planes = _colouring(servers, islands_of(compact, False).of)
    if planes.parts_leaves:
        return [planes]
    leaves = _colouring(servers, np.arange(len(tier), dtype=np.int32))
    if by_position and planes.colours < leaves.colours:
        for top in range(int(tier.max()) - 1, _LEAST_WING - 1, -1):
            wings = _colouring(servers, _wings(compact.switches, tier, top))
            if wings.parts_leaves and wings.colours <= leaves.colours:
                return [planes, wings]
    return [planes, leaves]


@per_wiring
def most_ports(compact: Compact) -> int:
    """The most that any GPU has, or 1."""
    return _most_ports(compact.servers.first_row, compact.servers.links)


@per_wiring
def port_rows(compact: Compact, by_position: bool) -> Int32s:
    """The row of each port, or EMPTY, indexed by GPU of a class and by port.

    Unless they go `by_position`, ports are in the order of their rows. If they do, a GPU with fewer
    than others is taken to have lost some: the rest keep the positions that their leaves have.
    """
    width = most_ports(compact)
    of_leaf = leaf_order(compact) if by_position and width > 1 else _IN_TURN
    return _port_rows(compact.servers, width, of_leaf, True).reshape(-1, width)


def sorted_port_rows(compact: Compact, of_leaf: Int32s | None) -> Int32s:
    """The row of each port of each GPU of a class, in turn or by speed and `leaf_order`."""
    keys = _IN_TURN if of_leaf is None else of_leaf
    return _port_rows(compact.servers, most_ports(compact), keys, False)


def of_ports(column: Int32s, rows: Int32s, empty: int = EMPTY) -> Int32s:
    """A column of the rows, in the shape of `port_rows`."""
    values: Int32s = np.append(column, np.int32(empty)).take(rows)
    return values


@loop
def _wings(switches: SwitchLinks, tier: Int32s, top: int) -> Int32s:
    """For each switch, the lowest that it is joined to without the tiers above `top`."""
    a, b, at = zeros(len(switches.peer) // 2), zeros(len(switches.peer) // 2), 0
    for switch in range(len(tier)):
        if tier[switch] <= top:
            for edge in range(first_above(switches, switch), switches.first[switch + 1]):
                if tier[switches.peer[edge]] <= top:
                    a[at], b[at], at = switch, switches.peer[edge], at + 1
    return roots_of(len(tier), a[:at], b[:at])


@loop
def _colouring(servers: ServerClasses, name: Int32s) -> _Colouring:
    """Switch v is in the set that is named after the switch `name[v]`."""
    tail, head, parts_leaves = _meetings(servers.first_row, servers.leaf, name)
    first, by_head = zeros(len(name) + 2), zeros(len(head))
    sort_by_group(head, first, by_head)
    first, by_tail = zeros(len(name) + 2), zeros(len(head))
    sort_by_group(rows_at(tail, 1, by_head), first, by_tail)
    peer = rows_at(head, 1, rows_at(by_head, 1, by_tail))
    colour, colours = _first_free_colours(first[: len(name) + 1], peer), 1
    for switch in range(len(name)):
        colours = max(colours, colour[switch] + 1)
    return _Colouring(rows_at(colour, 1, name), colours, parts_leaves)


@inner
def _meetings(first_row: Int32s, leaf: Int32s, name: Int32s) -> tuple[Int32s, Int32s, bool]:
    """The pairs of sets that meet at a GPU, both ways round and with most repeats left out."""
    a, b, recent, at, parts_leaves = zeros(_RECENT), zeros(_RECENT), zeros(_RECENT), 0, True
    for gpu in range(len(first_row) - 1):
        for row in range(first_row[gpu] + 1, first_row[gpu + 1]):
            most = 2 * (row - first_row[gpu])
            if at + most > len(a):
                a, b = _longer(a, most), _longer(b, most)
            for other in range(first_row[gpu], row):
                one, another = name[leaf[row]], name[leaf[other]]
                cell = (one * 97 + another) & (_RECENT - 1)
                if one == another:
                    parts_leaves &= leaf[row] == leaf[other]
                elif a[recent[cell]] != one or b[recent[cell]] != another:
                    a[at], b[at], a[at + 1], b[at + 1] = one, another, another, one
                    recent[cell], at = at, at + 2
    return a[:at], b[:at], parts_leaves


@inner
def _longer(values: Int32s, more: int) -> Int32s:
    """The same with twice the room, and so much more."""
    longer: Int32s = zeros(2 * len(values) + more)
    for at in range(len(values)):
        longer[at] = values[at]
    return longer


@inner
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
def _port_rows(servers: ServerClasses, width: int, key: Int32s, leaves_gaps: bool) -> Int32s:
    """They are in turn if there are no keys."""
    rows = _rows_in_turn(servers.first_row, servers.links, width)
    if len(key):
        _sort_ports(rows, width, servers, key)
        if leaves_gaps:
            _leave_gaps(rows, width, servers.leaf, len(key))
    return rows


@inner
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


@inner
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


@inner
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
