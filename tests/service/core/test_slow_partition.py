"""A real worker, and a partition that reads only so many of its messages a second, in order."""

import itertools
from collections import deque
from unittest.mock import Mock

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.task import Task
from fabricsearch.service.pool.events import Keyed, Scored
from fabricsearch.service.wire.protocol import (
    Active,
    Claim,
    Go,
    Hold,
    Owner,
    Report,
    Routes,
    Stored,
    Submit,
    Tasks,
    Text,
)
from fabricsearch.service.worker.machine import Worker
from fabricsearch.simulate.result import SIMULATOR, Result

TICKS_PER_S, MESSAGES_A_TICK, SECONDS, LAST_S = 10, 8, 90, 30
MOST_PER_S = TICKS_PER_S * MESSAGES_A_TICK / 2
"""A result takes a claim and a submission."""


def saved_per_s(in_flight):
    """In the last seconds of a search that keeps so many tasks at the worker."""
    events, wire, leases = deque(), deque(), itertools.count()
    pool = Mock(pace=1, processes=8, room=16, is_backed_up=lambda _: False, drop=lambda _: None)
    result = Result(key="ab" * 16, stage="screen", simulator="", design=Genome(()))
    pool.key = lambda number, *_: events.append(Keyed(number, 0, result.key))
    pool.score = lambda number, *_: events.append(Scored(number, 0, result))
    worker, owner = Worker(pool, itertools.count()), Owner("server", 1)
    worker.connection("server", True, 0)
    routes = Routes(1, ["server"], [owner], {"campaign": Active("team", SIMULATOR, owner)})
    worker.receive("server", routes, 0)
    worker.receive("server", Text("campaign", "", "{}"), 0)
    saved = [in_flight]
    for tick in range(SECONDS * TICKS_PER_S):
        now = tick / TICKS_PER_S
        tasks = {str(next(leases)): Task("screen", Genome(())) for _ in range(saved[-1])}
        worker.receive("server", Tasks("campaign", "team", None, tasks), now)
        for _ in range(min(MESSAGES_A_TICK, len(wire))):
            if isinstance(message := wire.popleft(), Claim):
                worker.receive("server", Go(message.attempt), now)
            elif isinstance(message, Submit):
                worker.receive("server", Stored(message.attempt, 1, True, 1.0, 1.0, 1), now)
        worker.tick(now)
        worker.advance(now)
        while events:
            worker.evaluated(events.popleft(), now)
        worker.ask(now)
        sent = [message for _, message in worker.unhurried + worker.outgoing]
        worker.unhurried.clear()
        worker.outgoing.clear()
        wire += (message for message in sent if isinstance(message, Claim | Submit | Hold))
        saved.append(sum(isinstance(message, Report) for message in sent))
    return sum(saved[-LAST_S * TICKS_PER_S :]) / LAST_S


def test_a_partition_that_answers_within_a_second_saves_all_that_it_can():
    assert saved_per_s(in_flight=40) > 0.9 * MOST_PER_S


def test_a_partition_that_has_fallen_behind_is_not_swamped_by_repeats():
    assert saved_per_s(in_flight=480) > 0.9 * MOST_PER_S
