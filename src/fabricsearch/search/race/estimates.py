"""Estimate every saved wiring's true scores, from those that have been re-checked.

The true scores are the mean of fine ones under all draws. A screen's come from a regression on
re-checked screens, and a bound counts as the screen that it might at best have. A re-checked
wiring's lie between its own noisy scores and that regression. An estimate is never a score.
"""

from collections.abc import Iterable
from functools import cached_property
from itertools import compress
from typing import NamedTuple

import numpy as np

from fabricsearch.search.front import Points, non_dominated
from fabricsearch.search.race.regression import Regression, Sample
from fabricsearch.search.race.table import Mask, Places, Tables, Values, places_of

_LEAST_DELAY = 0.03
"""It is added to every delay, since the fabric holds up even the fastest wiring."""
_FEWEST_BOUNDS, _MOST_BOUNDS = 40, 950
"""The screened bounds from which tightness is learnt. With fewer, all count as tight."""
_SLACK, _LEAST_TIGHTNESS = 0.015, 0.02
"""A bound's chances fall by the factor e if its screen is worse by this share of its delay."""
TIGHT = 0.5
"""A bound that keeps this share of its chances is as good as its screen."""
_FEW_LOOSE, _MOST_HURRIED = 12, 100
_COST_CELL, _RESILIENCE_CELL = 0.001, 0.005
"""A front is drawn on a grid of so fine a share of cost, and such an amount of resilience."""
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

    A wiring's place is that of its screen, or else of its bound. They hold until the tables grow.
    """

    def __init__(self, tables: Tables) -> None:
        self.version, self.keys, self.rows = tables.version, tables.keys, tables.rows()
        self.repricings, self._floors = tables.repricings, tables.floors
        self._bounds, self._screens = tables.places["bound"], tables.places["screen"]
        self.points: Points = self.rows["point"].copy()
        self.is_bound: Mask = self.rows["is_bound"].copy()
        self.is_refused: Mask = self.rows["is_refused"].copy()
        """Which wirings have failed orders. They take no part, and stand in for no other."""
        screens = np.flatnonzero(~self.is_bound & ~self.is_refused)
        self.front = screens[non_dominated(self.points[screens])]
        """The places of the screen's front."""
        self.screened_bounds, self.their_screens = np.array(tables.pairs).reshape(-1, 2).T
        self.behind = _behind(self.points, self.points[self.front])
        """The log of how many times slower each is than that front, at its cost and resilience."""
        self._delays = _delays(self.points, self.points[self.front], self.behind)
        self._fine_places, self._fine = tables.places["fine"], tables.fine_rows()
        can_be_bought = compress(self._fine_places, (~self._fine["is_refused"]).tolist())
        paired = sorted(filter(self._screens.__contains__, can_be_bought))
        self.checked, own = places_of(paired, self._screens), places_of(paired, self._fine_places)
        """The places of the re-checked wirings."""
        self.fine_points: Points = self._fine["point"][own]
        """Their saved fine scores."""
        self.fine_errors: Values = self._fine["noise"][own]
        self._work_s = self._fine["work_s"][own]
        scores = Estimate(self.fine_points, self.fine_errors)
        self._regressions, drawn_in = self._fit(self.checked, scores)
        self._rechecked = Estimate(self._fine["point"].copy(), self._fine["noise"].copy())
        self._rechecked.likely[own], self._rechecked.error[own] = drawn_in
        self._known = Estimate(self.points.copy(), np.full((len(self.keys), 2), np.nan))
        self._known.likely[self.checked], self._known.error[self.checked] = drawn_in
        self._surprises = np.sort(np.concatenate([each.surprises for each in self._regressions]))

    def places(self, keys: Iterable[str]) -> Places:
        """The places of those that have one, in the same order."""
        found = (self._screens.get(key, self._bounds.get(key, -1)) for key in keys)
        places = np.fromiter(found, np.intp)
        return places[places >= 0]

    def among(self, keys: Iterable[str]) -> Mask:
        """Which places are those wirings'."""
        is_among = np.zeros(len(self.keys), np.bool_)
        is_among[self.places(keys)] = True
        return is_among

    def latest(self, places: Places) -> Places:
        """A bound that has been screened gives way to its screen."""
        latest = np.arange(len(self.keys))
        latest[self.screened_bounds] = self.their_screens
        return latest[places]

    def points_as_priced(self) -> Points:
        """Return the `points`, with each re-checked wiring at its price and not its order."""
        points = self.points.copy()
        for places in self._bounds, self._screens:
            keys = [key for key in self._floors if key in places]
            points[places_of(keys, places), 0] = list(map(self._floors.__getitem__, keys))
        return points

    def unscored(self, out: Iterable[str]) -> Mask:
        """Which wirings could be scored further, but for those that are `out`.

        A screen that ties with a cheaper one stays open, since other draws may load other links.
        """
        is_open = ~self.is_refused
        is_open[np.concatenate([self.screened_bounds, self.checked, self.places(out)])] = False
        return is_open

    def enough_for(self, most: int) -> int:
        """How many wirings to choose at once. While few are known, a round about doubles them."""
        return min(most, _FIRST_ROUND + len(self.checked))

    def of(self, places: Places) -> Estimate:
        """Each takes about 10 microseconds, the first time."""
        if len(new := places[np.isnan(self._known.error[places, 0])]):
            self._known.likely[new], self._known.error[new] = self._guess(new)
        return self._known.pick(places)

    def roughly_of(self, places: Places) -> Estimate:
        """The same for unchecked wirings in single precision, which is twice as quick."""
        return self._guess(places, np.float32)

    def tightness(self, places: Places) -> Values:
        """The share of each one's chances that is expected to outlast its screen: 1 if it has one.

        A bound leaves out work, so many are far better than their screens, and others equal them.
        """
        shares, is_bound = np.ones(len(places)), self.is_bound[places]
        if is_bound.any() and (regression := self._of_tightness):
            bounds = places[is_bound]
            sample = Sample(self._features(bounds, np.float32), self._delays[bounds, 0])
            shares[is_bound] = regression.means(sample) / sample.delays
        return shares.clip(_LEAST_TIGHTNESS, 1).round(_DIGITS)

    def worth_hurrying(self, bounds: Places) -> Places:
        """Those whose fine scores need not wait for their screens: the tight ones and a few more.

        A further round would take longer than those few scores. A large round is bound by its work
        instead, so most of it waits for the screens, which rule many out.
        """
        tightness = self.tightness(bounds)
        order = np.lexsort((self.rows["lot"][bounds], -tightness))
        return bounds[order[: min(_MOST_HURRIED, int(np.sum(tightness >= TIGHT)) + _FEW_LOOSE)]]

    def _kept_by(self, bounds: Places, screens: Points) -> Values:
        """The same share, once the bounds' screens are known."""
        slack = _residuals(self.points[bounds], screens).clip(0) / self._delays[bounds]
        is_alike = (screens[:, _FRAGILITY] < 0) == (self.points[bounds, _FRAGILITY] < 0)
        return np.asarray(np.exp(-slack.sum(axis=1) / _SLACK) * is_alike)

    def of_rechecked(self, keys: Iterable[str]) -> Estimate:
        """Those of wirings with fine scores, which need have no place."""
        return self._rechecked.pick(places_of(keys, self._fine_places))

    def best_case(self, places: Places) -> Points:
        """The scores that hardly any of them will beat. It is quick enough for a whole log."""
        delays = self._delays[places]
        least = [each.best_case(delays[:, n]) for n, each in enumerate(self._regressions)]
        return _worsened(self.points[places], np.column_stack(least))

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
    def in_random_order(self) -> Places:
        """Each wiring's first result, in an order that is the same in every process."""
        is_first = np.ones(len(self.keys), np.bool_)
        is_first[self.their_screens] = False
        places = np.flatnonzero(is_first)
        lots = self.rows["lot"][places].astype(np.uint64) << np.uint64(32)
        return np.sort(lots | places.astype(np.uint64)).astype(np.uint32).astype(np.intp)

    @cached_property
    def _of_tightness(self) -> Regression | None:
        if len(self.screened_bounds) < _FEWEST_BOUNDS:
            return None
        some = np.argsort(self.rows["lot"][self.screened_bounds], kind="stable")[:_MOST_BOUNDS]
        bounds = self.screened_bounds[some]
        kept = self._kept_by(bounds, self.points[self.their_screens[some]])
        sample = Sample(self._features(bounds), self._delays[bounds, 0])
        return Regression(sample, kept * sample.delays, 0 * kept)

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

    def _guess(self, places: Places, precision: type = float) -> Estimate:
        points, features = self.points[places], self._features(places, precision)
        delays, survives = self._delays[places], points[:, _FRAGILITY] < 0
        mean, error = np.zeros((2, len(places), 2))
        for n, some in enumerate([np.ones_like(survives), survives]):
            sample = Sample(features[some], delays[some, n])
            mean[some, n], error[some, n] = self._regressions[n].guess(sample)
        return Estimate(_worsened(points, mean.round(_DIGITS)), error.round(_DIGITS))

    def _features(self, places: Places, precision: type = float) -> Values:
        points = self.points[places]
        scores = (
            np.log1p(points[:, 0]),
            np.log(self._delays[places]),
            points[:, _FRAGILITY] < 0,
            np.log(self.behind[places] + 0.01),
        )
        traits: Values = self.rows["traits"][places].astype(precision)
        return np.column_stack([*(each.astype(precision) for each in scores), traits])


