"""Hand freed memory back to the machine. glibc keeps blocks of under 32 MB, to use them again."""

import ctypes
from typing import Any

_trim = getattr(ctypes.CDLL(None), "malloc_trim", lambda _: 0)
_set = getattr(ctypes.CDLL(None), "mallopt", lambda *_: 0)
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX, _LARGEST_KEPT_BLOCK = -1, -3, -8, 32 << 20

SPARES: list[list[Any]] = []
"""Lists of memory that is not in use, and is only kept for its next use."""


def keep_freed(size_bytes: int) -> None:
    """Have glibc keep so much. By default it gives back, and faults in, most of a wiring's."""
    _set(_M_MMAP_THRESHOLD, _LARGEST_KEPT_BLOCK)
    _set(_M_TRIM_THRESHOLD, size_bytes)
    _set(_M_ARENA_MAX, 1)  # Or each thread would keep its own.


def free_spares() -> None:
    """Release all spare buffers, so that other work in this process can use the memory."""
    for spares in SPARES:
        spares.clear()


def trim() -> None:
    """Give back what has been freed. The spare buffers stay."""
    _trim(0)


def give_back() -> None:
    """All that is free now."""
    free_spares()
    trim()
