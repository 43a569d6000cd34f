"""The links that nothing can stand in for: without one, some GPUs cannot reach each other."""

import numpy as np

from fabricsearch.fabric.compact import Compact, ServerClasses, SwitchLinks
from fabricsearch.fabric.islands import Contacts, Forest, islands_of, needed_islands
from fabricsearch.fabric.reach import Connectivity, reach_of
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


def lifelines(compact: Compact, reach: Connectivity, relays: bool) -> tuple[int, int]:
    """How many go to GPUs, and how many join switches. With `relays`, servers share their links."""
    if not reach.gpus_cut_off.any():  # Such a link's switch would cut GPUs off too.
        return 0, 0
    whole = reach_of(compact, reach.forwarding)
    servers, size, islands = compact.servers, compact.server_gpus, whole.islands
    contacts = whole.of_servers if relays else whole.of_gpus
    needed = needed_islands(contacts, len(servers.class_of) if relays else compact.gpus)
    is_needed = (reach.gpus_cut_off > 0).astype(np.int32)
    return (
        _to_gpus(servers, size, size if relays else 1, islands.of, contacts, needed),
        _between_switches(compact.switches, islands.forest, is_needed),
    )


def bridges(compact: Compact) -> int:
    """How many links between switches are the only way between two leaves.

    A job that cannot fail over stops without one, even if its GPUs have other ports.
    """
    return _between_leaves(compact.switches, islands_of(compact, False).forest, compact.leaves)


@loop
def _to_gpus(
    servers: ServerClasses, size: int, gpus: int, island: Int32s, contacts: Contacts, needed: Int32s
) -> int:
    """Each is the only way into an island that a member needs. A member has so many `gpus`."""
    links, count = zeros(len(island)), 0
    for member in range(len(contacts.kind)):
        for row in range(servers.first_row[member * gpus], servers.first_row[(member + 1) * gpus]):
            links[island[servers.leaf[row]]] += servers.links[row]
        first = contacts.kind[member] * contacts.width
        for at in range(first, first + contacts.width):
            home = contacts.islands[at]
            if home >= 0:
                if needed[at] and links[home] == 1:
                    count += servers.size[member * gpus // size]
                links[home] = 0
    return count


@loop
def _between_switches(switches: SwitchLinks, forest: Forest, is_needed: Int32s) -> int:
    """Each is the only link out of a subtree of the search, and joins two needed switches."""
    suspects, found = zeros(len(forest.order)), 0
    for switch in range(len(forest.order)):
        if is_needed[switch] and forest.parent[switch] >= 0 and is_needed[forest.parent[switch]]:
            suspects[found], found = switch, found + 1
    return _only_ways_out(switches, forest, suspects[:found])


@loop
def _between_leaves(switches: SwitchLinks, forest: Forest, leaves: int) -> int:
    """Each is the only link out of a subtree that has some of its island's leaves, but not all."""
    order, place, end, parent, hangs = forest
    suspects, before, found, of_island = zeros(len(order)), zeros(len(order) + 1), 0, 0
    for at in range(len(order)):
        before[at + 1] = before[at] + (order[at] < leaves)
    for at in range(len(order)):
        switch = order[at]
        own = before[end[switch]] - before[place[switch]]
        if parent[switch] < 0:
            of_island = own
        elif hangs[switch] and 0 < own < of_island:
            suspects[found], found = switch, found + 1
    return _only_ways_out(switches, forest, suspects[:found])


@inner
def _only_ways_out(switches: SwitchLinks, forest: Forest, suspects: Int32s) -> int:
    """How many of the suspects' subtrees have only one link out, which is to their parent.

    A link that is not of the tree joins a switch to one above it, so sums count those that leave.
    """
    (first, peer, _, links, _), (order, place, end, parent, _) = switches, forest
    before, found, count = zeros(len(order) + 1), len(suspects), 0
    for at in range(len(order) if found else 0):
        upward = before[at]
        for edge in range(first[order[at]], first[order[at] + 1]):
            upward += links[edge] if place[peer[edge]] < at else -links[edge]
        before[at + 1] = upward
    for index in range(found):
        switch = suspects[index]
        if before[end[switch]] - before[place[switch]] == 1:
            for edge in range(first[switch], first[switch + 1]):
                count += peer[edge] == parent[switch] and links[edge] == 1
    return count
