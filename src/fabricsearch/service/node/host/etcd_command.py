"""The command lines of etcd and its tools."""

import contextlib
import errno
import math
import re
import shutil
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from subprocess import PIPE

import psutil

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.service.node.policy.address import ETCD, PEER, Address, Member
from fabricsearch.service.node.policy.report import Version
from fabricsearch.service.system.files import sync
from fabricsearch.store.tls import Tls

OLDEST_PATCHES = {(3, 4): 23, (3, 5): 7, (3, 6): 5}
"""Of each usable series. An early 3.5 can lose committed writes when it is killed, and an
early 3.6 can fail to start after a node has been added and removed.

A node reads etcd's log to decide when it may vote, so a later series has to be checked first.
"""
_USABLE = "etcd 3.4 (from 3.4.23), 3.5 (from 3.5.7) or 3.6 (from 3.6.5)"
ADVISED = "etcd 3.5 from 3.5.37, or 3.6 from 3.6.18"
"""Earlier ones of those series notice only after minutes that a peer's stream has gone silent."""
STALL_S = 60.0
TUNING = {
    "heartbeat-interval": 100,
    "election-timeout": 800,
    "pre-vote": "true",  # A member that comes back does not unseat the leader.
    "strict-reconfig-check": "false",  # It adds no learner while any other member is down.
    "snapshot-count": 10_000,  # Entries stay in memory until the next snapshot.
    "max-wals": 2,  # A start reads every old log file that is kept, 64 MB each.
    "backend-batch-interval": "5s",  # All calls wait for a batch's two syncs.
    "logger": "zap",
    "log-level": "error",
}
ENVIRONMENT = {
    # A peer is known by its certificate, whichever of its addresses it calls from.
    "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION": "true",
    "ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE": "map",  # The default from 3.5 on.
    # All calls wait while a step rewrites its pages. Much smaller steps would not keep up.
    "ETCD_EXPERIMENTAL_COMPACTION_BATCH_LIMIT": "500",
}
"""Not flags, since etcd ignores a variable that its version lacks, but refuses such a flag.

Nothing is inherited, since a stray ETCD_ or proxy variable would change what etcd does.
"""


def environment(version: Version) -> dict[str, str]:
    """3.6 would keep 5,000 entries for a member that lags. Earlier series keep up to 15,000."""
    return ENVIRONMENT | ({"ETCD_SNAPSHOT_CATCHUP_ENTRIES": "15000"} if version >= (3, 6) else {})


def find_program(*names: str) -> str:
    """The first of `names` that is installed."""
    for name in names:
        if path := shutil.which(name):
            return path
    raise InputError(
        f"{names[-1]} is not on PATH: install {_USABLE} "
        "(on Debian, the packages etcd-server and etcd-client)"
    )


def check_installed() -> tuple[int, int, int]:
    """Refuse to go on without an etcd that is known to work. Returns its version."""
    path = find_program("etcd")
    if not (found := re.search(r"(\d+)\.(\d+)\.(\d+)", run_tool([path, "--version"]))):
        raise InputError(f"{path} does not say its version: install {_USABLE}")
    major, minor, patch = map(int, found.groups())
    if patch < OLDEST_PATCHES.get((major, minor), math.inf):
        raise InputError(f"{path} is etcd {found[0]}, which nodes cannot use: install {_USABLE}")
    return major, minor, patch


def membership(folder: Path, me: Member, members: Sequence[Member], plan: ClusterPlan) -> list[str]:
    """The flags that say who a member is. etcd ignores all but the folder once it has a log."""
    return _flags(
        {
            "name": me.name,
            "data-dir": folder,
            "initial-advertise-peer-urls": me.peer_url,
            "initial-cluster": ",".join(f"{each.name}={each.peer_url}" for each in members),
            "initial-cluster-token": plan.cluster,
        }
    )


def serving(
    me: Member, listen: Address, plan: ClusterPlan, tls: Tls | None, *, new: bool
) -> list[str]:
    """The other flags. Only with `new` can an empty folder become a cluster."""
    options: dict[str, object] = {
        "initial-cluster-state": "new" if new else "existing",
        "listen-peer-urls": listen.url(PEER, plan.tls),
        "listen-client-urls": listen.url(ETCD, plan.tls),
        "advertise-client-urls": me.address.url(ETCD, plan.tls),
        "quota-backend-bytes": limit_bytes(plan),
        "backend-batch-limit": _batch_limit(plan),
    }
    if tls:
        secure = {"cert-file": tls.certificate, "key-file": tls.key, "trusted-ca-file": tls.ca}
        for name, value in (secure | {"client-cert-auth": "true"}).items():
            options[name] = options[f"peer-{name}"] = value
    return _flags(options | TUNING)


def refusing(revoked: Path) -> list[str]:
    """The flags that shut out the certificates on a list."""
    return _flags({"client-crl-file": revoked, "peer-crl-file": revoked})


def limit_bytes(plan: ClusterPlan) -> int:
    """Where etcd refuses all writes. Beyond the quota is room to cancel, repack and archive."""
    return plan.quota_bytes + min(plan.quota_bytes // 4 + 4 * 2**20, 2**30)


def _batch_limit(plan: ClusterPlan) -> int:
    """Writes after which etcd syncs its file: often under load, and seldom on a slow disk.

    It counts them towards the quota only then, so a small store takes few.
    """
    return min(400, 4 + plan.quota_mib // 4)


def restore(
    snapshot: Path, folder: Path, me: Member, members: Sequence[Member], plan: ClusterPlan
) -> None:
    """Make a new member's folder from a snapshot, keeping every key's revision."""
    draft = folder.with_suffix(".new")
    shutil.rmtree(draft, ignore_errors=True)
    tool = find_program("etcdutl", "etcdctl")
    run_tool([tool, "snapshot", "restore", str(snapshot), *membership(draft, me, members, plan)])
    for path in [*draft.rglob("*"), draft]:
        sync(path)
    sync(draft.rename(folder).parent)


def defragment(folder: Path) -> list[str]:
    """The command that rewrites a stopped member's file without its free pages.

    A running member that is sent a snapshot meanwhile can lose its file, before 3.4.38, 3.5.23
    and 3.6.5. See journal/etcd-bugs.md.
    """
    return [find_program("etcdutl", "etcdctl"), "defrag", f"--data-dir={folder}"]


def run_tool(command: Sequence[str]) -> str:
    """Run one of etcd's tools to its end, and return what it printed."""
    with subprocess.Popen(command, env={}, stdout=PIPE, stderr=PIPE, text=True) as tool:
        try:
            printed, complaints = _while_it_works(tool, command[0])
        finally:
            tool.kill()
    if tool.returncode:
        last_words = complaints.strip().rpartition("\n")[2]
        raise InputError(f"{command[0]} failed: {last_words}")
    return printed


def _while_it_works(tool: subprocess.Popen[str], name: str) -> tuple[str, str]:
    """Work is whatever reads, writes or maps in a file."""
    done = None
    while True:
        with contextlib.suppress(subprocess.TimeoutExpired):
            return tool.communicate(timeout=STALL_S)
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(tool.pid)
            before, done = done, (process.io_counters(), process.memory_info().rss)
            if done == before:
                raise OSError(errno.ETIMEDOUT, f"{name} made no progress for {STALL_S:.0f} s")


def _flags(options: Mapping[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in options.items()]
