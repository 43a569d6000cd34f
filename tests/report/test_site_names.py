"""Exports keep a site's names, and read back to the same wiring."""

import csv
import io
import re
import zipfile
from contextlib import suppress

import networkx
import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.fabric.campaigns import cable_list, campaign, random_graph
from tests.importing.hall import AT_400, PORTS, QUESTION, ROWS
from tests.importing.readings import built, confirmed, design_of, plain, sheet
from tests.importing.workbooks import as_csv, as_workbook

READABLE = ("cables", "dot", "graphml", "netbox")


def exported(design, format, question=QUESTION, **options):
    return export(question, design, format, ExportOptions(**options)).packed()[1]


def table(data):
    return list(csv.reader(io.StringIO(data.decode())))


def shuffled(data, format, rng):
    if format == "netbox":
        files, again = zipfile.ZipFile(io.BytesIO(data)), io.BytesIO()
        with zipfile.ZipFile(again, "w") as archive:
            for name in files.namelist():
                archive.writestr(name, shuffled(files.read(name), "cables", rng))
        return again.getvalue()
    lines = data.splitlines(keepends=True)
    start, end = {"cables": (1, None), "dot": (1, -1), "graphml": (19, -2)}[format]
    lines[start:end] = [lines[start:end][at] for at in rng.permutation(len(lines[start:end]))]
    return b"".join(lines)


def test_any_wiring_reads_back_from_every_format_with_shuffled_rows_and_other_names():
    rng, count = np.random.default_rng(19), 0
    question = campaign(48, 64, gpu_forwarding=True, lossless_classes=0, max_nics_per_gpu=4)
    while count < 60:
        candidate = None
        with suppress(Unbuildable):
            candidate = assemble(CableList(cable_list(random_graph(rng, 48))), question)
        if not candidate:
            continue
        count += 1
        graph = candidate.wiring.graph
        name = str(rng.choice(["dgx-{number:03}", "gpu{number}", "hall2-n{server}.example"]))
        links = np.bincount(graph.a, graph.links)[:48]
        mapping = f"hosts: {[name.format(number=n + 1, server=n) for n in range(6)]}\n"
        mapping += "uncabled_gpus: true" * (len(links) < 48 or len(set(links)) > 1)
        files = {
            format: shuffled(exported(candidate, format, question, server_name=name), format, rng)
            for format in READABLE
        }
        header, *rows = table(files["cables"])
        files["xlsx"] = as_workbook({"Cables": [header, *rows]})
        ends = [
            [*row[9].split(":"), *row[10].split(":"), row[4], *row[11:]] for row in rows if row[9]
        ]
        header = ["Host", "Port", "Switch", "Port", "Speed", *header[11:]]
        files["sheet"] = as_csv([header, *ends])
        for format, data in files.items():
            design = design_of(
                data, confirmed(data, mapping, question) * (format == "sheet"), question
            )
            assert built(design, question) == (candidate.wiring.key, candidate.bill), format


def ends_in_dot(data):
    return sorted(map(list, re.findall(r'"(.*)":"(.*)" -- "(.*)":"(.*)"', data.decode())))


def test_every_cable_keeps_its_hosts_switches_and_ports():
    design = design_of(sheet(ROWS[::-1]))
    assert ends_in_dot(exported(design, "dot")) == sorted(ROWS)
    cables = exported(design, "cables")
    assert sorted([*r[9].split(":"), *r[10].split(":")] for r in table(cables)[1:]) == sorted(ROWS)
    assert ends_in_dot(exported(design_of(cables), "dot")) == sorted(ROWS)
    netbox = export(QUESTION, design, "netbox").files
    assert sorted(row[1:8:2] for row in table(netbox["cables.csv"])[1:]) == sorted(ROWS)
    assert ["sp1", "spine"] in [row[:2] for row in table(netbox["devices.csv"])]
    graph = networkx.parse_graphml(exported(design, "graphml").decode())
    assert graph.nodes["gpu47"]["host"] == "n12" and list(graph["gpu47"]) == ["lf7"]


def test_a_list_of_nics_names_the_ports_of_a_server_or_of_a_tray():
    wanted = sorted(row[:3] for row in ROWS[:48])
    for question in QUESTION, campaign(48, cluster={"gpus_per_server": 24}, hardware=AT_400):
        text = exported(CableList(plain()), "dot", question, server_name="n{number}", nics=PORTS)
        assert [row[:3] for row in ends_in_dot(text) if row[1] in PORTS] == wanted
    for nics, message in (PORTS[:2], "has 4 ports"), (["a"] * 4, "more than once"), ("ab c", "' '"):
        with pytest.raises(InputError, match=message):
            exported(CableList(plain()), "dot", nics=tuple(nics))


def test_users_names_stay_text():
    odd = {"n1": "=n1", "lf0": '=1+1"<b>&', "lf1": "@x\\", "sp0": 'a" -- "b', "swp1": "+1"}
    rows = [[odd.get(cell, cell) for cell in row] for row in ROWS]
    design = design_of(sheet(rows), confirmed(sheet(rows), "hosts: ['=n1', n*]"))
    texts = [design.csv.encode(), exported(design, "cables")]
    texts += export(QUESTION, design, "netbox").files.values()
    cells = {cell for text in texts for row in table(text) for cell in row}
    assert "'=1+1\"<b>&" in cells and not [c for c in cells if c.startswith(tuple("=+-@"))]
    for format in READABLE:
        assert built(design_of(exported(design, format))) == built(CableList(plain()))


@pytest.mark.parametrize(
    ("family", "said", "unsaid"),
    [
        ("fat-tree", ["merges"], ["hashes", "relay", "BUFFER_SIZE"]),
        ("hpn", ["128 GPUs here reach 2 switches", "200 of its GPU's 400 Gbps", "PXN"], ["route"]),
        ("rail-only", ["AS_PXN_ENABLE=1", "not an all-to-all"], ["hashes", "merges"]),
    ],
)
def test_simai_says_what_it_will_model_differently_in_this_wiring(family, said, unsaid):
    question = campaign(128, cluster={"nic_failover": "server"})
    notes = " ".join(export(question, named_baseline(family, question).candidate, "simai").notes)
    assert [words for words in said + unsaid if words in notes] == said


def test_simai_is_told_to_raise_a_buffer_that_its_ports_headroom_would_exceed():
    hardware = {
        "switches": [{"name": "box", "price": 1, "ports": {800: 144}}],
        "nics": [{"name": "card", "ports": 1, "gbps": 800, "price": 1}],
        "cables": [{"name": "optic", "gbps": 800, "max_m": 500, "price": 1}],
    }
    question = campaign(128, cluster={"hop_latency_us": 1}, hardware=hardware)
    design = CableList("a,b,gbps\n" + "".join(f"gpu{gpu},sw,800\n" for gpu in range(128)))
    assert "from 32 to 70. A switch here sets 38 MiB" in " ".join(
        export(question, design, "simai").notes
    )
