"""A wiring whose cheapest parts draw too much is built from cooler ones, if those will do."""

from collections import Counter
from contextlib import suppress
from itertools import combinations, product

import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.failures import Failures
from fabricsearch.decision.downtime import downtime
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS
from fabricsearch.fabric.pricing.reprice import Repricer
from fabricsearch.report.exports.formats import export
from tests.fabric.campaigns import campaign, growing, order_cost
from tests.fabric.test_assemblies import fibre, module, nic
from tests.report.samples import result
from validation.quotes.cases import LISTS, case, parsed, with_few_cages
from validation.quotes.properties import _rows

LEAF_SPINE = Genome((Attached(400, 32), Upper(0, 400, 32, 2)))
KINDS = {
    "switches": {"ports": {400: 64}},
    "nics": {"ports": 1, "gbps": 400},
    "cables": {"gbps": 400, "max_m": 100},
}
TWO_PROTOCOLS = [
    {"name": name, "protocol": protocol, "ports": {400: 64}, "price": price, "watts": watts}
    for name, protocol, price, watts in [
        ("hot", "ethernet", 1000, 900),
        ("cool", "ethernet", 2000, 100),
        ("dear", "infiniband", 9000, 100),
    ]
]


def quote(seed):
    """Two models of each kind, of which the dearer is the cooler."""
    rng = np.random.default_rng(seed)
    return {
        kind: [
            {**fields, "name": f"{kind}-{n}", "price": int(price), "watts": int(watts)}
            for n, price, watts in zip(
                "ab", np.sort(rng.choice(2000, 2)) + 1, -np.sort(-rng.choice(99, 2)), strict=True
            )
        ]
        for kind, fields in KINDS.items()
    }


def bills_of_each_choice(hardware):
    for chosen in product(*hardware.values()):
        alone = {kind: [part] for kind, part in zip(hardware, chosen, strict=True)}
        yield assemble(LEAF_SPINE, campaign(128, hardware=alone)).bill


def totals_by_tier(hardware):
    """With one model each for the leaves, the spines, the NICs, the hosts' links and the others."""
    jobs = ("switches", 4), ("switches", 2), ("nics", 128), ("cables", 128), ("cables", 128)
    each = ([(n * p["price"], n * p["watts"]) for p in hardware[kind]] for kind, n in jobs)
    return {tuple(map(sum, zip(*chosen, strict=True))) for chosen in product(*each)}


@pytest.mark.parametrize("seed", range(8))
def test_the_bill_is_the_cheapest_choice_that_keeps_the_limit(seed):
    hardware = quote(seed)
    bills, totals = list(bills_of_each_choice(hardware)), totals_by_tier(hardware)
    assert {bill[:2] for bill in bills} <= totals
    cost, watts = totals_of_each_mix(hardware, {"switches": 6, "nics": 128, "cables": 256})
    for most in {watts for _, watts in totals}:
        question = campaign(128, hardware=hardware, max_watts=most)
        built = assemble(LEAF_SPINE, question)
        assert built.bill.cost <= cost[watts <= most].min() == order_cost(LEAF_SPINE, question)
        assert built.bill.watts <= most
        site = install(built, question)
        assert sum(line.total for line in site.lines) == int(cost[watts <= most].min())
        assert site.totals.milliwatts <= 1000 * most
        assert built.bill.may_cost_more or built.bill.cost == cost[watts <= most].min()
        # In fractions, less than one part is spared the change to its cooler model.
        dearest = max(abs(a["price"] - b["price"]) for a, b in hardware.values())
        assert cost[watts <= most].min() - built.bill.cost < dearest
    least = min(bill.watts for bill in bills)
    with pytest.raises(Unbuildable, match=f"draws {least:,} W"):
        assemble(LEAF_SPINE, campaign(128, hardware=hardware, max_watts=least - 1))


