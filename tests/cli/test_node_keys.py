"""A node's key is the way into the store."""

import httpx
import pytest

from fabricsearch.service.node.bundle import Plan
from tests.cli.test_cluster import folder as folder


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no key is ever withdrawn")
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
