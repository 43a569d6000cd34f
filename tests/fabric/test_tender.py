"""A bill is that of the cheapest proposal, as it would be ordered."""

import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.order.check import check_order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS
from tests.fabric.campaigns import campaign, growing, order_cost, switch
from tests.fabric.test_assemblies import exported, fibre, module, nic, quantities
from tests.fabric.test_growth import LEAF_SPINE, number_of, rows
from tests.open_bugs import open_bug
from validation.quotes.cases import case, parsed, without_each_line
from validation.quotes.properties import (
    PROPERTIES,
    checked_order,
    cost_of,
    price_of,
    the_bill_is_the_cheapest,
)

AOC = {"name": "aoc", "gbps": 400, "max_m": 100, "price": 1000}
TWO_NICS = [nic(1, 400, price=1200), nic(1, 400, name="other", price=3000)]


def test_a_module_that_is_never_bought_does_not_choose_the_nic():
    hardware = {"nics": TWO_NICS, "cables": [AOC], "fibres": [fibre()]}
    hardware["modules"] = [module("unused", ["sw", "other"], {400: 1})]
    bom, _ = exported(campaign(256, hardware=hardware), LEAF_SPINE)
    assert quantities(bom) == {"sw": 24, "nic": 256, "aoc": 512}


def test_a_cheaper_nic_whose_module_falls_short_refuses_no_wiring():
    modules = [module("far", ["sw", "other"], {400: 1}), module("near", ["nic"], {400: 1}, max_m=1)]
    hardware = {"nics": TWO_NICS, "cables": [], "modules": modules, "fibres": [fibre(1), fibre()]}
    assert quantities(rows(campaign(256, hardware=hardware), LEAF_SPINE, "bom"))["other"] == 256


def test_a_discount_that_no_phase_reaches_chooses_no_part():
    bulk = AOC | {"name": "bulk", "price": 1500, "discounts": [{"from": 500, "off": 0.35}]}
    both, one = (campaign(256, hardware={"cables": each}) for each in ([AOC, bulk], [AOC]))
    assert assemble(LEAF_SPINE, both).bill.cost < assemble(LEAF_SPINE, one).bill.cost
    assert len({assemble(LEAF_SPINE, growing(q, 128, 256)).bill.cost for q in (both, one)}) == 1


def test_the_protocol_is_the_one_whose_phases_keep_the_limit():
    ethernet = switch(32, "eth", 25_000) | {"protocol": "eth"}
    bulk = switch(32, "ib", 30_000) | {"protocol": "ib", "discounts": [{"from": 24, "off": 0.2}]}

    def paid(*switches, **limits):
        quote = campaign(256, hardware={"switches": switches}, **limits)
        return assemble(LEAF_SPINE, growing(quote, 128, 256)).rollout.cost

    assert paid(ethernet, bulk, max_cost=paid(ethernet)) == paid(ethernet)


def test_a_dearer_switch_is_bought_where_its_cages_save_more():
    room = {"gpus_per_server": 9, "servers_per_rack": 1, "rack_pitch_m": 5}
    models = [{"name": f"{n}", "price": 1000 + n, "ports": {800: n, 200: 4 * n}} for n in (4, 5)]
    genome = Genome((Attached(200, 9, dimensions=(Dimension("mesh", 200, 2, links=7),)),))
    both, one = (campaign(18, cluster=room, hardware={"switches": m}) for m in (models, models[1:]))
    assert order_cost(genome, both) == order_cost(genome, one)


def test_a_hot_cable_that_is_never_bought_takes_no_room_in_a_rack():
    def cost(*cables):
        values = campaign(256, cluster={"switch_space_u": 0}, hardware={"cables": cables})
        site = {"halls": [{"name": "A", "racks": 8, "network_racks": 2}]}
        site["network_rack"] = {"kw": 8}
        return assemble(LEAF_SPINE, parsed(values.model_dump() | {"site": site})).bill.cost

    assert cost(AOC, AOC | {"name": "hot", "price": 5000, "watts": 12}) == cost(AOC)


