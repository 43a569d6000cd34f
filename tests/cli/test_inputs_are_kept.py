"""No command replaces a file that it has read, however the file was named."""

import json
import shutil
from pathlib import Path

import certifi
import pytest

from fabricsearch.campaign.inputs import noting_inputs
from fabricsearch.cli.destination import check_destination
from fabricsearch.client import Client, InputError
from tests.cli.support import SMALL, small, write_campaign

CONFIG = {
    "model_type": "llama",
    "num_hidden_layers": 8,
    "hidden_size": 4096,
    "intermediate_size": 11008,
    "vocab_size": 32000,
    "num_attention_heads": 32,
}


def with_offers(**sections):
    campaign = small(**sections)
    dearer = json.loads(json.dumps(hardware := campaign.pop("hardware")))
    for switch in dearer["switches"]:
        switch["price"] *= 2
    offers = [{"name": "acme", "hardware": hardware}, {"name": "bolt", "hardware": dearer}]
    return campaign | {"offers": offers}


def with_config(path):
    Path(path).write_text(json.dumps(CONFIG))
    return small(workloads=[SMALL["workloads"][0] | {"model": {"config": path, "seq_len": 2048}}])


@pytest.fixture(autouse=True)
def cables(tmp_path, monkeypatch, command):
    monkeypatch.chdir(tmp_path)
    write_campaign(Path("c.yaml"), small())
    assert not command(
        "export", "c.yaml", "rail-optimized", "--format=cables", "--out=v.csv"
    ).status
    Path("v.mapping.yaml").write_text("ignore: []\n")


def check_kept(command, design, name):
    before = Path(name).read_bytes()
    outcome = command("export", "c.yaml", design, "--format", "bom", "--out", name)
    assert Path(name).read_bytes() == before
    assert outcome.status == 2 and "this command's input" in outcome.err


@pytest.mark.parametrize("name", ["v.csv", "v.mapping.yaml"])
def test_a_file_that_is_named_with_an_offer(command, name):
    write_campaign(Path("c.yaml"), with_offers())
    check_kept(command, "v.csv@acme", name)


def test_a_models_config(command):
    write_campaign(Path("c.yaml"), with_config("config.json"))
    check_kept(command, "rail-optimized", "config.json")


@pytest.mark.parametrize("name", ["v.csv", "v.mapping.yaml"])
def test_the_files_of_a_measurement(command, name):
    step_s = command("evaluate", "c.yaml", "v.csv", "--json").json["step_time_s"]
    measured = [{"design": "v.csv", "workload": "dense", "step_s": 1.1 * step_s}]
    values = small(measured=measured)
    values["workloads"] = [job | {"dp_overlap": 0.9} for job in values["workloads"]]
    write_campaign(Path("c.yaml"), values)
    check_kept(command, "rail-optimized", name)


def test_a_file_that_a_run_would_write_to(command):
    Path("out").mkdir()
    write_campaign(Path("c.yaml"), with_config("out/service.log") | {"search": {"evaluations": 1}})
    outcome = command("run", "c.yaml", "--out", "out", "--workers", 1)
    assert json.loads(Path("out/service.log").read_text()) == CONFIG
    assert outcome.status == 2 and "would write over" in outcome.err


def test_what_an_earlier_command_read_may_be_replaced(command):
    assert not command("export", "c.yaml", "v.csv", "--format=bom", "--out=bom.csv").status
    assert not command("export", "c.yaml", "fat-tree", "--format=cables", "--out=v.csv").status


def test_the_clusters_certificate():
    shutil.copy(certifi.where(), "ca.pem")
    with noting_inputs(), Client("https://127.0.0.1:1", "t", "ca.pem"), pytest.raises(InputError):
        check_destination(Path("ca.pem"))
