"""Three nodes reboot, several times, while only the last is upgraded.

    python -m validation.all_reboot_in_an_upgrade PATH_OF_0.4.0_COMMAND [--port N] [--control]

Exits 1 if they do not serve again until the rest are upgraded. With `--control` all are upgraded.
"""

import sys
import time

from fabricsearch.service.deploy.admin import Admin
from tests.waiting import until
from validation.outage_in_an_upgrade import NEW, old_cluster

NODES = "n1", "n2", "n3"
_REBOOTS = 12
_RETURN_S = 30


def reboot(hosts, programs, spares_one):
    """A node that keeps its proof starts at once, as one does that wins the race after a reboot."""
    hosts.stop(*NODES)
    for mark in (hosts.folder / "marks").iterdir():
        if not (spares_one and mark.name.endswith(NODES[1])):
            mark.unlink()
    for name in NODES:
        hosts.start(name, programs[name])


def stays_down(hosts, old, control):
    upgraded = NODES if control else NODES[-1:]
    hosts.upgrade(old, *upgraded)
    for turn in range(_REBOOTS):
        reboot(hosts, {name: NEW if name in upgraded else old for name in NODES}, turn % 2)
        give_up_at = time.monotonic() + _RETURN_S
        while not hosts.serve(*NODES):
            if time.monotonic() > give_up_at:
                for node in Admin(hosts.folder).status().nodes:
                    print(node.name, node.state, node.awaiting)
                for name in NODES[:-1]:
                    hosts.start(name, NEW)
                until(lambda: hosts.serve(*NODES))
                print("They serve once all are upgraded.")
                return True
            time.sleep(1)
    return False


if __name__ == "__main__":
    with old_cluster(__doc__, 3) as setting:
        sys.exit(stays_down(*setting))
