"""No command destroys its input, an archive or a run's files, or drops what its file lacks."""

import errno
import os
import shutil
import sqlite3
import threading
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from fabricsearch.cli.client.remote import Remote
from fabricsearch.cli.errors import Failure, ServiceError
from fabricsearch.cli.file_names import WRITTEN
from fabricsearch.cli.local.run import score_in
from fabricsearch.client import InputError, Saved
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.service.node.etcd_files.draft import write_store
from fabricsearch.service.node.etcd_files.etcd_log import SNAPSHOT, STATE, NewLog, numbers
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.service.system import files
from tests.cli.support import service_in, small, spawn, write_campaign
from tests.cli.test_client_commands import vendor_cable_list


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("service"), workers=1) as service:
        yield service.client


@pytest.fixture(scope="module")
def first_run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")
    file = write_campaign(folder / "c.yaml", small(evaluations=12))
    with spawn("run", file, "--out", folder / "out", "--workers", 1) as process:
        _, err = process.communicate()
    assert process.returncode == 0, err
    return folder


@pytest.fixture
def here(first_run, tmp_path, monkeypatch):
    """The working folder, with c.yaml and its finished run in out/."""
    monkeypatch.setattr("fabricsearch.service.system.resources.usable_cores", lambda: 1)
    monkeypatch.chdir(shutil.copytree(first_run, tmp_path / "here"))
    return tmp_path / "here"


def finished(client, evaluations=3):
    campaign = client.submit(small(evaluations))
    campaign.wait()
    return campaign


def contents(folder):
    ours = (path for path in folder.rglob("*") if path.name not in ("service.log", ".lock"))
    return {path: path.read_bytes() for path in ours if path.is_file()}


@pytest.mark.parametrize("links", [True, False], ids=["hard links", "no hard links"])
def test_two_archives_with_one_name_lose_nothing(client, tmp_path, monkeypatch, links):
    campaigns = [finished(client, evaluations) for evaluations in (3, 4)]
    before = {campaign.id: list(campaign.results()) for campaign in campaigns}
    both_written, sync = threading.Barrier(2), files.sync

    def sync_together(path):
        if path.is_file():
            both_written.wait(60)
        sync(path)

    def refuse_link(*_):
        raise PermissionError

    monkeypatch.setattr(files, "sync", sync_together)
    if not links:
        monkeypatch.setattr(os, "link", refuse_link)
    with ThreadPoolExecutor(2) as pool:
        errors = [pool.submit(campaign.archive, tmp_path / "a.zip") for campaign in campaigns]
    [refusal] = filter(None, (future.exception() for future in errors))
    assert "exists already" in str(refusal)
    for campaign in campaigns:
        holder = Saved(tmp_path / "a.zip") if campaign.status().archived else campaign
        assert list(holder.results()) == before[campaign.id]
    assert list(tmp_path.iterdir()) == [tmp_path / "a.zip"]


def test_nothing_is_dropped_if_the_final_file_is_another_s(client, tmp_path, monkeypatch):
    ours, theirs, sync = finished(client), finished(client), files.sync
    theirs.archive(tmp_path / "theirs.zip")

    def sync_and_swap(path):
        sync(path)
        if path.is_dir():
            shutil.copy(tmp_path / "theirs.zip", tmp_path / "a.zip")

    monkeypatch.setattr(files, "sync", sync_and_swap)
    with pytest.raises(Failure, match="Nothing was dropped"):
        ours.archive(tmp_path / "a.zip")
    assert not ours.status().archived


def test_no_evaluation_spoils_an_archive(client, tmp_path, monkeypatch):
    campaign, question = finished(client), Remote.input
    (tmp_path / "taken.zip").touch()
    with pytest.raises(InputError, match="exists already"):
        campaign.archive(tmp_path / "taken.zip")
    saved = campaign.score("rail-optimized", "fine")

    def score_and_tell(self):
        assert self.score("rail-optimized", "fine") == saved
        with pytest.raises(ServiceError, match="is being archived"):
            self.score(vendor_cable_list(tmp_path / "vendor.csv"))
        return question(self)

    monkeypatch.setattr(Remote, "input", score_and_tell)
    assert campaign.archive(tmp_path / "a.zip").archived


@pytest.fixture
def closing_lapses(monkeypatch):
    monkeypatch.setattr("fabricsearch.cli.client.remote._CLOSED_S", 1e-6)


@pytest.mark.usefixtures("closing_lapses")
def test_an_archive_s_fronts_cover_all_of_its_results(client, tmp_path, monkeypatch):
    campaign, results = finished(client), Remote.results

    def score_and_list(self, stage):
        self.score(vendor_cable_list(tmp_path / "vendor.csv"))
        return results(self, stage)

    monkeypatch.setattr(Remote, "results", score_and_list)
    with pytest.raises(Failure, match="Archive it again"):
        campaign.archive(tmp_path / "a.zip")
    assert campaign.archive(tmp_path / "a.zip").archived


