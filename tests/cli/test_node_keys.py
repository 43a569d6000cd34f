"""A node's key is the way into the store."""

import httpx
import msgspec
import pytest

from fabricsearch.client import Client
from fabricsearch.service.node.deploy import layout, local
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.host.bundle import ClusterPlan, NodeBundle
from tests.cli.test_cluster import folder as folder


def test_a_removed_nodes_key_does_not_open_the_store(command, folder):
    options = ["--workers", 0, "--servers", 1, "--timeout", 300]
    assert command("cluster", "up", "--data", folder, *options).status == 0
    config = ClusterPlan.load(folder).etcd_config(folder / "n3")
    context = config.tls.client_context()

    def read():
        url, body = f"{config.endpoints[0]}/v3/kv/range", {"key": "AA=="}
        httpx.post(url, json=body, verify=context, timeout=60, trust_env=False)

    read()
    assert command("cluster", "remove", "--data", folder, "n3").status == 0
    with pytest.raises(httpx.TransportError):
        read()


def secrets_in(home, plan):
    files = [path.read_bytes() for path in home.rglob("*") if path.is_file()]
    tokens = plan.admin_token, plan.worker_token
    return [token for token in tokens if any(token.encode() in data for data in files)]


def test_a_nodes_folder_holds_no_token(tmp_path):
    *addresses, later = free_addresses(4, 1)
    plan = layout.create(tmp_path, addresses, layout.Settings(servers=1))
    grown, name = layout.with_node(plan, later)
    layout.update(tmp_path, grown, name)
    for name in grown.nodes:
        assert not secrets_in(tmp_path / name, plan)
        assert NodeBundle.load(tmp_path / name).plan.first_tokens == plan.first_tokens
    assert grown.nodes_given_tokens == ()


def test_an_older_folder_loses_its_tokens_and_its_removal_names_them(command, folder):
    options = ["--data", folder, "--workers", 0, "--servers", 1, "--timeout", 300]
    plan = local.prepare(folder, 3, None, layout.Settings(local=True, servers=1))
    old = msgspec.structs.replace(plan, given_tokens=None)
    old.save(folder)
    for name in old.nodes:
        NodeBundle(name=name, plan=old).save(folder / name)
    assert len(secrets_in(folder / "n3", old)) == 2
    assert command("cluster", "up", *options).status == 0
    assert not any(secrets_in(folder / name, old) for name in old.nodes)
    with Client(old.server_urls(), old.admin_token) as client:
        first = [token.id for token in client.tokens()]
    replacing = command("cluster", "replace", "--data", folder, "n3")
    assert len(first) == 2 and all(token_id in replacing.err for token_id in first)
    assert ClusterPlan.load(folder).nodes_given_tokens in (("n1", "n2"), ("n1", "n2", "n3"))
