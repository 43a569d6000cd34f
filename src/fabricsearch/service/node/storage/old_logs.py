"""Free the space of etcd's old log files gradually.

Every 30 s etcd deletes all that it no longer needs, which may be gigabytes. A disk that trims what
is freed then syncs nothing for a while, and so nothing is acknowledged. A deleted file keeps its
space while it is open, so each is held open, for reading only, and they are let go in turn.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from fabricsearch.service.node.etcd_files.etcd_log import segments
from fabricsearch.service.system.strain import STRAIN

ROUND_S = 0.5
_ROUNDS_A_PURGE = 60


class OldLogs:
    """The log files in one member's folder."""

    def __init__(self, etcd_folder: Path) -> None:
        self._folder = etcd_folder
        self._held: dict[Path, int] = {}

    async def run(self, may_hold: Callable[[], bool]) -> None:
        """Until the process ends."""
        while True:
            await asyncio.to_thread(self.go_round if may_hold() else self.let_all_go)
            await STRAIN.rest(ROUND_S)

    def go_round(self) -> None:
        """Hold new files, and free one that was deleted, or more if that would not keep up."""
        with contextlib.suppress(OSError):
            for path in segments(self._folder):
                if path not in self._held:
                    self._held[path] = os.open(path, os.O_RDONLY)
            deleted = [path for path, file in self._held.items() if not os.fstat(file).st_nlink]
            for path in deleted[: 1 + len(deleted) // _ROUNDS_A_PURGE]:
                os.close(self._held.pop(path))

    def let_all_go(self) -> None:
        while self._held:
            with contextlib.suppress(OSError):
                os.close(self._held.popitem()[1])
