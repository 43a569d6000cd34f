"""A busy search's proposing is divided between forks."""

import psutil
import pytest

from fabricsearch.search.explorer import Explorer
from fabricsearch.service.breeder.copies import DividingProposer
from fabricsearch.simulate.result import BestCase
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
