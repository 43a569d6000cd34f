"""Keep a running member's mark, and tell the servers that wait for it how far it has come."""

import asyncio
import contextlib
import math
import subprocess
import time
from collections.abc import Callable

import msgspec
from aiohttp import WSMsgType, web

from fabricsearch.service.common.timing import wait
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import ASK_S
from fabricsearch.service.node.policy.address import ETCD
from fabricsearch.service.node.policy.report import LogEnd
from fabricsearch.service.node.storage.proof import Proof
from fabricsearch.store.etcd_marks import Marked, Point
from fabricsearch.store.etcd_progress import OwnMember

MARK_S = 0.1
"""The longest between two moves of the mark, and between two looks at its files and the voters."""
REST_S = 0.01
"""The least between two moves. All who ask meanwhile share the next."""

Process = subprocess.Popen[bytes]


class Marker:
    """`running` gives the member's process, if it has one."""

    def __init__(self, site: Site, proof: Proof, running: Callable[[], Process | None]) -> None:
        self._proof, self._running = proof, running
        endpoint = site.nearest.url(ETCD, site.plan.tls)
        self._own = OwnMember(endpoint, site.plan.etcd_cluster_id, site.tls)
        self._marked: Marked | None = None
        self._wanted: dict[web.WebSocketResponse, Point] = {}
        self._is_asked = asyncio.Event()
        self._voters: tuple[int, ...] = ()
        self._asked_at = self._listed_at = -math.inf
        self._asking_since = math.inf
        self.has_leader = False
        self.is_touched = False
        """Whether the stamp was changed under the member."""

    async def serve(self, request: web.Request) -> web.WebSocketResponse:
        """A server names a point, and is answered once the mark is at least there."""
        await (socket := web.WebSocketResponse()).prepare(request)
        try:
            async for message in socket:
                if message.type == WSMsgType.BINARY:
                    self._wanted[socket] = msgspec.msgpack.decode(message.data, type=Point)
                    await self._answer(socket)
                    if socket in self._wanted:
                        self._asked_at = time.monotonic()
                        self._is_asked.set()
        finally:
            self._wanted.pop(socket, None)
        return socket

    async def run(self) -> None:
        async with contextlib.aclosing(self._own), asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_moving())
            while True:
                await asyncio.sleep(MARK_S)
                if self._member():
                    with contextlib.suppress(OSError):
                        self._look_at_files()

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
        if status and self._wanted and await self._knows_voters():
            self._marked = Marked(status.member, Point(status.term, status.revision), self._voters)

    async def _knows_voters(self) -> bool:
        """A list that lacks the last change will do, as its majorities meet the next one's."""
        if (now := time.monotonic()) > self._listed_at + MARK_S:
            if not (voters := await self._own.voters()):
                return False
            self._voters, self._listed_at = voters, now
        return True

    async def _answer(self, socket: web.WebSocketResponse) -> None:
        if self._marked and socket in self._wanted and self._marked.point >= self._wanted[socket]:
            del self._wanted[socket]
            with contextlib.suppress(ConnectionError):
                await socket.send_bytes(msgspec.msgpack.encode(self._marked))
