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
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from multiprocessing.connection import Connection, wait

from fabricsearch.service.system.lifetime import ctrl_c_held, die_with
from fabricsearch.simulate.parts import Outcome, Part

ALONE_S = 4.0
"""A task gets helpers only after this much processor time, or if its parts promise twice that."""
WORK_A_HELPER_S = 0.1
"""And it earns each fork with this much more, which bounds the waste if its parts are tiny."""
STALL_SHARE = 1 / 12
"""A part that has used this share of its limit has stalled. That is a suspicion, not a verdict."""

_FAIR_SAMPLE = 4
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
        done, began_s = 0, used_s()
        while done < len(parts):
            left, now_s = len(parts) - done, used_s()
            promised_s = left * (now_s - began_s) / max(done, _FAIR_SAMPLE)
            early_s = ALONE_S if promised_s > 2 * ALONE_S else 0
            if left > 1 and now_s + early_s >= self._alone_until_s:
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
        """The first outcomes: all of them, unless no seat is free or a helper is lost.

        Each helper gets the next part whenever it is free. More join as other tasks free seats.
        """
        other_seats, waiting = list(range(self._seats)), deque(range(len(parts)))
        helpers: list[Connection] = []
        outcomes: dict[int, Outcome] = {}
        with contextlib.ExitStack() as stack, contextlib.suppress(EOFError, OSError):
            stack.callback(fcntl.lockf, self._locks, fcntl.LOCK_UN)
            for wanted in range(len(parts)):
                while wanted not in outcomes:
                    while waiting and self._take_seat(other_seats):
                        for _ in range(1 if helpers else 2):
                            helpers.append(stack.enter_context(self._helper(work, parts)))
                            helpers[-1].send(waiting.popleft())
                            self._alone_until_s += WORK_A_HELPER_S
                    if not helpers:
                        return
                    for helper in filter(wait(helpers).__contains__, helpers):
                        index, outcomes[index] = helper.recv()
                        if waiting:
                            helper.send(waiting.popleft())
                yield outcomes.pop(wanted)

    def _take_seat(self, seats: list[int]) -> bool:
        """Lock one of them, and strike it from the list."""
        for seat in seats:
            with contextlib.suppress(OSError):
                fcntl.lockf(self._locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, seat)
                seats.remove(seat)
                return True
        return False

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
