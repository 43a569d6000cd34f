"""How far one member has come, by its own word. Its supervisor asks a hundred times a second."""

import contextlib
from typing import NamedTuple

from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_failover import STARVED_S
from fabricsearch.store.etcd_grpc import Members
from fabricsearch.store.tls import Tls


class Progress(NamedTuple):
    """etcd reads the revision first, so the rest are at least those of that revision's entry."""

    member: int
    revision: int
    term: int
    """That of the last entry that it has applied."""
    committed: int
    applied: int
    leader: int


class OwnMember:
    """Each call gives None if it fails, and waits as long as a starved machine may need."""

    def __init__(self, endpoint: str, cluster_id: int, tls: Tls | None) -> None:
        self._endpoint, self._members = endpoint, Members(cluster_id, tls)

    async def progress(self) -> Progress | None:
        with contextlib.suppress(Unavailable):
            status = await self._members.call(self._endpoint, "Status", {}, STARVED_S)
            log = status.raft_term, status.raft_index, status.raft_applied_index
            return Progress(status.header.member_id, status.header.revision, *log, status.leader)
        return None

    async def voters(self) -> dict[int, list[str]] | None:
        """Their endpoints, by id."""
        with contextlib.suppress(Unavailable):
            listing = await self._members.call(self._endpoint, "MemberList", {}, STARVED_S)
            return {each.id: [*each.client_urls] for each in listing.members if not each.is_learner}
        return None

    async def aclose(self) -> None:
        await self._members.close()
