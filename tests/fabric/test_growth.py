"""A wiring that is built in phases. The checker reads only the exports."""

import csv
import json
import re
from collections import Counter
from contextlib import suppress
from decimal import Decimal
from itertools import product
from pathlib import Path

import numpy as np
import pytest
from ruamel.yaml import YAML

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import baselines, named_baseline
from fabricsearch.fabric.cable_list import read_cable_list
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.compact import Compact, compact_of
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.positions import port_rows
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportFormat, ExportOptions
from tests.fabric import test_power_limit as power
from tests.fabric.campaigns import CABLES, campaign, growing, order_cost, switch
from tests.fabric.site_checker import FORMATS, check_exports
from tests.fabric.test_assemblies import LAX, check_parts, cost, random_lists, varied

EXAMPLE = Path(__file__).parents[2] / "examples/growth.yaml"
LEAF_SPINE = Genome((Attached(400, 16), Upper(0, 400, 16, 8)))
TWIN_PORT = {"name": "sw", "price": 12_000, "ports": {800: 16, 400: 32}}


def example(owned=0, **growth):
    values = YAML(typ="safe").load(EXAMPLE)
    values["growth"] |= growth
    values["hardware"]["switches"][0]["owned"] = owned
    return parse_campaign(json.dumps(values).encode())


def rows(quote, candidate, kind, phase=None):
    data = export(quote, candidate, kind, ExportOptions(phase=phase)).packed()[1]
    return [row for row in csv.DictReader(data.decode().splitlines()) if row.get("b") != "none"]


def amounts(bom):
    totals = Counter()
    for line in bom:
        totals[line["kind"], line["name"], line["length_m"]] += Decimal(line["quantity"])
    return totals


def number_of(kind, bom):
    return sum(int(r["quantity"]) for r in bom if r["kind"] == kind and r.get("status") != "spare")


def checked(quote, candidate):
    """Each phase's bill, and the moves, once an installer could have followed them all."""
    boms, standing, racks = [], {}, {}
    for number, phase in enumerate(quote.cluster.phases, 1):
        bom, cables, moves = (rows(quote, candidate, k, number) for k in ("bom", "cables", "moves"))
        bought = [line for each in (*boms, bom) for line in each]
        boms.append(bom)
        check_parts(quote.hardware, bought, cables)
        for move in moves:
            cable = standing[move["a_label"]]
            for what in ("", "_port", "_rack", "_label"):
                assert cable["b" + what] == move["from" + what]
                cable["b" + what] = move["to" + what]
        now = {row["a_label"]: row for row in cables}
        assert standing == {end: row for end, row in now.items() if row["phase"] != str(number)}
        standing = now
        assert len({row[f"{end}_label"] for row in cables for end in "ab"}) == 2 * len(cables)
        places = {(row[end], row[f"{end}_rack"]) for row in cables for end in "ab"}
        assert all(racks.setdefault(name, rack) == rack for name, rack in places)
        assert sum(not name.startswith("gpu") for name in racks) == number_of("switch", bought)
        assert len(moves) == candidate.rollout.orders[number - 1].moved_cables
        text = "\n".join(["a,b,gbps", *(f"{r['a']},{r['b']},{r['gbps']}" for r in cables)])
        listed = compact_of(read_cable_list(text, phase.gpus, True), quote.cluster.gpus_per_server)
        scored = candidate.phases[number - 1]
        assert canonical_wiring(listed).key == canonical_wiring(scored.wiring.compact).key
        assert scored.bill.links == len(cables)
    whole = rows(quote, candidate, "bom")
    assert cables == rows(quote, candidate, "cables") and amounts(whole) == amounts(bought)
    assert cost(whole) == cost(bought) == Decimal(repr(order_cost(candidate, quote)))
    assert cost(whole) > candidate.bill.cost - 0.1
    return boms, rows(quote, candidate, "moves")


