"""Stateless servers over a real PostgreSQL, with real workers."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
from functools import partial
from pathlib import Path

import httpx
import pytest
from ruamel.yaml import YAML

from fabricsearch.cli.client.audit import audit
from fabricsearch.client import Client
from fabricsearch.service.log.records import encode
from fabricsearch.service.node.deploy import layout, local
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from fabricsearch.store.base import Unavailable
from fabricsearch.store.postgres import whole
from tests.cli.support import admin_token, small
from tests.store.postgres_cluster import PASSWORD, PostgresCluster, free_port
from tests.store.test_postgres import patiently, put
from tests.waiting import until

CHART = Path(__file__).parents[2] / "deploy/chart"


class Programs:
    """Commands that run on, with one log for all."""

    def __init__(self, log):
        self.log, self._started = log, []

    def start(self, *arguments, **settings):
        with self.log.open("ab") as log:
            command = [sys.executable, "-m", "fabricsearch", *map(str, arguments)]
            options = {"stdout": log, "stderr": log, "env": os.environ | settings}
            self._started.append(subprocess.Popen(command, process_group=0, **options))
        return self._started[-1]

    def close(self):
        for process in self._started:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        print(self.log.read_text()[-5000:])


@pytest.fixture
def programs(tmp_path):
    (log := tmp_path / "programs.log").touch()
    with contextlib.closing(Programs(log)) as started:
        yield started
    assert PASSWORD not in log.read_text()


@pytest.fixture
def database():
    with contextlib.closing(PostgresCluster()) as cluster:
        yield cluster


def serve(programs, url, folder, address):
    return programs.start(
        "server", "--store", url, "--address", address, "--tls", folder / "server"
    )


def client_of(folder, token=None):
    servers = json.loads((folder / "worker/worker.json").read_text())["servers"]
    ca = folder / "worker/ca.pem"
    return Client(
        servers, token or admin_token(folder), ca=ca if ca.exists() else None, patience_s=120
    )


def new_addresses(count):
    return [f"127.0.0.1:{free_port()}" for _ in range(count)]


def test_campaigns_keep_all_that_was_shown_through_failovers(command, database, programs, tmp_path):
    folder, addresses = tmp_path / "cluster", new_addresses(3)
    assert (
        command("cluster", "init", "--store", database.url, "--data", folder, *addresses).status
        == 0
    )
    servers = [serve(programs, database.url, folder, each) for each in addresses]
    programs.start("worker", folder / "worker", "--workers", 2)
    with client_of(folder) as admin, contextlib.ExitStack() as stack:
        tokens = [admin.create_token(f"team-{number}").secret for number in range(3)]
        teams = [stack.enter_context(client_of(folder, token)) for token in tokens]
        campaigns = [team.submit(small(100_000, name=f"n{n}")) for n, team in enumerate(teams)]
        shown, ended = {campaign.id: [] for campaign in campaigns}, threading.Event()

        def follow(campaign):
            cursor = 0
            while not ended.wait(0.05):
                for results, cursor in campaign.stream("all", cursor):  # noqa: B020, B007
                    shown[campaign.id] += results

        def all_go_on():
            before = {name: len(results) for name, results in shown.items()}
            until(lambda: all(len(shown[name]) > count + 20 for name, count in before.items()))

        followers = [threading.Thread(target=follow, args=[c], daemon=True) for c in campaigns]
        for follower in followers:
            follower.start()
        for number, end in enumerate([database.kill, database.pause]):
            all_go_on()
            end(old := database.primary)
            os.killpg(servers[number].pid, signal.SIGKILL)
            servers[number].wait()
            database.fail_over()
            all_go_on()
            database.rebuild(old)
            servers[number] = serve(programs, database.url, folder, addresses[number])
        all_go_on()
        assert all(follower.is_alive() for follower in followers)
        ended.set()
        for campaign, follower in zip(campaigns, followers, strict=True):
            follower.join()
            campaign.cancel()
            assert list(campaign.results("all"))[: len(shown[campaign.id])] == shown[campaign.id]
            assert audit(campaign).problems == []
    assert [server.poll() for server in servers] == [None] * 3


def test_a_cluster_moves_to_etcd_and_back_whole(command, database, programs, tmp_path, monkeypatch):
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "memory"))
    first, nodes, last = (tmp_path / name for name in ("first", "nodes", "last"))
    kept = {}

    def check_and_add(folder):
        """A team's token, results, positions and cursors all carry over."""
        with client_of(folder) as admin:
            kept["token"] = kept.get("token") or admin.create_token("team").secret
        with client_of(folder, kept["token"]) as team:
            if "id" in kept:
                campaign = team.campaign(kept["id"])
                assert list(campaign.results("all")) == kept["results"]
                campaign.extend(campaign.status().budget + 20)
            else:
                campaign = team.submit(small(40))
            status = campaign.wait()
            assert status.state == "done"
            results, before = list(campaign.results("all")), len(kept.get("results", ()))
            assert list(campaign.results("all", kept.get("cursor", 0))) == results[before:] != []
            assert audit(campaign).problems == []
            kept.update(id=campaign.id, results=results, cursor=status.cursor)

    def on_the_database(folder, url, *creating):
        [address] = new_addresses(1)
        made = command("cluster", *creating, "--store", url, "--data", folder, address)
        assert made.status == 0, made.err
        running = (
            serve(programs, url, folder, address),
            programs.start("worker", folder / "worker", "--workers", 2),
        )
        check_and_add(folder)
        for process in running:
            process.terminate()
            assert process.wait() == 0

    on_the_database(first, database.url, "init")
    for _ in range(2):
        assert (
            command(
                "cluster", "backup", "--store", database.url, "--out", tmp_path / "1.zip"
            ).status
            == 0
        )
    assert (
        command("cluster", "restore", tmp_path / "1.zip", "--data", nodes, "--servers", 1).status
        == 0
    )
    try:
        assert (
            command("cluster", "up", "--data", nodes, "--workers", 2, "--timeout", 300).status == 0
        )
        check_and_add(nodes)
        assert (
            command("cluster", "backup", "--data", nodes, "--out", tmp_path / "2.zip").status == 0
        )
    finally:
        local.down(nodes)
    refused = command(
        "cluster",
        "restore",
        tmp_path / "2.zip",
        "--store",
        database.url,
        "--data",
        last,
        "a.example",
    )
    assert (refused.status, last.exists()) == (2, False)
    database.sql("CREATE DATABASE another OWNER service")
    on_the_database(
        last, database.url.replace("/fabric", "/another"), "restore", tmp_path / "2.zip"
    )


