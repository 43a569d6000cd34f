"""The promises hold on many seeds, and the simulation notices when they are broken on purpose."""

import itertools
import json
import os
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from fabricsearch.fabric.design import CableList
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Cursor
from fabricsearch.service.log.records import Header, decode
from fabricsearch.service.log.summaries import Draft
from fabricsearch.service.log.writes import Ratchet, landed
from fabricsearch.service.server.breeder.machine import Breeder
from fabricsearch.service.server.partition.machine import Partition
from fabricsearch.service.server.partition.shell import PartitionShell
from fabricsearch.service.server.reader.payable import Shown
from fabricsearch.service.server.reader.tally import StageTally
from fabricsearch.service.server.reuse.backlog import Backlog
from fabricsearch.service.worker.machine import Worker
from fabricsearch.store.base import Span
from tests.service.core.test_campaigns import put_away
from tests.service.core.test_reuse import quote
from tests.service.core.worlds import simulated
from tests.service.simulation.checks import check_front_changes
from tests.service.simulation.dividing import dividing
from tests.service.simulation.mixing import mix
from tests.service.simulation.promises import Broken
from tests.service.simulation.reusing import check_reused
from tests.service.simulation.scenario import simulate
from tests.service.simulation.store import MemoryStore
from tests.service.simulation.writes import every_write_is_made


@pytest.mark.parametrize("first", range(0, 200, 10))
def test_the_promises_hold(first):
    for seed in range(first, first + 10):
        print(f"to replay: python -m validation.simulation {seed}")
        simulate(seed)


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_the_promises_hold_with_copies_on_workers(first):
    for seed in range(first, first + 10):
        print(f"seed {seed}")
        with dividing() as copies:
            simulate(seed)
        assert copies


@pytest.mark.parametrize("seed", range(15, 25))
def test_the_promises_hold_while_users_ask_for_textbook_builds(seed):
    print(f"to replay: python -m validation.simulation --mixed {seed}")
    mix(seed)


def test_an_extension_does_not_try_a_design_again_that_hung_before_it_had_a_key():
    simulate(1005)


def test_the_seeds_make_every_kind_of_write():
    @simulated(wirings=600)
    async def list_a_searched_wiring(world):
        """In the seeds, a user's list is seldom one that an ended search has found."""
        campaign = await put_away(world, 100)
        saved = world.store.results[campaign]
        found = {r["key"] for r in saved} - {r["key"] for r in saved if r["stage"] == "fine"}
        lists = (CableList(csv=f"list {number}") for number in range(10_000))
        design = next(each for each in lists if world.physics.key_of(each) in found)
        await world.call(lambda api: api.evaluate(None, campaign, design, "fine"))
        assert world.store.select(layout.first_finds(campaign))

    with every_write_is_made() as missed:
        list_a_searched_wiring()
        for seed in itertools.takewhile(lambda _: missed(), range(1, 200, 2)):
            simulate(seed)


def test_a_seed_replays_exactly_under_any_hash_seed():
    def replay(hash_seed):
        command = [sys.executable, "-m", "validation.simulation", "7"]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        return subprocess.check_output(command, env=environment, cwd=Path(__file__).parents[3])

    assert replay("1") == replay("2") == f"fingerprint {simulate(7)}\n".encode()


def acknowledge_before_the_commit(patch):
    async def commit(self, transaction):
        store = self._context.store
        while not isinstance(store, MemoryStore):
            store = store._store
        self._machine.committed(store.revision + 1)
        self._flush()
        await self._context.store.commit(transaction)
        return True

    patch.setattr(PartitionShell, "_commit", commit)


def drop_the_fence(patch):
    holds = MemoryStore.holds
    patch.setattr(MemoryStore, "holds", lambda self, g: g.key.startswith(b"h/") or holds(self, g))


def drop_the_gate(patch):
    begin = Partition.begin_commit

    def begin_commit(self):
        transaction = begin(self)
        return transaction and transaction._replace(guards=transaction.guards[:1])

    patch.setattr(Partition, "begin_commit", begin_commit)


def never_retry(patch):
    tell = Worker._tell_partition

    def tell_once(self, job, now):
        tell(self, job, now)
        job.retry_at = float("inf")

    patch.setattr(Worker, "_tell_partition", tell_once)


def never_reissue(patch):
    patch.setattr(Breeder, "_sweep", lambda self, now: None)


def read_lanes_at_different_revisions(patch):
    read = Cursor._read

    async def read_in_turn(self, lanes, **how):
        revision = max([await read(self, [lane], **how) for lane in lanes])
        for lane in lanes:
            if not lane.has_more:
                self.marks[lane.partition].complete_to = revision
        return revision

    patch.setattr(Cursor, "_read", read_in_turn)


