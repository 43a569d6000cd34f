"""The search for a placed wiring's order in one protocol, and for the floor under it.

The pooled answer is rounded to a draft, whose switches are mended until their cages suffice. That
order is the start, and the fallback. If the exact programme is small enough, it then looks for a
cheaper one, and raises the floor.
"""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain, product
from math import inf
from operator import le
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.laying.bundles import bundled
from fabricsearch.fabric.laying.connectors import connected
from fabricsearch.fabric.laying.draft import Runs, draft_of
from fabricsearch.fabric.laying.housing import house
from fabricsearch.fabric.laying.mending import Mender
from fabricsearch.fabric.laying.outfit import Outfitter
from fabricsearch.fabric.laying.writing import written
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, to_units
from fabricsearch.fabric.pricing.demand import Demand, Models, demand_of, fitting_models, kinds_of
from fabricsearch.fabric.pricing.ledger import Budget
from fabricsearch.fabric.pricing.programme import Values, total_of
from fabricsearch.fabric.pricing.statement import Statement
from fabricsearch.fabric.pricing.terms import CENT, amounts_of_order
from fabricsearch.fabric.pricing.ways import Medium, Way, Ways
from fabricsearch.fabric.siting import Sited, Sizes
from fabricsearch.fabric.tender import budget_of

ROUNDING = 10 * CENT
"""Discounts and deferrals are rounded to cents, so an order this near its floor is the cheapest."""
_NEAR_ENOUGH = 0.005
"""Drafts are tried until one is within this share of the floor."""
_MOST_TRUNKS, _MOST_VARIABLES, _WORK = 1000, 2000, 400_000
"""Of the exact programme. It gets twice these, three times if the gap is wide, and six times if
there is no order yet."""
_FEW_VARIABLES = 1500
_FEW_LINKS = 4096
"""With more, an order that is near enough is not improved on."""
_MOST_FINE_CELLS = 4000
_MOST_COOLINGS = 4


class Found(NamedTuple):
    """The least is the best: it starts with how far the order is past each limit."""

    milliwatts_over: int
    cost_over: int
    cost: int
    order: Order


