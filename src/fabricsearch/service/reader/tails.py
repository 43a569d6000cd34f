"""Where earlier readers of a campaign's results ended, so that following it reads only the new."""

import copy

from fabricsearch.service.log.cursor import Cursor, LaneMark
from fabricsearch.store.base import Store

_CAMPAIGNS = 64
_ENDS_A_CAMPAIGN = 32


class Tails:
    """Losing one costs only time."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._ends: dict[str, dict[int, tuple[list[LaneMark], int | None]]] = {}
        """Marks and the results before them, by the newest position among those."""

    def cursor(self, campaign: str, partitions: int, after: int) -> Cursor:
        """One that hands out every result after that position, and perhaps some before."""
        ends = self._ends.get(campaign, {})
        if not (newest := max((position for position in ends if position <= after), default=0)):
            return Cursor.at_start(self._store, campaign, partitions)
        marks, passed = ends[newest]
        cursor = Cursor(self._store, campaign, list(map(copy.copy, marks)), passed)
        cursor.newest_read = newest
        return cursor

    def remember(self, cursor: Cursor) -> None:
        """It has caught up, and will not be used again."""
        ends = self._ends[cursor.campaign] = self._ends.pop(cursor.campaign, {})
        ends[cursor.newest_read] = cursor.marks, cursor.passed
        if len(ends) > _ENDS_A_CAMPAIGN:
            del ends[min(ends)]
        if len(self._ends) > _CAMPAIGNS:
            del self._ends[next(iter(self._ends))]
