"""Slow work, done outside the process that acknowledges results.

A thread will not do: while one computes, the event loop waits for the interpreter's lock after
every system call.
"""

import asyncio
import os
import pickle
import traceback
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import BinaryIO, Generic, ParamSpec, TypeVar, TypeVarTuple, cast

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.errors import shortened
from fabricsearch.service.system.forks import Child, Forks
from fabricsearch.service.system.frames import LENGTH, read_frame
from fabricsearch.service.system.limits import Limits
from fabricsearch.store.base import Unavailable

T = TypeVar("T")
Parameters = ParamSpec("Parameters")
Arguments = TypeVarTuple("Arguments")

_LARGE_BYTES = 32 * 2**20
"""A child that has handled as much is ended, which gives its memory back."""
_USUAL_LIMITS = Limits(4 * 2**30, 1200, copies=40)
"""Reading a cable list of 40 MB takes 1.5 GiB and a minute."""


@dataclass(frozen=True)
class Within(Generic[Parameters, T]):
    """A function with limits of its own."""

    limits: Limits
    function: Callable[Parameters, T]

    def __call__(self, *arguments: Parameters.args, **options: Parameters.kwargs) -> T:
        return self.function(*arguments, **options)


class Offload:
    """A few child processes, each forked when it is first needed."""

    def __init__(self, processes: int, *warm_modules: str, limits: Limits = _USUAL_LIMITS) -> None:
        """Those modules are imported now, so that the first caller need not wait."""
        self._forks = Forks(__name__, *warm_modules)
        self._limits = limits
        self._room = asyncio.Semaphore(processes)
        self._shares = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(max(1, processes - 1))
        )
        self._idle: list[Child] = []
        if warm_modules:
            self._forks.start()

    async def run(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """Call a module's function in a child. If the child dies, the caller may try again.

        Raises InputError if it passes a limit.
        """
        limits = function.limits if isinstance(function, Within) else self._limits
        try:
            async with self._room:
                outcome = await self._exchange(limits, partial(function, *arguments))
        except (EOFError, ConnectionError):
            raise Unavailable("A child process of this server died.") from None
        if isinstance(answer := pickle.loads(outcome), Exception):
            raise answer
        return cast(T, answer)

    async def run_for(
        self, team: str, function: Callable[[*Arguments], T], *arguments: *Arguments
    ) -> T:
        """The same, but one team's calls leave a child free for the others."""
        async with self._shares[team]:
            return await self.run(function, *arguments)

    def close(self) -> None:
        """End the children."""
        while self._idle:
            self._idle.pop().end()
        self._forks.close()

    async def _exchange(self, limits: Limits, call: Callable[[], object]) -> bytes:
        while self._idle and self._idle[-1].reader.at_eof():
            self._idle.pop().end()
        child = self._idle.pop() if self._idle else await self._forks.fork()
        try:
            sent_bytes = _send(child.write, (limits, call))
            outcome = await child.answer()
        except EOFError:
            ending, limits = await child.ending(), limits.for_input(sent_bytes)
            if ending and (refusal := limits.refusal(ending.exit_code)):
                raise InputError(refusal) from None
            raise
        except BaseException:
            child.end()
            raise
        if sent_bytes + len(outcome) > _LARGE_BYTES:
            child.end()
        else:
            self._idle.append(child)
        return outcome


def serve(inward: BinaryIO, outward: BinaryIO) -> None:
    """What a child does."""
    while call := read_frame(inward):
        _send(outward.write, _outcome(call))
        outward.flush()


def _outcome(call: bytes) -> object:
    try:
        limits, work = pickle.loads(call)
        with limits.for_input(len(call)).applied():
            return work()
    except MemoryError:
        os.abort()  # It may have been anywhere, so the process is not used again.
    except InputError as error:  # Its subclasses take other arguments, and would not unpickle.
        return InputError(shortened(str(error)))
    except Exception as error:
        error.add_note(shortened(traceback.format_exc()))
        return error


def _send(write: Callable[[bytes], object], value: object) -> int:
    body = pickle.dumps(value)
    write(LENGTH.pack(len(body)))
    write(body)
    return len(body)
