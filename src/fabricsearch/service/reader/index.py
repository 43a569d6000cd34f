"""Find a saved result by its key or its design."""

import zlib
from array import array

import msgspec
import numpy as np

from fabricsearch.fabric.design import Design
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import design_column
from fabricsearch.service.log.cursor import Cursor, Page
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.reader.coalesced import Coalesced
from fabricsearch.simulate.result import STAGES, Result, Stage
from fabricsearch.store.base import Store


class Index:
    """Keeps 20 bytes for each result: hashes that narrow it down to a batch, which is then read."""

    def __init__(self, store: Store, campaign: str, partitions: int) -> None:
        self._store = store
        self._campaign = campaign
        self._cursor = Cursor.at_start(store, campaign, partitions)
        self._refresh = Coalesced(self._catch_up)
        self._key_hashes = array("I")
        self._designs = array("Q")
        self._places = array("Q")

    async def by_key(self, stage: Stage, key: str) -> bytes | None:
        """The result as JSON, if it was saved before this call."""
        wanted = bytes.fromhex(key)
        for page in await self._pages(self._key_hashes, zlib.crc32(wanted), stage):
            if found := page[page.rows["key"] == np.void(wanted)]:
                return found.lines()[0]
        return None

    async def by_design(self, stage: Stage, design: Design) -> bytes | None:
        """The same, if it was saved with this very design."""
        column = design_column(design)
        for page in await self._pages(self._designs, column, stage):
            for line in page[page.rows["design"] == column].lines():
                if msgspec.json.decode(line, type=Result).design == design:
                    return line
        return None

    async def _pages(self, column: "array[int]", value: int, stage: Stage) -> list[Page]:
        """That stage's part of each batch that may hold the value."""
        await self._refresh()
        pages = []
        for index in np.flatnonzero(np.asarray(column) == value).tolist():
            sequence, partition, its_stage = self._unpack(self._places[index])
            if its_stage == stage:
                span = layout.lane(self._campaign, partition, sequence, 1)
                [entries] = (await self._store.read(span)).spans
                page = Page.of(Lane(self._campaign, partition, sequence).take(entries))
                pages.append(page[page.rows["stage"] == STAGES.index(stage)])
        return pages

    async def _catch_up(self) -> None:
        async for page in self._cursor.catch_up():
            self._key_hashes.extend(map(zlib.crc32, page.rows["key"].tolist()))
            self._designs.extend(page.rows["design"].tolist())
            self._places.extend(
                source.sequence << 16 | source.partition << 8 | stage
                for source, stage in zip(page.sources, page.rows["stage"].tolist(), strict=True)
            )

    @staticmethod
    def _unpack(place: int) -> tuple[int, int, Stage]:
        return place >> 16, place >> 8 & 0xFF, STAGES[place & 0xFF]
