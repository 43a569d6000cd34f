"""What holds of every bill. Each property takes a seed, and raises AssertionError if it fails."""

import csv
import re
from math import inf
from random import Random

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from validation.quotes.brute_force import cheapest
from validation.quotes.cases import case, parsed, with_few_cages, without_each_line
from validation.quotes.orders import check_orders

_CENTS = 0.2
"""Each discount, and each phase's deferral, is rounded to a cent."""


def cost_of(values, genome) -> float:
    """Infinite if the campaign or the wiring is refused."""
    try:
        return assemble(genome, parsed(values)).bill.cost
    except InputError:
        return inf


def no_line_raises_the_cost(seed: int) -> None:
    values, genome = case(seed)
    whole = cost_of(values, genome)
    for name, less in without_each_line(values):
        cost = cost_of(less, genome)
        assert whole <= cost + _CENTS, f"{name} adds {whole / cost - 1:.3%} to {cost:,.0f}"


def the_bill_is_the_cheapest(seed: int, by_tier: bool = False) -> None:
    values, genome = case(seed, small=True)
    cost = cost_of(values, genome)
    assert cost < inf, "it is refused"
    least = cheapest(
        values, _rows(parsed(values), genome, "cables"), _models(parsed(values), genome), by_tier
    )
    assert abs(cost - least) <= _CENTS, f"it is {cost / least - 1:.3%} over {least:,.0f}"


def few_cages_are_used_well(seed: int) -> None:
    """The bill is still the cheapest, and a wiring is refused only if no choice has the cages."""
    roomy, genome = case(seed, small=True)
    cost = cost_of(values := with_few_cages(roomy, seed), genome)
    built = parsed(values if cost < inf else roomy)
    least = cheapest(values, _rows(built, genome, "cables"), _models(built, genome))
    assert cost == least or abs(cost - least) <= _CENTS, f"it is {cost:,.0f} for {least:,.0f}"


def the_orders_can_be_built(seed: int) -> None:
    """As one of two offers, which changes no bill, and under limits that only just hold."""
    (values, genome), rng = case(seed), Random(seed)
    alone = assemble(genome, parsed(values))
    paid = (alone.rollout or alone.bill).cost
    limits = {"max_cost": paid + 1}, {"max_cost": paid - 1}, {"max_watts": alone.bill.watts - 1}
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
    assert abs(total - built.bill.cost) < 1e-4, "the orders do not add up to the cost"
    check_orders(values, phases)


PROPERTIES = (
    no_line_raises_the_cost,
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
