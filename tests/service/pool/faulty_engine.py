"""An engine that really does what the text of the job's design says."""

import ctypes
import os
import signal
import threading
import time
from pathlib import Path
from types import SimpleNamespace

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.pool import crew, evaluator
from fabricsearch.simulate.result import Result


class FaultyEngine:
    def __init__(self, spread):
        self.spread = spread
        crew.ALONE_S = crew.WORK_A_HELPER_S = 0
        evaluator._SLOW_PROOF_S = 0.2

    def prove(self):
        if os.environ.get("FAULTY_PROOF") == "wrong":
            raise ValueError("the digest differs")
        if os.environ.get("FAULTY_PROOF") == "crash":
            os._exit(9)
        if (later := Path(os.environ.get("FAULTY_LATER", ""))).is_file():
            act(later.read_text())

    def cpu_limit_s(self, job):
        return 0.3 if {"spin", "steady", "stall"} & {*job.design.csv.split()} else 60

    def build(self, job):
        if job.design.csv == "unbuildable":
            raise Unbuildable("max_cost", "too dear")
        return SimpleNamespace(wiring=SimpleNamespace(key=f"key-{job.task}"), built_by=os.getpid())

    def best_case(self, job, candidate):
        return 1.0, 2.0, 0.5

    def score(self, job, candidate, stage):
        """Each line is a part. The result names the builder, and the process that did each."""
        if job.rivals is not None:
            raise Unbuildable("beaten", repr(job.rivals))
        pids = candidate.built_by, *self.spread(act, job.design.csv.splitlines())
        reason = " ".join(map(str, pids))
        return Result(
            key=candidate.wiring.key,
            stage=stage,
            simulator="test",
            design=job.design,
            reason=reason,
        )


def act(line):
    action, _, argument = line.partition(" ")
    ACTIONS[action](argument)
    return os.getpid()


def spin(_):
    while True:
        pass


def work(seconds):
    until = time.thread_time() + float(seconds)
    while time.thread_time() < until:
        sum(range(10_000))  # Reading the clock is the kernel's time, in which nothing stalls.


def stall(_):
    """Work as `steady` does, and on until the stall's timer has run out.

    That timer counts ticks, and a process that shares its core can miss some of them.
    """
    assert signal.getitimer(signal.ITIMER_VIRTUAL)[0] < 0.05
    work(0.1)
    while signal.getitimer(signal.ITIMER_VIRTUAL)[0]:
        work(0.005)


def hold(folder):
    """Say which process this is, and keep computing until told to go on."""
    Path(folder, "pid.partial").write_text(str(os.getpid()))
    Path(folder, "pid.partial").rename(Path(folder, "pid"))
    wait(folder)


def wait(folder):
    while not Path(folder, "go").exists():
        work(0.02)


def grow_until_killed(size):
    """As the kernel's out-of-memory killer does."""
    kept = b"x" * int(size)
    os.kill(os.getpid(), signal.SIGKILL)
    return kept


ACTIONS = {
    "fine": lambda _: None,
    "raise": lambda _: 1 / 0,
    "segfault": lambda _: ctypes.string_at(0),
    "abort": lambda _: os.abort(),
    "exit": lambda _: os._exit(3),
    "spin": spin,
    "work": work,
    "steady": lambda _: work(0.1),
    "stall": stall,
    "hold": hold,
    "wait": wait,
    "deadlock": lambda _: threading.Event().wait(),
    "allocate": lambda size: b"x" * int(size),
    "grow": grow_until_killed,
}
