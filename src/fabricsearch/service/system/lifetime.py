"""Child processes that end with their parent, and leave Ctrl-C to it."""

import contextlib
import ctypes
import gc
import multiprocessing
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

Job = TypeVar("Job")
Answer = TypeVar("Answer")

_PR_SET_PDEATHSIG = 1

# A fork lacks the threads that its parent's garbage may wait for as it is freed, as gRPC's does.
os.register_at_fork(after_in_child=gc.freeze)


def module_command(module: str, *arguments: object) -> list[str]:
    """Runs a module in this Python. No file in the current folder can stand in for an import."""
    return [sys.executable, "-P", "-m", module, *map(str, arguments)]


def child_environment() -> dict[str, str]:
    """Lets a child import whatever this process can."""
    return {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}


def end_within(process: subprocess.Popen[bytes], grace_s: float) -> None:
    """Give a child that long to exit by itself, then kill it."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(grace_s)
    process.kill()
    process.wait()


def die_with(parent: int) -> None:
    """Leave Ctrl-C to the parent, and have Linux kill this process when the parent ends.

    That holds even if the parent is killed outright and this process is in compiled code.
    """
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(0)


@contextlib.contextmanager
def ctrl_c_held() -> Iterator[None]:
    """For starting children. A fork's handlers would swallow a Ctrl-C, and a new child print it."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def in_a_fork(work: Callable[[], bytes]) -> Callable[[], bytes]:
    """Begin the work, and return what waits for it. That does the work itself if the fork fails."""
    fork, parent = multiprocessing.get_context("fork"), os.getpid()
    ours, theirs = fork.Pipe(duplex=False)

    def do() -> None:
        die_with(parent)
        with contextlib.suppress(BaseException):  # The parent will meet the same error.
            theirs.send_bytes(work())

    def outcome() -> bytes:
        try:
            with ours:
                return ours.recv_bytes()
        except (EOFError, OSError):
            return work()
        finally:
            child.join()

    with theirs, ctrl_c_held():
        (child := fork.Process(target=do, daemon=True)).start()
    return outcome


def map_in_parallel(
    processes: int,
    work: Callable[[Job], Answer],
    jobs: Iterable[Job],
    meanwhile: Callable[[], object] = lambda: None,
) -> list[Answer]:
    """Each job's answer, in order. Ctrl-C does not wait for the jobs that have begun.

    The processes are forks, so they need not load again what this one has.
    """
    others = set(multiprocessing.active_children())
    fork, jobs = multiprocessing.get_context("fork"), list(jobs)
    processes = max(1, min(processes, len(jobs)))
    with ProcessPoolExecutor(processes, fork, die_with, (os.getpid(),)) as pool:
        try:
            with ctrl_c_held():
                futures = [pool.submit(work, job) for job in jobs]
            meanwhile()
            return [future.result() for future in futures]
        except BaseException:
            for child in set(multiprocessing.active_children()) - others:
                child.kill()
            raise
