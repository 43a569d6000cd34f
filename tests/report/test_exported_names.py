"""An export can be installed, keeps a site's names or says why not, and states its ranks."""

import csv
import io

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.design import CableList
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.fabric.campaigns import CABLES, campaign
from tests.importing.hall import AT_400, DOWN, PORTS, QUESTION, ROWS, UP
from tests.importing.readings import built, confirmed, design_of, plain, renamed, sheet
from tests.importing.workbooks import as_csv, as_workbook
from tests.report.test_site_names import READABLE, ends_in_dot, exported, table

RACKS = campaign(48, cluster={"gpus_per_server": 24}, hardware=AT_400)
RANKED = [[f"gpu{gpu}", *row[1:], 400] for gpu, row in enumerate(DOWN)]
PLAIN = [["a", "a_port", "b", "b_port", "gbps"], *RANKED, *([*row, 400] for row in UP)]


def records(data):
    return list(csv.DictReader(io.StringIO(data.decode())))


@pytest.mark.parametrize(
    "rows",
    [
        renamed(lambda n: f"r1:n{n}"),
        renamed(lambda n: f"n{n}", lambda port: f"0000:{port[5:]}:00"),
        [[cell.replace("sp", "=H2+SP") for cell in row] for row in ROWS],
    ],
    ids=["hosts with colons", "ports with colons", "formulas"],
)
def test_names_are_kept_as_they_are(rows):
    design = design_of(sheet(rows))
    cables = exported(design, "cables")
    for each in design, design_of(cables), design_of(as_workbook({"A": table(cables)})):
        assert ends_in_dot(exported(each, "dot")) == sorted(rows)


def test_a_plain_list_keeps_its_nics_names():
    hosts = [[f"server{gpu // 4}", *row[1:]] for gpu, row in enumerate(DOWN)]
    assert ends_in_dot(exported(design_of(as_csv(PLAIN)), "dot")) == sorted(hosts + UP)


def test_a_port_with_no_name_gets_one_and_the_others_keep_theirs():
    data = sheet([*ROWS[:-1], [*ROWS[-1][:3], ""]])
    files = export(QUESTION, design_of(data, confirmed(data)), "dot")
    assert ends_in_dot(files.packed()[1]) == sorted([*ROWS[:-1], [*ROWS[-1][:3], "unnamed1"]])
    assert "'sp1'" in files.notes[0]


def test_a_host_in_two_cases_is_one():
    rows = [[row[0].upper() if at % 4 else row[0], *row[1:]] for at, row in enumerate(DOWN)]
    assert ends_in_dot(exported(design_of(sheet(rows + UP)), "dot")) == sorted(ROWS)


def test_no_port_gets_two_cables():
    design = design_of(exported(CableList(plain()), "cables", RACKS), question=RACKS)
    with pytest.raises(InputError, match="would have 6 cables"):
        exported(design, "netbox", RACKS, nics=PORTS)


def test_a_split_port_holds_one_model_of_cable():
    model = {"name": "sw", "price": 1, "ports": {800: 16, 400: 32}}
    hardware = AT_400 | {"switches": [model], "cables": CABLES[1::2]}
    question = campaign(
        48, cluster={"gpus_per_server": 4, "servers_per_rack": 1}, hardware=hardware
    )
    rows = [[*row[:3], f"e{at // 4 % 3}s{at // 12 % 2}"] for at, row in enumerate(DOWN)]
    files = export(question, design_of(sheet(rows + UP), question=question), "cables")
    cages = {}
    for row in records(files.packed()[1])[:48]:
        assert cages.setdefault(row["b_label"][:-2], row["cable"]) == row["cable"]
    assert len(set(cages.values())) == 2 and "copper and optics" in files.notes[0]


@pytest.mark.parametrize("format", READABLE)
def test_ranks_that_names_do_not_give_read_back(format):
    order = [*range(1, 13, 2), *range(2, 13, 2)]
    mapping = f"hosts: {[f'n{number}' for number in order]}\nnics: {PORTS[::-1]}"
    design = design_of(sheet(ROWS), mapping)
    assert built(design) != built(CableList(plain()))
    assert built(design_of(exported(design, format))) == built(design)


def test_netboxs_cables_alone_read_back_with_an_odd_switch_and_two_speeds():
    question = campaign(48, cluster={"gpus_per_server": 4})
    design = CableList(plain(gbps=200) + "\nlf0,x,400\nlf1,x,400")
    data = export(question, design, "netbox").files["cables.csv"]
    assert built(design_of(data, question=question), question) == built(design, question)


def test_netbox_knows_a_named_sites_devices_by_tags_of_their_own():
    tags = []
    for site in "oslo", "lyon" * 20:
        files = export(QUESTION, CableList(plain()), "netbox", ExportOptions(site=site)).files
        own = [row["asset_tag"] for row in records(files["devices.csv"])]
        assert {row["device.asset_tag"] for row in records(files["interfaces.csv"])} == set(own)
        tags += own
    assert len(set(tags)) == 2 * (12 + 10) and max(map(len, tags)) <= 50


@pytest.mark.parametrize(
    "rows", [renamed("n{}".format, "Slot 1, Port {}".format), renamed(("x" * 64 + "{}").format)]
)
def test_a_name_that_netbox_would_refuse_is_refused(rows):
    with pytest.raises(InputError, match="comma or over 64 characters"):
        exported(design_of(sheet(rows)), "netbox")


def test_simai_gets_the_campaigns_gpu_and_is_said_to_lack_its_host_link_and_spraying():
    question = campaign(48, cluster={"gpus_per_server": 4, "gpu": "a100", "host_gbps": 225})
    files = export(question.model_copy(update={"routing": "spray"}), CableList(plain()), "simai")
    assert files.packed()[1].split()[5] == b"A100"
    assert "host_gbps, 225" in " ".join(files.notes) and "spray" in " ".join(files.notes)
    assert "--gpu-type" in " ".join(export(QUESTION, CableList(plain()), "simai").notes)
