"""Hand freed memory back to the machine. glibc keeps blocks of under 32 MB, to use them again."""

import ctypes
from typing import Any

_trim = getattr(ctypes.CDLL(None), "malloc_trim", lambda _: 0)


SPARES: list[list[Any]] = []
"""Lists of memory that is not in use, and is only kept for its next use."""


def free_spares() -> None:
    """For other work in this process to use."""
    for spares in SPARES:
        spares.clear()


def give_back() -> None:
    """All that is free now."""
    free_spares()
    _trim(0)
