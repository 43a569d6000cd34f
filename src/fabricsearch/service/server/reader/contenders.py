"""Keep in a tally the results that some filters or some GPU price could make the pick.

A batch's columns lack what that takes, so each result is decoded, and only when they are wanted.
"""

import asyncio
import copy
from itertools import compress

import msgspec
import numpy as np

from fabricsearch import __version__
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import contender_table
from fabricsearch.search.front import non_dominated
from fabricsearch.service.common.aside import Aside
from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Cursor, Page
from fabricsearch.service.log.records import decode
from fabricsearch.service.server.reader.milestones import milestone_before
from fabricsearch.service.server.reader.tally import StageTally, Tally
from fabricsearch.simulate.result import ALL_STAGES, Result, Stage
from fabricsearch.store.base import Span, Store, Unavailable
from fabricsearch.store.tasks import begin

_PAGES_AT_ONCE = 16
_RESULT = msgspec.json.Decoder(Result)


class Weigher:
    """Follows one campaign's log for one stage."""

    def __init__(self, store: Store, campaign: str, stage: Stage) -> None:
        self._store, self._campaign, self._stage = store, campaign, stage
        self._turn = asyncio.Lock()
        self._cursor: Cursor | None = None
        """It outlives a failed read, so that the next try may go on from there."""
        self._passed_to = 0

    def start_at(self, summary: Tally) -> None:
        """What that has weighed need not be read again."""
        marks = list(map(copy.copy, summary.marks))
        self._cursor = Cursor(self._store, self._campaign, marks, summary.saved())
        self._passed_to = summary.position

    async def catch_up(self, tally: Tally, aside: Aside) -> None:
        """Make its contenders cover all that it counts. Raises Archived if the log has gone."""
        part, upto = tally.stages[self._stage], tally.position
        async with self._turn:
            if part.weighed_to >= upto:
                return
            question = begin(self.question())
            cursor = await self._cursor_before(part.weighed_to, len(tally.marks))
            pages, read_to = list[Page](), part.weighed_to

            async def weigh() -> None:
                if pages:
                    await _weigh(part, pages, await question, aside)
                part.weighed_to, pages[:] = read_to, []

            try:
                async for page in cursor.catch_up():
                    rows = page.rows
                    self._passed_to = int(rows["position"].max(initial=self._passed_to))
                    wanted = (rows["stage"] == ALL_STAGES.index(self._stage)) & ~np.isnan(
                        rows["cost"]
                    )
                    if new := page[wanted & (rows["position"] > part.weighed_to)]:
                        pages.append(new)
                    read_to = int(rows["position"].max(initial=read_to))
                    if len(pages) in (0, _PAGES_AT_ONCE):
                        await weigh()
            except Unavailable:
                await weigh()
                raise
            await weigh()

    async def _cursor_before(self, position: int, partitions: int) -> Cursor:
        """One that has yet to hand out every later result."""
        if self._cursor is None or self._passed_to > position:
            store, campaign = self._store, self._campaign
            if start := position and await milestone_before(store, campaign, position):
                self._cursor = Cursor(store, campaign, start.marks, start.passed)
                self._passed_to = start.read.position
            else:
                self._cursor, self._passed_to = Cursor.at_start(store, campaign, partitions), 0
        return self._cursor

    async def add_marked(self, tally: Tally, aside: Aside) -> None:
        """The same without the log, if all that it has yet to weigh was scored for users.

        A campaign that is archived in a full store keeps the summary from its search's end.
        """
        part, upto = tally.stages[self._stage], tally.position
        async with self._turn:
            if part.weighed_to >= upto:
                return
            marked = zip(part.marked, map(_RESULT.decode, part.marked), strict=True)
            if new := [
                line
                for line, result in marked
                if part.weighed_to < result.position <= upto and result.outcome == "scored"
            ]:
                await _weigh(part, new, await self.question(), aside)
            part.weighed_to = upto

    async def question(self) -> Campaign:
        """The campaign, by whose failure rates they are weighed."""
        [entries] = (await self._store.read(Span(layout.campaign_input(self._campaign)))).spans
        if not entries:
            raise NotFound(f"there is no campaign {self._campaign}")
        return Campaign.model_validate_json(decode(entries[0], bytes))


async def _weigh(
    part: StageTally, new: list[Page] | list[bytes], question: Campaign, aside: Aside
) -> None:
    """Its lines go aside only if it has no rows for them."""
    has_rows = part.weighed_by == __version__
    lines = part.contenders
    known = (part.contender_rows, []) if has_rows else (b"", lines)
    stay, joined, part.contender_rows = await aside(_merged, *known, new, question)
    part.contenders, part.weighed_by = [*compress(lines, stay), *joined], __version__


def _merged(
    rows: bytes, lines: list[bytes], new: list[Page] | list[bytes], question: Campaign
) -> tuple[list[bool], list[bytes], bytes]:
    """Which of those that are known by rows or by lines stay, the new that join, and all rows."""
    arrivals = [
        line for each in new for line in (each.lines() if isinstance(each, Page) else [each])
    ]
    wirings = (point for line in lines + arrivals for point in points([_RESULT.decode(line)]))
    table = contender_table(wirings, question)
    table = np.vstack([np.frombuffer(rows, "<f8").reshape(-1, table.shape[1]), table])
    kept, known = non_dominated(table), len(table) - len(arrivals)
    joined = list(compress(arrivals, kept[known:]))
    return kept[:known].tolist(), joined, table[kept].astype("<f8").tobytes()