def create_without_a_ratchet(patch):
    patch.setattr(Ratchet, "landed", lambda self, made, *_: landed(self._store, made))


def skip_lost_repricings(patch):
    patch.setattr(Backlog, "lost", lambda self, result: self.refused(result, "lost"))


def skip_an_earlier_result(patch):
    add = Backlog.add
    patch.setattr(Backlog, "add", lambda self, results, whole: add(self, [*results][1:], whole))


def list_a_member_twice(patch):
    after = StageTally.members_after
    patch.setattr(StageTally, "members_after", lambda self, position: after(self, position - 1))
    parts = Shown.parts
    patch.setattr(Shown, "parts", lambda *each: parts(*each[:-1], max(0, each[-1] - 1)))


def forget_the_idempotency_key(patch):
    apply = MemoryStore.apply

    def apply_and_forget(self, transaction):
        for span in transaction.deletes:
            if span.start.startswith(layout.HEADERS) and span.start in self.entries:
                request = Span(decode(self.entries[span.start], Header).request)
                transaction = transaction._replace(deletes=[*transaction.deletes, request])
        return apply(self, transaction)

    patch.setattr(MemoryStore, "apply", apply_and_forget)


def keep_old_summaries(patch):
    adopt = Draft.as_summary
    patch.setattr(Draft, "as_summary", lambda *a, **k: adopt(*a, **k)._replace(deletes=[]))


@pytest.mark.parametrize(
    ("plant", "promise"),
    [
        (acknowledge_before_the_commit, "durable"),
        (drop_the_fence, "saved_once"),
        (drop_the_gate, "complete"),
        (never_retry, "resumes"),
        (never_reissue, "resumes"),
        (read_lanes_at_different_revisions, "exact_fronts"),
        (create_without_a_ratchet, "lands_once"),
        (skip_an_earlier_result, "reuses"),
        (forget_the_idempotency_key, "one_campaign"),
        (keep_old_summaries, "no_leaks"),
    ],
)
def test_a_planted_bug_breaks_the_promise_that_it_should(plant, promise, monkeypatch):
    """It may break others too, or crash, but that does not count."""
    plant(monkeypatch)
    assert promise in map(promise_broken_by, range(1, 100))


def test_skipping_lost_repricings_breaks_the_promise_of_reuse(monkeypatch):
    """Few seeds lose a worker in a first phase, so this one does on purpose."""

    @simulated()
    async def lose_a_worker(world):
        campaign = await quote(world, await put_away(world, 40))
        lost = []

        def lose_the_first(worker, job):
            if job.earlier and not lost:
                lost.append(worker)
                worker.kill()

        for worker in world.workers:
            worker.pool.on_step = partial(lose_the_first, worker)
        await world.finished(campaign)
        assert lost
        await check_reused(world, campaign)

    lose_a_worker()
    skip_lost_repricings(monkeypatch)
    with pytest.raises(ExceptionGroup) as raised:
        lose_a_worker()
    assert [error.promise for error in raised.value.exceptions] == ["reuses"]


@pytest.mark.parametrize("has_dear_orders", [False, True])
def test_listing_a_member_twice_breaks_the_promise_of_exact_fronts(has_dear_orders, monkeypatch):
    """Few seeds ask for changes from a member's very position, so this asks from each one.

    A dear order makes earlier answers whole, so a member is added after the last of those.
    """

    @simulated()
    async def follow_the_front(world):
        def result(key, stage, *about, usual=world.physics.result):
            own = usual(key, stage, *about)
            if isinstance(own.design, CableList):
                return replace(own, cost=1)
            if stage != "order" or has_dear_orders:
                return own
            return replace(own, cost=own.order.floor, order=replace(own.order, is_as_priced=True))

        world.physics.result = result
        campaign = await put_away(world, 40)
        orders = [r["order"] for r in world.store.results[campaign] if r["stage"] == "order"]
        assert all(order["is_as_priced"] for order in orders) != has_dear_orders
        if has_dear_orders:
            await world.call(lambda api: api.evaluate(None, campaign, CableList(csv="a"), "screen"))
        for upto in sorted({result["position"] for result in world.store.results[campaign]}):
            held = await world.call(
                lambda api, upto=upto: api.front(
                    None, campaign, "screen", world.prefix_at(campaign, upto)
                )
            )
            await check_front_changes(world, campaign, "screen", json.loads(held))

    follow_the_front()
    list_a_member_twice(monkeypatch)
    with pytest.raises(ExceptionGroup) as raised:
        follow_the_front()
    assert [error.promise for error in raised.value.exceptions] == ["exact_fronts"]


def promise_broken_by(seed):
    try:
        simulate(seed)
    except Exception as error:
        print(f"seed {seed}: {error!r}")
        return isinstance(error, Broken) and error.promise
