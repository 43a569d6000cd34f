"""Find a wiring's order, and say how near it is to the cheapest."""

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.laying.draft import runs_of
from fabricsearch.fabric.laying.search import ROUNDING, Search
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.siting import Sited
from fabricsearch.fabric.tender import protocols_for


def solve_order(candidate: Candidate, catalogue: Catalogue, campaign: Campaign) -> Order:
    """The cheapest order that is found, for one offer's campaign and its catalogue.

    It keeps the candidate's placing and moves of cables. If none keeps the limits on cost and
    power, it is the nearest to them. Raises Unbuildable if none is found at all.
    """
    assert candidate.sited
    if not candidate.sited.solved:
        candidate.sited.solved.append(_solved(candidate, candidate.sited, catalogue, campaign))
    return candidate.sited.solved[0]


def _solved(candidate: Candidate, sited: Sited, catalogue: Catalogue, campaign: Campaign) -> Order:
    """Protocols go from the lowest floor up, so most of the rest need no search."""
    runs = runs_of(wanted := sited.deal.wanted, candidate.wiring.graph, catalogue)
    searches = [Search(sited, runs, each, campaign) for each in protocols_for(wanted, catalogue)]
    best = None
    for search in sorted(searches, key=lambda each: each.floor):
        best = search.improve(best)
    floor = min(search.floor for search in searches)
    if not best:
        raise Unbuildable(
            "switch_ports",
            "no way was found to seat every link in the switches' cages: its links do not meet as "
            "the quote's shuffles need, or too many media share its full switches",
        )
    is_optimal = not any(best[:2]) and best.cost <= floor + ROUNDING
    floor = best.cost if is_optimal else min(floor, best.cost)
    return best.order._replace(floor=int(floor), is_optimal=is_optimal)
