"""Gives a joining node the parts of this node's store and log that it asks for.

Each answer stands alone, so the joiner may ask any node for any part, and may stop at any time.
"""

import asyncio
import contextlib
import logging
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from http import HTTPStatus
from typing import Protocol

import msgspec
from aiohttp import web
from msgspec.structs import replace

from fabricsearch.service.node.catch_up import log_tail
from fabricsearch.service.node.etcd_files import bolt, etcd_log
from fabricsearch.service.node.etcd_files.bolt import Pair, Tree
from fabricsearch.service.node.etcd_files.contents import (
    Contents,
    Sum,
    contents_of,
    keys_of,
    sums_of,
    values_in,
)
from fabricsearch.service.node.etcd_files.errors import GARBLED
from fabricsearch.service.node.etcd_files.etcd_log import LogPlace, store_file
from fabricsearch.service.node.etcd_files.raft_log import RaftLog
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import AT_WORK
from fabricsearch.service.node.policy.address import ETCD
from fabricsearch.service.node.policy.report import Report
from fabricsearch.service.node.storage.disk import Disk
from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_grpc import snapshot_of

HOLD_S = 2.0
"""etcd cannot use freed pages again while a commit is held, so its file grows by this much load."""
OPEN_S = 5.0
STRETCH_S = log_tail.PATIENCE_S / 3
"""A starved node gives what it has read of its log by then, or it would be taken for silent."""
SMALL_BYTES = 8 * 2**20
"""etcd lets a commit go once it has sent all of it, and the buffers may take a small one whole."""
log = logging.getLogger(__name__)


class Keeper(Protocol):
    """What runs the member whose data is given out."""

    disk: Disk
    connections: object | None
    """A new object whenever the member's connections have been ended, and None meanwhile."""

    def report(self) -> Report: ...

    def still_log(self) -> RaftLog | None: ...

    async def examine_store(self) -> None: ...


