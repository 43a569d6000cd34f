"""The cluster commands, with real nodes, servers and workers."""

import contextlib
import json
import os
import shutil
import signal
import stat

import psutil
import pytest

from fabricsearch.service.node.deploy import local
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from tests.cli.support import small, spawn, write_campaign
from tests.waiting import ended, until


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "memory"))
    yield tmp_path / "my cluster"
    for plan in tmp_path.glob("*/plan.json"):
        if json.loads(plan.read_text())["local"]:
            local.down(plan.parent)
        shutil.rmtree(plan.parent)


def group(pid):
    members = []
    for process in psutil.process_iter():
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(process.pid) == pid and not ended(process):
                members.append(process)
    return members


def test_up_runs_a_campaign_and_starts_again_whatever_died(command, folder, tmp_path, monkeypatch):
    def up(*options):
        return command("cluster", "up", "--data", folder, "--timeout", 300, "--json", *options).json

    first = up("--workers", 2, "--servers", 1)
    assert json.loads((folder / "cluster.json").read_text()) == first
    assert stat.S_IMODE((folder / "cluster.json").stat().st_mode) == 0o600
    assert [len(first[part]) for part in ("servers", "nodes", "workers")] == [3, 3, 2]
    assert all(len(group(node["pid"])) >= 3 for node in first["nodes"])
    monkeypatch.setenv("FABRICSEARCH_SERVERS", ",".join(first["servers"]))
    monkeypatch.setenv("FABRICSEARCH_TOKEN", first["token"])
    campaign = write_campaign(tmp_path / "small.yaml", small(60))
    done = command("submit", campaign, "--wait", "--json").json
    front = command("front", done["id"], "--json").json

    wiped, kept, _ = first["nodes"]
    os.kill(wiped["pid"], signal.SIGKILL)
    os.killpg(first["workers"][0]["pid"], signal.SIGKILL)
    until(lambda: not group(wiped["pid"]))
    shutil.rmtree(wiped["data"])
    server = next(
        each for each in group(kept["pid"]) if each.cmdline()[-1].endswith(".server.main")
    )
    server.kill()
    second = up()
    pids = [[each["pid"] for each in run["nodes"] + run["workers"]] for run in (first, second)]
    assert [old == new for old, new in zip(*pids, strict=True)] == [False, True, True, False, True]
    for url in second["servers"]:
        monkeypatch.setenv("FABRICSEARCH_SERVERS", url)
        assert command("front", done["id"], "--json").json["members"] == front["members"]
    assert command("cluster", "status", "--data", folder, "--json").json["available"]
    assert "has 3 nodes" in command("cluster", "up", "--data", folder, "--nodes", 5).err

    os.killpg(kept["pid"], signal.SIGSTOP)
    assert command("cluster", "down", "--data", folder).status == 0
    assert not any(map(group, pids[1]))
    assert command("cluster", "status", "--data", folder).status == 1


def test_init_node_and_worker_run_a_campaign_over_tls(command, folder, tmp_path, monkeypatch):
    (address,) = local.free_addresses(1, 2)
    assert command("cluster", "init", address, "--data", folder, "--servers", 2).status == 0
    machines = [shutil.copytree(folder / name, tmp_path / name) for name in ("n1", "worker")]
    assert sorted(path.name for path in machines[1].iterdir()) == ["ca.pem", "worker.json"]
    plan = json.loads((folder / "plan.json").read_text())
    assert plan["admin_token"] not in (machines[1] / "worker.json").read_text()
    monkeypatch.setenv("FABRICSEARCH_SERVERS", f"https://{address}")
    monkeypatch.setenv("FABRICSEARCH_TOKEN", plan["admin_token"])
    monkeypatch.setenv("FABRICSEARCH_CA", str(folder / "ca.pem"))
    processes = [spawn("node", machines[0]), spawn("worker", machines[1], "--workers", 1)]
    try:
        until(lambda: command("list").status == 0)
        campaign = write_campaign(tmp_path / "small.yaml", small(30))
        assert command("submit", campaign, "--wait", "--json").json["state"] == "done"
        assert "in use" in command("node", machines[0]).err
    finally:
        for process in processes:
            process.terminate()
            process.communicate()
    assert [process.returncode for process in processes] == [0, 0]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["up", "--nodes", 2], "1, 3 or 5"),
        (["up", "--port", 70_000], "choose a port"),
        (["init", "a.invalid", "b.invalid"], "1, 3 or 5"),
        (["init", "a.invalid", "--no-tls"], "needs TLS"),
        (["init", "https://a.invalid"], "not an address"),
        (["init", "0.0.0.0"], "other machines"),
        (["init", "a.invalid", "a.invalid:7403", "b.invalid"], "overlap"),
        (["restore", __file__], "not a whole backup"),
        (["status"], "cluster init"),
        (["down"], "cluster init"),
    ],
)
def test_mistakes_are_refused_before_anything_is_written(command, folder, arguments, message):
    outcome = command("cluster", *arguments, "--data", folder)
    assert (outcome.status, folder.exists()) == (2, False)
    assert message in outcome.err


def test_a_backup_in_a_pipe_is_not_called_broken(command, folder):
    reading, writing = os.pipe()
    os.close(writing)
    with os.fdopen(reading):
        outcome = command("cluster", "restore", f"/dev/fd/{reading}", "--data", folder)
    assert (outcome.status, "is a pipe" in outcome.err, folder.exists()) == (2, True, False)


def test_a_cluster_is_never_written_over_another(command, folder):
    assert command("cluster", "init", "a.invalid", "--data", folder).status == 0
    plan = (folder / "plan.json").read_text()
    assert "in the way" in command("cluster", "init", "b.invalid", "--data", folder).err
    assert "other machines" in command("cluster", "up", "--data", folder).err
    assert (folder / "plan.json").read_text() == plan
