"""One of three real nodes is far behind, and one bit changes on the leader's disk.

    python -m validation.damaged_leader key|place|none [PORT]

With `key`, the late node comes back to a running leader. With `place`, all lose power first,
and the leader's store is set back, so that its log has a campaign that it has yet to apply.
It exits with 1 if a campaign is not listed, or its results do not read back the same.
"""

import json
import os
import signal
import sys
import tempfile
import time
from argparse import Namespace
from http.client import IncompleteRead
from pathlib import Path

from fabricsearch.service.node.etcd_files import bolt, etcd_log
from fabricsearch.service.node.etcd_files.raft_log import read_log
from validation.damage_in_an_outage import AUDIT_S, change_a_bit
from validation.history.load.inputs import make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.programs import Unclear, until


def store_as_it_is(node):
    node.signal(signal.SIGSTOP)
    time.sleep(0.05)
    data = node.store_file.read_bytes()
    node.signal(signal.SIGCONT)
    return data


def move_its_place_ahead(node):
    with node.store_file.open("r+b", buffering=0) as file:
        tree = bolt.tree_in(file)
        entries = {each.key: each for leaf in tree.nodes(b"meta") for each in leaf.entries}
        place = int.from_bytes(tree.value(entry := entries[b"consistent_index"]))
        end = read_log(node.data / "etcd").end.position
        moved = max(at for bit in range(64) if (at := place | 1 << bit) <= end)
        os.pwrite(file.fileno(), moved.to_bytes(8), entry.offset)


def survives(cluster, harm):
    results = {}

    def call(path, body=None):
        return cluster.call(path, body, server=cluster.nodes.index(leader))

    def submit(name):
        campaign = json.loads(call("/v1/campaigns", make_spec(name, 300)))["id"]
        until("done", lambda: b'"done"' in call(f"/v1/campaigns/{campaign}"))
        results[campaign] = call(f"/v1/campaigns/{campaign}/results")
        return campaign

    leader = cluster.leader()
    first = submit("before")
    late = cluster.nodes[cluster.nodes.index(leader) - 1]
    late.kill()
    while not etcd_log.newest_snapshot(leader.data / "etcd"):  # Each read adds an entry.
        until("a read", lambda: call("/v1/tokens"))
    earlier = store_as_it_is(leader) if harm == "place" else b""
    submit("meanwhile")
    if harm == "place":
        for node in sorted(cluster.nodes, key=lambda node: node is leader):
            time.sleep(0.3 * (node is leader))
            node.power_off()
        leader.store_file.write_bytes(earlier)
        move_its_place_ahead(leader)
    elif harm == "key":
        change_a_bit(leader, harm, first)
    for node in cluster.nodes:
        if not node.running:
            node.start()
    try:
        until("the nodes to serve", cluster.is_whole, 150)
        time.sleep(3 * AUDIT_S)
        until("the nodes to serve", cluster.is_whole)
        submit("after")
        listed = call("/v1/campaigns").decode()
        return all(
            campaign in listed and call(f"/v1/campaigns/{campaign}/results") == saved
            for campaign, saved in results.items()
        )
    except (OSError, IncompleteRead, Unclear) as error:
        print(error, getattr(error, "read", str)(), cluster.operate("status").stdout)
        return False


def main(harm, port="15000"):
    options = Namespace(
        port=int(port), nodes=3, servers=1, partitions=3, quota_mib=None, upgrade_from=None
    )
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), options, False) as cluster,
    ):
        return 0 if survives(cluster, harm) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
