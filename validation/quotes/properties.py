"""What holds of every price and order. Each property takes a seed, and may raise AssertionError."""

import csv
import re
from collections import Counter
from math import inf
from random import Random

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import Candidate, assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.order.check import check_order
from fabricsearch.fabric.order.columns import FaultyOrder
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Catalogue
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from fabricsearch.simulate.ordering import check_limits
from validation.quotes.brute_force import cheapest
from validation.quotes.cases import LISTS, case, parsed, with_few_cages, without_each_line
from validation.quotes.orders import KINDS, check_orders, running_costs

CENTS = 0.2
"""Each discount, and each phase's deferral, is rounded to a cent."""


def price_of(values, genome) -> float:
    """Infinite if the campaign or the wiring is refused."""
    try:
        return assemble(genome, parsed(values)).bill.cost
    except InputError:
        return inf


def checked_order(design, campaign) -> Order:
    """Raises Unbuildable if there is none, and FaultyOrder if it cannot be built."""
    built = design if isinstance(design, Candidate) else assemble(design, campaign)
    campaign = campaign.for_offer(built.wiring.offer)
    order = solve_order(built, Catalogue(campaign), campaign)
    check_order(order, built.wiring, campaign)
    return order


def cost_of(values, genome) -> float:
    """That of its order. Infinite if the campaign or the wiring is refused."""
    try:
        return checked_order(genome, parsed(values)).cost / MONEY_UNITS
    except FaultyOrder:
        raise
    except InputError:
        return inf


def no_line_raises_the_price(seed: int) -> None:
    values, genome = case(seed, rich=True)
    whole = price_of(values, genome)
    for name, less in without_each_line(values):
        price = price_of(less, genome)
        assert whole <= price + CENTS, f"{name} adds {whole / price - 1:.3%} to {price:,.0f}"


def the_bill_is_the_cheapest(seed: int, by_tier: bool = False) -> None:
    values, genome = case(seed, small=True)
    cost = cost_of(values, genome)
    assert cost < inf, "it is refused"
    built = assemble(genome, campaign := parsed(values))
    least = cheapest(values, _rows(campaign, built, "cables"), _models(campaign, built), by_tier)
    assert cost <= least + CENTS, f"it is {cost / least - 1:.3%} over {least:,.0f}"


def few_cages_are_used_well(seed: int) -> None:
    """The bill is still the cheapest, and a wiring is refused only if no choice has the cages."""
    roomy, genome = case(seed, small=True)
    cost = cost_of(values := with_few_cages(roomy, seed), genome)
    built = assemble(genome, campaign := parsed(values if cost < inf else roomy))
    least = cheapest(values, _rows(campaign, built, "cables"), _models(campaign, built))
    assert cost <= least + CENTS, f"it is {cost:,.0f} for {least:,.0f}"


def the_orders_can_be_built(seed: int) -> None:
    """As one of two offers, which changes no bill, and under limits that only just hold."""
    (values, genome), rng = case(seed), Random(seed)
    alone = assemble(genome, parsed(values))
    totals = check_order(checked_order(alone, parsed(values)), alone.wiring, parsed(values))
    paid, watts = sum(totals.paid) / MONEY_UNITS, totals.milliwatts / POWER_UNITS
    limits = {"max_cost": paid + 1}, {"max_cost": paid - 1}, {"max_watts": watts - 1}
    values |= {"limits": rng.choice([{}, *limits])}
    shared = {"price_per_watt": values["hardware"]["price_per_watt"]}
    offers = [
        {"name": name, "hardware": own["hardware"] | {"price_per_watt": 0}}
        for name, own in rng.sample([("own", values), ("rival", case(seed + 1)[0])], 2)
    ]
    campaign = parsed(values | {"hardware": shared, "offers": offers})
    is_loose = values["limits"] in ({}, limits[0])
    try:
        built = assemble(replace(genome, offer="own"), campaign)
        order = checked_order(built, campaign)
        check_limits(check_order(order, built.wiring, campaign), campaign)
    except Unbuildable as refusal:
        assert not is_loose and refusal.limit in values["limits"], str(refusal)
        del values["limits"]
        campaign, built = parsed(values), alone
    assert not is_loose or built.bill == alone.bill, "a rival or a loose limit changes the bill"
    phases = []
    for phase in range(1, 1 + len(values["cluster"].get("phases", [1]))):
        bom, cables = (_rows(campaign, built, kind, phase) for kind in ("bom", "cables"))
        phases.append((bom, cables, _models(campaign, built, phase)))
    total = sum(float(line["total"]) for bom, *_ in phases for line in bom)
    cost = checked_order(built, campaign).cost / MONEY_UNITS
    assert abs(total - cost) < 1e-4, "the orders do not add up to the cost"
    check_orders(values, phases)


def the_running_cost_is_apart(seed: int) -> None:
    """Under ownership, with parts' own failure rates, and with a limit on the order that binds."""
    (values, genome), rng = case(seed), Random(seed)
    values["ownership"] = {"years": rng.choice([3, 5]), "price_per_kwh": 0.25, "pue": 1.2}
    for part in (part for kind in LISTS[:4] for part in values["hardware"][kind]):
        part |= {"failures_per_year": rng.choice([None, 0, 0.02, 0.2])}
    free = assemble(genome, campaign := parsed(values))
    ordered = check_order(checked_order(free, campaign), free.wiring, campaign).order / MONEY_UNITS
    most = values.setdefault("limits", {})["max_order"] = ordered + rng.choice([1, -1, -2000])
    try:
        order = checked_order(built := assemble(genome, campaign := parsed(values)), campaign)
        check_limits(check_order(order, built.wiring, campaign), campaign)
    except Unbuildable as refusal:
        assert most < ordered and refusal.limit == "max_order", str(refusal)
        return
    assert built.bill.order <= most and built.bill.cost >= free.bill.cost - CENTS
    totals = Counter()
    for line in (bom := _rows(campaign, built, "bom")):
        totals[line["kind"]] += float(line["total"])
    assert abs(totals.total() - order.cost / MONEY_UNITS) < 1e-3, "its lines do not add up"
    assert sum(totals[kind] for kind in (*KINDS, "discount")) <= most, "it is over max_order"
    for kind, expected in running_costs(values, bom).items():
        assert abs(totals[kind] - expected) < 0.01, f"its {kind} is not {expected:,.2f}"


PROPERTIES = (
    the_running_cost_is_apart,
    no_line_raises_the_price,
    the_bill_is_the_cheapest,
    the_orders_can_be_built,
    few_cages_are_used_well,
)


def _models(campaign, design, phase=None) -> dict[str, str]:
    contents = " ".join(rack["contents"] for rack in _rows(campaign, design, "racks", phase))
    return dict(re.findall(r"U\d+ (\S+) \((.*?)\)", contents))


def _rows(campaign, design, kind, phase=None) -> list[dict]:
    data = export(campaign, design, kind, ExportOptions(phase=phase)).packed()[1]
    return list(csv.DictReader(data.decode("utf-8-sig").splitlines()))