class Donor:
    """Reads the file of a running member, while a snapshot that nobody reads keeps it still.

    In an outage it reads a stopped member's, and gives nothing if that has started meanwhile.
    """

    def __init__(self, site: Site, keeper: Keeper) -> None:
        self._site, self._keeper, self._folder = site, keeper, keeper.disk.etcd
        self._still: RaftLog | None = None
        """The stopped member's log that the held tree goes with."""
        self._turn = asyncio.Lock()
        self._holding = contextlib.AsyncExitStack()
        self._tree: Tree | None = None
        self._held_until = 0.0
        self._held_over: object | None = None
        self._reads = 0

    def routes(self) -> list[web.RouteDef]:
        answers = {
            "contents": self._contents,
            "values": self._values,
            "sums": self._sums,
            "keys": self._keys,
            "log": self._log,
            "entries": self._entries,
        }
        return [
            web.post(f"/{self._site.plan.cluster}/{name}", partial(self._handle, answer))
            for name, answer in answers.items()
        ]

    async def run(self) -> None:
        """Let go of what nobody asks for any more, until the process ends."""
        async with self._holding:
            while True:
                await asyncio.sleep(HOLD_S / 4)
                async with self._turn:
                    if time.monotonic() > self._held_until:
                        await self._let_go()

    async def _handle(
        self, answer: Callable[[bytes], Awaitable[object]], request: web.Request
    ) -> web.StreamResponse:
        """A starved node takes long to list its store, and shows that it is still reading."""
        work, reads = asyncio.create_task(self._respond(answer, await request.read())), self._reads
        stream = web.StreamResponse()
        with contextlib.suppress(ConnectionError):
            while not (await asyncio.wait([work], timeout=STRETCH_S))[0]:
                if reads < (reads := self._reads):
                    await stream.prepare(request)
                    await stream.write(AT_WORK)
        status, body = await work
        if not stream.prepared:
            return web.Response(status=status, body=body)
        with contextlib.suppress(ConnectionError):
            await stream.write(status.to_bytes(2) + body)
        return stream

    async def _respond(
        self, answer: Callable[[bytes], Awaitable[object]], asked: bytes
    ) -> tuple[HTTPStatus, bytes]:
        still = self._keeper.still_log()
        if not (still or self._keeper.report().led or answer == self._entries):
            return HTTPStatus.SERVICE_UNAVAILABLE, b""
        try:
            found = await answer(asked)
            if self._keeper.still_log() is not still:
                raise Unavailable("its member has started or stopped")
            return HTTPStatus.OK, msgspec.msgpack.encode(found)
        except web.HTTPGone:
            return HTTPStatus.GONE, b""
        except (Unavailable, OSError) as error:
            log.info("a joining node is put off: %s", error)
            return HTTPStatus.SERVICE_UNAVAILABLE, b""
        except GARBLED as error:
            log.warning("a joining node is refused: %s", error)
            if still:
                await self._keeper.examine_store()
            return HTTPStatus.UNPROCESSABLE_ENTITY, b""

    async def _contents(self, _: bytes) -> Contents:
        if still := self._keeper.still_log():
            snapshot = still.snapshot
        else:
            snapshot = await asyncio.to_thread(etcd_log.newest_snapshot, self._folder)
        async with self._reading():
            tree, began = await self._hold_anew(), time.monotonic()
            found = await asyncio.to_thread(contents_of, tree, snapshot)
            if (listing_s := time.monotonic() - began) > HOLD_S:
                # Or some of every list would be compacted before it could be asked for.
                self._held_until = time.monotonic() + listing_s
        gate = self._keeper.disk.gate
        return replace(found, copied=bool(gate.marked()), origins=gate.origins())

    async def _values(self, body: bytes) -> list[Pair]:
        """The requested values that this node has. Others were compacted, or have yet to arrive."""
        keys = msgspec.msgpack.decode(body, type=list[bytes])
        async with self._reading():
            tree = self._tree if self._still is self._keeper.still_log() else None
            found = await asyncio.to_thread(values_in, tree, keys) if tree else []
            if found and found[-1][0] == keys[-1]:
                return found
            return await asyncio.to_thread(values_in, await self._hold_anew(), keys)

    async def _sums(self, body: bytes) -> list[Sum]:
        return await asyncio.to_thread(sums_of, await self._values(body))

    async def _keys(self, body: bytes) -> list[Pair]:
        return await asyncio.to_thread(keys_of, await self._values(body))

    async def _log(self, body: bytes) -> etcd_log.Stretch:
        place = msgspec.msgpack.decode(body, type=LogPlace)
        return await asyncio.to_thread(etcd_log.read_on, self._folder, place, STRETCH_S)

    async def _entries(self, body: bytes) -> etcd_log.Stretch:
        """For a node that takes only what the log has as committed, which is true at any time."""
        try:
            return await self._log(body)
        except FileNotFoundError as error:
            raise web.HTTPGone from error

    @contextlib.asynccontextmanager
    async def _reading(self) -> AsyncIterator[None]:
        """A turn at the tree. Once the snapshot's connection ends, etcd writes over its pages."""
        async with self._turn:
            if self._held_over is not self._keeper.connections:
                self._held_over = self._keeper.connections
                await self._let_go()
            try:
                yield
            except GARBLED:
                self._check_hold()
                raise
            self._check_hold()

    def _check_hold(self) -> None:
        if not self._held_over or self._held_over is not self._keeper.connections:
            raise Unavailable("its member no longer keeps the file still")

    async def _hold_anew(self) -> Tree:
        await self._let_go()
        self._still = self._keeper.still_log()
        self._tree = await self._holding.enter_async_context(self._held())
        self._held_until = time.monotonic() + HOLD_S
        return self._tree

    def _read(self, file: int, size: int, offset: int) -> bytes:
        self._reads += 1
        return os.pread(file, size, offset)

    async def _let_go(self) -> None:
        self._tree = None
        await self._holding.aclose()

    @contextlib.asynccontextmanager
    async def _held(self) -> AsyncIterator[Tree]:
        site, path = self._site, store_file(self._folder)
        endpoint = site.nearest.url(ETCD, site.plan.tls)
        with path.open("rb", buffering=0) as file:
            if self._still:
                read = partial(self._read, file.fileno())
                yield await asyncio.to_thread(lambda: Tree(read, bolt.newest_meta(read)))
                return
            async with snapshot_of(endpoint, site.tls, OPEN_S) as read_more:
                data = bytearray(await read_more())
                meta = bolt.newest_meta(lambda size, at: bytes(data[at : at + size]))
                if not os.path.samestat(os.fstat(file.fileno()), path.stat()):
                    raise Unavailable("etcd has replaced its file")
                if meta.pages * meta.page_bytes > SMALL_BYTES:
                    yield await asyncio.to_thread(Tree, partial(self._read, file.fileno()), meta)
                    return
                while len(data) < meta.pages * meta.page_bytes:
                    data += await read_more()
                yield Tree(lambda size, at: bytes(data[at : at + size]), meta)
