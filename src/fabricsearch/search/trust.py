"""Gather the evidence for whether to trust a front or to search longer."""

from collections import Counter, deque

from fabricsearch.search.evidence import Family, Trust
from fabricsearch.search.family import family_of
from fabricsearch.search.front import LiveFront, Points
from fabricsearch.search.match import CLOSE_MATCH, MATCH, matched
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
        self._family: dict[str, str] = {}
        self._evaluations = 0

    def add(self, result: Result) -> None:
        """Take in the next saved result. Fine ones and users' own say nothing of the search."""
        if result.stage != "screen" or result.source == "user":
            return
        self._evaluations += 1
        family = self._family[result.key] = family_of(result.design)
        self._tried[family] += 1
        self._front.add(result)
        self._last_quarter.append(result)
        if len(self._last_quarter) > (self._evaluations + 3) // 4:
            self._earlier_front.add(self._last_quarter.popleft())

    def front(self) -> Points:
        """The screen's front so far, by cost."""
        return self._front.points()

    def members(self) -> list[Result]:
        """The same front's results."""
        return self._front.members()

    def trust(self) -> Trust:
        """The evidence so far."""
        members, now, earlier = self._front.members(), self._front.points(), self._earlier_front
        old_keys = {member.key for member in earlier.members()}
        new = now[[member.key not in old_keys for member in members]]
        share, close_share = (
            1 - int((~matched(earlier.points(), new, tolerance)).sum()) / max(1, len(members))
            for tolerance in (MATCH, CLOSE_MATCH)
        )
        on_front = Counter(self._family[member.key] for member in members)
        families = [Family(name, tried, on_front[name]) for name, tried in self._tried.items()]
        enough = self._evaluations >= SETTLED_EVALUATIONS
        return Trust(
            evaluations=self._evaluations,
            front_size=len(members),
            new_members=len(new),
            matched_share=share,
            closely_matched_share=close_share,
            verdict="moving" if share < SETTLED_SHARE else "settled" if enough else "too_short",
            families=sorted(families, key=lambda f: (-f.on_front, -f.tried, f.name)),
        )
