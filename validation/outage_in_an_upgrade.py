"""Five nodes lose power while one still runs 0.4.0, and that one comes back last.

    python -m validation.outage_in_an_upgrade PATH_OF_0.4.0_COMMAND [--port N] [--control]

Exits 1 if a node serves other results than the rest. With `--control` the last one is upgraded too.
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fabricsearch.cli.errors import Unreachable
from fabricsearch.client import Client
from fabricsearch.service.deploy.admin import Admin
from fabricsearch.service.deploy.local import free_addresses
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from fabricsearch.service.system.lifetime import module_command
from tests.cli.support import small
from tests.waiting import until

NEW = module_command("fabricsearch")
_RETURN_S = 60


class Hosts:
    """The processes of one cluster."""

    def __init__(self, folder):
        self.folder, self.processes = folder, {}

    def start(self, name, program, *command):
        self.stop(name)
        with (self.folder / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*program, *(command or ["node"]), self.folder / name],
                env=os.environ | {MARKS_VARIABLE: str(self.folder / "marks")},
                stderr=log,
                start_new_session=True,
            )

    def stop(self, *names):
        for name in self.processes.keys() & names:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, signal.SIGKILL)
            self.processes.pop(name).wait()

    def serve(self, *names):
        nodes = Admin(self.folder).status().nodes
        return {node.name for node in nodes if node.state == "serving"} >= {*names}

    def upgrade(self, old, *names):
        """Form the cluster under the old release, and then upgrade these nodes."""
        nodes = Admin(self.folder).plan.nodes
        for name in nodes:
            self.start(name, old)
        until(lambda: self.serve(*nodes))
        for name in names:
            self.start(name, NEW)
            until(lambda name=name: self.serve(name))


def differs(hosts, old, control):
    plan = Admin(hosts.folder).plan
    *upgraded, last = plan.nodes
    hosts.upgrade(old, *upgraded)
    hosts.stop(*plan.nodes)
    shutil.rmtree(hosts.folder / "marks")
    for name in upgraded:
        hosts.start(name, NEW)
    hosts.start("worker", NEW, "worker", "--workers=1")
    time.sleep(_RETURN_S / 2)
    if not hosts.serve(*upgraded):
        print("The upgraded nodes wait for the last one.")
        return False
    first, *_, last_url = plan.server_urls()
    campaign = Client(first, plan.admin_token).submit(small(60))
    campaign.wait()
    saved = list(campaign.results())
    hosts.start(last, NEW if control else old)
    try:
        asked = Client(last_url, plan.admin_token, patience_s=_RETURN_S)
        served = list(asked.campaign(campaign.id).results())
    except Unreachable:
        print(f"{last} stays out.")
        return False
    print(f"{len(saved)} results are saved, and {last} serves {len(served)}.")
    return served != saved


@contextlib.contextmanager
def old_cluster(description, nodes, *choices):
    """By the command line: its hosts, the old command, and whether to leave the trigger out."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("old")
    parser.add_argument("--port", type=int)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        hosts, old = Hosts(Path(scratch, "cluster")), [options.old]
        addresses = map(str, free_addresses(nodes, 1, options.port))
        settings = ["--data", hosts.folder, "--no-tls", "--servers=1", *choices]
        subprocess.run([*old, "cluster", "init", *settings, *addresses], check=True)
        try:
            yield hosts, old, options.control
        finally:
            hosts.stop(*hosts.processes)


if __name__ == "__main__":
    with old_cluster(__doc__, 5) as setting:
        sys.exit(differs(*setting))
