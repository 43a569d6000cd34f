"""A job that no longer waits for its claim's answer gives up its place in the window."""

import itertools
from unittest.mock import Mock

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.task import Task
from fabricsearch.service.pool.events import Interrupted, Keyed
from fabricsearch.service.wire.protocol import Active, Claim, Owner, Revoke, Routes, Tasks, Text
from fabricsearch.service.worker.machine import Worker
from fabricsearch.simulate.result import SIMULATOR


def test_claims_go_on_after_many_jobs_lose_their_evaluators_and_are_revoked():
    pool = Mock(pace=1, processes=4, room=16, is_backed_up=lambda _: False)
    worker, owner = Worker(pool, itertools.count()), Owner("server", 1)
    worker.connection("server", True, 0)
    routes = Routes(1, ["server"], [owner], {"campaign": Active("team", SIMULATOR, owner)})
    worker.receive("server", routes, 0)
    worker.receive("server", Text("campaign", "", "{}"), 0)
    for now in range(100):
        tasks = {str(now): Task("screen", Genome(()))}
        worker.receive("server", Tasks("campaign", "team", None, tasks), now)
        worker.advance(now)
        number = pool.key.call_args.args[0]
        worker.evaluated(Keyed(number, 0, "ab" * 16), now)
        worker.outgoing.clear()
        worker.ask(now + 0.1)
        assert any(isinstance(message, Claim) for _, message in worker.outgoing), now
        worker.evaluated(Interrupted(number, 0), now + 0.1)
        worker.receive("server", Revoke(list(tasks)), now + 0.2)
