"""Whether results keep their positions when a lone node reboots on a full disk, and gets room.

    unshare --map-root-user --mount --net python -m validation.era_in_a_full_store [--control]

The control frees the disk before the reboot. It exits with 1 if a position changes.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from http.client import HTTPException
from pathlib import Path

from validation.history.load.inputs import make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.network import IP
from validation.history.rig.programs import until

ROUNDS = 2
CURSORS = {0: "0"}
"""That of each position that has been read."""
OPTIONS = Namespace(port=15000, nodes=1, servers=2, partitions=3, quota_mib=None, upgrade_from=None)


def positions(cluster, path, after=0):
    """By stage and key. Nothing, if the node does not answer."""
    with contextlib.suppress(OSError, HTTPException):
        lines = cluster.call(f"{path}/results?after={CURSORS[after]}", timeout_s=3).splitlines()
        results = list(map(json.loads, lines))
        CURSORS.update((result["position"], result["cursor"]) for result in results)
        return {(result["stage"], result["key"]): result["position"] for result in results}
    return {}


def reboot_on_a_full_disk(cluster, is_control):
    [node], filler = cluster.nodes, cluster.folder / "filler"
    with filler.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(cluster.folder).free - 100 * 2**20)
    time.sleep(3)
    if is_control:
        filler.unlink()
        time.sleep(3)
    node.power_off()
    node.start()
    until("the node to serve", cluster.is_whole)
    time.sleep(3)
    return filler


def follow_beside_a_slow_supervisor(cluster, path, shown):
    """It runs for 5 ms in each 150, as on a machine that is short of processor time."""
    supervisor, end = cluster.nodes[0].process, time.monotonic() + 15
    while time.monotonic() < end:
        supervisor.send_signal(signal.SIGSTOP)
        time.sleep(0.15)
        shown = positions(cluster, path, max(shown.values())) | shown
        supervisor.send_signal(signal.SIGCONT)
        time.sleep(0.005)
    return shown


def moved_results(cluster, is_control):
    made = json.loads(cluster.call("/v1/campaigns", make_spec("long", 1_000_000)))
    path = f"/v1/campaigns/{made['id']}"
    until("a result", lambda: positions(cluster, path), 180)
    for _ in range(ROUNDS):
        filler = reboot_on_a_full_disk(cluster, is_control)
        shown = until("the log", lambda: positions(cluster, path))
        filler.unlink(missing_ok=True)
        shown = follow_beside_a_slow_supervisor(cluster, path, shown)
        now = until("the log", lambda: positions(cluster, path))
        moved = [(was, now.get(name)) for name, was in shown.items() if now.get(name) != was]
        print(f"{len(moved)} of {len(shown)} results have moved", moved[:2], flush=True)
        if moved:
            return True
    return False


def main():
    subprocess.run([IP, "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1600m", "tmpfs", folder], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", folder])
        cluster = stack.enter_context(Cluster(Path(folder), OPTIONS, private=False))
        return int(moved_results(cluster, "--control" in sys.argv))


if __name__ == "__main__":
    sys.exit(main())
