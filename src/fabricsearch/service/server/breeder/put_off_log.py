"""Store the lines of `PutOffs`, and acknowledge each report once its line is durable."""

import asyncio

import zstandard

from fabricsearch.service.common.context import Context
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode, unchanged
from fabricsearch.service.log.writes import until_answered
from fabricsearch.service.wire.protocol import Recorded
from fabricsearch.store.base import Guard, Span, Transaction

BATCH_LINES = 1024
"""The last batch is written again with the new lines, until it has this many."""
_BATCHES_A_READ = 32
_COMMIT_S = 0.5


class PutOffLog:
    """Every write is guarded by the campaign's owner's `fence`. A repeated line is harmless."""

    def __init__(self, context: Context, campaign: str, fence: Guard) -> None:
        self._context, self._campaign, self._fence = context, campaign, fence
        self._sequence = 0
        """No earlier batch takes more lines."""
        self._lines: list[bytes] = []
        self._reports: dict[str, set[str]] = {}
        """By worker, the leases to acknowledge."""
        self._is_due = asyncio.Event()
        self._turn = asyncio.Lock()

    async def read(self) -> list[bytes]:
        """All batches in order, each a zstd frame."""
        batches: list[bytes] = []
        rest = layout.put_offs(self._campaign)._replace(limit=_BATCHES_A_READ)
        while True:
            [entries] = (await self._context.store.read(rest)).spans
            if not entries:
                return batches
            batches += (decode(entry, bytes) for entry in entries)
            self._sequence = layout.sequence_in(entries[-1].key)
            rest = rest._replace(start=layout.put_off(self._campaign, self._sequence + 1))

    def add(self, lines: list[bytes], reports: list[tuple[str, str]]) -> None:
        """Each report's line is among these, or came earlier."""
        self._lines += lines
        for worker, lease in reports:
            self._reports.setdefault(worker, set()).add(lease)
        if lines or reports:
            self._is_due.set()

    async def run(self) -> None:
        while True:
            await self._is_due.wait()
            await until_answered(self.flush)
            await asyncio.sleep(_COMMIT_S)

    async def flush(self) -> bool:
        """Whether all that was added before the call is now stored."""
        async with self._turn:
            reports = {worker: sorted(leases) for worker, leases in self._reports.items()}
            unstored = len(self._lines)
            while count := min(unstored, BATCH_LINES):
                if not await self._append(self._lines[:count]):
                    return False
                del self._lines[:count]
                unstored -= count
            for worker, leases in reports.items():
                self._context.workers.send(worker, Recorded(self._campaign, leases))
                if later := self._reports.pop(worker).difference(leases):
                    self._reports[worker] = later
            if not (self._lines or self._reports):
                self._is_due.clear()
            return True

    async def _append(self, lines: list[bytes]) -> bool:
        store = self._context.store
        while True:
            key = layout.put_off(self._campaign, self._sequence)
            [found] = (await store.read(Span(key))).spans
            stored = zstandard.decompress(decode(found[0], bytes)).splitlines() if found else []
            if len(stored) < BATCH_LINES:
                break
            self._sequence += 1
        put = key, encode(zstandard.compress(b"\n".join(stored + lines)))
        guards = [self._fence, unchanged(key, found)]
        return await store.commit(Transaction(guards, [put])) is not None
