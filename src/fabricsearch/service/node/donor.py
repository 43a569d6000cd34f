"""Gives a joining node the parts of this node's store and log that it asks for.

Each answer stands alone, so the joiner may ask any node for any part, and may stop at any time.
"""

import asyncio
import contextlib
import logging
import os
import struct
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from typing import TYPE_CHECKING

import google_crc32c
import msgspec
from aiohttp import web
from google.protobuf.message import DecodeError
from msgspec.structs import replace

from fabricsearch.service.node import bolt, etcd_log
from fabricsearch.service.node.address import ETCD
from fabricsearch.service.node.bolt import HISTORY, Pair, Tree
from fabricsearch.service.node.etcd_log import LogPlace, Snapshot, store_file
from fabricsearch.service.node.raft_log import RaftLog
from fabricsearch.service.node.site import Site
from fabricsearch.service.node.tables import tables_in
from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_grpc import snapshot_of
from fabricsearch.store.etcd_messages import CLASSES

if TYPE_CHECKING:
    from fabricsearch.service.node.member import MemberKeeper

HOLD_S = 2.0
"""etcd cannot use freed pages again while a commit is held, so its file grows by this much load."""
OPEN_S = 5.0
SMALL_BYTES = 8 * 2**20
"""etcd lets a commit go once it has sent all of it, and the buffers may take a small one whole."""
log = logging.getLogger(__name__)

Sum = tuple[bytes, int]
"""A key, and its value's checksum."""


class Contents(msgspec.Struct, frozen=True):
    """What a member's file holds, as of one commit."""

    sizes: dict[bytes, int]
    """Of the history's values, in order."""
    tables: dict[bytes, list[Pair]]
    """The others, whole."""
    snapshot: Snapshot | None
    """One of Raft's that is no later than the commit."""
    copied: bool = False
    """It may be another member's copy, so the two together outvote nobody."""

    @property
    def position(self) -> int:
        """In the log, as the file has it. etcd 3.4 saves it only at a write or a snapshot."""
        return self.noted(b"consistent_index")

    @property
    def last(self) -> bytes:
        return next(reversed(self.sizes), b"")

    def noted(self, name: bytes) -> int:
        return int.from_bytes(dict(self.tables[b"meta"]).get(name, b"")[:8])


class Donor:
    """Reads the file of a running member, while a snapshot that nobody reads keeps it still.

    In an outage it reads a stopped member's, and gives nothing if that has started meanwhile.
    """

    def __init__(self, site: Site, keeper: "MemberKeeper") -> None:
        self._site, self._keeper, self._folder = site, keeper, keeper.disk.etcd
        self._still: RaftLog | None = None
        """The stopped member's log that the held tree goes with."""
        self._turn = asyncio.Lock()
        self._holding = contextlib.AsyncExitStack()
        self._tree: Tree | None = None
        self._held_at = 0.0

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
                    if time.monotonic() > self._held_at + HOLD_S:
                        await self._let_go()

    async def _handle(
        self, answer: Callable[[bytes], Awaitable[object]], request: web.Request
    ) -> web.Response:
        still = self._keeper.still_log()
        if not (still or self._keeper.report().led or answer == self._entries):
            raise web.HTTPServiceUnavailable
        try:
            found = await answer(await request.read())
            if self._keeper.still_log() is not still:
                raise Unavailable("its member has started or stopped")
            return web.Response(body=msgspec.msgpack.encode(found))
        except (Unavailable, OSError) as error:
            log.info("a joining node is put off: %s", error)
            raise web.HTTPServiceUnavailable from error
        except (ValueError, LookupError, struct.error) as error:
            log.warning("a joining node is refused: %s", error)
            if still:
                await self._keeper.examine_store()
            raise web.HTTPUnprocessableEntity from error

    async def _contents(self, _: bytes) -> Contents:
        if still := self._keeper.still_log():
            snapshot = still.snapshot
        else:
            snapshot = await asyncio.to_thread(etcd_log.newest_snapshot, self._folder)
        async with self._turn:
            found = await asyncio.to_thread(contents_of, await self._hold_anew(), snapshot)
        return replace(found, copied=bool(self._keeper.disk.gate.marked()))

    async def _values(self, body: bytes) -> list[Pair]:
        """Those that it has. Others were compacted, or have not arrived here yet."""
        keys = msgspec.msgpack.decode(body, type=list[bytes])
        async with self._turn:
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
        return await asyncio.to_thread(etcd_log.read_on, self._folder, place)

    async def _entries(self, body: bytes) -> etcd_log.Stretch:
        """For a node that takes only what the log has as committed, which is true at any time."""
        try:
            return await self._log(body)
        except FileNotFoundError as error:
            raise web.HTTPGone from error

    async def _hold_anew(self) -> Tree:
        await self._let_go()
        self._still = self._keeper.still_log()
        self._tree = await self._holding.enter_async_context(self._held())
        self._held_at = time.monotonic()
        return self._tree

    async def _let_go(self) -> None:
        self._tree = None
        await self._holding.aclose()

    @contextlib.asynccontextmanager
    async def _held(self) -> AsyncIterator[Tree]:
        site, path = self._site, store_file(self._folder)
        endpoint = site.nearest.url(ETCD, site.plan.tls)
        with path.open("rb", buffering=0) as file:
            if self._still:
                read = partial(os.pread, file.fileno())
                yield await asyncio.to_thread(lambda: Tree(read, bolt.newest_meta(read)))
                return
            async with snapshot_of(endpoint, site.tls, OPEN_S) as read_more:
                data = bytearray(await read_more())
                meta = bolt.newest_meta(lambda size, at: bytes(data[at : at + size]))
                if not os.path.samestat(os.fstat(file.fileno()), path.stat()):
                    raise Unavailable("etcd has replaced its file")
                if meta.pages * meta.page_bytes > SMALL_BYTES:
                    yield await asyncio.to_thread(Tree, partial(os.pread, file.fileno()), meta)
                    return
                while len(data) < meta.pages * meta.page_bytes:
                    data += await read_more()
                yield Tree(lambda size, at: bytes(data[at : at + size]), meta)


def sums_of(pairs: Sequence[Pair]) -> list[Sum]:
    return [(key, google_crc32c.value(value)) for key, value in pairs]


def keys_of(pairs: Sequence[Pair]) -> list[Pair]:
    """The key that each entry wrote, of those that can be read."""
    found = []
    for name, data in pairs:
        with contextlib.suppress(DecodeError):
            found.append((name, CLASSES["KeyValue"].FromString(data).key))
    return found


def revision_in(name: bytes) -> int:
    return int.from_bytes(name[:8])


def contents_of(tree: Tree, snapshot: Snapshot | None) -> Contents:
    sizes = {key: size for node in tree.nodes(HISTORY) for key, _, size in node.entries}
    return Contents(sizes, tables_in(tree), snapshot)


def values_in(tree: Tree, keys: Sequence[bytes]) -> list[Pair]:
    wanted = set(keys)
    entries = (each for node in tree.nodes(HISTORY, keys[0], keys[-1]) for each in node.entries)
    return [(each.key, tree.value(each)) for each in entries if each.key in wanted]
