"""The checker passes real orders, and refuses each fault that is planted in one."""

import csv
from collections import Counter, defaultdict
from copy import deepcopy
from functools import cache

import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.floor import Places
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.order.check import check_order
from fabricsearch.fabric.order.columns import FaultyOrder
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.order.stored import packed, unpacked
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue
from fabricsearch.importing.resolve import read_design
from fabricsearch.report.exports.formats import export
from fabricsearch.report.sketch import sketch
from fabricsearch.simulate.ordering import order_result
from tests.fabric.campaigns import campaign, growing
from validation.quotes.cases import parsed

OPTIC = {"ports": {200: 4}, "connectors": 1, "medium": "smf", "max_m": 500, "price": 800}
SHUFFLED = {
    "name": "shuffled",
    "cluster": {"gpus": 16},
    "hardware": {
        "switches": [{"name": "sw", "price": 20_000, "ports": {200: 64}, "cages": 16, "owned": 1}],
        "nics": [{"name": "nic", "ports": 4, "gbps": 200, "price": 2000, "watts": 20}],
        "modules": [
            OPTIC | {"name": "in-switch", "fits": ["sw"], "spares": 0.1},
            OPTIC | {"name": "in-host", "fits": ["host"], "discounts": [{"from": 9, "off": 0.1}]},
            OPTIC | {"name": "short", "fits": ["sw"], "max_m": 5, "price": 9000},
        ],
        "fibres": [
            {"name": "straight", "medium": "smf", "metres": 5, "price": 5000},
            {"name": "shuffle", "medium": "smf", "metres": 50, "ends": [4, 4], "price": 650},
        ],
        "extras": [{"name": "licence", "per": "port", "price": 30}],
    },
    "workloads": [{"name": "dense", "model": {"preset": "llama3-70b"}, "parallel": {"tp": 8}}],
}
SHUFFLED["workloads"][0]["global_batch"] = 16
TWO_LANES = Genome((Attached(gbps=200, group=16, copies=2),))
"""Each GPU uses two lanes of a four-lane optic, so 16 GPUs take four shuffles, and not three."""
LEAF_SPINE = Genome((Attached(400, 16), Upper(0, 400, 16, 8)))


@cache
def solved(name):
    quote = parsed(SHUFFLED) if name == "shuffled" else growing(campaign(256), 64, 256)
    candidate = assemble(TWO_LANES if name == "shuffled" else LEAF_SPINE, quote)
    return quote, candidate, solve_order(candidate, Catalogue(quote), quote)


def with_column(order, name, change):
    table = "links" if name in order.links._fields else "ends"
    change(column := getattr(getattr(order, table), name).copy())
    return order._replace(**{table: getattr(order, table)._replace(**{name: column})})


def setting(name, index, value):
    def change(order):
        own = order.names.index(value) if isinstance(value, str) else value
        return with_column(order, name, lambda column: column.__setitem__(index, own))

    return lambda order: change(order._replace(names=[*order.names, "short", "straight"]))


def with_line(kind, status="new", by=-1):
    def change(order):
        items = [list(own) for own in order.items]
        own, at = next(
            (own, at)
            for own in items
            for at, item in enumerate(own)
            if (item.kind, item.status) == (kind, status)
        )
        own[at] = own[at]._replace(quantity=own[at].quantity + by)
        return order._replace(items=items)

    return change


def one_leg_for_two_gpus(order):
    def change(leg):
        together = order.links.assembly == order.links.assembly[0]
        leg[0, together] = leg[0, 0]

    return with_column(order, "leg", change)


def in_two_shuffles(order):
    """A GPU's second link takes a shuffle of its own, though the GPU has one connector."""
    return setting("assembly", 1, 10**6)(order)


@pytest.mark.parametrize(
    ("name", "change", "fault"),
    [
        ("shuffled", with_line("fibre"), "it has 3 of 'shuffle', and needs 4"),
        ("shuffled", with_line("module", by=1), "and needs"),
        ("shuffled", with_line("module", "spare"), "miscounts spare"),
        ("shuffled", with_line("extra"), "31 of 'licence', and needs 32"),
        ("shuffled", with_line("discount"), "misstates its discounts"),
        ("shuffled", one_leg_for_two_gpus, "a leg is plugged into two connectors"),
        ("shuffled", in_two_shuffles, "two legs are plugged into one connector"),
        ("shuffled", setting("leg", (0, 0), 8), "too few legs"),
        ("shuffled", setting("leg", np.s_[:, 0], 0), "two legs of one side"),
        ("shuffled", setting("part", 0, "straight"), "an assembly is of two parts"),
        ("shuffled", setting("module", (0, 0), "in-switch"), "a cage has two modules"),
        ("shuffled", setting("module", 0, "in-switch"), "a cage of 'nic' do not carry"),
        ("shuffled", setting("module", 1, "short"), "over 50 m"),
        ("shuffled", setting("connector", (1, 0), 1), "a cage of 'sw' do not carry"),
        ("shuffled", setting("cage", (1, 0), 16), "in cage 17"),
        ("shuffled", setting("lane", 1, 0), "two links have one port"),
        ("shuffled", setting("steps", 0, 101), "'shuffle' is too short"),
        ("shuffled", setting("steps", 0, 1), "shorter than its run"),
        ("shuffled", setting("part", 0, 99), "out of range"),
        ("shuffled", lambda o: o._replace(nics=[(), *o.nics[1:]]), "gpu0 has too few ports"),
        ("shuffled", lambda o: o._replace(switches=["sw", "other"]), "not on offer"),
        ("shuffled", lambda o: o._replace(cost=o.cost - 1), "not that of its lines"),
        ("shuffled", lambda o: o._replace(floor=o.cost + 1), "less than its floor"),
        ("phased", with_line("cable"), "and needs"),
        ("phased", with_line("deferral"), "present value"),
        ("phased", with_line("move"), "cables that move"),
        ("phased", setting("phase", np.s_[:], 0), "comes before its devices"),
        ("phased", lambda o: o._replace(items=o.items[:1]), "another wiring"),
    ],
)
def test_a_planted_fault_is_refused(name, change, fault):
    quote, candidate, order = solved(name)
    assert check_order(order, candidate.wiring, quote).cost == order.cost
    with pytest.raises(FaultyOrder, match=fault):
        install(candidate, quote, change(order))


