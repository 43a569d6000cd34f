"""One node's etcd member falls behind for a minute, and then the leader's node dies.

python -m validation.stalled_member FOLDER [--control] [--damage]

The member is paused. The leader dies as the node begins to stop it. The two that are left have
sound disks, so they must serve. With --control the pause ends, and the leader dies, after 20 s.
With --damage the leader lives, and one bit of a key changes on the third node during the pause.
Exits with 1 if they do not serve.
"""

import argparse
import contextlib
import json
import sys
import time
from pathlib import Path

import psutil

from validation.damage_in_an_outage import change_a_bit
from validation.history.load.inputs import make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.programs import Unclear, until

SAVED_S = 4
"""For etcd to write its store's file."""


def takes_a_campaign(cluster, node):
    with contextlib.suppress(OSError):
        return cluster.call("/v1/campaigns", make_spec("one", 50), cluster.urls.index(node.urls[0]))
    return False


def lists_campaigns(cluster):
    with contextlib.suppress(OSError):
        return cluster.is_whole() and cluster.call("/v1/campaigns")
    return False


def steps_of(node):
    return node.log.read_text().count('"step: ')


def main(options):
    options.folder.mkdir(parents=True)
    with Cluster(options.folder.resolve(), options, private=False) as cluster:
        leader = cluster.leader()
        stalled, other = (node for node in cluster.nodes if node is not leader)
        [member] = stalled.etcd()
        campaign = json.loads(until("a campaign", lambda: takes_a_campaign(cluster, leader)))["id"]
        member.suspend()
        if options.damage:
            time.sleep(SAVED_S)
            change_a_bit(other, "key", campaign)
        began, steps = time.monotonic(), steps_of(stalled)
        with contextlib.suppress(Unclear):
            until("its node to act", lambda: steps_of(stalled) > steps, options.wait_s, 0.02)
        if not options.damage:
            leader.kill()
        with contextlib.suppress(psutil.NoSuchProcess):
            member.resume()
        print(f"{stalled.name} was stalled for {time.monotonic() - began:.0f} s")
        with contextlib.suppress(Unclear):
            if options.damage:
                until("all to serve", lambda: lists_campaigns(cluster), 90)
            else:
                until("the other two to serve", lambda: takes_a_campaign(cluster, other), 60)
            print("They serve")
            return 0
        print(cluster.operate("status").stdout)
        return 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--control", dest="wait_s", action="store_const", const=20, default=200)
    parser.add_argument("--damage", action="store_true")
    parser.add_argument("--port", type=int, default=15000)
    parser.set_defaults(
        nodes=3, servers=1, partitions=3, evaluators=(), quota_mib=0, upgrade_from=None
    )
    sys.exit(main(parser.parse_args()))
