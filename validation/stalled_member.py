"""One node's etcd member falls behind for a minute, and then the leader's node dies.

python -m validation.stalled_member FOLDER [--control]

The member is paused. The leader dies as the node begins to stop it. The two that are left have
sound disks, so they must serve. With --control the pause ends, and the leader dies, after 20 s.
Exits with 1 if they do not serve.
"""

import argparse
import contextlib
import sys
import time
from pathlib import Path

import psutil

from validation.history.load.inputs import make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.programs import Unclear, until


def takes_a_campaign(cluster, node):
    with contextlib.suppress(OSError):
        return cluster.call("/v1/campaigns", make_spec("one", 50), cluster.urls.index(node.urls[0]))
    return False


def steps_of(node):
    return node.log.read_text().count('"step: ')


def main(options):
    options.folder.mkdir(parents=True)
    with Cluster(options.folder.resolve(), options, private=False) as cluster:
        leader = cluster.leader()
        stalled, other = (node for node in cluster.nodes if node is not leader)
        [member] = stalled.etcd()
        member.suspend()
        began, steps = time.monotonic(), steps_of(stalled)
        with contextlib.suppress(Unclear):
            until("its node to act", lambda: steps_of(stalled) > steps, options.wait_s, 0.02)
        leader.kill()
        with contextlib.suppress(psutil.NoSuchProcess):
            member.resume()
        print(f"{leader.name} died {time.monotonic() - began:.0f} s after {stalled.name} stalled")
        with contextlib.suppress(Unclear):
            until("the other two to serve", lambda: takes_a_campaign(cluster, other), 60)
            print("The other two serve")
            return 0
        print(cluster.operate("status").stdout)
        return 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--control", dest="wait_s", action="store_const", const=20, default=200)
    parser.add_argument("--port", type=int, default=15000)
    parser.set_defaults(
        nodes=3, servers=1, partitions=3, evaluators=(), quota_mib=0, upgrade_from=None
    )
    sys.exit(main(parser.parse_args()))
