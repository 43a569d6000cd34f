"""How often a breeder plans for its pick near the end of a search, and how far it goes."""

from itertools import pairwise
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fabricsearch.decision import question as planning
from fabricsearch.decision.question import Evidence
from fabricsearch.service.server.breeder import own_question
from fabricsearch.service.server.breeder.own_question import EARLY_BUDGET, OwnQuestion
from tests.report.test_question import World
from tests.search.world import scored, small_campaign

STEPS, STEP_S = 300, 0.02


def times_of_plans(monkeypatch, plan_s):
    """Each step brings one fine score. Also returns the time that all took."""
    explorer = SimpleNamespace(campaign=small_campaign(), abandoned=set(), pending_for_the_pick=99)
    explorer.spent = explorer.budget = EARLY_BUDGET
    question, times, now, plans = OwnQuestion(explorer), [], 0.0, Evidence.plans

    def slowly(*arguments):
        nonlocal now
        times.append(now)
        now += plan_s
        return plans(*arguments)

    monkeypatch.setattr(Evidence, "plans", slowly)
    for n in range(STEPS):
        question.tell(scored(n, 100 + n, 1, 0.5, "fine"))
        question.anticipate(now)
        now += STEP_S
    return times, now


@pytest.mark.parametrize("plan_s", [0.25, 0.5, 2])
def test_slow_plans_leave_a_breeder_most_of_its_time(monkeypatch, plan_s):
    times, all_s = times_of_plans(monkeypatch, plan_s)
    assert len(times) > 1 and len(times) * plan_s < all_s / 2


def test_quick_plans_are_made_three_times_a_second(monkeypatch):
    times, _ = times_of_plans(monkeypatch, 0.05)
    assert len(times) > 1 and all(0.29 < b - a < 0.33 for a, b in pairwise(times))


def own_scores(monkeypatch, work_s, limit=None):
    """Settles a pick with more challengers than a later request may score."""
    monkeypatch.setattr(planning, "MOST_CHALLENGERS", 8)
    monkeypatch.setattr(own_question, "LIMITED_CHALLENGERS", limit)
    world, wanted = World(4, screen_error=0.2), []
    explorer = SimpleNamespace(campaign=world.campaign, abandoned=set(), budget=len(world.log))
    explorer.recheck = lambda key: wanted.append(world.scores["fine"][key])
    explorer.want = lambda task: wanted.append(world.scores[task.stage][task.key])
    question, news, world.log = OwnQuestion(explorer), world.log, []
    question.limit(limit is not None)
    while news:
        for result in news:
            world.log.append(result)
            question.tell(replace(result, work_s=work_s))
        question.settle()
        news, wanted[:] = list(wanted), []
    return world, question


@pytest.mark.parametrize("work_s", [0.13, 2000])
def test_a_campaign_settles_its_pick_however_many_and_dear_its_challengers(monkeypatch, work_s):
    world, question = own_scores(monkeypatch, work_s)
    assert question.settle() and not question.unchecked
    assert not Evidence(world.campaign, world.log).plan(planning.Question()).left
    assert world.regret(planning.Question()) < 0.005


@pytest.mark.parametrize("finalists", [planning.MOST_FINALISTS, 2])
def test_a_users_limit_leaves_out_no_first_challenger_or_finalist_and_counts_the_rest(
    monkeypatch, finalists
):
    monkeypatch.setattr(planning, "MOST_FINALISTS", finalists)
    world, question = own_scores(monkeypatch, work_s=2000, limit=0)
    assert question.settle() and question.unchecked
    plans = Evidence(world.campaign, world.log).plans(planning.Question(), (), (), ())
    assert not any(plan.owed.intersection(plan.keys) for plan in plans) and not plans[2].keys
    assert world.regret(planning.Question()) < 0.005