class Estimator:
    """Keeps the estimates of some tables until those change."""

    def __init__(self) -> None:
        self.tables = Tables()
        self.last: Estimates | None = None

    def estimates(self) -> Estimates:
        """What the results so far say of every saved wiring."""
        if not self.last or self.last.version != self.tables.version:
            self.last = Estimates(self.tables)
        return self.last


def _behind(points: Points, front: Points) -> Values:
    """On a grid, so that no wiring needs a search. It is 0 for one that no member outdoes."""
    if not len(front):
        return np.zeros(len(points))
    cells = []
    for own, theirs in (
        (np.log(each[:, 0] + 1e-9) / _COST_CELL for each in (points, front)),
        (each[:, _FRAGILITY] / _RESILIENCE_CELL for each in (points, front)),
    ):
        ours, members = np.floor(own).astype(np.intp), np.floor(theirs).astype(np.intp)
        lowest = members.min() - 1
        ranks = np.cumsum(np.bincount(members - lowest) > 0)
        cells.append((ranks[(ours - lowest).clip(0, len(ranks) - 1)], ranks[members - lowest]))
    (rows, their_rows), (columns, their_columns) = cells
    steps_s = np.full((their_rows.max() + 1, their_columns.max() + 1), np.inf)
    np.minimum.at(steps_s, (their_rows, their_columns), front[:, _TIME])
    steps_s = np.minimum.accumulate(np.minimum.accumulate(steps_s, axis=0), axis=1)
    return np.asarray(np.log((points[:, _TIME] / steps_s[rows, columns]).clip(1)))


