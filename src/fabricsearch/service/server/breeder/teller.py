"""Tell a breeder its campaign's log, each result once and in order."""

import math
from collections import deque
from functools import reduce

from fabricsearch.service.log.cursor import PAGE_ROWS, Cursor, Page
from fabricsearch.service.log.writes import until_answered
from fabricsearch.service.server.breeder.driver import Driver
from fabricsearch.service.server.breeder.segments import Segments
from fabricsearch.service.server.breeder.steps import Outcome
from fabricsearch.service.server.reader.view import View
from fabricsearch.store.tasks import begin


class Teller:
    """It tells the pages that a view reads, and has the breeder's segments stored."""

    def __init__(self, view: View, driver: Driver, segments: Segments) -> None:
        self._view, self._driver, self._segments = view, driver, segments
        self._untold = view.untold = deque[Page]()
        self._gap: tuple[Cursor, int] | None = None
        """It reads from the last segment up to that position, from which the view goes on."""

    async def load(self) -> None:
        """Begin with the predecessors' segments. The view may be anywhere, and have readers."""
        view = self._view
        view.untold = None
        opening = begin(until_answered(view.refresh))
        try:
            async for segment in self._segments.read():
                await self._driver.step(segment=(segment.of_the_search, segment.of_the_planner))
            await self._driver.step(resumes=True)
            await opening
        finally:
            opening.cancel()
        view.untold = self._untold
        self._gap = self._segments.cursor(view.header.partitions), view.tally.position

    async def catch_up(self) -> None:
        """Tell all that was saved before this call, or leave the end of it for `last_page`.

        It may be called again if a read fails.
        """
        if self._gap:
            cursor, upto = self._gap
            async for page in cursor.catch_up():
                await self.tell(page[page.rows["position"] <= upto])
            self._gap = None
        if not self._view.index:
            await self._view.refresh()
            return
        async for _ in self._view.follow():
            while self._untold:
                await self.tell(self._untold.popleft())

    async def last_page(self) -> Page:
        """Tell all that the view has read, but for that page. It may be empty.

        Readers refresh the view too, and leave small pages faster than a step each could tell.
        """
        waiting = sum(map(len, self._untold))
        while waiting > PAGE_ROWS:
            waiting -= len(page := self._take(PAGE_ROWS // 2))
            await self.tell(page)
        return self._take(math.inf)

    def _take(self, rows: float) -> Page:
        """The next pages as one, until they have so many."""
        pages = [Page.of([])]
        while self._untold and rows > 0:
            pages.append(self._untold.popleft())
            rows -= len(pages[-1])
        return reduce(Page.merged, pages)

    async def tell(
        self, page: Page, wants_progress: bool = False, wants_handover: bool = False
    ) -> Outcome:
        """Take the breeder through a step with these results."""
        outcome = await self._driver.step(
            b"\n".join(page.lines()),
            wants_progress=wants_progress,
            wants_handover=wants_handover,
            wants_cut=self._segments.is_due_after(page),
        )
        if outcome.cut:
            self._segments.add(outcome.cut, outcome.cut_digest)
        return outcome
