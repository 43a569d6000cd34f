"""The search for a placed wiring's order in one protocol, and for the floor under it.

The pooled answer is rounded to a draft, whose switches are mended until their cages suffice. That
order is the start, and the fallback. If the exact programme is small enough, it then looks for a
cheaper one, and raises the floor. Only an infinite floor proves that there is no order.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial
from itertools import product
from math import inf
from typing import NamedTuple, get_args

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.laying.answers import Allows, Answer, Effort, Programmes, only
from fabricsearch.fabric.laying.bundles import Bundles, Mixing, bundled, is_bundled, slimmed
from fabricsearch.fabric.laying.connectors import connected
from fabricsearch.fabric.laying.draft import Draft, Runs, Style, draft_of
from fabricsearch.fabric.laying.mending import Mender, with_splitters
from fabricsearch.fabric.laying.outfit import Outfitter
from fabricsearch.fabric.laying.plain import plain_draft
from fabricsearch.fabric.laying.writing import written
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, PartKey, to_units
from fabricsearch.fabric.pricing.ledger import LEAST, Budget
from fabricsearch.fabric.pricing.plain import plain_price
from fabricsearch.fabric.pricing.price import Price
from fabricsearch.fabric.pricing.statement import Statement
from fabricsearch.fabric.pricing.terms import CENT, amounts_of_order
from fabricsearch.fabric.pricing.ways import Medium, Way, Ways
from fabricsearch.fabric.siting import Sited
from fabricsearch.fabric.tender import Deal, budget_of

ROUNDING = 10 * CENT
"""Discounts and deferrals are rounded to cents, so an order this near its floor is the cheapest."""
_NEAR_ENOUGH = 0.005
"""Drafts are tried until one is within this share of the floor."""
_NEAR_IF_PLAIN = 0.015
"""This near a large wiring's plain price, the solver seldom does more than raise the floor."""
FAR_OFF = 0.03
"""Past this, whole media are left out too. A rough order may stop here."""
_MOST_VARIABLES, _WORK = 2000, 400_000
"""Of the exact programme. It gets twice these, or three times if the gap is wide."""
_FEW_VARIABLES = 3200
"""With more, the solver seldom finds an answer, but may still raise the floor."""
_FEW_LINKS = 4096
"""With more, an order that is near enough is not improved on."""
_MOST_CHOICES = 4000
"""If hosts have more, even the pooled programme can take minutes. A plain quote does without it."""
_WORK_OF_A_PROOF, _MOST_SINGLED_OUT = 1_200_000, 3
_MOST_COOLINGS = 4
_OVERSHOOTS = 0.0005, 0.002, 0.005, 0.015
_TRIES = 2_000_000
"""For the mending of all drafts. Each may take half of those that are left."""
_SPLIT_TRIES, _SPLIT_TRIES_A_LINK = 4_000_000, 200
"""The same for mending with splitters, which takes nothing from the effort of other starts."""
_DARK_LANES_A_CAGE = 4
"""A splitter moves a dark lane to another switch, so that is tried only if there is room."""
_EFFORT, _RESERVE = 20_000, 13_000
"""Once its effort is spent, a search that has an order ends. The reserve is for one far off."""
_MS_A_LINK, _MS_A_TRY, _MS_A_STEP, _MS_AN_OUTFIT = 0.01, 0.01, 0.006, 20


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
        self._near = FAR_OFF if is_rough else _NEAR_ENOUGH
        self._seeks_proof = not is_rough and len(runs.gbps) <= _FEW_LINKS
        self._deal = deal = sited.deal
        self._runs, self._catalogue, self._campaign = runs, catalogue, campaign
        moves = [each.moved_cables for each in deal.rollout.orders] if deal.rollout else [0]
        per_move = to_units(campaign.growth.price_per_move, MONEY_UNITS)
        worth = deal.wanted.timed().worth
        self._for_moves = per_move * float(sum(n * w for n, w in zip(moves, worth, strict=True)))
        self._limits = budget_of(campaign.limits)
        self._budget = allowed = budget_of(campaign.limits, per_move * sum(moves))
        self._most_cost = inf
        """No order whose present cost is higher keeps the limits."""
        if not deal.rollout:  # The cheapest order is also the nearest to a limit on cost.
            self._budget = self._budget._replace(cost=None)
            if not catalogue.has_running_costs:
                self._budget = self._budget._replace(order=None)
            pairs = zip(allowed, self._budget, strict=True)
            self._most_cost = min(
                (n for n, kept in pairs if n is not None and kept is None), default=inf
            )
        self._leanest = self._budget
        """For when the limit on the order is not kept, so that a refusal gives the least."""
        if self._budget.order is not None:
            self._leanest = self._budget._replace(cost=None, order=LEAST)
        self._effort = Effort(_EFFORT)
        self._programmes, self._is_tight = Programmes(sited, catalogue, self._effort), False
        self._has_shuffles = catalogue.derived(Ways).has_shuffles
        self._best: Found | None = None
        self._is_impossible = False
        """Whether it is proved that there is no order at all, so that none need be sought."""
        self._tries = _TRIES
        self._split_tries = min(_SPLIT_TRIES, _SPLIT_TRIES_A_LINK * len(runs.gbps))
        self._full = set[int]()
        """The switches that bundles favour, once it is clear that no order is found otherwise."""
        self._singled_out = set[int]()
        """The kinds of switch of which one has been stated alone, in search of a proof."""
        self._tried, self._solved = set[object](), set[tuple[int, bool]]()
        self._parts = set[PartKey]()
        """Those that any answer so far has used."""
        self._plain = _plain_price(deal, catalogue)
        if self._plain:
            self.floor = self._present_cost(self._plain)
        else:
            self.floor = self._in_units(self._pooled.cost()) if self._pooled else inf

    @cached_property
    def _pooled(self) -> Answer | None:
        return self._programmes.in_shares(self._budget)

    @property
    def is_hopeless(self) -> bool:
        """Whether it is proved that no order of its own keeps the limits."""
        return self.floor == inf or self.floor > self._most_cost + ROUNDING

    def improve(self, best: Found | None) -> Found | None:
        """The better of that and its own."""
        self._best = best
        if self._plain:
            self._lay_plainly(self._plain)
            if self._is_done(0 if self._seeks_proof else max(self._near, _NEAR_IF_PLAIN)) or (
                self._ceiling() < inf and self._programmes.choices_of_hosts() > _MOST_CHOICES
            ):
                return self._best
            self.floor = max(
                self.floor, self._in_units(self._pooled.cost()) if self._pooled else inf
            )
        for start in self._starts():
            if start:
                self._realise(start, self._near)
            if self._is_done(self._near):
                break
        if self._pooled:
            self._solve_exactly()
            self._decide()
        return self._best

    def _decide(self) -> None:
        """While no order keeps the limits, look for any that does, or a proof that none can."""
        for allows in [None, _is_no_shuffle][: 1 + self._has_shuffles]:
            if self.is_hopeless or self._ceiling() < inf:
                return
            if statement := self._programmes.stated(self._budget, "exact", allows, None, True):
                values, floor, _ = statement.programme.any_in_whole(_WORK_OF_A_PROOF)
                if values:
                    self._effort.left, self._tries = _EFFORT, _TRIES
                    self._realise(Answer(statement, values), 0)
                elif floor == inf and not allows:
                    self.floor = inf

    def _single_out(self, short: list[int]) -> bool:
        """Return whether it is proved that one of these lacks cages, whatever the others take.

        It is stated alone and in whole numbers. All others stay pooled, so that takes little.
        """
        for switch, kind in zip(
            short, self._deal.wanted.switches.kind[short].tolist(), strict=True
        ):
            if kind in self._singled_out or len(self._singled_out) == _MOST_SINGLED_OUT:
                continue
            self._singled_out.add(kind)
            alone = self._programmes.with_alone(switch)
            statement = self._programmes.stated(Budget(), "pooled", None, alone, True)
            is_small = statement and len(statement.programme.cost) <= _FEW_VARIABLES
            if statement and is_small and statement.programme.any_in_whole(_WORK).floor == inf:
                return True
        return False

    def _lay_plainly(self, price: Price) -> None:
        """With all the cables. If that is far off, without ever more of the shortest."""
        wanted, catalogue = self._deal.wanted, self._catalogue
        self._lay(plain_draft(wanted, self._runs, catalogue), "none")
        for medium in self._programmes.media():
            if (key := ("cable", medium.name)) in price.link_parts and not self._is_within(FAR_OFF):
                if not (
                    own := _plain_price(self._deal, less := catalogue.without(frozenset([key])))
                ):
                    continue
                if self._present_cost(own) * (1 + self._near) >= self._ceiling():
                    return
                self._lay(plain_draft(wanted, self._runs, catalogue := less), "none")

    def _starts(self) -> Iterator[Answer | None]:
        """Answers in shares, from the likeliest to give a good order to the surest to give one."""
        in_shares, budget = self._programmes.in_shares, self._budget
        if self._pooled:
            yield self._pooled
            yield from self._cooler()
            yield from self._cheaper()
            yield self._programmes.within_room(budget)
            yield from self._past_thresholds()
            yield from self._unshared()
            yield from self._simpler()
            if self._has_shuffles:
                yield in_shares(budget, allows=_is_no_shuffle)
        yield from self._with_fewer_media()
        if self._pooled:
            yield from self._with_whole_models(self._with(self._parts), None)
            self._solve_exactly(is_brief=True)
            yield None
            for allows in [None, _is_no_shuffle][: 1 + self._has_shuffles]:
                yield from self._with_whole_models(self._programmes, allows)
        if not self._best and self._has_shuffles:
            yield from self._for_full_switches()
        if not self._best and budget != Budget():
            yield in_shares(Budget())

    def _for_full_switches(self) -> Iterator[Answer | None]:
        """With each shape of shuffle alone, and with legs shared where cages are too few."""
        wanted, cages, (of, choices) = (
            self._deal.wanted,
            self._catalogue.cages,
            self._programmes.models,
        )
        links = np.take(
            [sum(n for _, n in own) for own in wanted.switches.ports], wanted.switches.kind
        )
        most = np.take([max(cages[model.name].number for model in own) for own in choices], of)
        self._full, self._tried = {*np.flatnonzero(links > most).tolist()}, set()
        shapes = {(min(f.ends), max(f.ends)) for _, f in self._catalogue.fibres if min(f.ends) > 1}
        for shape in sorted(shapes, key=lambda ends: (ends[0] / ends[1], ends)):
            if not self._best:
                yield self._programmes.in_shares(self._budget, allows=partial(_has_only, shape))

    def _past_thresholds(self) -> Iterator[Answer]:
        """Shares may reach a discount exactly, and their whole parts then fall short of it.

        Making that up with switches or modules is dear, so these answers pass it by ever more.
        """
        assert self._pooled
        for share in _OVERSHOOTS if self._pooled.sits_on(self._catalogue.discounts) else ():
            answer = self._programmes.with_higher_thresholds(share).in_shares(self._budget)
            if not (answer and self._in_units(answer.cost()) < self._ceiling()):
                return
            yield answer

    def _unshared(self) -> Iterator[Answer]:
        """With no connector of a switch shared, since bundles seldom fill all that shares do."""
        assert self._pooled
        if not all(map(_is_unshared, self._pooled.ways())):
            answer = self._programmes.in_shares(self._budget, allows=_is_unshared)
            if answer and self._may_win(answer):
                yield answer

    def _simpler(self) -> Iterator[Answer]:
        """With each model wherever it has the ports, and with no connector of a switch shared."""
        for allows, models in product((None, _is_unshared), self._programmes.each_model()):
            if self._is_within(FAR_OFF):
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
            if self._is_within(FAR_OFF):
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

    def _cheaper(self) -> Iterator[Answer | None]:
        """The same for a limit on the order, and at last the answer with the smallest."""
        if (most := self._budget.order) is None:
            return
        for _ in range(_MOST_COOLINGS):
            if self._best and (over := self._best.cost_over):
                most = max(0, most - over * 5 // 4)
                yield self._programmes.in_shares(self._budget._replace(order=most))
        if self._best and self._best.cost_over:
            yield self._programmes.in_shares(self._leanest)

    def _with_whole_models(self, own: Programmes, allows: Allows | None) -> Iterator[Answer | None]:
        """A class of several models may lend cages, so each switch is given one, and links follow.

        If the wiring is small enough, each switch is also stated alone.
        """
        in_shares, budget, price = own.in_shares, self._budget, self._deal.price
        is_whole_quote = own is self._programmes
        alone = in_shares(budget, "exact", allows)
        if alone and is_whole_quote and not allows:
            self.floor = max(self.floor, self._in_units(alone.cost()))
        yield alone
        choices = [alone.likeliest_models()] if alone else []
        if is_whole_quote and price.catalogue.protocol == self._catalogue.protocol:
            choices.append([price.models[each] for each in price.model_of.tolist()])
        if any(each[1:] for each in own.models.choices):
            for models in dict.fromkeys(map(tuple, choices)):
                yield in_shares(budget, "exact" if alone else "pooled", allows, only([*models]))

    def _tighten(self) -> None:
        """Raise the floor by the cages that switches must leave partly used."""
        if fine := self._programmes.in_shares(self._budget, "fine"):
            self.floor = max(self.floor, self._in_units(fine.cost()))
        self._is_tight = True

    def _solve_exactly(self, is_brief: bool = False) -> None:
        """Only the whole quote's programme raises the floor. If it is large, others go first.

        They have only the parts of the best order and the price, and then those of every answer.
        """
        assert self._pooled
        goal = 0 if self._seeks_proof and not is_brief else self._near
        if self._is_done(goal):
            return
        stated = partial(Programmes.stated, budget=self._budget, grain="exact", models=None)
        if not (whole := stated(self._programmes, allows=None, is_whole=True)):
            return
        is_small = len(whole.programme.cost) <= _MOST_VARIABLES
        if is_small:
            self._solve(whole, is_floor=True)
        if self._ceiling() == inf:  # An answer with no shuffle can always be laid.
            self._solve(
                stated(self._with(self._parts), allows=_is_no_shuffle, is_whole=True), False
            )
        for allows in [None, _is_no_shuffle][: 1 + self._has_shuffles]:
            for parts in self._pooled.parts(), self._parts, None:
                if self._is_done(goal if allows is None else self._near):
                    return
                if parts or allows:
                    own = self._with(parts) if parts else self._programmes
                    self._solve(stated(own, allows=allows, is_whole=True), is_floor=False)
                elif not is_small:
                    self._solve(whole, is_floor=True)

    def _with(self, parts: set[PartKey]) -> Programmes:
        """Those with these parts and the best order's."""
        order = self._best.order if self._best else None
        bought = (
            {(item.kind, item.part.name) for own in order.items for item in own} if order else ()
        )
        return self._programmes.only({*parts, *bought})

    def _solve(self, statement: Statement | None, is_floor: bool) -> None:
        ceiling, scale = self._ceiling(), 2 if self._is_within(self._near) else 3
        if not statement or (size := len(statement.programme.cost)) > _MOST_VARIABLES * scale:
            return
        if {(size, True), (size, is_floor)} & self._solved:  # It has nothing that is new.
            return
        self._solved.add((size, is_floor))
        below = (ceiling - self._for_moves - ROUNDING / 2) / MONEY_UNITS
        most = min(_WORK * scale, max(_WORK, int(self._effort.left / 2 / _MS_A_STEP)))
        values, floor, work = statement.programme.in_whole(
            most, below=below, is_hard=size > _FEW_VARIABLES
        )
        self._effort.spend(work * _MS_A_STEP)
        if is_floor:
            self.floor = max(self.floor, self._in_units(floor))
        if values:
            self._realise(Answer(statement, values), 0, self._in_units(floor))

    def _realise(self, answer: Answer, gap: float, floor: float = 0) -> None:
        """Try each way to round and bundle an answer, until an order is within the gap."""
        runs, catalogue, tried = self._runs, self._catalogue, self._tried
        self._parts |= answer.parts()
        # In a large wiring, a few links that are left out of bundles mostly break their pattern.
        mixings = get_args(Mixing) if len(runs.gbps) <= _FEW_LINKS else get_args(Mixing)[:0:-1]
        for is_spread, is_literal in product((False, True), repeat=2):
            if self._is_within(gap, floor):
                return
            rounded = draft_of(*answer, runs, catalogue, Style(is_spread, is_literal))
            self._effort.spend(len(runs.gbps) * _MS_A_LINK / 4)
            ways = [rounded.ways[at] for at in np.unique(rounded.way).tolist()]
            key = (*ways, rounded.way.tobytes(), *rounded.devices())
            for mixing in mixings if any(map(is_bundled, ways)) else mixings[:1]:
                if (key, mixing) not in tried and not self._is_within(gap, floor):
                    tried.add((key, mixing))
                    self._lay(replace(rounded, width=rounded.width.copy()), mixing)
                    if not (self._is_tight or self._is_within(self._near, floor)):
                        self._tighten()
                    if self._is_done(0):
                        return

    def _lay(self, draft: Draft, mixing: Mixing) -> None:
        """Bundle, mend and outfit a draft. If switches stay short, splitters are tried too."""
        deal, runs, catalogue = self._deal, self._runs, self._catalogue
        tier, fresh = deal.wanted.compact.tier, replace(draft, width=draft.width.copy())
        bundles = bundled(draft, runs, tier, mixing, self._full)
        columns = draft.way.tobytes(), bundles.bundle.tobytes(), bundles.shape.tobytes()
        if (key := (*columns, *draft.ways, *draft.devices())) in self._tried:
            return
        self._tried.add(key)
        mender = Mender(draft, runs, bundles, catalogue)
        self._tries -= (tries := mender.mend(self._tries // 2))
        self._effort.spend(tries * _MS_A_TRY + len(runs.gbps) * _MS_A_LINK)
        self._outfit(draft, bundles)
        if not (short := mender.short) or self._is_within(FAR_OFF):
            return
        if not self._best and len(runs.gbps) > _FEW_LINKS and self._single_out(short):
            self.floor, self._is_impossible = inf, True
            return
        may_split = self._split_tries > 0 and mender.free_cages() * _DARK_LANES_A_CAGE >= len(short)
        if may_split and (split := with_splitters(fresh, catalogue)):
            bundles = bundled(split, runs, tier, mixing, self._full, spreads=True)
            mender = Mender(split, runs, bundles, catalogue, splits=True)
            self._split_tries -= mender.mend(self._split_tries // 2 + 1)
            if len(mender.short) < len(short):
                self._outfit(split, bundles)

    def _outfit(self, draft: Draft, bundles: Bundles) -> None:
        """Give a mended draft its devices. Its shuffles as they are may reach a discount."""
        deal, runs, catalogue = self._deal, self._runs, self._catalogue
        slim = slimmed(draft, runs, bundles, catalogue)
        may_pay = (catalogue.discounts or catalogue.discounted) and (slim.way != draft.way).any()
        for own in [slim, draft][: 1 + bool(may_pay)]:
            laid = connected(own, runs, bundles, catalogue)
            outfitter = Outfitter(deal, catalogue, own, runs, laid)
            for budget in dict.fromkeys([self._budget, self._leanest, Budget()]):
                outfit = outfitter.outfit(self._programmes.models, budget)
                self._effort.spend(_MS_AN_OUTFIT + outfitter.work * _MS_A_STEP)
                if outfit:
                    self._keep(written(own, runs, laid, outfit, deal, catalogue, self._campaign))
                    break

    def _keep(self, order: Order) -> None:
        items = [item for own in order.items for item in own if item.kind != "deferral"]
        amounts = zip(amounts_of_order(items), self._limits, strict=True)
        cost, milliwatts, ordered = (0 if most is None else max(0, n - most) for n, most in amounts)
        cost += ordered
        if not self._best or (milliwatts, cost, order.cost) < self._best[:3]:
            self._best = Found(milliwatts, cost, order.cost, order)

    def _ceiling(self) -> float:
        """What an order must cost less than to be better."""
        best = self._best
        may_pay_less = self._deal.rollout or self._budget.order is not None
        is_kept = best and not (best.milliwatts_over or (best.cost_over and may_pay_less))
        return best.cost if best and is_kept else inf

    def _is_within(self, gap: float, floor: float = 0) -> bool:
        if self._best and self._best.cost_over and not self.is_hopeless:
            gap = 0  # A little less may keep the limit.
        return inf > self._ceiling() <= max(floor, self.floor) * (1 + gap) + ROUNDING

    def _is_done(self, gap: float) -> bool:
        is_spent = self._effort.left <= _RESERVE * self._is_within(FAR_OFF)
        return self._is_impossible or self._is_within(gap) or (is_spent and self._ceiling() < inf)

    def _present_cost(self, price: Price) -> float:
        """That of its parts and the moves."""
        phases = zip(price.instalments, self._deal.wanted.timed().worth, strict=True)
        return float(sum(own.amounts.cost * worth for own, worth in phases)) + self._for_moves

    def _in_units(self, parts: float) -> float:
        """A programme's cost, with that of the moves."""
        return parts * MONEY_UNITS + self._for_moves


def _plain_price(deal: Deal, catalogue: Catalogue) -> Price | None:
    with suppress(Unbuildable, OverflowError):
        return plain_price(deal.wanted, catalogue) if catalogue.is_plain else None
    return None


def _avoids(media: set[Medium], way: Way) -> bool:
    return way.medium not in media


def _has_only(shape: tuple[int, int], way: Way) -> bool:
    return not way.is_shuffle or shape in (way.legs, way.legs[::-1])


def _is_unshared(way: Way) -> bool:
    return way.widths[1] == 1


def _is_no_shuffle(way: Way) -> bool:
    return not way.is_shuffle
