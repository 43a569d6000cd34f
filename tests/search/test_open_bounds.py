import pytest
from msgspec.structs import replace

from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import front_of
from fabricsearch.search.task import Task
from tests.search.world import World, small_campaign

BUDGET = 900


@pytest.fixture(scope="module")
def searched():
    world = World(small_campaign(), bounds=True)
    explorer = Explorer(world.campaign, BUDGET)
    world.run(explorer, workers=20)
    assert explorer.stopped_because == "budget"
    return world


def open_bounds(world):
    screens = world.results("screen")
    screened = {result.key for result in screens}
    bounds = [bound for bound in world.results("bound") if bound.key not in screened]
    return [member for member in front_of(screens + bounds) if member.stage == "bound"]


def resumed(searched, log, budget):
    world, explorer = World(searched.campaign, bounds=True), Explorer(searched.campaign, budget)
    for result in log:
        world.save(result, explorer)
    return world, explorer


def test_each_key_spends_the_budget_once(searched):
    saved = searched.results("bound") + searched.results("screen")
    assert len({result.key for result in saved}) == BUDGET
    assert len(searched.results("bound")) > BUDGET / 3 and not open_bounds(searched)


@pytest.mark.parametrize("source", ["search", "reused"])
def test_bounds_whose_rivals_are_gone_are_screened_at_no_cost_to_the_budget(searched, source):
    log = [r for r in searched.results("screen") if r.source == "textbook"]
    log += [replace(bound, source=source) for bound in searched.results("bound")]
    spent = sum(result.spends for result in log)
    world, explorer = resumed(searched, log, spent)
    assert open_bounds(world) and not explorer.stopped_because
    for task in list(iter(explorer.ask, None)):
        explorer.lost(task)
    world.run(explorer, workers=20)
    assert explorer.stopped_because == "budget" and explorer.spent == spent
    assert not open_bounds(world)


def test_a_bound_that_no_worker_can_screen_does_not_hold_the_campaign_for_ever(searched):
    world, explorer = resumed(searched, searched.results("bound")[:1], 1)
    task = next(task for task in iter(explorer.ask, None) if task.key or explorer.lost(task))
    explorer.unbuildable(task, "workers")
    world.run(explorer)
    assert explorer.stopped_because == "budget" and explorer.rechecks_by_offer()[""].abandoned == {
        task.key
    }


def test_a_bound_does_not_stand_in_for_a_users_seed(searched):
    bound = searched.results("bound")[0]
    world, explorer = resumed(searched, searched.log, BUDGET)
    explorer.start_from([Task("screen", bound.design, "user", key=bound.key)])
    world.run(explorer)
    assert bound.key in {result.key for result in world.results("screen")}
    assert explorer.stopped_because == "budget"
