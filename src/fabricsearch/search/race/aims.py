"""The fine front's goal: to match every saved wiring's true scores.

The bar is set by the re-checked wirings' estimates, and never by their luck.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.search.front import Points, non_dominated
from fabricsearch.search.match import (
    MATCH,
    NEAR_FASTEST,
    Staircase,
    Tolerance,
    slackened,
)
from fabricsearch.search.race.estimates import Estimate, Estimates
from fabricsearch.search.race.table import Mask, Places, Values

NEAR_SHARE, FAR_SHARE = 0.25, 0.85
"""These shares of a match's tolerances hold near the fastest, where people buy, and elsewhere. The
rest is for slightly better wirings that the search has not found."""
DENSE_SHARE = 0.35
"""A long search's front is *dense*: elsewhere it matches likely scores at this share. Most of what
such a search has not found leads by about one tolerance. See journal/race-density.md."""
NEAR_MARGIN = 0.02
"""A wiring this far outside the fast end may turn out to be inside it."""


class Aim(NamedTuple):
    """The front may fail to match so many wirings, and such a share of its own number."""

    tolerance: Tolerance
    is_near: bool
    """Whether it is only for the fast end."""
    wirings: float
    share: float
    least_chance: float = 0
    """A miss that is less likely does not count."""


AIMS = (
    Aim(MATCH.scaled(FAR_SHARE), False, 0, 0.005),
    Aim(MATCH.scaled(FAR_SHARE), True, 0, 0.01),
    Aim(MATCH.scaled(NEAR_SHARE), True, 0, 0.05),
    Aim(MATCH._replace(cost=0.03), True, 0.5, 0),
)
"""Meeting all these at once would be a risk of four, and the race goes on until it is one. They
allow for an unmatched wiring that is itself beaten by another: see journal/race.md."""
_DENSE_AIM = Aim(MATCH.scaled(DENSE_SHARE), False, 0, 0.02, least_chance=0.3)
LEAST_CHANCES, _SHORT_LOG = (0.005, 0.02), 25_000
"""A smaller one is no risk, since so thin a tail cannot be measured. Probes sample those. Beyond a
short log it grows in proportion, since wirings then have many near twins, whose misses are one.
That does not hold for an overpay, of which one is too many."""
_LUCK = 0.45
"""No aim is closer than this share of a usual saved error, which is about a fine score's luck."""
LEAST_RISK = 0.002
"""A re-check is not worth making for less, which is a fifty-thousandth of the front."""
_ERRORS, _LIKELY, _HALVINGS = np.linspace(8, 0, 65), 2, 6
_TIME = 1


class Test(NamedTuple):
    """An aim, as it holds for one bar."""

    tolerance: Tolerance
    most_s: float
    allowed: float
    """So many misses are a risk of one."""
    least_chance: float


class Bar:
    """The front that is expected of the wirings that have been asked for."""

    def __init__(self, estimates: Estimates, pending: Places, is_dense: bool = False) -> None:
        likely = estimates.of(np.concatenate([estimates.checked, pending])).likely
        points = likely[non_dominated(likely)]
        self._stairs = Staircase(points, len(points) ** 2)
        self._near_s = (1 + NEAR_FASTEST + NEAR_MARGIN) * likely[:, _TIME].min()
        self._chances = estimates.chance(_ERRORS[1:])
        errors = estimates.fine_errors[estimates.fine_points[:, _TIME] <= self._near_s, 0]
        luck = _LUCK * float(np.median(errors)) if len(errors) else 0
        closest = MATCH.scaled(min(FAR_SHARE, luck / MATCH.step_time))
        least = min(LEAST_CHANCES[1], LEAST_CHANCES[0] * max(1, len(estimates.keys) / _SHORT_LOG))
        self.tests: list[Test] = []
        for aim in (*AIMS, _DENSE_AIM) if is_dense else AIMS:
            most_s = self._near_s if aim.is_near else np.inf
            allowed = aim.wirings + aim.share * np.sum(points[:, _TIME] <= most_s)
            tolerance = Tolerance(*map(max, aim.tolerance, closest))
            chance = max(least, LEAST_RISK * allowed / 2) if aim.share else LEAST_CHANCES[0]
            self.tests.append(Test(tolerance, most_s, allowed, max(chance, aim.least_chance)))

    def errors_for(self, chances: Values | float) -> Values:
        """So many errors better than its estimate, a wiring has less than each of those chances."""
        return np.asarray(_ERRORS[np.searchsorted(self._chances, chances)])

    def misses(self, scores: Points, test: Test) -> Mask:
        found = scores[:, _TIME] <= test.most_s
        found[found] = ~self._stairs.reaches(slackened(scores[found], test.tolerance))
        return np.asarray(found)

    def could_miss(self, estimate: Estimate, tightness: Values, margin: float = 0) -> Mask:
        """Whether each has a chance that counts of being a miss, with so many errors to spare."""
        found = np.zeros(len(tightness), np.bool_)
        for test in self.tests[0], *self.tests[2:]:  # The second is a part of the first.
            errors = self.errors_for(test.least_chance / tightness) + margin
            found |= self.misses(estimate.better_by(errors), test)
        return found

    def errors_to_miss(self, estimate: Estimate, test: Test) -> Values:
        """How many errors better each must be to be a miss, or infinity if that does not count."""
        most = float(self.errors_for(test.least_chance))
        places = np.flatnonzero(self.misses(estimate.better_by(most), test))
        some, step = estimate.pick(places), most + _LIKELY
        errors = np.full(len(estimate.error), np.inf)
        errors[places] = most
        for _ in range(_HALVINGS):
            step /= 2
            errors[places] -= step * self.misses(some.better_by(errors[places] - step), test)
        errors[places] -= step / 2
        return errors
