"""Halls, routes and racks: what is placed on a site keeps its limits."""

import copy
import json
from collections import Counter
from itertools import combinations
from pathlib import Path
from random import Random

import networkx as nx
import numpy as np
import pytest
import yaml

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.site import Route
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.racks import links_on_routes, racks_of
from fabricsearch.fabric.routes import Routes
from fabricsearch.fabric.space.bounds import Bounds
from fabricsearch.fabric.space.space import Space
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.fabric.campaigns import (
    CABLES,
    NICS,
    cable_list,
    order_cost,
    random_genome,
    renamed,
    switch,
)
from tests.fabric.site_checker import FORMATS, check_exports
from tests.open_bugs import open_bug
from validation.quotes.properties import checked_order

EXAMPLE = Path(__file__).parents[2] / "examples" / "halls.yaml"
HALLS = yaml.safe_load(EXAMPLE.read_text())
LEAF_SPINE = Genome((Attached(400, 16), Upper(0, 400, 8, 4)))


def stated(site, gpus=128, cluster=(), hardware=(), **limits):
    model = {"layers": 4, "hidden": 1024, "seq_len": 1024}
    return {
        "name": "test",
        "cluster": {"gpus": gpus, "servers_per_rack": 1, "racks_per_row": 2, **dict(cluster)},
        "site": site,
        "hardware": {"switches": [switch(32)], "nics": NICS, "cables": CABLES, **dict(hardware)},
        "workloads": [{"name": "small", "model": model, "parallel": {}, "global_batch": gpus}],
        "limits": limits,
    }


def parsed(values, check=None):
    return parse_campaign(json.dumps(values).encode(), check=check)


def halls(*racks, **more):
    return [{"name": name, "racks": n, **more} for name, n in zip("ABCDE", racks, strict=False)]


def routes(max_links=None, **metres):
    most = {"max_links": max_links} if max_links else {}
    return [{"between": list(ends), "metres": length, **most} for ends, length in metres.items()]


def exported(campaign, design, **options):
    files = {f: export(campaign, design, f, ExportOptions(**options)).files for f in FORMATS}
    return {format: own[f"{format}.csv"].decode() for format, own in files.items()}


def racks(campaign, design):
    return racks_of(install(assemble(design, campaign), campaign), campaign)


def random_site(rng):
    def pick(*values):
        return values[rng.integers(len(values))]

    rooms = halls(*pick((4, 4, 4, 4), (8, 4, 2, 6)), **pick({}, {"network_racks": pick(5, 12)}))
    ducts = routes(
        pick(None, 60, 200),
        **pick({"AB": 50, "BC": 70, "CD": 50, "DA": 70}, {"AB": 9, "AC": 30, "AD": 60}),
    )
    if pick(False, True):
        rooms.append({"name": "E", "racks": 0, "network_racks": 3})
        ducts += routes(EA=20, EB=20, EC=20)
    site = {
        "halls": rooms,
        "routes": ducts,
        "network_rack": {"kw": pick(2.5, 4, 20), "u": pick(7, 42)},
        "server_rack": {"kw": pick(0.9, 3), "u": pick(0, 4)},
        "leaves_stay_in_hall": pick(True, True, False),
        "planes_in_separate_racks": pick(True, True, False),
    }
    switches = [
        switch(16, "small", 5000) | {"height_u": 1, "watts": 300},
        switch(32, "hot", 12000) | {"watts": 900},
        switch(32, "cool", 15000) | {"height_u": 3, "watts": 400},
    ]
    optic = {"fits": ["small", "hot", "cool", "host"], "ports": {400: 2, 200: 4}, "connectors": 2}
    media = {"mmf": (8, 300, 9), "smf": (500, 700, 17)}
    parts = {
        "cables": CABLES[:2],
        "modules": [
            optic | {"name": medium, "medium": medium, "max_m": m, "price": price, "watts": watts}
            for medium, (m, price, watts) in media.items()
        ],
        "fibres": [
            {"name": f"{medium}{ends}", "medium": medium, "metres": m, "price": 50, "ends": ends}
            for medium, (m, _, _) in media.items()
            for ends in ((1, 1), (1, 2), (2, 2))
        ],
    }
    hardware = {"switches": switches, **pick({}, parts)}
    limits = {"lossless_classes": 0, "max_nics_per_gpu": 4, "max_watts": pick(None, None, 18_000)}
    return stated(site, hardware=hardware, gpu_forwarding=True, **limits)


