"""The fine front's goal: to match every saved wiring's true scores.

A wiring's *risk* is what the front is expected to lose by it: its chance of being unmatched, times
what such a miss counts for. The bar is set by the re-checked wirings' estimates, and never by their
luck. The race is over once the risks add up to less than the front may lose.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.search.front import Points, non_dominated
from fabricsearch.search.match import (
    MATCH,
    NEAR_FASTEST,
    Staircase,
    Tolerance,
    reached,
    reaches,
    slackened,
)
from fabricsearch.search.race import probes
from fabricsearch.search.race.estimates import Estimate, Estimates
from fabricsearch.search.race.table import Mask, Places, Values

NEAR_SHARE, FAR_SHARE = 0.25, 0.85
"""These shares of a match's tolerances hold near the fastest, where people buy, and elsewhere. The
rest is for slightly better wirings that the search has not found."""
NEAR_CHEAPEST = 0.05
"""Within this share of the least cost, a front is so steep that one tolerance of cost spans many
of its members. So only `NEAR_SHARE` of that tolerance holds there."""
NEAR_MARGIN = 0.02
"""A wiring this far outside the fast end may turn out to be inside it."""


class Aim(NamedTuple):
    """The front may fail to match so many wirings, and such a share of its own number."""

    tolerance: Tolerance
    is_near: bool
    """Whether it is only for the fast end."""
    wirings: float
    share: float


AIMS = (
    Aim(MATCH.scaled(FAR_SHARE), False, 0, 0.005),
    Aim(MATCH.scaled(FAR_SHARE), True, 0, 0.01),
    Aim(MATCH.scaled(NEAR_SHARE), True, 0, 0.05),
    Aim(MATCH._replace(cost=0.03), True, 0.5, 0),
)
"""Meeting all these at once would be a risk of four, and the race goes on until it is one. They
allow for an unmatched wiring that is itself beaten by another: see journal/race.md."""
LEAST_CHANCES, _SHORT_LOG = (0.005, 0.02), 25_000
"""A smaller one is no risk, since so thin a tail cannot be measured. Probes sample those. Beyond a
short log it grows in proportion, since wirings then have many near twins, whose misses are one.
That does not hold for an overpay, of which one is too many."""
_LUCK = 0.45
"""No aim is closer than this share of a usual saved error, which is about a fine score's luck."""
LEAST_RISK = 0.002
"""A re-check is not worth making for less, which is a fifty-thousandth of the front."""
PROBES, _PROBED_GAIN = 60, 0.1
"""So many are sampled of the wirings that would extend the screen's front if so much faster, or a
twentieth of a short search."""
_ROUND_LEAVES = 0.5
"""A round aims at this risk, so that a little news does not call for another."""
TIGHT = 0.5
"""A bound that keeps this share of its chances is as good as its screen."""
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
_ERRORS, _LIKELY, _HALVINGS = np.linspace(8, 0, 65), 2, 6
_MOST_CONSIDERED = 3000
"""The work grows with the square of the candidates, so any beyond these wait for a later round."""
_COST, _TIME, _ROUNDING = 0, 1, 1e-6


