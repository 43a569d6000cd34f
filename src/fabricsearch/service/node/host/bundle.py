"""The folders that `cluster init` writes: the operator's, one for each node, and the workers'."""

import contextlib
import hashlib
from collections.abc import Iterable
from pathlib import Path
from typing import ClassVar, Final, Literal, Self

import google_crc32c
import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.config import WorkerConfig
from fabricsearch.service.common.credentials import FirstTokens
from fabricsearch.service.node.policy.address import (
    ETCD,
    SUPERVISOR,
    Address,
    Member,
    server_offsets,
)
from fabricsearch.service.system.files import pretty_json, write_private
from fabricsearch.store.etcd_member import EtcdConfig, MarksAt
from fabricsearch.store.jumps import Jump
from fabricsearch.store.tls import Tls

DATA = "data"
MEMBERS = "members.json"
"""In the folder from which a node has served."""
SEED = "seed"
"""In a first node's folder until its first start: empty, or the snapshot to restore."""
FORMAT: Final = 7
"""Each release raises this for folders and backups, since no earlier one can serve them."""


class _Newer(InputError):
    """A later release wrote the file."""


class _File(msgspec.Struct, frozen=True, kw_only=True):
    """The one JSON file that says what its folder is."""

    FILE: ClassVar[str]
    IS_SEALED: ClassVar[bool] = True
    """Whether it is written with a checksum. 0.4.0 wrote none, and ignores it."""
    format: Literal[1, 2, 3, 4, 5, 6, 7] = 1
    """2 was for a plan with jumps, and 3 to 5 for the folders of 0.5.0 to 0.7.0."""

    @classmethod
    def load(cls, folder: Path) -> Self:
        path = folder / cls.FILE
        try:
            fields = msgspec.json.decode(data := path.read_bytes(), type=dict)
            checksum = fields.pop("checksum", None)
            if checksum == _checksum(fields) and fields.get("format", 1) > FORMAT:
                raise _Newer(
                    f"a later release of fabricsearch has written {path}: install that one. To go "
                    "back, restore a backup from before the upgrade"
                )
            found = msgspec.json.decode(data, type=cls)
        except OSError as error:
            raise InputError(
                f"{path}: {error.strerror}. Name a folder that `cluster init` or `cluster up` wrote"
            ) from error
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"{path}: {error}") from error
        if checksum not in (None, _checksum(fields)):
            raise InputError(
                f"{path} does not match its checksum {checksum}: put a sound copy in its place. "
                "If you changed it on purpose, delete its field `checksum`"
            )
        return found

    def save(self, folder: Path) -> None:
        fields = msgspec.to_builtins(self)
        seal = {"checksum": _checksum(fields)} if self.IS_SEALED else {}
        write_private(folder / self.FILE, pretty_json(seal | fields))


