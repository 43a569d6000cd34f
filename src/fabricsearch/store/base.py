"""The contract of a store: ordered keys, one revision counter and guarded transactions."""

import math
from collections.abc import Sequence
from contextvars import ContextVar
from typing import NamedTuple, Protocol

MAX_OPERATIONS = 128
"""The most guards, the most writes (puts and deletes together) and the most spans in one call."""
MAX_COMMIT_BYTES = 1024 * 1024
"""Also the most that a read's keys may take."""
INSISTS = ContextVar("insists", default=False)
"""Set by a caller that repeats a call until it is answered. Refusing it would shed no load."""
PIGGYBACK_S = ContextVar("piggyback", default=0.0)
"""For how long a caller's reads may wait to share a call with another's."""


class Unavailable(Exception):
    """No answer from a majority in time. A commit that raises this may or may not have landed."""


class StoreFull(Unavailable):
    """There is no space. Reads go on, and so do commits that only delete.

    The outcome is unknown here too: etcd may apply the write that crosses its quota.
    """


class Overdue(Unavailable):
    """The call was taken, and not answered in time. Sending it again may fare no better.

    etcd gives up waiting for any commit after 6.6 s, so only a read can show that a slower landed.
    """


class WentBack(Unavailable):
    """An answer is older than one that came before it was asked for, so it must not be used."""

    def __init__(self, seen: int, answered: int) -> None:
        super().__init__(seen, answered)

    def __str__(self) -> str:
        return "the store went back from revision {} to {}".format(*self.args)


class Span(NamedTuple):
    """Keys from `start` up to but not including `end`, or just `start` if `end` is empty."""

    start: bytes
    end: bytes = b""
    limit: int = 0
    """The most entries to return, in key order. 0 is no limit."""

    def size_bytes(self) -> int:
        return len(self.start) + len(self.end)


def prefix(start: bytes, limit: int = 0) -> Span:
    """Every key that begins with `start`, whose last byte is not 0xff."""
    return Span(start, start[:-1] + bytes([start[-1] + 1]), limit)


def places_for(spans: Sequence[Span]) -> int:
    """How many of a call's `MAX_OPERATIONS` they take. Long keys take several."""
    size_bytes = sum(map(Span.size_bytes, spans))
    return max(len(spans), math.ceil(MAX_OPERATIONS * size_bytes / MAX_COMMIT_BYTES))


def check_spans(spans: Sequence[Span]) -> None:
    """Raise ValueError for a read that etcd would refuse."""
    if places_for(spans) > MAX_OPERATIONS:
        raise ValueError(
            f"a read holds at most {MAX_OPERATIONS} spans, of {MAX_COMMIT_BYTES} bytes"
        )


class Entry(NamedTuple):
    """A key, its value and the revision of the commit that last wrote it."""

    key: bytes
    value: bytes
    revision: int


class Snapshot(NamedTuple):
    """The entries of each span asked for, all as of one revision."""

    revision: int
    spans: list[list[Entry]]


class Guard(NamedTuple):
    """Holds if `key` has exactly `value`, or, for None, does not exist."""

    key: bytes
    value: bytes | None
    end: bytes = b""
    """With None, no later key before this one may exist either."""


class Transaction(NamedTuple):
    """Writes that land together if every guard holds. No key is written or deleted twice."""

    guards: Sequence[Guard] = ()
    puts: Sequence[tuple[bytes, bytes]] = ()
    deletes: Sequence[Span] = ()
    is_advisory: bool = False
    """Whether nothing rests on its having landed. Reads may then lack it for a moment.

    Its success rests on one member's word, so it does not show that any other call would succeed.
    """

    def size_bytes(self) -> int:
        guarded = sum(len(guard.key) + len(guard.value or guard.end) for guard in self.guards)
        return guarded + sum(len(key) + len(value) for key, value in self.puts)

    def check(self) -> None:
        """Raise ValueError for what etcd would refuse, so that both stores behave alike."""
        keys = [key for key, _ in self.puts]
        if max(len(self.guards), len(keys) + len(self.deletes)) > MAX_OPERATIONS:
            raise ValueError(f"a transaction holds at most {MAX_OPERATIONS} guards and writes")
        if self.size_bytes() + sum(map(Span.size_bytes, self.deletes)) > MAX_COMMIT_BYTES:
            raise ValueError(f"a transaction holds at most {MAX_COMMIT_BYTES} bytes")
        if len(set(keys)) < len(keys) or any(
            key == start or start <= key < end for start, end, _ in self.deletes for key in keys
        ):
            raise ValueError("a transaction writes each key at most once")


class Usage(NamedTuple):
    """How full the store is."""

    used_bytes: int
    quota_bytes: int
    disk_free_bytes: int


class Store(Protocol):
    """A linearizable key-value store. A call waits a few seconds, or more while all are slow."""

    async def read(self, *spans: Span) -> Snapshot:
        """Read at one revision, which includes every commit that returned before this call."""

    async def commit(self, transaction: Transaction) -> int | None:
        """Its revision once it is durable on a majority, or None if a guard did not hold.

        The transaction is sent once. After `Unavailable` it may still land at any later time.
        One that changes nothing takes no new revision, and returns the latest.
        """

    async def usage(self) -> Usage:
        """How full the store is."""

    async def close(self) -> None:
        """Let go of connections and files."""
