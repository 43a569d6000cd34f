"""What a reader is told of prices that are only floors, and of how good an order is."""

from collections.abc import Iterable

from fabricsearch.decision.point import KEY_DIGITS
from fabricsearch.prose import text
from fabricsearch.simulate.result import Result

_REFUSALS_SHOWN = 3


def gap_sentence(cost: float, floor: float, is_optimal: bool) -> str:
    """How far an order can be from the cheapest."""
    if is_optimal or floor >= cost:
        return "The order is proved to be the cheapest for these racks."
    share = _rounded_up(1 - floor / cost)
    gap = f" None for these racks costs under {floor:,}, which is {share} less."
    return "The order is not proved to be the cheapest." + gap * bool(floor)


def floor_notes(members: Iterable[Result]) -> list[str]:
    """A front's warning, if any member's order may cost more than its price."""
    return [
        "A wiring whose cost is marked as a floor has no order yet. Its order may cost far more,"
        " draw another power or fail, and the front then changes."
    ] * any(member.may_cost_more for member in members)


def no_order(order: Result | None) -> dict[str, str]:
    """Return what JSON says beside a wiring's scores if its order has failed."""
    if order and order.stage == "order" and order.outcome == "failed":
        return {"no_order": order.reason or ""}
    return {}


def cost_notes(result: Result, order: Result | None = None) -> list[str]:
    """Why one wiring cannot be bought at the cost that it is shown with, if it cannot."""
    if refusal := no_order(order):
        return [f"It cannot be bought, since it has no order: {refusal['no_order'].rstrip('.')}."]
    return ["Its cost is a floor until it is ordered."] * result.may_cost_more


def order_notes(pick: Result, orders: Iterable[Result]) -> list[str]:
    """What a pick's cost is, unless it is plainly exact, and which wirings have no order."""
    notes = cost_notes(pick)
    if pick.order and pick.cost and not pick.order.is_optimal:
        notes.append(gap_sentence(pick.cost, pick.order.floor, pick.order.is_optimal))
    return notes + refusal_notes(orders)


def refusal_notes(orders: Iterable[Result]) -> list[str]:
    """Which of those wirings have no order, and why."""
    notes, refused = [], [each for each in orders if each.outcome == "failed"]
    for each in refused[:_REFUSALS_SHOWN]:
        reason = (each.reason or "").rstrip(".")
        notes.append(f"{each.key[:KEY_DIGITS]} is passed over, since it has no order: {reason}.")
    if more := len(refused[_REFUSALS_SHOWN:]):
        notes.append(f"So {'is' if more == 1 else 'are'} {text.count(more, 'other')}.")
    return notes


def _rounded_up(share: float) -> str:
    return f"{-(-share // 1e-4) / 100:.2f}%"
