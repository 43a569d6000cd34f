"""A campaign's tally, kept up with its log."""

from collections.abc import AsyncIterator

from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import read_blob, write_blob
from fabricsearch.service.log.cursor import Archived, Cursor, Page
from fabricsearch.service.log.records import Control, Header, decode, encode
from fabricsearch.service.reader.coalesced import Coalesced
from fabricsearch.service.reader.tally import Tally
from fabricsearch.store.base import Entry, Guard, Span, Store


class View:
    """After `refresh`, the tally covers everything that was saved before the call."""

    def __init__(self, store: Store, campaign: str, header: Header, *also: Span) -> None:
        self.campaign = campaign
        self.header = header
        self.tally = Tally.empty(header.partitions)
        self.cursor = Cursor(store, campaign, self.tally.marks, *also)
        self.refresh = Coalesced(self._refresh)
        self.control: Control
        self.also: list[list[Entry]] = []
        """What the further spans held at the last refresh."""
        self._also = also
        self._store = store
        self._summary: str | None = None

    async def follow(self) -> AsyncIterator[Page]:
        """Catch up, and pass on what is new."""
        async for page in self.cursor.catch_up():
            self.tally.add(page)
            yield page
        self.control, self.also = self.cursor.control, self.cursor.also

    async def write_summary(self) -> tuple[str, list[Guard]]:
        """Store the tally. Returns its hash, and guards that hold while nothing is newer."""
        while (guards := self.cursor.nothing_newer()) is None:
            await self.refresh()
        for stage in self.tally.stages.values():
            stage.settle()
        exists = self.header.exists(self.campaign)
        return await write_blob(self._store, self.campaign, exists, encode(self.tally)), guards

    async def _refresh(self) -> None:
        if not self.cursor.revision:
            key = layout.named(layout.CONTROLS, self.campaign)
            for entry in (await self._store.read(Span(key))).spans[0]:
                await self._start_from(decode(entry, Control).summary)
        try:
            async for _ in self.follow():
                pass
        except Archived:
            control, also = self.cursor.control, self.cursor.also
            await self._start_from(control.summary)
            self.control, self.also = control, also

    async def _start_from(self, summary: str | None) -> None:
        if summary is not None and summary != self._summary:
            data = await read_blob(self._store, self.campaign, summary)
            self.tally = decode(Entry(summary.encode(), data, 0), Tally)
            self.cursor = Cursor(self._store, self.campaign, self.tally.marks, *self._also)
            self._summary = summary


async def read_header(store: Store, campaign: str) -> Header:
    [entries] = (await store.read(Span(layout.named(layout.HEADERS, campaign)))).spans
    if not entries:
        raise NotFound(f"there is no campaign {campaign}")
    return decode(entries[0], Header)
