"""Where a node listens, and how etcd's members are named."""

import hashlib
import ipaddress
import re
from collections.abc import Iterable
from urllib.parse import urlsplit

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.hosts import is_loopback

DEFAULT_PORT = 7400
MAX_SERVERS = 16
ETCD, PEER, SUPERVISOR = 1, 2, 3
"""Offsets from a node's port. Its first server has the port itself, and the others follow these."""


class Address(msgspec.Struct, frozen=True):
    """A host, and the first of the node's consecutive ports."""

    host: str
    port: int

    @classmethod
    def parse(cls, text: str, default_port: int = DEFAULT_PORT) -> "Address":
        """Read HOST or HOST:PORT, with an IPv6 address in brackets."""
        found = re.fullmatch(r"(?:([a-z0-9.-]+)|\[([0-9a-f:]+)\])(?::([0-9]{1,5}))?", text.lower())
        if not (found and _can_exist(found[1] or found[2], is_ipv6=bool(found[2]))):
            raise InputError(f"{text!r} is not an address: write HOST or HOST:PORT")
        address = cls(found[1] or found[2], int(found[3] or default_port))
        if not 0 < address.port < 2**16 - port_count(MAX_SERVERS):
            raise InputError(f"{text!r}: choose a port from 1 to 65000")
        return address

    def __str__(self) -> str:
        return self.authority(0)

    @property
    def is_loopback(self) -> bool:
        return is_loopback(self.host)

    @property
    def is_wildcard(self) -> bool:
        """Whether it stands for all of a machine's addresses."""
        try:
            return ipaddress.ip_address(self.host).is_unspecified
        except ValueError:
            return False

    def overlaps(self, other: "Address", servers: int) -> bool:
        """Whether two nodes would want the same port."""
        return self.host == other.host and abs(self.port - other.port) < port_count(servers)

    def authority(self, offset: int) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{host}:{self.port + offset}"

    def url(self, offset: int, tls: bool) -> str:
        return f"{'https' if tls else 'http'}://{self.authority(offset)}"


def _can_exist(host: str, *, is_ipv6: bool) -> bool:
    try:
        if is_ipv6:
            ipaddress.IPv6Address(host)
        elif host.replace(".", "").isdecimal():
            ipaddress.IPv4Address(host)
        else:
            host.encode("idna")
            if "xn--" in host:
                _decode(host)
    except ValueError:
        return False
    return not host.startswith("-")


def _decode(name: str) -> tuple[str, str | None]:
    """Parse a host's name as clients and nodes will, which differ in what they refuse."""
    import httpx
    import yarl

    return httpx.URL(f"//{name}").host, yarl.URL(f"//{name}").host


def server_offsets(servers: int) -> list[int]:
    """The port offset of each of a node's servers."""
    return [0, *range(SUPERVISOR + 1, port_count(servers))]


def port_count(servers: int) -> int:
    """How many consecutive ports a node uses."""
    return SUPERVISOR + servers


class Member(msgspec.Struct, frozen=True):
    """A node in etcd, from joining to removal.

    Its peer URL carries its name, and a word that makes each joining of that name a new member.
    """

    peer_url: str
    id: int = 0
    learner: bool = False

    @classmethod
    def of(cls, name: str, life: str, address: Address, tls: bool) -> "Member":
        return cls(address.url(PEER, tls).replace("://", f"://{name}.{life}@"))

    @property
    def name(self) -> str:
        return str(urlsplit(self.peer_url).username).partition(".")[0]

    @property
    def address(self) -> Address:
        parts = urlsplit(self.peer_url)
        return Address(str(parts.hostname), (parts.port or 0) - PEER)


def etcd_cluster_id(founders: Iterable[Member], token: str) -> int:
    """The ID that etcd derives for a new cluster, and then puts on every answer."""
    ids = sorted(hashlib.sha1((each.peer_url + token).encode()).digest()[:8] for each in founders)
    return int.from_bytes(hashlib.sha1(b"".join(ids)).digest()[:8])