def test_a_new_quote_never_refuses_or_misprices_what_cooler_parts_build():
    hardware = quote(1)
    limits = [None, *{bill.watts for bill in bills_of_each_choice(hardware)}]
    questions = [campaign(128, hardware=hardware, max_watts=most) for most in limits]
    for pair in combinations([(each, assemble(LEAF_SPINE, each).bill) for each in questions], 2):
        for (old, saved), (new, bill) in (pair, pair[::-1]):
            repriced = Repricer(old, new).price(saved.needs, saved.may_cost_more)
            assert repriced is None or repriced[:2] == bill[:2]


def check_installed(built, question):
    """The bill's lines, and the parts that are installed, have one total within the limits."""
    site, hardware = install(built, question), question.hardware
    models = {each.name: each for each in (*hardware.switches, *hardware.nics, *hardware.cables)}
    names = [name for device in site.devices for name in device.parts]
    names += [link.cable for link in site.cables]
    watts = site.totals.milliwatts / 1000
    assert sum(models[name].watts for name in names) == watts <= question.limits.max_watts
    cost = sum(models[name].price for name in names)
    assert (
        built.bill.cost
        <= cost
        == sum(line.total for line in site.lines)
        <= question.limits.max_cost
    )
    return site


def totals_of_each_mix(hardware, counts):
    cost = watts = np.zeros(1, int)
    for kind, (hot, cool) in hardware.items():
        n = np.arange(counts[kind] + 1)
        cost = np.add.outer(cost, n * cool["price"] + n[::-1] * hot["price"]).ravel()
        watts = np.add.outer(watts, n * cool["watts"] + n[::-1] * hot["watts"]).ravel()
    return cost, watts


@pytest.mark.parametrize("seed", range(8))
def test_limits_on_both_cost_and_power_refuse_a_wiring_only_if_no_mix_keeps_them(seed):
    hardware, bill = quote(seed), next(bills_of_each_choice(quote(seed)))
    counts = {"switches": bill.switches, "nics": 128, "cables": bill.links}
    cost, watts = totals_of_each_mix(hardware, counts)
    for most in np.linspace(watts.min(), watts.max(), 7).astype(int).tolist():
        least = int(cost[watts <= most].min())
        question = campaign(128, hardware=hardware, max_watts=most, max_cost=least)
        check_installed(assemble(LEAF_SPINE, question), question)
        assert Repricer(campaign(128, hardware=hardware), question).price(
            bill.needs, bill.may_cost_more
        ) in (
            None,
            bill,
        )
        tighter = campaign(128, hardware=hardware, max_watts=most, max_cost=least - 1)
        with pytest.raises(InputError, match="max_cost"):
            export(tighter, LEAF_SPINE, "bom")


@pytest.mark.parametrize("seed", range(4))
def test_a_free_extra_stops_no_mix(seed):
    hardware = quote(seed)
    cost, watts = totals_of_each_mix(hardware, {"switches": 6, "nics": 128, "cables": 256})
    hardware["extras"] = [{"name": "manual", "per": "fabric", "price": 0}]
    for most in np.linspace(watts.min(), watts.max(), 5).astype(int).tolist():
        limits = {"max_watts": most, "max_cost": int(cost[watts <= most].min())}
        question = campaign(128, hardware=hardware, **limits)
        check_installed(assemble(LEAF_SPINE, question), question)


@pytest.mark.parametrize(("sizes", "to_spare"), [((), 0), ((64, 128), 0), ((), 10**6)])
def test_a_few_cooler_modules_keep_both_limits(sizes, to_spare):
    modules = [
        module(name, ["sw", "host"], {400: 1}, price=price) | {"watts": watts}
        for name, price, watts in (("hot", 500, 10), ("cool", 700, 5))
    ]
    hardware = {"nics": [nic(1, 400)], "cables": [], "modules": modules, "fibres": [fibre()]}
    hot = assemble(LEAF_SPINE, campaign(128, 64, hardware=hardware)).bill
    limits = {"max_watts": hot.watts - 5 * 63, "max_cost": hot.cost + 200 * 63 + to_spare}
    question = campaign(128, 64, hardware=hardware, **limits)
    question = growing(question, *sizes, max_moved_cables=0) if sizes else question
    site = install(assemble(LEAF_SPINE, question), question)
    assert sum(line.quantity for line in site.lines if line.name == "cool") == 63
    listed = _rows(question, LEAF_SPINE, "cables")
    assert sum(row[f"{end}_module"] == "cool" for row in listed for end in "ab") == 63


