"""Keep in a tally the results that some filters or some GPU price could make the pick.

A batch's columns lack what that takes, so each result is decoded, and only when they are wanted.
"""

import asyncio
import copy

import msgspec
import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import contender_table
from fabricsearch.search.front import Points, non_dominated
from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Cursor
from fabricsearch.service.log.records import decode
from fabricsearch.service.server.reader.milestones import milestone_before
from fabricsearch.service.server.reader.tally import StageTally, Tally
from fabricsearch.simulate.result import ALL_STAGES, Result, Stage
from fabricsearch.store.base import Span, Store
from fabricsearch.store.tasks import begin

_RESULT = msgspec.json.Decoder(Result)


class Weigher:
    """Follows one campaign's log for one stage."""

    def __init__(self, store: Store, campaign: str, stage: Stage) -> None:
        self._store, self._campaign, self._stage = store, campaign, stage
        self._turn = asyncio.Lock()
        self._cursor: Cursor | None = None
        """It outlives a failed read, so that the next try goes on from there."""
        self._passed_to = 0

    def start_at(self, summary: Tally) -> None:
        """What that has weighed need not be read again."""
        marks = list(map(copy.copy, summary.marks))
        self._cursor = Cursor(self._store, self._campaign, marks, summary.saved())
        self._passed_to = summary.position

    async def catch_up(self, tally: Tally) -> None:
        """Make its contenders cover all that it counts. Raises Archived if the log has gone."""
        part, upto = tally.stages[self._stage], tally.position
        async with self._turn:
            if part.weighed_to >= upto:
                return
            question = begin(self._question())
            cursor = await self._cursor_before(part.weighed_to, len(tally.marks))
            async for page in cursor.catch_up():
                rows = page.rows
                self._passed_to = int(rows["position"].max(initial=self._passed_to))
                wanted = (rows["stage"] == ALL_STAGES.index(self._stage)) & ~np.isnan(rows["cost"])
                if new := page[wanted & (rows["position"] > part.weighed_to)]:
                    merged = await asyncio.to_thread(_merged, part, new.lines(), await question)
                    part.contenders, part.contender_table = merged
                part.weighed_to = int(rows["position"].max(initial=part.weighed_to))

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

    async def add_marked(self, tally: Tally) -> None:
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
                merged = await asyncio.to_thread(_merged, part, new, await self._question())
                part.contenders, part.contender_table = merged
            part.weighed_to = upto

    async def _question(self) -> Campaign:
        [entries] = (await self._store.read(Span(layout.campaign_input(self._campaign)))).spans
        if not entries:
            raise NotFound(f"there is no campaign {self._campaign}")
        return Campaign.model_validate_json(decode(entries[0], bytes))


def _merged(part: StageTally, new: list[bytes], question: Campaign) -> tuple[list[bytes], Points]:
    lines, known = [*part.contenders, *new], part.contender_table
    tables = [] if known is None else [known]
    unknown = lines if known is None else new
    wirings = (point for line in unknown for point in points([_RESULT.decode(line)]))
    table = np.vstack([*tables, contender_table(wirings, question)])
    kept = non_dominated(table)
    return [line for line, keep in zip(lines, kept, strict=True) if keep], table[kept]
