"""What a wiring costs with a share off its vendor's prices.

Power and moves of cables cost what they did, and replaced parts fall with the prices. An order that
falls below a discount's threshold loses the discount, so the cost falls with the cut in straight
lines, with steps up between them.
"""

from itertools import pairwise
from math import inf
from operator import add, mul

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import weights_of
from fabricsearch.decision.point import Point
from fabricsearch.fabric.pricing.catalogue import share_off
from fabricsearch.fabric.pricing.needs import unpacked

Window = tuple[float, float]
"""The cuts from one to another."""


class Cuts:
    """Those of one wiring, with the parts that it has now."""

    def __init__(self, point: Point, campaign: Campaign) -> None:
        result, per_watt = point.result, campaign.price_per_watt
        [offer] = (
            o for o in campaign.offers if o.name == campaign.offer_named(result.design.offer)
        )
        self._discounts = offer.hardware.discounts + campaign.hardware.discounts
        costs, self._kept, self._worth = [point.cost], [(point.watts or 0) * per_watt], [1.0]
        if phases := result.phases:
            costs = [phase.cost for phase in phases]
            self._worth = [*map(float, weights_of(campaign).of_cost)]
            self._kept = [
                (phase.watts - before) * per_watt
                + phase.moved_cables * campaign.growth.price_per_move
                for phase, before in zip(phases, [0, *(p.watts for p in phases)], strict=False)
            ]
        paid = [max(cost - kept, 1e-9) for cost, kept in zip(costs, self._kept, strict=True)]
        upkeep = 1 - point.order_cost / sum(paid) if campaign.ownership else 0
        self._upkeep = [own * upkeep for own in paid]
        paid = [max(own * (1 - upkeep), 1e-9) for own in paid]
        if (
            self._discounts
            and (needs := unpacked(result.needs))
            and len(needs.cents_off) == len(paid)
        ):
            totals = [own + off / 100 for own, off in zip(paid, needs.cents_off, strict=True)]
        else:  # No discount was reached, or the result is of 0.6.0 or before.
            totals = [own / (1 - share_off(self._discounts, own)) for own in paid]
        self._totals = [round(total, 4) or total for total in totals]
        """Each order's, before the discount on it."""
        self._rounding = point.cost - sum(map(mul, costs, self._worth))

    def cost_after(self, cut: float) -> float:
        """Its present cost."""
        orders = zip(self._worth, self._kept, self._falling(cut), strict=True)
        return self._rounding + sum(worth * (kept + (1 - cut) * bid) for worth, kept, bid in orders)

    def within(self, most_cost: float, most_paid: float, most_order: float = inf) -> list[Window]:
        """The cuts that keep its present cost, all that is paid and its orders within these."""
        steps = {1 - d.least / total for d in self._discounts if d.least for total in self._totals}
        limits = (self._worth, most_cost - self._rounding), ([1.0] * len(self._kept), most_paid)
        windows: list[Window] = []
        for low, high in pairwise([-inf, *sorted(steps), inf]):
            falling = self._falling(cut := 1 if high == inf else max(high - 1, (low + high) / 2))
            least = max(
                1 - most_order / sum(self._bids(cut)),
                *(
                    1 - (most - sum(map(mul, worth, self._kept))) / sum(map(mul, worth, falling))
                    for worth, most in limits
                ),
            )
            if least <= low and windows:
                windows[-1] = windows[-1][0], high
            elif least <= high:
                windows.append((max(least, low), high))
        return windows

    def _falling(self, cut: float) -> list[float]:
        """All that falls with each order's prices."""
        return [*map(add, self._bids(cut), self._upkeep)]

    def _bids(self, cut: float) -> list[float]:
        """Each order at today's prices, with the discount that it has after the cut."""
        left = max(0, 1 - cut)
        return [total * (1 - share_off(self._discounts, left * total)) for total in self._totals]
