"""Commits whose outcome may at first be unknown."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from fabricsearch.service.log import layout
from fabricsearch.service.log.records import encode, unchanged
from fabricsearch.store.base import (
    INSISTS,
    Overdue,
    Span,
    Store,
    StoreFull,
    Transaction,
    Unavailable,
)

PAUSE_S = 0.05
_FULL_PAUSE_S = 1.0
_TRIES = 6
Value = TypeVar("Value")


async def until_answered(call: Callable[[], Awaitable[Value]]) -> Value:
    """Repeat a call to the store for as long as it takes."""
    insisted = INSISTS.get()
    INSISTS.set(True)
    try:
        while True:
            try:
                return await call()
            except Unavailable as error:
                await asyncio.sleep(_FULL_PAUSE_S if isinstance(error, StoreFull) else PAUSE_S)
    finally:
        INSISTS.set(insisted)


async def landed(store: Store, transaction: Transaction) -> bool:
    """Commit, sending the same bytes a few times if need be. False if a guard did not hold.

    A later try may be refused or overdue though the first has landed, as its first write shows.
    """
    for tries in range(1, _TRIES + 1):
        try:
            if await store.commit(transaction) is not None:
                return True
            break
        except Unavailable as error:
            if tries > 1 and isinstance(error, Overdue):
                with contextlib.suppress(Unavailable):
                    if await revision_of_first_write(store, transaction):
                        return True
            if tries == _TRIES or isinstance(error, StoreFull):
                raise
    return tries > 1 and bool(await revision_of_first_write(store, transaction))


async def revision_of_first_write(store: Store, transaction: Transaction) -> int | None:
    """None unless the store holds the value that the transaction puts first."""
    for key, value in transaction.puts[:1]:
        [entries] = (await store.read(Span(key))).spans
        return next((entry.revision for entry in entries if entry.value == value), None)
    return None


class Ratchet:
    """Commits that create something which can be removed, so that its absence is no guard.

    Each also swaps a key that never has a value twice. Otherwise a try that timed out could land
    after the removal, and undo it.
    """

    def __init__(self, store: Store, name: str) -> None:
        self._store = store
        self._key = layout.named(layout.RATCHETS, name)
        self._turn = asyncio.Lock()

    async def landed(
        self, transaction: Transaction, is_allowed: Callable[[], Awaitable[bool]] | None = None
    ) -> bool:
        """As the function. Also False if another commit of this name came between.

        None can come between `is_allowed` and the commit, so it may count what they create.
        """
        async with self._turn:
            revision, [found] = await self._store.read(Span(self._key))
            if is_allowed and not await is_allowed():
                return False
            guards = [*transaction.guards, unchanged(self._key, found)]
            puts = [*transaction.puts, (self._key, encode(str(revision)))]
            return await landed(self._store, Transaction(guards, puts, transaction.deletes))
