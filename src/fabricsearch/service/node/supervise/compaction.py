"""Drop the store's history, but never at its newest revision.

Before 3.4.32 and 3.5.14, etcd forgets a deletion that it compacts at. If that was the newest
revision and it then dies, it starts again from an earlier one. Its own periodic compaction does
reach the newest revision once writes stop, so that is left off. See journal/etcd-bugs.md.
"""

import contextlib
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable

from fabricsearch.service.log import layout
from fabricsearch.service.node.peers.remote import CHANGE_S, Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.store.base import MAX_OPERATIONS, Span, prefix
from fabricsearch.store.etcd_gateway import Reply, Status
from fabricsearch.store.etcd_member import Outlived

HISTORY_S = 10.0
"""At full speed, a minute leaves 3 GB of old batches."""
FOLLOWER_HISTORY_S = 3 * HISTORY_S
"""etcd refuses such a compaction at no cost, unless the leader's node has missed its own."""
SPARES = prefix(b"~spare/")
"""A full store takes only deletions. Deleting one of these makes the last one old enough."""
SPARES_EACH = 3
"""For each campaign and token. A campaign can be archived, swept and deleted, and a full store
takes no new one. So the stock outlasts all that users can delete."""
log = logging.getLogger(__name__)


class _Counted(Reply):
    count: int = 0


def _spare(number: int) -> bytes:
    return SPARES.start + b"%03d" % number


class Compactor:
    """Works through one node's own member. Every node runs one, and none relies on another."""

    def __init__(
        self, remote: Remote, via: Address, prepare: Callable[[int], Awaitable[None]] | None = None
    ) -> None:
        """`prepare` gets each compaction's revision, and raises Unavailable to put it off."""
        self.drained = 0
        """The last revision at which this member, while full, held nothing that was deleted."""
        self._remote, self._via, self._prepare = remote, via, prepare
        self._seen: deque[tuple[float, int]] = deque()
        self._due_at = 0.0

    async def tend(self, status: Status) -> None:
        """Call this about once a second."""
        newest, now = status.header.revision, time.monotonic()
        if status.out_of_space:
            if newest > self.drained:
                await self._drain(newest)
            return
        self._seen.append((now, newest))
        if now < self._due_at:
            return
        await self._stock_spares()
        self._due_at = now + HISTORY_S
        leads = status.leader == status.header.member_id
        kept_from, old = now - (HISTORY_S if leads else FOLLOWER_HISTORY_S), 0
        while self._seen[0][0] <= kept_from:
            _, old = self._seen.popleft()
        if old:
            await self._compact_before(old, wait=False)

    async def _drain(self, newest: int) -> None:
        """Drop all history now. What the newest revision deleted is freed only by a newer one."""
        with contextlib.suppress(Outlived):
            left = await self._count(SPARES, newest)
            if left == await self._count(SPARES, newest - 1):
                if left:  # Nodes that get here together name the same one.
                    await self._call("kv/deleterange", {"key": _spare(left - 1)})
                    return
                log.warning("the space of the last deletion is freed only by a further one")
        await self._compact_before(newest, wait=True)
        self.drained = newest

    async def _compact_before(self, revision: int, *, wait: bool) -> None:
        """Compact the history before a revision.

        If it was done already, `wait` still lasts until this member has finished it.
        """
        if self._prepare:
            await self._prepare(revision - 1)
        with contextlib.suppress(Outlived):
            await self._call("kv/compaction", {"revision": revision - 1, "physical": wait})

    async def _stock_spares(self) -> None:
        """Top up the spare keys.

        The last spare is found by counting, so a commit that lands late must leave no gap.
        """
        deletable = [await self._count(prefix(kind)) for kind in (layout.HEADERS, layout.TOKENS)]
        wanted, left = MAX_OPERATIONS + SPARES_EACH * sum(deletable), await self._count(SPARES)
        for start in range(left - left % MAX_OPERATIONS, wanted, MAX_OPERATIONS):
            keys = list(map(_spare, range(start, start + MAX_OPERATIONS)))
            guards = [{"key": keys[-1], "target": "VERSION"}]
            if start:
                guards.append({"key": _spare(start - 1), "target": "VERSION", "result": "GREATER"})
            puts = [{"request_put": {"key": key}} for key in keys]
            await self._call("kv/txn", {"compare": guards, "success": puts})

    async def _count(self, span: Span, revision: int = 0) -> int:
        keys = {"key": span.start, "range_end": span.end}
        request = keys | {"revision": revision, "count_only": True}
        return (await self._remote.etcd(self._via, "kv/range", request, _Counted, CHANGE_S)).count

    async def _call(self, path: str, request: object) -> None:
        await self._remote.etcd(self._via, path, request, Reply, CHANGE_S)
