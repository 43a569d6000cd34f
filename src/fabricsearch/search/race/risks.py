"""Choose the re-checks that a fine front is likeliest to lack.

A wiring's *risk* is what the front is expected to lose by it: its chance of being unmatched, times
what such a miss counts for. The race is over once the risks add up to less than the front may lose.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.search.front import non_dominated
from fabricsearch.search.match import (
    MATCH,
    reaches,
    slackened,
)
from fabricsearch.search.race.aims import LEAST_RISK, NEAR_SHARE, Bar
from fabricsearch.search.race.estimates import TIGHT, Estimate, Estimates
from fabricsearch.search.race.front import MOST_CONSIDERED, greedy_cover
from fabricsearch.search.race.table import Mask, Places, Values

_ROUND_LEAVES, _LAST_LEAVES = 0.5, 0.25
"""A round aims at the first risk, so that a little news does not call for another. One that may be
the last aims at the second, and is made for any more than the first."""
_SCREEN_WORK = 0.4
"""A screen takes about this share of a re-check's work."""
_CAUTION, _FIRST_YIELD, _LEAST_YIELD = 2.5, 1, 0.1
"""A find counts so many times, since its estimate is drawn in. So much risk is taken to have been
borne out at first, and at least such a share always is."""
_MEMORY, _STRAGGLERS = 10, 0.4
"""A round of so much risk halves the earlier ones' weight, once at most that share of it is out."""
_SMALL_ROUND = 64
"""A smaller one does not count on its wirings to settle others, since a round takes longer than
those few scores."""
_HOPES_LAST, _HOPES_MARGIN = 1.5, 0.4
"""An estimate lasts until the re-checks have grown by this factor, and by up to 1 more. Meanwhile
its wiring is allowed so many errors more."""
_SWEEPS = 1.1
"""One that has no hope even so is not looked at until the re-checks have grown by this factor."""


class Hopes:
    """Each wiring's last estimate, or at first its best case.

    Estimating a whole log takes a second. So a wiring that had no hope by its last estimate is left
    alone, until the re-checks have about doubled.
    """

    def __init__(self) -> None:
        self._columns = np.zeros((0, 8))
        self._swept_at = -1
        """How many were re-checked when it last looked at every wiring."""
        self._repricings = 0
        """Orders had changed prices so often by then. Each can give other wirings hope again."""

    def of(self, estimates: Estimates, is_open: Mask, bar: Bar) -> tuple[Places, Estimate, Values]:
        """The open wirings that may carry some risk, with new estimates and their tightness."""
        new, known = len(is_open) - len(self._columns), len(estimates.checked)
        self._columns = columns = np.concatenate([self._columns, np.zeros((new, 8))])
        last, tightness, due, is_out = Estimate(columns[:, :3], columns[:, 3:5]), *columns[:, 5:].T
        if known > _SWEEPS * self._swept_at or estimates.repricings != self._repricings:
            self._swept_at, self._repricings, is_out[:] = known, estimates.repricings, 0
            last.likely[:, 0] = estimates.points[:, 0]
        places = np.flatnonzero(is_open & (is_out == 0))
        old, is_out[places] = places[due[places] <= known], 1
        last.likely[old], last.error[old], tightness[old] = estimates.best_case(old), 0, 1
        due[old] = 1 + known * (_HOPES_LAST + estimates.rows["lot"][old] / 2**32)
        places = places[bar.could_miss(last.pick(places), tightness[places], _HOPES_MARGIN)]
        last.likely[places], last.error[places] = estimates.roughly_of(places)
        places = places[bar.could_miss(last.pick(places), np.ones(len(places)), _HOPES_MARGIN)]
        tightness[places], is_out[places] = estimates.tightness(places), 0
        places = places[bar.could_miss(last.pick(places), tightness[places])]
        return places, last.pick(places), tightness[places]


