"""Lower bounds on the cost of all the blends that start with some variants.

Once each discount is taken to be reached or missed, costs add up over the pairs of ends, and so do
the volumes and the power that must keep their limits. Each limit alone is a multiple-choice
knapsack problem, which is solved for the pairs that are left. The dearest answer is the bound.
"""

from collections.abc import Iterator, Sequence
from itertools import chain
from math import inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, share_off
from fabricsearch.fabric.pricing.estimates import NOISE, Amount, Estimate

Floats = NDArray[np.float64]
_LEAST, _MOST = range(2)
_MOST_POINTS = 128


class Problem:
    """The estimates of each pair's variants, in one table. The devices count as a first pair."""

    def __init__(
        self,
        pairs: list[list[Estimate]],
        worth: Sequence[float],
        catalogue: Catalogue,
        most_milliwatts: float,
    ) -> None:
        every = [*chain(*pairs)]
        self.amounts = [*dict.fromkeys(chain(*every))]
        self._row = {amount: at for at, amount in enumerate(self.amounts)}
        self.table = np.zeros((len(self.amounts), 2, len(every)))
        """By amount, least or most, and variant."""
        variant = np.repeat(np.arange(len(every)), [*map(len, every)])
        rows = [self._row[amount] for amount in chain(*every)]
        self.table[rows, :, variant] = [*chain(*(each.values() for each in every))]
        self.pair_of = np.repeat(np.arange(len(pairs)), [*map(len, pairs)])
        self.worth, self.catalogue, self.most_milliwatts = worth, catalogue, most_milliwatts

    def __getitem__(self, amount: Amount) -> Floats:
        row: Floats = self.table[self._row[amount]]
        return row

    def first_case(self) -> "Case":
        """Every discount is open, from that which matters most."""
        tiers = [each for each in self.amounts if each.name == "surcharge"]
        tiers.sort(key=lambda each: -self[each].max())
        return Case(self, np.arange(len(self.pair_of)), (), tuple(tiers), (), ())


class Case(NamedTuple):
    """The blends of some `variants`, if the first orders reach these `totals`, and some parts'
    discounts are `reached` or `missed`. Any others are taken for granted."""

    problem: Problem
    variants: Integers
    totals: tuple[float, ...]
    open: tuple[Amount, ...]
    reached: tuple[Amount, ...]
    missed: tuple[Amount, ...]

    def split(self) -> list["Case"]:
        """By the next discount that may go either way. There are none if all are settled."""
        problem, thresholds = (
            self.problem,
            {0, *(e.least for e in self.problem.catalogue.discounts)},
        )
        if len(self.totals) < len(problem.worth) and any(thresholds):
            return [self._replace(totals=(*self.totals, each)) for each in sorted(thresholds)]
        doubtful, missed = [], self.missed
        for tier in self.open:
            fewest, most = problem[tier._replace(name="volume")][:, self.variants]
            if _sum(np.maximum.reduceat(most, self.starts())) < tier.value:
                missed += (tier,)
            elif _sum(np.minimum.reduceat(fewest, self.starts())) < tier.value:
                doubtful.append(tier)
        case, tiers = self._replace(open=tuple(doubtful[1:]), missed=missed), tuple(doubtful[:1])
        if not tiers:
            return [case] if self.open else []
        return [case._replace(missed=missed + tiers), case._replace(reached=self.reached + tiers)]

    def starts(self) -> Integers:
        """Of each pair's variants."""
        pair_of = self.problem.pair_of[self.variants]
        return pair_of.searchsorted(np.arange(pair_of[-1] + 1))

    def paid(self) -> list[float]:
        """By phase, the present cost of one more unit of money in its order."""
        offered, totals = (
            self.problem.catalogue.discounts,
            chain(self.totals, [inf] * len(self.problem.worth)),
        )
        return [
            w * (1 - share_off(offered, t))
            for w, t in zip(self.problem.worth, totals, strict=False)
        ]

    def costs(self) -> Floats:
        """Of each of its variants."""
        problem, costs = self.problem, np.zeros(len(self.problem.pair_of))
        for phase, (worth, paid) in enumerate(zip(problem.worth, self.paid(), strict=True)):
            costs += problem[Amount("price", phase)][_LEAST] * paid
            costs += problem[Amount("power", phase)][_LEAST] * (
                worth * problem.catalogue.cost_per_milliwatt
            )
            for tier in (each for each in self.missed if each.phase == phase):
                costs += problem[tier][_LEAST] * paid
        return costs[self.variants]

    def within(self, ceiling: float) -> "Case | None":
        """Without the variants that cost too much even with each other pair's cheapest."""
        least = np.minimum.reduceat(costs := self.costs(), self.starts())
        if (room := ceiling - _sum(least)) < 0:
            return None
        is_within = costs - least[self.problem.pair_of[self.variants]] <= room
        return self._replace(variants=self.variants[is_within])

    def prices(self, phase: int) -> Floats:
        """What each of its variants adds to an order, before rounding and the order's discount."""
        own = Amount("price", phase), *(each for each in self.missed if each.phase == phase)
        return _sum(np.array([self.problem[each][_LEAST, self.variants] for each in own]))

    def floor(self) -> float:
        """No blend costs less whose orders reach their totals."""
        costs, floor = self.costs(), 0.0
        for phase, (total, paid) in enumerate(zip(self.totals, self.paid(), strict=False)):
            if total:
                costs, floor = costs - self.prices(phase) * paid, floor + total * MONEY_UNITS * paid
        return floor + float(_sum(np.minimum.reduceat(costs, self.starts())))

    def needs(self) -> Iterator[tuple[Floats, float]]:
        """What each of the problem's variants gives of something, and how much a blend needs."""
        problem = self.problem
        for tier in self.reached:
            yield problem[tier._replace(name="volume")][_MOST], tier.value
        for phase, total in enumerate(self.totals):
            own = [each for each in self.missed + self.open if each.phase == phase]
            spares = [each for each in problem.amounts if each[:2] == ("spares", phase)]
            prices = [problem[each][_MOST] for each in (Amount("price", phase), *own)]
            need = total * MONEY_UNITS * (1 - NOISE)
            # Rounding adds less than one spare of each part, and no more than in each pair alone.
            yield _sum(np.array(prices)), need - sum(each.value for each in spares)
            prices += (-problem[each][_MOST] % 1 * each.value for each in spares)
            yield _sum(np.array(prices)), need * bool(spares)
        if problem.most_milliwatts < inf:
            power = np.array(
                [problem[each][_LEAST] for each in problem.amounts if each.name == "power"]
            )
            yield -_sum(power), -problem.most_milliwatts - 1


