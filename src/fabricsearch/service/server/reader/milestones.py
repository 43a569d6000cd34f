"""Places along a campaign's log, at which a reader of its past can begin.

Each checkpoint leaves one. They are derived from the log, so a damaged one costs only time.
"""

import asyncio
import contextlib
from typing import NamedTuple

import zstandard
from msgspec.structs import replace

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import PART_BYTES
from fabricsearch.service.log.cursor import LaneMark
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.server.reader.prefix import Prefix
from fabricsearch.service.server.reader.tally import StageTally, Tally
from fabricsearch.store.base import Entry, Store, prefix


class Milestone(NamedTuple):
    """How far each lane has been read."""

    marks: list[LaneMark]
    passed: int | None
    """How many results lie before the marks."""
    read: Prefix
    """Their sum. It lacks any that another lane saved meanwhile, which the next reader adds."""


async def milestone_of(campaign: str, tally: Tally) -> list[tuple[bytes, bytes]]:
    """Its writes, in order. The tally must be settled, and count all that lies before its marks."""
    if tally.prefix is None:
        return []
    stages = {
        stage: StageTally(each.saved, each.failed, each.front_rows, each.front_lines)
        for stage, each in tally.stages.items()
    }
    position, record = tally.position, encode(Milestone(tally.marks, tally.saved(), tally.prefix))
    data = await asyncio.to_thread(zstandard.compress, encode(replace(tally, stages=stages)))
    parts = (encode(data[start : start + PART_BYTES]) for start in range(0, len(data), PART_BYTES))
    name = layout.past_fronts(campaign, position)
    puts = [(name + b"%06d" % number, part) for number, part in enumerate(parts)]
    return [*puts, (layout.milestone(campaign, position), record)]


async def milestone_before(store: Store, campaign: str, position: int) -> Milestone | None:
    """The last whole one at or before that position."""
    [entries] = (await store.read(layout.milestones(campaign))).spans
    for entry in reversed(entries):
        with contextlib.suppress(Damaged):
            if (found := decode(entry, Milestone)).read.position <= position:
                return found
    return None


async def tally_before(store: Store, campaign: str, position: int) -> Tally | None:
    """The counts and fronts at that milestone, if they are whole. It has no other results."""
    if found := await milestone_before(store, campaign, position):
        name = layout.past_fronts(campaign, found.read.position)
        [parts] = (await store.read(prefix(name))).spans
        with contextlib.suppress(Damaged, zstandard.ZstdError):
            packed = b"".join(decode(part, bytes) for part in parts)
            data = await asyncio.to_thread(zstandard.decompress, packed)
            if (tally := decode(Entry(name, data, 0), Tally)).prefix == found.read:
                return tally
    return None
