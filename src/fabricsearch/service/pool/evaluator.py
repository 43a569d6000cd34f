"""The life of one evaluator process: read a job, do it, answer."""

import traceback
from typing import BinaryIO

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.pool.crew import Crew, used_s
from fabricsearch.service.pool.events import Crashed, Event, Keyed, Refused, Scored
from fabricsearch.service.pool.heap import Heap
from fabricsearch.service.pool.job import EVENT_FOLLOWS, Engine, Job
from fabricsearch.service.system.frames import frame, read_frame

KEPT_WIRINGS = 4
"""Wirings that wait for their claims. One that has been let go is built again."""
_MAX_REASON_CHARACTERS = 500
_PROOF_LIMIT_S = 60
_SLOW_PROOF_S = 3
"""Twelve times the usual. On such a machine a sound wiring might reach its limit."""


def serve(inward: BinaryIO, outward: BinaryIO, engine: Engine, crew: Crew) -> None:
    """Do jobs until the pool hangs up."""
    built: dict[int, Candidate] = {}
    decoder, heap = msgspec.msgpack.Decoder(Job), Heap()
    crew.report_stalls(outward.fileno())
    while message := read_frame(inward):
        event = _attempt(decoder.decode(message), engine, crew, built)
        crew.end()
        outward.write(EVENT_FOLLOWS + frame(event))
        outward.flush()
        heap.tidy()


def _attempt(job: Job, engine: Engine, crew: Crew, built: dict[int, Candidate]) -> Event:
    started_s = used_s()

    def cpu_s() -> float:
        return used_s() - started_s

    try:
        if job.step == "proof":
            crew.begin(_PROOF_LIMIT_S)
            engine.prove()
            if cpu_s() > _SLOW_PROOF_S:
                return Crashed(job.task, cpu_s(), f"took {cpu_s():.0f} s, which is too slow")
            return Keyed(job.task, cpu_s(), "")
        crew.begin(engine.cpu_limit_s(job))
        candidate = built.pop(job.task, None)
        if job.step == "key":
            candidate = built[job.task] = engine.build(job)
            if len(built) > KEPT_WIRINGS:
                del built[next(iter(built))]
            return Keyed(job.task, cpu_s(), candidate.wiring.key)
        candidate = candidate or engine.build(job)
        if job.step == "best_case":
            best_case = engine.best_case(job, candidate)
            return Refused(job.task, cpu_s(), "effort", "its screen stalled", best_case)
        result = engine.score(job, candidate, job.step)
        return Scored(job.task, cpu_s(), result)
    except Unbuildable as error:
        return Refused(job.task, cpu_s(), error.limit, str(error), error.best_case)
    except InputError as error:
        return Refused(job.task, cpu_s(), "input", str(error))
    except MemoryError:
        return Crashed(job.task, cpu_s(), "ran out of memory")
    except Exception as error:
        traceback.print_exc()
        reason = f"raised {type(error).__name__}: {error}"
        return Crashed(job.task, cpu_s(), reason[:_MAX_REASON_CHARACTERS])
