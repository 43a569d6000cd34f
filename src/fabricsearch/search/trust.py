"""Gather the evidence for whether to trust a front or to search longer."""

from collections import Counter, deque

from fabricsearch.search.evidence import Family, Trust
from fabricsearch.search.family import family_of
from fabricsearch.search.front import LiveFront, Points
from fabricsearch.search.match import CLOSE_MATCH, matched_share
from fabricsearch.simulate.result import Result

SETTLED_SHARE = 0.98
SETTLED_EVALUATIONS = 10_000
"""With fewer, a front that stands still has more likely stalled than settled."""


class TrustTracker:
    """Keeps a campaign's `Trust` up to date, in time that grows only with the new results."""

    def __init__(self) -> None:
        self._front = LiveFront()
        self._earlier_front = LiveFront()
        self._last_quarter: deque[Result] = deque()
        self._tried: Counter[str] = Counter()
        self._evaluations = 0

    def add(self, result: Result) -> None:
        """Take in the next saved result. Fine ones and users' own say nothing of the search."""
        if result.stage != "screen" or result.source == "user":
            return
        self._evaluations += 1
        self._tried[family_of(result.design)] += 1
        self._front.add(result)
        self._last_quarter.append(result)
        if len(self._last_quarter) > (self._evaluations + 3) // 4:
            self._earlier_front.add(self._last_quarter.popleft())

    def front(self) -> Points:
        """The screen's front so far, by cost."""
        return self._front.points()

    def trust(self) -> Trust:
        """The evidence so far."""
        members, now, earlier = self._front.members(), self._front.points(), self._earlier_front
        share = matched_share(earlier.points(), now)
        on_front = Counter(family_of(member.design) for member in members)
        families = [Family(name, tried, on_front[name]) for name, tried in self._tried.items()]
        enough = self._evaluations >= SETTLED_EVALUATIONS
        return Trust(
            evaluations=self._evaluations,
            front_size=len(members),
            new_members=len({m.key for m in members} - {m.key for m in earlier.members()}),
            matched_share=share,
            closely_matched_share=matched_share(earlier.points(), now, CLOSE_MATCH),
            verdict="moving" if share < SETTLED_SHARE else "settled" if enough else "too_short",
            families=sorted(families, key=lambda f: (-f.on_front, -f.tried, f.name)),
        )
