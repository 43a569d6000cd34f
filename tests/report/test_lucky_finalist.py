"""A pick goes by final scores, whatever their errors, and only finalists have those."""

import pytest

from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.finalists import MOST_RIVALS
from fabricsearch.decision.point import points
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.genome import Attached, Genome
from tests.open_bugs import open_bug
from tests.report import samples
from tests.report.test_question import PRICE, World, at


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing is scored again when noisy leaders tie"
)
def test_a_finalist_that_leads_only_by_luck_is_not_a_settled_pick():
    campaign = samples.campaign(gpu_price=PRICE)
    best, worse = samples.result(1, 500, 1, 0.8), samples.result(2, 499.9, 1.008, 0.8)
    finals = [
        at("final", best, 0.003, step_time_error_s=0.005),
        at("final", worse, -0.006, step_time_error_s=0.005),
    ]
    log = [at(stage, each) for stage in ("screen", "fine") for each in (best, worse)] + finals
    log += map(samples.order, finals)
    pick = Ranking(campaign, points(finals)).passing()[0]
    assert pick.key == best.key or Evidence(campaign, log).plan(Question()).left


def world_of_links(slowdowns_of, link_per_year=10, count=30):
    """All have the same fine scores, and each costs a little more than the last."""
    world, design = World(0, wirings=0), Genome((Attached(200, 32, copies=2),))
    world.campaign = world.campaign.varied(failures={"link_per_year": link_per_year})
    links = {"links": 192, "copper_links": 0, "lifelines": (0, 0), "failure_slowdown": 1.5}
    for number in range(count):
        true = samples.result(number, 500 + number, 1, 0.8, design=design, **links)
        for stage in "screen", "fine":
            world.log.append(world.scores[stage].setdefault(true.key, at(stage, true)))
        world.scores["final"][true.key] = at("final", true, link_slowdowns=slowdowns_of(number))
    return world


def test_a_wiring_whose_dead_links_do_little_harm_becomes_a_finalist():
    """The dearest loses a twentieth as much to a dead link."""
    world = world_of_links(lambda number: (0.01, 0) if number == 29 else (0.2, 0.025))
    world.settle(Question())
    assert world.regret(Question()) < 0.005


def test_a_screened_wiring_whose_dead_links_do_little_harm_becomes_the_pick():
    world = world_of_links(lambda number: (0.01, 0) if number == 149 else (0.2, 0.025), 30, 150)
    world.log = [each for each in world.log if each.stage == "screen"]
    world.settle(Question())
    assert world.standing.settled and world.regret(Question()) < 0.005


def test_links_that_seldom_fail_call_for_no_further_finalists():
    taken = world_of_links(lambda _: (0.2, 0.025), 0.1).settle(Question())
    assert sum(result.stage == "final" for result in taken) <= MOST_RIVALS + 1


def test_a_poor_finalist_that_is_scored_first_calls_for_no_rechecks():
    world = world_of_links(lambda _: (0.2, 0.025), 0.1, 1000)
    world.settle(Question())
    poor = [*world.scores["final"].values()][-1]
    rechecked = [each for each in world.log if each.stage == "fine"][:200]
    log = [*world.scores["screen"].values(), *rechecked, world.scores["fine"][poor.key]]
    before, after = (Evidence(world.campaign, log + more).plan(Question()) for more in ([], [poor]))
    assert before.stage == after.stage == "final"


def test_a_planner_that_has_looked_ahead_ranks_finalists_as_a_reader_does():
    world = world_of_links(lambda number: (0.3 - number / 100, 0.025))
    planner = Evidence(world.campaign, world.log)
    while (plan := planner.plan(Question())).keys:
        for key in plan.keys:
            world.log.append(world.scores[plan.stage][key])
            planner.add(world.log[-1])
    reader = Evidence(world.campaign, world.log)
    (_, ours), (_, theirs) = (each.rankings(Question(), ()) for each in (planner, reader))
    assert [*map(ours.counts, ours.order)] == [*map(theirs.counts, theirs.order)]
    assert not reader.plan(Question()).left


@open_bug("underrated-resilience-hides-a-pick")
def test_a_lone_wiring_that_screens_below_a_limit_on_resilience_can_win():
    world, question = World(0, wirings=0), Question(filters=Filters(min_resilience=0.95))
    for number in range(1000):
        true = samples.result(number, 500 + number, 1, 0.935 if number < 600 else 0.96)
        for stage, scored in world.scores.items():
            gain = 0.016 * (number == 300 and stage != "screen")
            scored[true.key] = at(stage, true, resilience=true.resilience + gain)
    world.log = [*world.scores["screen"].values()]
    world.settle(question)
    assert not world.standing.settled or world.regret(question) < 0.005
