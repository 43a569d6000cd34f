"""The etcd store against a model of members that are far away, in virtual time."""

from fabricsearch.store.base import Span, Transaction
from tests.service.simulation.loop import now
from tests.store.test_overload import MEMBERS, Distant, run

__all__ = ["run"]
WRITE = Transaction(puts=[(b"k", b"1")])


def test_a_far_voter_is_left_once_a_near_one_is_back(run):
    machines = Distant(0.9, MEMBERS[3:])

    async def work(store):
        await store.commit(WRITE)
        machines.hung |= {*MEMBERS[1:3]}
        await store.commit(WRITE)
        machines.hung.clear()
        for _ in range(3):
            await store.commit(WRITE)
        began = now()
        await store.commit(WRITE)
        await store.read(Span(b"k"))
        assert now() - began < 0.1

    run(machines, work)


def test_a_commit_is_waited_for_while_every_call_is_slow(run):
    machines = Distant(0, MEMBERS)

    async def work(store):
        await store.read()
        machines._delays_s = dict.fromkeys(MEMBERS, 3)
        assert await store.commit(WRITE) == 1

    run(machines, work)
