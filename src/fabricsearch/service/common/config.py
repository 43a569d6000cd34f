"""What a server process and a worker agent are told when they start."""

import sys
from typing import TypeVar

import msgspec

from fabricsearch.service.common.credentials import FirstTokens
from fabricsearch.store.etcd_member import EtcdConfig
from fabricsearch.store.tls import Tls

Config = TypeVar("Config")


class ServerConfig(msgspec.Struct, frozen=True, kw_only=True):
    """One server process. Its node tells it this only after catching up with the cluster."""

    cluster: str
    """The cluster's identity. A restore from backup has a new one."""
    name: str
    """Unique in the cluster, and the same after a restart."""
    node: str
    site: tuple[str, str] = "", ""
    """Its node's folder, and where that listens."""
    listen_host: str
    listen_port: int
    url: str
    """Where clients, workers and other servers reach it."""
    tls: Tls | None
    etcd: EtcdConfig
    first_tokens: FirstTokens
    partitions: int
    until_key: bytes = b""
    """The key of a jump that a full store has yet to take. It ends this server's answers."""


class EmbeddedConfig(msgspec.Struct, frozen=True, kw_only=True):
    """The one server of a `run`."""

    store: str
    """Path of the SQLite file."""
    listener: int
    """The descriptor of an inherited socket that listens at `url`."""
    url: str
    first_tokens: FirstTokens


class StoredSettings(msgspec.Struct, frozen=True, kw_only=True):
    """What a database tells every server that uses it."""

    cluster: str
    partitions: int
    quota_bytes: int
    first_tokens: FirstTokens


class WorkerConfig(msgspec.Struct, frozen=True, kw_only=True):
    """One worker agent. It learns the cluster's identity from the servers."""

    servers: tuple[str, ...]
    token: str
    ca: str | None
    """Path of the only certificate authority to trust, if the servers use TLS."""
    evaluators: int
    idle_exit_s: float | None = None
    """It leaves once it has had no work for so long."""


def from_stdin(kind: type[Config]) -> Config:
    """A child process's configuration. It arrives on a pipe, since a worker's holds its token."""
    return msgspec.json.decode(sys.stdin.buffer.read(), type=kind)