class _Front(NamedTuple):
    """Some pairs give at most `gains[i]` for `costs[i]`. The last cost is that of any more."""

    gains: Floats
    costs: Floats

    def with_pair(self, gains: Floats, costs: Floats) -> "_Front":
        """Neighbours are merged into a better point than either, lest there be too many."""
        gains, costs = _unbeaten(gains, costs)
        gains, costs = _unbeaten(
            np.add.outer(gains, self.gains).ravel(), np.add.outer(costs, self.costs[:-1]).ravel()
        )
        starts = np.arange(0, len(gains), 1 + len(gains) // _MOST_POINTS)
        return _Front(np.maximum.reduceat(gains, starts), np.append(costs[starts], inf))


class Bounds:
    """Those of one case. Each variant is a column of `table`, and a blend's start is their sum.

    The rows are its cost, what it gives for each need, and the least and most of what is rounded.
    """

    def __init__(self, case: Case) -> None:
        problem, costs, starts, paid = case.problem, case.costs(), case.starts(), case.paid()
        self.variants = case.variants
        self.pairs = [*map(slice, starts.tolist(), [*starts[1:].tolist(), len(costs)])]
        needs = [(np.zeros_like(costs), 0.0)]
        for row, need in case.needs():
            if _sum(np.minimum.reduceat(gains := row[case.variants], starts)) < need:
                needs.append((gains, need))
        needs = needs[1:] or needs
        self._needs = [(need, self._fronts(gains, costs)) for gains, need in needs]
        rounded = {at: a for at, a in enumerate(problem.amounts) if a.name in ("units", "spares")}
        self._values = np.array([a.value * paid[a.phase] for a in rounded.values()])[:, None]
        least, most = problem.table[[*rounded]][..., case.variants].transpose(1, 0, 2)
        self.table = np.vstack((costs, *(gains for gains, _ in needs), least, most))
        spans = np.vstack(
            (np.minimum.reduceat(least, starts, 1), np.maximum.reduceat(most, starts, 1))
        )
        self._later = np.append(spans[:, :0:-1].cumsum(axis=1)[:, ::-1], spans[:, :1] * 0, axis=1)
        self.floor, self._least = case.floor(), least
        self._orders = [
            (
                total * MONEY_UNITS,
                case.prices(phase),
                np.array([a.value * (a.phase == phase) for a in rounded.values()])[:, None],
            )
            for phase, total in enumerate(case.totals)
            if total
        ]

    def fall_short(self, columns: Sequence[int]) -> NDArray[np.bool_]:
        """For each variant of the last pair, whether an order seems to miss its total."""
        last = self.pairs[-1]
        is_short = np.zeros(last.stop - last.start, bool)
        for total, prices, values in self._orders:
            rows = np.vstack((prices, self._least))
            own = rows[:, last] + _sum(rows[:, [0, *columns]].T)[:, None]
            own[1:] = (np.ceil(own[1:] - NOISE) - own[1:]) * values
            is_short |= _sum(own) < total * (1 - NOISE)
        return is_short

    @property
    def knapsacks(self) -> int:
        return len(self._needs) * len(self.pairs)

    def _fronts(self, gains: Floats, costs: Floats) -> list[_Front]:
        """For each pair, that of all the later ones."""
        fronts = [_Front(np.zeros(1), np.array([0, inf]))]
        for pair in self.pairs[:0:-1]:
            fronts.append(fronts[-1].with_pair(gains[pair], costs[pair]))
        return fronts[::-1]

    def of(self, pair: int, start: Floats) -> Floats:
        """For each variant of this pair, after a `start` that has all the earlier ones."""
        table = start + self.table[:, self.pairs[pair]]
        later = np.zeros(table.shape[1])
        for gains, (need, fronts) in zip(table[1:], self._needs, strict=False):
            later = np.maximum(
                later, fronts[pair].costs[fronts[pair].gains.searchsorted(need - gains)]
            )
        if len(self._values):
            spans = table[1 + len(self._needs) :] + self._later[:, pair, None]
            least, most = spans.reshape(2, len(self._values), -1)
            later += _sum(np.maximum(np.ceil(least - NOISE) - most, 0) * self._values)
        bounds: Floats = table[0] + later
        return bounds


def _unbeaten(gains: Floats, costs: Floats) -> tuple[Floats, Floats]:
    """Those for which no other gives as much for as little, in order."""
    order = np.lexsort((-gains, costs))
    best = np.maximum.accumulate(gains[order])
    order = order[np.append(True, best[1:] > best[:-1])]
    return gains[order], costs[order]


def _sum(rows: Floats) -> Floats:
    """In their order, so that every machine rounds alike."""
    total: Floats = rows.cumsum(axis=0)[-1]
    return total
