"""What sites have: dumps of a fabric, files of a lab, and NetBox's own exports."""

import csv
import io
import json

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.design import CableList
from fabricsearch.importing.notes import inferred
from fabricsearch.importing.resolve import read_design
from fabricsearch.report.exports.formats import export
from tests.fabric.campaigns import campaign, switch
from tests.importing.corpus.odd_files import IN_HALVES, halves
from tests.importing.hall import AT_400, DOWN, PORTS, QUESTION, ROWS, TWO_SPEEDS, UP
from tests.importing.readings import (
    built,
    confirmed,
    design_of,
    plain,
    plain_with,
    refusal_of,
    sheet,
)
from tests.importing.workbooks import as_csv, as_workbook
from tests.report.test_site_names import ends_in_dot, exported

MEANT = built(CableList(plain()))


def ibnetdiscover(rows=ROWS, uplinks="4xNDR", describe=lambda text: text):
    """Each node has a record, with a line for each of its links. A switch has a SHARP engine."""

    def node(device, port):
        if port.startswith("swp"):
            return f"MF0;{device}:MQM9700/U1", port[3:]
        return f"{device} {port}", "1"

    records = {}
    for a, p, b, q in rows:
        ends = node(a, p), node(b, q)
        for (own, port), peer in ends, ends[::-1]:
            records.setdefault(own, []).append((port, *peer, uplinks if p[0] == "s" else "4xNDR"))
    for own in [own for own in records if own.startswith("MF0")]:
        records[own].append(("65", f"engine {own}", "1", "4xNDR"))
        records[f"engine {own}"] = [("1", own, "65", "4xNDR")]
    ids = {own: f"{'S' if own[:3] == 'MF0' else 'H'}-{at:016x}" for at, own in enumerate(records)}
    texts = {
        own: "Mellanox Technologies Aggregation Node" if "engine" in own else describe(own)
        for own in ids
    }
    lines = ["#", "# Topology file: generated on Mon Mar  2 09:00:00 2026", "#"]
    for own, links in records.items():
        kind = "Switch\t65" if ids[own][0] == "S" else "Ca\t1"
        lines += ["", "vendid=0x2c9", f'{kind} "{ids[own]}"\t\t# "{texts[own]}" lid 1']
        lines += [
            f'[{port}]\t"{ids[peer]}"[{at}]\t\t# "{texts[peer]}" lid 2 {rate}'
            for port, peer, at, rate in links
        ]
    return "\n".join(lines).encode()


def containerlab(link='- endpoints: ["{}:{}", "{}:{}"]'):
    nodes = [f"    {name}:" for name in sorted({name for row in ROWS for name in row[::2]})]
    links = [f"    {link.format(*row)}" for row in ROWS]
    links.append('    - endpoints: ["lf0:eth99", "host:lf0-eth99"]')
    return "\n".join(["name: hall", "topology:", "  nodes:", *nodes, "  links:", *links]).encode()


BOTH_ENDS = ROWS + [row[2:] + row[:2] for row in ROWS]
READ = {
    "ibnetdiscover": ibnetdiscover(),
    "a table of node descriptions": as_csv(
        [["Switch", "Port", "Peer", "Peer Port"]]
        + [[f"MF0;{b}:X/U1", q, f"{a} {p}", 1] for a, p, b, q in DOWN]
        + [[f"MF0;{a}:X/U1", p, f"MF0;{b}:X/U1", q] for a, p, b, q in UP]
    ),
    "containerlab": containerlab(),
    "containerlab's long form": containerlab(
        "- {{type: veth, endpoints: [{{node: {}, interface: {}}}, {{node: {}, interface: {}}}]}}"
    ),
    "NetBox's connections": as_csv(
        [["Device", "Interface", "Connection", "Reachable"]]
        + [[a, p, f"{b} > {q}", True] for a, p, b, q in BOTH_ENDS]
    ),
    "NetBox's interfaces": as_csv(
        [["Name", "Device", "Label", "Enabled", "Type", "Cable", "Connection"]]
        + [[p, a, "", True, "NDR 4X", "#7", f"{b} > {q}"] for a, p, b, q in BOTH_ENDS]
        + [["swp60", "lf0", "", False, "NDR 4X", "", ""]]
    ),
}


@pytest.mark.parametrize("name", READ)
def test_a_format_that_sites_have_gives_the_wiring_and_the_sites_names(name):
    design = design_of(READ[name])
    assert built(design) == MEANT
    assert {row[0] for row in ends_in_dot(exported(design, "dot"))} >= {"n1", "n12", "lf7"}


def test_a_dump_gives_each_links_speed_by_its_lanes():
    design = design_of(ibnetdiscover(uplinks="2xNDR"), "", TWO_SPEEDS)
    assert built(design, TWO_SPEEDS) == built(CableList(plain_with(UP, 200)), TWO_SPEEDS)
    assert "10 aggregation nodes" in inferred(design)[0]


def test_a_dumps_adapters_that_are_no_hosts_are_asked_about():
    data = ibnetdiscover(
        [*ROWS, ["ufm-1", "mlx5_0", "lf0", "swp40"], ["ufm-1", "mlx5_1", "lf1", "swp40"]]
    )
    assert "adapters, but not among the hosts: 'ufm-1'" in refusal_of(data)
    assert built(design_of(data, confirmed(data))) == MEANT


