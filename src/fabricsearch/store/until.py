"""A store whose answers hold only for as long as one key has not been written."""

from fabricsearch.store.base import Snapshot, Span, Store, Transaction, Unavailable, Usage


class UntilWritten:
    """For a key that changes how later revisions count. Each call costs one more read.

    If the key is still absent after an answer, that answer is from before it.
    """

    def __init__(self, store: Store, key: bytes) -> None:
        self._store, self._key = store, key
        self._is_written = False

    async def read(self, *spans: Span) -> Snapshot:
        found = await self._store.read(*spans)
        await self._check()
        return found

    async def commit(self, transaction: Transaction) -> int | None:
        if self._is_written:
            await self._check()
        revision = await self._store.commit(transaction)
        await self._check()
        return revision

    async def usage(self) -> Usage:
        return await self._store.usage()

    async def close(self) -> None:
        await self._store.close()

    async def _check(self) -> None:
        if self._is_written or (await self._store.read(Span(self._key))).spans[0]:
            self._is_written = True
            raise Unavailable("positions have jumped, and this server is about to restart")
