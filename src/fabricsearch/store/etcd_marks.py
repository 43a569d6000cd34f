"""Wait until a majority of the nodes' marks cover an answer, before anyone is given it.

A node's mark says, in its memory, how far its log has come. A disk that goes back behind its mark
may not vote. So every later majority has a member that holds what a majority's marks have covered.
Marks are moved on demand and need no disk, so their cost does not grow with what is written.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Mapping
from typing import NamedTuple

import aiohttp
import msgspec
from yarl import URL

from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_failover import LONGEST_PAUSE_S, PAUSE_S, STARVED_S, Failover
from fabricsearch.store.etcd_member import EtcdConfig, socket_for
from fabricsearch.store.etcd_witnesses import Witnesses, drop

LATE_S = 0.04
"""After this, a further node is asked."""
ASK_AGAIN_S = 0.25
"""Only a packet that goes unconfirmed shows that a machine has lost its power."""
_CONNECT_S = 30.0
_CLOSE_SOON = aiohttp.ClientWSTimeout(ws_close=0.1)


class Point(NamedTuple):
    """How far a member has applied its log.

    Within a term all members apply one leader's log, so there a revision has one meaning.
    """

    term: int
    revision: int

    def covers(self, other: "Point") -> bool:
        return self.term == other.term and self.revision >= other.revision


class Marked(msgspec.Struct, frozen=True, array_like=True):
    """A node's answer: what its mark covers, and the voters as of then."""

    member: int
    point: Point
    voters: tuple[int, ...]


class Overtaken(Unavailable):
    """A later leader came first, whose log may lack what the answer rests on."""


def covered_by(marks: Mapping[int, Marked]) -> Point | None:
    """The furthest that a majority's marks cover, of the voters as they were then or later."""
    reached = []
    for mark in marks.values():
        points = [marks[voter].point for voter in mark.voters if voter in marks]
        if 2 * sum(point.covers(mark.point) for point in points) > len(mark.voters):
            reached.append(mark.point)
    return max(reached, default=None)


class _Link:
    """A connection to one node. It has one question open at a time."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        self.mark: Marked | None = None
        self.took_s = 0.0
        self._socket = socket
        self._now = asyncio.get_running_loop().time
        self._asked_at = self._open_since = 0.0

    def is_prompt(self) -> bool:
        return max(self.took_s, self._open_s()) < LATE_S

    async def ask(self, wanted: Point) -> None:
        is_due = not self._open_since or self._now() > self._asked_at + ASK_AGAIN_S
        if is_due and not (self.mark and self.mark.point >= wanted):
            self._asked_at = self._now()
            self._open_since = self._open_since or self._asked_at
            with contextlib.suppress(ConnectionError):
                await self._socket.send_bytes(msgspec.msgpack.encode(wanted))

    async def answers(self) -> AsyncIterator[Marked]:
        async for message in self._socket:
            if message.type == aiohttp.WSMsgType.BINARY:
                self.mark = msgspec.msgpack.decode(message.data, type=Marked)
                self.took_s, self._open_since = self._open_s(), 0
                yield self.mark

    def _open_s(self) -> float:
        return self._now() - self._open_since if self._open_since else 0


class Marks:
    """All servers ask the same majority of the voters' nodes, and more while some are late."""

    def __init__(self, config: EtcdConfig, failover: Failover, witnesses: Witnesses) -> None:
        self._config, self._failover, self._witnesses = config, failover, witnesses
        self._loop = asyncio.get_running_loop()
        self._wanted = self._covered = Point(0, 0)
        self._waiting: dict[asyncio.Future[None], Point] = {}
        self._links: dict[str, _Link] = {}
        self._linking: dict[str, asyncio.Task[None]] = {}
        connector = aiohttp.TCPConnector(
            ssl=config.tls.client_context() if config.tls else True, socket_factory=socket_for
        )
        self._session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())

    async def ask_for(self, point: Point) -> None:
        """Set the marks moving, while the caller has other things to wait for."""
        if self._covered.covers(point):
            return
        self._wanted = max(self._wanted, point) if self._waiting else point
        needed = len(self._linking) // 2 + 1
        for _, link in sorted(self._links.items()):
            if needed:
                needed -= link.is_prompt()
                await link.ask(self._wanted)

    async def wait_for(self, point: Point) -> None:
        """Raises Unavailable if they do not come to cover it."""
        began = self._loop.time()
        while not self._covered.covers(point):
            if any(mark.point.term > point.term for mark in self._marks().values()):
                raise Overtaken("the store's leader has changed: try again")
            if (waited_s := self._loop.time() - began) > self._limit_s():
                raise Unavailable("no majority of the nodes answered (too few noted an answer)")
            if waited_s > ASK_AGAIN_S:
                self._witnesses.list_soon()
            self._link_to({voter.endpoint for voter in await self._witnesses.others(0)})
            await self.ask_for(point)
            if not self._covered.covers(point):
                await self._until_news(point, min(LATE_S + waited_s, ASK_AGAIN_S))

    async def close(self) -> None:
        """Close every connection."""
        drop(self._linking.values())
        await asyncio.gather(*self._linking.values(), return_exceptions=True)
        await self._session.close()

    async def _until_news(self, point: Point, timeout_s: float) -> None:
        self._waiting[news := self._loop.create_future()] = point
        try:
            await asyncio.wait([news], timeout=timeout_s)
        finally:
            del self._waiting[news]

    def _limit_s(self) -> float:
        """Supervisors may be starved while their members are not."""
        slowest_s = max((link.took_s for link in self._links.values()), default=0)
        return max(self._failover.limit_s, min(4 * slowest_s, STARVED_S))

    def _marks(self) -> dict[int, Marked]:
        return {link.mark.member: link.mark for link in self._links.values() if link.mark}

    def _link_to(self, endpoints: set[str]) -> None:
        drop([self._linking.pop(endpoint) for endpoint in self._linking.keys() - endpoints])
        for endpoint in endpoints - self._linking.keys():
            self._linking[endpoint] = asyncio.create_task(self._keep_linked(endpoint))

    async def _keep_linked(self, endpoint: str) -> None:
        """A voter that has never run has no endpoint."""
        url, at, pause_s = URL(endpoint), self._config.marks, PAUSE_S
        while at and url.port:
            with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
                node = url.with_port(url.port + at.port_offset).with_path(at.path)
                async with asyncio.timeout(max(self._limit_s(), _CONNECT_S)):
                    socket = await self._session.ws_connect(node, timeout=_CLOSE_SOON)
                async with socket:
                    await self._listen(endpoint, _Link(socket))
            await asyncio.sleep(pause_s := min(2 * pause_s, LONGEST_PAUSE_S))

    async def _listen(self, endpoint: str, link: _Link) -> None:
        self._links[endpoint] = link
        try:
            await self.ask_for(self._wanted)
            async for mark in link.answers():
                self._take(mark)
                await self.ask_for(self._wanted)
        finally:
            del self._links[endpoint]

    def _take(self, mark: Marked) -> None:
        reached = covered_by(self._marks())
        if reached and not self._covered.covers(reached):
            self._covered = reached
        for news, point in self._waiting.items():
            if not news.done() and (self._covered.covers(point) or mark.point.term > point.term):
                news.set_result(None)
