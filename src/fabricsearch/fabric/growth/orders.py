"""Each phase's order, and the cheapest way to build a wiring in phases."""

from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from math import inf
from typing import NamedTuple, get_args

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import weights_of
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.growth.lodging import Lodging
from fabricsearch.fabric.growth.parts import Parts
from fabricsearch.fabric.growth.schedule import Schedule, schedule_of, wiring_in
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.bill import Bill
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    POWER_UNITS,
    Kind,
    Part,
    from_units,
    to_units,
)
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.purchase import Purchase, purchase
from fabricsearch.fabric.pricing.terms import CENT, Item, amounts_of_order, charge, order_of
from fabricsearch.fabric.shape import ceil_div

_MOST_PURCHASES = 3
"""Longer cables may take other cages, and so other twins, which may need longer cables again."""


class Order(NamedTuple):
    """What one phase buys and moves. Its `cost`, in money units, is paid when it starts."""

    items: list[Item]
    """With the deferral, which makes their total the `present_cost`."""
    cost: int
    present_cost: int
    milliwatts: int
    moved_cables: int


class Rollout(NamedTuple):
    """One way to build a wiring. The `plan` has the lengths that moved cables need."""

    schedule: Schedule
    plan: Plan
    purchase: Purchase
    orders: list[Order]

    @property
    def cost(self) -> int | float:
        """All that is paid, whenever that is."""
        return from_units(sum(order.cost for order in self.orders), MONEY_UNITS)

    @property
    def bill(self) -> Bill:
        """The final wiring's, at its present cost."""
        cost = sum(order.present_cost for order in self.orders)
        return self.purchase.bill._replace(cost=from_units(cost, MONEY_UNITS))

    @property
    def items(self) -> list[Item]:
        """All the orders as one."""
        totals = Counter[Item]()
        for item in (item for order in self.orders for item in order.items):
            totals[item._replace(quantity=0)] += item.quantity
        kinds = get_args(Kind)
        items = (item._replace(quantity=quantity) for item, quantity in totals.items())
        return sorted(items, key=lambda item: (kinds.index(item.kind), item.part, item.steps))

    def earlier(self, final: Compact, campaign: Campaign) -> Iterator[tuple[Compact, Bill]]:
        """The wiring of each phase before the last, and the bill with that wiring's sizes."""
        schedule, trunks, milliwatts = self.schedule, self.plan.trunks, 0
        speeds = self.purchase.catalogue.speeds
        for index, phase in enumerate(campaign.cluster.phases[:-1]):
            compact = wiring_in(index, phase.gpus, final, trunks, speeds, schedule)
            milliwatts += self.orders[index].milliwatts
            links = int(trunks.links.dot(schedule.of_trunk <= index))
            watts = from_units(milliwatts, POWER_UNITS)
            yield (
                compact,
                self.bill._replace(watts=watts, switches=compact.switch_count, links=links),
            )


def rollouts(
    compact: Compact, plan: Plan, tallies: tuple[Tally, Tally], bought: Purchase, campaign: Campaign
) -> list[Rollout]:
    """The one that moves no cable, after one that does if that costs no more."""
    in_rack = bought.catalogue.floor.gpus_per_rack
    racks = [ceil_div(phase.gpus, in_rack) for phase in campaign.cluster.phases]
    schedule = schedule_of(compact.tier, plan, racks)
    parts = Parts(compact, plan, tallies, bought, schedule)
    fixed = _rollout(parts, schedule, [0] * len(racks), campaign)
    with suppress(Unbuildable):  # A moved cable may be too long, too dear or too hot.
        for moving in _with_moves(compact, tallies, parts, schedule, campaign):
            if moving.bill.cost <= fixed.bill.cost:
                return [moving, fixed]
    return [fixed]


def _with_moves(
    compact: Compact,
    tallies: tuple[Tally, Tally],
    parts: Parts,
    schedule: Schedule,
    campaign: Campaign,
) -> Iterator[Rollout]:
    """None if no move pays. Nor if parts are mixed to keep two limits, which leaves no room."""
    growth, worth, first = campaign.growth, weights_of(campaign).of_cost, parts
    if not (most_moves := inf if growth.max_moved_cables is None else growth.max_moved_cables):
        return
    floor = parts.purchase.catalogue.floor
    hall = floor.grid.hall[parts.plan.places.row[floor.racks :]]
    lodging = Lodging(compact, parts.plan, tallies[1], hall, schedule)
    per_move = to_units(growth.price_per_move, MONEY_UNITS)

    def moves_worth(switch: Part, phase: int) -> float:
        saving = switch.weight * (worth[phase] - worth[phase + 1])
        return int(saving) // per_move if per_move else inf

    for _ in range(_MOST_PURCHASES if lodging.twins else 0):
        home = lodging.homes(parts, moves_worth, most_moves)
        if parts.purchase.mix or not any(moves := lodging.moves(home)):
            return
        plan = parts.plan._replace(steps=lodging.lengths(home, parts.plan.steps))
        if np.array_equal(plan.steps, parts.plan.steps):
            yield _rollout(parts, schedule._replace(home=home), moves, campaign)
            return
        longer = purchase(compact, plan, *tallies, first.purchase.catalogue, campaign.limits)
        parts = Parts(compact, plan, tallies, longer, schedule)
        if parts.switch_names() != first.switch_names():  # Their racks were chosen for those.
            return


def _rollout(parts: Parts, schedule: Schedule, moves: list[int], campaign: Campaign) -> Rollout:
    """Each order has its own spares and discounts. Owned switches go to the first that can."""
    catalogue, growth, orders = parts.purchase.catalogue, campaign.growth, []
    stock, per_move = Counter(catalogue.owned), to_units(growth.price_per_move, MONEY_UNITS)
    terms = campaign.cluster.phases, weights_of(campaign).of_cost, moves
    for installed, phase, worth, moved in zip(
        parts.installed(schedule.bought()), *terms, strict=True
    ):
        items = order_of(installed, catalogue, stock)
        stock.subtract({each.part.name: each.quantity for each in items if each.status == "owned"})
        items += [charge("move", "moved cable", per_move, moved)] * bool(moved)
        cost, milliwatts = amounts_of_order(items, catalogue)
        if saving := int(cost * (1 - worth)) // CENT * CENT:
            items.append(charge("deferral", f"to month {phase.months:g}", -saving))
        orders.append(Order(items, cost, cost - saving, milliwatts, moved))
    return Rollout(schedule, parts.plan, parts.purchase, orders)
