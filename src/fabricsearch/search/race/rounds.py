"""Run the race for a fine front, one round after another.

It hears the log and a `Situation`, and answers with a `Round`. It shares nothing else with the
queues that it fills, so it can run in another process.
"""

from collections import defaultdict
from itertools import compress, product

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.search.front import Point, as_points, non_dominated, point_of
from fabricsearch.search.race.estimates import Estimates, Estimator
from fabricsearch.search.race.front import blind_spots, cover
from fabricsearch.search.race.risks import RiskTaker
from fabricsearch.search.race.table import Mask, Places
from fabricsearch.search.shortfall import Shortfall, first_part, luck_of, shortfall
from fabricsearch.simulate.result import SCREENS, Result

STARTS, LONG_STARTS = (0.85, 0.985), (0.6, 0.8, 0.93, 0.98)
"""After these shares of the budget, the race is run on the wirings so far. An earlier start scores
more that the search then beats, and the last keeps the slowest screens from holding it up."""
LONG_SEARCH = 10_000
"""The best wirings of a shorter search change too fast for an early start."""
_LATE = 0.97
"""From this share of a long search on, each round with new wirings may be the last."""
_LAST_STARTS = 4
"""After those, it starts again whenever the screens to come fall by this factor."""
A_ROUND = 600
"""So many wirings are chosen at once, or half as many as are known. Their scores improve the
estimates of the rest."""
_FIRST_SCORES = 100
"""Estimates wait for so many fine scores, or for half of those asked for."""
LIMITED_WORK_S = 600
"""Past a user's limit, the race goes on for so much counted work after the last new wiring."""
_LEAST_WORK_S = 0.1
"""A re-check counts as at least so much against that limit."""
_SLOW = 1.3
"""No shortlist has a wiring with over so many times the fastest step."""
_COST, _TIME = 0, 1


class Situation(Struct, frozen=True):
    """What the log does not say of a search and its re-checks."""

    changes: int
    """How often anything that bears on the race has changed."""
    screens_to_come: int
    rechecking: list[str]
    """The keys whose fine scores are queued or running."""
    screening: list[str]
    """Likewise the bounds that are being screened."""
    abandoned: list[str]
    """The keys of the re-checks that could not be run."""
    builds: dict[str, str]
    """The families of the textbook builds that were first saved as other wirings, by key."""
    is_limited: bool
    """Whether the campaign has used up its minutes or core-hours."""
    renewals: int
    """How often those limits have been raised."""
    ordering: list[str] = []
    """The keys whose orders are queued or running, because their prices are only floors."""


class Judged(Struct, frozen=True):
    """A fine front's shortfall, and the keys of the finds that keep it moving."""

    shortfall: Shortfall
    late_finds: list[str]


class Round(Struct, frozen=True):
    """The wirings to re-check, or to screen if they are bounds."""

    changes: int
    """As in the situation that it answers."""
    keys: list[str] = []
    slow: list[str] = []
    """Those that cannot bear on the pick. They wait for all the others."""
    tight: list[str] = []
    """The bounds that are likely to need fine scores, which so need not wait for their screens."""
    is_new: bool = False
    """Whether it has just been planned, so that the estimates are fresh."""
    is_over: bool = False
    """Whether the search has ended, and the front has all the scores that it needs."""
    unchecked: int = 0
    """How many wirings a user's limit has kept out of the last round."""
    judged: Judged | None = None
    """It is set once the race is over, if the search's own wirings have fine scores."""


