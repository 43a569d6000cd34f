"""Give the memory of a large task back to the machine."""

import gc
import os
import time
from functools import cache

import psutil

from fabricsearch.kernels.memory import keep_freed, trim

SLACK_BYTES = 60 * 10**6
"""This much freed memory is kept, since the usual task would only ask for it again."""
USUAL_BYTES = 400 * 10**6
"""A process that is no larger gives nothing back. That takes 10 ms, and as long to fault it in."""
_LOOK_S, _UNEXPLAINED = 0.05, 0.25
_OBJECTS_BEFORE_COLLECTING = 20_000

_process = cache(psutil.Process)


def tune_for_scoring() -> None:
    """Call this once in a process that scores many wirings, when its kernels are loaded."""
    keep_freed(SLACK_BYTES)
    gc.freeze()
    gc.set_threshold(_OBJECTS_BEFORE_COLLECTING)


def resident_bytes() -> int:
    """This process's resident memory."""
    return _process(os.getpid()).memory_info().rss


def allowed_bytes(needed_bytes: int) -> int:
    """The size up to which a process that needs so much gives nothing back."""
    return max(USUAL_BYTES, needed_bytes + SLACK_BYTES)


def shrink(needed_bytes: int) -> int:
    """Give back what is not in use, and return the bytes that are left.

    The screen's workspace stays, since the next task would fault it in again. Collecting garbage
    takes longest and seldom finds any, so it is done only if much more is left than was needed.
    """
    trim()
    if resident_bytes() > needed_bytes + _UNEXPLAINED * SLACK_BYTES:
        gc.collect()
        trim()
    return resident_bytes()


class Heap:
    """glibc keeps what is freed, and Python's collector counts objects rather than their bytes."""

    def __init__(self) -> None:
        self._needed_bytes = resident_bytes()
        self._look_at = 0.0

    def tidy(self) -> None:
        """Call this between tasks."""
        if time.monotonic() < self._look_at:
            return
        self._look_at = time.monotonic() + _LOOK_S
        resident = resident_bytes()
        if resident > allowed_bytes(self._needed_bytes):
            self._needed_bytes = shrink(self._needed_bytes)
        else:
            self._needed_bytes = min(self._needed_bytes, resident)
