"""A search on four halls, from the example's file to the installers' exports."""

import csv
import json

from tests.fabric.site_checker import FORMATS, check_exports
from tests.fabric.test_site import EXAMPLE, HALLS


def test_a_cable_list_with_routes_reads_back_with_no_question(command, tmp_path):
    first, second = tmp_path / "first.csv", tmp_path / "second.csv"
    assert command("export", EXAMPLE, "hpn", "--format", "cables", "--out", first).status == 0
    assert command("export", EXAMPLE, first, "--format", "cables", "--out", second).status == 0
    assert "A > B" in first.read_text() == second.read_text()


def test_the_pick_for_four_halls_keeps_every_limit_and_is_drawn(command, tmp_path):
    folder, files = tmp_path / "run", {}
    ran = command("run", EXAMPLE, "--out", folder, "--evaluations", 300, "--workers", 2)
    assert ran.status == 0
    shortlist = json.loads(command("shortlist", folder, "--json").out)
    [key] = (each["result"]["key"] for each in shortlist if "recommended" in each["roles"])
    for format in FORMATS:
        out = tmp_path / f"{format}.csv"
        assert command("export", folder, key, "--format", format, "--out", out).status == 0
        files[format] = out.read_text()
    check_exports(HALLS, files)
    cables = list(csv.DictReader(files["cables"].splitlines()))
    between_gbps = sum(int(cable["gbps"]) for cable in cables if cable["route"])
    gpu_gbps = sum(int(cable["gbps"]) for cable in cables if cable["a"].startswith("gpu"))
    assert 0 < between_gbps < gpu_gbps / 2
    report = (folder / "report.html").read_text()
    assert "Floor plan" in report and "Hall D: 1,024 GPUs" in report