class Search:
    """For one protocol. No order of its own that keeps the limits costs less than its `floor`."""

    def __init__(
        self,
        sited: Sited,
        runs: Runs,
        catalogue: Catalogue,
        campaign: Campaign,
    ) -> None:
        deal = sited.deal
        self._deal, self._runs, self._catalogue, self._campaign = deal, runs, catalogue, campaign
        self._sited, self._models = sited, fitting_models(deal.wanted, catalogue)
        moves = [each.moved_cables for each in deal.rollout.orders] if deal.rollout else [0]
        per_move, worth = (
            to_units(campaign.growth.price_per_move, MONEY_UNITS),
            deal.wanted.timed().worth,
        )
        self._for_moves = per_move * float(sum(n * w for n, w in zip(moves, worth, strict=True)))
        self._limits = budget_of(campaign.limits)
        self._budget = budget_of(campaign.limits, per_move * sum(moves))
        if not deal.rollout:  # The cheapest order is also the nearest to a limit on cost.
            self._budget = self._budget._replace(cost=None)
        self._pooled = demand_of(deal.wanted, catalogue, self._models, "pooled")
        self._best: Found | None = None
        self._answer = self._in_shares(self._budget)
        self.floor, self._is_tight = self._cost_of(self._answer), False

    def _cost_of(self, answer: tuple[Statement, Values] | None) -> float:
        if not answer:
            return inf
        paid = zip(answer[0].ledger.paid, answer[0].demand.worth, strict=True)
        return self._in_units(sum(float(total_of(t, answer[1])) * float(w) for t, w in paid))

    def _tighten(self) -> None:
        """Raise the floor by the cages that switches must leave partly used."""
        fine, self._is_tight = (
            demand_of(self._deal.wanted, self._catalogue, self._models, "fine"),
            True,
        )
        if len(fine.cells) + len(fine.hosts) <= _MOST_FINE_CELLS:
            self.floor = max(self.floor, self._cost_of(self._in_shares(self._budget, demand=fine)))

    def improve(self, best: Found | None) -> Found | None:
        """The better of that and its own."""
        self._best = best
        for statement, values in self._starts():
            self._realise(statement, values, _NEAR_ENOUGH)
        if not self._answer:
            return self._best
        if not self._is_within(_NEAR_ENOUGH):
            self._solve_exactly(partial(_is_among, _ways_in_use(*self._answer)))
        if not self._is_within(0 if len(self._runs.gbps) <= _FEW_LINKS else _NEAR_ENOUGH):
            self.floor = max(self.floor, self._solve_exactly())
        if not self._is_within(_NEAR_ENOUGH) and self._has_shuffles():
            self._solve_exactly(_is_no_shuffle)
        return self._best

    def _starts(self) -> Iterator[tuple[Statement, Values]]:
        """The pooled answer, and while that is not near enough, cooler or simpler ones."""
        budget, answer = self._budget, self._answer
        for _ in range(_MOST_COOLINGS):
            if not answer or self._is_within(_NEAR_ENOUGH):
                break
            yield answer
            if not (self._best and self._best.milliwatts_over and budget.milliwatts):
                break
            budget = budget._replace(
                milliwatts=budget.milliwatts - self._best.milliwatts_over * 5 // 4
            )
            answer = self._in_shares(budget)
        if not self._is_within(_NEAR_ENOUGH):
            yield from self._within_room()
        if self._has_shuffles() and not self._is_within(_NEAR_ENOUGH):
            yield from filter(None, [self._in_shares(self._budget, _is_no_shuffle)])
        barred = set[Medium]()
        for medium in self._media():
            if not self._best and (
                answer := self._in_shares(Budget(), partial(_avoids, {*barred, medium}))
            ):
                barred.add(medium)
                yield answer
        if not self._best and any(self._budget):
            yield from filter(None, [self._in_shares(Budget())])

    def _within_room(self) -> Iterator[tuple[Statement, Values]]:
        """The pooled programme sees no racks. These parts fit them, as it was placed for those."""
        (_, wanted, *_), offered, room, _ = self._sited
        for own in (
            each for each in offered.protocols if each.protocol == self._catalogue.protocol
        ):
            if room is not None:
                models, size = fitting_models(wanted, own), own.derived(Sizes).of
                kinds, table = kinds_of(models.of, *room)
                choices = [
                    [
                        m
                        for m in models.choices[at]
                        if all(map(le, size(m.name, wanted.switches.ports[at]), most))
                    ]
                    for at, *most in table
                ]
                statement = Statement(
                    demand_of(wanted, own, Models(kinds.of, choices), "pooled"), own, False
                )
                statement.ledger.close(self._budget, len(models.of))
                if values := statement.programme.in_shares():
                    yield statement, values

    def _media(self) -> list[Medium]:
        """From the shortest reach up. With one left at each speed, no cage is wasted."""
        ways, reach = self._catalogue.derived(Ways), dict[Medium, int]()
        for switches in self._pooled.switches:
            for model, (gbps, _) in product(switches.models, switches.ports):
                for plug in ways.in_switch(model.name, gbps):
                    reach[plug.medium] = max(plug.reach, reach.get(plug.medium, 0))
        return sorted(reach, key=lambda medium: (reach[medium], medium))

    def _has_shuffles(self) -> bool:
        return any(min(fibre.ends) > 1 for _, fibre in self._catalogue.fibres)

    def _in_shares(
        self,
        budget: Budget,
        allows: Callable[[Way], bool] | None = None,
        demand: Demand | None = None,
    ) -> tuple[Statement, Values] | None:
        statement = Statement(demand or self._pooled, self._catalogue, False, allows)
        statement.ledger.close(budget, len(self._models.of))
        values = statement.programme.in_shares()
        return (statement, values) if values else None

    def _solve_exactly(self, allows: Callable[[Way], bool] | None = None) -> float:
        """Returns the floor that it proves."""
        wanted, ceiling = self._deal.wanted, self._ceiling()
        scale = 2 if self._is_within(_NEAR_ENOUGH) else 3 if ceiling < inf else 6
        if len(wanted.plan.steps) > _MOST_TRUNKS * scale:
            return 0
        demand = demand_of(wanted, self._catalogue, self._models, "exact")
        statement = Statement(demand, self._catalogue, True, allows)
        programme = statement.programme
        if len(programme.cost) > _MOST_VARIABLES * scale:
            return 0
        house(programme, self._catalogue, self._deal, statement.switches, demand.class_of)
        statement.ledger.close(self._budget, len(demand.switches), breaks_ties=False)
        below = (ceiling - self._for_moves - ROUNDING / 2) / MONEY_UNITS
        values, floor = programme.in_whole(
            _WORK * scale, below=below, is_hard=len(programme.cost) > _FEW_VARIABLES
        )
        floor = self._in_units(floor)
        if values:
            self._realise(statement, values, 0, floor)
        return floor

    def _realise(self, statement: Statement, values: Values, gap: float, floor: float = 0) -> None:
        """Try each way to round and bundle an answer, until an order is within the gap."""
        deal, runs, catalogue, tried = self._deal, self._runs, self._catalogue, set()
        for is_spread, takes_cables in (False, False), (False, True), (True, False), (True, True):
            if self._is_within(gap, floor):
                return
            draft = draft_of(statement, values, runs, catalogue, is_spread)
            bundles = bundled(draft, runs, deal.wanted.compact.tier, takes_cables)
            if (key := (draft.way.tobytes(), bundles.bundle.tobytes())) in tried:
                continue
            tried.add(key)
            Mender(draft, runs, bundles, catalogue).mend()
            laid = connected(draft, runs, bundles, catalogue)
            outfitter = Outfitter(deal, catalogue, draft, runs, laid)
            for budget in dict.fromkeys([self._budget, Budget()]):
                if outfit := outfitter.outfit(self._models, budget):
                    self._keep(written(draft, runs, laid, outfit, deal, catalogue, self._campaign))
                    break
            if not (self._is_tight or self._is_within(_NEAR_ENOUGH, floor)):
                self._tighten()

    def _keep(self, order: Order) -> None:
        items = [item for own in order.items for item in own if item.kind != "deferral"]
        amounts = zip(amounts_of_order(items, self._catalogue), self._limits, strict=True)
        cost, milliwatts = (0 if most is None else max(0, own - most) for own, most in amounts)
        if not self._best or (milliwatts, cost, order.cost) < self._best[:3]:
            self._best = Found(milliwatts, cost, order.cost, order)

    def _ceiling(self) -> float:
        """What an order must cost less than to be better."""
        best = self._best
        is_kept = best and not (best.milliwatts_over or (best.cost_over and self._deal.rollout))
        return best.cost if best and is_kept else inf

    def _is_within(self, gap: float, floor: float = 0) -> bool:
        return inf > self._ceiling() <= max(floor, self.floor) * (1 + gap) + ROUNDING

    def _in_units(self, parts: float) -> float:
        """A programme's cost, with that of the moves."""
        return parts * MONEY_UNITS + self._for_moves


def _ways_in_use(statement: Statement, values: Values) -> set[tuple[object, ...]]:
    of_hosts = (c for fills in statement.fills.values() for fill in fills for c in fill.connectors)
    shares = chain(*statement.links, *of_hosts)
    return {(way.medium, way.line.part, way.legs) for way, t in shares if total_of(t, values)}


def _is_among(ways: set[tuple[object, ...]], way: Way) -> bool:
    return (way.medium, way.line.part, way.legs) in ways


def _avoids(media: set[Medium], way: Way) -> bool:
    return way.medium not in media


def _is_no_shuffle(way: Way) -> bool:
    return not way.is_shuffle
