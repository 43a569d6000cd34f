"""The links that nothing can stand in for: without one, some GPUs cannot reach each other."""

import numpy as np

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.islands import gpu_members, needed_islands, server_members
from fabricsearch.fabric.reach import Connectivity, Reach, reach_of


def lifelines(compact: Compact, reach: Connectivity, relays: bool) -> tuple[int, int]:
    """How many go to GPUs, and how many join switches. With `relays`, servers share their links."""
    if not reach.gpus_cut_off.any():  # Such a link's switch would cut GPUs off too.
        return 0, 0
    whole = reach_of(compact, reach.forwarding)
    return _to_gpus(whole, relays), _between_switches(whole, reach.gpus_cut_off)


def _to_gpus(reach: Reach, relays: bool) -> int:
    """Each is a GPU's or a server's only way into an island that it needs."""
    compact, servers = reach.compact, reach.compact.servers
    members = (server_members if relays else gpu_members)(compact)
    gpu_of_row = np.repeat(np.arange(len(servers.first_row) - 1), np.diff(servers.first_row))
    member = gpu_of_row // (compact.server_gpus if relays else 1)
    if np.bincount(member, servers.links).max() == 1:
        return int(members.size[member].sum())
    contacts = reach.of_servers if relays else reach.of_gpus
    needed = needed_islands(contacts, len(servers.class_of) if relays else compact.gpus)
    kind, island = contacts.kind[member], reach.islands.of[servers.leaf]
    is_own = contacts.islands.reshape(-1, contacts.width)[kind] == island[:, None]
    is_needed = (is_own & (needed.reshape(-1, contacts.width)[kind] > 0)).any(axis=1)
    way = member * contacts.width + is_own.argmax(axis=1)
    is_only = np.bincount(way, servers.links)[way] == 1
    return int(members.size[member[is_needed & is_only]].sum())


def _between_switches(reach: Reach, gpus_cut_off: Integers) -> int:
    """Each is the only link out of a subtree of the search, between two switches that are needed.

    A link that is not of the tree joins a switch to one above it, so sums count those that leave.
    """
    first, peer, _, links, _ = reach.compact.switches
    own = np.repeat(np.arange(len(first) - 1), np.diff(first))
    suspects = (links == 1) & (gpus_cut_off[own] > 0) & (gpus_cut_off[peer] > 0)
    if not suspects.any():
        return 0
    _, place, end, parent, _ = reach.islands.forest
    upward = np.bincount(place[own], links * np.sign(place[own] - place[peer]), len(place))
    before = np.concatenate([[0], np.cumsum(upward)])
    leaving = before[end] - before[place]
    return int((suspects & (parent[own] == peer) & (leaving[own] == 1)).sum())
