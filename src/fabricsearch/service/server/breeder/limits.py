"""What a search has used of `max_minutes` and `max_core_hours`."""

import math

from fabricsearch.campaign.model import Search


class SearchLimits:
    """An extension raises the limits in step with the budget.

    Re-checks go on past a limit. That time is not counted, so an extension gets its whole share.
    """

    def __init__(self, search: Search, used: dict[str, float]) -> None:
        self._evaluations = search.evaluations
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

    def count(self, budget: int, ran_s: float, core_s: float) -> tuple[str, float]:
        """Take this owner's times so far. Returns the nearest limit, and the share of it used."""
        allowed = max(1, budget / self._evaluations)
        self.are_raised |= allowed > self._allowed
        self._allowed = allowed
        for name, total_s in (("minutes", ran_s), ("core_hours", core_s)):
            more_s = max(0, total_s - self._counted_s[name])
            self._counted_s[name] += more_s
            self.used[name] = min(allowed, self.used[name] + more_s / self._stated_s[name])
        nearest = max(self.used, key=self.used.__getitem__)
        return nearest, self.used[nearest] / allowed
