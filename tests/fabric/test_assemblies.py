"""Links of modules and fibres, and the terms of a quote. The checker reads only the exports."""

import csv
import json
from collections import Counter, defaultdict
from decimal import Decimal
from pathlib import Path

import numpy as np
import pytest
from ruamel.yaml import YAML

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import baselines, named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.fabric.space.bounds import Bounds
from fabricsearch.report.exports.formats import export
from tests.fabric.campaigns import (
    CABLES,
    cable_list,
    campaign,
    order_cost,
    random_graph,
    renamed,
    switch,
)

SUPERPOD = Path(__file__).parents[2] / "examples/superpod-h100.yaml"


def superpod(change=lambda hardware: None, **cluster):
    values = YAML(typ="safe").load(SUPERPOD)
    values["cluster"] |= cluster
    change(values["hardware"])
    return parse_campaign(json.dumps(values).encode(), check=feasibility_problems)


def module(name, fits, ports, medium="smf", max_m=500, price=800, **more):
    return dict(name=name, fits=fits, ports=ports, medium=medium, max_m=max_m, price=price, **more)


def fibre(metres=500, medium="smf", price=120, ends=(1, 1)):
    name = f"{medium}-{metres}-{ends[0]}x{ends[1]}"
    return {"sku": name, "medium": medium, "metres": metres, "price": price, "ends": ends}


def nic(ports, gbps, **more):
    return {"name": "nic", "ports": ports, "gbps": gbps, "price": 0, **more}


def exported(quote, design):
    """The bill and the cables, once they have passed every check."""
    named = isinstance(design, str)
    candidate = named_baseline(design, quote).candidate if named else assemble(design, quote)
    bom, cables = (
        list(csv.DictReader(export(quote, candidate, kind).packed()[1].decode().splitlines()))
        for kind in ("bom", "cables")
    )
    assert cost(bom) == Decimal(repr(order_cost(candidate, quote))) >= candidate.bill.cost - 1e-6
    check_parts(quote.hardware, bom, cables)
    return bom, cables


def quantities(bom, status="new"):
    own = (line for line in bom if line.get("status", "new") == status and line["kind"] != "power")
    return sum((Counter({line["name"]: int(line["quantity"])}) for line in own), Counter())


def cost(bom):
    return sum(Decimal(line["total"]) for line in bom)


def check_parts(hardware, bom, cables):
    modules, fibres, plain = (
        {part.name: part for part in kind}
        for kind in (hardware.modules, hardware.fibres, hardware.cables)
    )
    cages, bought, shares = defaultdict(list), quantities(bom), Counter()
    for row in cables:
        name, gbps = row["cable"], int(row["gbps"])
        own = fibres.get(name)
        assert float(row["length_m"]) <= (own.metres if own else plain[name].max_m)
        shares[name] += 1 / np.prod(own.ends if own else 1)
        for end in "ab":
            if plug := modules.get(row.get(f"{end}_module")):
                assert plug.medium == own.medium and plug.max_m >= own.metres
                assert ("host" in plug.fits) == row[end].startswith("gpu")
                shares[plug.name] += 1 / plug.ports[gbps]
            if not row[end].startswith("gpu"):
                cage = row[f"{end}_label"].split(":swp")[1].split("s")[0]
                cages[row[end], int(cage)].append((plug.name if plug else not own and name, gbps))
    most = max(each.cages or min(each.ports.values()) for each in hardware.switches)
    for (_, cage), held in cages.items():
        (name, gbps), *others = set(held)
        assert not others and cage <= most
        assert name not in modules or len(held) <= modules[name].ports[gbps]
    for name, number in Counter(held[0][0] for held in cages.values()).items():
        assert name not in modules or bought[name] == number
    for name, share in shares.items():
        if name in plain:
            assert bought[name] == share
        elif name in fibres and fibres[name].ends == (1, 1):  # A straight one has several links.
            assert bought[name] == len({row["assembly"] for row in cables if row["cable"] == name})
        else:
            assert bought[name] >= share - 1e-6


