"""A cluster on this machine, with the settings that `cluster init` has by default."""

import contextlib
import os
import shutil
import signal
import tempfile
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from unittest.mock import patch

import psutil

from benchmarks.service.cluster import Cluster
from fabricsearch.service.node.deploy import layout, local
from fabricsearch.service.node.deploy.admin import Admin

NODE_ROLES = {
    "etcd": "etcd",
    "servers": "fabricsearch.service.server.main",
    "breeders": "fabricsearch.service.server.breeder.process",
    "supervisors": "node",
}
"""Each with a word of its command line."""


@contextlib.contextmanager
def local_cluster(nodes=3, tls=False, sync_ms=0, **settings):
    with tempfile.TemporaryDirectory() as scratch, _slow_syncs(Path(scratch), sync_ms):
        folder = Path(scratch) / "cluster"
        local.prepare(folder, nodes, None, layout.Settings(tls=tls, local=True, **settings))
        try:
            start(folder)
            yield Cluster(folder)
        finally:
            local.down(folder)


def _slow_syncs(folder, sync_ms):
    """Meanwhile etcd starts under strace, which delays its syncs and stops it at no other call."""
    if not sync_ms:
        return contextlib.nullcontext()
    calls = "fsync,fdatasync"
    (folder / "etcd").write_text(
        f"#!/bin/sh\nexec {shutil.which('strace')} -D -f --seccomp-bpf -qq -o /dev/null"
        f' --trace={calls} --inject={calls}:delay_exit={sync_ms}ms {shutil.which("etcd")} "$@"\n'
    )
    (folder / "etcd").chmod(0o755)
    return patch.dict(os.environ, PATH=f"{folder}:{os.environ['PATH']}")


def start(folder):
    local.up(folder, Admin(folder).plan, 0, 120)


def restart(folder):
    local.down(folder)
    start(folder)


def leader(folder):
    """The running node whose etcd member leads."""
    name = next(node.name for node in Admin(folder).status().nodes if node.leader)
    return next(node for node in local.Running.load(folder).nodes if node.name == name)


def kill_leader(folder):
    """Kill all of that node. Returns the URLs of its servers."""
    node = leader(folder)
    os.killpg(node.pid, signal.SIGKILL)
    return node.servers


def starve(group, share, goes_on):
    """Stop a process group for that share of each tenth of a second, as a busy host would."""
    while goes_on():
        os.killpg(group, signal.SIGSTOP)
        time.sleep(0.1 * share)
        os.killpg(group, signal.SIGCONT)
        time.sleep(0.1 * (1 - share))


def follower(folder):
    """A running node whose etcd member does not lead."""
    name = leader(folder).name
    return next(node for node in local.Running.load(folder).nodes if node.name != name)


def wait_until_healthy(urls):
    for url in urls:
        while True:
            with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/healthz", timeout=5):
                break
            time.sleep(0.05)


def cores_used(seconds, everyones=False):
    """By our descendants, or by all, over the next seconds: each role's total and busiest process.

    `stolen` went to other tenants of a virtual machine's host. Packets are all that it sent.
    """
    before, stolen_s = _processor_seconds(everyones), psutil.cpu_times().steal
    packets = psutil.net_io_counters().packets_sent
    time.sleep(seconds)
    packets = psutil.net_io_counters().packets_sent - packets
    roles = defaultdict(list)
    for (process, role), used_s in _processor_seconds(everyones).items():
        roles[role].append((used_s - before.get((process, role), 0)) / seconds)
    cores = {role: [round(sum(used), 2), round(max(used), 2)] for role, used in roles.items()}
    cores["packets_per_s"] = round(packets / seconds)
    return cores | {"stolen": round((psutil.cpu_times().steal - stolen_s) / seconds, 1)}


def _processor_seconds(everyones):
    used = {}
    ours = psutil.Process().children(recursive=True)
    for process in psutil.process_iter() if everyones else ours:
        with contextlib.suppress(psutil.Error):
            used[process.pid, _role(process)] = sum(process.cpu_times()[:2])
    return used


def _role(process):
    words = [process.name(), *process.cmdline()]
    if words[0] == "strace":
        return "others"
    return next((role for role, word in NODE_ROLES.items() if word in words), "others")
