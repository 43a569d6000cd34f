"""From the parts that are installed to what is paid: owned stock, spares, extras and discounts."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from fractions import Fraction
from functools import lru_cache
from typing import Literal, NamedTuple, get_args

from fabricsearch.campaign.parts import Discounts
from fabricsearch.fabric.pricing.bill import Amounts
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    Catalogue,
    Kind,
    Part,
    PartKey,
    Unordered,
    share_off,
)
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


def cluster_extras(gpus: list[int], catalogue: Catalogue) -> Iterator[tuple[int, Part, int]]:
    """The phase and quantity of each extra that no switch decides. Each phase adds so many GPUs."""
    for part, extra in catalogue.extras:
        if extra.per == "fabric":
            yield 0, part, 1
        elif whole := catalogue.in_cluster.get(extra.per):
            yield from ((phase, part, whole * own // sum(gpus)) for phase, own in enumerate(gpus))


def order_of(installed: list[Item], catalogue: Catalogue, owned: Mapping[str, int]) -> list[Item]:
    """The same with so many `owned` switches apart, and then the spares and the discounts."""
    items, spares = list[Item](), list[Item]()
    for item in installed:
        if item.kind == "switch" and (stock := min(item.quantity, owned.get(item.part.name, 0))):
            items.append(item._replace(quantity=stock, status="owned"))
            item = item._replace(quantity=item.quantity - stock)
        if item.quantity:
            items.append(item)
            if share := catalogue.products[item.kind, item.part.name].spares:
                spares.append(item._replace(quantity=_share(item.quantity, share), status="spare"))
    items += spares
    quantities, totals = _volumes(items, catalogue)
    for key, total in totals.items():
        items += _discount(catalogue.products[key].discounts, quantities[key], total, key)
    if catalogue.discounts:
        total = _total(items)
        items += _discount(catalogue.discounts, total / MONEY_UNITS, total, None)
    return items


def _volumes(items: list[Item], catalogue: Catalogue) -> tuple[dict[PartKey, int], ...]:
    """The quantity bought and the total of each part that has discounts."""
    quantities: dict[PartKey, int] = defaultdict(int)
    totals = quantities.copy()
    for item in items if catalogue.discounted else ():
        if (key := (item.kind, item.part.name)) in catalogue.discounted:
            quantities[key] += item.quantity * (item.status != "owned")
            totals[key] += item.quantity * item.unit_price
    return quantities, totals


def amounts_of_order(items: list[Item]) -> Amounts:
    """The cost includes that of running the parts. Spares do not run."""
    running = [(item.part, item.quantity) for item in items if item.status != "spare"]
    cost = _total(items) + sum((part.cost - part.price) * number for part, number in running)
    order = _total([item for item in items if item.kind not in get_args(Unordered)])
    return Amounts(cost, sum(part.milliwatts * number for part, number in running), order)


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
    numerator, denominator = as_written(share).as_integer_ratio()
    return ceil_div(whole * numerator, denominator)


@lru_cache(maxsize=1024)
def as_written(share: float) -> Fraction:
    """The decimal that the user wrote."""
    return Fraction(repr(share))
