"""The counts and fronts of a campaign as they once were."""

import asyncio
import contextlib

from fabricsearch.service.log.cursor import Cursor
from fabricsearch.service.server.reader.milestones import tally_before
from fabricsearch.service.server.reader.prefix import Prefix
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.store.base import Store
from fabricsearch.store.tasks import begin


class Past:
    """Those who ask for the same prefix at the same time share one reading."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._readings: dict[tuple[str, Prefix], asyncio.Task[Tally]] = {}
        self._readers: dict[asyncio.Task[Tally], int] = {}

    async def tally(self, campaign: str, partitions: int, upto: Prefix) -> Tally:
        """Of the results up to that prefix's position. The reading ends with its last reader."""
        if (name := (campaign, upto)) not in self._readings:
            self._readings[name] = begin(self._read(campaign, partitions, upto))
        reading = self._readings[name]
        self._readers[reading] = self._readers.get(reading, 0) + 1
        try:
            return await asyncio.shield(reading)
        finally:
            self._readers[reading] -= 1
            if not self._readers[reading]:
                del self._readers[reading], self._readings[name]
                reading.cancel()

    async def _read(self, campaign: str, partitions: int, upto: Prefix) -> Tally:
        """A cursor that is borne out shows that nothing is missing. Otherwise only the end does."""
        nearest = await tally_before(self._store, campaign, upto.position)
        tally = nearest or Tally.empty(partitions)
        await self._read_on(campaign, tally, upto)
        if nearest and tally.prefix != upto:
            await self._read_on(campaign, tally := Tally.empty(partitions), upto)
        return tally

    async def _read_on(self, campaign: str, tally: Tally, upto: Prefix) -> None:
        cursor = Cursor(self._store, campaign, tally.marks, tally.saved())
        async with contextlib.aclosing(cursor.catch_up()) as pages:
            async for page in pages:
                tally.add(page[page.rows["position"] <= upto.position])
                if tally.prefix == upto:
                    return
