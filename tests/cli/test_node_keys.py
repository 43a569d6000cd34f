"""A node's key is the way into the store."""

import httpx
import pytest

from fabricsearch.service.deploy import layout
from fabricsearch.service.deploy.local import free_addresses
from fabricsearch.service.node.host.bundle import Plan
from tests.cli.test_cluster import folder as folder


def test_a_removed_nodes_key_does_not_open_the_store(command, folder):
    options = ["--workers", 0, "--servers", 1, "--timeout", 300]
    assert command("cluster", "up", "--data", folder, *options).status == 0
    config = Plan.load(folder).etcd_config(folder / "n3")
    context = config.tls.client_context()

    def read():
        url, body = f"{config.endpoints[0]}/v3/kv/range", {"key": "AA=="}
        httpx.post(url, json=body, verify=context, timeout=60, trust_env=False)

    read()
    assert command("cluster", "remove", "--data", folder, "n3").status == 0
    with pytest.raises(httpx.TransportError):
        read()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clients and workers use them too")
def test_a_nodes_folder_holds_no_token_that_outlasts_its_removal(tmp_path):
    plan = layout.create(tmp_path, free_addresses(3, 1), layout.Settings(servers=1))
    assert plan.admin_token not in (tmp_path / "n3/node.json").read_text()
