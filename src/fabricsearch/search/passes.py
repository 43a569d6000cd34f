"""Say when a search orders its front, and holds its bounds against the costs that are paid.

Each such *pass* reads the whole log, and what one lets through is ordered or screened before the
next. So a long search begins before its last screen: see journal/race-orders.md.
"""

import math

from fabricsearch.search.race.rounds import is_long

_FIRST, _LAST = 0.2, 0.01
"""While such shares of the budget are to come, there is a pass whenever that share has halved."""
_STRAGGLERS = 0.25
"""After the last screen, the next is due once only this share of the orders is still out."""


class Passes:
    """It is asked at every review, and told of each pass."""

    def __init__(self) -> None:
        self._due_share, self._budget = _FIRST, 0
        self._most_out, self._has_ended = math.inf, False

    def is_due(self, screens_to_come: int, budget: int, orders_out: int) -> bool:
        """Return whether to make a pass now."""
        if budget != self._budget:
            self._due_share, self._budget = _FIRST, budget
        self._has_ended = not screens_to_come
        if self._has_ended:
            self._most_out = max(self._most_out, orders_out)
            return orders_out <= _STRAGGLERS * self._most_out
        self._most_out, share = math.inf, screens_to_come / max(1, budget)
        if is_due := is_long(budget) and _LAST <= share <= self._due_share:
            self._due_share = share / 2
        return is_due

    def made(self, orders_out: int) -> None:
        """A pass has been made, after which so many orders are out."""
        self._most_out = orders_out if self._has_ended else math.inf
