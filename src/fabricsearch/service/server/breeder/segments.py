"""Checkpoints of a search, from which a successor starts instead of hearing the whole log.

A breeder and its planner each give what a stretch of the log has added to their columns. The two
are stored as one *segment*. Segments are derived from the log, so a damaged one costs only time.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial

from msgspec.structs import replace

from fabricsearch import __version__
from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Cursor, LaneMark, Page
from fabricsearch.service.log.records import Control, decode, encode, unchanged
from fabricsearch.service.log.segments import Place, Segment, read_segments
from fabricsearch.service.log.writes import landed, until_answered
from fabricsearch.service.server.breeder.steps import Stepper
from fabricsearch.store.base import MAX_COMMIT_BYTES, Guard, Span, Transaction

SEGMENT_RESULTS = 8192
"""A successor hears at most about so many results, which takes its planner 0.6 s."""
PART_BYTES = MAX_COMMIT_BYTES * 3 // 8
"""A commit has room for two: its own, and a predecessor's that it is guarded by."""
_NO_ROOM_S = 5.0


class Segments:
    """One breeder's. Every write is guarded by the campaign's owner's `fence`."""

    def __init__(self, context: Context, campaign: str, fence: Guard) -> None:
        self._context, self._store = context, context.store
        self._campaign, self._fence = campaign, fence
        self._told = self._cut = Place()
        self._unwritten = asyncio.Queue[Segment]()

    async def exist(self) -> bool:
        """Whether a predecessor has stored any."""
        return bool((await self._store.read(Span(layout.segment(self._campaign, 0, 0)))).spans[0])

    async def read(self) -> AsyncIterator[Segment]:
        """Those that are whole and follow each other. The breeder counts as told of each."""
        async for segment in read_segments(self._store, self._campaign, until_answered):
            self._told = self._cut = segment.end
            yield segment

    def cursor(self, lanes: int) -> Cursor:
        """It hands out what the breeder has not been told."""
        told = self._told
        marks = [LaneMark(told.sequences.get(lane, 1), told.position) for lane in range(lanes)]
        return Cursor(self._store, self._campaign, marks, told.results)

    def is_due_after(self, page: Page) -> bool:
        """Count the next page that the breeder is told. Whether a segment is to end with it."""
        if len(page):
            sources = sorted((each.sequence, each.partition) for each in set(page.sources))
            sequences = self._told.sequences | {lane: sequence for sequence, lane in sources}
            position, results = int(page.rows["position"][-1]), self._told.results + len(page)
            self._told = Place(position, results, dict(sorted(sequences.items())))
        return self._told.results >= self._cut.results + SEGMENT_RESULTS

    def add(self, of_the_search: bytes, digest: str) -> None:
        """Take in the breeder's part of the one that was due."""
        self._unwritten.put_nowait(
            Segment(__version__, self._cut.position, self._told, of_the_search, b"", digest)
        )
        self._cut = self._told

    async def write(self, stepper: Stepper) -> None:
        """Store each as soon as the planner has given its part, while the campaign runs."""
        while True:
            segment = await self._unwritten.get()
            data = encode(replace(segment, of_the_planner=await stepper.cut()))
            while not await until_answered(self._context.room.takes_new_work):
                await asyncio.sleep(_NO_ROOM_S)
            for number, start in enumerate(range(0, len(data), PART_BYTES)):
                end_at = start + PART_BYTES
                part = encode((end_at >= len(data), data[start:end_at]))
                key = layout.segment(self._campaign, segment.since, number)
                while not await until_answered(partial(self._put, key, part)):
                    await asyncio.sleep(_NO_ROOM_S)

    async def _put(self, key: bytes, part: bytes) -> bool:
        """It replaces all that lies beyond, which a successor has found to be of no use."""
        control = layout.named(layout.CONTROLS, self._campaign)
        beyond = layout.segments(self._campaign)._replace(start=key)
        controls, found = (await self._store.read(Span(control), beyond._replace(limit=1))).spans
        if found and found[0][:2] == (key, part):
            return True
        with contextlib.suppress(Damaged):
            if controls and decode(controls[0], Control).state == "running":
                guards = [self._fence, unchanged(control, controls)]
                guards += [unchanged(key, [each for each in found if each.key == key])]
                guards += [Guard(each.key, each.value) for each in found if each.key != key]
                deletes = [beyond._replace(start=key + b"\0")] if found else []
                return await landed(self._store, Transaction(guards, [(key, part)], deletes))
        return False