def test_a_client_that_would_leave_fields_out_drops_nothing(tmp_path, monkeypatch):
    with service_in(tmp_path, workers=1) as service:
        campaign = finished(service.client)
        earlier = {"screen": "screen-1", "fine": "fine-1"}
        monkeypatch.setattr("fabricsearch.cli.client.archive.SIMULATOR", earlier)
        with pytest.raises(Failure, match="later release"):
            campaign.archive(tmp_path / "a.zip")
        assert not campaign.status().archived and not (tmp_path / "a.zip").exists()


@pytest.mark.usefixtures("closing_lapses")
def test_an_archive_s_status_counts_all_of_its_results(client, tmp_path, monkeypatch):
    campaign, question = finished(client), Remote.input

    def score_and_tell(self):
        monkeypatch.setattr(Remote, "input", question)
        self.score(vendor_cable_list(tmp_path / "vendor.csv"))
        return question(self)

    monkeypatch.setattr(Remote, "input", score_and_tell)
    with pytest.raises(Failure, match="Archive it again"):
        campaign.archive(tmp_path / "a.zip")


def test_an_archive_that_appears_during_an_export_stays(client, here, command, monkeypatch):
    campaign, sync = finished(client), files.sync

    def archive_and_sync(path):
        monkeypatch.setattr(files, "sync", sync)
        campaign.archive("a.zip")
        sync(path)

    monkeypatch.setattr(files, "sync", archive_and_sync)
    assert command("export", "c.yaml", "fat-tree", "--format", "bom", "--out", "a.zip").status == 2
    assert Saved("a.zip").status().id == campaign.id


@pytest.mark.parametrize(
    "line",
    [
        "export c.yaml fat-tree --format bom --out c.yaml",
        "export c.yaml fat-tree --format bom --out link-to-c",
        "export link-to-c fat-tree --format bom --out out/../c.yaml",
        "export c.yaml cables.csv --format cables --out cables.csv",
        "export c.yaml cables.csv --format netbox --out .",
        "export a.zip cheapest --format netbox --out a.zip",
        "export c.yaml fat-tree --format bom --out a.zip",
        "export c.yaml fat-tree --format bom --out link-to-a",
        "export out cheapest --format bom --out out/results.jsonl",
        "export out cheapest --format bom --out out/front.csv",
        "export c.yaml fat-tree --format bom --out link-to-out/store.sqlite",
        "export c.yaml fat-tree --format bom --out out/store.sqlite-wal",
        "report a.zip --out a.zip",
        "report out --out out/status.json",
        "report a.zip --out out/report.html",
    ],
)
def test_an_output_that_would_destroy_something_is_refused(here, command, line):
    shutil.make_archive("a", "zip", "out")
    vendor_cable_list(here / "cables.csv")
    for name, target in {"c": "c.yaml", "a": "a.zip", "out": "out"}.items():
        (here / f"link-to-{name}").symlink_to(target)
    before = contents(here)
    outcome = command(*line.split())
    assert outcome.status == 2
    assert "Name another" in outcome.err
    assert contents(here) == before


@pytest.mark.parametrize(
    "line",
    [
        "export out cheapest --format cables --out out/cables.csv",
        "export out cheapest --format netbox --out netbox.zip",
        "report out --out out/report.html",
    ],
)
def test_a_command_may_replace_its_earlier_output(here, command, line):
    assert [command(*line.split()).status for _ in range(2)] == [0, 0]


def test_an_archive_takes_no_name_that_a_run_will_write(client, here):
    campaign = finished(client)
    (here / "out/results.jsonl").unlink()
    with pytest.raises(InputError, match="belongs to the run"):
        campaign.archive("out/results.jsonl")


def test_a_run_writes_through_no_link(here, command):
    (here / "out/campaign.json").unlink()
    (here / "out/campaign.json").symlink_to("../c.yaml")
    before = contents(here)
    for line in ("run c.yaml --out out --workers 1", "score out fat-tree"):
        assert "is a link" in command(*line.split()).err
        assert contents(here) == before


def test_a_run_does_not_log_into_its_input(here, command):
    file = shutil.copy("c.yaml", "service.log")
    assert command("run", file, "--out", ".", "--workers", 1).status == 2
    assert (here / file).read_text() == (here / "c.yaml").read_text()


@pytest.mark.parametrize("store", ["empty", "older"])
def test_a_store_that_lacks_a_run_s_results_does_not_replace_them(here, first_run, command, store):
    assert command("run", "c.yaml", "--out", "out", "--evaluations", 70).status == 0
    results = (here / "out/results.jsonl").read_bytes()
    for path in (here / "out").glob("store.sqlite*"):
        path.unlink()
    (here / "out/store.sqlite").touch()
    for path in (first_run / "out").glob("store.sqlite*") if store == "older" else ():
        shutil.copy(path, "out")
    for line in ("run c.yaml --out out", "score out fat-tree"):
        outcome = command(*line.split())
        assert outcome.status == 2
        assert "lacks results" in outcome.err
        assert (here / "out/results.jsonl").read_bytes() == results


