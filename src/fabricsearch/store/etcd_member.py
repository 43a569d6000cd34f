"""How an etcd member is reached and what its refusals mean, whichever protocol is spoken."""

import re
import socket
import sys
from collections.abc import Iterable
from typing import Any

import msgspec

from fabricsearch.store.base import Overdue, StoreFull, Unavailable
from fabricsearch.store.jumps import Jump
from fabricsearch.store.tls import Tls

UNREACHED_MS = 1500
"""How long a machine may leave a packet unconfirmed. Its kernel confirms, however busy it is."""
NEEDS_LEADER = "hasleader"
"""This header makes a member that has no leader refuse at once, before it proposes anything."""
_REFUSED_UNTRIED = ("no leader", "not supported for learner", "too many requests")


class MarksAt(msgspec.Struct, frozen=True):
    """Where a member's node tells of its mark, given the member's client URL."""

    port_offset: int
    path: str


class EtcdConfig(msgspec.Struct, frozen=True, kw_only=True):
    """How to reach one etcd cluster."""

    endpoints: tuple[str, ...]
    """Client URLs, nearest first."""
    follows_voters: bool = False
    """Whether the voters that they list may be used too, as nodes are replaced."""
    cluster_id: int
    quota_bytes: int
    folder: str
    """A folder on the disk that the nearest member writes to."""
    tls: Tls | None = None
    marks: MarksAt | None = None
    """None for members that no supervisor keeps."""
    jumps: tuple[Jump, ...] = ()
    last_term: int = 0
    """If set, the last Raft term for which those are all the jumps. A later one ends all calls."""


class NotSent(Unavailable):
    """The member certainly did nothing, so the request may go to another."""


class Outlived(Unavailable):
    """A read in pages took so long that its revision is gone. The member is not at fault."""


class NotReached(Unavailable):
    """The member does not have the revision that was named."""


def socket_for(address: tuple[Any, ...]) -> socket.socket:
    """For one of `getaddrinfo`'s answers. It fails soon if the other machine is cut off."""
    made = socket.socket(*address[:3])
    if sys.platform == "linux":
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNREACHED_MS)
    return made


def refusal(message: str) -> Unavailable:
    """The error for what a member said."""
    if "database space exceeded" in message:
        return StoreFull("the store is full: delete or archive campaigns, or free disk space")
    if "revision has been compacted" in message:
        return Outlived("a long read was overtaken by the store's compaction: try again")
    if "is a future revision" in message:
        return NotReached(message)
    if message.endswith("request timed out"):
        return Overdue(message)
    if any(reason in message for reason in _REFUSED_UNTRIED):
        return NotSent(message)
    return Unavailable(message)


def out_of_space(errors: Iterable[str]) -> list[int]:
    """The members whose no-space alarm stands, by a status's errors. Any refuses all writes."""
    return list(map(int, re.findall(r"memberID:(\d+) +alarm:NOSPACE", " ".join(errors))))
