"""A child that stops advancing is given up, whatever its state, and a slow one is not."""

import contextlib
import time

import pytest

from fabricsearch.service.system import watch
from fabricsearch.service.system.forks import Forks
from fabricsearch.service.system.frames import frame, read_frame
from tests.waiting import traced


def serve(inward, outward):
    if read_frame(inward) == frame("sleep")[4:]:
        time.sleep(600)
    while time.process_time() < 2:
        pass
    outward.write(frame("done"))
    outward.flush()


@pytest.fixture
async def child(monkeypatch):
    with contextlib.closing(Forks("tests.service.pool.test_watch")) as forks:
        child = await forks.fork()
        monkeypatch.setattr(watch, "_IDLE_LOOKS", 4)
        yield child
        child.end()


async def test_one_that_computes_is_waited_for(child):
    child.writer.write(frame("compute"))
    assert b"done" in await child.answer()


async def test_one_that_sleeps_is_given_up(child):
    child.writer.write(frame("sleep"))
    with pytest.raises(ConnectionError, match="sleeping"):
        await child.answer()


async def test_one_that_a_debugger_holds_is_given_up(child):
    with traced(child.process.pid), pytest.raises(ConnectionError, match="tracing"):
        await child.answer()
