"""Bound the bytes in etcd's log, which etcd bounds only by their count.

It keeps up to 15,000 entries in memory, and applies up to 10,000 again as it starts. After a run
of large commits that is gigabytes, so the leader's node follows such a run with empty entries.
"""

import asyncio
import contextlib
from pathlib import Path

from fabricsearch.service.node.etcd_files.etcd_log import segments
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_gateway import Status

ENTRIES_A_FILE = 2500
"""A log file has 64 MB, so 15,000 such entries have 400 MB. A busy service's are smaller."""
TOLERATED = 4 * ENTRIES_A_FILE
"""A shortage that is left to the service's own small commits."""
_KEPT, _AT_ONCE = 15_000, 32


class LogThinner:
    """Works through one node's own member."""

    def __init__(self, remote: Remote, via: Address, etcd_folder: Path) -> None:
        self._remote, self._via, self._folder = remote, via, etcd_folder
        self._seen: tuple[int, int] | None = None
        """The number of the newest log file, and the log's end."""
        self._lacking = 0
        self._adding: asyncio.Task[None] | None = None

    def tend(self, status: Status) -> None:
        """Call this about once a second. It waits for nothing."""
        if not (files := segments(self._folder)):
            return
        newest = int(files[-1].name.partition("-")[0], 16)
        excess = self.excess(newest, status.raft_index)
        is_free = not self._adding or self._adding.done()
        if excess and is_free and status.leader == status.header.member_id:
            self._adding = asyncio.create_task(self._add(excess))

    def excess(self, newest_file: int, end: int) -> int:
        """How many entries the log lacks for its bytes, beyond those that are tolerated."""
        (file_before, end_before), self._seen = self._seen or (newest_file, end), (newest_file, end)
        lacking = self._lacking + (newest_file - file_before) * ENTRIES_A_FILE - (end - end_before)
        self._lacking = min(max(0, lacking), TOLERATED + _KEPT)
        return max(0, self._lacking - TOLERATED)

    async def _add(self, count: int) -> None:
        async def add_share() -> None:
            with contextlib.suppress(Unavailable):
                for _ in range(count // _AT_ONCE):
                    await self._remote.settle(self._via)

        await asyncio.gather(*(add_share() for _ in range(_AT_ONCE)))