@pytest.mark.parametrize("seed", range(4))
def test_a_quote_with_terms_gets_the_cheapest_mix_with_no_limit_on_cost(seed):
    hardware = quote(seed)
    cost, watts = totals_of_each_mix(hardware, {"switches": 6, "nics": 128, "cables": 256})
    hardware["extras"] = [{"name": "manual", "per": "fabric", "price": 0}]
    for most in np.linspace(watts.min(), watts.max(), 5).astype(int).tolist():
        question = campaign(128, hardware=hardware, max_watts=most)
        built = assemble(LEAF_SPINE, question)
        totals = install(built, question).totals
        assert totals.cost == cost[watts <= most].min() * MONEY_UNITS
        assert built.bill.watts <= most and totals.milliwatts <= 1000 * most


def test_twin_modules_are_cooled_one_by_one_though_no_links_are_parallel():
    modules = [module("host", ["host"], {400: 1}, price=500)] + [
        module(name, ["sw"], {400: 2}, price=price) | {"watts": watts}
        for name, price, watts in (("hot", 900, 15), ("cool", 1300, 9))
    ]
    hardware = {"nics": [nic(1, 400)], "cables": [], "modules": modules, "fibres": [fibre()]}
    genome = Genome((Attached(400, 32), Upper(0, 400, 8, 8)))
    hot = assemble(genome, campaign(128, 64, hardware=hardware)).bill
    question = campaign(128, 64, hardware=hardware, max_watts=hot.watts - 6 * 91)
    assert assemble(genome, question).bill.cost == hot.cost + 400 * 91
    listed = _rows(question, genome, "cables")
    assert sum(row[f"{end}_module"] == "cool" for row in listed for end in "ab") == 2 * 91


@pytest.mark.parametrize(("hot", "cool"), [("aoc", "smf"), ("smf", "aoc"), ("mmf", "smf")])
def test_a_few_links_take_a_cooler_medium(hot, cool):
    hardware = {"nics": [nic(1, 400)], "cables": [], "modules": [], "fibres": []}
    for name, price, watts in (hot, 500, 10), (cool, 700, 5):
        if name == "aoc":
            own = {"name": name, "gbps": 400, "max_m": 100, "price": 2 * price + 50}
            hardware["cables"].append(own | {"watts": 2 * watts})
        else:
            own = module(name, ["sw", "host"], {400: 1}, price=price)
            hardware["modules"].append(own | {"medium": name, "watts": watts})
            hardware["fibres"].append(fibre(medium=name, price=50))
    free = assemble(LEAF_SPINE, campaign(128, 64, hardware=hardware)).bill
    question = campaign(128, 64, hardware=hardware, max_watts=free.watts - 10 * 31)
    assert assemble(LEAF_SPINE, question).bill.cost == free.cost + 400 * 31
    listed = _rows(question, LEAF_SPINE, "cables")
    assert sum((row["a_module"] or row["cable"]) == cool for row in listed) == 31


def test_only_as_many_hot_owned_switches_are_left_unused_as_the_limit_needs():
    hardware = {kind: parts[:1] for kind, parts in quote(1).items()}
    hardware["switches"] = [TWO_PROTOCOLS[0] | {"owned": 6}, TWO_PROTOCOLS[1]]
    hot = assemble(LEAF_SPINE, campaign(128, hardware=hardware)).bill
    for n in range(1, 7):
        question = campaign(128, hardware=hardware, max_watts=hot.watts - 800 * n)
        assert assemble(LEAF_SPINE, question).bill.cost == hot.cost + 2000 * n


def test_a_refusal_names_the_least_power_that_builds_the_wiring():
    roomy, genome = case(200039, small=True)
    values = with_few_cages(roomy, 200039)
    for name, watts in {"dac": 4, "smf0": 13, "smf1": 11, "smf2": 4}.items():
        [part] = (p for own in LISTS for p in values["hardware"][own] if p["name"] == name)
        part["watts"] = watts
    assert assemble(genome, parsed(values | {"limits": {"max_watts": 224}})).bill.watts == 224
    for most in 100, 223:
        with pytest.raises(Unbuildable, match="draws 224 W"):
            assemble(genome, parsed(values | {"limits": {"max_watts": most}}))


