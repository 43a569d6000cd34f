"""With running costs or phases, a cap on the order changes how a wiring is best bought.

Other parts may take other racks and moves, and so have other scores. No filter on saved results can
answer such a question. It is put to a *capped copy*: a future of the campaign that has the cap as
`limits.max_order`, and prices every result again. journal/capped-copy-stays.md has the reasons.
"""

import math
import re
from decimal import Decimal
from itertools import takewhile
from typing import TYPE_CHECKING

from msgspec.structs import replace

from fabricsearch.decision.filters import Bound, Figure, Filters, Question
from fabricsearch.decision.point import Point
from fabricsearch.prose import text

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign

_LARGEST_LIMIT = 1e15
_CAP_IN_A_NAME = re.compile(r": an order of at most [\d,.]+M?(?=$|: )")
"""Release 0.8.0 put this into the inputs of capped copies, and of their futures."""


def is_capping(campaign: "Campaign", filters: Filters) -> bool:
    """Whether other parts or moves could bring a wiring under the filter on the order."""
    is_apart = bool(campaign.ownership or campaign.price_per_watt or campaign.cluster.phases)
    return is_apart and 0 < cap_of(filters) < (campaign.limits.max_order or _LARGEST_LIMIT)


def cap_of(filters: Filters) -> float:
    """Return the largest order that the filters admit, or 0 if they have no cap.

    A figure that is typed as it is shown admits all that is rounded to it.
    """
    if not (isinstance(most := filters.max_order, Figure) and 0 < most < _LARGEST_LIMIT):
        return float(most or 0)
    digits, exact = Decimal(most.digits), Decimal(float.__repr__(most))
    last_digit = exact / digits * 10 ** Decimal(digits.as_tuple().exponent)
    half_way, bound = exact + last_digit / 2, Bound("order_cost", most, text.money)
    caps = half_way, half_way - min(Decimal(1), last_digit) / 1000, exact
    return next(filter(bound.keeps, map(float, caps)))


def as_shown(cap: float) -> float:
    """Drop the cents that a cap has only because amounts are shown without them."""
    return math.floor(cap) if cap >= 1000 else cap


def name_for_vendors(campaign: "Campaign") -> str:
    """Return the campaign's name, which never tells a cap."""
    return _CAP_IN_A_NAME.sub("", campaign.name)


def capped(campaign: "Campaign", filters: Filters) -> "Campaign":
    """The campaign with that filter as its limit, if it `is_capping`."""
    if not is_capping(campaign, filters):
        return campaign
    return campaign.varied(limits={"max_order": cap_of(filters)})


def is_copy_of(campaign: "Campaign", future: "Campaign") -> bool:
    """Tell whether a future of a campaign differs from it only by a cap."""
    from fabricsearch.campaign.compare import differences

    no_matter = "limits.max_order", "search.", "name", "derived"
    return all(field.startswith(no_matter) for field in differences(campaign, future))


def can_be_capped(campaign: "Campaign", filters: Filters) -> bool:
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
