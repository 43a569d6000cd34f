"""The servers and assignments in the store, as of one revision."""

from typing import NamedTuple

from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Assignment, Presence, decode
from fabricsearch.service.wire.protocol import Active, Owner, Routes
from fabricsearch.store.base import Entry, Guard, Store, prefix


class Post(NamedTuple):
    """An assignment, and the guard that holds while it stands."""

    assignment: Assignment
    guard: Guard


class Directory(NamedTuple):
    revision: int
    servers: dict[str, tuple[Presence, Entry]]
    """By owner."""
    partitions: list[Post]
    campaigns: dict[str, Post]
    """Oldest first."""

    def routes(self) -> Routes:
        campaigns = {
            campaign: Active(each.team, each.simulators, self._owner(each))
            for campaign, (each, _) in self.campaigns.items()
        }
        urls = sorted(presence.url for presence, _ in self.servers.values())
        partitions = [self._owner(post.assignment) for post in self.partitions]
        return Routes(self.revision, urls, partitions, campaigns)

    def _owner(self, assignment: Assignment) -> Owner:
        server = self.servers.get(assignment.owner)
        return Owner(server[0].url if server else "", assignment.epoch)


async def read_directory(store: Store, partitions: int) -> Directory:
    snapshot = await store.read(*map(prefix, (layout.SERVERS, layout.PARTITIONS, layout.BREEDERS)))
    servers, assigned, breeders = snapshot.spans
    presences = [(decode(entry, Presence), entry) for entry in servers]
    posts = {entry.key: _post(entry) for entry in assigned}
    keys = [layout.named(layout.PARTITIONS, number) for number in range(partitions)]
    return Directory(
        snapshot.revision,
        {presence.owner: (presence, entry) for presence, entry in presences},
        [posts.get(key) or Post(Assignment("", 0), Guard(key, None)) for key in keys],
        {layout.name_in(e.key): _post(e) for e in sorted(breeders, key=lambda e: e.revision)},
    )


def _post(entry: Entry) -> Post:
    return Post(decode(entry, Assignment), Guard(entry.key, entry.value))
