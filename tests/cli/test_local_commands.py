"""The commands that need no service."""

import csv
import subprocess
import sys
from decimal import Decimal

import pytest

from tests.cli.support import small, write_campaign


@pytest.fixture
def file(tmp_path):
    return write_campaign(tmp_path / "c.yaml", small())


def test_help_loads_no_heavy_library():
    script = "import sys, fabricsearch.cli.main; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not {"numpy", "numba", "pydantic", "aiohttp", "httpx", "rich.console"} & set(loaded)


def test_init_writes_a_valid_campaign_and_overwrites_nothing(tmp_path, command):
    assert command("init", tmp_path / "c.yaml").status == 0
    assert "rail-optimized" in command("check", tmp_path / "c.yaml", "--json").json["textbook"]
    assert command("init", tmp_path / "c.yaml").status == 2


def test_check_shows_the_layout_the_traffic_and_a_rounded_batch(tmp_path, command):
    model = {"layers": 2, "hidden": 1000, "seq_len": 1000, "experts": 6, "top_k": 1}
    job = {"name": "job", "gpus": 48, "model": model, "parallel": {"pp": 2, "ep": 6}}
    file = write_campaign(tmp_path / "c.yaml", small(workloads=[job | {"global_batch": 50}]))
    shown = command("check", file).out
    assert "job: 48 GPUs, 6 of each server's 8\n  0.2064 billion weights, and 0.4633 GFLOP" in shown
    assert "a token\n  ep 6, within a server\n  dp 24, across 4" in shown
    assert "pipeline sends: up to 0.006 GB" in shown
    assert "global_batch 50 is rounded up to 72" in shown
    [summary] = command("check", file, "--json").json["workloads"]
    assert summary["fabric_bytes"]["gradients"] == pytest.approx(
        2 * summary["fabric_bytes"]["weights"]
    )


def test_check_leaves_out_a_family_on_which_a_job_has_no_route(tmp_path, command):
    model = {"layers": 2, "hidden": 1000, "seq_len": 1000}
    job = {"name": "job", "gpus": 56, "model": model, "parallel": {"pp": 2}, "global_batch": 56}
    file = write_campaign(tmp_path / "c.yaml", small(workloads=[job]))
    shown = command("check", file).out
    assert "On plain rail-only, the pipeline of workload 'job' has no route" in shown
    assert "rail-only" not in command("check", file, "--json").json["textbook"]
    write_campaign(file, small(workloads=[job | {"gpus": 48}]))
    assert "rail-only" in command("check", file, "--json").json["textbook"]


def test_the_schema_is_json(command):
    assert {"required": ["hardware"]} in command("schema").json["anyOf"]


def test_extending_a_folder_points_to_run(tmp_path, command):
    outcome = command("extend", tmp_path)
    assert outcome.status == 2
    assert "more --evaluations" in outcome.err


def test_a_mistake_is_plain_text_on_standard_error(tmp_path, command):
    file = write_campaign(tmp_path / "c.yaml", small(**{"\x1b[2J[bold]": 1}))
    outcome = command("check", file, "--json")
    assert (outcome.status, outcome.out) == (2, "")
    assert "c.yaml" in outcome.err
    assert "[bold]" in outcome.err
    assert "\x1b" not in outcome.err


@pytest.mark.parametrize(
    "arguments",
    [
        ["check", "missing.yaml"],
        ["check", "."],
        ["evaluate", "FILE", "no-such-family"],
        ["evaluate", "FILE", "bcube"],
        ["evaluate", "FILE", "0123abcd"],
        ["evaluate", "FILE", "FILE"],
        ["export", "FILE", "zcube", "--format", "pdf", "--out", "x"],
        ["export", "FILE", "zcube", "--format", "bom", "--out", "."],
        ["front", "."],
        ["front", "FILE"],
        ["status", "c1"],
        ["list"],
    ],
)
def test_ordinary_mistakes_exit_with_status_2(file, command, monkeypatch, arguments):
    monkeypatch.chdir(file.parent)
    monkeypatch.delenv("FABRICSEARCH_SERVERS", raising=False)
    outcome = command(*[file if argument == "FILE" else argument for argument in arguments])
    assert (outcome.status, outcome.out) == (2, "")
    assert outcome.err


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_every_way_to_name_a_wiring_gives_the_same_result(file, command, stage):
    named = command("evaluate", file, "zcube", "--stage", stage, "--json")
    assert (named.json["stage"], named.json["known_as"]) == (stage, "zcube")
    assert named.json["apl"] < named.json["apl_fail"]
    assert named.json["breakdown"]
    saved, cables = file.with_name("result.json"), file.with_name("cables.csv")
    saved.write_text(named.out)
    assert command("export", file, saved, "--format", "cables", "--out", cables).status == 0
    for design in (saved, cables):
        again = command("evaluate", file, design, "--stage", stage, "--json").json
        assert again.pop("counts_checked", None) is (False if design is cables else None)
        assert again | {"design": None} == named.json | {"design": None}


def test_the_parts_that_evaluate_shows_add_up_to_the_step(tmp_path, command):
    model = {"layers": 8, "hidden": 1024, "seq_len": 16384}
    job = {"name": "long", "model": model, "parallel": {"tp": 4, "cp": 4}, "global_batch": 64}
    job["attention_tflops"] = 350
    file = write_campaign(tmp_path / "c.yaml", small(workloads=[job]))
    lines = command("evaluate", file, "fat-tree").out.splitlines()
    [row] = (line.split()[1:] for line in lines if line.startswith("long"))
    step_s, *parts_s = map(float, row)
    assert sum(parts_s) == pytest.approx(step_s, abs=0.004)
    *_, context_s, _ = parts_s
    assert context_s > 0.01


def test_the_bill_adds_up_to_the_cost(file, command):
    bom = file.with_name("bom.csv")
    assert command("export", file, "hpn", "--format", "bom", "--out", bom).status == 0
    total = sum(Decimal(row["total"]) for row in csv.DictReader(bom.read_text().splitlines()))
    assert total == Decimal(str(command("evaluate", file, "hpn", "--json").json["cost"]))


def test_designs_are_shown_as_text(file, command):
    key = command("evaluate", file, "hpn", "--json").json["key"]
    for arguments in (["evaluate", file], ["explain", file], ["compare", file, "zcube"]):
        outcome = command(*arguments, "hpn")
        assert outcome.status == 0
        assert key[:8] in outcome.out
