"""Create a cluster's folders, and keep them in step with its plan."""

import contextlib
import hashlib
import secrets
import shlex
import shutil
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.credentials import new_secret
from fabricsearch.service.node.deploy import certificates
from fabricsearch.service.node.host import children
from fabricsearch.service.node.host.bundle import (
    DATA,
    FORMAT,
    MEMBERS,
    SEED,
    ClusterPlan,
    NodeBundle,
    WorkerBundle,
    founders,
    sha256_of,
)
from fabricsearch.service.node.host.withdrawn_keys import serial_of
from fabricsearch.service.node.policy.address import Address, etcd_cluster_id, port_count
from fabricsearch.service.system.files import sync, write_private
from fabricsearch.store.jumps import Jump

SIZES = (1, 3, 5)
WORKER_FOLDER = "worker"
CLIENT_FILE = "client.env"
UNFORMED = "unformed.json"
"""In a restored cluster's folder, until a command has seen the cluster work."""
FOUNDED, RUNNING_FILE = "founded.json", "cluster.json"
_RECORDS = UNFORMED, FOUNDED, RUNNING_FILE
_DRAFT = ".unfinished"
"""Holds a new cluster's plan until all else is written."""
_LOCK_PATIENCE_S = 60.0


@dataclass(frozen=True, kw_only=True)
class Settings:
    """The choices that are made once, when a cluster is created."""

    tls: bool = True
    local: bool = False
    servers: int = 7
    partitions: int = 12
    quota_mib: int = 7168
    """With the reserve it is 8 GiB, the most that etcd advises."""


def check_size(nodes: int) -> None:
    """Refuse a number of nodes that tolerates no more failures than a smaller one."""
    if nodes not in SIZES:
        raise InputError(f"a cluster has 1, 3 or 5 nodes, not {nodes}")


def create(
    folder: Path,
    addresses: Sequence[Address],
    settings: Settings,
    snapshot: Path | None = None,
    jumps: tuple[Jump, ...] = (),
) -> ClusterPlan:
    """Write a new cluster, with a new identity, that starts empty or from an etcd snapshot."""
    check_size(len(addresses))
    _check_addresses(addresses, settings.servers, settings.tls and not settings.local)
    cluster = secrets.token_hex(8)
    nodes = {f"n{number}": address for number, address in enumerate(addresses, 1)}
    plan = ClusterPlan(
        format=FORMAT,
        cluster=cluster,
        etcd_cluster_id=etcd_cluster_id(founders(cluster, nodes, settings.tls), cluster),
        nodes=nodes,
        names_used=len(nodes),
        admin_token=new_secret(),
        worker_token=new_secret(),
        given_tokens=(),
        jumps=jumps,
        seed_sha256=sha256_of(snapshot) if snapshot else hashlib.sha256().hexdigest(),
        **vars(settings),
    )
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    with children.locked(folder, _LOCK_PATIENCE_S):
        _discard_unfinished(folder)
        for name in (
            ClusterPlan.FILE,
            WORKER_FOLDER,
            CLIENT_FILE,
            *_RECORDS,
            "n[0-9]*",
            "ca.*",
            "node.*",
        ):
            for found in folder.glob(name):
                raise InputError(f"{found} is in the way: a new cluster needs a folder of its own")
        plan.save(draft := folder / _DRAFT)
        _write_first(folder, plan, snapshot)
        (draft / ClusterPlan.FILE).replace(folder / ClusterPlan.FILE)
        shutil.rmtree(draft)
        sync(folder)
    return plan


def _discard_unfinished(folder: Path) -> None:
    """What an interrupted `create` wrote, unless a node has run from it."""
    has_run = any(folder.glob(f"n[0-9]*/{DATA}")) or (folder / ClusterPlan.FILE).exists()
    if (folder / _DRAFT / ClusterPlan.FILE).exists() and not has_run:
        for name in (*ClusterPlan.load(folder / _DRAFT).nodes, WORKER_FOLDER):
            shutil.rmtree(folder / name, ignore_errors=True)
        for name in ("ca.pem", "ca.key", "node.pem", "node.key", CLIENT_FILE):
            (folder / name).unlink(missing_ok=True)


