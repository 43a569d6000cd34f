"""The links that nothing can stand in for: without one, some GPUs cannot reach each other."""

import numpy as np

from fabricsearch.fabric.compact import Compact, ServerClasses, SwitchLinks
from fabricsearch.fabric.islands import Contacts, Forest, needed_islands
from fabricsearch.fabric.reach import Connectivity, reach_of
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, zeros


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
    """Each is the only link out of a subtree of the search, between two switches that are needed.

    A link that is not of the tree joins a switch to one above it, so sums count those that leave.
    """
    (first, peer, _, links, _), (order, place, end, parent, _) = switches, forest
    suspects, before, found, count = zeros(len(order)), zeros(len(order) + 1), 0, 0
    for switch in range(len(order)):
        if is_needed[switch] and parent[switch] >= 0 and is_needed[parent[switch]]:
            suspects[found], found = switch, found + 1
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
