"""An export says of cables and cages only what the quote and the order bear out."""

import json
from collections import defaultdict
from random import Random

import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.cli.support import small
from tests.importing.readings import confirmed, design_of, sheet
from tests.report.test_exports import rows

NIC = {"name": "nic", "ports": 1, "gbps": 200, "price": 1000}
SWITCH = {"name": "sw", "price": 13000, "ports": {"400": 16, "200": 32}}


def quote(medium="mmf", max_m=50, connectors=1):
    optic = {"medium": medium, "max_m": max_m, "price": 500}
    twin = {"fits": ["sw"], "ports": {"400": 1, "200": 2}, "connectors": connectors}
    fibre = {"medium": medium, "metres": 30, "price": 50}
    modules = [{"name": "twin"} | twin, {"name": "single", "fits": ["nic"], "ports": {"200": 1}}]
    fibres = [{"name": "straight"}, {"name": "splitter", "ends": [1, 2]}]
    return with_links(modules=[x | optic for x in modules], fibres=[x | fibre for x in fibres])


def with_links(**parts):
    hardware = {"switches": [SWITCH], "nics": [NIC]} | parts
    return parse_campaign(json.dumps(small(cluster={"gpus": 64}) | {"hardware": hardware}).encode())


def netbox_types(campaign):
    """The cables' types, and whether a note says that some are left blank."""
    found = export(campaign, named_baseline("fat-tree", campaign).candidate, "netbox")
    types = {row["type"] for row in rows(found.files["cables.csv"].decode())}
    return types, any("blank" in note for note in found.notes)


@pytest.mark.parametrize("max_m", [50, 150])
@pytest.mark.parametrize(
    ("medium", "expected"),
    [
        *[("OS2", "smf-os2"), ("single-mode", "smf"), ("Single Mode", "smf"), ("SMF", "smf")],
        *[("OM5", "mmf-om5"), ("mmf-om4", "mmf-om4"), ("multimode", "mmf")],
        *[("glass", ""), ("smf/mmf", ""), ("zoom3", "")],
    ],
)
def test_netbox_has_the_medium_that_the_quote_states(medium, expected, max_m):
    assert netbox_types(quote(medium, max_m)) == ({expected}, not expected)


@pytest.mark.parametrize(
    ("name", "watts", "expected"),
    [
        ("AOC", 5, "aoc"),
        ("DAC", 0, "dac-passive"),
        ("AEC", 9, "dac-active"),
        ("optic", 9, ""),
        ("AEC", 0, "dac-active"),
        ("passive DAC", 0.2, "dac-passive"),
        ("active copper", 0, "dac-active"),
    ],
)
def test_netbox_has_the_kind_of_cable_that_its_name_states(name, watts, expected):
    cable = {"max_m": 100, "price": 100, "watts": watts}
    cables = [cable | {"name": f"{gbps}G-{name}", "gbps": gbps} for gbps in (200, 400)]
    assert netbox_types(with_links(cables=cables)) == ({expected}, not expected)


