"""Read an earlier campaign for the breeder of one that reuses it."""

import asyncio
from functools import partial

import msgspec

from fabricsearch.fabric.design import CableList
from fabricsearch.service.breeder.driver import Driver
from fabricsearch.service.breeder.steps import EarlierPart
from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.log.batch import SOURCES
from fabricsearch.service.log.blobs import Blob
from fabricsearch.service.log.cursor import Archived, Cursor, Page
from fabricsearch.service.log.records import Inheritance
from fabricsearch.service.log.writes import PAUSE_S, until_answered
from fabricsearch.service.reader.view import read_header
from fabricsearch.service.reuse.own import copy_names, names_by_key, noted_keys, read_proposals
from fabricsearch.simulate.result import STAGES, Result
from fabricsearch.store.base import Guard, Store, Unavailable

_RESULT = msgspec.json.Decoder(Result)


class Feed:
    """Copies its names and long cable lists, and hands over its results as they are wanted."""

    def __init__(
        self, store: Store, campaign: str, fence: Guard, inheritance: Inheritance, driver: Driver
    ) -> None:
        self._store, self._campaign, self._fence = store, campaign, fence
        self._inheritance, self._earlier = inheritance, inheritance.earlier
        self._driver = driver

    async def run(self) -> None:
        store, earlier = self._store, self._earlier
        try:
            copy = partial(copy_names, store, earlier, self._campaign, self._fence)
            while not await until_answered(copy):
                await asyncio.sleep(PAUSE_S)
            for sha256 in self._inheritance.cable_lists:
                await until_answered(partial(self._copy_list, sha256))
            if self._inheritance.upto:
                await self._driver.step(earlier=await until_answered(self._own))
                header = await until_answered(partial(read_header, store, earlier))
                await self._hand_over(Cursor.at_start(store, earlier, header.partitions))
        except (NotFound, Archived, Damaged):
            await self._driver.step(earlier=EarlierPart(is_whole=False))
        else:
            await self._driver.step(earlier=EarlierPart(is_whole=True))

    async def _own(self) -> EarlierPart:
        store, earlier = self._store, self._earlier
        own = [(stage, key) for stage in STAGES for key in await noted_keys(store, earlier, stage)]
        return EarlierPart(own=own, names=names_by_key(await read_proposals(store, earlier)))

    async def _copy_list(self, sha256: str) -> None:
        blob = await Blob.stored(self._store, self._earlier, sha256)
        if not await blob.write(self._store, self._campaign, [self._fence]):
            raise Unavailable("the campaign has another owner")  # Which will soon end this one.

    async def _copy_lists_in(self, page: Page) -> None:
        for line in page[page.rows["source"] == SOURCES.index("user")].lines():
            design = _RESULT.decode(line).design
            if isinstance(design, CableList) and not design.csv:
                await until_answered(partial(self._copy_list, design.sha256))

    async def _hand_over(self, cursor: Cursor) -> None:
        """Only by reading to its end is a log seen to be whole."""
        upto = self._inheritance.upto

        async def go_on() -> None:
            async for page in cursor.catch_up():
                if len(taken := page[page.rows["position"] <= upto]):
                    await self._driver.wants_earlier.wait()
                    await self._copy_lists_in(taken)
                    await self._driver.step(earlier=EarlierPart(b"\n".join(taken.lines())))

        await until_answered(go_on)
