"""One peer's Raft snapshot and the log after it, for a joining node to begin on."""

import asyncio
import contextlib
from pathlib import Path

from fabricsearch.service.node.etcd_files.etcd_log import (
    LogPlace,
    NewLog,
    Record,
    Snapshot,
    Stretch,
)
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.store.base import Unavailable

PATIENCE_S = 10.0
MOST_AHEAD_BYTES = 256 * 2**20


class LogTail:
    """It goes with any member's file that is no older than the snapshot.

    The log begins with the new member's ID, so what comes before that is known waits in memory.
    """

    def __init__(self, remote: Remote, peer: Address, snapshot: Snapshot | None) -> None:
        self._remote, self.peer, self._snapshot = remote, peer, snapshot
        self.position = snapshot.end.position if snapshot else 0
        self._place = LogPlace(self.position)
        self._records: list[Record] = []
        self._reading: asyncio.Task[None] | None = None

    def read_ahead(self) -> None:
        """Start reading the peer's log in the background, up to its present end."""
        if self._reading is None or self._reading.done():
            self._reading = asyncio.create_task(self._read_ahead())

    def close(self) -> None:
        if self._reading:
            self._reading.cancel()

    async def write(self, folder: Path, member_id: int, cluster_id: int) -> None:
        """All of it, up to the end. This can be done once."""
        if self._reading:
            await self._reading
        new = await asyncio.to_thread(NewLog, folder, member_id, cluster_id, self._snapshot)
        has_more = True
        while self._records or has_more:
            records, self._records = self._records, []
            await asyncio.to_thread(new.add, records)
            has_more = has_more and await self._read_on()
        await asyncio.to_thread(new.finish)

    async def _read_ahead(self) -> None:
        with contextlib.suppress(Unavailable):  # `write` tries again.
            while sum(len(data) for _, data in self._records) < MOST_AHEAD_BYTES:
                if not await self._read_on():
                    return

    async def _read_on(self) -> bool:
        stretch = await self._remote.fetch(self.peer, "log", self._place, Stretch, PATIENCE_S)
        self._records += stretch.records
        self._place = stretch.next
        return stretch.has_more
