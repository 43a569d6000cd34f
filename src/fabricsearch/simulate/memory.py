"""Hand freed memory back to the machine. glibc keeps blocks of under 32 MB, to use them again."""

import ctypes
from collections.abc import Iterator
from contextlib import contextmanager

_LIBRARY = ctypes.CDLL(None)
_trim = getattr(_LIBRARY, "malloc_trim", lambda _: 0)
_set = getattr(_LIBRARY, "mallopt", lambda *_: 0)
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_FEW_BYTES, _USUAL_BYTES = 1 << 20, 1 << 25


def give_back() -> None:
    """All that is free now."""
    _trim(0)


@contextmanager
def sparing() -> Iterator[None]:
    """Keep no large block meanwhile, though it is slow to get again."""
    _set(_M_MMAP_THRESHOLD, _FEW_BYTES)
    try:
        yield
    finally:
        # Once set, these no longer rise by themselves, so they get the values that they rise to.
        _set(_M_MMAP_THRESHOLD, _USUAL_BYTES)
        _set(_M_TRIM_THRESHOLD, 2 * _USUAL_BYTES)
        give_back()