def test_a_lower_switch_is_bought_where_it_can_have_copper():
    low, tall = switch(32, "low") | {"height_u": 1}, switch(32, "tall", 11_990) | {"height_u": 9}
    both, one = (campaign(256, hardware={"switches": each}) for each in ([low, tall], [low]))
    assert assemble(LEAF_SPINE, both).bill.cost <= assemble(LEAF_SPINE, one).bill.cost


def test_short_splitters_get_short_modules_beside_long_links():
    modules = [
        module(f"{name}-{fits}", [fits], ports, max_m=reach, price=price, connectors=1)
        for name, reach, price in (("near", 100, 400), ("far", 500, 900))
        for fits, ports in (("sw", {400: 1, 200: 2}), ("host", {200: 1}))
    ]
    fibres = [fibre(m, price=m, ends=ends) for m in (30, 300) for ends in ((1, 1), (1, 2))]
    hardware = {"nics": [nic(2, 200)], "cables": [], "modules": modules, "fibres": fibres}
    quote = campaign(256, 32, {"racks_per_row": 4, "row_pitch_m": 150}, hardware)
    bought = quantities(exported(quote, Genome((Attached(200, 32), Upper(0, 400, 16, 4))))[0])
    assert bought["smf-300-1x1"] and not bought["smf-300-1x2"]
    assert (bought["near-host"], bought["far-host"]) == (256, 0)


def test_a_twin_module_that_some_links_need_is_not_bought_for_others_to_leave_half_empty():
    modules = [module("twin", ["sw"], {400: 2, 200: 2}, price=900)]
    modules += [module("single", ["sw"], {200: 1}, price=500), module("own", ["host"], {400: 1})]
    twin_port = switch(32) | {"cages": 16}
    hardware = {"switches": [twin_port], "cables": [], "modules": modules, "fibres": [fibre()]}
    hardware["nics"] = [nic(1, 400)]
    pair = Genome((Attached(400, 16, dimensions=(Dimension("mesh", 200, 2),)),))
    bought = quantities(exported(campaign(32, hardware=hardware), pair)[0])
    assert (bought["twin"], bought["single"]) == (16, 2)


def shuffled_zcube(lengths):
    modules = [
        module("quad", ["sw"], {400: 1, 200: 2}, connectors=1),
        module("twin", ["host"], {200: 2}, connectors=1),
    ]
    fibres = [fibre(metres, price=metres, ends=(2, 2)) for metres in lengths]
    hardware = {"nics": [nic(2, 200)], "cables": [], "modules": modules, "fibres": fibres}
    return exported(campaign(1024, 64, hardware=hardware), "zcube")


@pytest.mark.parametrize("lengths", [(10, 30), (3, 5, 8, 12, 30)])
def test_each_length_of_shuffle_is_bought_for_the_links_that_are_listed_on_it(lengths):
    bom, cables = shuffled_zcube(lengths)
    connectors = {(row["b_label"].rpartition("s")[0], row["cable"]) for row in cables}
    for row in cables:
        is_gpu = row["a"].startswith("gpu")
        connectors.add((row["a"] if is_gpu else row["a_label"].rpartition("s")[0], row["cable"]))
    assert len(connectors) == len(dict(connectors))
    for name in {row["cable"] for row in cables}:
        listed = {row["assembly"] for row in cables if row["cable"] == name}
        assert quantities(bom)[name] == len(listed) >= sum(own == name for _, own in connectors) / 4