def _delays(points: Points, front: Points, behind: Values) -> Values:
    """What the residuals are shares of.

    A delay is the root of the log of how many times slower than the best a wiring is, healthy or
    at a failure. Being behind the front counts again, as it is often the screen's own bad luck.
    """
    _, step_s, fragility = points.T
    fastest_s, safest = front[:, _TIME].min(initial=np.inf), front[:, _FRAGILITY].min(initial=0)
    failed = np.where(fragility < 0, safest / np.minimum(fragility, -0.01), 1)
    slower = np.log((step_s / fastest_s).clip(1)) + _BEHIND * behind, np.log(failed.clip(1))
    return np.asarray(np.sqrt(np.column_stack(slower) + _LEAST_DELAY))


def _residuals(early: Points, true: Points) -> Values:
    """Resilience is inverse to the time at a failure, unless that loses GPUs at either stage."""
    failed, survives = np.ones(len(true)), (early[:, _FRAGILITY] < 0) & (true[:, _FRAGILITY] < 0)
    np.divide(early[:, _FRAGILITY], true[:, _FRAGILITY], out=failed, where=survives)
    return np.asarray(np.log(np.column_stack([true[:, _TIME] / early[:, _TIME], failed])))


def _worsened(points: Points, residuals: Values) -> Points:
    (cost, step_s, fragility), (healthy, failed) = points.T, np.exp(residuals.clip(-9, 9)).T
    fragility = np.maximum(-1, fragility / np.where(fragility < 0, failed, 1))
    return np.column_stack([cost, step_s * healthy, fragility])
