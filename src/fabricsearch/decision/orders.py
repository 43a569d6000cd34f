"""Scores carry a price, which no order is below. What is bought is decided by orders.

Every finalist is ordered, and its order's cost and power then stand for its price in each ranking.
If that makes another wiring the best, it becomes a finalist in turn. So a settled pick has been
held against the order of every wiring whose price could beat it.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from fabricsearch.decision.records import Front
from fabricsearch.simulate.result import SIMULATOR, Result


class Orders:
    """A campaign's saved orders."""

    def __init__(self, orders: Iterable[Result] = ()) -> None:
        self.by_key: dict[str, Result] = {}
        for order in orders:
            self.add(order)

    def add(self, order: Result) -> None:
        """Take in a result of the stage `order`."""
        self.by_key[order.key] = without_layout(order)

    def priced(self, result: Result) -> Result:
        """The scores with the cost and the power of their wiring's order, if that is saved.

        Scores that had those exactly stay as they were saved.
        """
        saved = self.by_key.get(result.key)
        if not (saved and saved.order and result.outcome == "scored"):
            return result
        if not result.may_cost_more and _totals(result) == _totals(saved):
            return result
        return with_order(result, saved)

    def front(self, front: Front) -> Front:
        """The same members, each `priced`, and still in the order of their costs."""
        members = sorted(map(self.priced, front.members), key=lambda each: each.cost or 0)
        return replace(front, members=members)

    def lacking(self, finalists: Iterable[Result]) -> list[str]:
        """The keys of those that have yet to be ordered. An earlier release's never are."""
        current = (each for each in finalists if each.simulator == SIMULATOR[each.stage])
        return [*{each.key: None for each in current if each.key not in self.by_key}]


def with_order(result: Result, order: Result | None) -> Result:
    """The result with an order, and with its cost and power. A failed order takes its place."""
    if not (order and order.order):
        return replace(order, design=result.design) if order else result
    paid = zip(result.phases, order.order.paid, strict=False)
    phases = tuple(replace(phase, cost=cost) for phase, cost in paid)
    return replace(result, order=order.order, may_cost_more=False, phases=phases, **_totals(order))


def _totals(result: Result) -> dict[str, object]:
    return {"cost": result.cost, "order_cost": result.order_cost, "watts": result.watts}


def without_layout(order: Result) -> Result:
    """An order's result as lists have it, with its totals alone."""
    return replace(order, order=replace(order.order, layout=b"")) if order.order else order
