"""How often a breeder plans for its pick near the end of a search, and how far it goes."""

from itertools import pairwise
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fabricsearch.decision import question as planning
from fabricsearch.decision.question import Evidence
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


def own_scores(monkeypatch, work_s, first_challengers=4):
    """Settles a pick with more likely challengers than a later request may score."""
    monkeypatch.setattr(planning, "FIRST_CHALLENGERS", first_challengers)
    monkeypatch.setattr(planning, "MOST_CHALLENGERS", 8)
    world, wanted = World(4, screen_error=0.2), []
    explorer = SimpleNamespace(campaign=world.campaign, abandoned=set(), budget=len(world.log))
    explorer.recheck = lambda key: wanted.append(world.scores["fine"][key])
    explorer.want = lambda task: wanted.append(world.scores[task.stage][task.key])
    question, news, world.log = OwnQuestion(explorer), world.log, []
    while news:
        for result in news:
            world.log.append(result)
            question.tell(replace(result, work_s=work_s))
        question.settle()
        news, wanted[:] = list(wanted), []
    return world, question


def test_a_campaign_settles_its_pick_among_many_cheap_challengers(monkeypatch):
    world, question = own_scores(monkeypatch, work_s=0.13)
    assert question.settle() and not question.unchecked
    assert not Evidence(world.campaign, world.log).plan(planning.Question()).left
    assert world.regret(planning.Question()) < 0.005


def test_a_campaign_with_many_dear_challengers_ends_and_counts_those_left(monkeypatch):
    _, question = own_scores(monkeypatch, work_s=2000)
    assert question.settle() and question.unchecked


@pytest.mark.parametrize(("challengers", "finalists"), [(40, planning.MOST_FINALISTS), (4, 2)])
def test_no_limit_spares_a_campaign_its_first_challengers_or_finalists(
    monkeypatch, challengers, finalists
):
    monkeypatch.setattr(planning, "MOST_FINALISTS", finalists)
    world, question = own_scores(monkeypatch, work_s=2000, first_challengers=challengers)
    assert question.settle()
    monkeypatch.setattr(planning, "_A_ROUND", 0)
    monkeypatch.setattr(planning, "_SCOUTS", 0)
    assert not Evidence(world.campaign, world.log).plan(planning.Question()).keys
