"""Wait for a condition, never for a fixed time."""

import asyncio
import contextlib
import ctypes
import os
import signal
import time

import psutil
import pytest


def until(condition, timeout_s=400):
    """The condition's value, once it is true."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.02)
    return value


async def eventually(condition, timeout_s=120):
    """The same on an event loop. The condition may be a coroutine function."""
    async with asyncio.timeout(timeout_s):
        while True:
            found = condition()
            if found := await found if asyncio.iscoroutine(found) else found:
                return found
            await asyncio.sleep(0.02)


def ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@contextlib.contextmanager
def traced(pid):
    """Hold a process as a debugger does. If it is killed meanwhile, its parent is not told."""
    attach = 16
    if ctypes.CDLL(None).ptrace(*map(ctypes.c_long, (attach, pid, 0, 0))):
        pytest.skip("this machine does not let a process trace its descendants")
    try:
        yield
    finally:
        os.kill(pid, signal.SIGKILL)
        while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
            pass


def pause(pid):
    """Stop a process and its descendants, and return once none of their threads can run.

    A stop signal wakes one thread, and the others go on until that one has had a processor.
    """
    with contextlib.suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        process.suspend()
        until(lambda: all(_halted(thread.id) for thread in process.threads()))
        for child in process.children():
            pause(child.pid)


def wait_for_group(group):
    """Return once every thread of a killed process group has ended. Nobody need reap them."""

    def runs(pid):
        try:
            if os.getpgid(pid) != group:
                return False
            process = psutil.Process(pid)
            return process.num_threads() > 1 or process.status() != psutil.STATUS_ZOMBIE
        except (ProcessLookupError, psutil.NoSuchProcess):
            return False

    until(lambda: not any(map(runs, psutil.pids())))


def _halted(thread_id):
    try:
        return psutil.Process(thread_id).status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
    except psutil.NoSuchProcess:
        return True
