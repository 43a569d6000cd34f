"""Compile the kernels once a machine, on all of its cores."""

import contextlib
import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

import filelock
from numba.core import event

from fabricsearch.fabric.jit import cache_root
from fabricsearch.service.lifetime import die_with
from fabricsearch.service.pool.machine import usable_cores
from fabricsearch.service.pool.signatures import LIST, compile_listed

T = TypeVar("T")

_MAX_PROCESSES = 12
_LOCK_WAIT_S = 300


class _NotCached(BaseException):
    pass


class _RefuseToCompile(event.Listener):  # type: ignore[misc]
    def on_start(self, _: object) -> None:
        raise _NotCached

    def on_end(self, _: object) -> None:
        pass


def with_kernels(work: Callable[[], T], before_compiling: Callable[[], None] = lambda: None) -> T:
    """Do some work. If it needs a kernel that is not cached, compile them all and begin again.

    Other processes that find the cache cold meanwhile wait, unless this one seems to be stuck.
    """
    with (
        contextlib.suppress(_NotCached),
        event.install_listener("numba:compile", _RefuseToCompile()),
    ):
        return work()
    before_compiling()
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(filelock.Timeout, OSError):
            stack.enter_context(filelock.FileLock(cache_root() / "compiling.lock", _LOCK_WAIT_S))
        _compile_all()
        return work()


def _compile_all() -> None:
    processes, fork = min(usable_cores(), _MAX_PROCESSES), multiprocessing.get_context("fork")
    with ProcessPoolExecutor(processes, fork, die_with, (os.getpid(),)) as executor:
        for line in LIST.read_text().splitlines():
            executor.submit(compile_listed, line)  # If this fails, the hint was out of date.
