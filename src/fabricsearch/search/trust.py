"""Gather the evidence for whether to trust a front or to search longer."""

import math
from array import array
from collections import Counter
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fabricsearch.fabric.design import Design
from fabricsearch.search.evidence import Family, Trust, Verdict
from fabricsearch.search.family import family_of
from fabricsearch.search.front import LiveFront, Points, as_points, non_dominated, point_of
from fabricsearch.search.ledger import SOURCES, Ledger, spending
from fabricsearch.search.match import CLOSE_MATCH, MATCH, Tolerance, matched
from fabricsearch.search.shortfall import Shortfall, first_part, shortfall
from fabricsearch.simulate.result import SCREENS, Result

SETTLED_EVALUATIONS = 10_000
"""With fewer, a front that stands still has more likely stalled than settled."""
_NO_SCORES = (math.nan,) * 3
_CATCH_UP_EVERY = 8192


def with_nothing_left(trust: Trust) -> Trust:
    """A search that has tried every wiring has settled, however few or late its finds were."""
    return replace(trust, verdict="settled", missing=None, open_families=[])


class _EarlierFront:
    """The front of the `first_part` of a log."""

    def __init__(self, log: "array[float]", quarters: int) -> None:
        self._log = log
        self._quarters = quarters
        self.points = as_points([])
        self._reused_end = self._own_start = self._own_end = 0

    def catch_up(self, reused: int) -> None:
        """Take in what now falls within its quarters."""
        log = self._log
        reused_end, own_end = first_part(len(log) // 3, reused, self._quarters)
        more = np.array(
            log[3 * self._reused_end : 3 * reused_end]
            + log[3 * max(reused, self._own_end) : 3 * own_end]
        ).reshape(-1, 3)
        points = np.concatenate([self.points, more[~np.isnan(more[:, 0])]])
        self.points = points[non_dominated(points)]
        self._reused_end, self._own_start, self._own_end = reused_end, reused, own_end

    def is_later(self, places: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Which of these places in the log it has not taken in."""
        return places >= np.where(places < self._own_start, self._reused_end, self._own_end)

    def misses(
        self, points: Points, places: NDArray[np.int64], tolerance: Tolerance = MATCH
    ) -> NDArray[np.bool_]:
        """Which of these points, from those places in the log, it does not match."""
        missed = self.is_later(places)
        missed[missed] = ~matched(self.points, points[missed], tolerance)
        return missed


class TrustTracker:
    """Keeps a campaign's `Trust` up to date, in time that grows only with the new results."""

    def __init__(self) -> None:
        self._log = array("d")
        self._front, self._earlier = LiveFront(), self._new_earlier_fronts()
        self._families: list[str] = []
        self._place: dict[str, int] = {}
        self._tried: Counter[str] = Counter()
        self._reused = 0
        """They were found in another space, so they do not show how far this one is searched."""
        self._evaluations = 0

    def add(self, result: Result, family: str = "") -> None:
        """Take in the next saved result. Fine ones and users' own say nothing of the search."""
        if result.stage not in SCREENS or result.source == "user":
            return
        if point := point_of(result) if result.stage == "screen" else None:
            self._place[result.key] = len(self._families)
            self._front.add(result)
        self._families.append(family := family or family_of(result.design))
        self._tried[family] += not result.after_bound
        self._reused += result.source == "reused"
        self._evaluations += result.spends
        self._log.extend(point or _NO_SCORES)
        if not len(self._families) % _CATCH_UP_EVERY:
            self._catch_up()

    def load(self, ledger: Ledger) -> None:
        """Take in all of a ledger's results, before any other."""
        rows, names = ledger.rows(), list(ledger.families)
        places = np.flatnonzero(rows["source"] != SOURCES.index("user"))
        rows = rows[places]
        self._families += map(names.__getitem__, rows["family"].tolist())
        tried = np.bincount(rows["family"], ~rows["after_bound"], len(names)).astype(int)
        self._tried.update({names[n]: int(tried[n]) for n in np.unique(rows["family"])})
        self._reused = int((rows["source"] == SOURCES.index("reused")).sum())
        self._evaluations = int(spending(rows).sum())
        self.reprice(ledger)

    def reprice(self, ledger: Ledger) -> None:
        """Draw the fronts again at the costs of a ledger's orders. It has the same results."""
        rows, known = ledger.rows(), {member.key: member for member in self.members()}
        places = np.flatnonzero(rows["source"] != SOURCES.index("user"))
        points = np.where(rows["is_bound"][:, None], math.nan, ledger.payable())[places]
        self._log = array("d", points.tobytes())
        self._front, self._earlier = LiveFront(), self._new_earlier_fronts()
        screens = np.flatnonzero(~np.isnan(points[:, 0]))
        for place in screens[non_dominated(points[screens])].tolist():
            member = known.get(ledger.keys[places[place]]) or ledger.result(int(places[place]))
            self._front.add(replace(member, cost=float(points[place, 0])))
            self._place[member.key] = place

    def front(self) -> Points:
        """The screen's front so far, by cost."""
        return self._front.points()

    def members(self) -> list[Result]:
        """The results on that front."""
        return self._front.members()

    def trust(
        self, untried: Sequence[str] = (), fine: tuple[Shortfall, Sequence[Design]] | None = None
    ) -> Trust:
        """The evidence so far, given the families still to try.

        Once the fine front has been judged, its shortfall and late finds decide the verdict.
        """
        self._catch_up()
        now, (half, three_quarters) = self._front.points(), self._earlier
        places = self._places()
        share, close_share = (
            1 - int(three_quarters.misses(now, places, tolerance).sum()) / max(1, len(now))
            for tolerance in (MATCH, CLOSE_MATCH)
        )
        on_front = Counter(self._families[place] for place in places.tolist())
        if fine:
            found, late = fine[0], Counter(map(family_of, fine[1]))
        else:
            found, finds = shortfall(half.points, now)
            late = Counter(self._families[place] for place in places[finds].tolist())
        families = [Family(name, tried, on_front[name]) for name, tried in self._tried.items()]
        is_long = self._evaluations >= SETTLED_EVALUATIONS
        verdict: Verdict = "settled" if found.meets_aims else "moving"
        if found.is_still and (untried or not is_long):
            verdict = "too_short"
        return Trust(
            evaluations=self._evaluations,
            front_size=len(now),
            new_members=int(three_quarters.is_later(places).sum()),
            matched_share=share,
            closely_matched_share=close_share,
            verdict=verdict,
            missing=found.missing(is_long),
            open_families=list(
                dict.fromkeys([*(name for name, _ in late.most_common()), *untried])
            ),
            families=sorted(families, key=lambda f: (-f.on_front, -f.tried, f.name)),
        )

    def _new_earlier_fronts(self) -> list[_EarlierFront]:
        return [_EarlierFront(self._log, quarters) for quarters in (2, 3)]

    def _places(self) -> NDArray[np.int64]:
        return np.array([self._place[m.key] for m in self._front.members()], dtype=np.int64)

    def _catch_up(self) -> None:
        for front in self._earlier:
            front.catch_up(self._reused)