def test_one_protocols_cooler_parts_are_tried_though_anothers_dear_ones_keep_the_power():
    hardware = {kind: parts[:1] for kind, parts in quote(1).items()}
    hardware["switches"] = TWO_PROTOCOLS
    cool = assemble(
        LEAF_SPINE, campaign(128, hardware=hardware | {"switches": hardware["switches"][1:2]})
    ).bill
    question = campaign(128, hardware=hardware, max_watts=cool.watts, max_cost=cool.cost)
    assert assemble(LEAF_SPINE, question).bill._replace(may_cost_more=False) == cool
    assert (
        Repricer(campaign(128, hardware=hardware), question).price(cool.needs, cool.may_cost_more)
        is None
    )


def test_a_mix_leaves_each_cage_one_model_of_cable():
    hardware = quote(1)
    for switch in hardware["switches"]:
        switch["ports"] = {800: 32, 400: 64}
    bills = [*bills_of_each_choice(hardware)]
    (hot, cool), mixes = (bills[0], bills[-1]), 0
    for share in np.linspace(0.1, 0.9, 9):
        watts = int(hot.watts + share * (cool.watts - hot.watts))
        uniform = min(bill.cost for bill in bills if bill.watts <= watts)
        question = campaign(128, hardware=hardware, max_watts=watts, max_cost=uniform - 1)
        with suppress(Unbuildable):
            site = check_installed(assemble(LEAF_SPINE, question), question)
            ends = Counter((end, link.cable) for link in site.cables for end in (link.a, link.b))
            assert all(count % 2 == 0 for (end, _), count in ends.items() if end >= 128)
            mixes += 1
    assert mixes > 4


@pytest.mark.parametrize("dear", ["copper", "optic"])
@pytest.mark.parametrize("is_mixed", [False, True])
def test_failures_are_those_of_the_cooler_cables_that_are_bought(dear, is_mixed):
    hardware = {kind: parts[:1] for kind, parts in quote(1).items()}
    hardware["cables"] = [
        {"name": name, "gbps": 400, "max_m": reach}
        | ({"price": 900, "watts": 1} if name == dear else {"price": 100, "watts": 9})
        for name, reach in (("copper", 7), ("optic", 30))
    ]
    free = campaign(128, hardware=hardware)
    hot = assemble(LEAF_SPINE, free).bill
    limits = {
        "max_watts": hot.watts - 8 * 20,
        "max_cost": hot.cost + 800 * 20 if is_mixed else None,
    }
    rates = Failures(link_per_year=0, optic_per_year=1, switch_per_year=0)
    question = campaign(128, hardware=hardware, **limits).model_copy(update={"failures": rates})
    built = assemble(LEAF_SPINE, question)
    optics = 2 * sum(link.cable == "optic" for link in install(built, question).cables)
    counts = {"lifelines": (9, 0), "copper_links": built.bill.copper_links}
    lost = downtime(result(1, 1, 1.0, -1, needs=built.bill.needs, **counts), question)
    assert lost.stops + lost.slowdowns == pytest.approx(optics)
    assert Repricer(question, free).price(built.bill.needs, built.bill.may_cost_more) == hot


def test_a_further_switch_on_offer_never_raises_a_bill():
    hardware = {kind: parts[:1] for kind, parts in quote(1).items()}

    def bill(switches, **limits):
        question = campaign(128, hardware=hardware | {"switches": switches}, **limits)
        return assemble(LEAF_SPINE, question).bill

    cool = bill(TWO_PROTOCOLS[1:2])
    assert bill(TWO_PROTOCOLS, max_watts=cool.watts).cost == cool.cost

    close = [*TWO_PROTOCOLS[:2], TWO_PROTOCOLS[2] | {"price": 1900}]
    limits = {"max_watts": cool.watts + 800, "max_cost": cool.cost - 1}
    assert bill(close, **limits).cost <= bill(close[:2], **limits).cost < cool.cost
