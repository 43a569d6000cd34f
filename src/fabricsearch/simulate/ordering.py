"""A wiring's order, as the result that is saved of it."""

from collections import Counter

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate, assemble
from fabricsearch.fabric.canonical import Wiring
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import SolverFault, Unbuildable, Undecided
from fabricsearch.fabric.order.check import check_order
from fabricsearch.fabric.order.columns import FaultyOrder
from fabricsearch.fabric.order.fitted import Fitted
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.order.recount import Totals
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.order.stored import packed, unpacked
from fabricsearch.fabric.pricing.bill import Bill, check_limit, order_cost
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    POWER_UNITS,
    Catalogue,
    PartKey,
    from_units,
)
from fabricsearch.fabric.pricing.terms import Item
from fabricsearch.fabric.pricing.wear import failure_rates
from fabricsearch.simulate.result import (
    MAX_LAYOUT_BYTES,
    SIMULATOR,
    Installed,
    Result,
    SavedOrder,
    Spent,
)


def order_result(candidate: Candidate, campaign: Campaign, catalogue: Catalogue) -> Result:
    """It is a failed one if it is proved that there is no order, or if its order breaks a limit.

    It raises SolverFault if the search gives up or its order fails the check, which is no verdict.
    """
    wiring = candidate.wiring
    result = Result(
        key=wiring.key, stage="order", simulator=SIMULATOR["order"], design=candidate.design
    )
    try:
        order = solve_order(candidate, catalogue, campaign)
        totals = check_order(order, wiring, campaign)
    except (FaultyOrder, Undecided) as fault:
        raise SolverFault(str(fault)) from fault
    except Unbuildable as refusal:
        return replace(result, outcome="failed", reason=str(refusal))
    try:
        check_limits(totals, campaign)
    except Unbuildable as refusal:
        doubt = ", in the best order that was found" * (not order.is_hopeless)
        return replace(result, outcome="failed", reason=f"{refusal}{doubt}")
    layout = packed(order, wiring.graph)
    layout = layout if len(layout) <= MAX_LAYOUT_BYTES else b""
    result = with_totals(result, order, totals, layout, catalogue)
    assert result.order
    return replace(result, order=replace(result.order, is_as_priced=_has(candidate.bill, result)))


def check_limits(totals: Totals, campaign: Campaign) -> None:
    """Raise Unbuildable if an order costs or draws more than the campaign allows."""
    check_limit(campaign.limits, "max_watts", from_units(totals.milliwatts, POWER_UNITS))
    check_limit(campaign.limits, "max_order", from_units(totals.order, MONEY_UNITS))
    check_limit(campaign.limits, "max_cost", from_units(sum(totals.paid), MONEY_UNITS))


def with_totals(
    result: Result, order: Order, totals: Totals, layout: bytes, catalogue: Catalogue
) -> Result:
    """The result, with all that it states of a checked order."""
    cost, floor, *paid = (
        from_units(each, MONEY_UNITS) for each in (totals.cost, order.floor, *totals.paid)
    )
    last = totals.fitted[-1]
    installed = tuple(
        Installed(
            from_units(each.milliwatts, POWER_UNITS),
            each.copper_links,
            each.optics if last.has_modules else None,
        )
        for each in totals.fitted
    )
    spent = tuple(_spent(items, catalogue) for items in order.items if catalogue.is_an_offer)
    return replace(
        result,
        cost=cost,
        order_cost=order_cost(totals.order, totals.cost),
        watts=installed[-1].watts,
        failure_rates=rates_of(last, catalogue),
        order=SavedOrder(
            floor, order.is_optimal, tuple(paid), layout, installed, result.is_as_priced, spent
        ),
    )


def _spent(items: list[Item], catalogue: Catalogue) -> tuple[Spent, ...]:
    """Return what one phase's lines spend on each part."""
    paid, upkeep = Counter[PartKey](), Counter[PartKey]()
    for item in items:
        if (key := item.applies_to or (item.kind, item.part.name)) in catalogue.products:
            paid[key] += item.quantity * item.unit_price
            upkeep[key] += item.quantity * catalogue.upkeep(item.part) * (item.status != "spare")
    return tuple(
        Spent(*key, from_units(paid[key], MONEY_UNITS), from_units(upkeep[key], MONEY_UNITS))
        for key in paid
    )


def rates_of(fitted: Fitted, catalogue: Catalogue) -> dict[str, float] | None:
    """Return the `failure_rates` of those parts. With no modules, one stands for all optics."""
    in_hosts = fitted.host_ends if fitted.has_modules else {}
    return failure_rates(fitted.parts, in_hosts, catalogue) if catalogue.has_own_rates else None


def fitted_in(design: Design, campaign: Campaign) -> Fitted:
    """Solve a wiring's order again, and return all the parts that it installs."""
    candidate = assemble(design, campaign, catalogue := Catalogue(campaign))
    order = solve_order(candidate, catalogue, campaign)
    return check_order(order, candidate.wiring, campaign).fitted[-1]


def recounted(saved: Result, wiring: Wiring, campaign: Campaign) -> Result:
    """A result with a whole order, and with all that order's figures as they are counted today.

    Raises FaultyOrder, or Unbuildable if it breaks a limit.
    """
    assert saved.order
    order = unpacked(saved.order.layout, wiring.graph)
    check_limits(totals := check_order(order, wiring, campaign), campaign)
    return with_totals(saved, order, totals, saved.order.layout, Catalogue(campaign))


def _has(bill: Bill, order: Result) -> bool:
    """Whether a price that is no mere floor has all of the order's figures."""
    assert order.order
    last, totals = order.order.installed[-1], ("cost", "order_cost", "watts", "failure_rates")
    has_totals = all(getattr(bill, name) == getattr(order, name) for name in totals)
    has_parts = (bill.copper_links, bill.optics) == (last.copper_links, last.optics)
    return has_totals and has_parts and not bill.may_cost_more
