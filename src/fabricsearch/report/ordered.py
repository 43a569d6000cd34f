"""The order that a bill or an export shows, and what its reader must know of it."""

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.point import KEY_DIGITS
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.installation import Installation, install
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, from_units
from fabricsearch.simulate.result import SIMULATOR, Result


def installed(candidate: Candidate, campaign: Campaign, saved: Result | None) -> Installation:
    """The candidate's installation. `saved` is its result in that campaign, if it has one."""
    campaign = campaign.for_offer(candidate.wiring.offer)
    order = solve_order(candidate, Catalogue(campaign), campaign)
    installation = install(candidate, campaign, order)
    cost, notes = from_units(order.cost, MONEY_UNITS), []
    if saved and saved.simulator != SIMULATOR[saved.stage] and saved.cost not in (None, cost):
        notes.append(
            f"An earlier release priced {saved.key[:KEY_DIGITS]} at {saved.cost:,}, and its scores"
            f" keep that cost. This is today's order for the same wiring, which costs {cost:,}."
        )
    return installation._replace(notes=tuple(notes))
