"""A server's WebSockets to the voters' supervisors, which tell it of their marks."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import NamedTuple

import aiohttp
import msgspec
from yarl import URL

from fabricsearch.store.etcd_failover import LONGEST_PAUSE_S, PAUSE_S, STARVED_S
from fabricsearch.store.etcd_member import MarksAt, socket_for
from fabricsearch.store.tasks import drop
from fabricsearch.store.tls import Tls

LATE_S = 0.04
"""After this, a further node is asked."""
ASK_AGAIN_S = 0.25
"""Only a packet that goes unconfirmed shows that a machine has lost its power."""
DETOUR_S = 1.0
"""After so long with no link to a node, and none to a majority, another node is asked to relay."""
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


Question = Point | int
"""A point is answered once the mark has reached it. A poll, by its number, is answered at once."""


class Marked(msgspec.Struct, frozen=True, array_like=True):
    """A node's answer: what its mark covers, and the voters as of then.

    One with no voters is only a sign of life.
    """

    member: int
    point: Point
    voters: tuple[int, ...]
    leader: int = 0
    node: str = ""
    poll: int = 0


class Dialler:
    """Opens WebSockets to supervisors. Make it inside a running event loop."""

    def __init__(self, at: MarksAt, tls: Tls | None) -> None:
        self._at = at
        connector = aiohttp.TCPConnector(
            ssl=tls.client_context() if tls else True, socket_factory=socket_for, limit=0
        )
        self._session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())

    async def connect(
        self, endpoint: str, relay: str = "", timeout_s: float = _CONNECT_S
    ) -> aiohttp.ClientWebSocketResponse:
        """To the node of the member at `endpoint`, perhaps through that of the one at `relay`."""
        url = URL(relay or endpoint)
        url = url.with_port((url.port or 0) + self._at.port_offset).with_path(self._at.path)
        async with asyncio.timeout(timeout_s):
            query = {"to": endpoint} if relay else {}
            return await self._session.ws_connect(url, params=query, timeout=_CLOSE_SOON)

    async def aclose(self) -> None:
        await self._session.close()


class Link:
    """A connection to one node. It has one point and one poll open at a time."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse, is_direct: bool) -> None:
        self.is_direct = is_direct
        self.mark: Marked | None = None
        self.polled = Marked(0, Point(0, 0), ())
        """The answer to the last poll."""
        self.took_s = self.poll_took_s = 0.0
        self.poll_open_since = 0.0
        self._socket = socket
        self._now = asyncio.get_running_loop().time
        self._asked_at = self._polled_at = self._open_since = 0.0

    def is_prompt(self) -> bool:
        """Whether its mark soon reaches a point, which on a slow disk takes a sync."""
        return max(self.took_s, self._age_s(self._open_since)) < LATE_S

    def is_near(self) -> bool:
        """Whether it soon answers a poll."""
        return max(self.poll_took_s, self._age_s(self.poll_open_since)) < LATE_S

    async def ask(self, wanted: Point) -> None:
        is_due = not self._open_since or self._now() > self._asked_at + ASK_AGAIN_S
        if is_due and not (self.mark and self.mark.point >= wanted):
            self._asked_at = self._now()
            self._open_since = self._open_since or self._asked_at
            await self._send(wanted)

    async def poll(self, number: int) -> None:
        is_due = not self.poll_open_since or self._now() > self._polled_at + ASK_AGAIN_S
        if is_due and self.polled.poll < number and self._age_s(self.poll_open_since) < STARVED_S:
            self._polled_at = self._now()
            self.poll_open_since = self.poll_open_since or self._polled_at
            await self._send(number)

    async def answers(self) -> AsyncIterator[Marked]:
        async for message in self._socket:
            if message.type == aiohttp.WSMsgType.BINARY:
                answer = msgspec.msgpack.decode(message.data, type=Marked)
                if answer.poll:
                    self.polled = answer
                    self.poll_took_s, self.poll_open_since = self._age_s(self.poll_open_since), 0
                else:
                    self.took_s, self._open_since = self._age_s(self._open_since), 0
                self.mark = answer if answer.voters else self.mark
                yield answer

    async def _send(self, question: Question) -> None:
        with contextlib.suppress(ConnectionError):
            await self._socket.send_bytes(msgspec.msgpack.encode(question))

    def _age_s(self, since: float) -> float:
        return self._now() - since if since else 0