def vendors_rows(lanes, rails):
    """Each leaf has so many rails of eight hosts, in `lanes` of its first cages."""
    found = []
    for host, gpu in (divmod(rank, 8) for rank in range(64)):
        cage, lane = divmod(lanes[host * rails + gpu % rails], 2)
        found.append([f"n{host + 1}", f"gpu{gpu}", f"lf{gpu // rails}", f"Eth{cage}s{lane}", 200])
    for leaf in range(8 // rails):
        uplinks = range(4 * rails)
        ports = ((f"Eth{15 - at}", f"Eth{leaf * 2 * rails + at // 2}") for at in uplinks)
        found += ([f"lf{leaf}", a, f"sp{at % 2}", b, 400] for at, (a, b) in enumerate(ports))
    return found


@pytest.mark.parametrize("connectors", [1, 2])
@pytest.mark.parametrize("rails", [1, 2])
@pytest.mark.parametrize("seed", [None, 1, 2])
def test_a_vendor_s_ports_are_kept_only_if_the_order_can_be_cabled_in_them(seed, rails, connectors):
    lanes = range(16) if seed is None else Random(seed).sample(range(16), 8 * rails)
    data = sheet(vendors_rows(lanes, rails), ["Host", "Port", "Switch", "Port", "Speed"])
    campaign = quote(connectors=connectors)
    design = design_of(data, confirmed(data, question=campaign), campaign)
    listed, bill = (export(campaign, design, name, ExportOptions()) for name in ("cables", "bom"))
    plugs, cages = defaultdict(set), defaultdict(set)
    for row, end in ((row, end) for row in rows(listed.packed()[1].decode()) for end in "ab"):
        if row[f"{end}_module"] == "twin":
            label, plug = row[f"{end}_label"], (row["assembly"], row[f"{end}_leg"])
            cage = label[:-2] if label[-2] == "s" else label
            plugs[plug].add(cage)
            cages[cage].add(plug)
    bought = [row["quantity"] for row in rows(bill.packed()[1].decode()) if row["name"] == "twin"]
    assert all(len(each) == 1 for each in plugs.values())
    assert all(len(each) <= connectors for each in cages.values())
    assert [str(len(cages))] == bought
    is_kept = all("Eth" in cage for cage in cages)
    assert is_kept != any("our numbering" in note for note in listed.notes)
    assert is_kept or not (seed is None or (connectors, rails) == (2, 2))


CABLES = [{"name": f"dac-{n}", "gbps": n, "max_m": 100, "price": 100} for n in (200, 400)]


def exported_cables(found, campaign):
    data = sheet(found, ["Host", "Port", "Switch", "Port", "Speed"])
    design = design_of(data, confirmed(data, question=campaign), campaign)
    listed = export(campaign, design, "cables", ExportOptions())
    return rows(listed.packed()[1].decode()), " ".join(listed.notes)


@pytest.mark.parametrize(
    ("name", "first", "is_kept"),
    [
        *[("swp{}s0", 9, True), ("swp{}s0", 10, False), ("swp{}", 10, False)],
        *[("{}", 25, True), ("{}", 26, False), ("Ethernet1/{}", 26, False)],
        *[("Ethernet{}/1", 26, False), ("Ethernet{}", 400, True)],
        *[("Ethernet101/1/{}", 25, True), ("Ethernet101/1/{}", 26, False)],
        *[("et-0/0/{}", 24, True), ("et-0/0/{}", 25, False)],
    ],
)
def test_no_cable_is_exported_in_a_port_that_the_ordered_switch_lacks(name, first, is_kept):
    """The last is SONiC's way, which numbers lanes."""
    found = [
        [f"n{g // 8}", f"gpu{g % 8}", f"lf{g % 8}", name.format(first + g // 8), 200]
        for g in range(64)
    ]
    cables, notes = exported_cables(found, with_links(cables=CABLES))
    assert any(row["b_label"].endswith(name.format(first + 7)) for row in cables) == is_kept
    assert ("does not have" in notes) != is_kept


@pytest.mark.parametrize("crossed", [[5], range(0, 64, 3)], ids=str)
def test_ports_that_must_be_swapped_are_exported_as_they_are_scored(crossed):
    found = [
        [
            f"n{g // 8}",
            f"gpu{g % 8}p{port}",
            f"{'ab'[port ^ (g in crossed)]}{g % 8}",
            g // 8 + 1,
            200,
        ]
        for g in range(64)
        for port in (0, 1)
    ]
    found += [[f"{x}{n}", 31, f"{x}-spine", n + 1, 200] for x in "ab" for n in range(8)]
    campaign = with_links(cables=CABLES, nics=[NIC | {"ports": 2}])
    cables, notes = exported_cables(found, campaign)
    planes = {(row["a_label"][-2:], row["b"][0]) for row in cables if row["a"].startswith("gpu")}
    assert planes == {("p0", "a"), ("p1", "b")} and "Swap the cables of" in notes


@pytest.mark.parametrize("protocol", ["InfiniBand", "InfiniBand NDR", "IB-NDR", "NDR", "RoCE"])
def test_netbox_has_infiniband_ports_for_the_switches_that_are_scored_as_that(protocol):
    campaign = with_links(cables=CABLES, switches=[SWITCH | {"protocol": protocol}])
    found = export(campaign, named_baseline("fat-tree", campaign).candidate, "netbox")
    ports = rows(found.files["interfaces.csv"].decode())
    assert {row["type"].startswith("infiniband") for row in ports} == {protocol != "RoCE"}


@pytest.mark.parametrize("name", ["{}", "Ethernet1/{}", "et-0/0/{}", "Eth{}", "IB1/{}/1", "sw{}p1"])
@pytest.mark.parametrize("port", [16, 17])
def test_a_fast_link_s_port_is_held_against_the_ports_of_its_own_speed(name, port):
    found = [[f"n{g // 8}", f"gpu{g % 8}", f"lf{g % 8}", f"down{g}x", 200] for g in range(64)]
    number = port - name.startswith("et-")  # Junos counts from 0.
    found += [[f"lf{n}", name.format(number), "spine", n + 1, 400] for n in range(8)]
    _, notes = exported_cables(found, with_links(cables=CABLES))
    assert ("does not have" in notes) == (port > 16)


@pytest.mark.parametrize("name", ["swp{}s{}", "Ethernet{}/{}"])
def test_no_cage_is_exported_with_more_cables_than_it_splits_into(name):
    found = [
        [f"n{g // 8}", f"gpu{g % 8}", f"lf{g % 8}", name.format(g // 32 + 1, g // 8 % 4), 200]
        for g in range(64)
    ]
    assert "more cables than" in exported_cables(found, with_links(cables=CABLES))[1]


def test_a_host_whose_ports_are_numbered_otherwise_keeps_its_planes():
    def port(gpu, plane):
        return f"mlx5_{gpu % 8 * 2 + plane + (gpu // 8 == 2)}"

    ends = [(gpu, plane) for gpu in range(64) for plane in (0, 1)]
    found = [
        [f"node{g // 8}", port(g, p), f"leaf{p}-{g % 8}", f"swp{g // 8 + 1}", 200] for g, p in ends
    ]
    found += [[f"leaf{x}-{n}", "swp16", f"spine{x}", n + 1, 200] for x in "01" for n in range(8)]
    cables, notes = exported_cables(found, with_links(cables=CABLES, nics=[NIC | {"ports": 2}]))
    listed = {(row["a_label"], row["b"]) for row in cables if row["a"].startswith("gpu")}
    assert listed == {(f"{row[0]}:{row[1]}", row[2]) for row in found[:128]} and "Swap" not in notes