def test_a_server_says_what_is_wrong_before_it_serves(command, database, tmp_path):
    store, folder = ("--store", database.url), tmp_path / "cluster"
    assert "cluster init" in command("server", *store).err
    assert (
        "needs TLS"
        in command("cluster", "init", *store, "--data", folder, "--no-tls", "a.example").err
    )
    too_wide = command("cluster", "init", *store, "--data", folder, "a.example", "--name", "*.b")
    assert "two labels" in " ".join(too_wide.err.split())
    assert (
        command(
            "cluster", "init", *store, "--data", folder, "a.example", "--name", "*.b.example"
        ).status
        == 0
    )
    for options, said in {
        ("--address", "a.example"): "needs TLS",
        ("--listen", "0.0.0.0"): "needs --tls",
        ("--address", "x.y.b.example", "--tls", folder / "server"): "not for x.y.b.example",
        ("--tls", folder / "worker"): "needs ca.pem, node.pem and node.key",
    }.items():
        refused = command("server", *store, *options)
        assert refused.status == 2
        assert said in " ".join(refused.err.split())


def status_of(folder, address, path):
    trust = ssl.create_default_context(cafile=folder / "ca.pem")
    with contextlib.suppress(httpx.TransportError):
        return httpx.get(f"https://{address}{path}", verify=trust, trust_env=False).status_code
    return None


def test_a_server_waits_for_its_database_and_is_ready_while_it_commits(
    command, database, programs, tmp_path
):
    folder, addresses = tmp_path / "cluster", new_addresses(2)
    command("cluster", "init", "--store", database.url, "--data", folder, *addresses)
    for number in range(3):
        database.kill(number)
    backup = command("cluster", "backup", "--store", database.url, "--out", tmp_path / "1.zip")
    assert backup.status == 1
    server, stopped = (serve(programs, database.url, folder, each) for each in addresses)
    for address in addresses:
        until(lambda address=address: status_of(folder, address, "/openapi.json") == 200)
    stopped.terminate()
    assert stopped.wait() == 0
    status = partial(status_of, folder, addresses[0])
    for number in range(2):  # The primary is of no use until a standby follows it.
        assert until(lambda: status("/readyz")) == until(lambda: status("/v1/campaigns")) == 503
        database.start(number)
    until(lambda: status("/readyz") == 200)
    with client_of(folder) as admin:
        campaign = admin.submit(small(20))
        database.set("default_transaction_read_only", "on")
        until(lambda: "read-only transaction" in programs.log.read_text())
        assert until(lambda: status("/readyz")) == 503
        assert [each.id for each in admin.campaigns()] == [campaign.status().id]
    database.set("default_transaction_read_only", "off")
    until(lambda: status("/readyz") == 200)
    assert server.poll() is None


