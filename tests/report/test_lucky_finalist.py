"""A pick goes by final scores, whatever their errors, and only finalists have those."""

import pytest

from fabricsearch.decision.filters import Question
from fabricsearch.decision.point import points
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.genome import Attached, Genome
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bugs/harmless-links-go-unseen")
def test_a_wiring_whose_dead_links_do_little_harm_becomes_a_finalist():
    """All have the same fine scores. The dearest loses a twentieth as much to a dead link."""
    world, design = World(0, wirings=0), Genome((Attached(200, 32, copies=2),))
    world.campaign = world.campaign.varied(failures={"link_per_year": 10})
    links = {"links": 192, "copper_links": 0, "lifelines": (0, 0), "failure_slowdown": 1.5}
    for number in range(30):
        true = samples.result(number, 500 + number, 1, 0.8, design=design, **links)
        for stage in "screen", "fine":
            world.log.append(world.scores[stage].setdefault(true.key, at(stage, true)))
        slowdowns = (0.01, 0) if number == 29 else (0.2, 0.025)
        world.scores["final"][true.key] = at("final", true, link_slowdowns=slowdowns)
    world.settle(Question())
    assert world.regret(Question()) < 0.005
