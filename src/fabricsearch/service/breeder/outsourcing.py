"""When a breeder has workers breed for it, and how much. It never waits for them."""

import math
from collections import Counter

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.mating import Couple
from fabricsearch.search.proposer import Proposer

BUSY_SCREENS_PER_S = 2000
"""At this pace, breeding them all would take a third of a core."""
LEAST_RESULTS = 6000
"""Until then the front moves so quickly that children bred ahead would slow the search."""
LEAST_STOCK, RESULTS_A_CHILD = 256, 40
"""The children to keep waiting. They lack the latest results, so they stay few beside them all."""
_MOST_COUPLES_A_SCREEN = 6
_MOST_COUPLES = 192
"""They hold an agent up for about 15 ms."""
_WATCH_S = 0.25


class Outsourcing:
    """Sends couples along with each lease of screens: more of them, the lower the stock is."""

    def __init__(self, proposer: Proposer | None) -> None:
        self._proposer = proposer
        self._watched_at = -math.inf
        self._screens: Counter[str] = Counter()
        self._is_busy = False

    def couples(self, worker: str, screens: int, now: float) -> list[Couple]:
        """For a worker that is being given so many screens. A lone one is busier than we are."""
        if not self._proposer:
            return []
        self._screens[worker] += screens
        if now >= self._watched_at + _WATCH_S:
            pace = self._screens.total() / (now - self._watched_at)
            self._is_busy = pace >= BUSY_SCREENS_PER_S and len(self._screens) > 1
            self._watched_at, self._screens = now, Counter()
        lacking = 1 - len(self._proposer.offered) / _stock(self._proposer)
        count = min(_MOST_COUPLES, round(_MOST_COUPLES_A_SCREEN * lacking * screens))
        is_wanted = self._is_busy and count > 0 and self._proposer.scored >= LEAST_RESULTS
        return self._proposer.couples(count) if is_wanted else []

    def take(self, children: list[Genome]) -> None:
        """Those beyond twice the stock are dropped."""
        if proposer := self._proposer:
            proposer.offered += children[: 2 * _stock(proposer) - len(proposer.offered)]


def _stock(proposer: Proposer) -> int:
    return max(LEAST_STOCK, proposer.scored // RESULTS_A_CHILD)
