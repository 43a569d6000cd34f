"""A search's segments, as they are stored."""

from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

from msgspec import Struct

from fabricsearch import __version__
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode
from fabricsearch.store.base import Snapshot, Store

_PARTS_A_READ = 8
Read = Callable[[], Awaitable[Snapshot]]


class Place(Struct, frozen=True):
    """A place in the log, after all the results of one position."""

    position: int = 0
    results: int = 0
    sequences: dict[int, int] = {}
    """By lane, the last batch with an earlier result. It may have later ones too."""


class Segment(Struct, frozen=True):
    """It holds only for the release that wrote it."""

    release: str
    since: int
    """The position at which the one before it ends."""
    end: Place
    of_the_search: bytes
    of_the_planner: bytes
    digest: str
    """Of the search's part, which an audit makes again from the log."""


async def read_segments(
    store: Store, campaign: str, call: Callable[[Read], Awaitable[Snapshot]] = lambda read: read()
) -> AsyncIterator[Segment]:
    """Those that are whole, of this release, and follow each other from the start."""
    since, parts = 0, list[bytes]()
    rest = layout.segments(campaign)._replace(limit=_PARTS_A_READ)
    while entries := (await call(partial(store.read, rest))).spans[0]:
        rest = rest._replace(start=entries[-1].key + b"\0")
        for entry in entries:
            if entry.key != layout.segment(campaign, since, len(parts)):
                return
            try:
                is_last, part = decode(entry, tuple[bool, bytes])
                parts.append(part)
                if not is_last:
                    continue
                segment, parts = decode(entry._replace(value=b"".join(parts)), Segment), []
            except Damaged:
                return
            if (segment.release, segment.since) != (__version__, since):
                return
            since = segment.end.position
            yield segment
