"""A whole cluster on this machine, in the background: `cluster up` and `cluster down`."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import msgspec
import psutil

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.deploy.layout import RUNNING_FILE
from fabricsearch.service.node.host import children, etcd_command
from fabricsearch.service.node.host.bundle import DATA, ClusterPlan
from fabricsearch.service.node.policy.address import Address, port_count, server_offsets
from fabricsearch.service.node.supervise.supervisor import LOCK_PATIENCE_S
from fabricsearch.service.system.files import pretty_json, write_private
from fabricsearch.service.system.lifetime import module_command
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.store.base import Unavailable

PORTS = range(20_000, 32_000)
"""Below the kernel's range for outgoing connections, so that none takes a stopped node's port."""
STRAGGLER_S = 30.0
"""How long to wait for the other nodes once the service answers."""
STOP_S = 10.0
_STAMP = "FABRICSEARCH_STARTED_AS"
"""In the environment of what `up` starts. It outlasts a renaming of the folder, but no copying."""


class RunningNode(msgspec.Struct):
    name: str
    pid: int
    data: str
    servers: list[str]


class RunningAgent(msgspec.Struct):
    pid: int
    evaluators: int


class Running(msgspec.Struct):
    """cluster.json. Each pid leads a process group that holds all of its node's or agent's."""

    servers: list[str]
    token: str
    nodes: list[RunningNode]
    workers: list[RunningAgent]

    @classmethod
    def load(cls, folder: Path) -> "Running":
        try:
            return msgspec.json.decode((folder / RUNNING_FILE).read_bytes(), type=cls)
        except FileNotFoundError:
            return cls([], "", [], [])
        except msgspec.DecodeError as error:
            raise InputError(f"{folder / RUNNING_FILE}: {error}") from error


def free_addresses(
    nodes: int, servers: int, port: int | None = None, taken: Iterable[Address] = ()
) -> list[Address]:
    """Loopback addresses whose ports are consecutive and free, from `port` if one is given."""
    each = port_count(servers)
    reserved = {address.port + offset for address in taken for offset in range(each)}
    for first in random.SystemRandom().sample(PORTS, 100) if port is None else [port]:
        addresses = [Address.parse(f"127.0.0.1:{first + each * node}") for node in range(nodes)]
        ports = range(first, first + each * nodes)
        if reserved.isdisjoint(ports) and all(map(_is_free, ports)):
            return addresses
    raise InputError(f"ports {ports[0]} to {ports[-1]} are not all free: choose another --port")


def first_addresses(nodes: int | None, servers: int, port: int | None) -> list[Address]:
    """Addresses for a new cluster, of three nodes unless told otherwise."""
    layout.check_size(nodes := 3 if nodes is None else nodes)
    return free_addresses(nodes, servers, port)


def prepare(
    folder: Path, nodes: int | None, port: int | None, settings: layout.Settings
) -> ClusterPlan:
    """The plan in `folder`, which is made if there is none."""
    etcd_command.check_installed()
    if not (folder / ClusterPlan.FILE).exists():
        try:
            return layout.create(folder, first_addresses(nodes, settings.servers, port), settings)
        except InputError:
            if not (folder / ClusterPlan.FILE).exists():  # Or another `up` has just made it.
                raise
    plan = ClusterPlan.load(folder)
    if not plan.local:
        raise InputError(f"{folder} is for other machines: run `fabricsearch node` on each")
    if nodes not in (None, len(plan.nodes)):
        raise InputError(
            f"the cluster in {folder} has {len(plan.nodes)} nodes, not {nodes}: leave out --nodes, "
            "or change them with `cluster add` and `cluster remove`"
        )
    if (first := plan.nodes.get("n1")) and port not in (None, first.port):
        raise InputError(f"the cluster in {folder} was made with --port {first.port}, and keeps it")
    return plan


def up(folder: Path, plan: ClusterPlan, workers: int | None, timeout_s: float) -> Running:
    """Start whatever is not running, and wait until the service answers."""
    folder = folder.resolve()
    with children.locked(folder, timeout_s):
        before = Running.load(folder)
        shares = _shares(workers, before)
        wanted = [*plan.nodes, *_agent_names(len(shares))]
        has_other_shares = shares != [agent.evaluators for agent in before.workers]
        kept = list(plan.nodes) if has_other_shares else wanted
        found = _processes(folder, before)
        pids = {
            name: pid
            for name, pid in found.items()
            if name in kept and _runs_from(pid, _bundle(folder, name))
        }
        _stop([pid for name, pid in found.items() if name not in pids])
        if busy := _first_busy(plan, plan.nodes.keys() - pids.keys(), LOCK_PATIENCE_S):
            raise InputError(
                f"{busy}, by something that `cluster up` did not start from {folder}. If this"
                " folder is a copy, stop the original first, or use `cluster restore` to run both"
            )
        nodes = [_node(folder, plan, name, pids.get(name)) for name in plan.nodes]
        agents = [
            RunningAgent(pids.get(name) or _launch(folder, name, "worker", f"--workers={n}"), n)
            for name, n in zip(_agent_names(len(shares)), shares, strict=True)
        ]
        running = Running(
            plan.server_urls(), layout.admin_token_in_use(folder, plan), nodes, agents
        )
        write_private(folder / RUNNING_FILE, pretty_json(running))
    _wait_for_service(folder, running, timeout_s)
    return running


def down(folder: Path) -> None:
    """Stop every process, and keep the data."""
    folder = folder.resolve()
    plan = ClusterPlan.load(folder)
    with children.locked(folder, STOP_S):
        _stop([*_processes(folder, Running.load(folder)).values()])
    if not plan.local:
        raise InputError(f"{folder} is for other machines: stop `fabricsearch node` on each")
    if left := [node.name for node in Admin(folder).status().nodes if node.state != "silent"]:
        raise Unavailable(
            f"not stopped, as `cluster up` did not start them from {folder}: {', '.join(left)}"
        )


def _node(folder: Path, plan: ClusterPlan, name: str, pid: int | None) -> RunningNode:
    urls = [
        plan.nodes[name].url(offset, plan.servers_use_tls)
        for offset in server_offsets(plan.servers)
    ]
    return RunningNode(name, pid or _launch(folder, name, "node"), str(folder / name / DATA), urls)


def _shares(workers: int | None, before: Running) -> list[int]:
    if workers is None:
        had = sum(agent.evaluators for agent in before.workers)
        workers = had if before.nodes else usable_cores()
    return [share for share in (workers - workers // 2, workers // 2) if share]


def _agent_names(count: int) -> list[str]:
    return [f"{layout.WORKER_FOLDER}{number + 1}" for number in range(count)]


def _bundle(folder: Path, name: str) -> Path:
    return folder / (layout.WORKER_FOLDER if name.startswith(layout.WORKER_FOLDER) else name)


def _stamp(folder: Path, name: str) -> str:
    identity = folder.stat()
    return f"{name} of {ClusterPlan.load(folder).cluster} in {identity.st_dev}:{identity.st_ino}"


def _launch(folder: Path, name: str, command: str, *options: str) -> int:
    _log_path(folder, name).parent.mkdir(exist_ok=True)
    with _log_path(folder, name).open("ab") as log:
        return subprocess.Popen(
            module_command("fabricsearch", command, str(_bundle(folder, name)), *options),
            env=os.environ | {_STAMP: _stamp(folder, name)},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        ).pid


def _log_path(folder: Path, name: str) -> Path:
    return folder / "logs" / f"{name}.log"


def _wait_for_service(folder: Path, running: Running, timeout_s: float) -> None:
    admin, give_up = Admin(folder), time.monotonic() + timeout_s
    while True:
        status = admin.status()
        for node in running.nodes:
            _check_alive(folder, node)
        if all(node.old_disk for node in status.nodes):
            raise Unavailable(
                f"every node's disk in {folder} lacks data that it had saved, so none will serve."
                " If a copy of this folder has run since, it has that data: run `cluster down`"
                " here, and go on with the copy. To go on without that data, use `cluster restore`,"
                " on a backup or on `cluster backup --from-disk`"
            )
        if not status.available:
            admin.found_here()
        answers = status.available and any(node.servers_up for node in status.nodes)
        if answers:
            give_up = min(give_up, time.monotonic() + STRAGGLER_S)
        overdue = time.monotonic() > give_up
        if answers and (overdue or all(node.state == "serving" for node in status.nodes)):
            return
        if overdue:
            lines = [f"{node.name}: {node.awaiting or node.state}" for node in status.nodes]
            raise Unavailable("\n".join(["the nodes are running, but do not serve yet", *lines]))
        time.sleep(0.15)


def _check_alive(folder: Path, node: RunningNode) -> None:
    if not _is_ours(node.pid, folder, node.name):
        path = _log_path(folder, node.name)
        last_words = path.read_text(errors="replace").strip().rpartition("\n")[2]
        raise Unavailable(f"node {node.name} stopped: {last_words} (see {path})")


def _is_free(port: int) -> bool:
    """Whether a new node may have it."""
    return _can_bind(port)


def _can_bind(port: int) -> bool:
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True
    return False


def _first_busy(plan: ClusterPlan, names: Iterable[str], patience_s: float) -> str | None:
    """Says which of these nodes' ports stays in use, if one does."""
    ports = {
        plan.nodes[name].port + offset: name
        for name in sorted(names)
        for offset in range(port_count(plan.servers))
    }
    _wait_until(lambda: all(map(_can_bind, ports)), patience_s)
    return next((f"port {p} of {ports[p]} is in use" for p in ports if not _can_bind(p)), None)


