"""Let many callers share one refresh, without any of them getting a stale one."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable


class Coalesced:
    """Runs one refresh at a time. Each caller waits for one that begins after its call.

    A caller whose request came earlier, by `time.monotonic`, may share one that began since.
    """

    def __init__(self, refresh: Callable[[], Awaitable[None]]) -> None:
        self._refresh = refresh
        self._turn = asyncio.Lock()
        self._next: asyncio.Task[None] | None = None
        self._last: asyncio.Task[None] | None = None
        self._last_began_at = -math.inf

    async def __call__(self, asked_at: float = math.inf) -> None:
        if self._last and self._last_began_at > asked_at:
            await asyncio.shield(self._last)
            return
        await asyncio.shield(self.begin())

    def begin(self) -> asyncio.Task[None]:
        """The next refresh, which runs whether or not anyone waits for it."""
        if self._next is None:
            self._next = asyncio.create_task(self._run())
            self._next.add_done_callback(lambda task: task.cancelled() or task.exception())
        return self._next

    async def _run(self) -> None:
        async with self._turn:
            self._last, self._next, self._last_began_at = self._next, None, time.monotonic()
            await self._refresh()
