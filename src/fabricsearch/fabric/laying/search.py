"""The search for a placed wiring's order in one protocol, and for the floor under it.

The pooled answer is rounded to a draft, whose switches are mended until their cages suffice. That
order is the start, and the fallback. If the exact programme is small enough, it then looks for a
cheaper one, and raises the floor.
"""

from collections.abc import Iterator
from functools import partial
from itertools import product
from math import inf
from typing import NamedTuple, get_args

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.laying.answers import Allows, Answer, Programmes, only
from fabricsearch.fabric.laying.bundles import Mixing, bundled, is_bundled
from fabricsearch.fabric.laying.connectors import connected
from fabricsearch.fabric.laying.draft import Runs, draft_of
from fabricsearch.fabric.laying.mending import Mender
from fabricsearch.fabric.laying.outfit import Outfitter
from fabricsearch.fabric.laying.writing import written
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, to_units
from fabricsearch.fabric.pricing.ledger import Budget
from fabricsearch.fabric.pricing.terms import CENT, amounts_of_order
from fabricsearch.fabric.pricing.ways import Medium, Way, Ways
from fabricsearch.fabric.siting import Sited
from fabricsearch.fabric.tender import budget_of

ROUNDING = 10 * CENT
"""Discounts and deferrals are rounded to cents, so an order this near its floor is the cheapest."""
_NEAR_ENOUGH = 0.005
"""Drafts are tried until one is within this share of the floor."""
_FAR_OFF = 0.03
"""Past this, whole media are left out too. A rough order may stop here."""
_MOST_VARIABLES, _WORK = 2000, 400_000
"""Of the exact programme. It gets twice these, or three times if the gap is wide."""
_FEW_VARIABLES = 3200
"""With more, the solver seldom finds an answer, but may still raise the floor."""
_FEW_LINKS = 4096
"""With more, an order that is near enough is not improved on."""
_MOST_COOLINGS = 4
_TRIES = 2_000_000
"""For the mending of all drafts. Each may take half of those that are left."""


class Found(NamedTuple):
    """The least is the best: it starts with how far the order is past each limit."""

    milliwatts_over: int
    cost_over: int
    cost: int
    order: Order


