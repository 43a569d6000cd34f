"""How long this node's disk takes to sync, so that a slow one does not hold the others up."""

import asyncio
import contextlib
import os
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from fabricsearch.service.system.strain import STRAIN

ROUND_S = 0.5


class SyncTimer:
    """Writes one block over and over."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "sync-probe"
        self._times_s: deque[float] = deque(maxlen=3)

    @property
    def sync_s(self) -> float:
        """The quickest of the last few, since any disk has its moments."""
        return min(self._times_s, default=0.0)

    async def run(self, is_loaded: Callable[[], bool]) -> None:
        """Copying or reading the store makes any disk slow, so the time from before it stands."""
        while True:
            with contextlib.suppress(OSError):
                if not is_loaded():
                    self._times_s.append(await asyncio.to_thread(self._time_one))
            await STRAIN.rest(ROUND_S + 2 * self.sync_s)

    def _time_one(self) -> float:
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            began = time.monotonic()
            os.write(descriptor, bytes(4096))
            os.fdatasync(descriptor)
            return time.monotonic() - began
        finally:
            os.close(descriptor)
