"""A busy search's proposing is divided between copies on workers."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest import mock

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.allowances import FEW_LEFT
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.proposer import Proposer
from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.copy import Copy
from fabricsearch.service.server.breeder.news import News, Reply, packed
from fabricsearch.service.wire.packing import unpacked
from fabricsearch.service.wire.protocol import Ask, Proposed
from fabricsearch.service.worker import copies as hosting
from fabricsearch.simulate.result import BestCase
from tests.search.test_offers import spent, with_offers
from tests.search.world import World, small_campaign
from tests.service.core.test_put_off import put_off, slow_campaign
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.dividing import dividing
from tests.service.simulation.world import campaign_named

UNSEEDED = {"start_from_known": False}
ASK = Ask("campaign", 1, 1, 0, evaluators=16)
LEARNER = 1


class Divided:
    """A search whose copies answer at once, in this process."""

    def __init__(self, campaign, budget, after, bounds=True):
        self.world, self.division = World(campaign, bounds=bounds), Division("campaign", "run")
        self.search, self.hosts = self.division.search(campaign, budget), self.division.hosts
        self.copies, self.asked = {}, []
        self.world.run(self.search, until=lambda: self.search.spent >= after)
        in_flight = [self.search.ask() for _ in range(3)]
        for worker in "one", "other":
            self.hosts.heard(worker, ASK)
        for proposer in self.division.proposers:
            proposer.divide(3)
        self.exchange()
        for task in in_flight:
            self.world.carry_out(task, self.search)

    def exchange(self):
        for _ in range(2):
            for proposer in self.division.proposers:
                proposer.take_replies()
                proposer.give_orders()
            for worker, order in self.hosts.take_orders():
                body = self.copies.setdefault(order.copy, Copy()).answer(order.body)
                for _ in range(3):
                    self.copies[order.copy].propose_ahead()
                self.hosts.receive(worker, Proposed("campaign", order.copy, order.order, body))

    def parts(self):
        return [copy._part for copy in self.copies.values() if isinstance(copy._part, Proposer)]

    def run(self, until=lambda: False):
        while not (self.search.stopped_because or until()):
            self.exchange()
            self.asked += self.world.run(self.search, workers=20)
        return [task.design for task in self.asked if task.allowance_s]


def test_copies_spend_the_budget_exactly_and_repeat_nothing():
    divided = Divided(small_campaign(search=UNSEEDED), 500, after=50)
    designs, search = divided.run(), divided.search
    assert len(divided.copies) == 3 + LEARNER and len(set(designs)) == len(designs)
    assert (search.stopped_because, search.spent) == ("budget", 500)
    assert not search.proposer.is_current()
    divided.exchange()
    assert search.proposer.is_current() and sum(search.trust().trying.values()) > 400


def test_weighing_a_search_that_has_ended_does_not_reopen_it():
    divided = Divided(small_campaign(search=UNSEEDED), 100, after=50)
    divided.run()
    while not (proposer := divided.search.proposer).is_current():
        divided.exchange()
    divided.search.trust()
    proposer.give_orders()
    assert proposer.is_current()


@pytest.mark.parametrize("reason", ["budget", "exhausted"])
def test_keeping_slow_copies_alive_does_not_reopen_a_search_that_has_ended(reason):
    if reason == "budget":
        divided = Divided(small_campaign(search=UNSEEDED), 100, after=50)
    else:
        divided = Divided(small_campaign(8, 2, 5, 1, UNSEEDED, max_tiers=1), 10_000, after=1)
    divided.run()
    while not (proposer := divided.search.proposer).is_current():
        divided.exchange()
    for _ in range(3):
        divided.hosts.now += 5.5
        proposer.give_orders()
        assert all(share.channel.is_awaited for share in proposer._shares)
        assert divided.search.stopped_because == reason and proposer.is_current()
        divided.exchange()
        assert proposer.is_current()


@pytest.mark.parametrize("loses_a_worker", [False, True])
def test_copies_exhaust_a_small_space_as_one_proposer_does(loses_a_worker):
    campaign = small_campaign(8, 2, 5, 1, UNSEEDED, max_tiers=1)
    alone, divided = World(campaign), Divided(campaign, 10_000, after=1)
    alone.run(Explorer(campaign, 10_000))
    if loses_a_worker:
        divided.hosts.gone("one")
    divided.run()
    assert divided.search.stopped_because == "exhausted"
    assert {result.key for result in divided.world.log} == {result.key for result in alone.log}


@pytest.mark.parametrize("loses_all_copies", [False, True])
def test_a_wiring_that_was_put_off_is_counted_and_comes_back(loses_all_copies):
    divided = Divided(small_campaign(search=UNSEEDED), 900, after=50)
    divided.exchange()
    task = divided.search.ask()
    divided.search.unbuildable(task, "effort", best_case=BestCase(1, 0.1, 1, work_s=1e-4))
    for worker in ("one", "other") * loses_all_copies:
        divided.hosts.gone(worker)
        divided.hosts.heard(worker, ASK)
    assert divided.search.trust().too_slow == 1
    assert divided.run().count(task.design) == 1
    assert divided.search.trust().too_slow == 0


def test_a_late_copy_is_told_a_long_history_in_parts(monkeypatch):
    for name, value in {"_ITEMS_A_BULLETIN": 50, "_BYTES_AN_ORDER": 1}.items():
        monkeypatch.setattr(f"fabricsearch.service.server.breeder.seats.{name}", value)
    divided = Divided(small_campaign(search=UNSEEDED), 900, after=400)
    for _ in range(12):
        divided.exchange()
    saved = {result.design for result in divided.world.log}
    parts = divided.parts()
    assert len(parts) == 3 and all(design in part._seen for part in parts for design in saved)
    assert divided.search.proposer._is_divided


def test_each_offers_proposing_is_divided():
    divided = Divided(with_offers(32, {"a": 16, "b": 12}), 400, after=150, bounds=False)
    divided.run()
    assert len(divided.copies) == 2 * (3 + LEARNER) and spent(divided.world) == {"a": 200, "b": 200}


@pytest.mark.parametrize("body", [None, b"", b"nonsense"])
def test_a_copy_that_is_silent_ends_or_talks_nonsense_is_replaced(body):
    divided = Divided(small_campaign(search=UNSEEDED), 300, after=10)
    [proposer], hosts = divided.division.proposers, divided.hosts
    proposer.untried()
    proposer.take_replies()
    proposer.give_orders()
    for worker, order in hosts.take_orders():
        if body is not None:
            hosts.receive(worker, Proposed("campaign", order.copy, order.order, body))
    hosts.now += 7 * (body is None)
    hosts.expire()
    hosts.heard("new", ASK)
    divided.run()
    assert (len(divided.copies), divided.search.spent) == (6 + LEARNER, 300)


def test_no_copy_is_placed_on_a_worker_that_has_fallen_silent():
    hosts = Division("campaign", "run").hosts
    for worker in range(20):
        hosts.heard(f"vanished-{worker}", ASK)
    hosts.now = 6.1
    hosts.heard("live", ASK)
    assert {hosts.open().worker for _ in range(3)} == {"live"}


def test_a_copy_that_proposes_for_another_offer_is_replaced():
    genome = Genome((Attached(400, 8),), offer="another")
    divided = Divided(small_campaign(search=UNSEEDED), 300, after=10)
    [proposer], hosts = divided.division.proposers, divided.hosts
    proposer.untried()
    proposer.take_replies()
    proposer.give_orders()
    body = packed(Reply([(genome, 1.0)]))
    for worker, order in hosts.take_orders():
        hosts.receive(worker, Proposed("campaign", order.copy, order.order, body))
    assert genome not in divided.run()
    assert (len(divided.copies), divided.search.spent) == (6 + LEARNER, 300)


def test_a_breeder_gives_way_if_its_copies_start_and_then_always_die():
    divided = Divided(small_campaign(search=UNSEEDED), 9000, after=60)
    [proposer], hosts = divided.division.proposers, divided.hosts
    no_proposals = packed(Reply())
    with (
        mock.patch("fabricsearch.service.server.breeder.seats._BYTES_AN_ORDER", 1),
        pytest.raises(ConnectionError),
    ):
        for hosts.now in range(600):
            hosts.heard("one", ASK)
            proposer.take_replies()
            list(iter(proposer.propose, None))
            proposer.give_orders()
            for worker, order in hosts.take_orders():
                news = msgspec.msgpack.decode(unpacked(order.body), type=News)
                body = b"" if news.count else no_proposals
                hosts.receive(worker, Proposed("campaign", order.copy, order.order, body))


def test_without_workers_for_its_copies_a_breeder_gives_way():
    divided = Divided(small_campaign(search=UNSEEDED), 9000, after=10)
    for worker in "one", "other":
        divided.hosts.gone(worker)
    divided.exchange()
    divided.hosts.now += 31
    with pytest.raises(ConnectionError):
        divided.exchange()


@pytest.mark.parametrize(
    ("evaluators", "budget", "copies"),
    [(4, 10**5, 0), (32, 10**5, 8), (1000, 10**6, 16), (1000, 10_000, 8)],
)
def test_a_busy_proposer_divides_by_the_workers_size(monkeypatch, evaluators, budget, copies):
    clock = SimpleNamespace(monotonic=itertools.count().__next__)
    monkeypatch.setattr("fabricsearch.service.server.breeder.copies.time", clock)
    division = Division("campaign", "run")
    search = division.search(small_campaign(search=UNSEEDED), budget)
    division.hosts.heard("worker", Ask("campaign", 1, 1, 0, evaluators=evaluators))
    for division.hosts.now in range(2):
        search.proposer.take_replies()
        search.ask()
    search.proposer.give_orders()
    assert len(division.hosts.take_orders()) == copies + LEARNER * bool(copies) and search.ask()


def test_a_new_search_orders_its_copies_before_it_proposes_if_many_evaluators_wait():
    division = Division("campaign", "run")
    search = division.search(small_campaign(search=UNSEEDED), 10**5)
    division.hosts.heard("worker", replace(ASK, idle=16))
    search.proposer.take_replies()
    assert not search.ask() and not search.stopped_because
    search.proposer.give_orders()
    assert len(division.hosts.take_orders()) == 4 + LEARNER
    search.proposer.take_replies()
    assert search.ask()


def last_batch(trip_s, saved=0, idle=0, end_at_once=False):
    division = Division("campaign", "run")
    proposer, hosts = (
        division.search(small_campaign(search=UNSEEDED), 10**5).proposer,
        division.hosts,
    )
    genomes = (Genome((Attached(400, group),)) for group in itertools.count(1))
    hosts.heard("worker", ASK)
    proposer.divide(3)
    proposer._saved = saved
    for _ in range(30):
        hosts.heard("worker", replace(ASK, idle=idle))
        proposer.give_orders()
        hosts.now, counts = hosts.now + trip_s, []
        for worker, order in hosts.take_orders():
            counts.append(msgspec.msgpack.decode(unpacked(order.body), type=News).count)
            proposals = [(genome, 1.0) for genome in itertools.islice(genomes, counts[-1])]
            body = packed(Reply(proposals, cpu_s=0.003 * counts[-1]))
            hosts.receive(worker, Proposed("campaign", order.copy, order.order, body))
        proposer.take_replies()
        for proposal in list(iter(proposer.propose, None)):
            if end_at_once:
                proposer.ended(proposal.genome, "duplicate")
    return max(counts)


@pytest.mark.parametrize(("trip_s", "least", "most"), [(0.05, 32, 32), (0.5, 120, 140)])
def test_batches_grow_only_if_copies_would_wait_for_their_orders(trip_s, least, most):
    assert least <= last_batch(trip_s) <= most


@pytest.mark.parametrize(
    ("saved", "idle", "batch"), [(1200, 0, 16), (300, 16, 16), (1200, 16, 40), (1400, 16, 46)]
)
def test_quick_tasks_keep_batches_small_only_while_no_evaluator_waits(saved, idle, batch):
    assert last_batch(0.3, saved, idle, end_at_once=True) == batch


@pytest.mark.parametrize(
    ("spent", "silent_s", "proposes"), [(300_000, 1, False), (300_000, 4, True), (50_000, 1, True)]
)
def test_a_long_search_s_successor_leaves_proposing_to_copies_that_answer(
    spent, silent_s, proposes
):
    division = Division("campaign", "run")
    proposer = division.search(small_campaign(search=UNSEEDED), 10**6).proposer
    proposer.resume(spent, [])
    division.hosts.heard("worker", replace(ASK, evaluators=64))
    for _ in range(2):
        proposer.take_replies()
        proposer.give_orders()
        division.hosts.now += silent_s
    assert len(division.hosts.take_orders()) > 16
    assert bool(proposer.propose()) == proposes


@pytest.mark.parametrize(("idle", "copies"), [(0, 3), (16, 7)])
def test_copies_are_added_while_evaluators_wait_and_repeat_nothing(monkeypatch, idle, copies):
    for name, value in {"_LEAST_SAVED": 100, "_BUDGET_A_COPY": 50}.items():
        monkeypatch.setattr(f"fabricsearch.service.server.breeder.copies.{name}", value)
    divided = Divided(small_campaign(search=UNSEEDED), 600, after=50)
    divided.run(until=lambda: divided.search.spent >= 100)
    divided.hosts.now += 1
    divided.hosts.heard("one", replace(ASK, idle=idle))
    designs = divided.run()
    assert len(divided.copies) == copies + LEARNER and len(set(designs)) == len(designs)
    assert {part._share.count for part in divided.parts()} == {copies}
    assert (divided.search.stopped_because, divided.search.spent) == ("budget", 600)


def test_every_copy_ranks_by_the_learners_lessons_and_a_lost_learner_is_replaced():
    divided = Divided(small_campaign(gpus=96, search=UNSEEDED), 9000, after=50)
    learner, lessons = divided.search.proposer._learner, []
    for _ in range(2):
        earlier = learner.lesson
        divided.run(until=lambda earlier=earlier: learner.lesson is not earlier)
        lessons.append(learner.lesson)
        learner.close()
        divided.run(
            until=lambda: all(p._pool.surrogate.lesson() in lessons for p in divided.parts())
        )
    assert lessons[0].parameters != lessons[1].parameters
    assert lessons[0].scales[:-12] == lessons[1].scales[:-12]
    assert not any(part._pool.surrogate._count for part in divided.parts())


def test_a_worker_runs_a_copy_in_a_process_and_says_when_that_dies():
    async def host():
        division, answers = Division("campaign", "run"), asyncio.Queue()
        proposer = division.search(small_campaign(), 100).proposer
        copies = hosting.Copies(lambda _, proposed: answers.put_nowait(proposed))
        division.hosts.heard("worker", ASK)
        proposer.divide(1)
        proposer._learner.keep_up = lambda _: 0

        async def exchange():
            proposer.give_orders()
            [(_, order)] = division.hosts.take_orders()
            for _ in range(2):
                copies.receive("url", order)
            division.hosts.receive("worker", proposed := await answers.get())
            proposer.take_replies()
            return proposed.body

        proposer.take_replies()
        assert await exchange() and await exchange() and list(iter(proposer.propose, None))
        [process] = psutil.Process(hosting._forks().start()).children()
        process.kill()
        assert not await exchange()

    with contextlib.closing(hosting._forks()):
        asyncio.run(host())


@pytest.mark.parametrize("trouble", [0, 0.05])
def test_the_promises_hold_while_workers_with_copies_die(trouble):
    @simulated(evaluators=4, screen_s=0.2)
    async def search(world):
        world.set_trouble(trouble)
        campaign = await world.submit(campaign_named("divided", 400))
        for count, worker in enumerate(list(world.workers), 1):
            await world.until(lambda count=count: len(world.store.results[campaign]) > 120 * count)
            worker.kill()
            world.start_worker(4)
        await world.finished(campaign, 300)
        world.set_trouble(0)
        await checks.check_done(world, campaign, exactly=False)
        assert (
            len(made) >= 4 + LEARNER and "proposing" in (await world.status(campaign)).core_seconds
        )

    with dividing() as made:
        search()


def test_a_divided_search_counts_every_wiring_that_was_put_off():
    @simulated(evaluators=4)
    async def search(world):
        status = await world.finished(await slow_campaign(world))
        assert len(made) == 2 + LEARNER and status.search.too_slow == put_off(world) > 10

    with dividing() as made:
        search()


@pytest.fixture
def tries(monkeypatch):
    """Once it is called, proposers find nothing new. It gives the list of their tries."""

    def run_dry():
        def in_vain(proposer):
            proposer._everything = itertools.repeat(None)
            made.append(proposer)

        made = []
        for name in "_draw", "_breed":
            monkeypatch.setattr(Proposer, name, in_vain)
        monkeypatch.setattr(Proposer, "_varied", lambda _: (None, "children"))
        monkeypatch.setattr(Proposer, "_preselected", lambda _: ())
        return made

    return run_dry


def test_copies_answer_during_a_long_hunt_and_the_search_stalls(tries, monkeypatch):
    divided = Divided(small_campaign(search=UNSEEDED), 9000, after=10)
    made, answer, each = tries(), Copy.answer, []

    def counted(copy, data):
        before, reply = len(made), answer(copy, data)
        each.append(len(made) - before)
        return reply

    monkeypatch.setattr(Copy, "answer", counted)
    divided.run()
    assert divided.search.stopped_because == "stalled" and len(divided.copies) == 3 + LEARNER
    assert max(each) < 2000 and 3 * 30_000 <= len(made) < 4 * 30_000


def test_a_hunt_in_stints_is_as_long_as_a_whole_one(tries):
    made, campaign = tries(), small_campaign(search=UNSEEDED)
    whole, paused = (Explorer(campaign, 9000).proposer for _ in range(2))
    expected, proposals = list(iter(whole.propose, None)), []
    for _ in range(17):
        assert not paused.is_dry
        paused.begin_stint()
        proposals += iter(paused.propose, None)
    assert paused.is_dry and proposals == expected and made.count(paused) == made.count(whole)


@pytest.mark.parametrize("promising", [3, FEW_LEFT, FEW_LEFT + 1])
@pytest.mark.parametrize("matched_later", [0, 2000])
def test_a_recall_is_ruled_out_early_only_if_too_many_are_promising(promising, matched_later):
    divided = Divided(small_campaign(search=UNSEEDED), 10_000, after=60)
    divided.run(until=lambda: divided.search.proposer._is_divided)
    proposer = divided.search.proposer
    proposer._put_off.clear()
    for number in range(promising + matched_later):
        best = BestCase(1, 1e-6, 1, 0.1) if number < promising else BestCase(10**12, 1e6, -1, 0.1)
        proposer.ended(Genome((Attached(gbps=100, group=10**6 + number),)), "effort", 0, best)
    with mock.patch.object(proposer, "_promising", wraps=proposer._promising) as whole_pass:
        assert len(proposer.recall(1000)) == promising * (promising <= FEW_LEFT)
    assert whole_pass.called == (promising <= FEW_LEFT or matched_later > 0)
