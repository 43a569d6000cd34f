"""Whether this server is in contact with a majority of the store."""

import asyncio

from fabricsearch.store.base import Snapshot, Span, Store, Transaction, Usage


class Contact:
    """A store that tells of each answer which took a majority. A glance takes none."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._answered = asyncio.Event()

    async def next_answer(self) -> None:
        """Wait until any read or commit is answered, whoever asked for it."""
        self._answered.clear()
        await self._answered.wait()

    async def read(self, *spans: Span) -> Snapshot:
        found = await self._store.read(*spans)
        self._answered.set()
        return found

    async def commit(self, transaction: Transaction) -> int | None:
        revision = await self._store.commit(transaction)
        self._answered.set()
        return revision

    async def glance(self, *spans: Span) -> Snapshot:
        return await self._store.glance(*spans)

    async def usage(self) -> Usage:
        return await self._store.usage()

    async def close(self) -> None:
        await self._store.close()