@pytest.mark.parametrize(
    "lengths",
    [pytest.param((10, 30), marks=open_bug("shuffles-can-leave-a-wide-gap")), (3, 5, 8, 12, 30)],
)
def test_the_links_of_each_length_take_the_fewest_shuffles(lengths):
    """No two GPUs have the same two leaves, so each takes a shuffle. Other links go four to one."""
    _, cables = shuffled_zcube(lengths)
    between = [row for row in cables if not row["a"].startswith("gpu")]
    assert len({row["assembly"] for row in cables if row["a"].startswith("gpu")}) == 1024
    for name in {row["cable"] for row in between}:
        own = [row["assembly"] for row in between if row["cable"] == name]
        assert len(set(own)) == -(-len(own) // 4)


def test_a_phase_buys_licences_for_the_ports_that_it_brings_into_use():
    extras = [{"name": "licence", "per": "port", "price": 300}]
    quote = growing(campaign(256, hardware={"extras": extras}), 64, 256, max_moved_cables=0)
    built, licences = assemble(LEAF_SPINE, quote), 0
    for phase in 1, 2:
        licences += number_of("extra", rows(quote, built, "bom", phase))
        ends = (row[end] for row in rows(quote, built, "cables", phase) for end in "ab")
        assert licences == sum(not name.startswith("gpu") for name in ends)


@pytest.mark.parametrize("seed", range(25))
@pytest.mark.parametrize("check", PROPERTIES)
def test_a_random_quote(check, seed):
    check(seed)


@pytest.mark.parametrize(
    ("seed", "line"),
    [
        (920, "nic0"),
        (1086, "mmf2"),
        (163, "the stock of sw0"),
        (60135, "dac200"),
        (50061, "aoc400"),
        (60084, "smf-1x2-300m"),
        (70171, "mmf0"),
        (70233, "mmf2"),
        (70231, "mmf0"),
        (70417, "smf2"),
        (91385, "mmf2"),
        (100190, "sw1"),
        (101711, "sw2"),
        (101714, "smf1"),
        (101743, "mmf2"),
        (100458, "smf1"),
        (300044, "nic0"),
        (300096, "nic2"),
        (400051, "mmf1"),
    ],
)
def test_a_line_of_a_hard_quote_adds_nothing_to_the_price(seed, line):
    values, genome = case(seed, rich=seed >= 300_000)
    assert price_of(values, genome) <= price_of(dict(without_each_line(values))[line], genome)


@pytest.mark.parametrize(
    ("seed", "line"), [(91385, "mmf2"), (101714, "smf1"), (101743, "mmf2"), (100458, "smf1")]
)
def test_a_line_of_a_hard_quote_adds_nothing_to_the_order(seed, line):
    values, genome = case(seed)
    assert cost_of(values, genome) <= cost_of(dict(without_each_line(values))[line], genome)


def test_a_hard_quote_costs_no_more_than_an_order_that_a_beam_search_found():
    assert cost_of(*case(920)) <= 760_317.2


@pytest.mark.parametrize("seed", [734, 10040, 10218, 70887, 70945, 90301])
def test_a_small_quote_whose_cheapest_order_mixes_its_parts(seed):
    the_bill_is_the_cheapest(seed)


@pytest.mark.parametrize(("seed", "old_cost"), [(5, 952_130.31), (10205, 648_274.8)])
def test_splitters_may_be_for_the_hosts_alone_as_in_0_6_0(seed, old_cost):
    assert cost_of(*case(seed)) <= old_cost


def test_a_limit_on_cost_that_the_cheapest_phases_keep_changes_nothing():
    values, genome = case(91797)
    free = assemble(genome, parsed(values))
    assert price_of(values | {"limits": {"max_cost": free.rollout.cost}}, genome) == free.bill.cost
    totals = check_order(checked_order(free, parsed(values)), free.wiring, parsed(values))
    limits = {"max_cost": sum(totals.paid) / MONEY_UNITS}
    assert cost_of(values | {"limits": limits}, genome) <= totals.cost / MONEY_UNITS


def test_an_order_is_lifted_only_just_over_its_discount():
    values, genome = case(90817)
    [discount] = values["hardware"]["discounts"]
    assert cost_of(values, genome) < discount["from"] * (1 - discount["off"]) + 10


def test_placings_that_lack_room_leave_work_for_the_one_that_stands():
    """With no limit, it costs 384,798 and draws 14,572 W. The coolest parts cost 41% more."""
    values, genome = case(11551)
    assert cost_of(values | {"limits": {"max_watts": 14_426}}, genome) < 385_200


def test_a_switch_that_is_too_hot_to_buy_adds_nothing():
    values, genome = case(82003)
    values |= {"limits": {"max_watts": 12_687}}
    assert cost_of(values, genome) <= cost_of(dict(without_each_line(values))["sw2"], genome)
