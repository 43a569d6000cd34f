"""One node on its machine: its folders, its addresses and its servers' configuration."""

import contextlib
import socket
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.config import ServerConfig
from fabricsearch.service.node.host.bundle import DATA, SEED, ClusterPlan, NodeBundle
from fabricsearch.service.node.policy.address import Address, server_offsets
from fabricsearch.service.node.policy.eras import Numbering
from fabricsearch.service.system.files import sync
from fabricsearch.store.tls import Tls

_LAST_FORMAT_TO_GROW = 4
"""Releases up to 0.6.0 added nodes to any lone one."""


@dataclass(frozen=True, kw_only=True)
class Site:
    """A node's bundle, with what its command line added."""

    name: str
    plan: ClusterPlan
    folder: Path
    data: Path
    listen: Address

    @classmethod
    def load(cls, folder: Path, data: Path | None = None, listen: str | None = None) -> "Site":
        bundle = NodeBundle.load(folder)
        address = bundle.plan.nodes[bundle.name]
        default_host = address.host if address.is_loopback else "0.0.0.0"
        bound = (
            Address.parse(listen, address.port) if listen else Address(default_host, address.port)
        )
        if not bundle.plan.servers_use_tls and not bound.is_loopback:
            raise InputError(f"this cluster has no TLS, so it cannot listen on {bound.host}")
        bound = _resolved(bound)
        data = (data or folder / DATA).resolve()
        return cls(
            name=bundle.name, plan=bundle.plan, folder=folder.resolve(), data=data, listen=bound
        )

    @property
    def address(self) -> Address:
        """Where the others reach it."""
        return self.plan.nodes[self.name]

    @property
    def nearest(self) -> Address:
        """Where it reaches itself, by a host that its certificate names."""
        if self.listen.host in ("0.0.0.0", "::", "127.0.0.1"):
            return Address("127.0.0.1", self.listen.port)
        return self.address

    @property
    def seed(self) -> Path:
        return self.folder / SEED

    @property
    def tls(self) -> Tls | None:
        return self.plan.tls_files(self.folder)

    @property
    def servers(self) -> int:
        return self.plan.servers

    def sync_folder(self) -> None:
        """Put the folder on disk. Whatever copied it here may have left it only in memory.

        A failure stops no node: its seed may just have been deleted, or its parent be unreadable.
        """
        for path in *filter(Path.is_file, self.folder.iterdir()), self.folder, self.folder.parent:
            with contextlib.suppress(OSError):
                sync(path)

    def planned(self) -> list[str]:
        """The nodes in its own folder, and in the operator's if it runs from there."""
        newer = self._operator_s_plan()
        return [*self.plan.nodes | (newer.known_nodes if newer else {})]

    def may_have_grown(self) -> bool:
        """Whether nodes may have been added that no folder in reach names."""
        is_in_reach = self.address.is_loopback and self._operator_s_plan()
        return not is_in_reach and NodeBundle.load(self.folder).format <= _LAST_FORMAT_TO_GROW

    def _operator_s_plan(self) -> ClusterPlan | None:
        with contextlib.suppress(InputError):
            if (found := ClusterPlan.load(self.folder.parent)).cluster == self.plan.cluster:
                return found
        return None

    def server_configs(self, others: Iterable[Address], numbering: Numbering) -> list[ServerConfig]:
        plan = self.plan
        etcd = plan.etcd_config(self.folder, [self.nearest, *others])
        etcd = msgspec.structs.replace(
            etcd,
            follows_voters=True,
            folder=str(self.data),
            jumps=numbering.jumps,
            last_term=numbering.last_term,
        )
        return [
            ServerConfig(
                cluster=plan.cluster,
                name=f"{self.name}-{number}",
                node=self.name,
                site=(str(self.folder), str(self.listen)),
                listen_host=self.listen.host,
                listen_port=self.listen.port + offset,
                url=self.address.url(offset, plan.servers_use_tls),
                tls=self.tls if plan.servers_use_tls else None,
                etcd=etcd,
                first_tokens=plan.first_tokens,
                partitions=plan.partitions,
                until_key=numbering.until_key,
            )
            for number, offset in enumerate(server_offsets(plan.servers), 1)
        ]


def _resolved(listen: Address) -> Address:
    """etcd binds only to a numeric address. A name's IPv4 one is taken, if it has one."""
    try:
        found = socket.getaddrinfo(listen.host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot listen on {listen.host}: {error}") from error
    *_, place = min(found, key=lambda each: each[0] != socket.AF_INET)
    return Address(str(place[0]), listen.port)
