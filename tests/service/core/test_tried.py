"""A successor owes what its predecessors left untried, and nothing else."""

import asyncio
from unittest import mock

import msgspec
import pytest

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.search.match import Tolerance
from fabricsearch.search.offers import OfferSearch
from fabricsearch.search.tried import Tried
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Progress, decode
from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.put_off_log import PutOffLog
from fabricsearch.store.base import Span, Unavailable
from tests.search.test_coverage import BEST, CAMPAIGN
from tests.search.test_offers import with_offers
from tests.search.world import scored
from tests.service.core.test_campaigns import api_of
from tests.service.core.test_copies import ASK, LEARNER, Divided
from tests.service.core.test_put_off import slow_campaign
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named

PLAIN = Genome((Attached(400, 8, stride=8), Upper(0, 400, 8, 8)))
STILL = [scored("best", 1, 1, 1, design=BEST), *(scored(n, 2, 2, 0) for n in range(99))]


@pytest.fixture(autouse=True)
def owed_wirings_first(monkeypatch):
    """Breeding would take most of the time."""
    monkeypatch.setattr("fabricsearch.search.coverage._EARNED", 64)


class Relay(Divided):
    """One breeder after another. Half the wirings are refused, and the rest are poor."""

    def __init__(self, copies):
        self.log, self.ended, self.count, self.search = list(STILL), {BEST}, copies, None
        self.succeed()

    def succeed(self):
        """All that is in flight is lost."""
        tried = self.search.tried() if self.search else {}
        self.division, self.copies, self.running = Division("campaign", "run"), {}, []
        self.search, self.hosts = self.division.search(CAMPAIGN, 10**5), self.division.hosts
        self.search.go_on_from(tried)
        for result in self.log:
            self.search.tell(result)
        if self.count:
            self.hosts.heard("worker", ASK)
            self.search.proposer.divide(self.count)

    def work(self, but_for=()):
        """Ends a few tasks. Those for the given designs stay in flight."""
        asks = 500 if self.count else 20  # Every copy gets an order only if the stock is used up.
        self.running += filter(None, (self.search.ask(fine=False) for _ in range(asks)))
        self.exchange()
        for task in [task for task in self.running if task.design not in but_for]:
            self.running.remove(task)
            self.ended.add(task.design)
            if task.design.tiers[0].group % 2:
                self.search.unbuildable(task, "cost")
            else:
                self.log.append(scored(f"new-{len(self.log)}", 2, 2, 0, design=task.design))
                self.search.tell(self.log[-1])

    def work_off(self, but_for=()):
        while self.search.proposer.untried().families:
            self.work(but_for)
        for _ in range(4):
            self.work(but_for)
            self.search.proposer.untried()
            self.search.tried()


@pytest.mark.parametrize("copies", [0, 3])
def test_a_successor_owes_nothing_of_a_search_that_owed_nothing(copies):
    (relay := Relay(copies)).work_off()
    for _ in range(2):
        relay.succeed()
        for _ in range(3):
            assert not relay.search.proposer.untried().families
            relay.exchange()


@pytest.mark.parametrize("copies", [0, 3])
def test_a_wiring_that_was_lost_in_flight_is_still_owed(copies):
    (relay := Relay(copies)).work_off(but_for={PLAIN})
    assert [task.design for task in relay.running] == [PLAIN]
    relay.succeed()
    assert relay.search.proposer.untried().families
    relay.work_off()
    assert PLAIN in relay.ended


def test_a_new_copy_does_not_vouch_for_what_a_lost_one_has_in_flight():
    relay = Relay(3)
    while not relay.running:
        relay.work(but_for={PLAIN})
    relay.hosts.gone("worker")
    relay.hosts.heard("worker", ASK)
    relay.work_off(but_for={PLAIN})
    assert not relay.search.tried()
    relay.work_off()
    assert relay.search.tried()


def test_a_new_copy_goes_on_from_a_lost_one():
    (relay := Relay(3)).work_off()
    relay.hosts.gone("worker")
    relay.hosts.heard("worker", ASK)
    for _ in range(3):
        relay.exchange()
        assert not relay.search.proposer.untried().families
    assert len(relay.copies) == 2 * (3 + LEARNER)


def test_the_list_counts_as_done_though_nobody_asks_and_an_added_copy_has_never_answered():
    relay = Relay(3)
    for _ in range(60):
        relay.work()
    relay.search.proposer.divide(5)
    relay.hosts.gone("worker")
    relay.hosts.heard("worker", ASK)
    assert relay.search.tried()
    for _ in range(3):
        relay.exchange()
        assert not relay.search.proposer.untried().families


def test_each_offer_has_its_own_record():
    campaign = with_offers(32, {"a": 16, "b": 12})
    search, tried = OfferSearch(campaign, 400), {"b": Tried()}
    search.go_on_from(tried)
    assert search.tried() == tried
    assert {name[-3:] for name in search.trust().open_families} == {"(a)"}


def test_a_record_of_0_7_0_says_that_the_list_is_done():
    stored = {"tried": {"": {"centres": [[1.0, 1.0, -1.0]], "neighbours": 7, "paid": [[0, 1]]}}}
    assert msgspec.convert(stored, Progress).tried == {"": Tried()}


@pytest.fixture
def short_list(monkeypatch):
    monkeypatch.setattr("fabricsearch.search.survey.MOST_LISTED", 10)
    monkeypatch.setattr("fabricsearch.search.survey.MOST_ALIGNED", 0)
    monkeypatch.setattr("fabricsearch.search.survey._ROUNDS", 0)


@pytest.fixture
def quick_to_settle(monkeypatch, short_list):
    monkeypatch.setattr("fabricsearch.search.shortfall.MOST_MISSING", 9)
    monkeypatch.setattr("fabricsearch.search.shortfall.Tolerance", lambda cost: Tolerance(9, 9, 9))
    monkeypatch.setattr("fabricsearch.search.trust.SETTLED_EVALUATIONS", 100)


def test_an_extension_does_not_owe_the_list_again(quick_to_settle):
    @simulated()
    async def search(world):
        campaign = await world.submit(campaign_named("extended", 100))
        assert (await world.finished(campaign)).search.verdict == "settled"
        for budget in 101, 102:
            await asyncio.sleep(30)
            await api_of(world).extend("team", campaign, budget)
            trust = (await world.finished(campaign)).search
            assert (trust.evaluations, trust.verdict) == (budget, "settled")

    search()


def test_an_extension_is_not_settled_before_its_own_end(quick_to_settle):
    @simulated()
    async def search(world):
        campaign = await world.submit(campaign_named("extended", 100))
        assert (await world.finished(campaign)).search.verdict == "settled"
        running = await api_of(world).extend("team", campaign, 1000)
        cancelled = await api_of(world).cancel("team", campaign)
        assert (running.state, running.search.verdict) == ("running", "moving")
        assert (cancelled.state, cancelled.search.verdict) == ("cancelled", "moving")
        await world.upgrade()
        assert (await world.status(campaign)).search.verdict == "moving"

    search()


def test_nothing_counts_as_tried_before_the_put_off_wirings_are_stored(short_list):
    @simulated()
    async def search(world):
        with mock.patch.object(PutOffLog, "_append", side_effect=Unavailable("no majority")):
            campaign = await slow_campaign(world)
            await asyncio.sleep(60)
            assert len(world.store.results[campaign]) >= 100 and not stored(world, campaign)
        await world.finished(campaign)
        assert stored(world, campaign)

    def stored(world, campaign):
        notes = world.store.select(Span(layout.named(layout.PROGRESS, campaign)))
        return notes and decode(notes[0], Progress).tried

    search()
