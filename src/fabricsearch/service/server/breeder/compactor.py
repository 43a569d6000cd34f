"""Keep a campaign's log small and quick to open, while it runs and when it has ended."""

import asyncio
import contextlib
import zlib

from msgspec.structs import replace

from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.log.records import Progress, encode
from fabricsearch.service.log.repack import repack
from fabricsearch.service.log.summaries import has_stand_in
from fabricsearch.service.log.writes import landed
from fabricsearch.service.server.reader.view import View
from fabricsearch.store.base import Guard, Span, Store, Transaction, Unavailable

LOOSE_BATCHES = 96
"""The most in a lane, on average. So lanes take turns, and do not all fall due at once."""
CHECKPOINT_RESULTS = 50_000
"""A server that opens a running campaign reads at most about this many."""
_SHORT_LOG_CHECKPOINTS = 3
"""A shorter log is soon read, and its milestones and segments would take more room for good."""
_TIDY_S = 0.1


class LogCompactor:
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

    async def summarise(self, control: Guard) -> Guard | None:
        """Store what archiving needs once writes have stopped, ahead of the rest of `put_away`.

        Returns the guard on the control record as that leaves it, or None if another changed it.
        """
        view = self._view
        if await has_stand_in(self._store, self._campaign, view.control):
            return control
        if not (draft := await view.write_last_summary([self._fence, control])):
            return None
        if not await landed(self._store, adoption := draft.as_summary()):
            return None
        await view.refresh()
        return Guard(*adoption.puts[0])

    async def put_away(self, progress: Progress, last_notes: Guard) -> bool:
        """Repack, index, summarise and give the campaign up, unless it changes meanwhile."""
        view = self._view
        guards = [self._fence, view.control_guard]
        for partition in range(view.header.partitions):
            lane = Lane(self._campaign, partition)
            if not await repack(self._store, lane, guards, aside=view.aside):
                return False
        assert view.index
        draft = await view.write_last_summary(guards)
        if not (draft and await view.index.write(draft.guards)):
            return False
        counts, searched_to = view.tally.counts(), view.tally.searched_to
        progress = replace(progress, counts=counts, searched_to=searched_to, rechecks_pending=0)
        notes = layout.named(layout.PROGRESS, self._campaign), encode(progress)
        spent = [*map(Span, (self._fence.key, layout.bookmark(self._campaign)))]
        if view.tally.saved() < _SHORT_LOG_CHECKPOINTS * CHECKPOINT_RESULTS:
            spent.append(layout.past(self._campaign))
        adoption = draft.as_summary(repacked=True)
        puts, deletes = [*adoption.puts, notes], [*adoption.deletes, *spent]
        return await landed(self._store, Transaction([*adoption.guards, last_notes], puts, deletes))

    async def _repack_a_lane(self) -> None:
        """Never ahead of the search: `done` looks for each lane's next batch."""
        loose = [end - start for start, end in zip(self._loose_from, self.told_to, strict=True)]
        if sum(loose) >= LOOSE_BATCHES * len(loose):
            partition = loose.index(max(loose))
            lane = Lane(self._campaign, partition, self._loose_from[partition])
            end = self.told_to[partition]
            if await repack(self._store, lane, [self._fence], end, self._view.aside):
                self._loose_from[partition] = end

    async def _checkpoint(self) -> None:
        saved = sum(stage.saved for stage in self._view.tally.stages.values())
        if saved >= self._checkpointed + CHECKPOINT_RESULTS:
            draft = await self._view.write_checkpoint([self._fence])
            if draft and await landed(self._store, draft.as_checkpoint()):
                self._checkpointed = saved
