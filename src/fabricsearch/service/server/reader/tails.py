"""Where earlier readers of a campaign's results ended, so that following it reads only the new."""

import copy
from collections.abc import AsyncIterator

from fabricsearch.service.log.cursor import Cursor, Page
from fabricsearch.service.server.reader.milestones import Milestone, milestone_before
from fabricsearch.service.server.reader.prefix import Prefix, check_same
from fabricsearch.store.base import Store

_CAMPAIGNS = 64
_ENDS_A_CAMPAIGN = 32


class Tails:
    """Losing one costs only time."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._ends: dict[str, dict[int, Milestone]] = {}
        """By the newest position that was read."""

    async def pages(
        self, campaign: str, partitions: int, position: int, named: Prefix | None = None
    ) -> AsyncIterator[tuple[Page, list[Prefix]]]:
        """Every later result, with the prefix at each position.

        There are none unless the results up to `position` are those that a caller has `named`.
        """
        cursor, prefix = self._nearest(campaign, partitions, position)
        is_far = position and not cursor.passed
        if is_far and (start := await milestone_before(self._store, campaign, position)):
            cursor, prefix = Cursor(self._store, campaign, start.marks, start.passed), start.read
        async for page in cursor.catch_up():
            is_new = page.rows["position"] > position
            prefix = prefix.plus_rows(page.rows[~is_new])
            if new := page[is_new]:
                if named and prefix.position <= position:
                    check_same(named, prefix)
                steps = prefix.steps(new.rows)
                prefix = steps[-1]
                yield new, steps
        self._remember(
            campaign, Milestone(cursor.marks, cursor.passed, prefix.plus_rows(cursor.ahead))
        )
        if named and prefix.position <= position:
            check_same(named, prefix)

    def _nearest(self, campaign: str, partitions: int, after: int) -> tuple[Cursor, Prefix]:
        ends = self._ends.get(campaign, {})
        if not (newest := max((position for position in ends if position <= after), default=0)):
            return Cursor.at_start(self._store, campaign, partitions), Prefix()
        marks, passed, read = ends[newest]
        return Cursor(self._store, campaign, list(map(copy.copy, marks)), passed), read

    def _remember(self, campaign: str, end: Milestone) -> None:
        ends = self._ends[campaign] = self._ends.pop(campaign, {})
        ends[end.read.position] = end
        if len(ends) > _ENDS_A_CAMPAIGN:
            del ends[min(ends)]
        if len(self._ends) > _CAMPAIGNS:
            del self._ends[next(iter(self._ends))]