@pytest.mark.parametrize(
    ("most_moves", "switches", "moved", "price", "with_owned"),
    [(None, [640, 640], 4096, 19.20e6, 13.20e6), (0, [768, 512], 0, 23.04e6, 17.04e6)],
)
def test_the_published_h100_design_doubles(most_moves, switches, moved, price, with_owned):
    for owned, wanted in (200, with_owned), (0, price):
        quote = example(owned, max_moved_cables=most_moves)
        built = named_baseline("rail-optimized", quote).candidate
        first = rows(quote, built, "bom", 1)
        assert cost(line for line in first if line["kind"] == "switch") == wanted
    boms, moves = [first, rows(quote, built, "bom", 2)], rows(quote, built, "moves")
    assert [number_of("switch", bom) for bom in boms] == switches
    assert [number_of("cable", bom) for bom in boms] == [24_576, 24_576]
    assert [*Counter(move["from"] for move in moves).values()] == [32] * (moved // 32)


SIZES = [(128, 256), (96, 248), (32, 64, 160, 256)]


@pytest.mark.parametrize("sizes", SIZES)
@pytest.mark.parametrize("sharing", [0, 1, 2])
def test_textbook_designs_can_be_built_phase_by_phase(sizes, sharing):
    gpus, limits = sizes[-1], {"gpu_forwarding": True}
    quote = varied(gpus, 16, sharing, **limits) if sharing else campaign(gpus, 16, **limits)
    quote = growing(quote, *sizes, price_per_move=0)
    builds = [each.candidate for each in baselines(quote)][sharing::4]
    assert sum(bool(checked(quote, candidate)[1]) for candidate in builds) > 1


@pytest.mark.parametrize("is_plain", [False, True])
def test_uneven_wirings_can_too(is_plain):
    cluster = {"servers_per_rack": 2, "port_pairing": "best"}
    quote = campaign(96, 16, cluster, **LAX) if is_plain else varied(96, 16, 2, **LAX)
    quote = growing(quote, 16, 48, 96, price_per_move=0)
    for candidate in random_lists(20, quote):
        checked(quote, candidate)


def test_so_can_a_mix_of_parts_that_keeps_two_limits():
    hardware, mixes = power.quote(1), 0
    bills = [*power.bills_of_each_choice(hardware)]
    for watts in np.linspace(bills[0].watts, bills[-1].watts, 6)[1:-1].tolist():
        limits = {
            "max_watts": watts,
            "max_cost": min(b.cost for b in bills if b.watts <= watts) - 1,
        }
        quote = growing(campaign(128, hardware=hardware, **limits), 32, 128)
        with suppress(Unbuildable):
            checked(quote, built := assemble(power.LEAF_SPINE, quote))
            assert built.rollout.cost == built.rollout.price.bill().cost
            mixes += 1
    assert mixes


def test_a_users_names_stay_through_a_move():
    quote = growing(campaign(256), 128, 256, price_per_move=0)
    text = export(quote, LEAF_SPINE, "cables").packed()[1].decode()
    built = assemble(CableList(text.replace("spine", "top").replace("swp", "swp0")), quote)
    assert {move["from_label"][:11] for move in checked(quote, built)[1]} == {
        f"top00{number}:swp0" for number in (1, 3, 5, 7)
    }


@pytest.mark.parametrize("kind", [each for each in ExportFormat.__args__ if each != "routes"])
def test_every_format_has_each_phase_and_no_other(kind):
    quote = growing(varied(256, 32), 128, 256, price_per_move=0)
    files = [export(quote, LEAF_SPINE, kind, ExportOptions(phase=n)).packed() for n in (1, 2)]
    assert files[0] != files[1] and export(quote, LEAF_SPINE, kind).files
    for question, number in (quote, 0), (quote, 3), (campaign(256), 2):
        with pytest.raises(InputError, match=f"no phase {number}"):
            export(question, LEAF_SPINE, kind, ExportOptions(phase=number))


@pytest.mark.parametrize(
    ("growth", "moved"),
    [
        ({"price_per_move": 60}, 64),  # A year's wait for a spine saves 1,091, and moves 16 cables.
        ({"price_per_move": 70}, 0),
        ({"price_per_move": 70, "discount_rate": 0.2}, 64),
        ({"price_per_move": 0, "max_moved_cables": 47}, 32),
    ],
)
def test_cables_move_only_where_that_pays_and_is_allowed(growth, moved):
    built, fixed = (
        assemble(LEAF_SPINE, growing(campaign(256), 128, 256, **terms))
        for terms in (growth, growth | {"max_moved_cables": 0})
    )
    assert built.rollout.orders[1].moved_cables == moved
    assert (built.bill.cost < fixed.bill.cost) == bool(moved)


def test_each_order_has_its_own_extras_and_discount():
    extras = [{"name": per, "per": per, "price": 1} for per in ("switch", "gpu", "fabric")]
    model = switch(32) | {"discounts": [{"from": 10, "off": 0.5}]}
    quote = campaign(256, hardware={"switches": [model], "extras": extras})
    quote = growing(quote, 160, 256, max_moved_cables=0)
    first, second = checked(quote, assemble(LEAF_SPINE, quote))[0]
    assert [number_of("extra", bom) for bom in (first, second)] == [18 + 160 + 1, 6 + 96]
    assert [number_of("discount", bom) for bom in (first, second)] == [1, 0]
    paid = cost(line for line in second if line["kind"] != "deferral")
    assert abs(cost(second) - paid / Decimal("1.1")) < 0.01


def test_a_waiting_switchs_cables_take_free_cages_among_those_that_a_list_names():
    quote = campaign(
        128, 32, {"servers_per_rack": 2}, {"switches": [TWIN_PORT], "cables": CABLES[3:]}
    )
    quote = growing(quote, 48, 128, price_per_move=0)
    lines = ["a,b,gbps,a_label,b_label"] + [f"gpu{n},leaf{n // 16},400,," for n in range(128)]
    for spine, port in product(range(4), range(24)):
        cage = {6: 7, 7: 6}.get(port // 2, port // 2) + 1
        lines.append(f"leaf{port // 3},spine{spine},400,,spine{spine}:swp{cage}s{port % 2}")
    built = assemble(CableList("\n".join(lines)), quote)
    assert built.rollout.orders[1].moved_cables
    ports = [row["b_label"] for row in rows(quote, built, "cables", 1) if "spine" in row["b"]]
    assert len(set(ports)) == len(ports) == 36
    assert len({port.rpartition("s")[0] for port in ports}) == 4 * 5


def test_a_first_phase_of_one_pod_has_no_cores():
    pods = Genome((Attached(400, 8), Upper(0, 400, 8, 8, 8), Upper(1, 400, 8, 2, planes=8)))
    quote = growing(campaign(256, 16), 64, 256, max_moved_cables=0)
    boms, _ = checked(quote, assemble(pods, quote))
    assert [number_of("switch", bom) for bom in boms] == [8 + 8, 24 + 24 + 16]


def test_each_phase_keeps_a_sites_limits_and_each_switch_its_place_in_its_rack():
    values = YAML(typ="safe").load(EXAMPLE.with_name("halls.yaml"))
    values["cluster"]["phases"] = [{"gpus": 1536}, {"gpus": 4096, "months": 24}]
    quote, places = parse_campaign(json.dumps(values).encode()), []
    pods = Genome((Attached(400, 32), Upper(0, 400, 16, 16, 32), Upper(1, 400, 8, 8)))
    built = assemble(pods, quote)
    assert built.rollout.orders[1].moved_cables
    for options in ExportOptions(phase=1), ExportOptions(phase=2):
        files = {kind: export(quote, built, kind, options).packed()[1].decode() for kind in FORMATS}
        places.append(set(re.findall(r"U\d+ \w+", files["racks"])))
        if options.phase == 1:
            check_exports(values, files)
    assert places[0] < places[1]


def test_a_phase_is_scored_with_the_order_of_ports_that_is_cabled():
    leaves = Attached(200, 8), Attached(200, 8, stride=2)
    quote = campaign(256, 16, gpu_forwarding=True, lossless_classes=0)
    differing = 0
    for gpus, links in product((32, 64, 96), (1, 2, 3, 8)):
        with suppress(Unbuildable):
            built = assemble(Genome(leaves, (Bundle(0, 1, 200, links),)), growing(quote, gpus, 256))
            first, last = (phase.wiring.compact for phase in built.phases)
            kept = port_rows(first, True)
            assert (kept == port_rows(last, True)[: len(kept)]).all()
            differing += (kept != port_rows(Compact(*first), True)).any()
    assert differing


def test_every_phase_must_keep_the_limits():
    mesh = Genome((Attached(400, 16, dimensions=(Dimension("mesh", 400, 16),)),))
    quote = campaign(256, max_oversubscription=2)
    assert assemble(mesh, quote)
    with pytest.raises(Unbuildable, match=r"in phase 1, .*oversubscribed 2\.28"):
        assemble(mesh, growing(quote, 128, 256))


@pytest.mark.parametrize(
    ("phases", "message"),
    [
        ([(16384, 0)], "two or more"),
        ([(4096, 0), (8192, 6)], r"make it cluster.gpus \(16384\)"),
        ([(8200, 0), (16384, 6)], "whole racks of 32 GPUs; the next is 8224"),
        ([(8192, 0), (16384, 0)], "later than the phase before"),
        ([(8192, 1), (16384, 6)], "must be 0"),
        ([(8192, 0), (16384, 60)], "less than growth.life_months"),
        ([(8192, 0), (4096, 3), (16384, 6)], "fewer than the next"),
        ([(32, 0), (16384, 6)], "too few for workload 'gpt3'"),
    ],
)
def test_mistaken_phases_are_named(phases, message):
    values = YAML(typ="safe").load(EXAMPLE)
    values["cluster"]["phases"] = [{"gpus": gpus, "months": months} for gpus, months in phases]
    with pytest.raises(InputError, match=message):
        parse_campaign(json.dumps(values).encode())


@pytest.mark.parametrize(
    ("job", "gpus", "copies", "dp"),
    [
        ({}, 8192, 1, 128),
        ({"gpus": 4096}, 4096, 1, 64),
        ({"gpus": 16128}, 8064, 1, 126),
        ({"gpus": 16320, "parallel": {"tp": 2, "pp": 8}}, 8128, 1, 508),
        ({"copies": 8}, 8192, 4, 32),
        ({"parallel": {"tp": 8, "pp": 8, "fsdp": 256}}, 8192, 1, 128),
    ],
)
def test_a_job_that_does_not_fit_a_phase_keeps_its_share_of_the_gpus(job, gpus, copies, dp):
    values = YAML(typ="safe").load(EXAMPLE)
    values["workloads"][0] |= job
    question = parse_campaign(json.dumps(values).encode())
    [first], [last] = (each.workloads for each in phase_campaigns(question))
    assert (first.gpus, first.copies, first.parallel.dp) == (gpus, copies, dp)
    assert last == question.workloads[0] and first.micro_batches == last.micro_batches
