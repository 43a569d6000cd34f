"""Estimate every saved wiring's true scores, from those that have been re-checked.

The true scores are the mean of fine ones under all draws. A screen's come from a regression on
re-checked screens, and a bound's from another on the bounds that have been screened. A re-checked
wiring's lie between its own noisy scores and that regression. An estimate is never a score.
"""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fabricsearch.search.front import Point, Points, non_dominated
from fabricsearch.search.match import least_steps
from fabricsearch.search.race.regression import Regression, Sample
from fabricsearch.search.race.table import (
    Mask,
    Places,
    Table,
    Values,
    cheapest_of_ties,
    places_of,
)
from fabricsearch.simulate.result import Result

_LEAST_DELAY = 0.03
"""It is added to every delay, since the fabric holds up even the fastest wiring."""
_FEWEST_BOUNDS, _MOST_BOUNDS = 100, 1500
"""The screened bounds that the second regression learns from. With fewer, a bound counts as the
screen that it might at best have."""
_FIRST_ROUND = 8
_BEHIND = 3
"""Being behind the screen's front adds so many times as much to a delay."""
_FIRST_SURPRISES = 100
"""Student's t weighs as much as so many re-checks."""
_TIME, _FRAGILITY = 1, 2
_DIGITS = 9
"""Estimates are rounded, so that like wirings tie whatever the order of a sum."""


class Estimate(NamedTuple):
    """Likely scores, with the errors of their step and their resilience, as shares."""

    likely: Points
    error: Values

    def pick(self, which: Places | Mask) -> "Estimate":
        return Estimate(self.likely[which], self.error[which])

    def better_by(self, errors: float | Values) -> Points:
        """The scores if both are so many errors better than is likely."""
        return self.worse_by(-np.reshape(errors, (-1, 1)) * self.error)

    def worse_by(self, residuals: Values) -> Points:
        """The scores if their step and their time at a failure are longer by these logs."""
        return _worsened(self.likely, residuals)

    def residuals(self, scores: Points) -> Values:
        """By how much those scores are worse than the likely ones."""
        return _residuals(self.likely, scores)


