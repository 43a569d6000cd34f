"""The order that a bill or an export shows, and what its reader must know of it."""

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.point import KEY_DIGITS
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.installation import Installation, install
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.order.stored import unpacked
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, from_units
from fabricsearch.report.gaps import gap_sentence
from fabricsearch.simulate.result import SIMULATOR, Result


def installed(candidate: Candidate, campaign: Campaign, saved: Result | None) -> Installation:
    """The candidate's installation. `saved` is its result in that campaign, `with_order`.

    Unless a saved order has it, the order is solved now.
    """
    campaign, name = campaign.for_offer(candidate.wiring.offer), candidate.wiring.key[:KEY_DIGITS]
    if saved and saved.stage == "order" and saved.outcome == "failed":
        raise InputError(f"{name} cannot be ordered: {saved.reason}")
    if layout := saved and saved.order and saved.order.layout:
        order = unpacked(layout, candidate.wiring.graph)
    else:
        order = solve_order(candidate, Catalogue(campaign), campaign)
    installation = install(candidate, campaign, order)
    cost, floor = (from_units(each, MONEY_UNITS) for each in (order.cost, order.floor))
    notes = [gap_sentence(cost, floor, order.is_optimal)]
    if saved and saved.simulator != SIMULATOR[saved.stage] and saved.cost not in (None, cost):
        notes.append(
            f"An earlier release priced {name} at {saved.cost:,}, and its scores keep that cost."
            f" This is today's order for the same wiring, which costs {cost:,}."
        )
    elif not layout and cost != candidate.bill.cost:
        notes.append(f"Its scores have a price of {candidate.bill.cost:,}, which is only a floor.")
    if not layout and candidate.bill.may_cost_more:
        notes.append(
            "This order is not saved, and another machine may solve it differently. Export the bill"
            " and the cable list on one."
        )
    return installation._replace(notes=tuple(notes))
