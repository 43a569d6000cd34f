"""Slow work, done outside the process that acknowledges results.

A thread will not do: while one computes, the event loop waits for the interpreter's lock after
every system call.
"""

import asyncio
import importlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from functools import partial
from typing import TypeVar, TypeVarTuple

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.system.lifetime import tied_pool
from fabricsearch.store.base import Unavailable

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class Offload:
    """A few child processes, each started when it is first needed."""

    def __init__(self, processes: int) -> None:
        self._processes = processes
        self._executor: ProcessPoolExecutor | None = None

    async def run(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """Call a module's function in a child. If the child dies, the caller may try again."""
        executor = self._started()
        try:
            return await asyncio.wrap_future(executor.submit(_call, partial(function, *arguments)))
        except BrokenProcessPool:
            if self._executor is executor:
                self.close()
            raise Unavailable("A child process of this server died.") from None

    def warm(self, module: str) -> None:
        """Start a child now and have it import a module, so that the first caller need not wait."""
        self._started().submit(_load, module)

    def close(self) -> None:
        """Let the children go."""
        if self._executor:
            self._executor.shutdown(wait=False, cancel_futures=True)
            self._executor = None

    def _started(self) -> ProcessPoolExecutor:
        self._executor = self._executor or tied_pool(self._processes)
        return self._executor


def _load(module: str) -> None:
    importlib.import_module(module)


def _call(function: Callable[[], T]) -> T:
    try:
        return function()
    except InputError as error:  # Its subclasses take other arguments, and would not unpickle.
        raise InputError(*error.problems) from None
