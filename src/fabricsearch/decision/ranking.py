"""Put wirings in the order in which a buyer should want them.

There is one order for all of a campaign's wirings, and a filter takes the first that passes. So a
filter that the pick passes never changes it, and a page can pick again without knowing these rules.
No wiring comes before one that is better on every count.
"""

import math
from collections.abc import Container, Iterable
from functools import cached_property
from itertools import compress
from operator import mul
from typing import NamedTuple

import numpy as np
from msgspec import structs

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import discounted_gpus
from fabricsearch.decision.downtime import Downtimes, downtime
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.point import Point
from fabricsearch.decision.proposed import needs_counts
from fabricsearch.search.front import Points, as_points, non_dominated
from fabricsearch.search.match import MATCH, Tolerance, matched
from fabricsearch.simulate.result import Result
from fabricsearch.simulate.survival import survives_dead_switch

USABLE_SLOWDOWN = 1.25
MATCHED_FOR_LESS = Tolerance(cost=-0.1)
GPUS_OVER_FABRIC = 10
LEAST_SPANS = 0.1, 0.1 / GPUS_OVER_FABRIC, 0.1
"""The narrowest ranges that are scaled to 1: shares of cost and of step time, and resilience."""

Place = tuple[float, ...]


class Counts(NamedTuple):
    """What a buyer gets from a wiring. Less is better in each."""

    cost: float
    useful_step_s: float
    """Its step time with its share of what failures lose."""
    fragility: float
    """Minus its resilience, or 0 if a switch can stop the job: it then stops however many go."""

    def beats(self, other: "Counts") -> bool:
        return self != other and all(a <= b for a, b in zip(self, other, strict=True))


class Scale:
    """Each count from 0, the best of some wirings, to 1, their worst.

    Cost and time are logarithmic, so that one outlier does not make the rest look equal.
    """

    def __init__(self, wirings: Iterable[Counts]) -> None:
        columns = zip(zip(*map(self._objectives, wirings), strict=True), LEAST_SPANS, strict=False)
        self._ranges = [(min(each), max(max(each) - min(each), least)) for each, least in columns]

    def place(self, counts: Counts) -> Place:
        pairs = zip(self._objectives(counts), self._ranges, strict=True)
        return tuple((value - best) / span for value, (best, span) in pairs)

    def score(self, counts: Counts, weights: Place = (1, 1, 1)) -> float:
        """The knee has the least."""
        return math.fsum(map(mul, weights, self.place(counts)))

    @staticmethod
    def _objectives(counts: Counts) -> Place:
        return math.log(counts.cost or 1e-9), math.log(counts.useful_step_s), counts.fragility


