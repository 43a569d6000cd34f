"""Loops that are written once, and that run interpreted or compiled with the same results.

A process that scores wirings compiles them. One that only checks a campaign or exports a design
interprets them, and so neither imports numba nor waits for a compiler.

Such a loop reads and writes arrays one element at a time. It makes them with `zeros` and
`zero_hashes`, and passes every sum or product of hashes through `wrap`.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

F = TypeVar("F", bound=Callable[..., Any])
Int32s = NDArray[np.int32]
Int64s = NDArray[np.int64]
Hashes = NDArray[np.uint64]

_MOST_INTERPRETED = 30_000_000
"""Array elements handed to loops, which is a few seconds' work. Beyond it, compiling pays."""
_MOST_GPUS_INTERPRETED = 500_000
"""About the same work, as the GPUs of all the wirings that are built."""
_ALL_BITS = 2**64 - 1
_LARGEST_SET = 4096

LOOPS: list["Loop"] = []
INNER: list[Callable[..., Any]] = []
"""Functions that loops call, until numba has been told of them."""


class Loop:
    """A function that Python calls with integers, arrays and named tuples of them."""

    interpreted = 0
    builds_few = False

    def __init__(self, function: Callable[..., Any]) -> None:
        self.function = function
        self.run: Callable[..., Any] = self._choose
        LOOPS.append(self)

    def interpret(self, *arguments: Any) -> Any:
        """Memory views give plain integers, several times as fast as arrays give their own."""
        return _converted(self.function(*_converted(arguments, memoryview)), np.asarray)

    def compile(self) -> None:
        """From now on it runs compiled."""
        from fabricsearch.kernels.spans import compiled

        if self.run == self._choose:
            self.run = compiled(self.function)

    def _choose(self, *arguments: Any) -> Any:
        Loop.interpreted += _elements(arguments)
        is_sparing = Loop.builds_few or "numba" not in sys.modules
        if is_sparing and Loop.interpreted <= _MOST_INTERPRETED:
            return self.interpret(*arguments)
        compile_loops()
        return self.run(*arguments)


def compile_loops() -> None:
    """For a process that will build many wirings. One that has imported numba need not ask."""
    for each in LOOPS:
        each.compile()


@contextmanager
def few_wirings() -> Iterator[None]:
    """Compile no loop meanwhile just because numba is there. That takes ten seconds."""
    Loop.builds_few = True
    try:
        yield
    finally:
        Loop.builds_few = False


def expect_wirings(count: int, gpus: int) -> None:
    """Compile at once if interpreting so many would only put that off."""
    if count * gpus > _MOST_GPUS_INTERPRETED:
        compile_loops()


def loop(function: F) -> F:
    """Make a `Loop`. Only Python may call it, and its arguments must be annotated."""
    own = Loop(function)
    return cast(F, wraps(function)(lambda *arguments: own.run(*arguments)))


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


def _converted(value: Any, convert: Callable[[Any], Any]) -> Any:
    if isinstance(value, tuple):
        parts = [_converted(part, convert) for part in value]
        return getattr(value, "_make", tuple)(parts)
    if isinstance(value, np.integer):
        return int(value)
    return convert(value) if isinstance(value, np.ndarray | memoryview) else value


def _elements(value: Any) -> int:
    return sum(map(_elements, value)) if isinstance(value, tuple) else getattr(value, "size", 0)
