"""The etcd store against a model of busy machines, in virtual time."""

import asyncio
import contextlib
from collections import Counter
from functools import partial

import pytest

from fabricsearch.service.log.writes import landed, until_answered
from fabricsearch.store import etcd
from fabricsearch.store.base import Span, Transaction, Unavailable
from fabricsearch.store.etcd_grpc import Members
from fabricsearch.store.etcd_member import EtcdConfig, refusal
from fabricsearch.store.etcd_messages import CLASSES
from tests.service.simulation.loop import now, run_virtually

MEMBERS = tuple(f"http://{name}" for name in "abcde")
IDS = {url: number for number, url in enumerate(MEMBERS, 1)}
CALL_S, SPAN_S, HANDSHAKE_S = 0.002, 0.00005, 0.008


class Machines(Members):
    """One processor does everything in turn, also for callers who have left.

    A call needs a connection to itself, which is closed if the call is given up.
    """

    def __init__(self, slowness):
        super().__init__(0, None)
        self.slowness, self.term, self.hung = slowness, 1, set()
        self.handshakes = self.revision = 0
        self._idle, self._busy_until = Counter(), 0.0

    async def exchange(self, member, method, message):
        request, term = CLASSES["TxnRequest"].FromString(message), self.term
        if self._idle[member]:
            self._idle[member] -= 1
        else:
            self.handshakes += 1
            await self._work(HANDSHAKE_S)
        self.revision += any(each.HasField("request_put") for each in request.success)
        header = {"revision": self.revision, "raft_term": term, "member_id": IDS[member]}
        await self._work(CALL_S + SPAN_S * len(request.success))
        if member in self.hung or term != self.term:
            await asyncio.Event().wait()
        self._idle[member] += 1
        if method == "MemberList":
            listed = [{"id": IDS[url], "client_urls": [url]} for url in MEMBERS]
            return CLASSES["MemberListResponse"](header=header, members=listed).SerializeToString()
        asked = [each.request_range.revision or header["revision"] for each in request.success]
        pairs = [{"key": b"k", "value": b"1", "mod_revision": revision} for revision in asked]
        pages = [{"response_range": {"kvs": [pair]}} for pair in pairs]
        reply = CLASSES["TxnResponse"](header=header, succeeded=True, responses=pages)
        return reply.SerializeToString()

    async def _work(self, seconds):
        self._busy_until = max(self._busy_until, now()) + seconds * self.slowness
        await asyncio.sleep(self._busy_until - now())


@pytest.fixture
def run(monkeypatch):
    def with_store(machines, work):
        async def main():
            config = EtcdConfig(endpoints=MEMBERS, cluster_id=0, quota_bytes=0, folder=".")
            return await work(etcd.EtcdStore(config))

        monkeypatch.setattr(etcd, "Members", lambda *_: machines)
        return run_virtually(main())

    return with_store


async def commits_beside_readers(store, seconds=60):
    """Four writers, and 30 reads a second that come whether or not earlier ones were answered."""
    acknowledged = []

    async def write():
        while now() < seconds:
            with contextlib.suppress(Unavailable):
                acknowledged.append(await store.commit(Transaction(puts=[(b"k", b"1")])))
            await asyncio.sleep(0.05)

    async def read():
        known = max(acknowledged, default=0)
        with contextlib.suppress(Unavailable):
            assert (await store.read(*[Span(b"k")] * 17)).revision >= known

    async with asyncio.TaskGroup() as tasks:
        for _ in range(4):
            tasks.create_task(write())
        while now() < seconds:
            tasks.create_task(read())
            await asyncio.sleep(1 / 30)
    return len(acknowledged)


def test_busy_machines_save_in_proportion(run):
    busy, four_times_busier = Machines(slowness=15), Machines(slowness=60)
    saved = run(busy, commits_beside_readers)
    assert run(four_times_busier, commits_beside_readers) > saved / 8 > 50
    assert four_times_busier.handshakes < 20


class Distant(Machines):
    """Idle machines behind slow links. Every call is answered in the end."""

    def __init__(self, delay_s, members):
        super().__init__(slowness=1)
        self._delays_s = dict.fromkeys(members, delay_s)

    async def exchange(self, member, method, message):
        await asyncio.sleep(self._delays_s.get(member, 0))
        return await super().exchange(member, method, message)


class SlowDisks(Machines):
    """Syncs of 0.2 s on loaded machines. A call waits for a few of them, or for one batch."""

    async def exchange(self, member, method, message):
        request = CLASSES["TxnRequest"].FromString(message)
        is_local = any(each.request_range.serializable for each in request.success)
        await asyncio.sleep(0.15 if method == "MemberList" else 0.8 if is_local else 2)
        return await super().exchange(member, method, message)


def test_slow_disks_on_loaded_machines_refuse_no_read(run):
    """A partition saves nothing of a campaign until several reads in a row have been answered."""

    async def work(store):
        await store.read(Span(b"k"))
        async with asyncio.TaskGroup() as tasks:
            while now() < 60:
                tasks.create_task(store.read(*[Span(b"k")] * 3))
                await asyncio.sleep(0.1)

    run(SlowDisks(slowness=1), work)


