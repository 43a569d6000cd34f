"""Keep a server off its store until it is known to be of the right release."""

from fabricsearch.service.common.errors import OtherRelease
from fabricsearch.service.server.migrations import check_release, other_releases
from fabricsearch.store.base import Snapshot, Span, Store, Transaction, Unavailable, Usage


class ReleaseGate:
    """This store is unavailable while another release may own the one behind it.

    A server listens before it can reach its store, so requests may come before `check` has ended.
    """

    def __init__(self, store: Store, own_name: str) -> None:
        self._store, self._own_name = store, own_name
        self._is_open = False

    async def check(self) -> None:
        """Open for good, or raise OtherRelease."""
        await check_release(self._store, self._own_name)
        self._is_open = True

    async def read(self, *spans: Span) -> Snapshot:
        await self._admit()
        return await self._store.read(*spans)

    async def commit(self, transaction: Transaction) -> int | None:
        await self._admit()
        return await self._store.commit(transaction)

    async def usage(self) -> Usage:
        return await self._store.usage()

    async def close(self) -> None:
        await self._store.close()

    async def _admit(self) -> None:
        """An early call looks for itself, so that it fails as the store does and never hangs."""
        try:
            if not self._is_open and await other_releases(self._store, self._own_name):
                raise Unavailable("a server of another release may still be running")
        except OtherRelease as error:
            raise Unavailable(str(error)) from None