def cover(screen: Points, members: Places, asked: Places) -> Places:
    """Members of the screen's front that match all the others, with the help of those `asked`."""
    if not len(members):
        return members
    near_s = (1 + NEAR_FASTEST + _ROUNDING) * screen[:, _TIME].min()
    close, far = (
        slackened(screen[members], MATCH.scaled(share - _ROUNDING))
        for share in (NEAR_SHARE, FAR_SHARE)
    )
    is_cheap = screen[members, _COST] <= (1 + NEAR_CHEAPEST) * screen[:, _COST].min()
    far[is_cheap, _COST] = close[is_cheap, _COST]
    targets = np.where(screen[members, _TIME, None] <= near_s, close, far)
    theirs = screen[asked]
    missing = np.flatnonzero(~reached(theirs[non_dominated(theirs)], targets))
    missing = missing[:: 1 + len(missing) // _MOST_CONSIDERED]
    ones, settles = np.ones(len(missing)), reaches(screen[members[missing]], targets[missing])
    return members[missing[greedy_cover(settles, ones, ones, ones, 0, len(missing))]]


def blind_spots(estimates: Estimates) -> Places:
    """A sample of the wirings behind the screen's front, whether they have been scored or not."""
    could_matter = estimates.behind < _PROBED_GAIN
    could_matter[estimates.front] = False
    wirings = len(could_matter) - len(estimates.screened_bounds)
    return probes.sample(estimates, could_matter, min(PROBES, 1 + wirings // 20))


class Hopes:
    """Each wiring's last estimate, or at first its best case.

    Estimating a whole log takes a second. So a wiring that had no hope by its last estimate is left
    alone, until the re-checks have about doubled.
    """

    def __init__(self) -> None:
        self._columns = np.zeros((0, 7))

    def of(
        self, estimates: Estimates, is_open: Mask, bar: "_Bar"
    ) -> tuple[Places, Estimate, Values]:
        """The open wirings that may carry some risk, with new estimates and their tightness."""
        new, known = len(is_open) - len(self._columns), len(estimates.checked)
        self._columns = columns = np.concatenate([self._columns, np.zeros((new, 7))])
        last, tightness, due = Estimate(columns[:, :3], columns[:, 3:5]), *columns[:, 5:].T
        old = np.flatnonzero(is_open & (due <= known))
        last.likely[old], last.error[old], tightness[old] = estimates.best_case(old), 0, 1
        due[old] = 1 + known * (_HOPES_LAST + estimates.rows["lot"][old] / 2**32)
        places = np.flatnonzero(is_open)
        places = places[bar.could_miss(last.pick(places), tightness[places], _HOPES_MARGIN)]
        last.likely[places], last.error[places] = estimates.roughly_of(places)
        places = places[bar.could_miss(last.pick(places), np.ones(len(places)))]
        tightness[places] = estimates.tightness(places)
        places = places[bar.could_miss(last.pick(places), tightness[places])]
        return places, last.pick(places), tightness[places]


class _Bar:
    """The front that is expected of the wirings that have been asked for."""

    def __init__(self, estimates: Estimates, pending: Places) -> None:
        likely = estimates.of(np.concatenate([estimates.checked, pending])).likely
        points = likely[non_dominated(likely)]
        self._stairs = Staircase(points, len(points) ** 2)
        self._near_s = (1 + NEAR_FASTEST + NEAR_MARGIN) * likely[:, _TIME].min()
        self._chances = estimates.chance(_ERRORS[1:])
        errors = estimates.fine_errors[estimates.fine_points[:, _TIME] <= self._near_s, 0]
        luck = _LUCK * float(np.median(errors)) if len(errors) else 0
        closest = MATCH.scaled(min(FAR_SHARE, luck / MATCH.step_time))
        least = min(LEAST_CHANCES[1], LEAST_CHANCES[0] * max(1, len(estimates.keys) / _SHORT_LOG))
        self.tests: list[_Test] = []
        for aim in AIMS:
            most_s = self._near_s if aim.is_near else np.inf
            allowed = aim.wirings + aim.share * np.sum(points[:, _TIME] <= most_s)
            tolerance = Tolerance(*map(max, aim.tolerance, closest))
            chance = max(least, LEAST_RISK * allowed / 2) if aim.share else LEAST_CHANCES[0]
            self.tests.append(_Test(tolerance, most_s, allowed, chance))

    def errors_for(self, chances: Values | float) -> Values:
        """So many errors better than its estimate, a wiring has less than each of those chances."""
        return np.asarray(_ERRORS[np.searchsorted(self._chances, chances)])

    def misses(self, scores: Points, test: "_Test") -> Mask:
        found = scores[:, _TIME] <= test.most_s
        found[found] = ~self._stairs.reaches(slackened(scores[found], test.tolerance))
        return np.asarray(found)

    def could_miss(self, estimate: Estimate, tightness: Values, margin: float = 0) -> Mask:
        """Whether each has a chance that counts of being a miss, with so many errors to spare."""
        found = np.zeros(len(tightness), np.bool_)
        for test in self.tests[0], self.tests[2]:  # The other two are wider than the first.
            errors = self.errors_for(test.least_chance / tightness) + margin
            found |= self.misses(estimate.better_by(errors), test)
        return found


class _Test(NamedTuple):
    """An aim, as it holds for one bar."""

    tolerance: Tolerance
    most_s: float
    allowed: float
    """So many misses are a risk of one."""
    least_chance: float


class Yields:
    """The share of their risks that the wirings of recent rounds bore out: screens, then bounds.

    Risks add up over near twins, of which only one could join the front, and a bound that looks
    good is often a loose one. So the rounds themselves show how much of a risk is real.
    """

    def __init__(self) -> None:
        self._open: list[tuple[_Bar, Places, Values]] = []
        self._promised, self._found = np.zeros((2, 2))

    def expect(self, bar: _Bar, places: Places, risks: Values) -> None:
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

    def riskiest(self, estimates: Estimates, is_open: Mask, pending: Places, most: int) -> Places:
        """Up to `most` open wirings whose scores would take most risk away, for their work.

        There are none once the race is over. A pending re-check counts at its likely scores, and so
        does a tight bound's screen.
        """
        bar = _Bar(estimates, pending[estimates.tightness(pending) >= TIGHT])
        found = _risks(estimates, bar, *self._hopes.of(estimates, is_open, bar))
        shares = self._yields.shares(estimates, pending)[estimates.is_bound[found.places] * 1]
        risks = found.risks * shares
        order = np.lexsort((estimates.rows["lot"][found.places], -risks))
        order = order[: np.sum(risks >= LEAST_RISK)]
        if risks[order].sum() < 1:
            return order[:0]
        order = order[:_MOST_CONSIDERED]
        some = Risks(found.places[order], risks[order], found.errors[order], found.tightness[order])
        chosen = order[_chosen(estimates, some, most)]
        self._yields.expect(bar, found.places[chosen], found.risks[chosen])
        return found.places.take(chosen)


def _risks(
    estimates: Estimates, bar: _Bar, places: Places, estimate: Estimate, tightness: Values
) -> Risks:
    risks, least_errors = np.zeros(len(places)), np.full(len(places), np.inf)
    for test in bar.tests:
        errors = _errors_to_escape(bar, estimate, test)
        chances = estimates.chance(errors) * tightness * np.isfinite(errors)
        chances[chances < test.least_chance] = 0
        risks += chances / test.allowed
        least_errors = np.minimum(least_errors, np.where(chances > 0, errors, np.inf))
    return Risks(places, risks, least_errors, tightness)


def _chosen(estimates: Estimates, found: Risks, most: int) -> Places:
    """Their numbers among those risks, which come the largest first."""
    places, risks, errors, tightness = found
    hoped = estimates.of(places).better_by(np.maximum(0, errors + 0.5))
    settles = reaches(hoped, slackened(hoped, MATCH.scaled(NEAR_SHARE)))
    work = estimates.work(places) * (tightness + _SCREEN_WORK * estimates.is_bound[places])
    terms = risks, estimates.chance(errors) * tightness, work
    chosen = greedy_cover(settles, *terms, _ROUND_LEAVES, most)
    spare = int(np.searchsorted(np.cumsum(risks), risks.sum() - _ROUND_LEAVES)) + 1
    others = np.setdiff1d(np.arange(min(spare, _SMALL_ROUND, len(risks))), chosen)
    count = max(len(chosen), min(most, _SMALL_ROUND))
    return np.concatenate([chosen, others])[:count]


def greedy_cover(
    settles: NDArray[np.bool_], risks: Values, chances: Values, work: Values, left: float, most: int
) -> Places:
    """Wirings in turn, each taking most risk away for its work, until at most so much is `left`.

    One takes its own risk away, and with its chance that of each row that its column `settles`.
    """
    risks, chosen = risks.copy(), list[int]()
    reach, is_open = np.einsum("i,ij->j", risks, settles), np.ones(len(risks))
    while len(chosen) < most and risks.sum() > left + 1e-9:
        gains = is_open * (risks + chances * (reach - risks)) / work
        chosen.append(best := int(gains.argmax()))
        rows = np.flatnonzero(settles[:, best])
        taken = risks[rows] * np.where(rows == best, 1, chances[best])
        reach -= taken @ settles[rows]
        risks[rows] -= taken
        is_open[best] = 0
    return np.array(chosen, np.intp)


def _errors_to_escape(bar: _Bar, estimate: Estimate, test: _Test) -> Values:
    """How many errors better each must be to be a miss. It is infinite if that does not count."""
    most = float(bar.errors_for(test.least_chance))
    places = np.flatnonzero(bar.misses(estimate.better_by(most), test))
    some, step, errors = estimate.pick(places), most + _LIKELY, np.full(len(estimate.error), np.inf)
    errors[places] = most
    for _ in range(_HALVINGS):
        step /= 2
        errors[places] -= step * bar.misses(some.better_by(errors[places] - step), test)
    errors[places] -= step / 2
    return errors