class Ranking:
    """Judges wirings by a campaign's GPU price and failure rates, or else by their knee.

    Time lost to failures and power are no objectives of a front, so a pick may be off it.
    """

    def __init__(
        self, campaign: Campaign, wirings: list[Point], downtimes: Downtimes | None = None
    ) -> None:
        """The wirings are all of one stage, and come cheapest first."""
        self.campaign, self.wirings, self.gpu_price = campaign, wirings, campaign.cluster.gpu_price
        self.gpus = discounted_gpus(campaign)
        """What their price is multiplied by."""
        self._counts: dict[str, Counts] = {}
        self._downtimes = downtimes or Downtimes(campaign)
        self._survives: dict[tuple[str, bool], bool] = {}
        self.whole = self
        """The one from whose wirings these were chosen."""
        self.uncapped: Ranking | None = None
        """In a capped copy's whole one, that of its campaign, which has the dearer wirings too."""

    def of(self, wirings: list[Point], campaign: Campaign | None = None) -> "Ranking":
        """For a few of its wirings, perhaps with other scores. The knee keeps its scale."""
        few = Ranking(campaign or self.campaign, wirings, None if campaign else self._downtimes)
        few.whole = self.whole if self.wirings else few
        return few

    def without(self, keys: Container[str]) -> "Ranking":
        """The other wirings keep their order."""
        rest = self.of([point for point in self.wirings if point.key not in keys])
        rest._counts = self._counts
        rest.order = [point for point in self.order if point.key not in keys]
        if self.gpu_price is None:
            rest.knee_order = rest.order
        return rest

    def at_costs(self, costs: dict[str, float]) -> "Ranking":
        """A new one, in which the wirings with these keys have other costs."""
        own = (structs.replace(p, cost=costs.get(p.key, p.cost)) for p in self.wirings)
        return Ranking(self.campaign, sorted(own, key=lambda point: point.cost), self._downtimes)

    def of_offer(self, offer: str) -> "Ranking":
        """For that offer's wirings alone. With no name it is this one."""
        if not offer:
            return self
        own = [point for point in self.wirings if point.result.design.offer in ("", offer)]
        return self.of(own, self.campaign.for_offer(offer))

    @cached_property
    def order(self) -> list[Point]:
        """All the wirings. The first is the one to recommend."""
        if self.gpu_price is None:
            return self.knee_order
        return self.by_training_cost(self.wirings, self.gpu_price)

    @cached_property
    def knee_order(self) -> list[Point]:
        """Serious wirings by their balance of the counts, and then the rest by their value.

        A serious one comes after the cheaper ones that it outdoes only within the error.
        """
        if not self.wirings:
            return []
        scale = Scale(map(self.whole.counts, self.whole._serious))
        keys = {point.key for point in self._serious}
        rest = (point for point in self.wirings if point.key not in keys)
        by_value = self.by_training_cost(self._serious, self.guessed_price)  # This breaks ties.
        left, order = sorted(by_value, key=lambda point: scale.score(self.counts(point))), []
        while left:
            order += (firsts := self.with_cheaper_ties(left[0], left))
            taken = {point.key for point in firsts}
            left = [point for point in left if point.key not in taken]
        return order + self.by_training_cost(rest, self.guessed_price)

    def with_cheaper_ties(self, point: Point, wirings: list[Point]) -> list[Point]:
        """The cheaper wirings that tie with `point`, cheapest first, and then `point`."""
        cheaper = (p for p in wirings if p.cost < point.cost)
        ties = [
            p for p in cheaper if not (self._trains_sooner(point, p) or self._is_safer(point, p))
        ]
        return [*sorted(ties, key=lambda tie: tie.cost), point]

    def passing(self, filters: Filters = UNFILTERED) -> list[Point]:
        """The wirings that the filters admit, best first."""
        return list(filter(filters.admits, self.order) if filters != UNFILTERED else self.order)

    @property
    def guessed_price(self) -> float:
        """The GPU price at which GPUs cost ten times the cheapest serious fabric."""
        return GPUS_OVER_FABRIC * self.whole._serious[0].cost / self.gpus

    def by_training_cost(self, wirings: Iterable[Point], gpu_price: float) -> list[Point]:
        """The wirings sorted by training cost, the least first."""
        return sorted(
            wirings,
            key=lambda p: (self.training_cost(p, gpu_price), self.counts(p), _bounded(p), p.key),
        )

    def counts(self, point: Point) -> Counts:
        if not (counts := self._counts.get(key := point.result.key)):
            useful_s = point.step_time_s * (1 + self._downtimes.of(point.result).lost)
            fragility = -point.resilience if self.job_survives(point) else 0
            counts = self._counts[key] = Counts(point.cost, useful_s, fragility)
        return counts

    def job_survives(self, point: Point) -> bool:
        """Whether a job carries on, whichever switch fails."""
        if (key := (point.result.design.offer, point.survives)) not in self._survives:
            self._survives[key] = survives_dead_switch(not point.survives, self.campaign_of(point))
        return self._survives[key]

    def campaign_of(self, point: Point) -> Campaign:
        """With the failures that the wiring's offer claims."""
        return self.campaign.failing_as(point.result.design.offer)

    def buys_more(self, point: Point, base: Point) -> bool:
        """Whether it is safer than another, or faster by a gain that failures do not take back."""
        is_faster = point.is_faster_than(base) and self._trains_sooner(point, base)
        return is_faster or self._is_safer(point, base, MATCH.resilience)

    def worthwhile(self, wirings: list[Point]) -> list[Point]:
        """The wirings that are non-dominated in cost, useful step and fragility."""
        return list(compress(wirings, non_dominated(self._table(wirings))))

    def serious(self, wirings: list[Point]) -> list[Point]:
        """The usable ones that survive any switch, if any does, and that are not overpriced."""
        kept = usable(self.worthwhile(wirings))
        kept = list(filter(self.job_survives, kept)) or kept
        overpriced = matched(self._table(kept), self._table(kept), MATCHED_FOR_LESS)
        return [p for p, over in zip(kept, overpriced, strict=True) if not (over and p.cost)]

    def contenders(self) -> list[Point]:
        """The wirings that can be the pick, under some filters and at some price."""
        table = contender_table(self.wirings, self.campaign)
        return list(compress(self.wirings, non_dominated(table)))

    def training_cost(self, point: Point, gpu_price: float) -> float:
        """What the whole cluster costs, times how long a useful step occupies it."""
        return (self.gpus * gpu_price + point.cost) * self.useful_step_s(point)

    def useful_step_s(self, point: Point) -> float:
        return self.counts(point).useful_step_s

    def least_useful_step_s(self, point: Point) -> float:
        """The same if its dead links did no harm."""
        return point.step_time_s * (1 + self._downtimes.least_lost(point.result))

    def winning_prices(self, wirings: list[Point]) -> dict[str, tuple[float, float]]:
        """The GPU prices between which each trains for less than the others, if there are any.

        Each one's training cost is a straight line in the price. This is their lower envelope.
        """
        step_s, gpus = self.useful_step_s, self.gpus
        ranges, price = {}, 0.0
        winner = min(wirings, key=lambda p: (p.cost * step_s(p), step_s(p)), default=None)
        while winner:
            crossings = [
                (
                    (p.cost * step_s(p) - winner.cost * step_s(winner))
                    / (gpus * (step_s(winner) - step_s(p))),
                    step_s(p),
                    index,
                )
                for index, p in enumerate(wirings)
                if step_s(p) < step_s(winner)
            ]
            until, _, index = min(crossings, default=(math.inf, 0, 0))
            ranges[winner.key] = price, max(price, until)
            price, winner = max(price, until), wirings[index] if crossings else None
        return ranges

    def _trains_sooner(self, point: Point, base: Point) -> bool:
        """Whether its useful step is shorter by more than the error."""
        return self.useful_step_s(point) < self.useful_step_s(base) * (1 - point.noise(base))

    def _is_safer(self, point: Point, base: Point, least: float = 0) -> bool:
        """Whether it is less fragile by more than the error, and by over `least`."""
        gain = self.counts(base).fragility - self.counts(point).fragility
        return gain > least and gain > point.resilience_noise(base)

    @cached_property
    def _serious(self) -> list[Point]:
        return self.serious(self.wirings)

    def _table(self, wirings: list[Point]) -> Points:
        return as_points(map(self.counts, wirings))


