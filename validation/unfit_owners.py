"""Whether campaigns finish on three real nodes while a server is alive but unfit to own one.

    python -m validation.unfit_owners descriptors|kills|links|split|none [PORT]
    python -m validation.unfit_owners evaluation [PORT]

It exits with 1 if a campaign or an evaluation is still unfinished after a minute.
"""

import contextlib
import json
import random
import sys
import tempfile
import time
from argparse import Namespace
from pathlib import Path
from urllib.error import HTTPError

import psutil

from validation.history.load.inputs import cable_list, make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.network import enter_private_network
from validation.history.rig.programs import until

PATIENCE_S = 60
SETTLING_S = 25
"""For servers to notice a cut, and to move what they own."""


def use_up_descriptors(cluster):
    """The first node's server can open no socket for a breeder."""
    for server in cluster.nodes[0].servers():
        most = server.num_fds() + 2
        server.rlimit(psutil.RLIMIT_NOFILE, (most, most))


def cut_two_links(cluster):
    """Each of the two workers loses one node, and still reaches a majority."""
    for worker, node in zip(cluster.workers, cluster.nodes, strict=False):
        cluster.network.cut([worker.host], [node.host])


def split_the_workers(cluster):
    """One worker reaches only the first node, and the other only the rest."""
    first, *others = [node.host for node in cluster.nodes]
    for worker, hosts in zip(cluster.workers, [[first], others], strict=True):
        cluster.network.cut([worker.host], hosts)


def kill_breeders(cluster):
    """For a second, as the kernel does on a node that is out of memory."""
    for _ in range(50):
        for breeder in cluster.nodes[0].breeders():
            with contextlib.suppress(psutil.Error):
                breeder.kill()
        time.sleep(0.02)


def all_finish(cluster, fault):
    time.sleep(5)
    if fault == "descriptors":
        use_up_descriptors(cluster)
    elif fault == "links":
        cut_two_links(cluster)
    elif fault == "split":
        split_the_workers(cluster)
    for seed in range(3):
        cluster.call("/v1/campaigns", make_spec(f"team {seed}", 1500, seed=seed), server=2)
    give_up_at = time.monotonic() + PATIENCE_S
    while True:
        kill_breeders(cluster) if fault == "kills" else time.sleep(1)
        statuses = json.loads(cluster.call("/v1/campaigns", server=2))
        finished = all(status["state"] == "done" for status in statuses)
        if finished or time.monotonic() > give_up_at:
            for status in statuses:
                print(status["state"], status["spent"], "of", status["budget"], status["message"])
            return finished


def evaluations_end(cluster):
    """The first server has no worker that can save. It must refuse, and the others must answer."""
    campaign = json.loads(cluster.call("/v1/campaigns", make_spec("small", 30), server=2))["id"]
    path, answered = f"/v1/campaigns/{campaign}", set()
    until("its end", lambda: json.loads(cluster.call(path, server=2))["state"] == "done")
    split_the_workers(cluster)
    time.sleep(SETTLING_S)
    for server in range(3):
        design = {"kind": "cables", "csv": cable_list(random.Random(server), 64)[0]}
        try:
            cluster.call(f"{path}/evaluations", {"design": design}, server, PATIENCE_S)
            answered.add(server)
        except HTTPError as error:
            print(server, error.code, error.read())
        except TimeoutError:
            print(server, "gave no answer")
            return False
    return answered >= {1, 2}


def main(fault, port="15000"):
    private = enter_private_network()
    sizes = {"nodes": 3, "servers": 1, "partitions": 3}
    options = Namespace(port=int(port), **sizes, quota_mib=None, upgrade_from=None)
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), options, private) as cluster,
    ):
        if fault == "evaluation":
            return 0 if evaluations_end(cluster) else 1
        return 0 if all_finish(cluster, fault) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
