"""Run a portable loop interpreted, or compile it once that pays.

A process that scores wirings compiles its loops. One that only checks a campaign or exports a
design interprets them, and so neither imports numba nor waits for a compiler.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from typing import Any, cast

import numpy as np

from fabricsearch.kernels.portable import F

_MOST_INTERPRETED = 30_000_000
"""Array elements handed to loops, which is a few seconds' work. Beyond it, compiling pays."""
_MOST_GPUS_INTERPRETED = 500_000
"""About the same work, as the GPUs of all the wirings that are built."""

LOOPS: list["Loop"] = []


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


def _converted(value: Any, convert: Callable[[Any], Any]) -> Any:
    if isinstance(value, tuple):
        parts = [_converted(part, convert) for part in value]
        return getattr(value, "_make", tuple)(parts)
    if isinstance(value, np.integer):
        return int(value)
    return convert(value) if isinstance(value, np.ndarray | memoryview) else value


def _elements(value: Any) -> int:
    return sum(map(_elements, value)) if isinstance(value, tuple) else getattr(value, "size", 0)