@pytest.mark.parametrize("seed", range(4))
def test_whatever_is_built_keeps_every_limit_and_is_not_refused_by_check(seed):
    rng, outcomes = np.random.default_rng(seed), Counter()
    while outcomes["built"] < 25:
        campaign = parsed(values := random_site(rng))
        builds = list(textbook_builds(campaign))
        for genome in random_genome(rng), builds[rng.integers(len(builds))].genome:
            try:
                candidate = assemble(genome, campaign)
            except Unbuildable as refusal:
                outcomes[refusal.limit] += 1
                continue
            outcomes["built"] += 1
            check_exports(values, exported(campaign, candidate))
            assert not list(feasibility_problems(campaign))
            twin = assemble(CableList(cable_list(renamed(candidate.wiring.graph, rng))), campaign)
            assert twin.bill == candidate.bill and all(
                map(np.array_equal, twin.detours, candidate.detours)
            )
    assert outcomes["max_links"] and outcomes["leaves_stay_in_hall"]


@pytest.mark.parametrize(("failover", "loses"), [("port", any), ("server", all)])
def test_a_racks_loss_is_what_removing_its_switches_from_the_graph_shows(failover, loses):
    values = stated({"network_rack": {"u": 8}}, 96, {"nic_failover": failover})
    campaign, found = parsed(values), Counter()
    for name in "fat-tree", "rail-optimized:sw:1x400G:4:1", "multi-plane", "zcube", "dragonfly":
        installation = install(named_baseline(name, campaign).candidate, campaign)
        whole = nx.Graph((link.a, link.b) for link in installation.cables)
        for rack in racks_of(installation, campaign):
            kept = set()
            for plane in nx.connected_components(whole.subgraph(range(96, len(whole)))):
                pieces = nx.connected_components(whole.subgraph(plane - set(rack.switches)))
                served = (
                    [g for s in p for g in whole[s] if g < 96] for p in sorted(pieces, key=min)
                )
                kept.update(max(served, key=len, default=()))
            servers = [g for g in range(0, 96, 8) if installation.devices[g].rack != rack.name]
            lost = [g for g in servers if loses(g + n not in kept for n in range(8))]
            assert rack.gpus_cut_off == 8 * len(lost)
            found[len(lost)] += 1
    assert len(found) > 2


@pytest.mark.parametrize("network_racks", [44, 43])
def test_the_b300_superpod_takes_44_racks_of_20_kw_and_none_cuts_a_gpu_off(network_racks):
    hardware = {
        "switches": [{"name": "SN5600", "price": 1, "watts": 940, "ports": {800: 64, 400: 128}}],
        "nics": [{"name": "CX8", "ports": 2, "gbps": 400, "price": 0}],
        "cables": [{"name": "smf", "gbps": 400, "max_m": 500, "price": 860, "watts": 17}],
    }
    site = {"halls": halls(256, network_racks=network_racks), "server_rack": {"u": 0}}
    cluster = {"gpu": "b300", "servers_per_rack": 4, "racks_per_row": 16}
    campaign = parsed(stated(site, 8192, cluster, hardware))
    design = Genome((Attached(400, 64, 2, 8), Upper(0, 400, 64, 64, planes=2)))
    if network_racks < 44:
        with pytest.raises(Unbuildable, match=r"20 kW each\) have no room left .* 2,028 W"):
            assemble(design, campaign)
        return
    network = [rack for rack in racks(campaign, design) if rack.switches]
    assert len(network) == 44 and max(rack.watts for rack in network) == 9 * 2028
    assert not any(rack.gpus_cut_off for rack in network)


