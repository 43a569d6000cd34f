"""What a wiring costs with a share off its vendor's prices.

Power, moves of cables and the parts that all offers share cost what they did. Replacing the
vendor's own parts falls with their prices. An order that falls below a discount's threshold loses
the discount, so the cost falls with the cut in straight lines, with steps up between them.
"""

from itertools import pairwise
from math import inf
from operator import add, mul, sub

from fabricsearch.campaign.phases import weights_of
from fabricsearch.decision.point import Point
from fabricsearch.decision.shared_parts import SharedParts
from fabricsearch.fabric.pricing.catalogue import share_off
from fabricsearch.fabric.pricing.needs import unpacked

Window = tuple[float, float]
"""The cuts from one to another."""
_Split = tuple[float, float]
"""Of an amount, the part that no cut lowers, and the part that falls with the vendor's prices."""


class Cuts:
    """Those of one wiring, with the parts that it has now."""

    def __init__(self, point: Point, shared: SharedParts) -> None:
        result, campaign = point.result, shared.campaign
        per_watt = campaign.price_per_watt
        self._discounts = shared.offer.hardware.discounts + campaign.hardware.discounts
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
        upkeeps = [own * upkeep for own in paid]
        if result.order and result.order.spent:
            upkeeps = [sum(part.upkeep for part in own) for own in result.order.spent]
        paid = [max(own, 1e-9) for own in map(sub, paid, upkeeps)]
        if (
            self._discounts
            and (needs := unpacked(result.needs))
            and len(needs.cents_off) == len(paid)
        ):
            totals = [own + off / 100 for own, off in zip(paid, needs.cents_off, strict=True)]
        else:  # No discount was reached, or the result is of 0.6.0 or before.
            totals = [own / (1 - share_off(self._discounts, own)) for own in paid]
        totals = [round(total, 4) or total for total in totals]
        for_shared, of_shared = zip(*shared.spent(result, totals), strict=True)
        self._own = [max(own, 1e-9) for own in map(sub, totals, for_shared)]
        self._shared = [*map(sub, totals, self._own)]
        """These two make each order's total, before the discount on it."""
        self._upkeep = [max(own, 0) for own in map(sub, upkeeps, of_shared)]
        self._kept = [*map(add, self._kept, map(sub, upkeeps, self._upkeep))]
        self._rounding = point.cost - sum(map(mul, costs, self._worth))

    def cost_after(self, cut: float) -> float:
        """Its present cost."""
        phases = zip(self._worth, self._costs(cut), strict=True)
        return self._rounding + sum(w * (fixed + (1 - cut) * own) for w, (fixed, own) in phases)

    def within(self, most_cost: float, most_paid: float, most_order: float = inf) -> list[Window]:
        """The cuts that keep its present cost, all that is paid and its orders within these."""
        steps = {
            1 - (discount.least - shared) / own
            for discount in self._discounts
            for shared, own in zip(self._shared, self._own, strict=True)
            if discount.least > shared
        }
        ones, windows = [1.0] * len(self._kept), list[Window]()
        for low, high in pairwise([-inf, *sorted(steps), inf]):
            costs = self._costs(cut := 1 if high == inf else max(high - 1, (low + high) / 2))
            least = max(
                _least_cut(self._orders(cut), ones, most_order),
                _least_cut(costs, self._worth, most_cost - self._rounding),
                _least_cut(costs, ones, most_paid),
            )
            if least <= low and windows:
                windows[-1] = windows[-1][0], high
            elif least <= high:
                windows.append((max(least, low), high))
        return windows

    def _costs(self, cut: float) -> list[_Split]:
        """All that each phase pays, as `_orders` counts its order."""
        phases = zip(self._orders(cut), self._kept, self._upkeep, strict=True)
        return [(fixed + kept, own + upkeep) for (fixed, own), kept, upkeep in phases]

    def _orders(self, cut: float) -> list[_Split]:
        """Each order at today's prices, with the discount that it has after the cut."""
        left, orders = max(0, 1 - cut), []
        for shared, own in zip(self._shared, self._own, strict=True):
            share = 1 - share_off(self._discounts, shared + left * own)
            orders.append((shared * share, own * share))
        return orders


def _least_cut(amounts: list[_Split], weights: list[float], most: float) -> float:
    """Return the cut that brings the weighted sum of the amounts down to `most`."""
    fixed, own = (sum(map(mul, weights, column)) for column in zip(*amounts, strict=True))
    return 1 - (most - fixed) / own
