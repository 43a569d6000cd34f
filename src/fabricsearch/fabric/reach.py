"""Which GPUs can reach which, with every switch up and with any one down.

Two GPUs have a route between their own ports exactly when they touch the same island of switches.
Forwarding GPUs join islands. Under `nic_failover: server` a GPU may also take one scale-up hop at
each end of a path, so it is enough that their servers do. `pairing` has what changes if ports
pair by position.
"""

import heapq
from collections.abc import Iterable
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.compact import Compact, compact_of
from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.islands import (
    Contacts,
    Islands,
    Members,
    contacts_of,
    first_parted,
    gpu_members,
    islands_of,
    needed_islands,
    server_members,
)
from fabricsearch.fabric.losses import Losses, first_losses, is_doubtful_split
from fabricsearch.fabric.memo import per_wiring
from fabricsearch.fabric.numbering import number_rows, rows_at
from fabricsearch.fabric.pairing import first_crossing, lost_by_position
from fabricsearch.fabric.splitting import splits_of
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s

EXACT_LOSSES = 5
"""Scores use only the largest loss, and `explain` lists so many."""


class Connectivity(NamedTuple):
    """How a wiring holds together."""

    forwarding: bool
    """GPUs forward only if they may, and if the wiring would be worse off without it."""
    gpus_cut_off: Integers
    """For each switch, the GPUs of the servers that its failure takes with it. See `Reach`."""


@per_wiring
def connectivity(wiring: Compact | Graph, campaign: Campaign) -> Connectivity:
    """Whether the GPUs of an assembled wiring forward, and what each switch's failure cuts off."""
    compact = compact_of(wiring, campaign.cluster.gpus_per_server)
    by_port, plain = campaign.cluster.nic_failover == "port", reach_of(compact, False)
    by_position = campaign.cluster.port_pairing == "position"

    def cut_off(reach: Reach) -> Integers:
        return reach.cut_off_by_port(by_position and reach is plain) if by_port else reach.cut_off()

    if not campaign.limits.gpu_forwarding:
        return Connectivity(False, cut_off(plain))
    joined = reach_of(compact, True)
    if (
        plain.unreachable_gpus()
        or (by_port and _forwarding_joins(plain, joined))
        or (by_position and first_crossing(compact))
    ):
        return Connectivity(True, cut_off(joined))
    without = cut_off(plain)
    if without.any() and (forwarded := cut_off(joined)).max() < without.max():
        return Connectivity(True, forwarded)
    return Connectivity(False, without)


def _forwarding_joins(plain: "Reach", joined: "Reach") -> bool:
    """Whether some set of GPUs that forwarding joins has no one island that touches them all."""
    if plain.of_gpus.spanning:
        return False
    largest = np.zeros_like(sizes := plain.of_gpus.size)
    np.maximum.at(largest, joined.islands.of, sizes)
    return bool((largest < joined.of_gpus.size).any())