@pytest.mark.parametrize("moved", [0, None])
def test_each_phase_of_a_growing_site_keeps_every_limit(moved):
    site = {"halls": halls(4, 4, 4, 4), "routes": routes(64, AB=50, BC=70, CD=50, DA=70)}
    phases = [{"gpus": 48}, {"gpus": 128, "months": 12}]
    values = stated(site | {"network_rack": {"kw": 3}}, cluster={"phases": phases})
    campaign = parsed(values | {"growth": {"max_moved_cables": moved, "price_per_move": 0}})
    for phase in 1, None:
        design = Genome((Attached(400, 16), Upper(0, 400, 16, 16)))
        check_exports(values, exported(campaign, design, phase=phase))


def test_halls_in_a_line_that_are_all_joined_have_few_ways_and_the_direct_one_first():
    names = [*map(str, range(16))]
    ducts = [
        Route(between=(a, b), metres=10 * (int(b) - int(a))) for a, b in combinations(names, 2)
    ]
    ways = Routes(names, ducts).ways[0, 15]
    assert len(ways) == 8 and ways[0] == [0, 15]


def test_switches_have_their_own_heights_without_a_site():
    tall = {"switches": [switch(32) | {"height_u": 20}]}
    held = [len(rack.switches) for rack in racks(parsed(stated(None, hardware=tall)), LEAF_SPINE)]
    assert (max(held), sum(held)) == (2, 12)


@pytest.mark.parametrize(("max_links", "loads"), [(None, [16, 16, 16, 0, 0, 0]), (8, [8] * 6)])
def test_spines_stand_in_the_nearest_hall_unless_that_overfills_its_routes(max_links, loads):
    ducts = routes(max_links, AB=90, AC=90, AD=90, BC=100, BD=100, CD=100)
    campaign = parsed(stated({"halls": halls(4, 4, 4, 4), "routes": ducts}))
    installation = install(assemble(LEAF_SPINE, campaign), campaign)
    assert list(links_on_routes(installation, campaign).values()) == loads


@pytest.mark.parametrize(
    ("design", "limit", "message"),
    [
        (LEAF_SPINE, "max_links", "has 32 links on the route between halls A and B, over its"),
        (Genome((Attached(400, 16, stride=8),)), "leaves_stay_in_hall", "GPUs in several halls"),
    ],
)
def test_a_wiring_is_refused_by_the_limit_that_it_breaks(design, limit, message):
    campaign = parsed(stated({"halls": halls(8, 8), "routes": routes(31, AB=100)}))
    with pytest.raises(Unbuildable, match=message) as refusal:
        assemble(design, campaign)
    assert refusal.value.limit == limit


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda s: s["halls"][1].update(racks=31), r"site\.halls: they have 127 racks in all"),
        (lambda s: s["halls"][1].update(network_racks=0), r"halls\[1\]\.network_racks: hall B has"),
        (lambda s: s["network_rack"].update(kw=0.5), r"network_rack\.kw: no switch fits"),
        (lambda s: s["network_rack"].update(kw=0.8), r"or raise site\.network_rack\.kw"),
        (lambda s: s["network_rack"].update(u=0), r"network_rack\.u: no switch fits"),
        (lambda s: s.update(routes=routes(AB=9, BC=600, CD=9)), r"routes\[1\]\.metres: a link"),
        (lambda s: s.update(routes=routes(AB=9, CD=9)), "none leads from 'A' to 'C'"),
        (lambda s: s["routes"].extend(routes(AZ=9)), "no hall is named 'Z'"),
        (lambda s: s["routes"].extend(routes(AA=9)), "two different halls"),
        (lambda s: s["routes"].extend(routes(BA=9)), "have a route already"),
        (lambda s: s["halls"][1].update(netwrok_racks=1), "did you mean network_racks"),
        (lambda s: s["routes"][1].update(meters=1), "did you mean metres"),
        (lambda s: s["halls"][1].update(name="A"), "'A' is used twice"),
        (lambda s: s["halls"][1].update(name="=B1"), "use only letters and digits"),
        (lambda s: s["halls"].append({"name": "E", "racks": 0}), "needed in a hall with no server"),
    ],
)
def test_a_site_that_cannot_hold_the_cluster_is_refused(change, message):
    values = copy.deepcopy(HALLS)
    change(values["site"])
    with pytest.raises(InputError, match=message):
        parsed(values, feasibility_problems)


