"""Rounds of upkeep that come less often while this process has to wait for a processor.

At a fixed pace, they would take as much of a starved machine as the work that they look after.
"""

import asyncio
import contextlib
import time
from pathlib import Path

MOST_STRETCH = 8
_EASY_SHARE, _STARVED_SHARE = 0.25, 0.6
"""Of its time, spent ready to run."""
_WINDOW_S = 2.0


def _waited_s() -> float:
    """By the main thread, for a processor. It stays 0 where the kernel does not say."""
    with contextlib.suppress(OSError):
        return int(Path("/proc/self/schedstat").read_bytes().split()[1]) / 1e9
    return 0.0


class Strain:
    """A pause of the process, or a slow disk or peer, is no strain."""

    def __init__(self) -> None:
        self._looked_at, self._waited_s = time.monotonic(), _waited_s()
        self._stretch = 1.0

    def stretch(self) -> float:
        """How many times as long a rest is to be."""
        if (passed_s := time.monotonic() - self._looked_at) >= _WINDOW_S:
            before_s, self._waited_s = self._waited_s, _waited_s()
            self._looked_at += passed_s
            share = (self._waited_s - before_s) / passed_s
            level = (share - _EASY_SHARE) / (_STARVED_SHARE - _EASY_SHARE)
            self._stretch = 1 + (MOST_STRETCH - 1) * min(1, max(0, level))
        return self._stretch

    async def rest(self, seconds: float) -> None:
        """Between two rounds of something that no promise needs done on time."""
        await asyncio.sleep(seconds * self.stretch())


STRAIN = Strain()
