"""A busy search's proposing is divided between forks."""

import itertools

import psutil
import pytest

from fabricsearch.search.explorer import Explorer
from fabricsearch.search.offers import OfferSearch
from fabricsearch.service.breeder.copies import DividingProposer
from fabricsearch.simulate.result import BestCase
from tests.search.test_offers import spent, with_offers
from tests.search.world import World, small_campaign

pytestmark = pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
UNSEEDED = {"start_from_known": False}


@pytest.fixture
def forks():
    others = set(psutil.Process().children())

    def ours():
        return list(set(psutil.Process().children()) - others)

    yield ours
    for fork in ours():
        fork.kill()
        fork.wait()


def divided(campaign, budget, after):
    world, proposer = World(campaign, bounds=True), DividingProposer(campaign, budget)
    explorer = Explorer(campaign, budget, proposer=proposer)
    world.run(explorer, until=lambda: explorer.spent >= after)
    in_flight = [explorer.ask() for _ in range(3)]
    proposer.divide(3)
    for task in in_flight:
        world.carry_out(task, explorer)
    return world, explorer


def finish(world, explorer):
    asked = []
    while not explorer.stopped_because:
        asked += world.run(explorer, workers=20)
        explorer.proposer.exchange(0.01)
    return [task for task in asked if task.allowance_s]


def test_copies_spend_the_budget_exactly_and_repeat_nothing(forks):
    world, explorer = divided(small_campaign(search=UNSEEDED), 500, after=50)
    designs = [task.design for task in finish(world, explorer)]
    assert len(forks()) == 3 and len(set(designs)) == len(designs)
    assert (explorer.stopped_because, explorer.spent) == ("budget", 500)
    assert sum(explorer.trust().trying.values()) > 400


def test_copies_exhaust_a_small_space_as_one_proposer_does(forks):
    campaign = small_campaign(8, 2, 5, 1, UNSEEDED, max_tiers=1)
    alone = World(campaign)
    alone.run(Explorer(campaign, 10_000))
    world, explorer = divided(campaign, 10_000, after=1)
    finish(world, explorer)
    assert explorer.stopped_because == "exhausted"
    assert {result.key for result in world.log} == {result.key for result in alone.log}


def test_a_wiring_that_was_put_off_comes_back_from_its_copy(forks):
    world, explorer = divided(small_campaign(search=UNSEEDED), 900, after=50)
    task = next(filter(None, iter(explorer.ask, "never")))
    explorer.unbuildable(task, "effort", best_case=BestCase(1, 0.1, 1, work_s=1e-4))
    assert [each.design for each in finish(world, explorer)].count(task.design) == 1


@pytest.mark.parametrize("fault", [psutil.Process.kill, psutil.Process.suspend])
def test_a_lost_copy_is_the_machines_fault(forks, fault, monkeypatch):
    world, explorer = divided(small_campaign(search=UNSEEDED), 9000, after=10)
    fault(forks()[0])
    monkeypatch.setattr("fabricsearch.service.breeder.copies._SILENT_S", 0.5)
    with pytest.raises((ConnectionError, TimeoutError)):
        finish(world, explorer)


def test_each_offers_proposing_is_divided(forks):
    campaign, proposers = with_offers(32, {"a": 16, "b": 12}), []

    def explorer_of(own, share):
        proposers.append(DividingProposer(own, share, 2))
        return Explorer(own, share, proposer=proposers[-1])

    world, search = World(campaign), OfferSearch(campaign, 400, explorer_of)
    world.run(search, until=lambda: search.spent >= 150)
    for count, proposer in enumerate(proposers, 1):
        proposer.divide(count)
    while not search.stopped_because:
        world.run(search, workers=20)
        for proposer in proposers:
            proposer.exchange(0.01)
    assert len(forks()) == 3 and spent(world) == {"a": 200, "b": 200}


@pytest.mark.parametrize(("idle_cores", "copies"), [(1, 0), (4, 6)])
def test_a_busy_proposer_forks_only_if_cores_are_idle(forks, monkeypatch, idle_cores, copies):
    seconds = itertools.count(-(10**9))
    module = "fabricsearch.service.breeder.copies"
    monkeypatch.setattr(f"{module}._times", lambda: (s := next(seconds), s, idle_cores * s))
    monkeypatch.setattr(f"{module}.usable_cores", lambda: 8)
    campaign = small_campaign(search=UNSEEDED)
    explorer = Explorer(campaign, 20_000, proposer=DividingProposer(campaign, 20_000))
    World(campaign).run(explorer, until=lambda: explorer.spent > 520)
    assert len(forks()) == copies
