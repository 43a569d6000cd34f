"""Let many callers share one refresh, without any of them getting a stale one."""

import asyncio
from collections.abc import Awaitable, Callable

from fabricsearch.store import tasks


class Coalesced:
    """Runs one refresh at a time. Each caller waits for one that begins after its call."""

    def __init__(self, refresh: Callable[[], Awaitable[None]]) -> None:
        self._refresh = refresh
        self._turn = asyncio.Lock()
        self._next: asyncio.Task[None] | None = None

    async def __call__(self) -> None:
        await asyncio.shield(self.begin())

    def begin(self) -> asyncio.Task[None]:
        """The next refresh, which runs whether or not anyone waits for it."""
        if self._next is None:
            self._next = tasks.begin(self._run())
        return self._next

    async def _run(self) -> None:
        async with self._turn:
            self._next = None
            await self._refresh()
