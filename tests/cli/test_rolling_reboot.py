"""The manual's way to reboot the nodes in turn."""

import itertools
import os
import subprocess

import httpx
import pytest

from fabricsearch.client import Client
from fabricsearch.service.node.deploy import local
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from fabricsearch.service.system.lifetime import end_within, module_command
from tests.cli.support import admin_token
from tests.waiting import until

NAMES = "n1", "n2", "n3"


class Machines:
    def __init__(self, folder):
        self.folder, self.running, self._boots = folder, {}, itertools.count()

    def boot(self, name):
        memory = {MARKS_VARIABLE: str(self.folder.parent / f"boot-{next(self._boots)}")}
        command = module_command("fabricsearch", "node", self.folder / name)
        self.running[name] = subprocess.Popen(command, env=os.environ | memory)

    def stop(self, name):
        self.running[name].terminate()
        end_within(self.running.pop(name), 30)


@pytest.fixture
def machines(tmp_path):
    yield (machines := Machines(tmp_path / "prod"))
    for name in [*machines.running]:
        machines.stop(name)


def test_the_others_keep_serving_whenever_a_node_can_stop(command, machines):
    """Each node stays down until a write has been made, so a wrong yes would fail that write."""
    folder, addresses = machines.folder, dict(zip(NAMES, local.free_addresses(3, 1), strict=True))
    command("cluster", "init", "--data", folder, "--servers", 1, "--no-tls", *addresses.values())

    def can_stop(name):
        return command("cluster", "can-stop", name, "--data", folder)

    def readiness(name):
        return httpx.get(f"http://{addresses[name]}/readyz", timeout=60, trust_env=False)

    for name in NAMES:
        machines.boot(name)
    for name in NAMES:
        others = [other for other in NAMES if other != name]
        until(lambda name=name: can_stop(name).status == 0)
        machines.stop(name)
        with Client([f"http://{addresses[x]}" for x in others], admin_token(folder)) as client:
            client.create_token(f"without {name}")
        for other in others:
            refusal = can_stop(other)
            assert (refusal.status, readiness(other).status_code) == (1, 503)
            assert name in refusal.err
        machines.boot(name)
    until(lambda: readiness("n1").status_code == 200)
    assert can_stop("n9").status == 2