def test_a_dump_that_is_cut_or_does_not_name_its_hosts_says_so():
    assert "is the dump whole" in refusal_of(ibnetdiscover()[:-900])
    unnamed = ibnetdiscover(describe=lambda text: "MT4129 ConnectX7" if "n3 " in text else text)
    assert "4 adapters do not name their host" in refusal_of(unnamed)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("topology:\n  links:\n    - endpoints: [a]", "must be two"),
        ("topology:\n{{ range $x }}", "render it first"),
        ("topology:\n  nodes:\n    a:", "no row joins"),
    ],
)
def test_a_lab_that_cannot_be_read_says_why(text, message):
    assert message in refusal_of(text.encode())


def from_netbox(files):
    """As NetBox exports the cables that it has imported from ours."""
    header = ["ID", "Label", "Termination A", "Termination B", "Status", "Type", "Device A"]
    header += ["Device B", "Rack A", "Length", "Description", "Comments", "Created"]
    rows = [
        [
            *(at, "", row["side_a_name"], row["side_b_name"], "Planned", row["type"]),
            *(f"{row[end]} (West/{row[end]})" for end in ("side_a_device", "side_b_device")),
            *("", f"{row['length']} m", row["description"], row["comments"], "2026-05-04"),
        ]
        for at, row in enumerate(csv.DictReader(io.StringIO(files["cables.csv"].decode())))
    ]
    return [header, *rows]


@pytest.mark.parametrize("save", [as_csv, lambda rows: as_workbook({"cables": rows})])
def test_a_round_trip_through_netbox_keeps_ranks_and_names(save):
    ports = ["p1", "p3", "p2", "p4"]
    design = design_of(halves(ports), f"nics: {ports}")
    again = design_of(save(from_netbox(export(QUESTION, design, "netbox").files)))
    assert built(again) == built(design) == built(CableList(IN_HALVES))
    assert exported(again, "dot") == exported(design, "dot")


def test_netboxs_power_cables_are_left_out_and_its_panels_are_named():
    header = [f"side_{side}_{what}" for side in "ab" for what in ("device", "name", "type")]
    rows = [[a, p, "dcim.interface", b, q, "dcim.interface"] for a, p, b, q in ROWS]
    power = ["lf0", "PSU1", "dcim.powerport", "pdu", "1", "dcim.poweroutlet"]
    assert built(design_of(as_csv([header, power, *rows]))) == MEANT
    panel = ["lf0", "swp40", "dcim.interface", "pp1", "1", "dcim.frontport"]
    assert "line 2 ends at a patch panel" in refusal_of(as_csv([header, panel, *rows]))


@pytest.mark.parametrize(
    ("protocol", "kind"), [("InfiniBand", "infiniband-ndr-4x"), ("roce", "400gbase-x-osfp")]
)
def test_netbox_gets_ports_of_the_wirings_protocol(protocol, kind):
    hardware = AT_400 | {"switches": [switch(32) | {"protocol": protocol}]}
    question = campaign(48, cluster={"gpus_per_server": 4}, hardware=hardware)
    text = export(question, CableList(plain()), "netbox").files["interfaces.csv"].decode()
    assert {row["type"] for row in csv.DictReader(io.StringIO(text))} == {kind}


AIR = {"format": "JSON", "content": {"links": [[{"node": "n1", "interface": PORTS[0]}] * 2]}}
NOT_READ = {
    "iblinkinfo": "Switch: 0x0002c90200423e70 MF0;lf0:X/U1:\n  5  1[  ] ==( 4X Active)==> 6",
    "ibnetdiscover -p": "SW     2  1 0x0002c90200423e70 4x NDR - CA  4  1 0x0002c90200423e71\n",
    "topology.conf": "# tree\nSwitchName=lf0 Nodes=n[1-6]\nSwitchName=sp0 Switches=lf[0-7]\n",
    "minigraph": '<?xml version="1.0"?>\n<DeviceMiniGraph xmlns="x">\n</DeviceMiniGraph>',
    "config_db": json.dumps({"DEVICE_NEIGHBOR": {"Ethernet0": {"name": "sp0"}}}),
    "NVIDIA Air": json.dumps(AIR),
    "SimAI": export(QUESTION, CableList(plain()), "simai").packed()[1].decode(),
    "PDF": "%PDF-1.7\n",
}


@pytest.mark.parametrize("name", NOT_READ)
def test_another_known_format_is_refused_by_name(name, tmp_path):
    assert name in refusal_of(NOT_READ[name].encode())
    (tmp_path / "fabric").write_text(NOT_READ[name])
    with pytest.raises(InputError, match=name):
        read_design(str(tmp_path / "fabric"), QUESTION)


def test_the_default_view_of_netbox_is_refused_with_the_export_that_works():
    header = ["ID", "Label", "Termination A", "Termination B", "Status", "Type"]
    rows = [[at, "", row[1], row[3], "Connected", "AOC"] for at, row in enumerate(ROWS)]
    assert "All Data" in refusal_of(sheet(rows, header))