def test_the_published_superpod_comes_out_line_by_line():
    bom, _ = exported(superpod(), "rail-optimized")
    assert {line["sku"]: int(line["quantity"]) for line in bom if line["sku"]} == {
        "920-9B210-00FN-0M0": 48,
        "980-9I510-00NS00": 1536,
        "980-9I51A-00NS00": 508,
        "980-9I570-00N030": 2040,
    }
    assert cost(bom) == 3_688_000


@pytest.mark.parametrize(("nodes", "switches"), [(31, 12), (32, 12), (63, 24), (95, 40), (128, 48)])
def test_the_smaller_superpods_are_the_published_ones(nodes, switches):
    bom, _ = exported(superpod(gpus=8 * nodes), "rail-optimized")
    units = -(-nodes // 32)
    wanted = switches, 8 * nodes, 384 * units, 4 * nodes, 8 * nodes + 256 * units
    assert sorted(quantities(bom).values()) == sorted(wanted)


def test_spares_are_rounded_up_and_draw_no_power():
    quote = superpod(lambda hardware: [m.update(spares=0.05) for m in hardware["modules"]])
    bom, _ = exported(quote, "rail-optimized")
    assert sorted(quantities(bom, "spare").values()) == [26, 77]
    assert cost(bom) == 3_688_000 + 103_000
    bills = (named_baseline("rail-optimized", each).candidate.bill for each in (quote, superpod()))
    assert len({bill.watts for bill in bills}) == 1


def test_extras_are_counted_and_the_largest_discount_reached_applies():
    def change(hardware):
        kinds = "switch", "port", "server", "gpu", "fabric"
        hardware["extras"] = [{"name": per, "per": per, "price": 10} for per in kinds]
        hardware["switches"][0]["discounts"] = [{"from": 48, "off": 0.1}, {"from": 49, "off": 0.5}]
        hardware["discounts"] = [
            {"off": 0.01},
            {"from": 3e6, "off": 0.2},
            {"from": 3.6e6, "off": 0.3},
        ]

    bom, _ = exported(superpod(change), "rail-optimized")
    extras = {line["name"]: int(line["quantity"]) for line in bom if line["kind"] == "extra"}
    assert extras == {"switch": 48, "port": 3064, "server": 127, "gpu": 1016, "fabric": 1}
    assert cost(bom) == (3_688_000 + 42_560 - 144_000) * Decimal("0.8")


@pytest.mark.parametrize(
    ("old_price", "bought"), [(30_000, {"old": 440}), (40_000, {"recent": 440})]
)
def test_owned_switches_are_free_up_to_their_number(old_price, bought):
    models = [switch(64, "old", old_price) | {"owned": 200}, switch(64, "recent", 30_000)]
    bom, _ = exported(campaign(8192, hardware={"switches": models}), "rail-optimized")
    switches = [line for line in bom if line["kind"] == "switch"]
    assert (quantities(switches, "owned"), quantities(switches)) == ({"old": 200}, bought)
    assert cost(switches) == 13_200_000


@pytest.mark.parametrize(
    ("price", "model", "total"),
    [(150_000, "cpo", 18_659_840), (182_399, "cpo", 21_770_144), (182_401, "plain", 21_770_240)],
)
def test_co_packaged_optics_win_up_to_the_price_of_the_modules(price, model, total):
    hardware = {
        "switches": [
            {"name": name, "price": each, "ports": {800: 128}}
            for name, each in (("plain", 80_000), ("cpo", price))
        ],
        "nics": [nic(1, 800)],
        "cables": [],
        "modules": [
            module("osfp", ["plain"], {800: 1}),
            module("flat", ["host"], {800: 1}),
            module("engine", ["cpo"], {800: 1}, price=0, built_in=True),
        ],
        "fibres": [fibre()],
    }
    bom, _ = exported(campaign(4096, hardware=hardware), "rail-optimized")
    assert (quantities(bom)[model], cost(bom)) == (96, total)


def test_a_hosts_twin_port_cage_holds_one_medium():
    def media(**cages):
        quote = campaign(1024, 64, hardware={"nics": [nic(2, 200, **cages)]})
        rows = [row for row in exported(quote, "zcube")[1] if row["a"].startswith("gpu")]
        return len({(row["a"], row["cable"]) for row in rows})

    assert media() == media(cages=1) == 1024 < media(cages=2)


def split(host_module, fibres, ports=1):
    modules = [module("quad", ["sw"], {400: 2, 200: 4}, connectors=2), host_module]
    hardware = {"nics": [nic(ports, 200)], "cables": [], "modules": modules, "fibres": fibres}
    return campaign(56, hardware=hardware)


def test_a_half_lit_nic_has_a_whole_module():
    quote = split(module("own", ["host"], {200: 4}), [fibre(ends=(1, 2))], ports=2)
    assert quantities(exported(quote, "multi-plane")[0])["own"] == 56


def test_splitters_and_shuffles_follow_from_the_connectors():
    fibres = [fibre(), fibre(ends=(1, 2)), fibre(ends=(2, 2))]
    quote = split(module("own", ["host"], {200: 1}), fibres)
    wanted = {"sw": 1, "nic": 56, "own": 56, "quad": 14, "smf-500-1x2": 28}
    assert quantities(exported(quote, "fat-tree")[0]) == wanted
    quote = split(module("own", ["host"], {200: 2}, connectors=1), fibres, ports=2)
    wanted = {"sw": 2, "nic": 56, "own": 56, "quad": 28, "smf-500-2x2": 28}
    assert quantities(exported(quote, "multi-plane")[0]) == wanted


def test_a_missing_splitter_is_named():
    with pytest.raises(Unbuildable, match=r"no smf splitter with ends: \[1, 2\]"):
        named_baseline("fat-tree", split(module("own", ["host"], {200: 1}), [fibre()]))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda h: h["modules"].pop(), "no 400G module fits 'ConnectX-7'"),
        (lambda h: h["modules"].pop(0), "no 400G module fits 'QM9700'"),
        (lambda h: h.update(discounts=[{"over": 9, "off": 0.1}]), "the keys here are from, off"),
        (lambda h: h.update(discounts=[{"from": "5.000", "off": 0.1}]), "has two readings"),
        (lambda h: h["fibres"].clear(), "no fibre of 'mmf' within its 50 m"),
        (lambda h: h["fibres"][0].update(metres=5), "is 8 m long, and hardware.fibres has no mmf"),
        (lambda h: h["modules"][0].update(fits=["QM970"]), "no switch or NIC is named 'QM970'"),
        (lambda h: h["modules"][1].update(gpus_per_cage=3), "3 must divide gpus_per_host"),
        (lambda h: h["modules"][1].update(ports={400: 1}), "fewer than its gpus_per_cage"),
        (
            lambda h: (h["modules"][0].update(medium="smf"), h["fibres"].append(fibre(30))),
            "no 400G modules of one medium fit both 'ConnectX-7' and 'QM9700'",
        ),
    ],
)
def test_an_impossible_catalogue_is_refused_with_the_missing_part(change, message):
    with pytest.raises(InputError, match=message):
        superpod(change)


