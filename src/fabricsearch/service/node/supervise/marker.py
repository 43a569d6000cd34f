"""Keep a running member's mark, and tell the servers that wait for it how far it has come."""

import asyncio
import contextlib
import math
import subprocess
import time
from collections.abc import Callable

import msgspec
from aiohttp import ClientError, ClientWebSocketResponse, WSMsgType, web
from msgspec.structs import replace

from fabricsearch.service.common.timing import wait
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import ASK_S
from fabricsearch.service.node.policy.address import ETCD
from fabricsearch.service.node.policy.report import LogEnd
from fabricsearch.service.node.storage.proof import Proof
from fabricsearch.store.etcd_links import Dialler, Marked, Point, Question
from fabricsearch.store.etcd_progress import OwnMember

MARK_S = 0.1
"""The longest between two moves of the mark, and between two looks at its files and the voters."""
REST_S = 0.01
"""The least between two moves. All who ask meanwhile share the next."""

_QUESTION = msgspec.msgpack.Decoder(Question)

Process = subprocess.Popen[bytes]
_Socket = web.WebSocketResponse | ClientWebSocketResponse


class Marker:
    """`running` gives the member's process, if it has one."""

    def __init__(self, site: Site, proof: Proof, running: Callable[[], Process | None]) -> None:
        self._proof, self._running = proof, running
        endpoint = site.nearest.url(ETCD, site.plan.tls)
        self._own = OwnMember(endpoint, site.plan.etcd_cluster_id, site.tls)
        self._dialler = Dialler(site.plan.marks, site.tls)
        self._marked = self._sign_of_life = Marked(0, Point(0, 0), (), node=site.name)
        self._wanted: dict[web.WebSocketResponse, Point] = {}
        self._is_asked = asyncio.Event()
        self._voters: dict[int, list[str]] = {}
        self._listing: asyncio.Task[None] | None = None
        self._asked_at = self._listed_at = -math.inf
        self._asking_since = math.inf
        self.has_leader = False
        self.is_touched = False
        """Whether the stamp was changed under the member."""

    async def serve(self, request: web.Request) -> web.WebSocketResponse:
        """A server polls the mark, or names a point and is answered once the mark is there."""
        if "to" in request.query:
            return await self._relay(request, request.query["to"])
        await (socket := web.WebSocketResponse()).prepare(request)
        try:
            async for message in socket:
                if message.type == WSMsgType.BINARY:
                    await self._take(socket, _QUESTION.decode(message.data))
        finally:
            self._wanted.pop(socket, None)
        return socket

    async def run(self) -> None:
        closing = contextlib.aclosing
        async with closing(self._own), closing(self._dialler), asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_moving())
            while True:
                await asyncio.sleep(MARK_S)
                if self._member():
                    with contextlib.suppress(OSError):
                        self._look_at_files()

    async def _take(self, socket: web.WebSocketResponse, question: Question) -> None:
        if isinstance(question, int):
            vouches = await self._knows_voters(MARK_S) and self._marked.voters == (*self._voters,)
            answer = replace(self._marked if vouches else self._sign_of_life, poll=question)
            await _send(socket, msgspec.msgpack.encode(answer))
            return
        self._wanted[socket] = question
        await self._answer(socket)
        if socket in self._wanted:
            self._asked_at = time.monotonic()
            self._is_asked.set()

    async def _relay(self, request: web.Request, endpoint: str) -> web.WebSocketResponse:
        """For a server that cannot reach another voter's node. It calls no other address."""
        if not (await self._knows_voters() and [endpoint] in self._voters.values()):
            raise web.HTTPNotFound
        try:
            onward = await self._dialler.connect(endpoint)
        except (ClientError, OSError) as error:
            raise web.HTTPServiceUnavailable from error
        async with onward:
            await (socket := web.WebSocketResponse()).prepare(request)
            await asyncio.gather(_pipe(socket, onward), _pipe(onward, socket))
        return socket

    def _member(self) -> Process | None:
        member = self._running()
        return member if member and member.poll() is None else None

    def _look_at_files(self) -> None:
        """A member that is catching up answers nothing, but does go on to new log files."""
        if time.monotonic() > self._asking_since + ASK_S:
            self.has_leader = False
            self.is_touched |= self._proof.is_touched()
        if self._proof.has_same_files():
            self._proof.follow_segments()

    async def _keep_moving(self) -> None:
        """While a question waits for a slow member, moves are an eighth of that wait apart."""
        while True:
            self._is_asked.clear()
            if member := self._member():
                self._asking_since = time.monotonic()
                with contextlib.suppress(OSError):
                    await self._move(member)
                self._asking_since = math.inf
            for socket in [*self._wanted]:
                await self._answer(socket)
            await asyncio.sleep(REST_S)
            waited_s = time.monotonic() - self._asked_at if self._wanted else math.inf
            if not self._is_asked.is_set():
                await wait(self._is_asked, min(MARK_S, waited_s / 8) - REST_S)

    async def _move(self, member: Process) -> None:
        stamp, is_touched = self._proof.stamp(), self._proof.is_touched()
        status = await self._own.progress()
        if self._member() is not member:
            return
        self.has_leader = bool(status and status.leader)
        if status:
            self._proof.advance(LogEnd(status.term, status.committed), status.applied)
            if is_touched and self._proof.has_same_files():
                self._proof.accept_touch(stamp)
        self.is_touched |= is_touched
        if status and await self._knows_voters(age_s=0):  # They may have changed twice since.
            point, node = Point(status.term, status.revision), self._marked.node
            self._marked = Marked(status.member, point, (*self._voters,), status.leader, node)

    async def _knows_voters(self, timeout_s: float | None = None, age_s: float = MARK_S) -> bool:
        """A list that lacks the last change will do, as its majorities meet the next one's."""
        since = time.monotonic() - age_s
        for _ in range(2):  # The list that is under way may be too old.
            if self._listed_at < since and self._member():
                if not self._listing or self._listing.done():
                    self._listing = asyncio.create_task(self._list())
                await asyncio.wait([self._listing], timeout=timeout_s)
        return self._listed_at >= since

    async def _list(self) -> None:
        began = time.monotonic()
        if voters := await self._own.voters():
            self._voters, self._listed_at = voters, began

    async def _answer(self, socket: web.WebSocketResponse) -> None:
        if socket in self._wanted and self._marked.point >= self._wanted[socket]:
            del self._wanted[socket]
            await _send(socket, msgspec.msgpack.encode(self._marked))


async def _send(socket: _Socket, data: bytes) -> None:
    with contextlib.suppress(ConnectionError):
        await socket.send_bytes(data)


async def _pipe(source: _Socket, sink: _Socket) -> None:
    async for message in source:
        if message.type == WSMsgType.BINARY:
            await _send(sink, message.data)
    await sink.close()