class Search:
    """For one protocol. No order of its own that keeps the limits costs less than its `floor`."""

    def __init__(
        self, sited: Sited, runs: Runs, catalogue: Catalogue, campaign: Campaign, is_rough: bool
    ) -> None:
        self._near = _FAR_OFF if is_rough else _NEAR_ENOUGH
        self._seeks_proof = not is_rough and len(runs.gbps) <= _FEW_LINKS
        self._deal = deal = sited.deal
        self._runs, self._catalogue, self._campaign = runs, catalogue, campaign
        moves = [each.moved_cables for each in deal.rollout.orders] if deal.rollout else [0]
        per_move = to_units(campaign.growth.price_per_move, MONEY_UNITS)
        worth = deal.wanted.timed().worth
        self._for_moves = per_move * float(sum(n * w for n, w in zip(moves, worth, strict=True)))
        self._limits = budget_of(campaign.limits)
        self._budget = budget_of(campaign.limits, per_move * sum(moves))
        if not deal.rollout:  # The cheapest order is also the nearest to a limit on cost.
            self._budget = self._budget._replace(cost=None)
        self._programmes, self._is_tight = Programmes(sited, catalogue), False
        self._has_shuffles = catalogue.derived(Ways).has_shuffles
        self._best: Found | None = None
        self._tries = _TRIES
        self._tried, self._floors = set[object](), dict[int, float]()
        self._ways = set[tuple[object, ...]]()
        """Those that any answer so far has used."""
        self._pooled = self._programmes.in_shares(self._budget)
        self.floor = self._in_units(self._pooled.cost()) if self._pooled else inf

    def improve(self, best: Found | None) -> Found | None:
        """The better of that and its own."""
        self._best = best
        for start in self._starts():
            if start:
                self._realise(start, self._near)
            if self._is_within(self._near):
                break
        if not self._pooled:
            return self._best
        if not self._is_within(self._near):
            self._solve_exactly(lambda way: _sort_of(way) in self._ways)
        if not self._is_within(0 if self._seeks_proof else self._near):
            self.floor = max(self.floor, self._solve_exactly())
        if not self._is_within(self._near) and self._has_shuffles:
            self._solve_exactly(_is_no_shuffle)
        return self._best

    def _starts(self) -> Iterator[Answer | None]:
        """Answers in shares, from the likeliest to give a good order to the surest to give one."""
        in_shares, budget = self._programmes.in_shares, self._budget
        if self._pooled:
            yield self._pooled
            yield from self._cooler()
            yield self._programmes.within_room(budget)
            yield from self._simpler()
            for allows in [None, _is_no_shuffle][: 1 + self._has_shuffles]:
                yield from self._with_whole_models(allows)
        yield from self._with_fewer_media()
        if not self._best and budget != Budget():
            yield in_shares(Budget())

    def _simpler(self) -> Iterator[Answer]:
        """With each model wherever it has the ports, and with no connector of a switch shared."""
        for allows, models in product((None, _is_unshared), self._programmes.each_model()):
            if self._is_within(_FAR_OFF):
                return
            answer = self._programmes.in_shares(self._budget, "pooled", allows, models)
            if answer and self._may_win(answer):
                yield answer

    def _may_win(self, answer: Answer) -> bool:
        return self._in_units(answer.cost()) * (1 + self._near) < self._ceiling()

    def _with_fewer_media(self) -> Iterator[Answer]:
        """Without each in turn, and then without ever more. One to a speed wastes no cage."""
        media = self._programmes.media()
        in_use = {way.medium for way in self._pooled.ways()} if self._pooled else set()
        barred = set[Medium]()
        for at, medium in enumerate([*(each for each in media if each in in_use), *media]):
            if self._is_within(_FAR_OFF):
                return
            allows = partial(_avoids, {*barred, medium})
            if answer := self._programmes.in_shares(
                self._budget if self._best else Budget(), allows=allows
            ):
                barred |= {medium} if at >= len(in_use) else set()
                if self._may_win(answer):
                    yield answer

    def _cooler(self) -> Iterator[Answer | None]:
        """Whole parts draw more than shares, so each has a limit that is lower by what was over."""
        budget = self._budget
        for _ in range(_MOST_COOLINGS):
            if self._best and (over := self._best.milliwatts_over) and budget.milliwatts:
                budget = budget._replace(milliwatts=budget.milliwatts - over * 5 // 4)
                yield self._programmes.in_shares(budget)

    def _with_whole_models(self, allows: Allows | None) -> Iterator[Answer | None]:
        """A class of several models may lend cages, so each switch is given one, and links follow.

        If the wiring is small enough, each switch is also stated alone.
        """
        in_shares, budget, price = self._programmes.in_shares, self._budget, self._deal.price
        if allows:
            yield in_shares(budget, allows=allows)
        alone = in_shares(budget, "exact", allows)
        if alone and not allows:
            self.floor = max(self.floor, self._in_units(alone.cost()))
        yield alone
        choices = [alone.likeliest_models()] if alone else []
        if price.catalogue.protocol == self._catalogue.protocol:
            choices.append([price.models[each] for each in price.model_of.tolist()])
        for models in dict.fromkeys(map(tuple, choices)):
            yield in_shares(budget, "exact" if alone else "pooled", allows, only([*models]))

    def _tighten(self) -> None:
        """Raise the floor by the cages that switches must leave partly used."""
        if fine := self._programmes.in_shares(self._budget, "fine"):
            self.floor = max(self.floor, self._in_units(fine.cost()))
        self._is_tight = True

    def _solve_exactly(self, allows: Allows | None = None) -> float:
        """Returns the floor that it proves."""
        ceiling = self._ceiling()
        scale = 2 if self._is_within(self._near) else 3
        statement = self._programmes.stated(self._budget, "exact", allows, None, is_whole=True)
        if not statement or (size := len(statement.programme.cost)) > _MOST_VARIABLES * scale:
            return 0
        below = (ceiling - self._for_moves - ROUNDING / 2) / MONEY_UNITS
        if (is_hard := size > _FEW_VARIABLES) and allows and ceiling < inf:
            return 0
        if size in self._floors:  # It has left nothing out, or nothing more than before.
            return self._floors[size]
        values, floor = statement.programme.in_whole(_WORK * scale, below=below, is_hard=is_hard)
        self._floors[size] = self._in_units(floor)
        if values:
            self._realise(Answer(statement, values), 0, self._floors[size])
        return self._floors[size]

    def _realise(self, answer: Answer, gap: float, floor: float = 0) -> None:
        """Try each way to round and bundle an answer, until an order is within the gap."""
        deal, runs, catalogue, tried = self._deal, self._runs, self._catalogue, self._tried
        self._ways.update(map(_sort_of, answer.ways()))
        # In a large wiring, a few links that are left out of bundles mostly break their pattern.
        mixings = get_args(Mixing) if len(runs.gbps) <= _FEW_LINKS else get_args(Mixing)[:0:-1]
        for is_spread, mixing in product((False, True), mixings):
            if self._is_within(gap, floor):
                return
            draft = draft_of(*answer, runs, catalogue, is_spread)
            ways = (
                *draft.ways,
                draft.way.tobytes(),
                any(map(is_bundled, draft.ways)) and mixing,
            )
            if (key := (*ways, *draft.cards, *map(tuple, draft.models))) in tried:
                continue
            tried.add(key)
            bundles = bundled(draft, runs, deal.wanted.compact.tier, mixing)
            self._tries -= Mender(draft, runs, bundles, catalogue).mend(self._tries // 2)
            laid = connected(draft, runs, bundles, catalogue)
            outfitter = Outfitter(deal, catalogue, draft, runs, laid)
            for budget in dict.fromkeys([self._budget, Budget()]):
                if outfit := outfitter.outfit(self._programmes.models, budget):
                    self._keep(written(draft, runs, laid, outfit, deal, catalogue, self._campaign))
                    break
            if not (self._is_tight or self._is_within(self._near, floor)):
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


def _sort_of(way: Way) -> tuple[object, ...]:
    return way.medium, way.line.part, way.legs


def _avoids(media: set[Medium], way: Way) -> bool:
    return way.medium not in media


def _is_unshared(way: Way) -> bool:
    return way.widths[1] == 1


def _is_no_shuffle(way: Way) -> bool:
    return not way.is_shuffle