class Yields:
    """The share of their risks that the wirings of recent rounds bore out: screens, then bounds.

    Risks add up over near twins, of which only one could join the front, and a bound that looks
    good is often a loose one. So the rounds themselves show how much of a risk is real.
    """

    def __init__(self) -> None:
        self._open: list[tuple[Bar, Places, Values]] = []
        self._promised, self._found = np.zeros((2, 2))

    def expect(self, bar: Bar, places: Places, risks: Values) -> None:
        """Those have been chosen for their risks, against that bar."""
        self._open.append((bar, places, risks))

    def shares(self, estimates: Estimates, pending: Places) -> Values:
        """A round counts once most of its scores are in. A screened bound counts as estimated."""
        waiting, rounds = estimates.among(estimates.keys[n] for n in pending.tolist()), self._open
        self._open = []
        for bar, places, risks in rounds:
            is_in = ~waiting[latest := estimates.latest(places)] & ~estimates.is_bound[latest]
            if waiting[latest].mean() > _STRAGGLERS:
                self.expect(bar, places, risks)
                continue
            scores = estimates.of(latest[is_in]).likely
            found = sum(bar.misses(scores, test) / test.allowed for test in bar.tests)
            kinds = estimates.is_bound[places[is_in]]
            kept = 0.5 ** min(1, risks.sum() / _MEMORY)
            self._found = kept * self._found + np.bincount(kinds, found * non_dominated(scores), 2)
            self._promised = kept * self._promised + np.bincount(kinds, risks[is_in], 2)
        shares = (_CAUTION * self._found + _FIRST_YIELD) / (self._promised + _FIRST_YIELD)
        return np.asarray(shares.clip(_LEAST_YIELD, 1))


class Risks(NamedTuple):
    """Some open wirings, and what each risks."""

    places: Places
    risks: Values
    errors: Values
    """How many errors better than its estimate each must be, for any aim to miss it."""
    tightness: Values


class RiskTaker:
    """Chooses a front's rounds, and keeps what the next can use."""

    def __init__(self) -> None:
        self._hopes, self._yields = Hopes(), Yields()

    def riskiest(
        self,
        estimates: Estimates,
        is_open: Mask,
        pending: Places,
        most: int,
        is_last: bool = False,
        is_dense: bool = False,
    ) -> Places:
        """Up to `most` open wirings whose scores would take most risk away, for their work.

        There are none once the race is over. A pending re-check counts at its likely scores, and so
        does a tight bound's screen.
        """
        bar = Bar(estimates, pending[estimates.tightness(pending) >= TIGHT], is_dense)
        found = _risks(estimates, bar, *self._hopes.of(estimates, is_open, bar))
        shares = self._yields.shares(estimates, pending)[estimates.is_bound[found.places] * 1]
        risks = found.risks * shares
        order = np.lexsort((estimates.rows["lot"][found.places], -risks))
        order = order[: np.sum(risks >= LEAST_RISK)]
        if risks[order].sum() < (_ROUND_LEAVES if is_last else 1):
            return order[:0]
        order = order[:MOST_CONSIDERED]
        some = Risks(found.places[order], risks[order], found.errors[order], found.tightness[order])
        chosen = order[_chosen(estimates, some, most, _LAST_LEAVES if is_last else _ROUND_LEAVES)]
        self._yields.expect(bar, found.places[chosen], found.risks[chosen])
        return found.places.take(chosen)


def _risks(
    estimates: Estimates, bar: Bar, places: Places, estimate: Estimate, tightness: Values
) -> Risks:
    risks, least_errors = np.zeros(len(places)), np.full(len(places), np.inf)
    for test in bar.tests:
        errors = bar.errors_to_miss(estimate, test)
        chances = estimates.chance(errors) * tightness * np.isfinite(errors)
        chances[chances < test.least_chance] = 0
        risks += chances / test.allowed
        least_errors = np.minimum(least_errors, np.where(chances > 0, errors, np.inf))
    return Risks(places, risks, least_errors, tightness)


def _chosen(estimates: Estimates, found: Risks, most: int, left: float) -> Places:
    """Their numbers among those risks, which come the largest first."""
    places, risks, errors, tightness = found
    hoped = estimates.of(places).better_by(np.maximum(0, errors + 0.5))
    settles = reaches(hoped, slackened(hoped, MATCH.scaled(NEAR_SHARE)))
    work = estimates.work(places) * (tightness + _SCREEN_WORK * estimates.is_bound[places])
    terms = risks, estimates.chance(errors) * tightness, work
    chosen = greedy_cover(settles, *terms, left, most)
    spare = int(np.searchsorted(np.cumsum(risks), risks.sum() - left)) + 1
    others = np.setdiff1d(np.arange(min(spare, _SMALL_ROUND, len(risks))), chosen)
    count = max(len(chosen), min(most, _SMALL_ROUND))
    return np.concatenate([chosen, others])[:count]
