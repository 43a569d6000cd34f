"""The one source of a wiring's figures: its cost, its power, and the parts that can fail.

Scores carry a price. One that `may_cost_more` is only a floor on the cost, and says nothing certain
of the rest, so the wiring's saved order overrules it. A wiring whose order has failed cannot be
bought. Fronts, contenders, rankings and files all take their results through `Orders`.
"""

from collections.abc import Iterable
from typing import Any

from msgspec.structs import asdict, replace

from fabricsearch.simulate.result import SIMULATOR, Result


class Orders:
    """The orders in a prefix of a campaign's log."""

    def __init__(self, results: Iterable[Result] = ()) -> None:
        """Results of other stages are passed over."""
        self.by_key: dict[str, Result] = {}
        self.position = 0
        """That of the newest."""
        for result in results:
            if result.stage == "order":
                self.add(result)

    def add(self, order: Result) -> None:
        """Take in a result of the stage `order`."""
        self.by_key[order.key] = without_layout(order)
        self.position = max(self.position, order.position)

    def priced(self, result: Result) -> Result:
        """The scores, `priced_by` their wiring's order."""
        return priced_by(result, self.by_key.get(result.key))

    def payable(self, results: Iterable[Result]) -> list[Result]:
        """The results, each `priced`, without those of wirings that cannot be bought."""
        return [self.priced(result) for result in results if not self.refusal(result.key)]

    def front(self, results: Iterable[Result]) -> list[Result]:
        """The front of one stage's results, at what they cost to buy."""
        from fabricsearch.search.front import front_of  # It loads numpy.

        return front_of(self.payable(results))

    def refusal(self, key: str) -> Result | None:
        """The wiring's order, if that has failed."""
        saved = self.by_key.get(key)
        return saved if saved and saved.outcome == "failed" else None

    def lacking(self, results: Iterable[Result]) -> list[str]:
        """The keys of those that have yet to be ordered. An earlier release's never are."""
        current = (each for each in results if each.simulator == SIMULATOR[each.stage])
        return [*{each.key: None for each in current if each.key not in self.by_key}]


def priced_by(result: Result, order: Result | None) -> Result:
    """The scores with the figures of their wiring's order, if it has one that has not failed.

    Scores that had those exactly stay as they were saved.
    """
    return (
        with_order(result, order) if order and order.order and order.overrules(result) else result
    )


def with_order(result: Result, order: Result | None) -> Result:
    """The result with an order, and with that order's figures. A failed order takes its place."""
    if not (order and (saved := order.order)):
        return replace(order, design=result.design) if order else result
    figures: dict[str, Any] = {
        "cost": order.cost,
        "order_cost": order.order_cost,
        "watts": order.watts,
    }
    by_phase: list[dict[str, Any]] = [{"cost": cost} for cost in saved.paid]
    if saved.installed:
        figures |= asdict(saved.installed[-1]) | {"failure_rates": order.failure_rates}
        for own, installed in zip(by_phase, saved.installed, strict=True):
            own |= asdict(installed)
    else:  # Release 0.8.0 saved only the whole wiring's power.
        by_phase[-1]["watts"] = order.watts
    phases = tuple(
        replace(phase, **own) for phase, own in zip(result.phases, by_phase, strict=False)
    )
    return replace(result, order=saved, may_cost_more=False, phases=phases, **figures)


def without_layout(order: Result) -> Result:
    """An order's result as lists have it, with its totals alone."""
    if not (order.order and order.order.layout):
        return order
    return replace(order, order=replace(order.order, layout=b""))
