"""Compare a stopped member's last commits with a peer's, before it follows that peer."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

import msgspec
from aiohttp import web

from fabricsearch.service.node.catch_up.log_tail import PATIENCE_S
from fabricsearch.service.node.etcd_files.fingerprints import BLOCK_ENTRIES, Fingerprints, shared_by
from fabricsearch.service.node.etcd_files.raft_log import RECENT_ENTRIES, RaftLog
from fabricsearch.service.node.peers.remote import ASK_S, Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.storage.disk import Disk
from fabricsearch.service.system.strain import STRAIN
from fabricsearch.store.base import Unavailable

ROUND_S = 2.0
FAR_ENTRIES = 2 * BLOCK_ENTRIES
"""Raft takes a fork within one term for one history, so it may show only as a damaged store."""


class Forks:
    """Keeps this node's fingerprints, gives them out, and compares them."""

    def __init__(self, remote: Remote, disk: Disk) -> None:
        self._remote, self._disk = remote, disk
        self._own = Fingerprints(disk.folder / "fingerprints", disk.etcd)
        self._compared: RaftLog | None = None
        self._verdicts: dict[Address, bool] = {}
        """Whether each peer lacks a commit of that log."""

    async def run(self, do_all_serve: Callable[[], bool]) -> None:
        while True:
            await STRAIN.rest(ROUND_S)
            await asyncio.to_thread(self._own.catch_up, self._disk.log)
            await asyncio.to_thread(self._own.prune, is_a_voter_away=not do_all_serve())

    async def give(self, request: web.Request) -> web.Response:
        """Answer a peer, as far as this log has committed."""
        first, last = msgspec.msgpack.decode(await request.read(), type=tuple[int, int])
        noted = await asyncio.to_thread(self._own.catch_up, self._disk.log)
        slots = await asyncio.to_thread(
            self._own.read, first, min(last, noted, first + FAR_ENTRIES)
        )
        return web.Response(body=msgspec.msgpack.encode(slots))

    async def is_lacked_by(self, source: Address, others: Sequence[Address]) -> bool:
        """Whether `source` has another entry in the place of one that this node has committed.

        `others` share its history, and are asked if it has no record that reaches back so far.
        Raises Unavailable if it does not answer.
        """
        disk = self._disk
        if not (held := disk.log):
            return False
        if held is not self._compared:
            self._compared, self._verdicts = held, {}
        if source in self._verdicts:
            return self._verdicts[source]
        last = await asyncio.to_thread(self._own.catch_up, held, disk.proof.committed * disk.proven)
        first = max(1, last + 1 - (RECENT_ENTRIES if disk.whole else FAR_ENTRIES))
        ours = await asyncio.to_thread(self._own.read, first, last)
        theirs = await self._remote.fetch(source, "fingerprints", (first, last), bytes, PATIENCE_S)
        shared = await asyncio.to_thread(shared_by, first, ours, theirs)
        is_final = len(theirs) == len(ours)  # Otherwise it has yet to get as far.
        for peer in others if is_final else ():
            with contextlib.suppress(Unavailable):
                if last not in shared and peer != source:
                    more = await self._remote.fetch(
                        peer, "fingerprints", (first, last), bytes, ASK_S
                    )
                    shared |= await asyncio.to_thread(shared_by, first, ours, more)
        if (is_lacked := not all(shared.values())) or is_final:
            self._verdicts[source] = is_lacked
        return is_lacked