def _write_first(folder: Path, plan: ClusterPlan, snapshot: Path | None) -> None:
    if plan.tls:
        certificates.create_authority(folder, plan.cluster)
        certificates.issue(folder, folder, "operator", ["operator.invalid"])
    for name in plan.nodes:
        _write_node(folder, plan, name, is_new=True)
        seed = folder / name / SEED
        write_private(seed, b"")
        if snapshot:
            sync(shutil.copyfile(snapshot, seed))
    _publish(folder, plan, plan.worker_token, ())


def with_node(plan: ClusterPlan, address: Address) -> tuple[ClusterPlan, str]:
    """The plan with one more node, and that node's name, which was never used before."""
    if len(plan.nodes) >= max(SIZES):
        raise InputError(f"a cluster has at most {max(SIZES)} nodes: remove or replace one")
    _check_addresses([*plan.nodes.values(), address], plan.servers, plan.servers_use_tls)
    name = f"n{plan.names_used + 1}"
    nodes = plan.nodes | {name: address}
    plan = msgspec.structs.replace(plan, given_tokens=plan.nodes_given_tokens)
    return msgspec.structs.replace(plan, nodes=nodes, names_used=plan.names_used + 1), name


def check_may_grow(folder: Path, plan: ClusterPlan) -> None:
    """A lone node resumes by itself, and so would any copy of its disk once it had peers.

    It is told of them only by this folder, if it runs from here. That is no witness if it can go
    back with the node's machine while the peers do not, so all must be on this one.
    """
    (name, address), *others = plan.nodes.items()
    if not (others or (address.is_loopback and (folder / name / MEMBERS).exists())):
        raise InputError(
            f"{name} would be the only node beside the new one, and would serve alone if its disk "
            "ever went back to today. To move it or to have more nodes, stop it, back up its disk "
            "and run `fabricsearch cluster restore` with the new hosts"
        )


def without_node(plan: ClusterPlan, name: str) -> ClusterPlan:
    """The plan with one node fewer."""
    check_name(plan.nodes, name)
    nodes = {other: address for other, address in plan.nodes.items() if other != name}
    return msgspec.structs.replace(plan, nodes=nodes)


def check_name(nodes: Collection[str], name: str) -> None:
    """Refuse the name of a node that the cluster does not have."""
    if name not in nodes:
        raise InputError(f"there is no node {name!r}: the nodes are {', '.join(nodes)}")


def update(folder: Path, plan: ClusterPlan, added: str = "") -> None:
    """Write a changed plan. A new node's folder has no seed, so that node can only join."""
    for name in plan.nodes:
        if name == added or (folder / name).exists():
            _write_node(folder, plan, name, is_new=name == added)
    _publish(folder, plan, *_tokens_in_use(folder, plan))
    plan.save(folder)


def admin_token_in_use(folder: Path, plan: ClusterPlan) -> str:
    """The admin token that `client.env` sets last, or else the plan's."""
    token = plan.admin_token
    for line in _tokens_in_use(folder, plan)[1]:
        with contextlib.suppress(ValueError):
            words = (word.partition("=") for word in shlex.split(line.decode(), comments=True))
            token = next((new for name, _, new in words if name == "FABRICSEARCH_TOKEN"), token)
    return token


def check_authority(folder: Path, plan: ClusterPlan) -> None:
    """Refuse a folder that could not write a node's."""
    for path in (folder / "ca.pem", folder / "ca.key") if plan.tls else ():
        if not path.is_file():
            raise InputError(f"{path} is missing: use the whole folder that `cluster init` wrote")


def serials_in(folder: Path) -> dict[str, int]:
    """The serial numbers of the certificates in the operator's copies of the nodes' folders."""
    found = {}
    for path in folder.glob("n[0-9]*/node.pem"):
        with contextlib.suppress(OSError, ValueError, InputError):
            found[NodeBundle.load(path.parent).name] = serial_of(path)
    return found


