"""Whether this server is in contact with a majority of the store."""

import asyncio
import math
from collections.abc import Awaitable
from typing import TypeVar

from fabricsearch.store.base import Snapshot, Span, Store, Transaction, Usage

Answer = TypeVar("Answer")

_STALE_S = 2.0
"""A server that wakes from a pause finds answers from before it, and may have no majority now."""


class Contact:
    """A store that tells of each answer which took a majority."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._answered = asyncio.Event()
        self._asked_at = -math.inf
        """When the latest of the answered calls began."""

    async def next_answer(self) -> None:
        """Wait until any recent read or commit is answered, whoever asked for it."""
        since = asyncio.get_running_loop().time() - _STALE_S
        while True:
            self._answered.clear()
            await self._answered.wait()
            if self._asked_at >= since:
                return

    async def read(self, *spans: Span) -> Snapshot:
        return await self._noting(self._store.read(*spans))

    async def commit(self, transaction: Transaction) -> int | None:
        return await self._noting(self._store.commit(transaction))

    async def usage(self) -> Usage:
        return await self._store.usage()

    async def close(self) -> None:
        await self._store.close()

    async def _noting(self, call: Awaitable[Answer]) -> Answer:
        asked_at = asyncio.get_running_loop().time()
        answer = await call
        self._asked_at = max(self._asked_at, asked_at)
        self._answered.set()
        return answer
