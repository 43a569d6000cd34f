"""Price a placed wiring in each protocol, with and without moves of cables, and take the least."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from math import inf
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign, Limits
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.growth.orders import Phasing, Rollout, orders_of
from fabricsearch.fabric.pricing.bands import bands_of
from fabricsearch.fabric.pricing.bill import Bill, check_limit
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Catalogue, to_units
from fabricsearch.fabric.pricing.ledger import Budget
from fabricsearch.fabric.pricing.pooled import price_of
from fabricsearch.fabric.pricing.price import Price
from fabricsearch.fabric.pricing.wanted import Wanted

_MOST_PHASINGS = 4
"""Longer cables may take other cages, and so other twins, which may need longer cables again."""


class Rank(NamedTuple):
    """The least is the best. It starts with how far a deal is from keeping the limits."""

    is_faulty: bool
    watts_over: float
    cost_over: float
    present_cost: int
    milliwatts: int
    moves_none: bool
    """At the same cost, a switch is bought later."""


class Deal(NamedTuple):
    """A price for a wiring as it is `wanted`. It has a `rollout` if the cluster has phases."""

    rank: Rank
    wanted: Wanted
    price: Price
    rollout: Rollout | None
    bill: Bill

    def within(self, limits: Limits) -> "Deal":
        """Raises Unbuildable unless it keeps them."""
        check_limit(limits, "max_watts", self.bill.watts)
        check_limit(limits, "max_order", self.bill.order)
        check_limit(limits, "max_cost", (self.rollout or self.bill).cost)
        return self


def best_deal(
    wanted: Wanted, catalogue: Catalogue, campaign: Campaign, is_sound: Callable[[Rollout], bool]
) -> Deal:
    """The least present cost within the limits, or else the nearest to them. Raises Unbuildable.

    A rollout `is_sound` if its earlier phases' wirings keep their limits. Others are a last resort.
    """
    fixed = Phasing.of(wanted, catalogue, campaign) if campaign.cluster.phases else None
    deals, refusals = list[Deal](), []
    for protocol in protocols_for(wanted, catalogue):
        try:
            deals += _deals(wanted, protocol, fixed, campaign.limits)
        except Unbuildable as refusal:
            refusals.append(refusal)
    if not deals:
        raise refusals[0]
    deals.sort(key=lambda each: each.rank)
    for deal in deals:
        if not deal.rollout or is_sound(deal.rollout):
            return deal
    return deals[0]._replace(rank=deals[0].rank._replace(is_faulty=True))


def with_spare_room(deal: Deal, catalogue: Catalogue, campaign: Campaign) -> Deal:
    """Lower a deal's bill to a floor on any order from the whole catalogue, in the same racks.

    The deal left out parts for which some rack has no room, but an order may put those in others.
    Its own `price` and `rank` stay, since they are known to fit and an order starts from them.
    """
    best, rollout, limits = deal, deal.rollout, campaign.limits
    moves = [each.moved_cables for each in rollout.orders] if rollout else []
    budget = budget_of(limits, to_units(campaign.growth.price_per_move, MONEY_UNITS) * sum(moves))
    for protocol in protocols_for(deal.wanted, catalogue):
        with suppress(Unbuildable):
            price = price_of(deal.wanted, protocol, budget, in_racks=True)
            if rollout:
                rollout = rollout._replace(price=price, orders=orders_of(price, moves, campaign))
            if (own := _deal(deal.wanted, price, rollout, limits)).rank[1:4] < best.rank[1:4]:
                best = own
    return deal._replace(rollout=best.rollout, bill=best.bill)


def protocols_for(wanted: Wanted, catalogue: Catalogue) -> list[Catalogue]:
    """Those that have parts for the wiring's devices. Raises Unbuildable if none has."""
    if len(catalogue.protocols) == 1:
        return catalogue.protocols
    trunks, *_, steps = wanted.plan
    bands = (
        bands_of(trunks.speed, steps, trunks.links, catalogue).bands if catalogue.is_plain else ()
    )
    return wanted.needs(bands).protocols(catalogue)


def budget_of(limits: Limits, paid_for_moves: int = 0) -> Budget:
    """What the limits leave for parts."""
    cost, watts, order = limits.max_cost, limits.max_watts, limits.max_order
    return Budget(
        None if cost is None else to_units(cost, MONEY_UNITS) - paid_for_moves,
        None if watts is None else to_units(watts, POWER_UNITS),
        None if order is None else to_units(order, MONEY_UNITS),
    )


def _deals(
    wanted: Wanted, protocol: Catalogue, fixed: Phasing | None, limits: Limits
) -> Iterator[Deal]:
    """With no cable moved, and then with the moves that pay."""
    price = price_of(wanted := fixed.wanted if fixed else wanted, protocol, budget_of(limits))
    yield _deal(wanted, price, fixed.rollout(price) if fixed else None, limits)
    tried = set[bytes]()
    while fixed and len(tried) < _MOST_PHASINGS and (moving := fixed.with_moves(price)):
        if (key := moving.schedule.home.tobytes()) in tried:
            return
        tried.add(key)
        with suppress(Unbuildable):  # A moved cable may be too long.
            price = price_of(moving.wanted, protocol, budget_of(limits, moving.paid_for_moves))
            if rollout := moving.rollout(price):
                yield _deal(moving.wanted, price, rollout, limits)


def _deal(wanted: Wanted, price: Price, rollout: Rollout | None, limits: Limits) -> Deal:
    bill, (present, milliwatts, _) = (rollout or price).bill(), price.amounts()
    if orders := rollout.orders if rollout else []:
        present = sum(order.present_cost for order in orders)
    watts_over = max(0, bill.watts - (limits.max_watts or inf))
    cost_over = max(0, (rollout or bill).cost - (limits.max_cost or inf))
    cost_over += max(0, bill.order - (limits.max_order or inf))
    moves_none = not any(order.moved_cables for order in orders)
    rank = Rank(False, watts_over, cost_over, present, milliwatts, moves_none)
    return Deal(rank, wanted, price, rollout, bill)
