"""What each phase pays, for each way to build a wiring in phases."""

from collections.abc import Iterator
from decimal import Decimal
from functools import cached_property
from math import inf
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import weights_of
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.growth.lodging import Lodging
from fabricsearch.fabric.growth.schedule import Schedule, schedule_of, wiring_in
from fabricsearch.fabric.placing import PlacedWiring
from fabricsearch.fabric.pricing.bill import Bill, order_cost
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, Part, from_units, to_units
from fabricsearch.fabric.pricing.price import Price
from fabricsearch.fabric.pricing.terms import CENT
from fabricsearch.fabric.pricing.wanted import Timing, Wanted
from fabricsearch.fabric.shape import ceil_div


class Order(NamedTuple):
    """One phase's price, with its moves. Its `cost`, in money units, is paid when it starts."""

    cost: int
    present_cost: int
    milliwatts: int
    moved_cables: int


class Rollout(NamedTuple):
    """One way to build a wiring. The `plan` has the lengths that moved cables need."""

    schedule: Schedule
    plan: PlacedWiring
    price: Price
    orders: list[Order]

    @property
    def cost(self) -> int | float:
        """All that is paid, whenever that is."""
        return from_units(sum(order.cost for order in self.orders), MONEY_UNITS)

    def bill(self, phases: int | None = None) -> Bill:
        """That of its first so many phases, or else of all, at the present cost of the whole."""
        cost = sum(order.present_cost for order in self.orders)
        ordered = order_cost(self.price.amounts().order, cost)
        return self.price.bill(phases)._replace(
            cost=from_units(cost, MONEY_UNITS), order_cost=ordered
        )

    def earlier(self, final: Compact, campaign: Campaign) -> Iterator[Compact]:
        """The wiring of each phase before the last."""
        speeds = self.price.catalogue.speeds
        for index, phase in enumerate(campaign.cluster.phases[:-1]):
            yield wiring_in(index, phase.gpus, final, self.plan.trunks, speeds, self.schedule)

    def bill_in(self, phase: int, wiring: Compact) -> Bill:
        """The bill, with the sizes of a phase's wiring."""
        links = int(self.plan.trunks.links.dot(self.schedule.of_trunk <= phase))
        return self.bill(phase + 1)._replace(switches=wiring.switch_count, links=links)


def deferral(cost: int, worth: Decimal) -> int:
    """What is saved by paying this later, in whole cents."""
    return int(cost * (1 - worth)) // CENT * CENT


def orders_of(price: Price, moves: list[int], campaign: Campaign) -> list[Order]:
    """Return what each phase pays for the parts of this price, and for so many moves."""
    per_move, orders = to_units(campaign.growth.price_per_move, MONEY_UNITS), []
    worths = weights_of(campaign).of_cost
    for own, worth, moved in zip(price.instalments, worths, moves, strict=True):
        cost = own.amounts.cost + per_move * moved
        orders.append(Order(cost, cost - deferral(cost, worth), own.amounts.milliwatts, moved))
    return orders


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
        self.paid_for_moves = self._per_move * sum(self.moves)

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

    def with_moves(self, price: Price) -> "Phasing | None":
        """With the moves that pay for the parts of this price. None if none does."""
        if not self._lodging:
            return None

        def moves_worth(switch: Part, phase: int) -> float:
            saving = switch.weight * (self._worth[phase] - self._worth[phase + 1])
            return int(saving) // self._per_move if self._per_move else inf

        most = self._campaign.growth.max_moved_cables or inf
        schedule = self.schedule._replace(home=self._lodging.homes(price, moves_worth, most))
        moving = Phasing(self._placed, schedule, self._lodging, self._campaign)
        return moving if any(moving.moves) else None

    def rollout(self, price: Price) -> Rollout | None:
        """None if a plain quote's parts leave no room for the moves.

        Any other price has shares of parts, whose rounding says little of the cages that its order
        will take. The moves were planned for parts that had room, and the order keeps that room.
        """
        lodging = self._lodging if any(self.moves) and price.catalogue.is_plain else None
        if lodging and not lodging.has_room(price, self.schedule.home):
            return None
        orders = orders_of(price, self.moves, self._campaign)
        return Rollout(self.schedule, self.wanted.plan, price, orders)