@pytest.mark.parametrize(
    ("rack", "fault"), [({"u": 2}, "too tall"), ({"kw": 0.5}, "draw too much")]
)
def test_two_switches_in_a_rack_for_one_are_refused(rack, fault):
    values = deepcopy(SHUFFLED) | {"site": {"server_rack": rack, "network_rack": rack}}
    values["hardware"]["switches"][0] |= {"watts": 400, "height_u": 2}
    candidate = assemble(TWO_LANES, quote := parsed(values))
    order = solve_order(candidate, Catalogue(quote), quote)
    check_order(order, candidate.wiring, quote)
    order = setting("steps", np.s_[:], 100)(order)
    together = order._replace(places=Places(*(each[[0, 0]] for each in order.places)))
    with pytest.raises(FaultyOrder, match=fault):
        check_order(together, candidate.wiring, quote)


def test_an_order_over_a_limit_that_its_price_keeps_is_described_but_never_exported():
    _, priced, order = solved("shuffled")
    assert priced.bill.may_cost_more and priced.bill.cost * MONEY_UNITS < order.cost
    quote = parsed(SHUFFLED | {"limits": {"max_cost": priced.bill.cost + 1}})
    assert "over limits.max_cost" in " ".join(sketch(quote, TWO_LANES).bill.sentences)
    with pytest.raises(InputError, match="no order within the campaign's limits"):
        export(quote, TWO_LANES, "bom")
    saved = order_result(assemble(TWO_LANES, quote), quote, Catalogue(quote))
    assert saved.outcome == "failed" and "over limits.max_cost" in saved.reason


def test_owned_switches_are_not_counted_twice():
    quote, candidate, order = solved("shuffled")
    with pytest.raises(FaultyOrder, match="too few of 'sw' are owned"):
        check_order(
            with_line("switch", "owned", 1)(with_line("switch")(order)), candidate.wiring, quote
        )


def test_an_order_is_recounted_by_hand():
    """Each switch's 16 links take four optics, and a tenth of those is one spare."""
    quote, candidate, order = solved("shuffled")
    parts = 20_000 + 16 * 2000 + (8 + 1) * 800 + 16 * 720 + 4 * 650 + 32 * 30
    totals = check_order(order, canonical_wiring(candidate.wiring.compact), quote)
    *sums, [fitted] = totals
    assert sums == [cost := parts * MONEY_UNITS, (cost,), 16 * 20_000, cost]
    assert (fitted.milliwatts, fitted.copper_links, fitted.optics) == (16 * 20_000, 0, (16, 8, 16))


@pytest.mark.parametrize("name", ["shuffled", "phased"])
def test_a_stored_order_gives_the_same_installation(name):
    quote, candidate, order = solved(name)
    again = unpacked(data := packed(order, candidate.wiring.graph), candidate.wiring.graph)
    assert install(candidate, quote, again) == install(candidate, quote, order)
    assert len(data) < 1000


def test_damaged_bytes_are_refused_or_are_the_same_order():
    quote, candidate, order = solved("shuffled")
    data, rng = packed(order, graph := candidate.wiring.graph), np.random.default_rng(1)
    outcomes = Counter()
    for at in range(len(data)):
        damaged = data[:at] + bytes([data[at] ^ 1 << rng.integers(8)]) + data[at + 1 :]
        try:
            outcomes[check_order(unpacked(damaged, graph), candidate.wiring, quote).cost] += 1
        except FaultyOrder:
            outcomes["refused"] += 1
    assert outcomes.keys() <= {order.cost, "refused"} and outcomes["refused"] > len(data) / 2


def test_the_cable_list_names_each_leg_and_reads_back(tmp_path):
    quote, candidate, _ = solved("shuffled")
    (path := tmp_path / "cables.csv").write_bytes(export(quote, candidate, "cables").packed()[1])
    plugged = defaultdict(set)
    for row in csv.DictReader(path.read_text("utf-8-sig").splitlines()):
        assert {row["a_leg"][0], row["b_leg"][0]} == {"A", "B"}
        plugged[row["assembly"], row["a_leg"]].add(row["a"])
        plugged[row["assembly"], row["b_leg"]].add(row["b_label"].rpartition("s")[0])
    assert {assembly for assembly, _ in plugged} == set("1234")
    assert all(len(each) == 1 for each in plugged.values()) and len(plugged) == 16 + 8
    assert assemble(read_design(str(path), quote), quote).wiring.key == candidate.wiring.key
