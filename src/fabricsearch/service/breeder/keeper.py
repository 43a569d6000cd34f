"""Keep a campaign's log small and quick to open, while it runs and when it has ended."""

import asyncio
import contextlib
import zlib

from msgspec.structs import replace

from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.log.records import Progress, changed, decode, encode
from fabricsearch.service.log.repack import repack
from fabricsearch.service.log.writes import landed
from fabricsearch.service.reader.view import View
from fabricsearch.store.base import Guard, Span, Store, Transaction, Unavailable, prefix

LOOSE_BATCHES = 96
"""The most in a lane, on average. So lanes take turns, and do not all fall due at once."""
CHECKPOINT_RESULTS = 50_000
"""A server that opens a running campaign reads at most about this many."""
_TIDY_S = 0.1


class Keeper:
    """Every write is guarded by the campaign's owner's `fence`."""

    def __init__(self, store: Store, view: View, fence: Guard) -> None:
        self.told_to: list[int] = []
        """Each lane's first batch that the search has not been told of."""
        self._store = store
        self._view = view
        self._campaign = view.campaign
        self._fence = fence
        self._loose_from = [1] * view.header.partitions
        self._checkpointed = -(zlib.crc32(view.campaign.encode()) % CHECKPOINT_RESULTS) // 2
        """Campaigns that grow together do not write their checkpoints together."""

    async def tidy(self) -> None:
        while True:
            await asyncio.sleep(_TIDY_S)
            if self.told_to:
                with contextlib.suppress(Unavailable, NotFound):
                    await self._repack_a_lane()
                    await self._checkpoint()

    async def put_away(self, progress: Progress) -> bool:
        """Repack, index, summarise and give the campaign up, unless it changes meanwhile."""
        view = self._view
        control, gate = view.control, view.control_guard
        guards = [self._fence, gate]
        for partition in range(view.header.partitions):
            if not await repack(self._store, Lane(self._campaign, partition), guards):
                return False
        assert view.index
        if not await view.index.write(guards):
            return False
        summary, _ = await view.write_summary()
        counts, searched_to = view.tally.counts(), view.tally.searched_to
        progress = replace(progress, counts=counts, searched_to=searched_to, rechecks_pending=0)
        puts = [
            (gate.key, encode(changed(control, summary=summary, repacked=True))),
            (layout.named(layout.PROGRESS, self._campaign), encode(progress)),
        ]
        checkpoint, its_blob = await self._last_checkpoint(summary)
        keys = self._fence.key, checkpoint.key, layout.bookmark(self._campaign)
        deletes = [*map(Span, keys), *its_blob]
        return await landed(self._store, Transaction(guards, puts, deletes))

    async def _repack_a_lane(self) -> None:
        """Never ahead of the search: `done` looks for each lane's next batch."""
        loose = [end - start for start, end in zip(self._loose_from, self.told_to, strict=True)]
        if sum(loose) >= LOOSE_BATCHES * len(loose):
            partition = loose.index(max(loose))
            lane = Lane(self._campaign, partition, self._loose_from[partition])
            end = self.told_to[partition]
            if await repack(self._store, lane, [self._fence], end):
                self._loose_from[partition] = end

    async def _checkpoint(self) -> None:
        saved = sum(stage.saved for stage in self._view.tally.stages.values())
        if saved >= self._checkpointed + CHECKPOINT_RESULTS:
            summary, _ = await self._view.write_summary()
            last, its_blob = await self._last_checkpoint(summary)
            put = (last.key, encode(summary))
            await landed(self._store, Transaction([self._fence, last], [put], its_blob))
            self._checkpointed = saved

    async def _last_checkpoint(self, successor: str) -> tuple[Guard, list[Span]]:
        """The guard that holds while it stands, and what may be deleted with it."""
        key = layout.checkpoint(self._campaign)
        for entry in (await self._store.read(Span(key))).spans[0]:
            unused = {decode(entry, str)} - {successor, self._view.control.summary}
            blobs = [prefix(layout.blob(self._campaign, each)) for each in unused]
            return Guard(key, entry.value), blobs
        return Guard(key, None), []