def test_a_part_number_that_looks_like_a_number_stays_text():
    assert (
        superpod(lambda h: h["fibres"][0].update(sku="980E10")).hardware.fibres[0].sku == "980E10"
    )


def test_a_limit_on_power_buys_cooler_modules():
    modules = [
        module(f"{name}-{fits}", [fits], {400: 1}, price=price, watts=watts)
        for name, price, watts in (("hot", 500, 15), ("linear", 700, 5))
        for fits in ("sw", "host")
    ]
    hardware = {"nics": [nic(1, 400)], "cables": [], "modules": modules, "fibres": [fibre()]}
    for most, cooled in (2000, 0), (1000, 56):  # With none it draws 1,560 W, and each saves 10.
        bom, _ = exported(campaign(32, hardware=hardware, max_watts=most), "fat-tree")
        bought = Counter(quantities(bom))
        assert bought["linear-sw"] + bought["linear-host"] == cooled
        assert all(bought[f"hot-{end}"] + bought[f"linear-{end}"] == 32 for end in ("sw", "host"))


def varied(gpus, radix, sharing=1, **limits):
    """Short reaches, so that even small wirings mix copper, two media and several lengths."""
    reaches = {"sr": ("mmf", 6, 300), "dr": ("smf", 9, 500), "fr": ("smf", 500, 700)}
    modules = [
        module(f"{name}-{fits}", [fits], ports, *own, watts=own[2] / 50, spares=0.03, **more)
        for name, own in reaches.items()
        for fits, ports, more in (
            ("sw", {400: 2, 200: 4}, {"connectors": 2}),
            ("host", {400: 2, 200: 4}, {"gpus_per_cage": sharing}),
        )
    ]
    fibres = [
        fibre(metres, medium, metres, ends)
        for medium, metres in (("mmf", 4), ("mmf", 6), ("smf", 8), ("smf", 200))
        for ends in ((1, 1), (1, 2), (2, 2))
    ]
    hardware = {"modules": modules, "fibres": fibres, "cables": CABLES[:2], "price_per_watt": 2}
    hardware |= {"discounts": [{"from": 1e5, "off": 0.07}]}
    cluster = {"servers_per_rack": 2, "racks_per_row": 3, "row_pitch_m": 3, "port_pairing": "best"}
    return campaign(gpus, radix, cluster, hardware, **limits)