def test_the_search_lists_pods_that_follow_unequal_halls_and_keeps_leaves_in_them():
    site = {"halls": halls(12, 6, 6), "routes": routes(12, AB=100, BC=100)}
    campaign, outcomes = parsed(stated(site, 192)), Counter()
    space = Space(campaign)
    joined = [wish for wish in space.plain.wishes() if wish.tiers[1:] or wish.tiers[0].dimensions]
    for genome in filter(None, map(space.snap, joined[::7])):
        try:
            outcomes[int(assemble(genome, campaign).wiring.compact.tier.max())] += 1
        except Unbuildable as refusal:
            outcomes[refusal.limit] += 1
    assert outcomes[1] and outcomes[2] and outcomes[3] and not outcomes["leaves_stay_in_hall"]


@pytest.mark.parametrize("terms", [{}, {"owned": 3}, {"spares": 0.1}, {"protocol": "ethernet"}])
@pytest.mark.parametrize(
    ("bulk", "network_racks"),
    [({"watts": 21_000}, 32), ({"height_u": 43}, 32), ({"watts": 9000}, 2), ({"height_u": 20}, 2)],
)
def test_the_cheapest_switch_that_the_racks_can_hold_is_bought(bulk, network_racks, terms):
    other = {"protocol": "infiniband"} if "protocol" in terms else {}
    switches = [
        switch(32, "cheapest", 5000) | bulk | terms,
        switch(32, "cheap", 6000) | bulk | other,
        switch(32, "fitting", 7000) | other,
        switch(32, "dearest", 8000) | {"height_u": 1, "watts": 1} | other,
    ]
    site = {"halls": halls(16, network_racks=network_racks), "server_rack": {"u": 0}}
    values = stated(site, hardware={"switches": switches})
    candidate = assemble(LEAF_SPINE, campaign := parsed(values))
    alone = parsed(stated(site, hardware={"switches": switches[2:3]}))
    spared = assemble(LEAF_SPINE, alone).bill.cost - candidate.bill.cost
    assert candidate.bill.cost == order_cost(candidate, campaign)
    if network_racks == 2:  # Three bulky switches fit into the room that the others leave.
        each = 7000 if "owned" in terms else 2000 if not terms else 1000
        assert spared == 3 * each
    else:
        assert spared == 0
    check_exports(values, exported(campaign, candidate))


def test_switches_are_placed_if_any_sharing_of_the_racks_holds_them():
    """Each of two racks of 11 U has room for a leaf of 4 U and a spine of 7 U."""
    site = {"halls": halls(1, network_racks=2), "server_rack": {"u": 0}, "network_rack": {"u": 11}}
    switches = [
        {"name": "low", "price": 1, "ports": {400: 8}, "height_u": 4},
        {"name": "tall", "price": 2, "ports": {400: 16}, "height_u": 7},
    ]
    rows = [f"gpu{gpu},leaf{gpu % 2},400" for gpu in range(8)]
    rows += [f"leaf{n % 2},spine{n // 2},400" for n in range(4)] + ["spine0,spine1,400"] * 8
    quote = parsed(stated(site, 8, hardware={"switches": switches}, lossless_classes=0))
    assemble(CableList("\n".join(["a,b,gbps", *rows]), literal=True), quote)


