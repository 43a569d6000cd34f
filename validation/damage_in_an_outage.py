"""Three real nodes lose power, and one bit changes on the disk of the one with the newest log.

    python -m validation.damage_in_an_outage HARM [PORT [lagging]]

HARM is count, key, place, compaction, revision, kind or none.
With `lagging`, one node has lost power long before the others.
It exits with 1 if a finished campaign's results do not read back the same, if nothing is saved,
or if positions jump.
"""

import contextlib
import json
import os
import sys
import tempfile
import time
from argparse import Namespace
from http.client import IncompleteRead
from itertools import pairwise
from pathlib import Path

from fabricsearch.service.node.etcd_files import bolt, etcd_log
from validation.history.load.inputs import make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.programs import Unclear, until

AUDIT_S = 15
JUMPED = 2**20
NOTES = {"place": b"consistent_index", "compaction": b"finishedCompactRev"}
"""How far the log has been applied, and how far the history has been dropped."""


def bit_to_change(tree, harm, campaign):
    """Its offset in the file, and its mask."""
    if harm in NOTES:
        entries = (each for node in tree.nodes(b"meta") for each in node.entries)
        return next(each.offset for each in entries if each.key == NOTES[harm]) + 5, 0x10
    if harm == "revision":  # The name of its last entry.
        *_, last = (each for node in tree.nodes(bolt.HISTORY) for each in node.entries)
        return last.offset - len(last.key) + 5, 0x10
    wanted = (b"n/%b" if harm == "key" else b"d/%b/b/") % campaign.encode()
    for node in tree.nodes(bolt.HISTORY):
        for entry in node.entries if harm == "key" else node.entries[-1:]:
            if (at := tree.value(entry).find(wanted)) == 2:
                if harm == "key":
                    return entry.offset + at + len(wanted) - 1, 0x40
                count = len(node.entries)  # A page's count of entries falls, which hides its last.
                return node.page * tree.meta.page_bytes + 10, count & -count
    raise Unclear("no such record ends a page")


def kind_of_a_state(file):
    """That of a record in the log. Each follows its size and a tag."""
    found = pairwise(etcd_log.records(file.read()))
    return [before[3] + 9 for before, each in found if each[0] == etcd_log.STATE][-20], 4


def change_a_bit(node, harm, campaign):
    path = etcd_log.segments(node.data / "etcd")[-1] if harm == "kind" else node.store_file
    with path.open("r+b", buffering=0) as file:
        if harm == "kind":
            offset, mask = kind_of_a_state(file)
        else:
            offset, mask = bit_to_change(bolt.tree_in(file), harm, campaign)
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ mask]), offset)


def leave_behind(cluster, leader):
    """One follower, until the leader has a newer snapshot. Each read adds an entry to the log."""
    server = cluster.nodes.index(leader)
    cluster.nodes[server - 1].power_off()
    while not etcd_log.newest_snapshot(leader.data / "etcd"):
        with contextlib.suppress(OSError):
            cluster.call("/v1/tokens", server=server)
    time.sleep(2)


def survives(cluster, harm, lagging):
    def submit(name):
        campaign = json.loads(cluster.call("/v1/campaigns", make_spec(name, 600)))["id"]
        until("done", lambda: b'"done"' in cluster.call(f"/v1/campaigns/{campaign}"))
        return campaign

    campaign = submit("before")
    results = cluster.call(f"/v1/campaigns/{campaign}/results")
    time.sleep(25)  # Until its loose batches have left the store's history.
    leader = cluster.leader()
    if lagging:
        leave_behind(cluster, leader)
    for node in sorted(cluster.nodes, key=lambda node: node is leader):
        time.sleep(0.3 * (node is leader))
        node.power_off()
    if harm != "none":
        change_a_bit(leader, harm, campaign)
    for node in cluster.nodes:
        node.start()
    try:
        until("the nodes to serve", cluster.is_whole, 150)
        time.sleep(AUDIT_S)
        until("the nodes to serve", cluster.is_whole)
        submit("after")
        positions = [node["position"] or 0 for node in cluster.status()]
        is_same = cluster.call(f"/v1/campaigns/{campaign}/results") == results
        return is_same and max(positions) < JUMPED
    except (OSError, IncompleteRead, Unclear) as error:
        print(error, getattr(error, "read", str)(), cluster.operate("status").stdout)
        return False


def main(harm, port="15000", lagging=""):
    options = Namespace(
        port=int(port), nodes=3, servers=1, partitions=3, quota_mib=None, upgrade_from=None
    )
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), options, False) as cluster,
    ):
        return 0 if survives(cluster, harm, lagging) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
