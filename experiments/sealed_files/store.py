"""A store that keeps large values in files on the nodes, and only their hashes in etcd.

A value is on a majority's disks before the commit that names it. Files never change, so an old
disk can lack one but never hold a wrong one. Nothing here deletes a file or backs one up.
"""

import asyncio
import contextlib
import os

import aiohttp

from experiments.sealed_files.shelf import name_of
from fabricsearch.store.base import Guard, Snapshot, Span, Unavailable

SEALED_BYTES = 16 * 1024
POINTER = b"\xfffile:"
_PAGE, _FETCHES = 5000, 16


class Missing(Unavailable):
    """No node that answers has a file."""


def _stored(value):
    is_sealed = value is not None and len(value) >= SEALED_BYTES
    return POINTER + name_of(value).encode() if is_sealed else value


class SealedFiles:
    def __init__(self, store, session, shelves):
        self._store, self._session, self._shelves = store, session, shelves
        self._stragglers = set()

    async def commit(self, transaction):
        puts = [(key, _stored(value)) for key, value in transaction.puts]
        large = (value for _, value in transaction.puts if len(value) >= SEALED_BYTES)
        await asyncio.gather(*map(self._shelve, large))
        guards = [Guard(key, _stored(value), end) for key, value, end in transaction.guards]
        return await self._store.commit(transaction._replace(guards=guards, puts=puts))

    async def read(self, *spans):
        async def resolved(entry):
            if not entry.value.startswith(POINTER):
                return entry
            return entry._replace(value=await self._fetch(entry.value[len(POINTER) :].decode()))

        revision, found = await self._store.read(*spans)
        return Snapshot(revision, [await asyncio.gather(*map(resolved, each)) for each in found])

    async def repair(self, folder, span):
        """Fetch into a node's folder each file that it lacks. It can stop and go on at any time."""
        held, wanted = {path.name for path in folder.iterdir()}, []
        while entries := (await self._store.read(span._replace(limit=_PAGE))).spans[0]:
            pointers = (entry.value for entry in entries if entry.value.startswith(POINTER))
            wanted += {pointer[len(POINTER) :].decode() for pointer in pointers} - held
            span = Span(entries[-1].key + b"\0", span.end)

        async def fetch_some(names):
            for name in names:
                with contextlib.suppress(Missing):
                    (folder / name).write_bytes(await self._fetch(name))

        await asyncio.gather(*(fetch_some(wanted[n::_FETCHES]) for n in range(_FETCHES)))
        await asyncio.to_thread(os.sync)

    async def _shelve(self, value):
        async def put(shelf):
            with contextlib.suppress(aiohttp.ClientError):
                async with self._session.put(shelf, data=value) as reply:
                    return reply.ok
            return False

        tasks = [asyncio.create_task(put(shelf)) for shelf in self._shelves]
        missing = len(tasks) // 2 + 1
        for task in tasks:
            self._stragglers.add(task)
            task.add_done_callback(self._stragglers.discard)
        for task in asyncio.as_completed(tasks):
            if not (missing := missing - await task):
                return
        raise Unavailable("no majority took the file")

    async def _fetch(self, name):
        first = int(name[:4], 16) % len(self._shelves)
        for shelf in self._shelves[first:] + self._shelves[:first]:
            with contextlib.suppress(aiohttp.ClientError):
                async with self._session.get(shelf + name) as reply:
                    if reply.ok and name_of(value := await reply.read()) == name:
                        return value
        raise Missing(name)