def tight_site(sizes, racks, room_u):
    """Each leaf has one GPU's server, and a model of its own height. They form a ring."""
    site = {"halls": halls(len(sizes), network_racks=racks), "server_rack": {"u": 0}}
    switches = [
        {"name": f"{u} U", "price": u, "ports": {400: 9 + u}, "height_u": u} for u in {*sizes}
    ]
    rows = []
    for leaf, u in enumerate(sizes):
        rows += [f"gpu{8 * leaf + at % 8},leaf{leaf},400" for at in range(7 + u)]
        rows += [f"leaf{leaf},leaf{(leaf + 1) % len(sizes)},400"]
    nics = [{"name": "nic", "ports": 2, "gbps": 400, "price": 1}]
    values = stated(
        site | {"network_rack": {"u": room_u}},
        8 * len(sizes),
        {"servers_per_rack": 1, "port_pairing": "best", "host_gbps": 800},
        {"switches": switches, "nics": nics},
        lossless_classes=0,
    )
    return CableList("\n".join(["a,b,gbps", *rows]), literal=True), parsed(values)


@pytest.mark.parametrize(
    ("sizes", "racks", "room_u"),
    [
        ((4, 4, 4, 7, 7, 7), 3, 11),
        ((3, 3, 3, 3, 4, 4), 2, 10),
        pytest.param(
            (2, 2, 3, 4, 4, 5),
            2,
            10,
            marks=open_bug("a-site-that-only-just-fits-is-refused", raises=Unbuildable),
        ),
    ],
)
def test_switches_fill_every_rack_to_the_top(sizes, racks, room_u):
    assert checked_order(*tight_site(sizes, racks, room_u))


def test_leaves_and_pods_begin_again_in_each_of_unequal_halls():
    site = {"halls": halls(33, 32, 20), "routes": routes(400, AB=100, BC=100)}
    values = stated(site, 2720, {"servers_per_rack": 4}, {"switches": [switch(64)]})
    campaign = parsed(values)
    candidate = named_baseline("rail-optimized:sw:1x400G:halls-7", campaign).candidate
    leaves, spines, _ = candidate.design.tiers
    assert (leaves.group, leaves.restarts) == (32, (1056, 2080))
    assert (spines.pod_size, spines.restarts) == (40, (40, 72))
    assert candidate.wiring.compact.leaves == 8 * (5 + 4 + 3)
    assert Space(campaign).snap(candidate.design) == candidate.design
    check_exports(values, exported(campaign, candidate))


def test_drawn_wirings_keep_their_leaves_in_unequal_halls_and_cost_no_less_than_their_bounds():
    site = {"halls": halls(7, 4, 5), "routes": routes(AB=20, BC=20)}
    campaign = parsed(stated(site, lossless_classes=0))
    space, bounds, random, restarted = Space(campaign), Bounds(campaign), Random(0), Counter()
    for genome in filter(None, (space.draw(random) for _ in range(600))):
        try:
            bill = assemble(genome, campaign).bill
        except Unbuildable as refusal:
            assert refusal.limit not in ("leaves_stay_in_hall", "switch_ports", "genome")
            continue
        least = bounds.bound(genome.tiers)
        assert least.cost <= bill.cost and least.switches <= bill.switches
        restarted.update(type(tier) for tier in genome.tiers if tier.restarts)
    assert restarted[Attached] and restarted[Upper]


@pytest.mark.parametrize(
    ("restarts", "fold"), [((0,), 1), ((8, 8), 1), ((2**40,), 1), ((*range(1, 17),), 1), ((8,), 2)]
)
def test_restarts_that_have_no_meaning_are_refused(restarts, fold):
    with pytest.raises(Unbuildable, match=r"tiers\[0\]\.restarts"):
        assemble(Genome((Attached(400, 16, fold=fold, restarts=restarts),)), parsed(stated(None)))


def test_a_server_rack_that_gets_its_leaf_before_its_servers_is_no_network_rack():
    values = stated({}, cluster={"phases": [{"gpus": 16}, {"gpus": 128, "months": 12}]})
    files = exported(parsed(values), Genome((Attached(400, 16, stride=8),)), phase=1)
    rows = [line.split(",") for line in files["racks"].splitlines() if "-rack" in line]
    assert {(kind, gpus) for _, _, kind, gpus, *_ in rows} == {("server", "8"), ("server", "0")}
