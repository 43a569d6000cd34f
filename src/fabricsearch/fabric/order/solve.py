"""Find a wiring's order, and say how near it is to the cheapest."""

from collections.abc import Iterator
from contextlib import suppress
from itertools import chain

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable, Undecided
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.laying.draft import runs_of
from fabricsearch.fabric.laying.search import FAR_OFF, ROUNDING, Found, Search
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.propagation import detours_of
from fabricsearch.fabric.siting import Sited, place_and_buy
from fabricsearch.fabric.tender import protocols_for


def solve_order(
    candidate: Candidate, catalogue: Catalogue, campaign: Campaign, is_rough: bool = False
) -> Order:
    """The cheapest order that is found, for one offer's campaign and its catalogue.

    It keeps the candidate's delays and moves of cables. If none keeps the limits on cost and
    power, it is the nearest to them. Raises Unbuildable if it is proved that there is none at all,
    and Undecided if the search ends with neither an order nor a proof.
    One that `is_rough` stops within a few percent of its floor, for far less work, and is not kept.
    """
    assert candidate.sited
    if solved := [] if is_rough else candidate.sited.solved:
        return solved[0]
    best: Found | None = None
    is_hopeless, price = True, candidate.sited.deal.rank.present_cost
    for sited in chain([candidate.sited], _other_placings(candidate, catalogue, campaign)):
        if best and sited.deal.rank.present_cost * (1 + FAR_OFF) >= best.cost:
            continue
        own, has_proof = _solved(sited, candidate.wiring.graph, catalogue, campaign, is_rough)
        best = own if own and not (best and best[:3] <= own[:3]) else best
        is_hopeless &= has_proof
        if best and best.cost <= price * (1 + FAR_OFF):
            break
    if best:
        solved.append(best.order._replace(is_hopeless=is_hopeless and any(best[:2])))
        return solved[0]
    why = "its links do not meet as the quote's shuffles need, or too many media share its switches"
    if is_hopeless:
        raise Unbuildable("switch_ports", f"its full switches' cages cannot seat every link: {why}")
    raise Undecided(
        "switch_ports",
        "no way was found to seat every link in its full switches' cages, though one may exist",
    )


def _solved(
    sited: Sited, graph: Graph, catalogue: Catalogue, campaign: Campaign, is_rough: bool
) -> tuple[Found | None, bool]:
    """Return the best order, and whether it is proved that none keeps the limits.

    Protocols go from the lowest floor up, so most of the rest need no search.
    """
    runs = runs_of(wanted := sited.deal.wanted, graph, catalogue)
    searches = [
        Search(sited, runs, each, campaign, is_rough) for each in protocols_for(wanted, catalogue)
    ]
    best = None
    for search in sorted(searches, key=lambda each: each.floor):
        best = search.improve(best)
    is_hopeless = all(search.is_hopeless for search in searches)
    if not best:
        return None, is_hopeless
    floor = min(search.floor for search in searches)
    is_optimal = not any(best[:2]) and best.cost <= floor + ROUNDING
    floor = best.cost if is_optimal else min(floor, best.cost)
    order = best.order._replace(floor=int(floor), is_optimal=is_optimal)
    return best._replace(order=order), is_hopeless


def _other_placings(
    candidate: Candidate, catalogue: Catalogue, campaign: Campaign
) -> Iterator[Sited]:
    """The priced models may lack cages where the racks have no room for cheap others.

    So the wiring is placed without each in turn, if that leaves its delays and moves as they are.
    """
    assert candidate.sited
    (_, (compact, _, gpus, switches, _), price, rollout, _), _, room, _ = candidate.sited
    tried = {_racks(candidate.sited)}
    for model in price.models if room is not None else ():
        with suppress(Unbuildable):
            others = catalogue.avoiding(frozenset([model.name]))
            sited = place_and_buy(compact, gpus, switches, others, campaign, lambda _: True)
            detours, own = (
                detours_of(compact, sited.deal.wanted.plan, catalogue.floor),
                sited.deal.rollout,
            )
            moves_alike = True
            if own and rollout:
                moves_alike = np.array_equal(own.schedule.home, rollout.schedule.home)
            is_alike = np.array_equal(detours.longest_s, candidate.detours.longest_s)
            if moves_alike and is_alike and _racks(sited) not in tried:
                tried.add(_racks(sited))
                yield sited


def _racks(sited: Sited) -> bytes:
    return np.array(sited.deal.wanted.plan.places).tobytes()
