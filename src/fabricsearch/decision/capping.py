"""A cap on the order, or on the power, can change how a wiring is best bought.

Other parts may take other racks and moves, and so have other scores. No filter on saved results can
answer such a question. It is put to a *capped copy*: a future of the campaign that has the caps as
`limits.max_order` and `limits.max_watts`, and prices every result again.
journal/capped-copy-stays.md has the reasons.
"""

import math
import re
from collections import defaultdict
from collections.abc import Callable
from decimal import Decimal
from itertools import compress, pairwise, takewhile
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from fabricsearch.decision.filters import Bound, Figure, Filters, Question
from fabricsearch.decision.point import Point
from fabricsearch.prose import text

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign

_LARGEST_LIMIT = 1e15
_CAP_IN_A_NAME = re.compile(r": an order of at most [\d,.]+M?(?=$|: )")
"""Release 0.8.0 put this into the inputs of capped copies, and of their futures."""


class Caps(NamedTuple):
    """The limits that a capped copy adds to its campaign's. One that it does not add is 0."""

    max_order: float = 0
    max_watts: float = 0

    @classmethod
    def between(cls, campaign: "Campaign", copy: "Campaign") -> "Caps":
        """Return those of a copy that has been made."""
        pairs = ((getattr(each.limits, name) for each in (campaign, copy)) for name in cls._fields)
        return cls(*(cap if cap and cap != own else 0 for own, cap in pairs))

    def limits(self) -> dict[str, float]:
        """Return those that are set, by the names that both limits and filters give them."""
        return {name: cap for name, cap in self._asdict().items() if cap}

    def words(self) -> str:
        """Return them as in `an order of at most 286,000`."""
        order, watts = (f"{as_shown(cap):,.15g}" for cap in self)
        each = f"an order of at most {order}", f"a power of at most {watts} W"
        return " and ".join(compress(each, self))


def caps_of(campaign: "Campaign", filters: Filters) -> Caps:
    """Return the filters on the order and on the power, if other parts or moves could keep them."""
    is_apart = bool(campaign.ownership or campaign.price_per_watt or campaign.cluster.phases)
    order, watts, own = cap_of(filters), _most(filters.max_watts, text.power), campaign.limits
    caps_order = is_apart and 0 < order < (own.max_order or _LARGEST_LIMIT)
    caps_watts = 0 < watts < (own.max_watts or _LARGEST_LIMIT) and has_cooler_parts(campaign)
    return Caps(order if caps_order else 0, watts if caps_watts else 0)


def is_capping(campaign: "Campaign", filters: Filters) -> bool:
    """Tell whether the filters have any such cap."""
    return any(caps_of(campaign, filters))


def has_cooler_parts(campaign: "Campaign") -> bool:
    """Tell whether a wiring may draw less with other parts than those of its price.

    It cannot if the quote is plain, and no part is both cooler and dearer than another of its kind.
    """
    for hardware in (each.hardware for each in campaign.by_offer().values()):
        parts = *hardware.switches, *hardware.nics, *hardware.cables, *hardware.modules
        if not any(getattr(part, "watts", 0) for part in (*parts, *hardware.extras)):
            continue
        mixes_cards = campaign.limits.max_nics_per_gpu > 1 and len(hardware.nics) > 1
        wear_differs = campaign.ownership and any(p.failures_per_year is not None for p in parts)
        if not hardware.is_plain or len(hardware.by_protocol()) > 1 or mixes_cards or wear_differs:
            return True
        kinds = defaultdict[object, list[tuple[float, ...]]](list)
        for kind, devices in ("switch", hardware.switches), ("nic", hardware.nics):
            kinds[kind] += ((each.watts, each.price, 0) for each in devices)
        for cable in hardware.cables:
            kinds[cable.gbps].append((cable.watts, cable.price, cable.price_per_m))
        by_power = (pair for own in kinds.values() for pair in pairwise(sorted(own)))
        if any(cool[1] > hot[1] or cool[2] > hot[2] for cool, hot in by_power):
            return True
    return False


def cap_of(filters: Filters) -> float:
    """Return the largest order that the filters admit, or 0 if they have no cap."""
    return _most(filters.max_order, text.money)


def _most(most: float | None, show: Callable[[float], str]) -> float:
    """A figure that is typed as it is shown admits all that is rounded to it."""
    if not (isinstance(most, Figure) and 0 < most < _LARGEST_LIMIT):
        return float(most or 0)
    digits, exact = Decimal(most.digits), Decimal(float.__repr__(most))
    last_digit = exact / digits * 10 ** Decimal(digits.as_tuple().exponent)
    half_way, bound = exact + last_digit / 2, Bound("", most, show)
    caps = half_way, half_way - min(Decimal(1), last_digit) / 1000, exact
    return next(filter(bound.keeps, map(float, caps)))


def as_shown(cap: float) -> float:
    """Drop the cents that a cap has only because amounts are shown without them."""
    return math.floor(cap) if cap >= 1000 else cap


def name_for_vendors(campaign: "Campaign") -> str:
    """Return the campaign's name, which never tells a cap."""
    return _CAP_IN_A_NAME.sub("", campaign.name)


def capped(campaign: "Campaign", filters: Filters) -> "Campaign":
    """Return the campaign with the filters' caps as its limits."""
    limits = caps_of(campaign, filters).limits()
    return campaign.varied(limits=limits) if limits else campaign


def is_copy_of(campaign: "Campaign", future: "Campaign") -> bool:
    """Tell whether a future of a campaign differs from it only by a cap."""
    from fabricsearch.campaign.compare import differences

    no_matter = "limits.max_order", "limits.max_watts", "search.", "name", "derived"
    return all(field.startswith(no_matter) for field in differences(campaign, future))


def can_be_capped(campaign: "Campaign", filters: Filters) -> bool:
    """Whether it `is_capping`, and those limits are not known to refuse every wiring."""
    from fabricsearch.fabric.feasibility import feasibility_problems

    limits = caps_of(campaign, filters).limits().keys()
    return bool(limits) and all(
        limits.isdisjoint(each.path) for each in feasibility_problems(capped(campaign, filters))
    )


def uncapped(question: Question, caps: Caps) -> Question:
    """The same without its filters for those caps."""
    return replace(question, filters=replace(question.filters, **dict.fromkeys(caps.limits())))


def over_the_cap(order: list[Point], filters: Filters, caps: Caps) -> int:
    """How many wirings fail only those caps, and come before their offer's first that passes.

    A cap only makes wirings dearer, so with none of those it changes no offer's best.
    """
    others = uncapped(Question(None, filters), caps).filters
    by_offer: dict[str, list[Point]] = {}
    for point in filter(others.admits, order):
        by_offer.setdefault(point.result.design.offer, []).append(point)
    ahead = (takewhile(lambda point: not filters.admits(point), own) for own in by_offer.values())
    return sum(1 for own in ahead for _ in own)
