"""The life of one evaluator process: read a job, do it, answer."""

import signal
import socket
import time
import traceback

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Wiring
from fabricsearch.service.pool.events import Crashed, Event, Keyed, Refused, Scored
from fabricsearch.service.pool.job import LENGTH, Engine, Job, frame

KEPT_WIRINGS = 4
"""Wirings that wait for their claims. One that has been let go is built again."""
_MAX_REASON_CHARACTERS = 500


def serve(connection: socket.socket, engine: Engine) -> None:
    """Do jobs until the pool hangs up."""
    wirings: dict[int, Wiring] = {}
    decoder = msgspec.msgpack.Decoder(Job)
    with connection.makefile("rb") as incoming:
        while header := incoming.read(LENGTH.size):
            job = decoder.decode(incoming.read(LENGTH.unpack(header)[0]))
            connection.sendall(frame(_attempt(job, engine, wirings)))


def _attempt(job: Job, engine: Engine, wirings: dict[int, Wiring]) -> Event:
    started_s = time.process_time()

    def cpu_s() -> float:
        return time.process_time() - started_s

    try:
        # This timer runs only while the process does, and its signal kills even compiled code.
        signal.setitimer(signal.ITIMER_PROF, engine.cpu_limit_s(job))
        wiring = wirings.pop(job.task, None)
        if job.step == "key":
            wiring = wirings[job.task] = engine.build(job)
            if len(wirings) > KEPT_WIRINGS:
                del wirings[next(iter(wirings))]
            return Keyed(job.task, cpu_s(), wiring.key)
        result = engine.score(job, wiring or engine.build(job), job.step)
        return Scored(job.task, cpu_s(), result)
    except InputError as error:
        limit = error.limit if isinstance(error, Unbuildable) else "input"
        return Refused(job.task, cpu_s(), limit, str(error))
    except MemoryError:
        return Crashed(job.task, cpu_s(), "ran out of memory")
    except Exception as error:
        traceback.print_exc()
        reason = f"raised {type(error).__name__}: {error}"
        return Crashed(job.task, cpu_s(), reason[:_MAX_REASON_CHARACTERS])
