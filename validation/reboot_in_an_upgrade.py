"""The first of three nodes to be upgraded reboots, while the others run an earlier release.

    python -m validation.reboot_in_an_upgrade PATH_OF_OLD_COMMAND [PORT]

Exits 1 if it does not serve again.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fabricsearch.service.deploy.local import free_addresses
from tests.waiting import until
from validation.outage_in_an_upgrade import NEW, Hosts

_RETURN_S = 30


def stays_out(hosts, old):
    for name in ("n1", "n2", "n3"):
        hosts.start(name, old)
    until(lambda: hosts.serve("n1", "n2", "n3"))
    hosts.start("n1", NEW)
    until(lambda: hosts.serve("n1"))
    hosts.stop("n1")
    for mark in hosts.folder.glob("marks/*-n1*"):
        mark.unlink()
    hosts.start("n1", NEW)
    time.sleep(_RETURN_S)
    return not hosts.serve("n1")


def main(command, port=None):
    with tempfile.TemporaryDirectory() as scratch:
        hosts = Hosts(Path(scratch, "cluster"))
        addresses = map(str, free_addresses(3, 1, port and int(port)))
        settings = ["--data", hosts.folder, "--no-tls", "--servers=1"]
        subprocess.run([command, "cluster", "init", *settings, *addresses], check=True)
        try:
            return stays_out(hosts, [command])
        finally:
            hosts.stop(*hosts.processes)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
