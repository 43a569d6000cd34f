"""Count an order's parts from its seats, and its money from the quote, all in integers.

It shares no code with the pricing that wrote the order's lines.
"""

from collections import Counter
from decimal import Decimal
from fractions import Fraction
from math import ceil
from typing import NamedTuple, cast

import numpy as np

from fabricsearch.campaign.hardware import Hardware
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Discounts, Product
from fabricsearch.campaign.phases import weights_of
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.order.columns import require, tallied
from fabricsearch.fabric.order.fitted import Fitted, fitted
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.order.seats import Seated, models_of
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Kind, PartKey
from fabricsearch.fabric.pricing.terms import Item

Quantities = Counter[tuple[str, str, int]]
"""By kind, name, and the length of a cable that is priced by the metre."""
_CENT = MONEY_UNITS // 100


class Totals(NamedTuple):
    """What an order comes to, in money units."""

    cost: int
    """At present value."""
    paid: tuple[int, ...]
    """When each phase starts."""
    milliwatts: int
    order: int
    """What all phases pay the vendor."""
    fitted: tuple[Fitted, ...]
    """By phase."""


def recount(order: Order, seated: Seated, campaign: Campaign, quote: Hardware) -> Totals:
    """Raises FaultyOrder unless each phase's lines are those of the parts that it installs."""
    lists = quote.switches, quote.nics, quote.cables, quote.modules, quote.fibres, quote.extras
    kinds = zip(("switch", "nic", "cable", "module", "fibre", "extra"), lists, strict=True)
    products = {(kind, each.name): each for kind, listed in kinds for each in listed}
    stock = Counter({switch.name: switch.owned for switch in quote.switches})
    worths = weights_of(campaign).of_cost if campaign.cluster.phases else (Decimal(1),)
    per_milliwatt = _units(campaign.price_per_watt, MONEY_UNITS // POWER_UNITS)
    per_move, cost, paid, power = _units(campaign.growth.price_per_move, MONEY_UNITS), 0, [], 0
    needs, ordered = _installed(order, seated, campaign, quote), 0
    parts, standing = Counter[PartKey](), []
    for phase, (items, needed, worth) in enumerate(zip(order.items, needs, worths, strict=True)):
        goods = _goods(items, needed, products, stock, quote.discounts)
        milliwatts = sum(
            number * milliwatts_of(products[key[:2]]) for key, number in needed.items()
        )
        drawn = sum(i.quantity * i.part.milliwatts for i in items if i.status != "spare")
        require(drawn == milliwatts, "its lines misstate their power")
        moves = per_move * moved_cables(order, seated, phase)
        require(_total(items, "move") == moves, "it misstates the cables that move")
        upkeep = sum(n * _upkeep(products[key[:2]], campaign) for key, n in needed.items())
        paid.append(goods + moves + milliwatts * per_milliwatt + upkeep)
        ordered += goods
        deferred = int(paid[-1] * (1 - worth)) // _CENT * _CENT
        require(_total(items, "deferral") == -deferred, "it misstates a present value")
        require(_total(items) == goods + moves - deferred, "a line is for no part")
        cost, power = cost + paid[-1] - deferred, power + milliwatts
        for (kind, name, _), number in needed.items():
            parts[cast(Kind, kind), name] += number * (kind != "extra")
        standing.append(fitted(order, seated, phase, +parts, power, quote.cables))
    require(cost == order.cost, "its cost is not that of its lines")
    return Totals(cost, tuple(paid), power, ordered, tuple(standing))


def _upkeep(product: Product, campaign: Campaign) -> int:
    times = campaign.ownership.replacements(product, campaign.failures) if campaign.ownership else 0
    return int(times * _units(product.price, MONEY_UNITS))


def milliwatts_of(product: Product) -> int:
    return _units(getattr(product, "watts", 0), POWER_UNITS)


def moved_cables(order: Order, seated: Seated, phase: int) -> int:
    """The cables that a phase takes out of a twin."""
    has_moved = order.home[phase] != order.home[max(0, phase - 1)]
    switch = seated.node.reshape(2, -1)[1] - len(order.nics)
    return int((has_moved[switch] & (order.links.phase < phase)).sum())


def gpu_phases(campaign: Campaign) -> Integers:
    """The phase in which each GPU is installed."""
    ends = [phase.gpus for phase in campaign.cluster.phases[:-1]]
    return np.searchsorted(ends, np.arange(campaign.cluster.gpus), "right")


def _installed(
    order: Order, seated: Seated, campaign: Campaign, quote: Hardware
) -> list[Quantities]:
    """By phase. A module or an assembly comes with its first link."""
    (part, steps, phase, assembly), (node, cages, assemblies) = order.links, seated
    needed, cluster, of_gpu = (
        [Quantities() for _ in order.items],
        campaign.cluster,
        gpu_phases(campaign),
    )
    metered = {cable.name for cable in quote.cables if cable.price_per_m}
    for when, own, length, number in tallied(
        *(each[assembly < 0] for each in (phase, part, steps))
    ):
        needed[when]["cable", order.names[own], length * (order.names[own] in metered)] += number
    fibres = np.where(assembly < 0, -1, part)
    split = {cable.name for cable in quote.cables if cable.ends}
    for kind, units, parts, laid in (
        ("fibre", assemblies, fibres, phase),
        ("module", cages, order.ends.module.ravel(), np.tile(phase, 2)),
    ):
        for when, own, number in tallied(units.least(laid), parts[units.first]):
            is_cable = kind == "fibre" and order.names[own] in split
            needed[when]["cable" if is_cable else kind, order.names[own], 0] += number * (own >= 0)
    for (when, cards), number in Counter(zip(of_gpu.tolist(), order.nics, strict=True)).items():
        for card in cards:
            needed[when]["nic", card, 0] += number
    model, in_switch = models_of(order, quote), node >= cluster.gpus
    ports = tallied(np.tile(phase, 2)[in_switch], model[node[in_switch] - cluster.gpus])
    for per, table in ("switch", tallied(order.bought, model)), ("port", ports):
        for when, own, number in table:
            name = quote.switches[own].name
            needed[when]["switch", name, 0] += number * (per == "switch")
            for extra in quote.extras:
                if extra.per == per and (name in extra.fits or not extra.fits):
                    needed[when]["extra", extra.name, 0] += number
    sizes = {"gpu": 1, "host": cluster.gpus_per_host, "server": cluster.gpus_per_server}
    for extra in quote.extras:
        needed[0]["extra", extra.name, 0] += extra.per == "fabric"
        for when, gpus in tallied(of_gpu) if extra.per in sizes else ():
            needed[when]["extra", extra.name, 0] += gpus // sizes[extra.per]
    return [+each for each in needed]


def _goods(
    items: list[Item],
    needed: Quantities,
    products: dict[tuple[str, str], Product],
    stock: Counter[str],
    on_the_total: Discounts,
) -> int:
    """What one phase pays for its parts, after discounts. Its owned switches leave the `stock`."""
    listed = {status: Quantities() for status in ("new", "owned", "spare")}
    volumes, totals = Counter[tuple[str, str]](), Counter[tuple[str, str]]()
    for item in items:
        if product := products.get(key := (item.kind, item.part.name)):
            per_step = _units(getattr(product, "price_per_m", 0), MONEY_UNITS // STEPS_PER_M)
            price = _units(product.price, MONEY_UNITS) + per_step * item.steps
            is_bought = item.status != "owned"
            require(item.unit_price == price * is_bought, f"it misprices {product.name!r}")
            listed[item.status][*key, item.steps * bool(per_step)] += item.quantity
            volumes[key] += item.quantity * is_bought
            totals[key] += item.quantity * item.unit_price
    for line in sorted({*needed, *listed["new"], *listed["owned"], *listed["spare"]}):
        (kind, name, _), (new, owned, spare) = line, (each[line] for each in listed.values())
        fault = f"it has {new + owned:,} of {name!r}, and needs {needed[line]:,}"
        require(new + owned == needed[line], fault)
        require(0 <= owned <= stock[name] * (kind == "switch"), f"too few of {name!r} are owned")
        stock[name] -= owned
        require(spare == _share(new, products[kind, name].spares), f"it miscounts spare {name!r}")
    total = sum(
        _less_discount(totals[key], products[key].discounts, volumes[key]) for key in totals
    )
    total = _less_discount(total, on_the_total, total / MONEY_UNITS)
    require(_total(items, "discount") == total - totals.total(), "it misstates its discounts")
    return total


def _less_discount(total: int, offered: Discounts, volume: float) -> int:
    off = max((each.off for each in offered if volume >= each.least), default=0)
    return total - _share(total, off) // _CENT * _CENT


def _total(items: list[Item], kind: str | None = None) -> int:
    return sum(item.unit_price * item.quantity for item in items if kind in (None, item.kind))


def _share(whole: int, share: float) -> int:
    return ceil(whole * Fraction(repr(share)))


def _units(amount: float, units: int) -> int:
    return round(Fraction(repr(amount)) * units)