class FrontRace:
    """The leading textbook builds and a cover of the screen's front are owed.

    It chooses all other re-checks, until the fine front is unlikely to miss any wiring. Whoever
    tells it a result must first add that to the estimator's tables.
    """

    def __init__(self, estimator: Estimator) -> None:
        self._estimator, self._taker = estimator, RiskTaker()
        self._is_users: dict[str, bool] = {}
        """For each wiring, in the order of the log."""
        self._reused = 0
        self._families: dict[str, str] = {}
        """By key, those of the textbook builds that have scores."""
        self._unnamed: set[str] = set()
        """The builds whose saved screens do not name their family, so that users see no build."""
        self._new_bounds: set[str] = set()
        """The builds that have been saved as bounds since it last looked."""
        self._rechecked: set[str] = set()
        self._failed: set[str] = set()
        self._work_s = self._earlier_work_s = 0.0
        """That of all fine scores, and of those from before the last new wiring."""
        self._has_limited_round, self._renewals = False, 0
        self._last = Round(-1)
        self._wirings_reviewed = 0
        self._most_racing = 0
        """The most wirings that have been out at once since the last round, whoever asked."""
        self._was_full = False
        """Whether the last round left some risk for the next."""

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage. A screen takes the place of its bound."""
        if result.spends and not self._has_limited_round:
            self._earlier_work_s = self._work_s
        if result.stage in ("screen", "order") and result.outcome == "failed":
            self._failed.add(result.key)
        elif result.stage == "fine":
            self._rechecked.add(result.key)
            self._work_s += result.work_s or 0
        elif result.stage in SCREENS and point_of(result):
            self._reused += result.source == "reused" and result.key not in self._is_users
            self._is_users[result.key] = result.source == "user" and not result.challenger
            if family := result.known_as or self._families.get(result.key):
                self._families[result.key] = family
                (self._unnamed.discard if result.known_as else self._unnamed.add)(result.key)
                is_bound = result.stage == "bound"
                (self._new_bounds.add if is_bound else self._new_bounds.discard)(result.key)

    @property
    def reused(self) -> int:
        """How many of its wirings came from an earlier campaign."""
        return self._reused

    def load(self, keys: list[str], reused: int) -> None:
        """Take in the next wirings in bulk. It must still be told the results that it `heeds`."""
        self._is_users |= dict.fromkeys(keys, False)
        self._reused = reused

    def heeds(self, result: Result) -> bool:
        """Whether `tell` takes more from it than its key, and that it spent some of the budget."""
        is_plain = result.stage in SCREENS and result.source != "user" and point_of(result)
        return not is_plain or bool(result.known_as) or result.key in self._families

    def next_round(self, situation: Situation) -> Round:
        """It has no keys unless one is due."""
        if situation.changes == self._last.changes:
            return replace(self._last, keys=[], slow=[], tight=[], is_new=False)
        self._hear(situation)
        self._most_racing = max(self._most_racing, _count_out(situation))
        if not self._is_due(situation):
            builds = self._slow_builds(situation)
            return Round(situation.changes, builds, tight=builds, unchecked=self._last.unchecked)
        self._last = self._round(self._estimator.estimates(), situation)
        return self._last

    def _hear(self, situation: Situation) -> None:
        self._has_limited_round &= situation.is_limited
        if situation.renewals > self._renewals:
            self._renewals, self._earlier_work_s = situation.renewals, self._work_s
        for key in situation.builds.keys() - self._families.keys():
            self._families[key] = situation.builds[key]
            self._unnamed.add(key)

    def _is_due(self, situation: Situation) -> bool:
        """The last round's stragglers do not hold the next one up."""
        wirings, reviewed = len(self._is_users), self._wirings_reviewed
        is_in = 4 * _count_out(situation) <= self._most_racing
        if not (to_come := situation.screens_to_come):
            return wirings > reviewed or is_in
        total = wirings + to_come
        starts = LONG_STARTS if is_long(total) else STARTS
        is_passed = any(reviewed < share * total <= wirings for share in starts)
        if reviewed >= starts[-1] * total:
            is_passed = total - reviewed >= _LAST_STARTS * to_come
        return is_passed or (is_in and self._was_full)

    def _is_long(self, situation: Situation) -> bool:
        return is_long(len(self._is_users) + situation.screens_to_come)

    def _slow_builds(self, situation: Situation) -> list[str]:
        """A build that is a bound is slow to score, so in a long search it waits for no round."""
        bounds, self._new_bounds = self._new_bounds, set()
        is_due = bounds and self._is_long(situation)
        leading = dict.fromkeys(self._owed_builds(situation) if is_due else ())
        return [key for key in leading if key in bounds]

    def _round(self, estimates: Estimates, situation: Situation) -> Round:
        self._has_limited_round = situation.is_limited
        racing = _racing(situation)
        ended = self._rechecked.union(self._failed, situation.abandoned)
        builds = self._owed_builds(situation)
        owed = estimates.places(dict.fromkeys(key for key in builds if key not in racing))
        is_asked = estimates.among([*ended, *racing])
        is_asked[owed] = True
        pending = np.concatenate([estimates.places(racing), owed])
        asked = np.concatenate([estimates.checked, pending[~estimates.is_bound[pending]]])
        members = estimates.front[~is_asked[estimates.front]]
        screens = np.concatenate([estimates.front, members, asked])
        parts = np.split(np.arange(len(screens)), np.cumsum([len(estimates.front), len(members)]))
        is_dense = self._is_long(situation)
        covering = screens[cover(estimates.points[screens], parts[1], parts[2], is_dense)]
        is_asked[covering], pending = True, np.concatenate([pending, covering])
        owed_now = len(racing) + len(owed) + len(covering)
        risky, probes = self._riskiest(estimates, is_asked, pending, situation)
        chosen = np.concatenate([risky, probes])
        room = self._room(situation, owed_now)
        is_full = len(chosen[:room]) >= _round_size(estimates)
        self._was_full = is_full or bool(len(pending) and not _is_informed(estimates, pending))
        keys, slow = _in_order(estimates, owed, covering, chosen[:room])
        bounds = chosen[:room][estimates.is_bound[chosen[:room]]]
        bounds = np.union1d(np.intersect1d(bounds, probes), estimates.worth_hurrying(bounds))
        # A build's screen can take as long as its fine score, and both may end the campaign.
        bounds = np.concatenate([owed[estimates.is_bound[owed]], bounds])
        tight = [estimates.keys[place] for place in bounds.tolist()]
        self._wirings_reviewed = len(self._is_users)
        self._most_racing = _count_out(situation) + len(keys + slow)
        is_over = not (situation.screens_to_come or self._most_racing)
        judged = self._judged(estimates) if is_over else None
        left_out = len(chosen[room:])
        return Round(situation.changes, keys, slow, tight, True, is_over, left_out, judged)

    def _owed_builds(self, situation: Situation) -> list[str]:
        """The members of each family's front that lack a screen or a fine score.

        A bound stays on that front until its screen takes its place, even if it has a fine score.
        Only the screen shows whether the builds behind it are beaten.
        """
        tables, lost = self._estimator.tables, self._failed.union(situation.abandoned)
        families: dict[str, dict[str, Point]] = defaultdict(dict)
        for key, name in self._families.items():
            families[name][key] = tables.point(key)
        leading = list[str]()
        for family, left_out in product(families.values(), [lost, lost | self._unnamed]):
            builds = {key: point for key, point in family.items() if key not in left_out}
            leading += compress(builds, non_dominated(as_points(builds.values())))
        screens = tables.places["screen"]
        return [key for key in leading if key not in screens or key not in self._rechecked]

    def _riskiest(
        self, estimates: Estimates, is_asked: Mask, pending: Places, situation: Situation
    ) -> tuple[Places, Places]:
        """The riskiest wirings, and then the probes."""
        is_open = estimates.unscored(()) & ~is_asked
        probes = blind_spots(estimates)
        probes = probes[is_open[probes]]
        if not _is_informed(estimates, pending):
            return probes[:0], probes
        is_open[probes] = False
        wirings, size = len(self._is_users), _round_size(estimates)
        is_late = wirings >= _LATE * (wirings + situation.screens_to_come)
        is_last = is_late and is_long(wirings) and wirings > self._wirings_reviewed
        terms = size, is_last, self._is_long(situation)
        return self._taker.riskiest(estimates, is_open, pending, *terms), probes

    def _room(self, situation: Situation, owed: int) -> int:
        """How many wirings it may choose, beside so many that it owes."""
        if not situation.is_limited:
            return len(self._is_users)
        each_s = max(_LEAST_WORK_S, self._work_s / max(1, len(self._rechecked)))
        return max(0, int((LIMITED_WORK_S + self._earlier_work_s - self._work_s) / each_s) - owed)

    def _judged(self, estimates: Estimates) -> Judged | None:
        """All count at their likely scores, so that a late wiring's luck is no find."""
        keys, is_found = list(self._is_users), np.ones(len(estimates.keys), np.bool_)
        is_found[estimates.places(compress(keys, self._is_users.values()))] = False
        if not len(checked := estimates.checked[is_found[estimates.checked]]):
            return None
        reused_end, own_end = first_part(len(keys), self._reused, 2)
        is_early = is_found & estimates.among(keys[:reused_end] + keys[self._reused : own_end])
        early = np.flatnonzero(is_early & ~estimates.is_bound)
        early = early[non_dominated(estimates.points[early]) | np.isin(early, checked)]
        rechecked = estimates.of(checked)
        luck = luck_of(rechecked, non_dominated(estimates.fine_points[is_found[estimates.checked]]))
        members = non_dominated(rechecked.likely)
        found, finds = shortfall(estimates.of(early).likely, rechecked.likely[members], luck)
        return Judged(found, [estimates.keys[place] for place in checked[members][finds].tolist()])


