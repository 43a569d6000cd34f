"""The servers and assignments in the store, as of one revision."""

import contextlib
from typing import NamedTuple

from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.common.timing import exchange_s
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Assignment, Presence, decode
from fabricsearch.service.server.reader.view import read_header
from fabricsearch.service.wire.protocol import Active, Owner, Routes
from fabricsearch.store.base import Entry, Guard, Store, prefix

_KINDS = layout.SERVERS, layout.PARTITIONS, layout.BREEDERS
_VACANT = Assignment("", 0)


class GuardedAssignment(NamedTuple):
    """An assignment, and the guard that holds while it stands."""

    assignment: Assignment
    guard: Guard


class Directory(NamedTuple):
    revision: int
    servers: dict[str, tuple[Presence, Entry]]
    """By owner."""
    partitions: list[GuardedAssignment]
    campaigns: dict[str, GuardedAssignment]
    """Oldest first."""

    def routes(self) -> Routes:
        campaigns = {
            campaign: Active(each.team, each.simulators, self._owner(each))
            for campaign, (each, _) in self.campaigns.items()
        }
        urls = sorted(presence.url for presence, _ in self.servers.values())
        partitions = [self._owner(held.assignment) for held in self.partitions]
        agents = max((presence.workers for presence, _ in self.servers.values()), default=0)
        return Routes(self.revision, urls, partitions, campaigns, exchange_s(agents))

    def _owner(self, assignment: Assignment) -> Owner:
        server = self.servers.get(assignment.owner)
        return Owner(server[0].url if server else "", assignment.epoch)


async def read_directory(store: Store, partitions: int) -> Directory:
    """A damaged heartbeat counts as none, and a damaged assignment as vacant. Both get replaced."""
    snapshot = await store.read(*map(prefix, _KINDS))
    heartbeats, owned, breeders = snapshot.spans
    servers, campaigns = {}, {}
    for entry in heartbeats:
        with contextlib.suppress(Damaged):
            presence = decode(entry, Presence)
            servers[presence.owner] = presence, entry
    for entry in sorted(breeders, key=lambda entry: entry.revision):
        with contextlib.suppress(Damaged, NotFound):
            campaigns[layout.name_in(entry.key)] = await _of_campaign(store, entry)
    assigned = {entry.key: _guarded(entry) for entry in owned}
    keys = [layout.named(layout.PARTITIONS, number) for number in range(partitions)]
    owners = [assigned.get(key) or GuardedAssignment(_VACANT, Guard(key, None)) for key in keys]
    return Directory(snapshot.revision, servers, owners, campaigns)


def _guarded(entry: Entry) -> GuardedAssignment:
    guard = Guard(entry.key, entry.value)
    try:
        return GuardedAssignment(decode(entry, Assignment), guard)
    except Damaged:
        return GuardedAssignment(_VACANT, guard)


async def _of_campaign(store: Store, entry: Entry) -> GuardedAssignment:
    if (held := _guarded(entry)).assignment is not _VACANT:
        return held
    header = await read_header(store, layout.name_in(entry.key))
    return GuardedAssignment(Assignment("", 0, header.team, header.simulators), held.guard)