@pytest.mark.parametrize("sharing", [1, 2])
def test_full_switches_get_whole_compatible_parts_above_the_bound(sharing):
    quote, names = varied(248, 16, sharing, gpu_forwarding=True), set()
    for each in list(baselines(quote))[::3]:
        bom, _ = exported(quote, each.candidate.design)
        assert Bounds(quote).bound(each.candidate.design.tiers).cost <= cost(bom)
        names |= {*quantities(bom)}
    assert {"dac-200", "sr-sw", "dr-sw", "fr-host", "smf-200-1x2", "smf-200-2x2"} <= names


def random_lists(count, quote):
    rng = np.random.default_rng(3)
    while count:
        design = CableList(cable_list(random_graph(rng, quote.cluster.gpus)), literal=True)
        try:
            yield assemble(design, quote)
            count -= 1
        except Unbuildable as refusal:
            assert refusal.limit != "cable_reach" and "cages" not in str(refusal)


LAX = {"max_nics_per_gpu": 4, "gpu_forwarding": True, "lossless_classes": 0, "max_tiers": 4}


@pytest.mark.parametrize("sharing", [1, 2])
def test_uneven_wirings_get_whole_compatible_parts(sharing):
    quote = varied(96, 16, sharing, **LAX)
    for candidate in random_lists(25, quote):
        assert len(exported(quote, candidate.design)[1]) == candidate.bill.links


def test_owned_switches_give_one_bill_whatever_the_switches_are_called():
    models = [switch(8, "old", 9000) | {"owned": 2}, switch(16, "recent", 8000)]
    extras = [{"name": "licence", "per": "port", "fits": ["recent"], "price": 10}]
    quote, rng = (
        campaign(48, hardware={"switches": models, "extras": extras}, **LAX),
        np.random.default_rng(1),
    )
    for _, wiring, bill, *_ in random_lists(30, quote):
        rows = cable_list(renamed(wiring.graph, rng)).splitlines()
        other = CableList("\n".join([rows[0], *rows[:0:-1]]), literal=True)
        assert assemble(other, quote).bill.cost == bill.cost


def test_a_free_extra_changes_no_plain_bill():
    extras = [{"name": "manual", "per": "fabric", "price": 0}]
    plain, quote = campaign(512), campaign(512, hardware={"extras": extras})
    for each in baselines(plain):
        bill = assemble(each.candidate.design, quote).bill
        unlike = {"needs": b"", "may_cost_more": True}
        assert bill._replace(**unlike) == each.candidate.bill._replace(**unlike)
