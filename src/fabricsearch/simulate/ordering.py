"""A wiring's order, as the result that is saved of it."""

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.order.check import check_order
from fabricsearch.fabric.order.columns import FaultyOrder
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.order.recount import Totals
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.order.stored import packed
from fabricsearch.fabric.pricing.bill import check_limit, order_cost
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Catalogue, from_units
from fabricsearch.simulate.result import MAX_LAYOUT_BYTES, SIMULATOR, Result, SavedOrder


def order_result(candidate: Candidate, campaign: Campaign, catalogue: Catalogue) -> Result:
    """It is a failed one unless an order is found that passes its check and keeps the limits."""
    wiring = candidate.wiring
    result = Result(
        key=wiring.key, stage="order", simulator=SIMULATOR["order"], design=candidate.design
    )
    try:
        order = solve_order(candidate, catalogue, campaign)
        check_limits(totals := check_order(order, wiring, campaign), campaign)
    except (FaultyOrder, Unbuildable) as refusal:
        return replace(result, outcome="failed", reason=str(refusal))
    layout = packed(order, wiring.graph)
    return with_totals(result, order, totals, layout * (len(layout) <= MAX_LAYOUT_BYTES))


def check_limits(totals: Totals, campaign: Campaign) -> None:
    """Raise Unbuildable if an order costs or draws more than the campaign allows."""
    check_limit(campaign.limits, "max_watts", from_units(totals.milliwatts, POWER_UNITS))
    check_limit(campaign.limits, "max_order", from_units(totals.order, MONEY_UNITS))
    check_limit(campaign.limits, "max_cost", from_units(sum(totals.paid), MONEY_UNITS))


def with_totals(result: Result, order: Order, totals: Totals, layout: bytes) -> Result:
    """The result, with all that it states of a checked order."""
    cost, floor, *paid = (
        from_units(each, MONEY_UNITS) for each in (totals.cost, order.floor, *totals.paid)
    )
    saved = SavedOrder(floor, order.is_optimal, tuple(paid), layout)
    watts, ordered = (
        from_units(totals.milliwatts, POWER_UNITS),
        order_cost(totals.order, totals.cost),
    )
    return replace(result, cost=cost, order_cost=ordered, watts=watts, order=saved)
