"""Keep evaluators free of long work for campaigns of short tasks. It has no clock.

Equal shares of time are not enough for them. A search has few tasks out at once, so whenever they
are all on their way, long ones would take every evaluator, and its next ones would wait for those.
"""

from collections import defaultdict
from collections.abc import Mapping

from fabricsearch.service.common.shares import Account, Shares

LONG_S = 0.1
"""Nothing shorter is held back."""
TIMES_SHORTER = 4
_MEMORY_S = 0.5


class Reserve:
    """A campaign is kept as many evaluators as its tasks have lately wanted, within its share."""

    def __init__(self, shares: Shares, evaluators: int) -> None:
        self._shares = shares
        self._evaluators = evaluators
        self._wants: dict[Account, float] = {}
        self._observed_at = 0.0
        self._kept: dict[tuple[Account, float], int] = {}
        """The answers of `kept_from` since then."""

    def observe(self, wanting: Mapping[Account, int], now: float) -> None:
        """Take in how many screens of each campaign have an evaluator, or wait for one."""
        weight, self._observed_at = min(1, (now - self._observed_at) / _MEMORY_S), now
        self._kept.clear()
        wants = {account: (1 - weight) * want for account, want in self._wants.items()}
        for account, count in wanting.items():
            wants[account] = wants.get(account, 0) + weight * min(count, self._shares.share)
        self._wants = {each: want for each, want in wants.items() if want > 0.01 or each in wanting}

    def kept_from(self, account: Account, task_s: float) -> int:
        """How many evaluators a campaign's tasks of this length must leave to poorer campaigns."""
        if task_s < LONG_S:
            return 0
        if (account, task_s) not in self._kept:
            self._kept[account, task_s] = self._wanted_by_poorer(account, task_s)
        return self._kept[account, task_s]

    def _wanted_by_poorer(self, account: Account, task_s: float) -> int:
        rank, teams = self._shares.rank(account), defaultdict[str, float](float)
        for other, want in self._wants.items():
            is_short = TIMES_SHORTER * other.expected["screen"].seconds < task_s
            if is_short and self._shares.rank(other) < rank:
                teams[other.team] += want
        kept = sum(min(want, self._shares.share) for want in teams.values())
        return min(round(kept), self._evaluators - 1)
