"""A question's goal in the race: no saved wiring is likely to train for less than its pick.

A *challenger* has a fair chance of passing the filters and winning by a small margin, or a slight
one of winning by as much as a pick may be off. The bar is the best re-checked wiring's estimate,
and never its luck. See journal/race.md.
"""

import copy
import math
from bisect import bisect_left
from collections.abc import Collection, Iterable
from functools import cached_property
from itertools import compress
from statistics import median
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fabricsearch.decision.filters import Filters
from fabricsearch.decision.point import Point
from fabricsearch.decision.ranking import Ranking
from fabricsearch.search.front import Points, as_points, non_dominated
from fabricsearch.search.race import probes
from fabricsearch.search.race.estimates import Estimate, Estimates
from fabricsearch.search.race.table import Mask, Places, Rows, Values

Terms = Iterable[tuple[float, float]]
WORTH, MOST_REGRET = 0.001, 0.005
CHALLENGES = (WORTH, 0.2), (MOST_REGRET, 0.02)
"""Each has a margin, and the chance of winning by it from which a wiring is scored further."""
RIVALRIES = (MOST_REGRET / 2, 0.25), (MOST_REGRET, 0.04)
"""These hold for a final score, which takes a hundred times the work, and has 0.1% of luck too."""
_ALSO = 0.5
"""If any wiring is a challenger, those with this share of such a chance go with it, so that a
little news does not call for another round."""
A_ROUND, FIRST_CHALLENGERS, PROBES = 300, 60, 60
_SURE_TO_PASS = 3
"""A round looks no further than the best wirings of which so many are expected to pass."""
_MOST_TOO_SLOW = 3
"""A probe must be able to win if the screen's step is so many times too long."""
_FLOOR_SLACK = 0.001
"""No wiring is expected to beat the fastest fine score by more than this share."""
_LEAST_ERROR = 0.0005
_FIRST_SCATTER, _FIRST_FINALISTS = 0.5, 2
"""As if so many final scores had strayed from their estimates by this share of the saved error."""
_NEAR, _LEAST_GAP = 0.1, 0.01
"""The gap is taken from wirings within the first share of the best, and is at least the second."""
FEWEST_PEERS = 200
"""The fastest so many re-checked wirings are peers of every wiring: see journal/race-peers.md."""
_LEAST_DELAY = 0.03
"""It is added to every delay behind the fastest wiring, since the fabric holds that up too."""
_DISAPPOINTMENT, _FINAL_ERROR = 1.5, 0.4
"""Whoever looks ahead takes a final score to be so many errors worse than is likely, and at first
to have this share of the fine one's error."""
_TIME, _FRAGILITY = 1, 2


class Entrants(NamedTuple):
    """All that a question asks of some wirings."""

    scores: Estimate
    watts: Values
    order_cost: Values
    lost: Values

    @classmethod
    def as_saved(cls, rows: Rows) -> "Entrants":
        """By their screens or bounds."""
        scores = Estimate(rows["point"].copy(), np.zeros((len(rows), 2)))
        return cls(scores, rows["watts"], rows["order_cost"], rows["lost"])

    def training(self, gpus_cost: float) -> Values:
        """Their likely training costs, if all the GPUs cost so much."""
        cost, step_s, _ = self.scores.likely.T
        return np.asarray((gpus_cost + cost) * step_s * (1 + self.lost))

    def pick(self, which: Places | Mask) -> "Entrants":
        return Entrants(self.scores.pick(which), *(column[which] for column in self[1:]))

    def at(self, points: Points) -> "Entrants":
        """The same wirings, if those were their likely scores."""
        return self._replace(scores=self.scores._replace(likely=points))


class Round(NamedTuple):
    """Screened wirings to re-check and bounds to screen, the likeliest winner first."""

    keys: list[str]
    unscreened: list[str]
    left: int = 0
    """All such wirings, with those of later rounds."""
    firsts: frozenset[str] = frozenset()
    """Those that are also among the best few, by their estimates or by their screens."""
    tight: frozenset[str] = frozenset()
    """The bounds that are likely to need fine scores once they are screened."""


