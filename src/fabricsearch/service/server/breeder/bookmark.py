"""A breeder's note to its successor. It is only a cache: without it, the log is read first."""

import contextlib
from collections.abc import Sequence

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.search.handover import Handover
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log.cursor import Cursor, LaneMark
from fabricsearch.service.log.records import decode
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.store.base import Entry, Store


class Bookmark(Struct, frozen=True):
    """A place in the log, the budget spent up to there, and a `packed` handover."""

    marks: list[LaneMark]
    spent: int
    handover: bytes = b""

    @classmethod
    def at(cls, tally: Tally) -> "Bookmark":
        """The tally's cursor must have handed out all that it has read."""
        return cls([replace(mark) for mark in tally.marks], tally.spent)


async def brought_up_to_date(
    store: Store, campaign: str, entries: Sequence[Entry]
) -> Bookmark | None:
    """The stored one, if it is sound, moved to the end of the log. So the budget stays exact."""
    try:
        [bookmark] = (decode(entry, Bookmark) for entry in entries)
    except (Damaged, ValueError, msgspec.DecodeError):
        return None
    since = Tally.empty(0)
    async for page in Cursor(store, campaign, bookmark.marks).catch_up():
        since.add(page)
    return replace(bookmark, spent=bookmark.spent + since.spent)


def unpacked(data: bytes) -> Handover | None:
    with contextlib.suppress(zstandard.ZstdError, msgspec.DecodeError):
        return msgspec.msgpack.decode(zstandard.decompress(data), type=Handover)
    return None