@pytest.mark.parametrize("damage", ["header", "value"])
@pytest.mark.parametrize(
    "line", ["run c.yaml --out out", "score out fat-tree", "run c.yaml --out new --from out"]
)
def test_a_damaged_store_is_called_damaged(here, command, line, damage):
    with closing(sqlite3.connect("out/store.sqlite")) as database, database:
        database.execute("UPDATE entries SET value = x'00' WHERE rowid % 2")
    if damage == "header":
        with (here / "out/store.sqlite").open("r+b") as file:
            file.write(bytes(100))
    outcome = command(*line.split())
    assert outcome.status == 2
    assert outcome.err.splitlines()[-1].startswith("out/store.sqlite is damaged")
    assert "again" not in outcome.err


def test_a_damaged_archive_is_called_damaged(here, command):
    with zipfile.ZipFile("a.zip", "w") as archive:
        archive.write("out/results.jsonl", "results.jsonl")
    (here / "a.zip").write_bytes((here / "a.zip").read_bytes().replace(b"screen-", b"screem-", 1))
    outcome = command("results", "a.zip")
    assert outcome.status == 2
    assert "is damaged" in outcome.err


def test_a_run_that_cannot_reuse_any_more_says_so(here, command):
    shutil.copytree("out", "new")
    assert "--from is ignored" in command("run", "c.yaml", "--out", "new", "--from", "out").err


def test_a_backup_replaces_only_a_backup(here, command):
    assert command("cluster", "init", "127.0.0.1:7000", "--data", "prod", "--no-tls").status == 0
    (here / "disk").mkdir()
    database = here / "disk/etcd/member/snap/db"
    plan = ClusterPlan.load(here / "prod")
    records = [(SNAPSHOT, numbers(0, 0)), (STATE, numbers(1, 0, 0))]
    NewLog(here / "disk/etcd", 1, plan.etcd_cluster_id, None).add(records)
    write_store(database, [], [], {b"meta": [], b"alarm": []})
    shutil.make_archive("a", "zip", "out")
    backup = ("cluster", "backup", "--data", "prod", "--from-disk", "disk", "--out")
    assert [command(*backup, "monday.zip").status for _ in range(2)] == [0, 0]
    before = contents(here)
    for out in (database, "prod/client.env", "a.zip", "out/store.sqlite"):
        assert command(*backup, out).status == 2
    assert command("report", "out", "--out", "monday.zip").status == 2
    assert contents(here) == before


@pytest.mark.parametrize("command_line", ["export c.yaml fat-tree --format bom", "report out"])
@pytest.mark.parametrize("out", ["-", "bom.xlsx", "BOM.XLS"])
def test_a_name_that_promises_another_kind_of_output_is_refused(here, command, command_line, out):
    outcome = command(*command_line.split(), "--out", out)
    assert outcome.status == 2
    assert "Name another" in outcome.err
    assert not (here / out).exists()


@pytest.mark.parametrize(
    "line",
    ["export c.yaml fat-tree --format bom --out", "report out --out", "archive ID --out", "init"],
)
def test_a_folder_s_name_does_not_become_a_file_s(command, here, line):
    outcome = command(*line.split(), "new/")
    assert (outcome.status, "names a folder" in outcome.err) == (2, True)
    assert not (here / "new").exists()


def test_an_export_of_several_files_takes_a_folder_s_name(command, here):
    assert (
        command("export", "c.yaml", "fat-tree", "--format", "netbox", "--out", "new/").status == 0
    )
    assert (here / "new" / "cables.csv").is_file()


@pytest.mark.parametrize("left", [[], ["devices.csv", "interfaces.csv"]])
def test_an_export_to_a_folder_replaces_only_an_earlier_one(command, tmp_path, left):
    campaign, out = write_campaign(tmp_path / "c.yaml", small()), tmp_path / "vendor"
    export = "export", campaign, "fat-tree", "--format", "netbox", "--out", out
    assert command(*export).status == command(*export, "--site", "b").status == 0
    edited = (out / "cables.csv").read_text().replace("planned", "connected")
    for path in (path for path in out.iterdir() if path.name not in left):
        path.unlink()
    (out / "cables.csv").write_text("Host,Port,Switch,Port\n" if left else edited)
    before = {path: path.read_bytes() for path in out.iterdir()}
    refused = command(*export)
    assert refused.status == 2 and "cables.csv exists already" in refused.err
    assert {path: path.read_bytes() for path in out.iterdir()} == before


def test_a_disk_that_fills_as_a_run_s_files_are_written_again_leaves_them_readable(
    here, monkeypatch
):
    def fill_the_disk(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    def contents():
        return {path: path.read_bytes() for path in here.glob("out/*") if path.name in WRITTEN}

    before = contents()
    monkeypatch.setattr("fabricsearch.report.front_csv.front_csv", fill_the_disk)
    with pytest.raises(OSError, match="No space"):
        score_in(here / "out", Genome((Attached(400, 7), Upper(0, 400, 3, 3))), "ours", 1)
    assert contents() == before and not [*here.glob("out/.*partial")]
    assert Saved("out").status().state == "done"
