"""Faults around the service that an operator meets: logs, caches, archives and outages."""

import os
import signal
import subprocess
import sys
import zipfile

import httpx
import pytest

from fabricsearch.client import Client
from fabricsearch.service.node.deploy import local
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.system.lifetime import end_within, module_command
from tests.cli.support import service_in, small
from tests.cli.test_cluster import folder as folder
from tests.waiting import until

_LOCAL_HEADER_BYTES = 30
_A_KERNEL = """
from fabricsearch.kernels.jit import kernel

@kernel
def twice(number):
    return 2 * number

print(twice(21))
"""


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    home = tmp_path_factory.mktemp("service")
    with service_in(home, workers=1) as service:
        campaign = service.client.submit(small(3))
        campaign.wait()
        campaign.archive(home / "a.zip")
    return home / "a.zip"


@pytest.mark.parametrize("name", ["campaign.json", "marked.json"])
def test_audit_does_not_pass_a_damaged_archive(command, archive, tmp_path, name):
    assert command("audit", archive).status == 0
    with zipfile.ZipFile(archive) as whole:
        member = whole.getinfo(name)
    data = bytearray(archive.read_bytes())
    data[member.header_offset + _LOCAL_HEADER_BYTES + len(name) + member.compress_size // 2] ^= 4
    damaged = tmp_path / "damaged.zip"
    damaged.write_bytes(data)
    assert command("audit", damaged).status != 0


def test_a_node_serves_though_nothing_reads_its_log(command, folder):
    (address,) = local.free_addresses(1, 1)
    assert command("cluster", "init", "--data", folder, "--servers", 1, address).status == 0

    def settled():
        (found,) = Admin(folder).status().nodes
        return found if found.state == "serving" or "member ended" in found.awaiting else None

    unread, log = os.pipe()
    os.close(unread)
    node = subprocess.Popen(module_command("fabricsearch", "node", folder / "n1"), stderr=log)
    os.close(log)
    try:
        assert until(settled).state == "serving"
    finally:
        node.terminate()
        end_within(node, 10)


def test_kernels_run_where_no_cache_can_be_written(tmp_path):
    """Files stand where the folders would go, which stops even root."""
    (tmp_path / "doubling.py").write_text(_A_KERNEL)
    blocked = tmp_path / "__pycache__"
    blocked.touch()
    homes = dict.fromkeys(("FABRICSEARCH_CACHE", "HOME", "XDG_CACHE_HOME"), str(blocked))
    run = [sys.executable, "-c", "import doubling"]
    done = subprocess.run(run, cwd=tmp_path, env=os.environ | homes, capture_output=True, text=True)
    assert done.stdout == "42\n", done.stderr


def test_a_monitor_sees_that_the_store_is_down(command, folder):
    options = ["--workers", 0, "--servers", 1, "--timeout", 300, "--json"]
    cluster = command("cluster", "up", "--data", folder, *options).json
    with Client(cluster["servers"], cluster["token"]) as admin:
        secret = admin.create_token("operations", "monitor").secret
    survivor, *lost = cluster["nodes"]

    def scrape():
        url, headers = f"{survivor['servers'][0]}/metrics", {"Authorization": f"Bearer {secret}"}
        return httpx.get(url, headers=headers, timeout=60, trust_env=False).text

    until(lambda: "fabricsearch_store_up 1" in scrape())
    for node in lost:
        os.killpg(node["pid"], signal.SIGKILL)
    until(lambda: "fabricsearch_store_up 1" not in scrape())
    assert "fabricsearch_store_up 0" in scrape()
