"""The connected sets of switches, and which of them each server or GPU touches."""

from typing import NamedTuple

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.memo import per_wiring
from fabricsearch.fabric.numbering import number_rows, rows_at
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, set_size, zero_sets, zeros


class Members(NamedTuple):
    """Member m is `size[m]` like servers, or like GPUs, on `leaf[first[m] : first[m + 1]]`.

    Each `a_class` members in a row belong to one class of servers.
    """

    first: Int32s
    leaf: Int32s
    size: Int32s
    a_class: int


class Forest(NamedTuple):
    """A depth-first search. Switch v and those below it are `order[place[v] : end[v]]`."""

    order: Int32s
    place: Int32s
    end: Int32s
    parent: Int32s
    hangs: Int32s
    """Whether those have no way out but by v's parent."""


class Islands(NamedTuple):
    """`of[v]` is the lowest switch of v's island."""

    of: Int32s
    splits: Int32s
    """Above 0 for a switch without which two other leaves of its island would be parted."""
    forest: Forest


class Contacts(NamedTuple):
    """Members are of one kind if they touch the same islands."""

    kind: Int32s
    islands: Int32s
    """For each kind, `width` numbers: its islands, and then -1."""
    width: int
    size: Int32s
    """For each island, the servers or GPUs that touch it."""
    spanning: int
    """So many islands touch them all."""
    example: Int32s
    """For each kind, its first member."""


def server_members(compact: Compact) -> Members:
    """The classes of servers."""
    servers = compact.servers
    return Members(servers.first_place, servers.place_leaf, servers.size, 1)


def gpu_members(compact: Compact) -> Members:
    """Each GPU of each class."""
    servers, size = compact.servers, compact.server_gpus
    return Members(servers.first_row, servers.leaf, servers.size.repeat(size), size)


@per_wiring
def islands_of(compact: Compact, forwarding: bool) -> Islands:
    """The connected components with every switch up. With `forwarding`, GPUs join them too."""
    first, peer = compact.switches[:2]
    if forwarding:
        first, peer = _with_rings(first, peer, compact.servers.first_row, compact.servers.leaf)
    return _search(first, peer, compact.tier)


@loop
def contacts_of(members: Members, island: Int32s) -> Contacts:
    """Given each switch's island, or -1 if it is down."""
    table, width, size = _touched(members, island)
    (kind, example, _), everyone, spanning = number_rows(table, width), 0, 0
    for member in range(len(members.size)):
        everyone += members.size[member]
    for home in range(len(size)):
        spanning += size[home] == everyone
    return Contacts(kind, rows_at(table, width, example), width, size, spanning, example)


@loop
def _with_rings(
    old_first: Int32s, old_peer: Int32s, first_row: Int32s, leaf: Int32s
) -> tuple[Int32s, Int32s]:
    """Each switch's peers, in no order and with repeats.

    A ring through each GPU's switches stays connected when any one of them fails.
    """
    switches = len(old_first) - 1
    first, peer = zeros(switches + 2), zeros(len(old_peer) + 2 * len(leaf))
    for row in range(len(leaf)):
        first[leaf[row] + 2] += 2
    for switch in range(switches):
        at, start, edges = (
            first[switch + 1],
            old_first[switch],
            old_first[switch + 1] - old_first[switch],
        )
        for edge in range(edges):
            peer[at + edge] = old_peer[start + edge]
        first[switch + 1] = at + edges
        first[switch + 2] += at + edges
    for gpu in range(len(first_row) - 1):
        start, end = first_row[gpu], first_row[gpu + 1]
        for row in range(start, end):
            at = first[leaf[row] + 1]
            peer[at] = leaf[row + 1 if row + 1 < end else start]
            peer[at + 1] = leaf[row - 1 if row > start else end - 1]
            first[leaf[row] + 1] = at + 2
    return first[: switches + 1], peer


@loop
def _search(first: Int32s, peer: Int32s, tier: Int32s) -> Islands:
    """Depth first. A subtree that reaches nothing found before its parent hangs from that alone."""
    switches, clock = len(tier), 0
    island, splits, leaves = zeros(switches), zeros(switches), zeros(switches)
    found, low, parent, cursor = zeros(switches), zeros(switches), zeros(switches), zeros(switches)
    forest = Forest(zeros(switches), zeros(switches), zeros(switches), parent, zeros(switches))
    for root in range(switches):
        if found[root]:
            continue
        switch, parent[root] = root, -1
        while switch >= 0:
            if not found[switch]:
                forest.order[clock], forest.place[switch] = switch, clock
                found[switch] = low[switch] = clock = clock + 1
                island[switch], cursor[switch], leaves[switch] = (
                    root,
                    first[switch],
                    tier[switch] == 1,
                )
            edge, end, lowest = cursor[switch], first[switch + 1], low[switch]
            while edge < end and found[peer[edge]]:
                lowest, edge = min(lowest, found[peer[edge]]), edge + 1
            cursor[switch], low[switch], above = edge, lowest, parent[switch]
            if edge < end:
                parent[peer[edge]], switch = switch, peer[edge]
                continue
            forest.end[switch] = clock
            if above >= 0:
                forest.hangs[switch] = lowest >= found[above]
                low[above] = min(low[above], lowest)
                leaves[above] += leaves[switch]
                splits[above] += lowest >= found[above] and leaves[switch] > 0
            switch = above
        splits[root] -= 1
    return Islands(island, splits, forest)


