"""The life of one evaluator process: read a job, do it, answer."""

import faulthandler
import os
import signal
import time
import traceback
from functools import partial
from typing import BinaryIO

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.kernels.threads import THREADS
from fabricsearch.service.pool import events
from fabricsearch.service.pool.events import Crashed, Event, Keyed, Paused, Refused, Scored, Worked
from fabricsearch.service.pool.heap import Heap
from fabricsearch.service.pool.interning import Receiver
from fabricsearch.service.pool.job import Engine, Job
from fabricsearch.service.pool.sites import Sites
from fabricsearch.service.pool.turns import DoPiece, Turns
from fabricsearch.service.system.frames import frame, read_frame
from fabricsearch.simulate.given_up import GivenUp
from fabricsearch.simulate.result import ALL_STAGES, PutOff

KEPT_WIRINGS = 32
"""Wirings that wait for their claims. One that has been let go is built again."""
_MAX_REASON_CHARACTERS = 500
_LEAST_LIMIT = 30
"""In times a part's counted work, so that a part that is known to be long is not called hung."""
_PROOF_LIMIT_S = 60
_SLOW_PROOF_S = 8
"""Six times the usual. On such a machine a sound wiring might reach its limit."""

_JOB = msgspec.msgpack.Decoder(Job)


def used_s() -> float:
    """While a timer is set, Linux moves the process's own clock only by ticks."""
    return time.thread_time() + THREADS.used_s


class EvaluatorLoop:
    """Answers jobs in order, each with one event."""

    def __init__(self, inward: BinaryIO, outward: BinaryIO, engine: Engine, turns: Turns) -> None:
        self._inward, self._outward = inward, outward
        self._engine, self._turns = engine, turns
        self._built: dict[int, Candidate] = {}
        self._sites, self._heap = Sites(engine, turns), Heap()
        self._receiver = Receiver()
        self._began_s = 0.0
        """The time up to its last answer. All that it does after that counts for the next."""

    def run(self) -> None:
        """Do jobs until the pool hangs up. A hang logs its stack, and ends the process."""
        faulthandler.register(signal.SIGPROF, chain=True)
        while True:
            self._answer(self._attempt(self._read()))
            self._heap.tidy()

    def _read(self) -> Job:
        if not (message := read_frame(self._inward)):
            os._exit(0)
        job = self._receiver.restored(_JOB.decode(message))
        THREADS.count = job.threads
        for task in job.forget:
            self._built.pop(task, None)
        return job

    def _answer(self, event: Event) -> None:
        self._began_s += event.cpu_s
        self._outward.write(frame(event))
        self._outward.flush()

    def _cpu_s(self) -> float:
        return used_s() - self._began_s

    def _attempt(self, job: Job) -> Event:
        try:
            return self._prove(job) if job.step == "proof" else self._do(job)
        except (GivenUp, PutOff) as error:
            return Refused(job.task, self._cpu_s(), error.limit, str(error), 0, error.best_case)
        except Unbuildable as error:
            return Refused(job.task, self._cpu_s(), error.limit, str(error), error.excess)
        except InputError as error:
            return Refused(job.task, self._cpu_s(), "input", str(error))
        except MemoryError:
            return Crashed(job.task, self._cpu_s(), events.OUT_OF_MEMORY)
        except Exception as error:
            if error.args == ("can't start new thread",):  # There was no room for its stack.
                return Crashed(job.task, self._cpu_s(), events.OUT_OF_MEMORY)
            traceback.print_exc()
            reason = f"raised {type(error).__name__}: {error}"
            return Crashed(job.task, self._cpu_s(), reason[:_MAX_REASON_CHARACTERS])

    def _prove(self, job: Job) -> Event:
        self._turns.begin(None, partial(_restart_limit, _PROOF_LIMIT_S))
        self._engine.prove()
        if (cpu_s := self._cpu_s()) > _SLOW_PROOF_S:
            return Crashed(job.task, cpu_s, f"took {cpu_s:.0f} s, which is too slow")
        return Keyed(job.task, cpu_s, "")

    def _do(self, job: Job) -> Event:
        limit = partial(_restart_limit, (1 + job.overruns) * self._engine.cpu_limit_s(job))
        self._turns.begin(partial(self._pause, job.task), limit, job.is_hurried)
        if job.piece:
            outcome = self._sites.do(job, job.piece)
            return Worked(job.task, self._cpu_s(), outcome)
        self._sites.give_way()
        if job.earlier:
            result = self._engine.reprice(job, job.earlier)
            return Scored(job.task, self._cpu_s(), result)
        if job.step in ALL_STAGES:
            candidate = self._built.pop(job.task, None) or self._engine.build(job)
            result = self._engine.score(job, candidate, job.step)
            return Scored(job.task, self._cpu_s(), result)
        candidate = self._built[job.task] = self._engine.build(job)
        if len(self._built) > KEPT_WIRINGS:
            del self._built[next(iter(self._built))]
        return Keyed(job.task, self._cpu_s(), candidate.wiring.key)

    def _pause(self, task: int, awaited: events.Awaited, do: DoPiece | None) -> list[bytes]:
        """The pool takes back the jobs that were queued behind this one, so they are skipped."""
        self._built.clear()
        self._sites.close()
        self._answer(Paused(task, self._cpu_s(), awaited))
        while (job := self._read()).step != "resume":
            if job.task == task and job.piece and do:
                outcome = do(job.piece.parts)
                self._answer(Worked(task, self._cpu_s(), outcome))
        return job.outcomes


def _restart_limit(limit_s: float, ahead_s: float) -> None:
    """The timer runs only while the process does, and its signal reaches even compiled code."""
    signal.setitimer(signal.ITIMER_PROF, max(limit_s, _LEAST_LIMIT * ahead_s))