class Estimates:
    """Those of one campaign's saved results. They do not depend on the order of its log.

    A wiring has a *place*: that of its screen, or else of its bound. Bounds follow all screens.
    """

    def __init__(self, bounds: Table, screens: Table, fine: Table) -> None:
        self._bounds, self._screens = bounds.places, screens.places
        self.keys = [*screens.places, *bounds.places]
        self.rows = np.concatenate([screens.rows(), bounds.rows()])
        self.points: Points = self.rows["point"].copy()
        self.is_bound = np.arange(len(self.keys)) >= len(screens.places)
        twice = sorted(bounds.places.keys() & screens.places.keys())
        self.screened_bounds = len(screens.places) + places_of(twice, bounds.places)
        self.their_screens = places_of(twice, screens.places)
        self._delays, self._behind = _delays(self.points, self.points[~self.is_bound])
        self._fine_places, self._fine = fine.places, fine.rows()
        paired = sorted(fine.places.keys() & screens.places.keys())
        self.checked, own = places_of(paired, screens.places), places_of(paired, fine.places)
        """The places of the re-checked wirings."""
        self.fine_points: Points = self._fine["point"][own]
        """Their saved fine scores."""
        self._work_s = self._fine["work_s"][own]
        scores = Estimate(self.fine_points, self._fine["noise"][own])
        self._of_screens, drawn_in = self._fit(self.checked, scores)
        self._rechecked = Estimate(self._fine["point"].copy(), self._fine["noise"].copy())
        self._rechecked.likely[own], self._rechecked.error[own] = drawn_in
        self._known = Estimate(self.points.copy(), np.full((len(self.keys), 2), np.nan))
        self._known.likely[self.checked], self._known.error[self.checked] = drawn_in
        self._surprises = np.sort(np.concatenate([each.surprises for each in self._of_screens]))

    def places(self, keys: Iterable[str]) -> Places:
        """The places of those that have one."""
        keys = list(keys)
        bounds = places_of((key for key in keys if key not in self._screens), self._bounds)
        return np.concatenate([places_of(keys, self._screens), len(self._screens) + bounds])

    def among(self, keys: Iterable[str]) -> Mask:
        """Which places are those wirings'."""
        is_among = np.zeros(len(self.keys), np.bool_)
        is_among[self.places(keys)] = True
        return is_among

    def unscored(self, out: Iterable[str]) -> Mask:
        """Which wirings could be scored further, but for those that are `out` or idle twins."""
        is_open = self.is_bound | self._is_untied
        is_open[np.concatenate([self.screened_bounds, self.checked, self.places(out)])] = False
        return is_open

    def enough_for(self, most: int) -> int:
        """How many wirings to choose at once. While few are known, a round about doubles them."""
        return min(most, _FIRST_ROUND + len(self.checked))

    def of(self, places: Places) -> Estimate:
        """Each takes about 10 microseconds, the first time."""
        new = places[np.isnan(self._known.error[places, 0])]
        for some, is_bound in (new[~self.is_bound[new]], False), (new[self.is_bound[new]], True):
            if len(some):
                self._known.likely[some], self._known.error[some] = self._guess(some, is_bound)
        return self._known.pick(places)

    def of_rechecked(self, keys: Iterable[str]) -> Estimate:
        """Those of wirings with fine scores, which need have no place."""
        return self._rechecked.pick(places_of(keys, self._fine_places))

    def best_case(self) -> Points:
        """By place, the scores that hardly any wiring will beat. It is quick enough for a log."""
        least = [each.best_case(self._delays[:, n]) for n, each in enumerate(self._of_screens)]
        return _worsened(self.points, np.column_stack(least))

    def chance(self, errors: Values) -> Values:
        """How likely a wiring is to be so many errors better than its estimate.

        It is the share of the re-checked ones that were, drawn towards Student's t with four
        degrees of freedom while they are few.
        """
        ratio = (errors := np.clip(errors, -99, 99)) / np.sqrt(4 + errors * errors)
        seen = len(self._surprises) - np.searchsorted(self._surprises, errors)
        student = 0.5 - 0.75 * ratio + 0.25 * ratio**3
        share = (seen + _FIRST_SURPRISES * student) / (len(self._surprises) + _FIRST_SURPRISES)
        return np.asarray(share.round(_DIGITS))

    def work(self, places: Places) -> Values:
        """Their re-checks' likely work, over a usual one's, by a linear regression on traits."""
        known, logs = self._features(self.checked), np.log(self._work_s + 1e-3, dtype=float)
        if not len(logs):
            return np.ones(len(places))
        known -= (middle := known.mean(axis=0))
        slopes = np.linalg.solve(known.T @ known + 10 * np.eye(len(middle)), known.T @ logs)
        return np.asarray(np.exp(((self._features(places) - middle) @ slopes).clip(-1, 1)))

    @cached_property
    def _is_untied(self) -> Mask:
        screens, untied = slice(len(self._screens)), np.zeros(len(self.keys), np.bool_)
        untied[cheapest_of_ties(self.points[screens], self.rows["frame"][screens])] = True
        return untied

    @cached_property
    def _of_bounds(self) -> tuple[list[Regression], Values] | None:
        """The regressions, and the share of a delay by which screens' estimates usually err."""
        if len(self.screened_bounds) < _FEWEST_BOUNDS:
            return None
        some = np.argsort(self.rows["lot"][self.screened_bounds], kind="stable")[:_MOST_BOUNDS]
        bounds, screens = self.screened_bounds[some], self.of(self.their_screens[some])
        shares = screens.error / self._delays[bounds]
        usual = [np.median(each[each > 0]) if each.any() else 0 for each in shares.T]
        return self._fit(bounds, screens._replace(error=0 * shares))[0], np.array(usual)

    def _fit(self, places: Places, scores: Estimate) -> tuple[list[Regression], Estimate]:
        """A regression for each objective, and the scores without the noise that those show."""
        points, features = self.points[places], self._features(places)
        residuals, delays = _residuals(points, scores.likely).clip(-1, 1), self._delays[places]
        survives = (points[:, _FRAGILITY] < 0) & (scores.likely[:, _FRAGILITY] < 0)
        regressions, luck, error = [], np.zeros_like(residuals), np.zeros_like(residuals)
        for n, known in enumerate([np.ones_like(survives), survives]):
            sample = Sample(features[known], delays[known, n])
            regressions.append(
                own := Regression(sample, residuals[known, n], scores.error[known, n])
            )
            luck[known, n], error[known, n] = own.known.mean - residuals[known, n], own.known.error
        return regressions, Estimate(_worsened(scores.likely, luck.round(_DIGITS)), error)

    def _guess(self, places: Places, is_bound: bool) -> Estimate:
        regressions, usual = (is_bound and self._of_bounds) or (self._of_screens, np.zeros(2))
        points, features = self.points[places], self._features(places)
        delays, survives = self._delays[places], points[:, _FRAGILITY] < 0
        mean, error = np.zeros((2, len(places), 2))
        for n, some in enumerate([np.ones_like(survives), survives]):
            guess = regressions[n].guess(Sample(features[some], delays[some, n]))
            mean[some, n] = guess.mean
            error[some, n] = np.hypot(guess.error, usual[n] * delays[some, n])
        return Estimate(_worsened(points, mean.round(_DIGITS)), error.round(_DIGITS))

    def _features(self, places: Places) -> Values:
        points = self.points[places]
        scores = (
            np.log1p(points[:, 0]),
            np.log(self._delays[places]),
            points[:, _FRAGILITY] < 0,
            self._behind[places],
        )
        return np.column_stack([*scores, self.rows["traits"][places]])


