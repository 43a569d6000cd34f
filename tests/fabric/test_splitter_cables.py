"""A cable that states its `ends` is bought by the piece, and each of its plugs fills a cage."""

import csv
from collections import Counter, defaultdict
from random import Random

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.order.check import check_order
from fabricsearch.fabric.order.columns import FaultyOrder
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS
from fabricsearch.fabric.space.bounds import Bounds
from fabricsearch.importing.resolve import read_design
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportFormat
from tests.fabric.campaigns import campaign, switch
from tests.fabric.test_assemblies import nic
from validation.quotes.cases import case, parsed
from validation.quotes.properties import CENTS, checked_order

ONE_SWITCH = Genome((Attached(400, 64),))
Y = {"name": "y", "gbps": 400, "max_m": 7, "price": 300, "ends": [1, 2]}


def twin_ports(*cables, gpus=64, nics=None):
    hardware = {"switches": [switch(64) | {"cages": 32}], "cables": cables}
    return campaign(gpus, hardware=hardware | {"nics": nics or [nic(1, 400)]})


def rows(quote, built, kind):
    return [
        *csv.DictReader(export(quote, built, kind).packed()[1].decode("utf-8-sig").splitlines())
    ]


def check_plugs(quote, built):
    """By the exported files alone, no cage has two plugs, and the bill has each cable once."""
    ends = {cable.name: cable.ends for cable in quote.hardware.cables if cable.ends}
    plugs, links, laid = defaultdict(set), Counter(), defaultdict(set)
    for row in (each for each in rows(quote, built, "cables") if each["cable"] in ends):
        laid[row["cable"]].add(row["assembly"])
        links[row["cable"], row["assembly"]] += 1
        for end in "ab":
            host, _, port = row[f"{end}_label"].partition(":swp")
            if port:
                plugs[host, port.partition("s")[0]].add((row["assembly"], row[f"{end}_leg"]))
    assert all(len(own) == 1 for own in plugs.values())
    assert len(plugs) == len(set().union(*plugs.values()))
    assert all(number <= max(ends[name]) for (name, _), number in links.items())
    bought = Counter()
    for line in rows(quote, built, "bom"):
        if line["kind"] == "cable" and line["name"] in ends and line.get("status") != "spare":
            bought[line["name"]] += int(line["quantity"])
    assert bought == {name: len(own) for name, own in laid.items()}
    return bought


def test_a_twin_port_cage_takes_one_splitter(tmp_path):
    built = assemble(ONE_SWITCH, quote := twin_ports(Y))
    assert check_plugs(quote, built) == {"y": 32}
    totals = check_order(checked_order(built, quote), built.wiring, quote)
    assert totals.cost == built.bill.cost * MONEY_UNITS
    assert totals.fitted[-1].copper_links == built.bill.copper_links == 64
    assert Bounds(quote).bound(ONE_SWITCH.tiers).cost <= built.bill.cost
    for kind in set(ExportFormat.__args__) - {"routes", "moves"}:
        assert export(quote, built, kind).files
    (path := tmp_path / "cables.csv").write_bytes(export(quote, built, "cables").packed()[1])
    assert assemble(read_design(str(path), quote), quote).wiring.key == built.wiring.key


def test_a_cheaper_straight_cable_is_bought_only_for_the_cages_that_are_free():
    straight = Y | {"name": "i", "price": 100, "ends": [1, 1]}
    built = assemble(Genome((Attached(400, 48),)), quote := twin_ports(Y, straight, gpus=48))
    assert check_plugs(quote, built) == {"y": 16, "i": 16}
    with pytest.raises(Unbuildable, match="cages"):
        assemble(ONE_SWITCH, twin_ports(straight))


def test_a_nic_s_two_ports_may_take_the_splitter_s_one_plug():
    quote = twin_ports(Y, gpus=32, nics=[nic(2, 400)])
    assert check_plugs(quote, assemble(Genome((Attached(400, 32, copies=2),)), quote)) == {"y": 32}


def test_a_splitter_s_legs_take_whole_cages_of_switches():
    quote = twin_ports(Y | {"max_m": 100}, gpus=128)
    built = assemble(Genome((Attached(400, 16), Upper(0, 400, 16, 4))), quote)
    assert check_plugs(quote, built) == {"y": 128}


def test_the_checker_refuses_two_splitters_in_one_cage():
    order = checked_order(built := assemble(ONE_SWITCH, quote := twin_ports(Y)), quote)
    apart = order.links._replace(assembly=order.ends.cage[1] * 2 + order.ends.lane[1])
    with pytest.raises(FaultyOrder, match="two legs"):
        check_order(order._replace(links=apart), built.wiring, quote)
    ends = order.ends._replace(connector=order.ends.lane.clip(0))
    with pytest.raises(FaultyOrder, match="two plugs"):
        check_order(order._replace(links=apart, ends=ends), built.wiring, quote)


@pytest.mark.parametrize("change", [{"ends": [2, 2]}, {"price_per_m": 1}])
def test_a_cable_that_is_no_stock_splitter_is_refused(change):
    with pytest.raises((InputError, ValueError), match="ends"):
        twin_ports(Y | change)


@pytest.mark.parametrize("seed", range(24))
def test_splitter_cables_in_a_rich_quote(seed):
    (values, genome), rng = case(seed, rich=True), Random(seed)
    values["limits"].pop("max_watts", None)
    before = assemble(genome, parsed(values))
    for gbps in 200, 400:
        own = {"name": f"y{gbps}", "gbps": gbps, "max_m": rng.choice([3, 5, 30, 100])}
        own |= {"ends": rng.choice([[1, 1], [1, 2], [2, 1], [1, 4]]), "watts": rng.choice([0, 9])}
        values["hardware"]["cables"].append(own | {"price": rng.randint(60, 400), "spares": 0.02})
    built = assemble(genome, quote := parsed(values))
    assert built.sited.room is not None or built.bill.cost <= before.bill.cost + CENTS
    assert checked_order(built, quote).cost / MONEY_UNITS >= built.bill.cost - CENTS
    check_plugs(quote, built)
