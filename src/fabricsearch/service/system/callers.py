"""Who holds a server's connections, and who gives way when it can open no more files."""

import asyncio
import resource
import socket
import time
from collections import Counter, OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

MOST_STRANGERS = 4096
"""Connections that have shown no valid token."""
GRACE_S = 1.0
"""What a stranger is given before it may have to give way."""
STRANGERS_A_TURN = 16
"""Of the event loop: how many of their requests may begin in one."""
_SHARE_OF_FILES = 0.75
_COUNT_S = 0.25


@dataclass
class Caller:
    """One connection."""

    socket: socket.socket
    since_s: float
    hang_up: Callable[[], object]
    owner: str | None = None

    @property
    def is_open(self) -> bool:
        return self.socket.fileno() >= 0


def most_callers() -> int:
    """The other files are for the store, child processes and other servers."""
    return int(_SHARE_OF_FILES * resource.getrlimit(resource.RLIMIT_NOFILE)[0])


class Callers:
    """Each by its descriptor, oldest first. The closed are forgotten when room is short."""

    def __init__(self) -> None:
        self._strangers = OrderedDict[int, Caller]()
        self._known: dict[int, Caller] = {}
        self._spare: list[Caller] = []
        self._counted_at_s = 0.0
        self._turns = asyncio.Semaphore(STRANGERS_A_TURN)

    def add(self, caller: Caller) -> None:
        descriptor = caller.socket.fileno()
        self._known.pop(descriptor, None)
        self._strangers[descriptor] = caller
        self._strangers.move_to_end(descriptor)

    def vouch_for(self, transport: asyncio.BaseTransport, owner: str | None) -> None:
        """Count it as this owner's. If it has none, it never gives way."""
        descriptor = _descriptor_of(transport)
        if caller := self._strangers.pop(descriptor, None):
            caller.owner = owner
            self._known[descriptor] = caller

    async def wait_for_a_turn(self, transport: asyncio.BaseTransport | None) -> None:
        """Before each request. A connection that has shown a valid token need not wait."""
        if _descriptor_of(transport) not in self._known:
            async with self._turns:
                await asyncio.sleep(0)

    def make_room(self) -> bool:
        """For one more. The oldest stranger goes, or else one of an owner that has over half."""
        if self._has_room():
            return True
        if time.monotonic() > self._counted_at_s + _COUNT_S:
            self._count()
            if self._has_room():
                return True
        oldest = next(iter(self._strangers.values()), None)
        if oldest and (not oldest.is_open or time.monotonic() > oldest.since_s + GRACE_S):
            leaving = self._strangers.popitem(last=False)[1]
        elif self._spare and len(self._strangers) < MOST_STRANGERS:
            leaving = self._spare.pop()
            self._known.pop(leaving.socket.fileno(), None)
        else:
            return False
        if leaving.is_open:
            leaving.hang_up()
        return True

    def _has_room(self) -> bool:
        strangers = len(self._strangers)
        return strangers < MOST_STRANGERS and strangers + len(self._known) < most_callers()

    def _count(self) -> None:
        self._counted_at_s = time.monotonic()
        self._strangers = OrderedDict(each for each in self._strangers.items() if each[1].is_open)
        self._known = {number: caller for number, caller in self._known.items() if caller.is_open}
        owners = Counter(each.owner for each in self._known.values() if each.owner is not None)
        self._spare = []
        for owner, count in owners.most_common(1):
            theirs = [caller for caller in self._known.values() if caller.owner == owner]
            self._spare = theirs[: max(0, count - most_callers() // 2)][::-1]


def _descriptor_of(transport: asyncio.BaseTransport | None) -> int:
    """-1 once it is closed."""
    connection = transport and not transport.is_closing() and transport.get_extra_info("socket")
    return connection.fileno() if connection else -1
