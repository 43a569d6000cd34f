"""One bit changes in one of three real nodes' stores, where it harms nothing at first.

    python -m validation.quiet_damage heartbeat|jump|role [PORT [control]]

`heartbeat`: in a heartbeat, on a node that is down for a while. Once it serves, another node dies.
`jump`: in its last revision. Once that is mended, as `heartbeat`, but with no absence.
`role`: in a running node's list of roles. Another node then reboots, and may take that list.
It exits with 1 if the cluster then cannot save. With `control`, no bit changes.
"""

import os
import signal
import sys
import tempfile
import time
from argparse import Namespace
from functools import partial
from pathlib import Path

from fabricsearch.service.node.etcd_files import bolt
from validation.history.load.inputs import make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.programs import Unclear, until

ABSENCE_S = 75
AUDIT_S = 35
REBOOTS = 6


def change_a_bit(node, where, mask):
    """The pause keeps the page where it is."""
    node.signal(signal.SIGSTOP)
    with node.store_file.open("r+b", buffering=0) as file:
        offset = where(bolt.tree_in(file))
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ mask]), offset)
    node.signal(signal.SIGCONT)


def history_in(tree):
    return [each for leaf in tree.nodes(bolt.HISTORY) for each in leaf.entries]


def last_heartbeat(node, tree):
    key = b"s/%b-" % node.name.encode()
    last = [each for each in history_in(tree) if tree.value(each).startswith(key, 2)][-1]
    return last.offset + last.size - 1


def last_revision(tree):
    last = history_in(tree)[-1]
    return last.offset - len(last.key) + 4


def give_it_time(cluster):
    until("the nodes to serve", cluster.is_whole)
    time.sleep(AUDIT_S)
    until("the nodes to serve", cluster.is_whole)
    print(cluster.operate("status").stdout)


def heartbeat(cluster, mask, jumps_first=False):
    leader = cluster.leader()
    damaged, other = (node for node in cluster.nodes if node is not leader)
    time.sleep(5)
    damaged.kill()
    if jumps_first:
        change_a_bit(damaged, last_revision, mask)
        damaged.start()
        give_it_time(cluster)
        for process in damaged.etcd():  # Its node starts another, which reads the file.
            process.kill()
    else:
        time.sleep(ABSENCE_S)
    change_a_bit(damaged, partial(last_heartbeat, leader), 0x40 if jumps_first else mask)
    damaged.start()
    give_it_time(cluster)
    other.kill()
    time.sleep(10)
    return leader


def role(cluster, mask):
    def where(tree):  # The length of its name.
        return next(each for leaf in tree.nodes(b"authRoles") for each in leaf.entries).offset + 1

    for _ in range(REBOOTS):
        change_a_bit(leader := cluster.leader(), where, mask)
        rebooted = next(node for node in cluster.nodes if node is not leader)
        rebooted.power_off()
        rebooted.start()
        until("the nodes to serve", cluster.is_whole, 150)
    return leader


HARMS = {"heartbeat": heartbeat, "jump": partial(heartbeat, jumps_first=True), "role": role}


def main(harm, port="15000", control=""):
    sizes = {"nodes": 3, "servers": 1, "partitions": 3, "evaluators": ()}
    options = Namespace(port=int(port), quota_mib=None, upgrade_from=None, **sizes)
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), options, False) as cluster,
    ):
        try:
            alive = HARMS[harm](cluster, 0 if control else 0x40)
            cluster.call("/v1/campaigns", make_spec("after", 10), cluster.nodes.index(alive))
        except (OSError, Unclear) as error:
            print(error, getattr(error, "read", str)(), cluster.operate("status").stdout, sep="\n")
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
