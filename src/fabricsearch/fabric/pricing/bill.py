"""What a wiring costs, and whether it keeps the campaign's limits."""

from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    POWER_UNITS,
    Catalogue,
    Kind,
    Part,
    from_units,
)
from fabricsearch.fabric.pricing.needs import Needs

Counted = tuple[Kind, Part, int]
Optics = tuple[int, int, int]
"""Transceivers: in hosts, in switches, and those that hold all of a GPU's several links."""


class Amounts(NamedTuple):
    """In money units, and in milliwatts."""

    cost: int
    milliwatts: int
    order: int
    """The part of the cost that is paid to the vendor."""


class Bill(NamedTuple):
    """A wiring's totals. `needs` is the packed summary from which it can be priced again."""

    cost: int | float
    watts: int | float
    switches: int
    links: int
    needs: bytes
    copper_links: int
    optics: Optics | None = None
    """They are counted if any is a module. Otherwise each optical link has two."""
    may_cost_more: bool = False
    """Whether its order is a solver's choice, so that `cost` is only a floor on that."""
    order_cost: int | float | None = None
    failure_rates: dict[str, float] | None = None
    """These two are as in `Result`."""

    @property
    def order(self) -> int | float:
        return self.cost if self.order_cost is None else self.order_cost


def price(needs: Needs, catalogue: Catalogue) -> Bill | None:
    """One protocol's bill, or None if the cheapest cable changes within a band.

    Raises Unbuildable if a part is lacking.
    """
    if not (usual := usual_parts(needs, catalogue)):
        return None
    amounts = amounts_of(*usual)
    return bill_of(needs, amounts, needs.copper(catalogue), needs.may_lack_cages(catalogue))


def usual_parts(needs: Needs, catalogue: Catalogue) -> tuple[list[Counted], int] | None:
    """The cheapest parts behind `price`, and what their metres cost."""
    parts: list[Counted] = [("switch", catalogue.switch_for(own), n) for own, n in needs.switches]
    parts += [("nic", card, n) for ports, n in needs.gpus for card in catalogue.nics_for(ports)]
    for_metres = 0
    for band in needs.bands:
        lengths = band.reach or band.shortest, band.reach or band.longest
        if (cable := catalogue.cable_for_all(band.gbps, *lengths)) is None:
            return None
        parts.append(("cable", cable, band.cables))
        for_metres += cable.cost_per_step * (band.shortest * band.cables + band.extra_length)
    return parts, for_metres


def amounts_of(parts: list[Counted], for_metres: int) -> Amounts:
    """The exact totals of a plain quote's parts."""
    cost, milliwatts, order = for_metres, 0, for_metres
    for _, part, number in parts:
        cost += part.cost * number
        milliwatts += part.milliwatts * number
        order += part.price * number
    return Amounts(cost, milliwatts, order)


def order_cost(order: int, cost: int) -> int | float | None:
    """As a result has it, from money units."""
    return None if order == cost else from_units(order, MONEY_UNITS)


def bill_of(needs: Needs, amounts: Amounts, copper_links: int, may_cost_more: bool) -> Bill:
    return Bill(
        cost=from_units(amounts.cost, MONEY_UNITS),
        watts=from_units(amounts.milliwatts, POWER_UNITS),
        switches=sum(count for _, count in needs.switches),
        links=sum(band.cables for band in needs.bands),
        needs=needs.packed(),
        copper_links=copper_links,
        may_cost_more=may_cost_more,
        order_cost=order_cost(amounts.order, amounts.cost),
    )


def needs_other_parts(bills: list[Bill], limits: Limits) -> bool:
    """Whether the cheapest of the protocols' bills breaks a limit that dearer parts might keep."""
    bill = min(bills, key=lambda bill: (bill.cost, bill.watts))
    return bill.watts > (limits.max_watts or inf) or bill.order > (limits.max_order or inf)


def cheapest_bill(bills: Iterable[Bill], limits: Limits) -> Bill:
    """The first of the cheapest bills within the limits. Raises Unbuildable if none."""
    most_watts = inf if limits.max_watts is None else limits.max_watts
    bill = min(bills, key=lambda bill: (max(bill.watts - most_watts, 0), bill.cost, bill.watts))
    check_limit(limits, "max_switches", bill.switches)
    check_limit(limits, "max_watts", bill.watts)
    check_limit(limits, "max_cost", bill.cost)
    return bill


_WHAT = {
    "max_tiers": "has at least {} tiers of switches",
    "max_switches": "has {} switches",
    "max_watts": "draws {} W",
    "max_cost": "costs {}",
    "max_order": "has an order of {}",
    "max_oversubscription": "has a leaf that is oversubscribed {}:1",
}


def check_limit(limits: Limits, limit: str, value: float) -> None:
    """Raise Unbuildable if `value` is over the named limit."""
    if (most := getattr(limits, limit)) is not None and value > most:
        what = _WHAT[limit].format(f"{value:,.15g}")
        problem = f"the wiring {what}, over limits.{limit} ({most:,.15g})"
        raise Unbuildable(limit, problem, 0 if limit == "max_tiers" else value / most - 1)
