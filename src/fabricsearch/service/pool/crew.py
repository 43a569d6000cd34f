"""Run the parts of a long score in forked helpers, and tell slow progress from a hang."""

import contextlib
import faulthandler
import fcntl
import multiprocessing
import os
import resource
import signal
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from multiprocessing.connection import Connection, wait
from typing import Any

from fabricsearch.service.system.lifetime import ctrl_c_held, die_with
from fabricsearch.simulate.parts import Outcome, Part

ALONE_S = 4.0
"""A task gets helpers only after this much processor time. Most end sooner."""
WORK_A_HELPER_S = 0.1
"""And it earns each fork with this much more, which bounds the waste if its parts are tiny."""
STALL_SHARE = 1 / 12
"""A part that has used this share of its limit has stalled. That is a suspicion, not a verdict."""

_FORK = multiprocessing.get_context("fork")


def used_s() -> float:
    """Helpers included. While a timer is set, Linux moves the process's own clock only by ticks."""
    helpers = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.thread_time() + helpers.ru_utime + helpers.ru_stime


class Crew:
    """A `Spread` for one machine. Processes forked from its maker share `cores - 1` seats.

    A process that takes n seats forks n + 1 helpers and waits for them. A seat is a lock on one
    byte of a file, which the kernel frees however its holder ends. Helpers only ever save time:
    whatever becomes of one, its parent does the missing part itself, and meets any error there.
    A helper ends if it stalls, so that a part that hangs uses up its limit only once.
    """

    def __init__(self, cores: int) -> None:
        self._seats = cores - 1
        self._locks = tempfile.TemporaryFile()  # noqa: SIM115
        self._limit_s, self._alone_until_s = 0.0, used_s() + ALONE_S
        self._has_stalled = False

    def report_stalls(self, descriptor: int) -> None:
        """From now on a stall logs the stack and sends a byte, even from within compiled code."""
        signal.signal(signal.SIGVTALRM, self._note_stall)
        faulthandler.register(signal.SIGVTALRM, chain=True)
        os.set_blocking(descriptor, False)  # Only for Python's check: one byte never has to wait.
        signal.set_wakeup_fd(descriptor)
        os.set_blocking(descriptor, True)

    def begin(self, limit_s: float) -> None:
        """Start a task. The process is killed if it computes this long without ending a part."""
        self._limit_s, self._alone_until_s = limit_s, used_s() + ALONE_S
        self._has_stalled = False
        self._note_progress()

    def end(self) -> None:
        """Stop the task's timers."""
        self.begin(0)

    def __call__(
        self, work: Callable[[Part], Outcome], parts: Sequence[Part], /
    ) -> Iterator[Outcome]:
        """Each part's outcome, in order."""
        done = 0
        while done < len(parts):
            if len(parts) - done > 1 and used_s() >= self._alone_until_s:
                for outcome in self._forked(work, parts[done:]):
                    done += 1
                    self._note_progress()
                    yield outcome
            if done < len(parts):
                yield self._do(work, parts[done])
                done += 1

    def _do(self, work: Callable[[Part], Outcome], part: Part) -> Outcome:
        self._note_progress()
        outcome = work(part)
        self._note_progress()
        return outcome

    def _note_progress(self) -> None:
        # These timers run only while the process does, and their signals reach even compiled code.
        signal.setitimer(signal.ITIMER_PROF, self._limit_s)
        signal.setitimer(signal.ITIMER_VIRTUAL, STALL_SHARE * self._limit_s)

    def _note_stall(self, *_: object) -> None:
        self._has_stalled = True

    def _forked(self, work: Callable[[Part], Outcome], parts: Sequence[Part]) -> Iterator[Outcome]:
        """The first outcomes: all of them, unless no seat is free or a helper is lost."""
        with contextlib.ExitStack() as stack, contextlib.suppress(EOFError, OSError):
            stack.callback(fcntl.lockf, self._locks, fcntl.LOCK_UN)
            if seats := self._take_seats(len(parts) - 1):
                self._alone_until_s += (seats + 1) * WORK_A_HELPER_S
                helpers = [stack.enter_context(self._helper(work, parts)) for _ in range(seats + 1)]
                yield from _in_order(helpers, len(parts))

    def _take_seats(self, wanted: int) -> int:
        taken = 0
        for seat in range(self._seats):
            if taken < wanted:
                with contextlib.suppress(OSError):
                    fcntl.lockf(self._locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, seat)
                    taken += 1
        return taken

    @contextlib.contextmanager
    def _helper(
        self, work: Callable[[Part], Outcome], parts: Sequence[Part]
    ) -> Iterator[Connection]:
        parent, (ours, theirs) = os.getpid(), _FORK.Pipe()

        def serve() -> None:
            with contextlib.suppress(BaseException):
                ours.close()
                die_with(parent)
                # If a part has stalled and yet ended, this task's parts are merely slow.
                signal.signal(
                    signal.SIGVTALRM, signal.SIG_IGN if self._has_stalled else signal.SIG_DFL
                )
                self._alone_until_s = 0
                while True:
                    index = theirs.recv()
                    theirs.send((index, self._do(work, parts[index])))
            os._exit(0)

        helper = _FORK.Process(target=serve)
        with ours:
            try:
                with theirs, ctrl_c_held():
                    helper.start()
                yield ours
            finally:
                if helper.pid:
                    helper.kill()
                    helper.join()


def _in_order(helpers: list[Connection], count: int) -> Iterator[Any]:
    """Give each helper the next part whenever it is free."""
    waiting, outcomes = iter(range(count)), {}
    for helper in helpers:
        helper.send(next(waiting))
    for wanted in range(count):
        while wanted not in outcomes:
            ready = wait(helpers)
            for helper in filter(ready.__contains__, helpers):
                index, outcomes[index] = helper.recv()
                if (following := next(waiting, None)) is not None:
                    helper.send(following)
        yield outcomes.pop(wanted)