class ClusterPlan(_File, frozen=True, kw_only=True):
    """A cluster as its operator has laid it out."""

    FILE = "plan.json"
    cluster: str
    etcd_cluster_id: int
    tls: bool
    local: bool
    """Whether `cluster up` runs it."""
    nodes: dict[str, Address]
    names_used: int
    servers: int
    """Server processes on each node."""
    partitions: int
    quota_mib: int
    admin_token: str
    worker_token: str
    """Both are empty in a node's plan, which has `token_hashes` instead."""
    token_hashes: FirstTokens | None = None
    given_tokens: tuple[str, ...] | None = None
    """The nodes whose folders were written with the tokens, up to 0.5.0. None stands for all."""
    jumps: tuple[Jump, ...] = ()
    """One for each restore that led to this cluster."""
    seed_sha256: str = ""
    """Of what the first nodes start from. A plan of 0.4.0 has none."""
    replaced: dict[str, Address] = {}
    """No longer among `nodes`, but still members when the plan was last changed."""

    @property
    def is_restored(self) -> bool:
        """Then even its first era is put on record, since its seeds may be used twice."""
        return bool(self.jumps and self.seed_sha256)

    @property
    def known_nodes(self) -> dict[str, Address]:
        return self.nodes | self.replaced

    @property
    def first_tokens(self) -> FirstTokens:
        return self.token_hashes or FirstTokens.of(self.admin_token, self.worker_token)

    @property
    def nodes_given_tokens(self) -> tuple[str, ...]:
        return tuple(self.known_nodes) if self.given_tokens is None else self.given_tokens

    def is_seed(self, seed: Path) -> bool:
        """Any other would give its node another store than the others'."""
        if self.seed_sha256:
            return self.seed_sha256 == sha256_of(seed)
        return not self.jumps or seed.stat().st_size > 0

    @property
    def quota_bytes(self) -> int:
        return self.quota_mib * 2**20

    @property
    def servers_use_tls(self) -> bool:
        """Whether servers use TLS. Those of `cluster up` listen on loopback, and do without."""
        return self.tls and not self.local

    def server_urls(self) -> list[str]:
        """Each node's first server, then each node's second, and so on.

        Replaced nodes follow if there are several, since those can be a majority by themselves.
        """
        groups = [self.nodes, self.replaced if len(self.replaced) > 1 else {}]
        return [
            node.url(offset, self.servers_use_tls)
            for group in groups
            for offset in server_offsets(self.servers)
            for node in group.values()
        ]

    def etcd_config(self, folder: Path, nodes: Iterable[Address] = ()) -> EtcdConfig:
        """How to reach `nodes`, or else all of them, with the certificates in `folder`."""
        return EtcdConfig(
            endpoints=tuple(node.url(ETCD, self.tls) for node in nodes or self.nodes.values()),
            cluster_id=self.etcd_cluster_id,
            quota_bytes=self.quota_bytes,
            folder=str(folder),
            tls=self.tls_files(folder),
            marks=self.marks,
            jumps=self.jumps,
        )

    @property
    def marks(self) -> MarksAt:
        return MarksAt(SUPERVISOR - ETCD, f"/{self.cluster}/marks")

    def tls_files(self, folder: Path) -> Tls | None:
        """The certificates in the operator's folder or a node's."""
        names = ("ca.pem", "node.pem", "node.key")
        return Tls(*(str(folder.resolve() / name) for name in names)) if self.tls else None


class NodeBundle(_File, frozen=True, kw_only=True):
    """All that one node needs, with the plan as it was when the node was added."""

    FILE = "node.json"
    name: str
    plan: ClusterPlan

    @classmethod
    def of(cls, name: str, plan: ClusterPlan) -> Self:
        """A node's bundle, from the cluster's plan.

        It has only the tokens' hashes, so that a stolen or discarded disk gives none away.
        """
        hashes = plan.first_tokens
        plan = msgspec.structs.replace(plan, admin_token="", worker_token="", token_hashes=hashes)
        return cls(format=FORMAT, name=name, plan=plan)

    @classmethod
    def upgrade(cls, folder: Path) -> None:
        """Rewrite an older release's file in today's format. A full disk puts that off."""
        with contextlib.suppress(OSError):
            stored = cls.load(folder)
            is_sealed = "checksum" in msgspec.json.decode((folder / cls.FILE).read_bytes())
            if (current := cls.of(stored.name, stored.plan)) != stored or not is_sealed:
                current.save(folder)


class DataFormat(_File, frozen=True, kw_only=True):
    """In a node's data folder, which may meet an older copy of any other folder."""

    FILE = "format.json"

    @classmethod
    def check(cls, data: Path) -> int | None:
        """Refuse a later release's data. Returns the format, unless its file is lost or damaged."""
        try:
            return cls.load(data).format
        except _Newer:
            raise
        except InputError:
            return None

    @classmethod
    def upgrade(cls, data: Path) -> None:
        """Before this release writes there. A full disk puts that off."""
        if cls.check(data) != FORMAT:
            with contextlib.suppress(OSError):
                cls(format=FORMAT).save(data)


class WorkerBundle(_File, frozen=True, kw_only=True):
    """All that a worker machine needs. It holds no key, so it cannot open etcd."""

    FILE = "worker.json"
    IS_SEALED = False  # Operators put other tokens in it.
    servers: tuple[str, ...]
    token: str
    tls: bool

    def config(self, folder: Path, evaluators: int) -> WorkerConfig:
        ca = str(folder.resolve() / "ca.pem") if self.tls else None
        return WorkerConfig(servers=self.servers, token=self.token, ca=ca, evaluators=evaluators)


def _checksum(fields: object) -> int:
    return int(google_crc32c.value(msgspec.json.encode(fields, order="sorted")))


def sha256_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def founders(cluster: str, nodes: dict[str, Address], tls: bool) -> tuple[Member, ...]:
    """The members that a new cluster of these nodes begins with."""
    return tuple(Member.of(name, cluster, address, tls) for name, address in nodes.items())