def is_long(wirings: int) -> bool:
    """Whether a search of so many is long enough to score its best wirings early."""
    return wirings >= LONG_SEARCH


def _racing(situation: Situation) -> list[str]:
    return [*dict.fromkeys(situation.rechecking + situation.screening)]


def _count_out(situation: Situation) -> int:
    """A wiring whose order is out is not yet known to match any other."""
    return len({*situation.rechecking, *situation.screening, *situation.ordering})


def _round_size(estimates: Estimates) -> int:
    return estimates.enough_for(max(A_ROUND, len(estimates.checked) // 2))


def _is_informed(estimates: Estimates, pending: Places) -> bool:
    return len(estimates.checked) >= max(1, min(_FIRST_SCORES, len(pending)))


def _in_order(estimates: Estimates, builds: Places, *parts: Places) -> tuple[list[str], list[str]]:
    """Within a part the dearest go first: they have the most links, and so take longest.

    Slow wirings are listed apart, so that the finalists can be chosen and scored meanwhile.
    """
    points, keys = estimates.points, estimates.keys
    places = np.concatenate([p[np.argsort(-points[p, _COST], kind="stable")] for p in parts])
    is_slow = points[places, _TIME] > _SLOW * points[~estimates.is_bound, _TIME].min(initial=np.inf)
    first, last = np.concatenate([builds, places[~is_slow]]), places[is_slow]
    return [keys[place] for place in first.tolist()], [keys[place] for place in last.tolist()]