class Contest:
    """The saved wirings, at a cost of all GPUs and within filters.

    The rankings have the `fine` and `final` scores of those that can be recommended. Wirings that
    are `out` cannot be scored further.
    """

    def __init__(
        self,
        estimates: Estimates,
        fine: Ranking,
        finals: Ranking,
        gpus_cost: float,
        filters: Filters,
        out: Collection[str],
    ) -> None:
        self._estimates, self._fine, self._out = estimates, fine, out
        self._gpus_cost, self._filters = gpus_cost, filters
        self._finals = {point.key: point for point in finals.wirings}
        self._lost = {p.key: finals.useful_step_s(p) / p.step_time_s - 1 for p in finals.wirings}
        self._saved, self._is_open = Entrants.as_saved(estimates.rows), estimates.unscored(out)
        self._values, self._is_admitted = self._training(self._saved), self._admits(self._saved)
        """By their screens or bounds."""
        self._is_candidate = ~(estimates.is_refused | estimates.among(out))
        """A wiring that cannot be picked takes no other's place among the best."""
        self._floor_s = min((p.step_time_s for p in fine.wirings), default=0) * (1 - _FLOOR_SLACK)
        self._rechecked, self._shift, self._scatter = self._at_final()
        passes = [filters.admits(self._finals.get(p.key, p)) for p in fine.wirings]
        self._is_final = np.array([p.key in self._finals for p in fine.wirings], np.bool_)
        self._passes = np.array(passes, np.bool_)
        is_sure = self._passes & (self._is_final | self._admits(self._rechecked))
        self._bar = self._training(self._rechecked)[is_sure].min(initial=np.inf)
        self._by_fine = {p.key: self._training_of(p) for p in fine.wirings if filters.admits(p)}
        """The training costs of those that pass by their fine scores."""
        passing = (self._by_fine.get(p.key, math.inf) for p in compress(fine.wirings, passes))
        self._best_fine = min(passing, default=math.inf)

    def challengers(self) -> Round:
        """The unscored wirings and bounds that are likeliest to win."""
        estimates, is_first = self._estimates, self._is_first_by_its_screen()
        is_sure = is_first | self._is_plain_challenger()
        at_best = self._saved.at(self._best_case())
        could_win = is_sure | self._could_win(at_best, self._bar) | self._may_be_harmless(at_best)
        places = np.flatnonzero(self._is_open & could_win)
        likely, error = estimates.of(places)
        scores = Estimate(likely, np.hypot(error, self._scatter))
        entrants = self._saved.pick(places)._replace(
            scores=scores._replace(likely=scores.worse_by(self._shift))
        )
        is_sure[places] |= self._may_be_harmless(entrants)
        lots = estimates.rows["lot"][places]
        order, left = self._in_order(entrants, self._bar, lots, CHALLENGES, is_sure[places])
        values = self._training(entrants)[order]
        known = self._training(self._rechecked)[self._passes]
        last = np.sort(np.concatenate([values, known]))[:FIRST_CHALLENGERS].max(initial=0)
        firsts, places = places[order[(values <= last) | is_first[places[order]]]], places[order]
        most = estimates.enough_for(A_ROUND)
        sure = places[most:][is_sure[places[most:]]]
        sure = sure[np.argsort(~is_first[sure], kind="stable")]
        places = np.concatenate([places[:most], sure[: estimates.enough_for(len(places)) - most]])
        screens, bounds = places[~estimates.is_bound[places]], places[estimates.is_bound[places]]
        sets = (frozenset(self._keys(each)) for each in (firsts, estimates.worth_hurrying(bounds)))
        return Round(self._keys(screens), self._keys(bounds), left, *sets)

    def probes(self) -> Round:
        """Each family's best and a sample, of those that could win if the screen were far off.

        The bar is the best fine score, since estimates would move it, and with it the sample. A
        probe keeps its place at its price, or each dear order would pass that to the next twin.
        """
        estimates, saved = self._estimates, self._saved
        if not self._fine.wirings:
            return Round([], [])
        best = min(self._by_fine.values(), default=math.inf)
        points = estimates.points_as_priced()
        values = self._training(saved.at(points))
        points[:, _TIME] /= _MOST_TOO_SLOW
        points[points[:, _FRAGILITY] <= 0, _FRAGILITY] = -1
        hoped = saved.at(points)
        could_win = self._could_win(hoped, best * (1 - MOST_REGRET))
        firsts = probes.best_of_each_family(estimates, could_win, values, PROBES)
        points[:, _TIME] = np.maximum(points[:, _TIME], self._floor_s)
        could_win = self._could_win(hoped, best * (1 - MOST_REGRET))
        places = np.concatenate([firsts, probes.sample(estimates, could_win, PROBES)])
        places = places[self._is_open[places]]
        is_bound = estimates.is_bound[places]
        bounds = self._keys(places[is_bound])
        return Round(self._keys(places[~is_bound]), bounds, tight=frozenset(bounds))

    def best_of(self, keys: Iterable[str], most: int) -> list[str]:
        """Up to `most` of those screened wirings that pass the filters, by their screens."""
        places = self._estimates.places(keys)
        places = places[~self._estimates.is_bound[places] & self._admits(self._saved.pick(places))]
        values = self._training(self._saved.pick(places)).tolist()
        return [key for _, key in sorted(zip(values, self._keys(places), strict=True))[:most]]

    def leaders(self, most: int, among: Collection[str] | None = None) -> list[str]:
        """The best re-checked wirings that pass the filters, by their estimates."""
        values = zip(self._training(self._rechecked).tolist(), self._fine.wirings, strict=True)
        ranked = sorted((v, p.key) for (v, p), ok in zip(values, self._passes, strict=True) if ok)
        return [key for _, key in ranked if key not in self._out and key in (among or [key])][:most]

    def best_by_fine_scores(self, most: int) -> list[str]:
        """The same by their saved fine scores, luck and all."""
        wirings = compress(self._fine.wirings, self._passes.tolist())
        ranked = sorted((value, p.key) for p in wirings if (value := self._by_fine.get(p.key)))
        return [key for _, key in ranked if key not in self._out][:most]

    def ahead_of_the_finalists(self, keys: Iterable[str]) -> list[str]:
        """Those whose fine scores beat every passing finalist's final ones by enough to matter."""
        values = self._training(self._rechecked)[self._is_final & self._passes]
        bar = values.min() * (1 - WORTH) if len(values) else 0
        return [key for key in keys if self._by_fine[key] < bar]

    def rivals(self, most: int) -> list[str]:
        """The re-checked wirings that are challengers to the best finalist, the likeliest first."""
        wirings = self._fine.wirings
        is_out = np.array([point.key in self._out for point in wirings], np.bool_)
        places = np.flatnonzero(~self._is_final & ~is_out)
        bar = self._training(self._rechecked)[self._is_final & self._passes].min(initial=np.inf)
        order, _ = self._in_order(self._rechecked.pick(places), bar, places, RIVALRIES)
        return [wirings[place].key for place in places[order[:most]].tolist()]

    def harmless_rivals(self) -> list[str]:
        """The re-checked wirings that would win by too much if their dead links did no harm.

        Only a final score simulates those links. The best come first, and a round at most doubles
        the finalists, since each new one may raise the bar.
        """
        entrants = self._rechecked._replace(lost=self._rechecked.lost - self._charges)
        could_win = self._could_win(entrants, self._harmless_bar) & ~self._is_final
        places = np.flatnonzero(could_win & (self._charges > 0))
        places = places[np.argsort(self._training(entrants)[places], kind="stable")]
        keys = (self._fine.wirings[place].key for place in places.tolist())
        return [key for key in keys if key not in self._out][: len(self._finals)]

    def _may_be_harmless(self, screened: Entrants) -> Mask:
        """The same for screens, whose charge is taken to be the largest of any that is known."""
        if not (charge := self._charges.max(initial=0)):
            return np.zeros(len(screened.lost), np.bool_)
        harmless = screened._replace(lost=(screened.lost - charge).clip(0))
        return self._could_win(harmless, self._harmless_bar)

    @cached_property
    def _harmless_bar(self) -> float:
        """A regret below the best finalist, by its simulated links. With no finalist it is 0.

        While the leaders' final scores are out, the best finalist so far may be a poor one. So it
        is at most the best estimate, whose wiring would be a finalist's rival.
        """
        passing = filter(self._filters.admits, self._finals.values())
        costs = (
            (self._gpus_cost + p.cost) * p.step_time_s * (1 + self._lost[p.key]) for p in passing
        )
        return float(min(self._bar, min(costs, default=0) * (1 - MOST_REGRET)))

    @cached_property
    def _charges(self) -> Values:
        """What the assumed harm of dead links adds to each re-checked wiring's lost time.

        It is left at 0 for one that would not win even if failures lost nothing.
        """
        fine, charges = self._fine, np.zeros(len(self._fine.wirings))
        lossless = self._rechecked._replace(lost=charges)
        for place in np.flatnonzero(self._could_win(lossless, self._harmless_bar)).tolist():
            point = fine.wirings[place]
            charged_s = fine.useful_step_s(point) - fine.least_useful_step_s(point)
            charges[place] = charged_s / point.step_time_s
        return charges

    def supposing(self, keys: Collection[str]) -> "Contest":
        """The same once those have final scores, if each is a little worse than is likely."""
        wirings, other = self._fine.wirings, copy.copy(self)
        places = [n for n, p in enumerate(wirings) if p.key in keys and p.key not in self._finals]
        supposed = list(map(self._supposed, places))
        other._finals = self._finals | {point.key: point for point in supposed}
        other._is_final, other._passes = self._is_final.copy(), self._passes.copy()
        other._is_final[places] = True
        other._passes[places] = list(map(self._filters.admits, supposed))
        return other

    def finalists(self) -> list[Point]:
        """By their final scores, cheapest first."""
        return sorted(self._finals.values(), key=lambda point: point.cost)

    def unbeaten(self) -> list[Point]:
        """The finalists, and others that would pass and be unbeaten if they were supposed to be."""
        entrants = self._rechecked.at(self._disappointing)
        places = np.flatnonzero(self._admits(entrants) & ~self._is_final)
        points = self._disappointing[places]
        points[:, _TIME] *= 1 + entrants.lost[places]
        return self.finalists() + list(map(self._supposed, places[non_dominated(points)].tolist()))

    def _supposed(self, place: int) -> Point:
        (_, step_s, fragility), point = (
            self._disappointing[place].tolist(),
            self._fine.wirings[place],
        )
        errors = point.result.step_time_error_s, point.result.failure_error
        step, failure = (error and error * self._error_share for error in errors)
        result = replace(point.result, stage="final", step_time_error_s=step, failure_error=failure)
        return replace(point, result=result, step_time_s=step_s, resilience=-fragility)

    @cached_property
    def _disappointing(self) -> Points:
        _, luck = self._estimates.of_rechecked(point.key for point in self._fine.wirings)
        return self._rechecked.scores.worse_by(_DISAPPOINTMENT * luck)

    @cached_property
    def _error_share(self) -> float:
        """A final score's usual error, over its fine score's."""
        pairs = ((p, self._finals.get(p.key)) for p in self._fine.wirings)
        return median([_FINAL_ERROR, *(b.error / a.error for a, b in pairs if b and a.error)])

    def gap(self) -> tuple[float, int]:
        """The most that a re-check has gained near the best, and the unscored wirings within it."""
        gap = max(_LEAST_GAP, 1 - self._least_share)
        return gap, int(np.sum(self._is_open & self._within(gap, self._bar)))

    def _within(self, gap: float, bar: float) -> Mask:
        """Which wirings pass the filters, and would beat the bar if they gained so much."""
        share = np.clip(self._floor_s / self._estimates.points[:, _TIME], 1 - gap, 1)
        return np.asarray((self._values * share < bar) & self._is_admitted)

    def _is_first_by_its_screen(self) -> Mask:
        """Which are the best few screens within the gap, scored or not, or bounds among those."""
        estimates, is_first = self._estimates, np.zeros(len(self._values), np.bool_)
        within = self._within(max(_LEAST_GAP, 1 - self._least_share), self._best_fine * (1 - WORTH))
        within &= self._is_candidate
        last = math.inf
        for is_of_stage in ~estimates.is_bound, estimates.is_bound:
            places = np.flatnonzero(within & is_of_stage & (self._values <= last))
            places = places[np.lexsort((estimates.rows["lot"][places], self._values[places]))]
            is_first[places[:FIRST_CHALLENGERS]] = True
            last = self._values[places[FIRST_CHALLENGERS:]].min(initial=np.inf)
        return is_first

    def _is_plain_challenger(self) -> Mask:
        """Which wirings are challengers whatever their estimates, so that anyone can check those.

        They are the best screen, the bounds that beat it, and all that would beat the best fine
        score by as much as a pick may be off, if they gained as much as one of their peers has.
        """
        estimates, values = self._estimates, self._values
        hoped = estimates.points.copy()
        hoped[:, _TIME] = np.maximum(hoped[:, _TIME] * self._shares_by_peers(), self._floor_s)
        bar = self._best_fine * (1 - MOST_REGRET) if math.isfinite(self._best_fine) else 0
        passes = self._is_admitted & self._is_candidate
        best = values[passes & ~estimates.is_bound].min(initial=np.inf)
        leads = passes & (values <= np.where(estimates.is_bound, best * (1 - WORTH), best))
        return np.asarray(leads | self._could_win(self._saved.at(hoped), bar))

    def _shares_by_peers(self) -> Values | float:
        """Return each step's share that is left if it gains its peers' gap or sheds as much delay.

        A wiring's *peers* are the re-checked ones whose screens are no slower than its own. The
        screen errs in the time that a fabric loses, so slower wirings say little of faster ones.
        """
        steps_s, checked = self._estimates.points[:, _TIME], self._estimates.checked
        if not (self._floor_s and len(checked)):
            return self._least_share
        delays = np.log((steps_s / self._floor_s).clip(1)) + _LEAST_DELAY
        shed = np.log(steps_s[checked] / self._estimates.fine_points[:, _TIME]) / delays[checked]
        order = np.argsort(steps_s[checked])
        theirs_s = steps_s[checked[order]]
        least_s = theirs_s[:FEWEST_PEERS][-1]
        last = np.searchsorted(theirs_s, steps_s.clip(least_s), side="right") - 1
        by_gap = np.minimum.accumulate(self._near_shares[order])[last]
        return np.asarray(
            np.minimum(by_gap, np.exp(-np.maximum.accumulate(shed[order])[last] * delays))
        )

    @property
    def _least_share(self) -> float:
        return float(self._near_shares.min(initial=1))

    @cached_property
    def _near_shares(self) -> Values:
        """Each re-check's step over its screen's if it gained near the best, or else 1."""
        checked, fine = self._estimates.checked, self._estimates.fine_points
        is_near = self._training(self._saved.pick(checked).at(fine)) <= self._bar * (1 + _NEAR)
        shares = fine[:, _TIME] / self._estimates.points[checked, _TIME]
        return np.where(is_near, shares.clip(0, 1), 1)

    def _at_final(self) -> tuple[Entrants, Values, Values]:
        """The re-checked wirings' likely final scores, and the usual shift and scatter of those.

        The fine stage's short cuts are in its saved errors, so both are shares of these.
        """
        wirings, estimates = self._fine.wirings, self._estimates
        likely, luck = estimates.of_rechecked(point.key for point in wirings)
        likely[:, 0] = [point.cost for point in wirings]
        errors = np.array([(p.error, p.result.failure_error or p.error) for p in wirings])
        errors = np.hypot(errors.reshape(-1, 2), _LEAST_ERROR)
        places = [n for n, point in enumerate(wirings) if point.key in self._finals]
        finals = _points(self._finals[wirings[n].key] for n in places)
        strays = Estimate(likely[places], luck[places]).residuals(finals) / errors[places]
        survives = finals[:, _FRAGILITY] < 0
        shift, scatter = np.transpose([_spread(strays[:, 0]), _spread(strays[survives, 1])])
        scores = Estimate(likely, np.maximum(luck, scatter * errors))
        scores = scores._replace(likely=scores.worse_by(shift * errors))
        scores.likely[places] = finals
        watts = np.array([math.inf if p.watts is None else p.watts for p in wirings], float)
        lost = np.array([self._fine.useful_step_s(p) / p.step_time_s - 1 for p in wirings], float)
        # Only finalists' dead links are simulated. One that they cost far more is easier to beat.
        simulated = np.array([self._lost[wirings[n].key] for n in places], float)
        lost[places] = np.maximum(lost[places], simulated - MOST_REGRET / 2)
        entrants = Entrants(scores, watts, np.array([p.order_cost for p in wirings], float), lost)
        best = np.argsort(self._training(entrants), kind="stable")[:FIRST_CHALLENGERS]
        usual = np.median(errors[best], axis=0) if wirings else np.zeros(2)
        return entrants, shift * usual, scatter * usual

    def _in_order(
        self,
        entrants: Entrants,
        bar: float,
        lots: Values | Places,
        terms: Terms,
        is_sure: Mask | bool = False,
    ) -> tuple[Places, int]:
        """This round's challengers, the likeliest first, and the number in all rounds."""
        if not (left := int(np.sum(is_sure | (self._urgency(entrants, bar, terms) >= 1)))):
            return np.zeros(0, np.intp), 0
        values = self._training(entrants)
        by_value = np.lexsort((lots, values))
        passing = np.cumsum(self._chance(entrants.pick(by_value), math.inf))
        sure = values[by_value][passing >= _SURE_TO_PASS].min(initial=np.inf)
        urgency = self._urgency(entrants, min(bar, sure * (1 + MOST_REGRET)), terms)
        urgency = np.maximum(urgency, is_sure)[by_value]
        order = np.argsort(-urgency, kind="stable")[: max(1, int(np.sum(urgency >= _ALSO)))]
        return by_value[order], left

    def _urgency(self, entrants: Entrants, bar: float, terms: Terms) -> Values:
        """From 1 on, a wiring is a challenger."""
        each = [self._chance(entrants, bar * (1 - by)) / least for by, least in terms]
        return np.asarray(np.max(each, axis=0))

    def _chance(self, entrants: Entrants, bar: float) -> Values:
        """Each one's chance of passing the filters and training for less than the bar."""
        (likely, error), filters, chance = entrants.scores, self._filters, self._estimates.chance
        step_s, resilience = likely[:, _TIME], -likely[:, _FRAGILITY]
        error = np.maximum(error, _LEAST_ERROR)
        most_s = step_s * bar / self._training(entrants)
        if filters.max_step_time_s is not None:
            most_s = np.minimum(most_s, filters.max_step_time_s)
        is_possible = most_s >= np.minimum(self._floor_s, step_s)
        chances = chance(np.log(step_s / most_s.clip(1e-9, 1e99)) / error[:, 0]) * is_possible
        if (least := filters.min_resilience or 0) > 0:
            chances *= chance(np.log(least / resilience.clip(1e-9)) / error[:, 1]) * (least <= 1)
        is_surviving = (resilience > 0) & (least > 0)
        exact = replace(filters, max_step_time_s=None)
        hoped = np.column_stack([likely[:, :2], np.where(is_surviving, -1, -resilience)])
        return np.asarray(chances * admitted(entrants.at(hoped), exact))

    def _best_case(self) -> Points:
        points = self._estimates.best_case(np.arange(len(self._is_open)))
        floor_s = np.minimum(self._floor_s, self._estimates.points[:, _TIME])
        points[:, _TIME] = np.maximum(points[:, _TIME], floor_s)
        return points

    def _could_win(self, entrants: Entrants, bar: float) -> Mask:
        return np.asarray((self._training(entrants) < bar) & self._admits(entrants))

    def _admits(self, entrants: Entrants) -> Mask:
        return admitted(entrants, self._filters)

    def _training(self, entrants: Entrants) -> Values:
        return entrants.training(self._gpus_cost)

    def _training_of(self, point: Point) -> float:
        return (self._gpus_cost + point.cost) * self._fine.useful_step_s(point)

    def _keys(self, places: Places) -> list[str]:
        return [self._estimates.keys[place] for place in places.tolist()]


def _points(wirings: Iterable[Point]) -> Points:
    return as_points((p.cost, p.step_time_s, -p.resilience) for p in wirings)


def _spread(strays: Values) -> tuple[float, float]:
    """Their median and their standard deviation about it, with what is assumed at first."""
    count = len(strays) + _FIRST_FINALISTS
    middle = float(np.median(strays)) * len(strays) / count if len(strays) else 0
    squares = np.square(strays - middle).sum() + _FIRST_FINALISTS * _FIRST_SCATTER**2
    return middle, math.sqrt(squares / count)


def admitted(entrants: Entrants, filters: Filters) -> Mask:
    """`Filters.admits` for many. Each bound is asked only where its column is cut."""
    cost, step_s, fragility = entrants.scores.likely.T
    columns = {"cost": cost, "step_time_s": step_s, "resilience": -fragility} | entrants._asdict()
    mask = np.ones(len(cost), np.bool_)
    for bound in filters.bounds():
        column = bound.sign * columns[bound.field]
        values = np.unique(column[np.isfinite(column)]).tolist()
        kept = bisect_left(values, True, key=lambda v, b=bound: not b.keeps(b.sign * v))  # type: ignore[misc]
        mask &= column <= (values[kept - 1] if kept else -np.inf)
    return mask
