"""Where a server does the long computations of its own upkeep."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar, TypeVarTuple

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class Aside(Protocol):
    """It calls a module's function, perhaps in another process, and may raise Unavailable."""

    def __call__(
        self, function: Callable[[*Arguments], T], /, *arguments: *Arguments
    ) -> Awaitable[T]: ...


def in_a_thread(function: Callable[[*Arguments], T], /, *arguments: *Arguments) -> Awaitable[T]:
    """It suits short work. Meanwhile the event loop waits for the interpreter after every call."""
    return asyncio.to_thread(function, *arguments)
