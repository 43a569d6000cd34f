"""A server is paused under load, loses its majority, and finds a health check as it wakes.

python -m validation.stale_health FOLDER

The answers that it then reads are from before the check. With `--pause-s 0` it is not paused, which
is the control. Exits with 1 if a check passes.
"""

import argparse
import contextlib
import signal
import sys
import threading
import time
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from validation.history.load.inputs import make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.programs import until


def is_healthy(cluster):
    with contextlib.suppress(OSError):
        return cluster.call("/healthz")


def keep_reading(cluster):
    while True:
        with contextlib.suppress(OSError):
            cluster.call("/v1/campaigns/none")
        time.sleep(0.002)


def check_without_a_majority(cluster, pause_s):
    """The status of its answer, if that comes within a second."""
    own, *others = cluster.nodes
    [server] = own.servers()
    until("a healthy server", lambda: is_healthy(cluster))
    time.sleep(2)
    with contextlib.closing(HTTPConnection(urlsplit(own.urls[0]).netloc, timeout=1)) as link:
        link.connect()
        time.sleep(0.5)
        if pause_s:
            server.suspend()
        time.sleep(0.3)
        for node in others:
            node.signal(signal.SIGSTOP)
        time.sleep(pause_s or 1)
        link.request("GET", "/healthz")
        server.resume()
        try:
            status = link.getresponse().status
        except TimeoutError:
            status = None
    for node in others:
        node.signal(signal.SIGCONT)
    return status


def main(options):
    options.folder.mkdir(parents=True)
    with Cluster(options.folder.resolve(), options, private=False) as cluster:
        for number in range(3):
            cluster.call("/v1/campaigns", make_spec(f"load{number}", 1_000_000))
        for _ in range(4):
            threading.Thread(target=keep_reading, args=[cluster], daemon=True).start()
        statuses = []
        for _ in range(options.rounds):
            statuses.append(check_without_a_majority(cluster, options.pause_s))
            print(statuses[-1], flush=True)
    return int(200 in statuses)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--port", type=int, default=15000)
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--pause-s", type=float, default=3)
    parser.set_defaults(
        nodes=3, servers=1, partitions=3, evaluators=[2], quota_mib=None, upgrade_from=None
    )
    sys.exit(main(parser.parse_args()))