def test_a_backup_keeps_the_file_that_has_lost_commits(command, database, tmp_path):
    async def commit(times):
        async with database.store() as store:
            for number in range(times):
                await patiently(store.commit, put(b"key", encode(number)))

    def back_up(name):
        return command("cluster", "backup", "--store", database.url, "--out", tmp_path / name)

    command("cluster", "init", "--store", database.url, "--data", tmp_path / "c", "127.0.0.1")
    assert back_up("early.zip").status == 0
    database.await_replay()
    database.detach(2)
    asyncio.run(commit(3))
    assert back_up("late.zip").status == 0
    kept = (tmp_path / "late.zip").read_bytes()
    database.kill(0)
    database.promote(2)  # It lags, so nobody should.
    database.rebuild(1)
    at_once = back_up("late.zip")
    asyncio.run(commit(9))
    for refused in at_once, back_up("late.zip"):
        assert refused.status == 2 and "has lost" in " ".join(refused.err.split())
    assert (tmp_path / "late.zip").read_bytes() == kept
    assert back_up("early.zip").status == 0


@pytest.mark.parametrize("step", ["the right", "the folder", "the commit", "the barrier"])
def test_an_interrupted_init_is_finished_by_the_same_command(
    command, database, programs, tmp_path, monkeypatch, step
):
    def fail(*_):
        raise Unavailable("the link is lost")

    def fail_after_the_folder(*arguments):
        return create(*arguments[:-1], lambda: fail(arguments[-1]()))

    folder, [address], create = tmp_path / "cluster", new_addresses(1), whole.create
    init = partial(command, "cluster", "init", "--store", database.url, "--data", folder)
    with monkeypatch.context() as failing:
        if step == "the right":
            database.sql("ALTER DATABASE fabric OWNER TO admin")
        elif step == "the folder":
            failing.setattr(layout, "publish", fail)
        elif step == "the commit":
            failing.setattr(whole, "create", fail_after_the_folder)
        else:
            failing.setattr(whole, "catch_up", fail)
        assert init(address).status == 1
    database.sql("ALTER DATABASE fabric OWNER TO service")
    if step in ("the commit", "the barrier"):
        assert "other arguments" in " ".join(init("127.0.0.2").err.split())
    assert [init(address).status for _ in range(2)] == [0, 2]
    serve(programs, database.url, folder, address)
    with client_of(folder) as admin:
        assert admin.campaigns() == []


@pytest.mark.skipif(not shutil.which("helm"), reason="Helm is not installed")
def test_the_chart_s_commands_run(command, database, programs, tmp_path):
    """Its paths become the cluster's folders, and a pod's name a loopback address."""
    port, folder = free_port(), tmp_path / "cluster"
    url = database.url.replace(f":{PASSWORD}", "")
    values = {"database": {"url": url}, "servers": {"port": port}}
    values["workers"] = {"cores": 2, "scaling": {"enabled": True}}
    (file := tmp_path / "values.json").write_text(json.dumps(values))
    subprocess.run(["helm", "lint", "--strict", "--values", file, CHART], check=True)
    text = subprocess.check_output(
        ["helm", "template", "fs", CHART, "-n", "ns", "-f", file], text=True
    )
    objects = {each["kind"]: each["spec"] for each in YAML(typ="safe").load_all(text)}
    upgraded = subprocess.check_output(
        ["helm", "template", "fs", CHART, "-n", "ns", "-f", file, "--set", "image=next"], text=True
    )
    before, after = (
        {(each["kind"], each["metadata"]["name"]) for each in YAML(typ="safe").load_all(rendered)}
        for rendered in (text, upgraded)
    )
    assert [kind for kind, _ in before - after] == ["StatefulSet"]
    assert objects["ScaledObject"]["triggers"][0]["metadata"]["threshold"] == "120"
    [server], [worker] = (
        objects[kind]["template"]["spec"]["containers"] for kind in ("StatefulSet", "Deployment")
    )
    command("cluster", "init", "--store", database.url, "--data", folder, f"127.0.0.1:{port}")
    for container in server, worker:
        line = "\n".join(container["command"][1:] + container["args"])
        line = line.replace("$(POD).fs-servers.ns.svc", "127.0.0.1").replace(
            "=/tls", f"={folder}/server"
        )
        programs.start(
            *line.replace("\n/worker", f"\n{folder}/worker").split("\n"), PGPASSWORD=PASSWORD
        )
    with client_of(folder) as admin:
        assert admin.submit(small(20)).wait().state == "done"
    trust = ssl.create_default_context(cafile=folder / "ca.pem")
    assert server["readinessProbe"]["httpGet"]["path"] == "/healthz", "a full store gets requests"
    for probe in "livenessProbe", "readinessProbe":
        httpx.get(
            f"https://127.0.0.1:{port}{server[probe]['httpGet']['path']}", verify=trust
        ).raise_for_status()