def _processes(folder: Path, running: Running) -> dict[str, int]:
    """The IDs of this cluster's live processes by name, whether or not they were noted."""
    pids = dict(
        zip(_agent_names(len(running.workers)), (a.pid for a in running.workers), strict=True)
    )
    pids |= {node.name: node.pid for node in running.nodes}
    candidates = [*_running_from(folder), *pids.items()]
    return {name: pid for name, pid in candidates if _is_ours(pid, folder, name)}


def _running_from(folder: Path) -> Iterator[tuple[str, int]]:
    """An `up` that is interrupted leaves some that cluster.json lacks."""
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            is_here = any(Path(word).parent == folder for word in process.cmdline())
            if is_here and (stamp := process.environ().get(_STAMP)):
                yield stamp.partition(" ")[0], process.pid


def _is_ours(pid: int, folder: Path, name: str) -> bool:
    """Whether `pid` is still the process that was started, and not a later one or its child."""
    with contextlib.suppress(psutil.Error, ProcessLookupError):
        stamp = psutil.Process(pid).environ().get(_STAMP)
        is_named = (
            stamp == _stamp(folder, name) if stamp else _runs_from(pid, _bundle(folder, name))
        )
        return is_named and os.getsid(pid) == pid
    return False


def _runs_from(pid: int, bundle: Path) -> bool:
    with contextlib.suppress(psutil.Error):
        return str(bundle) in psutil.Process(pid).cmdline()
    return False


def _stop(groups: Sequence[int]) -> None:
    for send, number, patience_s in (
        (os.kill, signal.SIGTERM, 0.0),
        (os.killpg, signal.SIGCONT, STOP_S),
        (os.killpg, signal.SIGKILL, STOP_S),
    ):
        for group in groups:
            with contextlib.suppress(ProcessLookupError):
                send(group, number)
        _wait_until(lambda: not _any_alive(groups), patience_s)


def _any_alive(groups: Sequence[int]) -> bool:
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error, ProcessLookupError):
            if os.getpgid(process.pid) in groups and process.status() != psutil.STATUS_ZOMBIE:
                return True
    return False


def _wait_until(holds: Callable[[], bool], patience_s: float) -> None:
    give_up = time.monotonic() + patience_s
    while time.monotonic() < give_up and not holds():
        time.sleep(0.05)
