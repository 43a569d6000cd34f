"""Read an earlier campaign for the breeder of one that reuses it."""

import asyncio
import contextlib
from functools import partial

import msgspec

from fabricsearch.fabric.design import is_list_reference
from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import SOURCES
from fabricsearch.service.log.blobs import Blob
from fabricsearch.service.log.cursor import Archived, Cursor, Page
from fabricsearch.service.log.records import Inheritance, decode
from fabricsearch.service.log.writes import PAUSE_S, until_answered
from fabricsearch.service.server.breeder.driver import Driver
from fabricsearch.service.server.breeder.steps import EarlierPart
from fabricsearch.service.server.reader.view import read_header
from fabricsearch.service.server.reuse.own import (
    copy_names,
    names_by_key,
    noted_keys,
    read_proposals,
)
from fabricsearch.simulate.result import SCORED_STAGES, Result
from fabricsearch.store.base import Guard, Span, Store, Unavailable

_RESULT = msgspec.json.Decoder(Result)


class Feed:
    """Copies its names and long cable lists, and hands over its results as they are wanted."""

    def __init__(
        self, store: Store, campaign: str, fence: Guard, inheritance: Inheritance, driver: Driver
    ) -> None:
        self._store, self._campaign, self._fence = store, campaign, fence
        self._links = inheritance.links
        self._driver = driver

    async def run(self) -> None:
        for link in self._links:
            is_whole = False
            with contextlib.suppress(NotFound, Archived, Damaged):
                await self._take_over(link)
                is_whole = True
            await self._driver.step(earlier=EarlierPart(is_whole=is_whole))

    async def _take_over(self, link: Inheritance) -> None:
        store, earlier = self._store, link.earlier
        while not await until_answered(partial(copy_names, store, self._campaign, self._fence)):
            await asyncio.sleep(PAUSE_S)
        for sha256 in link.cable_lists:
            with contextlib.suppress(NotFound):  # Then its seed is refused, and named.
                await until_answered(partial(self._copy_list, sha256))
        if link.upto:
            first_part = await until_answered(partial(self._first_part, link))
            await self._driver.wants_earlier.wait()
            await self._driver.step(earlier=first_part)
            header = await until_answered(partial(read_header, store, earlier))
            await self._hand_over(Cursor.at_start(store, earlier, header.partitions), link.upto)
        elif proposals := await until_answered(partial(read_proposals, store, earlier)):
            await self._driver.step(earlier=EarlierPart(names=names_by_key(proposals)))

    async def _first_part(self, link: Inheritance) -> EarlierPart:
        """No result can be priced again without the campaign that it was scored in."""
        store, earlier = self._store, link.earlier
        [found] = (await store.read(Span(layout.campaign_input(earlier)))).spans
        if not found:
            raise NotFound(f"there is no campaign {earlier}")
        own = [
            (stage, key)
            for stage in SCORED_STAGES
            for key in await noted_keys(store, earlier, stage)
        ]
        names = names_by_key(await read_proposals(store, earlier))
        return EarlierPart(campaign_json=decode(found[0], bytes).decode(), own=own, names=names)

    async def _copy_list(self, sha256: str) -> None:
        for link in self._links:
            with contextlib.suppress(NotFound):
                blob = await Blob.stored(self._store, link.earlier, sha256)
                if not await blob.write(self._store, self._campaign, [self._fence]):
                    raise Unavailable("the campaign has another owner")  # Which ends this one.
                return
        raise NotFound(f"no earlier campaign holds the cable list {sha256}")

    async def _copy_lists_in(self, page: Page) -> None:
        for line in page[page.rows["source"] == SOURCES.index("user")].lines():
            design = _RESULT.decode(line).design
            if is_list_reference(design):
                await until_answered(partial(self._copy_list, design.sha256))

    async def _hand_over(self, cursor: Cursor, upto: int) -> None:
        """Only by reading to its end is a log seen to be whole."""

        async def go_on() -> None:
            async for page in cursor.catch_up():
                if len(taken := page[page.rows["position"] <= upto]):
                    await self._driver.wants_earlier.wait()
                    await self._copy_lists_in(taken)
                    await self._driver.step(earlier=EarlierPart(b"\n".join(taken.lines())))

        await until_answered(go_on)