class Tables:
    """A campaign's saved bounds, screens and fine scores, and the estimates that they give."""

    def __init__(self) -> None:
        self.by_stage = {stage: Table() for stage in ("bound", "screen", "fine")}
        self._estimates: Estimates | None = None

    def add(self, result: Result, lost: float = 0) -> None:
        """Take in a saved result of any stage."""
        if table := self.by_stage.get(result.stage):
            table.add(result, lost)
            self._estimates = None

    def extend(self, other: "Tables") -> None:
        """Take in a later part of the log."""
        for stage, table in other.by_stage.items():
            self.by_stage[stage].extend(table)
        self._estimates = None

    def early_point(self, key: str) -> Point:
        """The wiring's screen, or else its bound."""
        screens = self.by_stage["screen"]
        return (screens if key in screens.places else self.by_stage["bound"]).point(key)

    def estimates(self) -> Estimates:
        """What the results so far say of every saved wiring."""
        self._estimates = self._estimates or Estimates(*self.by_stage.values())
        return self._estimates


def _delays(points: Points, screens: Points) -> tuple[Values, Values]:
    """What the residuals are shares of, and the log of how far each is behind the screen's front.

    A delay is the root of the log of how many times slower than the best a wiring is, healthy or
    at a failure. Being behind the front counts again, as it is often the screen's own bad luck.
    """
    _, step_s, fragility = points.T
    fastest_s, safest = screens[:, _TIME].min(initial=np.inf), screens[:, _FRAGILITY].min(initial=0)
    failed = np.where(fragility < 0, safest / np.minimum(fragility, -0.01), 1)
    slower = np.log(np.column_stack([step_s / fastest_s, failed]).clip(1))
    behind = np.log((step_s / least_steps(screens[non_dominated(screens)], points)).clip(1))
    return np.sqrt(slower + np.outer(behind, [_BEHIND, 0]) + _LEAST_DELAY), np.log(behind + 0.01)


def _residuals(early: Points, true: Points) -> Values:
    """Resilience is inverse to the time at a failure, unless that loses GPUs at either stage."""
    failed, survives = np.ones(len(true)), (early[:, _FRAGILITY] < 0) & (true[:, _FRAGILITY] < 0)
    np.divide(early[:, _FRAGILITY], true[:, _FRAGILITY], out=failed, where=survives)
    return np.asarray(np.log(np.column_stack([true[:, _TIME] / early[:, _TIME], failed])))


def _worsened(points: Points, residuals: Values) -> Points:
    (cost, step_s, fragility), (healthy, failed) = points.T, np.exp(residuals.clip(-9, 9)).T
    fragility = np.maximum(-1, fragility / np.where(fragility < 0, failed, 1))
    return np.column_stack([cost, step_s * healthy, fragility])
