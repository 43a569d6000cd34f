"""From the parts that are installed to what is paid: owned stock, spares, extras and discounts."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from fractions import Fraction
from functools import lru_cache
from typing import Literal, NamedTuple

from fabricsearch.campaign.parts import Discounts
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    Catalogue,
    Kind,
    Part,
    PartKey,
    share_off,
)
from fabricsearch.fabric.pricing.knapsack import Amounts
from fabricsearch.fabric.shape import ceil_div

Status = Literal["new", "owned", "spare"]
CENT = MONEY_UNITS // 100


class Item(NamedTuple):
    """Like parts. `steps` is the length of a fibre, or of a cable that is priced by the metre."""

    kind: Kind
    part: Part
    quantity: int
    steps: int = 0
    status: Status = "new"
    applies_to: PartKey | None = None
    """The part that a discount is on. None if it is on the whole order."""

    @property
    def unit_price(self) -> int:
        return (self.part.price + self.part.cost_per_step * self.steps) * (self.status != "owned")


def extras_for(
    switches: list[tuple[Part, int, int]], catalogue: Catalogue, in_cluster: dict[str, int]
) -> Iterator[Item]:
    """`switches` has each model with a number of them, and of ports that come into use."""
    for part, extra in catalogue.extras:
        quantity = in_cluster.get(extra.per) or sum(
            ports if extra.per == "port" else number * (extra.per == "switch")
            for model, number, ports in switches
            if model.name in extra.fits or not extra.fits
        )
        if quantity:
            yield Item("extra", part, quantity)


def order_of(
    installed: list[Item], catalogue: Catalogue, left: Counter[str] | None = None, phase: int = 0
) -> list[Item]:
    """The same with the owned switches apart, and then the spares and the discounts.

    `left` has the owned switches that earlier orders have not used, and loses those used here.
    """
    items, spares, left = list[Item](), list[Item](), left or Counter(catalogue.owned)
    for item in installed:
        is_free = item.kind == "switch" and phase >= catalogue.held_until.get(item.part.name, 0)
        if is_free and (stock := left.get(item.part.name)):
            items.append(owned := item._replace(quantity=min(stock, item.quantity), status="owned"))
            item = item._replace(quantity=item.quantity - owned.quantity)
            left[item.part.name] -= owned.quantity
        if item.quantity:
            items.append(item)
            if share := catalogue.products[item.kind, item.part.name].spares:
                spares.append(item._replace(quantity=_share(item.quantity, share), status="spare"))
    items += spares
    quantities, totals = volumes(items, catalogue)
    for key, total in totals.items():
        items += _discount(catalogue.products[key].discounts, quantities[key], total, key)
    if catalogue.discounts:
        total = _total(items)
        items += _discount(catalogue.discounts, total / MONEY_UNITS, total, None)
    return items


def least_paid(weight: int, catalogue: Catalogue) -> int:
    """No order pays less that weighs so much, or more, before the discount on its total."""
    paid = weight
    for each in catalogue.discounts:
        total = max(weight, int(each.least) * MONEY_UNITS)
        paid = min(paid, total - _share(total, each.off))
    return paid


def most_weight(paid: float, catalogue: Catalogue) -> float:
    """No order weighs more, before the discount on its total, that pays so much or less."""
    totals = ((paid / (1 - each.off), each.least * MONEY_UNITS) for each in catalogue.discounts)
    return max([paid, *(total for total, threshold in totals if total >= threshold)])


def volumes(items: list[Item], catalogue: Catalogue) -> tuple[dict[PartKey, int], ...]:
    """The quantity bought and the total of each part that has discounts."""
    quantities: dict[PartKey, int] = defaultdict(int)
    totals = quantities.copy()
    for item in items if catalogue.discounted else ():
        if (key := (item.kind, item.part.name)) in catalogue.discounted:
            quantities[key] += item.quantity * (item.status != "owned")
            totals[key] += item.quantity * item.unit_price
    return quantities, totals


def amounts_of_order(items: list[Item], catalogue: Catalogue) -> Amounts:
    """The cost includes that of the power. Spares draw none."""
    milliwatts = sum(i.part.milliwatts * i.quantity for i in items if i.status != "spare")
    return Amounts(_total(items) + milliwatts * catalogue.cost_per_milliwatt, milliwatts)


def weight_of(items: list[Item], catalogue: Catalogue) -> Amounts:
    """An order's amounts, with the catalogue's premiums on its power in the cost."""
    weight, power = amounts_of_order(items, catalogue)
    for kind, part, quantity, _, status, _ in items if any(catalogue.premiums) else ():
        premium: int = getattr(catalogue.premiums, kind, catalogue.premiums.cable)
        weight += premium * part.milliwatts * quantity * (status != "spare")
    return Amounts(weight, power)


def _total(items: list[Item]) -> int:
    return sum(item.unit_price * item.quantity for item in items)


def _discount(offered: Discounts, volume: float, total: int, key: PartKey | None) -> list[Item]:
    """The largest that the volume reaches, if any, in whole cents."""
    off = share_off(offered, volume)
    price = -(_share(total, off) // CENT * CENT)
    name = f"{100 * off:.10g}% off {key[1] if key else 'the order'}"
    return [charge("discount", name, price)._replace(applies_to=key)] if price else []


def charge(kind: Kind, name: str, price: int, quantity: int = 1) -> Item:
    """A line of an order that is only money."""
    return Item(kind, Part(price, 0, name, price, price), quantity)


def _share(whole: int, share: float) -> int:
    """A share of a count, rounded up."""
    numerator, denominator = _as_written(share)
    return ceil_div(whole * numerator, denominator)


@lru_cache(maxsize=1024)
def _as_written(share: float) -> tuple[int, int]:
    return Fraction(repr(share)).as_integer_ratio()
