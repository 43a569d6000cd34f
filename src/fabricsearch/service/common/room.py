"""How full the store is, and what the service still takes."""

import asyncio
import contextlib
import math
from collections import deque

from fabricsearch.store.base import Store, StoreFull, Unavailable, Usage

NEW_WORK_SHARE = 0.8
RESULTS_SHARE = 0.85
"""The rest is kept for cancelling, repacking and archiving, which are how users make room.

It is below the share at which nodes clear etcd's alarm, so that results alone never hold that up.
"""
LEAST_FREE_BYTES = 1024**3
_LOOK_S = 0.5
_REPACK_TURN_S = 20.0
"""The store keeps the batches that repacking has replaced for up to so long."""
_SUMMARY_BYTES, _REPACKED_RESULT_BYTES = 48 * 1024, 400
"""About what repacking writes."""
_REPACK_SHARE, _MOST_REPACK_BYTES = 0.2, 2**29
"""How far it may go beyond the quota. The reserve is always larger."""
_FREE, _DROP = "free disk space", "archive or delete a finished campaign"


class Room:
    """What this server last saw of the store. Its heartbeats tell whether any write is taken."""

    def __init__(self, store: Store, is_a_folder: bool = False) -> None:
        self.refuses_writes = False
        self.servers = 1
        self._store = store
        self._is_crowded = False
        self._bytes_to_repack_in = math.inf
        self._repacks: deque[tuple[float, int]] = deque()
        """When each of this server's latest began, and its bytes."""
        self._advice = _FREE if is_a_folder else f"{_DROP}, or {_FREE}"
        self._advice_on_quota = _FREE if is_a_folder else _DROP

    @property
    def problem(self) -> str | None:
        """Why no result can be saved, if none can."""
        if self.refuses_writes or self._is_crowded:
            return f"the store is full, so no result can be saved: {self._advice}"
        return None

    def check(self) -> None:
        """Raise StoreFull if no result can be saved."""
        if self.problem:
            raise StoreFull(self.problem)

    async def check_for_new_work(self) -> None:
        """Raise StoreFull well before running campaigns would have to stop."""
        used_bytes, quota_bytes, free_bytes = await self._store.usage()
        if free_bytes < LEAST_FREE_BYTES:
            raise StoreFull(
                f"the store's disk is nearly full ({free_bytes / 2**20:,.0f} MiB free, and new work"
                f" needs {LEAST_FREE_BYTES / 2**20:,.0f}): {_FREE}"
            )
        if used_bytes > NEW_WORK_SHARE * quota_bytes:
            raise StoreFull(
                f"the store is nearly full ({used_bytes / quota_bytes:.0%} of"
                f" {quota_bytes / 2**20:,.0f} MiB used): {self._advice_on_quota}"
            )

    async def takes_new_work(self) -> bool:
        """Whether `check_for_new_work` passes."""
        try:
            await self.check_for_new_work()
        except StoreFull:
            return False
        return True

    async def check_fits(self, size_bytes: int) -> None:
        """Raise StoreFull if so much more would take the room that is kept."""
        self.check()
        usage = await self._store.usage()
        if _is_crowded(usage._replace(used_bytes=usage.used_bytes + size_bytes)):
            raise StoreFull(f"the store is too full for {size_bytes:,} more bytes: {self._advice}")

    async def until_results_fit(self) -> None:
        while self._is_crowded:
            await asyncio.sleep(_LOOK_S)

    def take_a_turn_to_repack(self, results: int, now: float) -> bool:
        """Those that do not fit together take turns, or they would leave no room to cancel more."""
        while self._repacks and now >= self._repacks[0][0] + _REPACK_TURN_S:
            self._repacks.popleft()
        size_bytes = _SUMMARY_BYTES + results * _REPACKED_RESULT_BYTES
        total_bytes = size_bytes + sum(each for _, each in self._repacks)
        if self._repacks and total_bytes * self.servers > self._bytes_to_repack_in:
            return False
        self._repacks.append((now, size_bytes))
        return True

    async def run(self) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                self._is_crowded = _is_crowded(usage := await self._store.usage())
                beyond_bytes = min(_REPACK_SHARE * usage.quota_bytes, _MOST_REPACK_BYTES)
                self._bytes_to_repack_in = usage.quota_bytes + beyond_bytes - usage.used_bytes
            await asyncio.sleep(_LOOK_S)


def _is_crowded(usage: Usage) -> bool:
    return usage.used_bytes > RESULTS_SHARE * usage.quota_bytes
