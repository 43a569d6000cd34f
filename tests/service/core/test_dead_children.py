"""A breeder's or planner's death is its machine's fault, and an endless step is not."""

import asyncio
import contextlib
import io
import signal

import msgspec
import pytest
import uvloop

from fabricsearch.service.common.errors import TRANSIENT
from fabricsearch.service.server.breeder import process
from fabricsearch.service.server.breeder.processes import BreederProcesses
from fabricsearch.service.server.breeder.steps import Outcome, Start, Step
from fabricsearch.service.system.frames import frame, read_frame
from tests.service.simulation.world import campaign_named

START = Start("id", "team", "1.1", campaign_named("any", 10).model_dump_json().encode(), None, [])
STEP = Step(
    now=0,
    budget=10,
    results=b"",
    caught_up=True,
    messages=[],
    left=[],
    wants_cut=True,
    wants_progress=False,
    wants_handover=False,
)


@pytest.mark.parametrize("victim", ["_breeder", "_planner"])
def test_writing_to_a_killed_child_is_a_fault_of_the_machine(victim):
    """Servers run on uvloop, whose closed transports raise RuntimeError."""

    async def kill_and_step():
        async with contextlib.aclosing(BreederProcesses()) as breeders, breeders(START) as stepper:
            child = getattr(stepper, victim)
            child.process.kill()
            with contextlib.suppress(RuntimeError):
                while True:
                    child.writer.write(b"\0")
                    await asyncio.sleep(0.01)
            with pytest.raises(TRANSIENT):
                await stepper(STEP)

    uvloop.run(kill_and_step())


def test_a_step_that_never_ends_fails_its_campaign_with_the_cause(monkeypatch):
    def spin(*_):
        while True:
            pass

    monkeypatch.setattr(process, "_STEP_LIMIT_S", 0.5)
    monkeypatch.setattr(process, "configure_logging", lambda _: None)
    monkeypatch.setattr(process, "Breeder", spin)
    outward, handler = io.BytesIO(), signal.getsignal(signal.SIGVTALRM)
    try:
        process._breed(START, io.BytesIO(frame(STEP)), outward)
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        signal.signal(signal.SIGVTALRM, handler)
    outward.seek(0)
    outcome = msgspec.msgpack.decode(read_frame(outward), type=Outcome)
    assert "processor time" in outcome.error