class Links:
    """Keeps a link open to each voter's node. `heard` is awaited as one opens, and at each answer.

    Raft needs only a link to the leader, so a server that reaches no majority has others relayed.
    """

    def __init__(
        self,
        dialler: Dialler,
        heard: Callable[[Link], Awaitable[None]],
        limit_s: Callable[[], float],
    ) -> None:
        self.open: dict[str, Link] = {}
        """By their members' endpoints, in order."""
        self._dialler, self._heard, self._limit_s = dialler, heard, limit_s
        self._linking: dict[str, asyncio.Task[None]] = {}
        self._hung_up: dict[str, str] = {}

    @property
    def majority(self) -> int:
        return len(self._linking) // 2 + 1

    def link_to(self, endpoints: set[str]) -> None:
        drop([self._linking.pop(endpoint) for endpoint in self._linking.keys() - endpoints])
        for endpoint in endpoints - self._linking.keys():
            self._linking[endpoint] = asyncio.create_task(self._keep_linked(endpoint))

    def silent_since(self) -> dict[str, float]:
        """By name, the nodes that have yet to answer a poll. Those that hung up have -inf."""
        polled = {link.polled.node: link.poll_open_since for link in self.open.values()}
        hung_up = dict.fromkeys(self._hung_up.values(), -math.inf)
        return {node: since for node, since in (hung_up | polled).items() if since}

    async def close(self) -> None:
        drop(self._linking.values())
        await asyncio.gather(*self._linking.values(), return_exceptions=True)
        await self._dialler.aclose()

    async def _keep_linked(self, endpoint: str) -> None:
        """A voter that has never run has no endpoint."""
        while endpoint:
            async with asyncio.TaskGroup() as group:
                detour = group.create_task(self._keep_relayed(endpoint))
                pause_s = PAUSE_S
                while (socket := await self._connect(endpoint)) is None:
                    await asyncio.sleep(pause_s := min(2 * pause_s, LONGEST_PAUSE_S))
                detour.cancel()
            await self._listen(endpoint, socket, is_direct=True)
            await asyncio.sleep(LONGEST_PAUSE_S)

    async def _keep_relayed(self, endpoint: str) -> None:
        for turn in itertools.count():
            await asyncio.sleep(DETOUR_S)
            direct = [at for at, link in self.open.items() if link.is_direct]
            if 0 < len(direct) < self.majority:
                socket = await self._connect(endpoint, direct[turn % len(direct)])
                if socket is not None:
                    await self._listen(endpoint, socket, is_direct=False)

    async def _connect(
        self, endpoint: str, relay: str = ""
    ) -> aiohttp.ClientWebSocketResponse | None:
        with contextlib.suppress(aiohttp.ClientError, OSError):
            return await self._dialler.connect(endpoint, relay, max(self._limit_s(), _CONNECT_S))
        return None

    async def _listen(
        self, endpoint: str, socket: aiohttp.ClientWebSocketResponse, *, is_direct: bool
    ) -> None:
        link = Link(socket, is_direct)
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            async with socket:
                self.open = dict(sorted((self.open | {endpoint: link}).items()))
                try:
                    await self._heard(link)
                    async for _ in link.answers():
                        await self._heard(link)
                finally:
                    self.open = {at: each for at, each in self.open.items() if each is not link}
                    self._hung_up[endpoint] = link.polled.node or self._hung_up.get(endpoint, "")
