"""Every export reads back to the same wiring and the same bill, with no port used twice."""

import csv
import io
import re
import zipfile
from collections import Counter
from decimal import Decimal
from pathlib import Path

import networkx
import pydot
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.report import samples

CAMPAIGN = samples.campaign(samples.AWKWARD)
PARALLEL_LINKS = Genome((Attached(400, 24), Upper(0, 400, uplinks=3, switches=1)))
MIXED_SPEEDS = Genome((Attached(200, 8, 2, 8, dimensions=(Dimension("ring", 400, 16),)),))
FAMILIES = ["rail-optimized", "rail-only", "hpn", "zcube", "bcube", "dragonfly"]


@pytest.fixture(params=[*FAMILIES, PARALLEL_LINKS, MIXED_SPEEDS], ids=[*FAMILIES, "twins", "mixed"])
def candidate(request):
    if isinstance(request.param, str):
        return named_baseline(request.param, CAMPAIGN).candidate
    return assemble(request.param, CAMPAIGN)


def exported(design, format, **options):
    return export(CAMPAIGN, design, format, ExportOptions(**options)).packed()[1].decode()


def rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def assert_same_wiring(links, candidate):
    text = "a,b,gbps\n" + "".join(f"{a},{b},{gbps}\n" for a, b, gbps in links)
    again = assemble(CableList(text), CAMPAIGN)
    assert (again.wiring.key, again.bill) == (candidate.wiring.key, candidate.bill)


def device(host, port):
    """The name that a cable list has for a host's port."""
    if not host.startswith("server"):
        return host
    return f"gpu{8 * int(host[6:]) + int(re.fullmatch(r'gpu(.)p.', port)[1])}"


def test_the_bill_adds_up_exactly_to_the_cost(candidate):
    bill = rows(exported(candidate.design, "bom"))
    assert list(bill[0])[:5] == ["kind", "name", "quantity", "unit_price", "total"]
    assert {line["kind"] for line in bill} == {"switch", "nic", "cable", "power"}
    for line in bill:
        assert Decimal(line["quantity"]) * Decimal(line["unit_price"]) == Decimal(line["total"])
    assert sum(Decimal(line["total"]) for line in bill) == Decimal(str(candidate.bill.cost))


def test_the_cable_list_reads_back_and_agrees_with_the_bill(candidate):
    text = exported(candidate.design, "cables")
    again = assemble(CableList(text), CAMPAIGN)
    assert (again.wiring.key, again.bill) == (candidate.wiring.key, candidate.bill)
    assert exported(again.design, "cables") == text
    cables = rows(text)
    assert list(cables[0])[:7] == ["a", "a_port", "b", "b_port", "gbps", "cable", "length_m"]
    labels = [cable[f"{end}_label"] for cable in cables for end in "ab"]
    assert len(set(labels)) == len(labels)
    ordered = {
        (line["name"], line["length_m"]): int(line["quantity"])
        for line in rows(exported(candidate.design, "bom"))
        if line["kind"] == "cable"
    }
    by_the_metre = [(c["cable"], c["length_m"] if "optic" in c["cable"] else "") for c in cables]
    assert Counter(by_the_metre) == ordered


def test_a_genome_and_its_cable_list_give_the_same_files(candidate):
    cables = rows(exported(candidate.design, "cables"))
    listed = CableList("a,b,gbps\n" + "".join("{a},{b},{gbps}\n".format(**row) for row in cables))
    for format in ("bom", "cables", "dot", "graphml", "simai"):
        assert exported(listed, format) == exported(candidate.design, format)


def test_networkx_reads_the_graphml(candidate):
    graph = networkx.parse_graphml(exported(candidate.design, "graphml"), force_multigraph=True)
    assert graph.graph["wiring"] == candidate.wiring.key
    assert_same_wiring(graph.edges(data="gbps"), candidate)
    assert graph.nodes["gpu9"]["host"] == "server1"
    assert graph.nodes["gpu9"]["parts"].startswith(samples.AWKWARD)


@pytest.mark.filterwarnings("ignore::DeprecationWarning:pydot")
def test_pydot_reads_the_ports_of_the_cable_list(candidate):
    [graph] = pydot.graph_from_dot_data(exported(candidate.design, "dot"))
    assert graph.get_type() == "graph"
    ends = [(edge.get_source(), edge.get_destination()) for edge in graph.get_edges()]
    cables = rows(exported(candidate.design, "cables"))
    assert Counter(tuple(end.replace('"', "") for end in pair) for pair in ends) == Counter(
        (cable["a_label"], cable["b_label"]) for cable in cables
    )
    links = [[device(*c[f"{end}_label"].split(":")) for end in "ab"] + [c["gbps"]] for c in cables]
    assert_same_wiring(links, candidate)


