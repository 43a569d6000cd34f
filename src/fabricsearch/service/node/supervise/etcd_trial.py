"""Try an untested etcd as a member of no cluster, before any mark rests on its word.

A mark takes the term in a member's status for that of the last entry which it has applied. etcd's
code says so, but its documents say that it is the current term. Were it that, a mark would cover
writes that its node lacks. The two differ in a member that has lost its majority and calls
elections, so the trial brings that about.
"""

import contextlib
import json
import logging
import subprocess
import tempfile
import time
from pathlib import Path

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.service.node.host import children
from fabricsearch.service.node.host.etcd_command import ADVISED, find_program
from fabricsearch.service.node.policy.report import Version

TESTED = (3, 4, 23)
"""The project's own tests make the trial of this one."""
PATIENCE_S = 30.0
_CLIENTS, _PEERS, _NOBODY = "unix://clients:0", "unix://peers:0", "unix://nobody:0"
"""These are sockets in the trial's own folder."""
_FLAGS = (
    "--data-dir=.",
    f"--listen-client-urls={_CLIENTS}",
    f"--advertise-client-urls={_CLIENTS}",
    f"--listen-peer-urls={_PEERS}",
    f"--initial-advertise-peer-urls={_PEERS}",
    f"--initial-cluster=default={_PEERS}",
    "--heartbeat-interval=10",
    "--election-timeout=50",
    "--pre-vote=false",
)
log = logging.getLogger(__name__)


def require(version: Version, node_folder: Path, lock: int) -> None:
    """Make the trial of an untested version, until it has once passed on this node."""
    passed = node_folder / f"etcd-{'.'.join(map(str, version))}.passed"
    if version != TESTED and not passed.exists() and try_out(lock):
        with contextlib.suppress(OSError):
            passed.touch()


def try_out(lock: int) -> bool:
    """Whether the trial came to an end. Raises InputError if marks cannot rest on this etcd."""
    etcd, give_up_at = find_program("etcd"), time.monotonic() + PATIENCE_S
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        member = children.spawn([etcd, *_FLAGS], lock, stderr=subprocess.DEVNULL, environment={})
        try:
            while member.poll() is None and time.monotonic() < give_up_at:
                if (terms := _terms(Path(folder))) is not None:
                    if terms[0] != terms[1]:
                        raise InputError(
                            f"{etcd} gives term {terms[0]} for an entry of term {terms[1]}, so "
                            f"nodes could confirm writes that they lack: install {ADVISED}"
                        )
                    return True
                time.sleep(0.05)
        finally:
            member.kill()
            member.wait()
    log.warning("%s did not finish its trial, and is taken to behave as its source says", etcd)
    return False


def _terms(folder: Path) -> tuple[int, int] | None:
    """The term of its last applied entry, by its status and by its log, once it is in a later."""
    if not (held := read_log(folder)):
        return None
    if len(held.rosters[-1].members) == 1:
        _ask("member", "add", "nobody", f"--peer-urls={_NOBODY}")
    elif held.term > held.end.term and (answer := _ask("endpoint", "status")):
        status = json.loads(answer)[0]["Status"]
        return status["raftTerm"], held.term_at(status["raftAppliedIndex"])
    return None


def _ask(*words: str) -> bytes:
    command = [find_program("etcdctl"), f"--endpoints={_CLIENTS}", "--write-out=json", *words]
    done = subprocess.run(command, env={}, capture_output=True, check=False)
    return b"" if done.returncode else done.stdout
