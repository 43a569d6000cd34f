"""With running costs, a cap on the order changes which parts a wiring is best bought with.

A result has one bill, so no filter on it can answer such a question. It is put to a *capped copy*:
a future of the campaign that has the cap as `limits.max_order`, and prices every result again.
"""

import hashlib
from collections.abc import Iterable
from itertools import takewhile

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.own import as_weighed
from fabricsearch.decision.point import Point
from fabricsearch.decision.records import Proposal, Status

_LARGEST_LIMIT = 1e15


def is_capping(campaign: Campaign, filters: Filters) -> bool:
    """Whether other parts could bring a wiring of this campaign under the filter on the order."""
    has_running_costs = bool(campaign.ownership or campaign.price_per_watt)
    limit = campaign.limits.max_order or _LARGEST_LIMIT
    return has_running_costs and 0 < (filters.max_order or 0) < limit


def capped(campaign: Campaign, filters: Filters) -> Campaign:
    """The campaign with that filter as its limit, if it `is_capping`."""
    if not is_capping(campaign, filters):
        return campaign
    return campaign.varied(limits={"max_order": float(filters.max_order or 0)})


def can_be_capped(campaign: Campaign, filters: Filters) -> bool:
    """Whether it `is_capping`, and that limit is not known to refuse every wiring."""
    from fabricsearch.fabric.feasibility import feasibility_problems

    return is_capping(campaign, filters) and not any(
        "max_order" in each.path for each in feasibility_problems(capped(campaign, filters))
    )


def uncapped(question: Question) -> Question:
    """The same without its filter on the order."""
    return replace(question, filters=replace(question.filters, max_order=None))


def over_the_cap(order: list[Point], filters: Filters) -> int:
    """How many wirings fail only that filter, and come before their offer's first that passes.

    A cap only makes wirings dearer, so with none of those it changes no offer's best.
    """
    others = replace(filters, max_order=None)
    by_offer: dict[str, list[Point]] = {}
    for point in filter(others.admits, order):
        by_offer.setdefault(point.result.design.offer, []).append(point)
    ahead = (takewhile(lambda point: not filters.admits(point), own) for own in by_offer.values())
    return sum(1 for own in ahead for _ in own)


def copy_digest(status: Status, proposals: Iterable[Proposal], filters: Filters) -> str:
    """It names the copy that has this cap, and every wiring that the campaign has now."""
    state = float(filters.max_order or 0), status.wirings, sorted(as_weighed(proposals))
    return hashlib.sha256(repr(state).encode()).hexdigest()
