"""Compile the kernels that some work needs, once a machine, on all of its cores."""

import contextlib
import gc
import logging
import multiprocessing
import os
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import filelock
from numba.core import event

from fabricsearch.kernels.jit import cache_is_writable, cache_root
from fabricsearch.kernels.loops import LOOPS
from fabricsearch.kernels.parts import PARTS, Part
from fabricsearch.service.pool.signatures import LIST, compile_listed
from fabricsearch.service.system.lifetime import ctrl_c_held, die_with
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate.result import Stage

T = TypeVar("T")

_MAX_PROCESSES = 24
_LOCK_WAIT_S = 300
_SELDOM = 200_000, 10, 1000
"""At its usual thresholds, Python's garbage collector takes an eighth of numba's time."""
_FINE = '["fabricsearch.simulate.fine.'

_log = logging.getLogger(__name__)


class _NotCached(BaseException):
    pass


class _RefuseToCompile(event.Listener):  # type: ignore[misc]
    def on_start(self, _: object) -> None:
        raise _NotCached

    def on_end(self, _: object) -> None:
        pass


def with_kernels(
    work: Callable[[], T], stage: Stage, tell: Callable[[str], None] = _log.warning
) -> T:
    """Do some work. If it needs a kernel that is not cached, compile and begin again.

    Several cores compile all that the stage may need. One compiles only what the work calls.
    Other processes that find the cache cold meanwhile wait, unless this one seems to be stuck.
    """
    with (
        contextlib.suppress(_NotCached),
        event.install_listener("numba:compile", _RefuseToCompile()),
    ):
        return work()
    if not cache_is_writable():
        tell(
            f"Compiling the kernels, as every time: {cache_root()} cannot be written. To keep them,"
            " set FABRICSEARCH_CACHE to a folder that can, or fill it with `fabricsearch warm`."
        )
        return work()
    tell("Compiling the kernels, once on this machine.")
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(filelock.Timeout, OSError):
            stack.enter_context(filelock.FileLock(cache_root() / "compiling.lock", _LOCK_WAIT_S))
        stack.callback(gc.set_threshold, *gc.get_threshold())
        gc.set_threshold(*_SELDOM)
        if usable_cores() > 1:
            compile_all(stage)
        return work()


def compile_all(stage: Stage) -> None:
    """All that a stage may need, into the cache."""
    listed = LIST.read_text().splitlines()
    _compile([line for line in listed if stage != "screen" or not line.startswith(_FINE)])


def are_all_cached() -> bool:
    """A kernel that cannot be saved, as on a full disk, raises no error when it is compiled."""
    try:
        with event.install_listener("numba:compile", _RefuseToCompile()):
            for task in _tasks(LIST.read_text().splitlines()):
                with contextlib.suppress(Exception):  # The hint is out of date.
                    task()
    except _NotCached:
        return False
    return True


def _tasks(lines: list[str]) -> list[Callable[[], None]]:
    listed = (partial(compile_listed, line) for line in lines)
    return [*(each.compile for each in PARTS), *listed, *(each.compile for each in LOOPS)]


def _compile(lines: list[str]) -> None:
    """An executor would hang on Ctrl-C as it starts, and a `Pool` if one of its processes died."""
    fork = multiprocessing.get_context("fork")
    tasks = _tasks(lines)
    taken, parent = fork.Value("i", 0), os.getpid()

    def compile_in_turn() -> None:
        die_with(parent)
        Part.are_linked = False
        while True:
            with taken.get_lock():
                index, taken.value = taken.value, taken.value + 1
            if index >= len(tasks):
                return
            with contextlib.suppress(Exception):  # The hint is out of date.
                tasks[index]()

    count = min(usable_cores(), _MAX_PROCESSES)
    processes = [fork.Process(target=compile_in_turn, daemon=True) for _ in range(count)]
    with ctrl_c_held():
        for process in processes:
            process.start()
    for process in processes:
        process.join()