def drop_seeds(folder: Path) -> None:
    """Once the cluster has formed, no copy of a node's folder may form it again."""
    for path in (folder / UNFORMED, *folder.glob(f"n[0-9]*/{SEED}")):
        with contextlib.suppress(OSError):
            path.unlink()


def upgrade(folder: Path) -> None:
    """Once the nodes run this release, no earlier one may back their disks up with this folder.

    If the folder is in use or cannot be written, a later command does it.
    """
    with contextlib.suppress(InputError, OSError):
        if ClusterPlan.load(folder).format != FORMAT:
            with children.locked(folder, 0):
                msgspec.structs.replace(ClusterPlan.load(folder), format=FORMAT).save(folder)


def check_address(address: Address, tls: bool) -> None:
    """Refuse one that others cannot call, or not safely."""
    if not tls and not address.is_loopback:
        raise InputError(f"{address} is not a loopback address, so the cluster needs TLS")
    if address.is_wildcard:
        raise InputError(f"{address}: give the address at which other machines reach the node")


def _check_addresses(addresses: Sequence[Address], servers: int, tls: bool) -> None:
    ports = port_count(servers)
    for index, address in enumerate(addresses):
        check_address(address, tls)
        for other in addresses[:index]:
            if address.overlaps(other, servers):
                raise InputError(f"{other} and {address} overlap: each node uses {ports} ports")


def _write_node(folder: Path, plan: ClusterPlan, name: str, *, is_new: bool) -> None:
    """A node keeps its one certificate, since only those on record can be withdrawn."""
    home = folder / name
    home.mkdir(mode=0o700, exist_ok=True)
    if plan.tls and (is_new or not all((home / x).exists() for x in ("node.pem", "node.key"))):
        certificates.issue(folder, home, name, sorted({plan.nodes[name].host, "127.0.0.1"}))
        shutil.copy(folder / "ca.pem", home)
    whole = msgspec.structs.replace(plan, nodes=plan.known_nodes, replaced={})
    NodeBundle.of(name, whole).save(home)


def _publish(
    folder: Path, plan: ClusterPlan, worker_token: str, admin_lines: Sequence[bytes]
) -> None:
    admin_lines = admin_lines or [token_line(plan.admin_token)]
    publish(folder, plan.server_urls(), plan.servers_use_tls, worker_token, admin_lines)


def publish(
    folder: Path, urls: Sequence[str], tls: bool, worker_token: str, admin_lines: Sequence[bytes]
) -> None:
    """Write what workers and clients read."""
    workers = folder / WORKER_FOLDER
    workers.mkdir(mode=0o700, exist_ok=True)
    WorkerBundle(servers=tuple(urls), token=worker_token, tls=tls).save(workers)
    lines = [_export("SERVERS", ",".join(urls)), *admin_lines]
    if tls:
        shutil.copy(folder / "ca.pem", workers)
        lines.append(_export("CA", str(folder.resolve() / "ca.pem")))
    write_private(folder / CLIENT_FILE, b"".join(line + b"\n" for line in lines))


def token_line(token: str) -> bytes:
    return _export("TOKEN", token)


def _export(name: str, value: str) -> bytes:
    return f"export FABRICSEARCH_{name}={shlex.quote(value)}".encode()


def _tokens_in_use(folder: Path, plan: ClusterPlan) -> tuple[str, list[bytes]]:
    """The operator may have put others in place of the first, and have no other copy of them."""
    worker_token, lines = plan.worker_token, []
    with contextlib.suppress(InputError):
        worker_token = WorkerBundle.load(folder / WORKER_FOLDER).token
    with contextlib.suppress(FileNotFoundError):
        lines = (folder / CLIENT_FILE).read_bytes().splitlines()
    return worker_token, [line for line in lines if b"FABRICSEARCH_TOKEN" in line]