class Reach:
    """One wiring's islands, with or without forwarding.

    If only the largest few losses need be `exact`, the others may be too high, unless they are 0.
    """

    def __init__(self, compact: Compact, forwarding: bool, exact: int | None = None) -> None:
        self.compact, self._forwarding, self._exact = compact, forwarding, exact
        self._servers = len(compact.servers.class_of)

    @cached_property
    def islands(self) -> Islands:
        return islands_of(self.compact, self._forwarding)

    @cached_property
    def of_servers(self) -> Contacts:
        return contacts_of(server_members(self.compact), self.islands.of)

    @cached_property
    def of_gpus(self) -> Contacts:
        """GPU j of class c is member `c * server_gpus + j`."""
        return contacts_of(gpu_members(self.compact), self.islands.of)

    def gpu_islands(self) -> tuple[Int32s, Int32s]:
        """Each server's kind, and by kind and GPU the islands that it touches, and then -1.

        Both are numbered as they first appear, so like wirings give equal tables.
        """
        size, contacts = self.compact.server_gpus, self.of_gpus
        kind, islands = _gpu_islands(contacts, self.compact.servers.class_of, size)
        return kind, islands.reshape(-1, size, contacts.width)

    def unreachable_gpus(self) -> tuple[int, int] | None:
        """Two GPUs whose servers cannot reach each other, or None if all can."""
        contacts, class_of = self.of_servers, self.compact.servers.class_of
        if self._servers == 1 or contacts.spanning:
            return None
        members = server_members(self.compact)
        if (parted := first_parted(members, self.islands.of, contacts.example)) < 0:
            return None
        own = contacts.islands.reshape(-1, contacts.width)[contacts.kind[parted]]
        apart = ~_of_members(contacts, np.isin(contacts.islands, own[own >= 0]))[class_of]
        apart[server := int((class_of == parted).argmax())] = False
        return server * self.compact.server_gpus, int(apart.argmax()) * self.compact.server_gpus

    def cut_off(self) -> Integers:
        """For each switch, the GPUs that its failure cuts off under `nic_failover: server`.

        They are those of the fewest servers without which all the rest reach each other.
        """
        lost = self._servers_lost(server_members(self.compact), self.of_servers)
        return np.minimum(lost, self._servers - 1) * self.compact.server_gpus

    def cut_off_by_port(self, by_position: bool = False) -> Integers:
        """The same under `nic_failover: port`, where each GPU must reach all that it did."""
        lost = self._servers_lost(gpu_members(self.compact), self.of_gpus)
        if by_position and self.of_gpus.spanning < 2:
            lost = lost_by_position(self.compact, self.islands, lost)
        return lost * self.compact.server_gpus

    def _servers_lost(self, members: Members, contacts: Contacts) -> Integers:
        island, everyone = self.islands.of, self._servers * members.a_class
        if self._servers == 1 or contacts.spanning > 1:
            return np.zeros(len(island), np.int64)
        needed = needed_islands(contacts, everyone)
        lost, splitting, doubtful = first_losses(members, self.islands, contacts, needed)
        if not len(splitting) + len(doubtful):
            return lost.astype(np.int64)
        losses = cache(lambda: Losses(members, island))
        largest = [0] * (self._exact or len(island))

        def least(switch: int, most: int, after: Int32s, strays: Iterable[int] = ()) -> int:
            if most <= largest[0]:
                return most * losses().parts_any(switch, after, strays)
            heapq.heappushpop(largest, most := losses().least(switch, most, after, strays))
            return most

        for switch, (left, sizes, strays) in splits_of(
            splitting, self.islands, members, contacts, needed
        ):
            is_lost = np.zeros(len(self.compact.servers.size), np.bool_)
            is_lost[strays // members.a_class] = True
            most = int(self.compact.servers.size[is_lost].sum())
            if is_doubtful_split(members, island, left, sizes, switch, strays, most):
                most = least(switch, most, left, strays.tolist())
            lost[switch] = most
        for switch in sorted(doubtful.tolist(), key=lambda each: -lost[each]):
            lost[switch] = least(switch, int(lost[switch]), island)
        return lost.astype(np.int64)


@per_wiring
def reach_of(compact: Compact, forwarding: bool) -> Reach:
    """One that keeps what earlier callers have had it work out."""
    return Reach(compact, forwarding, EXACT_LOSSES)


@loop
def _gpu_islands(contacts: Contacts, class_of: Int32s, size: int) -> tuple[Int32s, Int32s]:
    of_class, example, _ = number_rows(contacts.kind, size)
    named = number_rows(contacts.islands, 1).of
    for at in range(len(named)):
        named[at] = named[at] if contacts.islands[at] >= 0 else -1
    kinds = rows_at(contacts.kind, size, example)
    return rows_at(of_class, 1, class_of), rows_at(named, contacts.width, kinds)


def _of_members(contacts: Contacts, flags: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Whether each member has a flag on one of its contacts."""
    return np.take(flags.reshape(-1, contacts.width).any(axis=1), contacts.kind)
