"""What a search has used of its limits, and whether they let it carry on until it settles."""

import math

from fabricsearch.campaign.model import Search
from fabricsearch.search.evidence import Trust
from fabricsearch.search.trust import SETTLED_EVALUATIONS

_GROWTH = 0.5
"""A search carries on for this share of what it has spent. See journal/until-settled.md."""


class SearchLimits:
    """A user's extension raises the limits in step with the budget. The search's own does not.

    Re-checks go on past a limit. That time is not counted, so an extension gets its whole share.
    """

    def __init__(self, search: Search, used: dict[str, float]) -> None:
        self._search = search
        self._stated_s = {
            "minutes": 60 * (search.max_minutes or math.inf),
            "core_hours": 3600 * (search.max_core_hours or math.inf),
        }
        self._counted_s = dict.fromkeys(self._stated_s, 0.0)
        self.used = self._counted_s | used
        """In multiples of the stated limit."""
        self._allowed = max(self.used.values())
        self.are_raised = False
        """Set when a budget allows more than the last one, or than earlier owners had used."""

    def count(self, budget: float, ran_s: float, core_s: float) -> tuple[str, float]:
        """Take this owner's times so far. Returns the nearest limit, and the share of it used."""
        allowed = max(1, budget / self._search.evaluations)
        self.are_raised |= allowed > self._allowed
        self._allowed = allowed
        for name, total_s in (("minutes", ran_s), ("core_hours", core_s)):
            more_s = max(0, total_s - self._counted_s[name])
            self._counted_s[name] += more_s
            self.used[name] = min(allowed, self.used[name] + more_s / self._stated_s[name])
        nearest = max(self.used, key=self.used.__getitem__)
        return nearest, self.used[nearest] / allowed

    def wanted(self, budget: int, trust: Trust) -> int:
        """How many evaluations to add to a budget that is spent, if any may settle the search."""
        if self._search.until != "settled" or not trust.needs_more_search:
            return 0
        if max(self.used.values()) >= self._allowed:
            return 0
        spent = max(budget, trust.evaluations)
        total = max(math.ceil(spent * (1 + _GROWTH)), SETTLED_EVALUATIONS)
        return max(0, min(total, self._search.max_evaluations) - budget)
