"""A child that stops advancing is given up, whatever its state, and a slow one is not."""

import contextlib
import time
from types import SimpleNamespace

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


def test_children_are_looked_for_only_if_it_has_not_computed_itself():
    """That reads about every process of the machine."""
    own_s, searches = [0], []
    busy_child = SimpleNamespace(cpu_times=lambda: (len(searches), 0))
    watched = watch.Watch(
        SimpleNamespace(
            status=lambda: "sleeping",
            cpu_times=lambda: (own_s[0], 0),
            children=lambda: searches.append(1) or [busy_child],
        )
    )
    for own_s[0] in range(1, 5):
        watched.look(with_children=True)
    assert not searches
    for _ in range(3):
        watched.look(with_children=True)
    assert (len(searches), watched.idle_looks) == (3, 0)
