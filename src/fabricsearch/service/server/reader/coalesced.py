"""Let many callers share one refresh, without any of them getting a stale one."""

import asyncio
from collections.abc import Awaitable, Callable

from fabricsearch.store import tasks

_PREEMPT_S = 0.04
"""A sound store has answered by then."""


class Coalesced:
    """Runs one refresh at a time. Each caller waits for one that begins after its call."""

    def __init__(self, refresh: Callable[[], Awaitable[None]]) -> None:
        self._refresh = refresh
        self._turn = asyncio.Lock()
        self._next: asyncio.Task[None] | None = None
        self._preemptible: asyncio.Timeout | None = None

    async def __call__(self) -> None:
        if self._preemptible and self._preemptible.when() is None:
            self._preemptible.reschedule(asyncio.get_running_loop().time() + _PREEMPT_S)
        await asyncio.shield(self.begin())

    async def at_low_priority(self) -> None:
        """If this is slow and another caller comes, it is cancelled, and they share the next."""
        if not (self._next or self._turn.locked()):
            try:
                async with self._turn, asyncio.timeout(None) as self._preemptible:
                    await self._refresh()
                return
            except TimeoutError:
                pass
            finally:
                self._preemptible = None
        await self()

    def begin(self) -> asyncio.Task[None]:
        """The next refresh, which runs whether or not anyone waits for it."""
        if self._next is None:
            self._next = tasks.begin(self._run())
        return self._next

    async def _run(self) -> None:
        async with self._turn:
            self._next = None
            await self._refresh()
