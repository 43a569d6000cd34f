"""A command that makes a cluster's folder can be typed again, whatever became of the first."""

import shlex
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier
from unittest import mock

import pytest

from fabricsearch.service.node.deploy import certificates, layout, local
from fabricsearch.service.node.host.bundle import ClusterPlan, NodeBundle
from fabricsearch.service.node.policy.address import Address

HOSTS = "a.invalid", "b.invalid", "c.invalid"
SETTINGS = layout.Settings(local=True, servers=1)


def init(command, folder, *hosts):
    return command("cluster", "init", *(hosts or HOSTS), "--data", folder)


def interrupt(command, folder, owner=layout.WorkerBundle, step="save"):
    with mock.patch.object(owner, step, side_effect=OSError("No space left on device")):
        assert init(command, folder).status == 1


def check_whole(folder):
    plan = ClusterPlan.load(folder)
    assert {path.name for path in folder.glob("n[0-9]*")} == plan.nodes.keys()
    for name in plan.nodes:
        assert NodeBundle.load(folder / name) == NodeBundle.of(name, plan)
        assert (folder / name / "ca.pem").read_bytes() == (folder / "ca.pem").read_bytes()


@pytest.mark.parametrize("step", [(certificates, "issue"), (NodeBundle, "save"), ()])
def test_what_an_interrupted_one_wrote_is_not_in_the_way(command, tmp_path, step):
    interrupt(command, tmp_path, *step)
    assert init(command, tmp_path, "d.invalid").status == 0
    check_whole(tmp_path)


@pytest.mark.parametrize("name", ["n2/data/store", "node.txt", "n7/notes"])
def test_nothing_else_is_cleared_away(command, tmp_path, name):
    interrupt(command, tmp_path)
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).touch()
    assert "in the way" in init(command, tmp_path).err
    assert (tmp_path / name).exists()


def test_a_cluster_that_has_lost_its_plan_keeps_its_keys(command, tmp_path):
    init(command, tmp_path)
    key = (tmp_path / "ca.key").read_bytes()
    (tmp_path / ClusterPlan.FILE).unlink()
    assert "in the way" in init(command, tmp_path).err
    assert (tmp_path / "ca.key").read_bytes() == key


def test_two_at_once_share_one_cluster(tmp_path, monkeypatch):
    both_found_none, addresses = Barrier(2), local.first_addresses(3, 1, None)
    monkeypatch.setattr(local.etcd_command, "check_installed", lambda: None)
    monkeypatch.setattr(local, "first_addresses", lambda *_: (both_found_none.wait(), addresses)[1])
    with ThreadPoolExecutor(2) as threads:
        plans = threads.map(lambda _: local.prepare(tmp_path, 3, None, SETTINGS), range(2))
    assert list(plans) == [ClusterPlan.load(tmp_path)] * 2
    check_whole(tmp_path)


@pytest.fixture
def up(command, tmp_path, monkeypatch):
    """It starts nothing."""
    monkeypatch.setattr(local.etcd_command, "check_installed", lambda: None)
    monkeypatch.setattr(local, "_is_free", lambda _: True)
    monkeypatch.setattr(local, "up", lambda *_: local.Running(["url"], "", [], []))
    monkeypatch.setattr(local.Admin, "status", lambda _: mock.Mock(nodes=[]))
    return lambda *options: command("cluster", "up", "--data", tmp_path, *options)


def test_the_first_command_works_after_the_first_node_has_gone(up, tmp_path):
    assert up("--port", 7400).status == 0
    assert "made with --port 7400" in up("--port", 7500).err
    layout.update(tmp_path, layout.without_node(ClusterPlan.load(tmp_path), "n1"))
    assert up("--port", 7400).status == 0


def test_a_setting_that_cannot_change_is_not_ignored_in_silence(up):
    assert up("--quota-mib", 8).err == up("--quota-mib", 8).err == up().err == ""
    assert "keeps its --quota-mib 8" in up("--quota-mib", 16).err


@pytest.mark.parametrize(
    "host", ["[2001:db8:1]", "[::1:]:7400", "10.0..1", "10.0.1", "10.0.0.256", "a..b", "a" * 64]
)
def test_a_host_that_cannot_exist_is_refused(command, tmp_path, host):
    refusal = init(command, tmp_path / "prod", host)
    assert refusal.status == 2 and "is not an address" in refusal.err
    assert not (tmp_path / "prod").exists()


@pytest.mark.parametrize("host", ["xn--a.example", "a.xn--", "xn--ls8h.example", "-"])
def test_a_name_that_cannot_be_looked_up_is_refused(command, tmp_path, host):
    refusal = init(command, tmp_path / "prod", host)
    assert refusal.status == 2 and "is not an address" in refusal.err


@pytest.mark.parametrize("host", ["0.0.0.0", "[::]", "[0::0]", "[0:0:0:0:0:0:0:0]"])
def test_no_spelling_of_every_address_is_a_node_s(command, tmp_path, host):
    refusal = init(command, tmp_path / "prod", host)
    assert refusal.status == 2 and "at which other machines reach" in refusal.err


@pytest.mark.parametrize(
    "text",
    ["[::]:1", "[2001:db8::1]:2", "10.0.0.1:3", "1a.b-2.example:4", "xn--strae-oqa.example:5"],
)
def test_every_kind_of_host_is_read(text):
    assert str(Address.parse(text)) == text


@pytest.mark.parametrize("option", ["--nodes=5", "--port=8400"])
def test_a_restore_to_hosts_ignores_no_option(command, tmp_path, option):
    refusal = command("cluster", "restore", "b.zip", *HOSTS, "--data", tmp_path, option)
    assert refusal.status == 2 and "HOST:PORT" in refusal.err


def test_the_line_to_paste_works_for_a_folder_with_a_space(command, tmp_path):
    pasted = init(command, tmp_path / "my prod").out.rpartition("shell: ")[2]
    assert shlex.split(pasted) == [".", str(tmp_path / "my prod" / layout.CLIENT_FILE)]
