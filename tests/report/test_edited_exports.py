"""An export that has been through somebody's hands is read as it now stands, or refused."""

import csv
import io
from pathlib import Path

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.importing.hall import DOWN, PORTS, QUESTION, UP
from tests.importing.readings import built, confirmed, design_of, sheet
from tests.importing.workbooks import as_csv, as_workbook

HALVES = [[a, p, f"lf{at // 12 * 2 + at % 4 // 2}", ""] for at, (a, p, *_) in enumerate(DOWN)]
DESIGN = design_of(sheet(HALVES + UP), f"nics: {PORTS}")


def cables_of(format, **options):
    files = export(QUESTION, DESIGN, format, ExportOptions(**options)).files
    return (files.get("cables.csv") or files["topology.dot"]).decode()


@pytest.mark.parametrize("host", ["server0", "server5"])
@pytest.mark.parametrize(
    ("format", "end"),
    [("dot", '"{}":"{}"'), ("cables", "{}:{}"), ("netbox", "{},dcim.interface,{}")],
)
def test_ports_that_changed_places_and_kept_their_ranks_are_refused(format, end, host):
    text = cables_of(format, server_name="server{server}", server_port="gpu{gpu}p{port}")
    assert built(design_of(text.encode())) == built(DESIGN)
    one, other = end.format("server0", "gpu0p0"), end.format(host, "gpu2p0")
    edited = text.replace(one, "\0").replace(other, one).replace("\0", other)
    with pytest.raises(InputError, match="do not go with their names"):
        design_of(edited.encode())


@pytest.mark.parametrize(
    "save",
    [
        lambda rows: as_csv([[*row, "owner"] for row in rows]),
        lambda rows: as_csv([row[::-1] for row in rows]),
        lambda rows: b"sep=;\n" + as_csv([[*map(str.upper, rows[0])], *rows[1:]], ";"),
        lambda rows: as_workbook({"cables": rows}),
    ],
)
def test_the_ranks_in_netbox_comments_are_read_wherever_they_stand(save):
    rows = [*csv.reader(io.StringIO(cables_of("netbox", nics=("p1", "p3", "p2", "p4"))))]
    assert built(design_of(save(rows))) == built(DESIGN)


@pytest.mark.parametrize("format", ["dot", "netbox"])
def test_a_lone_uplink_that_had_no_port_reads_back(format):
    data = sheet(DOWN + [[f"lf{low}", "", "spine1", ""] for low in range(8)])
    design = design_of(data, confirmed(data))
    assert built(design_of(export(QUESTION, design, format).packed()[1])) == built(design)


@pytest.mark.parametrize("format", ["cables", "dot", "graphml"])
def test_an_export_that_was_zipped_reads_back(format):
    [data] = export(QUESTION, DESIGN, format).at(Path("order.zip")).values()
    assert built(design_of(data)) == built(DESIGN)
