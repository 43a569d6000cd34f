"""The order that a bill or an export shows, and what its reader must know of it."""

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.point import KEY_DIGITS
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.installation import Installation, install
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.order.stored import unpacked
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, from_units
from fabricsearch.report.gaps import gap_sentence
from fabricsearch.simulate.ordering import check_limits
from fabricsearch.simulate.result import SIMULATOR, Result


def installed(
    candidate: Candidate,
    campaign: Campaign,
    saved: Result | None,
    is_to_buy: bool = False,
    is_rough: bool = False,
) -> Installation:
    """The candidate's installation. `saved` is its result in that campaign, `with_order`.

    Unless that has the order, it is solved now. One that breaks a limit gets a note, or is refused
    if it `is_to_buy`. An earlier release's wiring is never refused so. If it `is_rough`, the
    search stops early, and a note says so unless nothing can be cheaper.
    """
    campaign, name = campaign.for_offer(candidate.wiring.offer), candidate.wiring.key[:KEY_DIGITS]
    layout = saved and saved.order and saved.order.layout
    order = order_of(candidate, campaign, saved, is_rough)
    installation = install(candidate, campaign, order)
    cost, floor = (from_units(each, MONEY_UNITS) for each in (order.cost, order.floor))
    notes = [gap_sentence(cost, floor, order.is_optimal)]
    is_old = saved and saved.simulator != SIMULATOR[saved.stage]
    if refusal := _refusal(installation, campaign, saved):
        notes.append(f"{name} has no order within the campaign's limits: {refusal}.")
        if is_to_buy and not is_old:
            raise InputError(notes[-1])
    scored = saved.cost if saved and is_old and saved.cost is not None else candidate.bill.cost
    if is_rough and not (layout or order.is_optimal):
        notes.append("This bill is rough. The export command gives the order, which may cost less.")
    elif is_old and cost != scored:
        notes.append(
            f"An earlier release priced {name} at {scored:,}, and its scores keep that cost."
            f" This is today's order for the same wiring, which costs {cost:,}."
        )
    elif not layout and cost != scored:
        notes.append(f"Its scores have a price of {scored:,}, which is only a floor.")
    if not layout and candidate.bill.may_cost_more:
        notes.append("This order is not saved, so another machine may solve it differently.")
    return installation._replace(notes=tuple(notes))


def order_of(
    candidate: Candidate, campaign: Campaign, saved: Result | None, is_rough: bool = False
) -> Order:
    """The saved one, or else one that is solved now for that offer's campaign."""
    if layout := saved and saved.order and saved.order.layout:
        return unpacked(layout, candidate.wiring.graph)
    return solve_order(candidate, Catalogue(campaign), campaign, is_rough)


def _refusal(installation: Installation, campaign: Campaign, saved: Result | None) -> str | None:
    try:
        check_limits(installation.totals, campaign)
    except Unbuildable as refusal:
        return str(refusal)
    return (saved.reason or "").rstrip(".") if saved and saved.stage == "order" else None
