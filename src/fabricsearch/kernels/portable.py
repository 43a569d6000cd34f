"""What a loop is written with, so that it gives the same results interpreted and compiled.

Such a loop reads and writes arrays one element at a time. It makes them with `zeros` and
`zero_hashes`, and passes every sum or product of hashes through `wrap`.
"""

from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

F = TypeVar("F", bound=Callable[..., Any])
Int32s = NDArray[np.int32]
Int64s = NDArray[np.int64]
Hashes = NDArray[np.uint64]

_ALL_BITS = 2**64 - 1
_LARGEST_SET = 4096

INNER: list[Callable[..., Any]] = []
"""Functions that loops call, until numba has been told of them."""


def inner(function: F) -> F:
    """Let loops call a function."""
    INNER.append(function)
    return function


def zeros(size: Any) -> Any:
    """An array of 32-bit integers."""
    return np.zeros(size, np.int32).data


def zero_hashes(size: Any) -> Any:
    """An array of unsigned 64-bit integers."""
    return np.zeros(size, np.uint64).data


def zero_sets(size: Any) -> Any:
    """An array of empty sets of bits, each of which can hold `set_size`."""
    return [0] * size


def set_size(wanted: int) -> int:
    """Compiled, it is 64. Python's own integers hold all that is wanted, which saves passes."""
    return min(wanted, _LARGEST_SET)


def wrap(value: Any) -> Any:
    """An integer's lowest 64 bits, unsigned."""
    return value & _ALL_BITS


def signed(value: Any) -> int:
    """A hash's bits, fewer than 64 of them, as an ordinary integer."""
    return int(value)


def scramble(value: Any) -> Any:
    """`splitmix` of one integer."""
    bits = (value + 0x9E3779B97F4A7C15) & _ALL_BITS
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & _ALL_BITS
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB & _ALL_BITS
    return bits ^ bits >> 31