@inner
def _touched(members: Members, island: Int32s) -> tuple[Int32s, int, Int32s]:
    first, leaf, count, _ = members
    size, seen, found, ends = (
        zeros(len(island)),
        zeros(len(island)),
        zeros(len(leaf)),
        zeros(len(first)),
    )
    width, at = 1, 0
    for member in range(len(count)):
        for row in range(first[member], first[member + 1]):
            home = island[leaf[row]]
            if home >= 0 and seen[home] <= member:
                seen[home], found[at], at = member + 1, home, at + 1
                size[home] += count[member]
        ends[member + 1], width = at, max(width, at - ends[member])
    table = zeros(len(count) * width)
    for member in range(len(count)):
        for column in range(width):
            at = ends[member] + column
            table[member * width + column] = found[at] if at < ends[member + 1] else -1
    return table, width, size


@loop
def first_parted(members: Members, island: Int32s, suspects: Int32s) -> int:
    """The first of some members that shares no island with some member, or -1.

    One pass over the members settles a block of suspects, each of which has a bit.
    """
    first, leaf = members.first, members.leaf
    block, everyone, nobody = set_size(len(suspects) + 1), len(island), len(island) + 1
    on = zero_sets(len(island) + 2)
    for start in range(0, len(suspects), block):
        count, missed = min(block, len(suspects) - start), on[nobody]
        for bit in range(count):
            on[everyone] |= 1 << bit
            for row in range(first[suspects[start + bit]], first[suspects[start + bit] + 1]):
                if island[leaf[row]] >= 0:
                    on[island[leaf[row]]] |= 1 << bit
        for member in range(len(members.size)):
            met = on[nobody]
            for row in range(first[member], first[member + 1]):
                if island[leaf[row]] >= 0:
                    met |= on[island[leaf[row]]]
            missed |= on[everyone] & ~met
            if missed & 1:
                break
        for bit in range(count):
            if missed >> bit & 1:
                return int(suspects[start + bit])
        for home in range(nobody):
            on[home] = 0
    return -1


@loop
def needed_islands(contacts: Contacts, everyone: int) -> Int32s:
    """For each kind's place in `islands`, whether it is all that the kind shares with some kind.

    One pass over the kinds that are still in doubt compares them with a block of kinds.
    """
    islands, width, size = contacts.islands, contacts.width, contacts.size
    needed: Int32s = zeros(len(islands))
    kinds, nobody = len(islands) // width, len(size)
    on, block, doubtful, count = zero_sets(nobody + 1), set_size(kinds), zeros(kinds), kinds
    for kind in range(kinds):
        doubtful[kind] = kind
    for start in range(0, kinds, block):
        first, end = start * width, min(kinds, start + block) * width
        for at in range(first, end):
            if islands[at] >= 0:
                on[islands[at]] |= 1 << (at - first) // width
        before, count = count, 0
        for index in range(before):
            kind, once, twice, whole, doubts = doubtful[index], on[nobody], on[nobody], 0, False
            for at in range(kind * width, (kind + 1) * width):
                home = islands[at]
                if home >= 0:
                    once, twice = once | on[home], twice | once & on[home]
                    whole += size[home] == everyone
            for at in range(kind * width, (kind + 1) * width):
                home = islands[at]
                if home >= 0:
                    if on[home] & ~twice:
                        needed[at] = 1
                    elif not needed[at] and whole <= (size[home] == everyone):
                        doubts = True
            doubtful[count], count = kind, count + doubts
        for at in range(first, end):
            if islands[at] >= 0:
                on[islands[at]] = 0
    return needed


@inner
def sole_members(members: Members, island: Int32s, contacts: Contacts, needed: Int32s) -> Int32s:
    """By switch: the servers with a member that needs its island, and has no other way in."""
    first, leaf, count, a_class = members
    harmed: Int32s = zeros(len(island))
    last, way_in = zeros(len(island)), zeros(len(island))
    for each in range(len(count) // a_class):
        for member in range(each * a_class, (each + 1) * a_class):
            for row in range(first[member], first[member + 1]):
                home = island[leaf[row]]
                way_in[home] = (
                    -1 if way_in[home] and way_in[home] != leaf[row] + 1 else leaf[row] + 1
                )
            kind = contacts.kind[member]
            for at in range(kind * contacts.width, (kind + 1) * contacts.width):
                if contacts.islands[at] >= 0:
                    switch, way_in[contacts.islands[at]] = way_in[contacts.islands[at]] - 1, 0
                    if switch >= 0 and needed[at] and last[switch] <= each:
                        harmed[switch], last[switch] = harmed[switch] + count[member], each + 1
    return harmed
