"""How far a campaign goes to settle its own pick."""

import pytest
from msgspec.structs import replace

from fabricsearch.decision import question as planning
from fabricsearch.decision.question import Evidence
from fabricsearch.search.race.rounds import Round, Situation
from fabricsearch.service.server.breeder import own_question
from fabricsearch.service.server.breeder.briefs import Brief
from fabricsearch.service.server.breeder.own_question import OwnQuestion
from tests.report.test_question import World


def own_scores(monkeypatch, work_s, limit=None):
    """Settles a pick with more challengers than a later request may score."""
    monkeypatch.setattr(planning, "MOST_CHALLENGERS", 8)
    monkeypatch.setattr(own_question, "LIMITED_CHALLENGERS", limit)
    world = World(4, screen_error=0.2)
    question = OwnQuestion(evidence := Evidence(world.campaign))
    situations = {"": Situation(0, 0, [], [], [], {}, limit is not None, 0)}
    brief, news, world.log = (
        Brief(situations, len(world.log), len(world.log), 0, 0, []),
        world.log,
        [],
    )
    while news:
        for result in news:
            world.log.append(result)
            evidence.add(replace(result, work_s=work_s))
            question.tell(result)
        advice = question.advise(brief, {"": Round(0, is_over=True)})
        news = [world.scores["fine"][key] for key in advice.challengers]
        news += [world.scores[task.stage][task.key] for task in advice.finalists]
    return world, advice


@pytest.mark.parametrize("work_s", [0.13, 2000])
def test_a_campaign_settles_its_pick_however_many_and_dear_its_challengers(monkeypatch, work_s):
    world, advice = own_scores(monkeypatch, work_s)
    assert advice.is_settled and not advice.unchecked
    assert not Evidence(world.campaign, world.log).plan(planning.Question()).left
    assert world.regret(planning.Question()) < 0.005


@pytest.mark.parametrize("finalists", [planning.MOST_FINALISTS, 2])
def test_a_users_limit_leaves_out_no_first_challenger_or_finalist_and_counts_the_rest(
    monkeypatch, finalists
):
    monkeypatch.setattr(planning, "MOST_FINALISTS", finalists)
    world, advice = own_scores(monkeypatch, work_s=2000, limit=0)
    assert advice.is_settled and advice.unchecked
    plans = Evidence(world.campaign, world.log).plans(planning.Question(), (), (), ())
    assert not any(plan.owed.intersection(plan.keys) for plan in plans) and not plans[2].keys
    assert world.regret(planning.Question()) < 0.005