@pytest.mark.parametrize("spans", [3, 40])
def test_a_read_that_is_repeated_gets_its_turn_among_a_crowd(run, spans):
    """Each call for reads takes longer than a read may be left waiting."""

    async def work(store):
        async def read():
            with contextlib.suppress(Unavailable):
                await store.read(Span(b"k"))

        async def crowd(tasks):
            while now() < 90:
                tasks.create_task(read())
                await asyncio.sleep(1 / 60)

        answered = 0
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(crowd(tasks))
            while now() < 90:
                await until_answered(lambda: store.read(*[Span(b"k")] * spans))
                answered += 1
        return answered

    assert run(Distant(1.5, MEMBERS), work) >= 10


@pytest.mark.parametrize("call_s", [0.24, 0.5, 1, 2])
def test_starved_machines_go_on_saving(run, call_s):
    """Between the 500th call's time and the 1,000th, there is a commit for every 20 calls."""
    first_half, whole = (
        run(Machines(call_s / CALL_S), partial(commits_beside_readers, seconds=calls * call_s))
        for calls in (500, 1000)
    )
    assert whole - first_half >= 25


@pytest.mark.parametrize(
    ("delay_s", "slow"),
    [(7, MEMBERS[:2]), (5, MEMBERS), (7, MEMBERS)],
    ids=["a minority", "all", "all, past the limit"],
)
def test_saving_goes_on_while_answers_take_seconds(run, delay_s, slow):
    assert run(Distant(delay_s, slow), commits_beside_readers) > 0


@pytest.mark.parametrize("fault", ["hung member", "new leader"])
def test_a_lost_commit_is_given_up_soon_and_the_next_lands(run, fault):
    machines = Machines(slowness=1)

    async def work(store):
        write = Transaction(puts=[(b"k", b"1")])
        await store.commit(write)
        lost = asyncio.create_task(store.commit(write))
        await asyncio.sleep(CALL_S / 2)
        if fault == "hung member":
            machines.hung.add(MEMBERS[0])
        else:
            machines.term += 1
        with pytest.raises(Unavailable):
            await lost
        assert await store.commit(write) == 3
        assert now() < 0.6

    run(machines, work)


@pytest.mark.parametrize("delay_s", [3, 5, 15])
@pytest.mark.parametrize("hung", [1, 2])
def test_voters_that_hang_after_a_slow_spell_are_soon_passed_over(run, delay_s, hung):
    machines = Distant(delay_s, MEMBERS)

    async def work(store):
        write = Transaction(puts=[(b"k", b"1")])
        for _ in range(5):
            await until_answered(lambda: store.commit(write))
        machines._delays_s = {}
        voters = await store._witnesses.others(store._failover.member)
        machines.hung.update(voter.endpoint for voter in voters[:hung])
        began = now()
        await store.commit(write)
        assert now() - began < 4 * hung + 1

    run(machines, work)


def test_a_commit_that_is_only_slow_is_waited_for(run):
    machines = Machines(slowness=1)

    async def work(store):
        await store.read()
        machines.slowness = 3 / CALL_S
        slow = asyncio.create_task(store.commit(Transaction(puts=[(b"k", b"1")])))
        await asyncio.sleep(CALL_S)
        machines.slowness = 1
        assert await slow == 1 and now() > 3

    run(machines, work)


def test_a_slow_commit_is_acknowledged_while_the_machines_stay_slow(run):
    machines = Machines(slowness=1)

    async def work(store):
        await store.read()
        machines.slowness = 3 / CALL_S
        assert await store.commit(Transaction(puts=[(b"k", b"1")])) == 1

    run(machines, work)


class SlowCommits(Machines):
    """Each commit takes 8 s to land. As etcd does, a member gives up waiting for it after 6.6 s."""

    async def exchange(self, member, method, message):
        request = CLASSES["TxnRequest"].FromString(message)
        if any(each.HasField("request_put") for each in request.success):
            asyncio.get_running_loop().call_later(8, setattr, self, "revision", 1)
            await asyncio.sleep(6.6)
            raise refusal("etcdserver: request timed out")
        reply = await super().exchange(member, method, message)
        if method == "Txn" and not self.revision:
            for outcome in (reply := CLASSES["TxnResponse"].FromString(reply)).responses:
                outcome.response_range.ClearField("kvs")
            return reply.SerializeToString()
        return reply


@pytest.mark.parametrize("slowest_s", [0, 1], ids=["our limit is first", "etcd's is"])
def test_a_commit_that_etcd_does_not_wait_for_is_found_to_have_landed(run, slowest_s):
    async def work(store):
        await store.read()
        store._failover.slowest_s = slowest_s
        assert await landed(store, Transaction(puts=[(b"k", b"1")])) and 8 < now() < 30

    run(SlowCommits(slowness=1), work)


def test_reads_in_a_row_do_not_each_miss_a_call(run):
    """Another caller always has a read waiting, so a call would leave as soon as one is back."""

    async def work(store):
        async def others(tasks):
            while True:
                tasks.append(asyncio.create_task(store.read(Span(b"k"))))
                await asyncio.sleep(0.1)

        async def ten_in_a_row():
            await store.read(Span(b"k"))
            began = now()
            for _ in range(10):
                await store.read(Span(b"k"))
            return now() - began

        await ten_in_a_row()
        alone_s, tasks = await ten_in_a_row(), []
        tasks.append(asyncio.create_task(others(tasks)))
        assert await ten_in_a_row() < 1.2 * alone_s
        for task in tasks:
            task.cancel()

    run(Distant(0.3, MEMBERS), work)
