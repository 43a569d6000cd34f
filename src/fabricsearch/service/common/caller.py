"""A request's commits land only while its token is valid."""

from contextvars import ContextVar

from fabricsearch.service.common.errors import Revoked
from fabricsearch.store.base import Guard, Snapshot, Span, Store, Transaction, Unavailable, Usage

CALLER = ContextVar[Guard | None]("caller", default=None)
"""Holds until the token of the request under way is revoked."""


class ForCallers:
    """A store that adds the caller's guard to each commit."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def commit(self, transaction: Transaction) -> int | None:
        """Raises Revoked if that guard is the one that did not hold."""
        if (guard := CALLER.get()) is None:
            return await self._store.commit(transaction)
        guarded = transaction._replace(guards=[*transaction.guards, guard])
        if (revision := await self._store.commit(guarded)) is not None:
            return revision
        [found] = (await self._store.read(Span(guard.key))).spans
        if bool(found) != bool(guard.value):
            raise Revoked("The token has been revoked.")
        if found and found[0].value != guard.value:
            raise Unavailable("The token's record has just been rewritten. Try again.")
        return None

    async def read(self, *spans: Span) -> Snapshot:
        return await self._store.read(*spans)

    async def usage(self) -> Usage:
        return await self._store.usage()

    async def close(self) -> None:
        await self._store.close()