def contender_table(wirings: Iterable[Point], campaign: Campaign) -> Points:
    """A row each, of all that the order or a filter looks at. A dominated one is never first.

    A list that may lack its counts displaces no other wiring, since it may be no candidate.
    Nor does one offer's wiring displace another's.
    """
    wirings = list(wirings)
    rows = [(p.cost, useful_step_s(p, campaign), *_bounded(p), _doubt(p.result)) for p in wirings]
    table = np.array(rows, dtype=np.float64).reshape(-1, 7)
    if len(campaign.offers) < 2:
        return table
    names = [offer.name for offer in campaign.offers]
    offer = np.array([names.index(point.result.design.offer) for point in wirings])
    return np.column_stack((table, offer, -offer))


def _doubt(result: Result) -> int:
    """2 if it is no candidate, and 1 if it may be none."""
    return 2 if result.needs_second_class else needs_counts(result)


def useful_step_s(point: Point, campaign: Campaign) -> float:
    """Its step time with its share of what failures lose."""
    return point.step_time_s * (1 + downtime(point.result, campaign).lost)


def _bounded(point: Point) -> Place:
    """What filters bound besides cost. It breaks ties, so that a contender comes first."""
    return -point.resilience, point.step_time_s, point.watts or 0, point.order_cost


def usable(wirings: list[Point], also: Iterable[Point] = ()) -> list[Point]:
    """Those that are not much slower than the fastest, or no slower than one of `also`."""
    fastest_s = min((point.step_time_s for point in wirings), default=0)
    most_s = max([fastest_s * USABLE_SLOWDOWN, *(point.step_time_s for point in also)])
    return [point for point in wirings if point.step_time_s <= most_s]


def unbeaten(wirings: list[Point]) -> list[Point]:
    """The non-dominated wirings, in the same order."""
    scores = as_points((point.cost, point.step_time_s, -point.resilience) for point in wirings)
    return list(compress(wirings, non_dominated(scores)))
