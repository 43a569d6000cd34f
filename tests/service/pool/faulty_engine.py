"""An engine that really does what the text of the job's design says."""

import ctypes
import os
import signal
import threading
import time
from pathlib import Path
from types import SimpleNamespace

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.pool import evaluator
from fabricsearch.simulate.pieces import PIECE_S, divisible
from fabricsearch.simulate.result import Result


class Site:
    def __init__(self, is_home):
        self.is_home = is_home

    @divisible
    def act(self, line: str, given: bytes) -> int:
        """`away ACTION` is done only on a site that was opened for pieces."""
        assert given == b"given"
        if line.startswith("away "):
            line = "work 0.05" if self.is_home else line.removeprefix("away ")
        return act(line)


class FaultyEngine:
    def __init__(self, spread):
        self.spread = spread
        evaluator._LEAST_LIMIT = 0
        evaluator._SLOW_PROOF_S = 0.2

    def prove(self):
        if os.environ.get("FAULTY_PROOF") == "wrong":
            raise ValueError("the digest differs")
        if os.environ.get("FAULTY_PROOF") == "crash":
            os._exit(9)
        if (later := Path(os.environ.get("FAULTY_LATER", ""))).is_file():
            act(later.read_text())

    def cpu_limit_s(self, job):
        return 0.3 if {"spin", "steady"} & {*job.design.csv.split()} else 60

    def build(self, job):
        if job.design.csv == "unbuildable":
            raise Unbuildable("max_cost", "too dear")
        return SimpleNamespace(wiring=SimpleNamespace(key=f"key-{job.task}"), built_by=os.getpid())

    def site(self, job, candidate, method):
        return method.site(is_home=False)

    def score(self, job, candidate, stage):
        """Each line is a part, and each paragraph a round, divided if it has over two lines.

        The result names the builder, and the process that did each part.
        """
        if job.rivals is not None:
            raise Unbuildable("beaten", repr(job.rivals))
        pids, site = [candidate.built_by], Site(is_home=True)
        for paragraph in job.design.csv.split("\n\n"):
            lines = paragraph.splitlines()
            for line, pid in zip(
                lines, self.spread(site.act, lines, PIECE_S, b"given"), strict=True
            ):
                pids.append(pid)
                if line == "enough":
                    break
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
    """Use so much processor time, and seldom ask how much that has been.

    Linux may switch threads at each such question, so a thread that keeps asking on a shared core
    runs between the ticks by which the evaluator's limit is counted.
    """
    until = time.thread_time() + float(seconds)
    while (left_s := until - time.thread_time()) > 0:
        ask_at = time.monotonic() + left_s
        while time.monotonic() < ask_at:
            pass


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


def start_a_thread(stack_bytes):
    usual = threading.stack_size(int(stack_bytes))
    try:
        threading.Thread().start()
    finally:
        threading.stack_size(usual)


ACTIONS = {
    "fine": lambda _: None,
    "raise": lambda _: 1 / 0,
    "segfault": lambda _: ctypes.string_at(0),
    "abort": lambda _: os.abort(),
    "exit": lambda _: os._exit(3),
    "spin": spin,
    "work": work,
    "steady": lambda seconds: work(seconds or 0.1),
    "enough": lambda _: None,
    "hold": hold,
    "wait": wait,
    "deadlock": lambda _: threading.Event().wait(),
    "allocate": lambda size: b"x" * int(size),
    "thread": start_a_thread,
    "grow": grow_until_killed,
}
