"""Each phase's order, for each way to build a wiring in phases."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from math import inf
from operator import mul
from typing import NamedTuple, get_args

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import weights_of
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.growth.lodging import Lodging
from fabricsearch.fabric.growth.parts import Parts
from fabricsearch.fabric.growth.schedule import Schedule, schedule_of, wiring_in
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.bill import Bill
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    POWER_UNITS,
    Catalogue,
    Kind,
    Part,
    from_units,
    to_units,
)
from fabricsearch.fabric.pricing.deliveries import Timing, Wanted
from fabricsearch.fabric.pricing.purchase import Purchase
from fabricsearch.fabric.pricing.terms import CENT, Item, amounts_of_order, charge, order_of
from fabricsearch.fabric.shape import ceil_div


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

    def earlier(self, final: Compact, campaign: Campaign) -> Iterator[Compact]:
        """The wiring of each phase before the last."""
        speeds = self.purchase.catalogue.speeds
        for index, phase in enumerate(campaign.cluster.phases[:-1]):
            yield wiring_in(index, phase.gpus, final, self.plan.trunks, speeds, self.schedule)

    def bill_in(self, phase: int, wiring: Compact) -> Bill:
        """The bill, with the sizes of a phase's wiring."""
        links = int(self.plan.trunks.links.dot(self.schedule.of_trunk <= phase))
        watts = from_units(sum(order.milliwatts for order in self.orders[: phase + 1]), POWER_UNITS)
        cables = (item for item in self.installed_by(phase) if item.kind == "cable")
        copper = sum(i.quantity for i in cables if i.part.name in self.purchase.catalogue.copper)
        return self.bill._replace(
            watts=watts, switches=wiring.switch_count, links=links, copper_links=copper
        )

    def installed_by(self, phase: int) -> list[Item]:
        """The lines of the orders up to that phase's, less the spares."""
        items = (item for order in self.orders[: phase + 1] for item in order.items)
        return [item for item in items if item.status != "spare"]


class Phasing:
    """When each of a wiring's parts is bought, whichever they are, and which cables are moved."""

    def __init__(
        self, placed: Wanted, schedule: Schedule, lodging: Lodging | None, campaign: Campaign
    ) -> None:
        self.schedule, self._lodging = schedule, lodging
        self._placed, self._campaign = placed, campaign
        self._per_move = to_units(campaign.growth.price_per_move, MONEY_UNITS)
        self._worth = weights_of(campaign).of_cost
        self.moves = lodging.moves(schedule.home) if lodging else [0] * len(self._worth)
        self.cost_of_moves = int(self._per_move * sum(map(mul, self.moves, self._worth)))
        """At present value."""

    @classmethod
    def of(cls, placed: Wanted, catalogue: Catalogue, campaign: Campaign) -> "Phasing":
        """With no cable moved."""
        (compact, plan, _, switches, _), floor, lodging = placed, catalogue.floor, None
        racks = [ceil_div(phase.gpus, floor.gpus_per_rack) for phase in campaign.cluster.phases]
        schedule = schedule_of(compact.tier, plan, racks)
        if campaign.growth.max_moved_cables != 0:
            hall = floor.grid.hall[plan.places.row[floor.racks :]]
            lodging = Lodging(compact, plan, switches, hall, schedule)
        return cls(placed, schedule, lodging if lodging and lodging.twins else None, campaign)

    @cached_property
    def wanted(self) -> Wanted:
        """Its plan has the lengths that moved cables need."""
        schedule, plan = self.schedule, self._placed.plan
        if self._lodging and any(self.moves):
            plan = plan._replace(steps=self._lodging.lengths(schedule.home))
        timing = Timing(schedule.of_rack, schedule.bought(), schedule.of_trunk, self._worth)
        return self._placed._replace(plan=plan, timing=timing)

    def parts(self, purchase: Purchase) -> Parts:
        return Parts(self.wanted, purchase)

    def with_moves(self, parts: Parts) -> "Phasing | None":
        """With the moves that pay for these parts. None if none does."""
        if not self._lodging or parts.purchase.is_plain_mix:
            return None

        def moves_worth(switch: Part, phase: int) -> float:
            saving = switch.weight * (self._worth[phase] - self._worth[phase + 1])
            return int(saving) // self._per_move if self._per_move else inf

        most = self._campaign.growth.max_moved_cables or inf
        schedule = self.schedule._replace(home=self._lodging.homes(parts, moves_worth, most))
        moving = Phasing(self._placed, schedule, self._lodging, self._campaign)
        return moving if any(moving.moves) else None

    def rollout(self, parts: Parts) -> Rollout | None:
        """Each order has its own spares and discounts. Owned switches go to the first that can.

        None if these parts leave no room for the moves, as a mix of plain cables may not.
        """
        catalogue, lodging = parts.purchase.catalogue, self._lodging if any(self.moves) else None
        if lodging and (
            parts.purchase.is_plain_mix or not lodging.has_room(parts, self.schedule.home)
        ):
            return None
        stock, orders = Counter(catalogue.owned), list[Order]()
        terms = self._campaign.cluster.phases, self._worth, self.moves
        for installed, phase, worth, moved in zip(parts.installed(), *terms, strict=True):
            items = order_of(installed, catalogue, stock, len(orders))
            items += [charge("move", "moved cable", self._per_move, moved)] * bool(moved)
            cost, milliwatts = amounts_of_order(items, catalogue)
            if saving := int(cost * (1 - worth)) // CENT * CENT:
                items.append(charge("deferral", f"to month {phase.months:g}", -saving))
            orders.append(Order(items, cost, cost - saving, milliwatts, moved))
        return Rollout(self.schedule, self.wanted.plan, parts.purchase, orders)