def test_netbox_files_refer_only_to_what_was_imported_before(candidate):
    files = export(CAMPAIGN, candidate.design, "netbox").files
    devices, interfaces, cables = (rows(data.decode()) for data in files.values())
    speeds = {(row["device"], row["name"]): row["type"].split("gbase")[0] for row in interfaces}
    assert {host for host, _ in speeds} == {row["name"] for row in devices}
    assert len(devices) == 8 + candidate.bill.switches
    ends = [[(c[f"side_{s}_device"], c[f"side_{s}_name"]) for s in "ab"] for c in cables]
    assert Counter(end for pair in ends for end in pair) == Counter(speeds.keys())
    assert len(interfaces) == len(speeds)
    assert_same_wiring([(device(*a), device(*b), speeds[a]) for a, b in ends], candidate)
    assert {cable["type"] for cable in cables} <= {"dac-passive", ""}  # "optic" names no medium.


def test_simai_header_counts_what_follows(candidate):
    words = exported(candidate.design, "simai").split()
    nodes, size, nvswitches, switches, links = map(int, words[:5])
    assert (size, nvswitches, words[5]) == (8, 8, "H100")
    assert list(map(int, words[6 : 6 + nvswitches + switches])) == list(range(64, nodes))
    body = words[6 + nvswitches + switches :]
    assert len(body) == 5 * links
    read = [(int(a), int(b), rate) for a, b, rate, _, _ in zip(*[iter(body)] * 5, strict=True)]
    assert read[:64] == [(gpu, 64 + gpu // 8, "3600Gbps") for gpu in range(64)]
    graph = candidate.wiring.graph
    assert read[64:] == [
        (a if a < 64 else a + 8, b + 8, f"{gbps * parallel}Gbps")
        for a, b, gbps, parallel in zip(graph.a, graph.b, graph.gbps, graph.links, strict=True)
    ]


def test_simai_names_the_rates_that_its_configuration_lacks():
    assert "Add 1200Gbps to KMIN_MAP" in export(CAMPAIGN, PARALLEL_LINKS, "simai").notes[0]


def test_no_cell_is_a_formula():
    for format in ("bom", "cables", "netbox"):
        files = export(CAMPAIGN, PARALLEL_LINKS, format, ExportOptions(site="@site")).files
        cells = {c for data in files.values() for row in rows(data.decode()) for c in row.values()}
        assert any("=1+1" in cell for cell in cells)
        assert not [cell for cell in cells if cell.startswith(tuple("=+-@"))]


def test_split_cages_have_lanes_and_copper_shares_none_with_optics():
    leaf = re.findall(r'"leaf001":"(\w+)"', exported(MIXED_SPEEDS, "dot"))
    optics = [f"swp{cage}s{lane}" for cage in (2, 3, 4, 5) for lane in (0, 1)][:7]
    assert sorted(leaf) == ["swp1s0", *optics, "swp6", "swp7"]


def test_hosts_and_ports_follow_templates():
    text = exported(MIXED_SPEEDS, "dot", server_name="dgx-{server:03}", server_port="eth{index}")
    assert '"dgx-007":"eth15"' in text


@pytest.mark.parametrize(
    "options",
    [
        {"server_port": "eth{gpu}"},
        {"server_port": "eth{typo}"},
        {"server_name": "host"},
        {"server_name": "leaf00{server}"},
        {"server_name": '"{server}'},
    ],
)
def test_templates_that_give_bad_names_are_refused(options):
    with pytest.raises(InputError, match="template"):
        exported(MIXED_SPEEDS, "dot", **options)


def test_several_files_go_to_a_folder_or_a_zip():
    netbox = export(CAMPAIGN, PARALLEL_LINKS, "netbox")
    assert netbox.at(Path("out")) == {Path("out", n): data for n, data in netbox.files.items()}
    archive = zipfile.ZipFile(io.BytesIO(netbox.at(Path("out.zip"))[Path("out.zip")]))
    assert {name: archive.read(name) for name in archive.namelist()} == netbox.files


def test_a_name_that_ends_in_zip_gets_a_zip():
    bill = export(CAMPAIGN, PARALLEL_LINKS, "bom")
    [data] = bill.at(Path("order.ZIP")).values()
    assert zipfile.ZipFile(io.BytesIO(data)).read("bom.csv") == bill.files["bom.csv"]
