"""`cluster up` and `down` know their own processes, and say so when they meet another's."""

import json
import shutil
import ssl
from itertools import product

import httpx
import pytest

from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.service.node.policy.address import ETCD, PEER, SUPERVISOR
from tests.cli.test_cluster import folder as folder
from tests.cli.test_cluster import group


def up(command, folder, nodes=1):
    options = ["--nodes", nodes, "--workers", 0, "--servers", 1, "--timeout", 300, "--json"]
    return command("cluster", "up", "--data", folder, *options)


def test_a_copy_neither_passes_for_the_original_nor_stops_it(command, folder, tmp_path):
    [node] = up(command, folder).json["nodes"]
    skipped = shutil.ignore_patterns("data")
    copy = shutil.copytree(folder, tmp_path / "copies" / "copy", ignore=skipped)
    refusal = up(command, copy)
    assert refusal.status == 2 and "is in use" in refusal.err
    refusal = command("cluster", "down", "--data", copy)
    assert refusal.status == 1 and "not stopped" in refusal.err
    assert group(node["pid"])


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_folder_whose_copy_has_gone_on_says_so(command, folder, tmp_path, nodes):
    assert up(command, folder, nodes).status == 0
    assert command("cluster", "down", "--data", folder).status == 0
    copy = shutil.copytree(folder, tmp_path / "copies" / "copy")
    try:
        assert up(command, copy, nodes).status == 0
    finally:
        command("cluster", "down", "--data", copy)
    refusal = up(command, folder, nodes)
    assert refusal.status == 1 and "If a copy of this folder has run" in refusal.err


def test_only_the_servers_answer_a_caller_with_no_certificate(command, folder):
    [url] = up(command, folder).json["servers"]
    assert httpx.get(f"{url}/healthz", timeout=60, trust_env=False).is_success
    [address] = ClusterPlan.load(folder).nodes.values()
    trusting = ssl.create_default_context(cafile=folder / "ca.pem")
    for offset, tls in product((ETCD, PEER, SUPERVISOR), (False, True)):
        with pytest.raises(httpx.TransportError):
            httpx.get(f"{address.url(offset, tls)}/version", verify=trusting, trust_env=False)


def test_a_renamed_folder_s_processes_are_stopped(command, folder):
    [node] = up(command, folder).json["nodes"]
    renamed = folder.rename(folder.with_name("renamed"))
    assert command("cluster", "down", "--data", renamed).status == 0
    assert not group(node["pid"])


def test_one_node_is_not_taken_for_another_that_had_its_process_id(command, folder):
    running = up(command, folder, 3).json
    first, _, last = running["nodes"]
    for process in group(last["pid"]):
        process.kill()
    last["pid"] = first["pid"]
    (folder / "cluster.json").write_text(json.dumps(running))
    assert len({node["pid"] for node in up(command, folder, 3).json["nodes"]}) == 3
    status = command("cluster", "status", "--data", folder, "--json").json
    assert [node["state"] for node in status["nodes"]] == ["serving"] * 3


def test_processes_that_an_interrupted_up_did_not_note_are_known(command, folder):
    running = up(command, folder).json
    [node], noted = running["nodes"], folder / "cluster.json"
    try:
        noted.unlink()
        assert up(command, folder).json["nodes"] == [node]
        noted.unlink()
        assert command("cluster", "down", "--data", folder).status == 0
        assert not group(node["pid"])
    finally:
        noted.write_text(json.dumps(running))


def test_up_notes_the_admin_token_that_is_in_use(command, folder):
    first, settings = up(command, folder).json["token"], folder / "client.env"
    settings.write_text(settings.read_text().replace(first, "'another one'  # since May"))
    assert up(command, folder).json["token"] == "another one"
    assert first not in (folder / "cluster.json").read_text()
