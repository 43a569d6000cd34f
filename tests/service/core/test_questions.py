"""Later questions, and a campaign's own, in the simulated world."""

import asyncio
import json
import random
from collections import Counter
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from fabricsearch.decision import contest
from fabricsearch.decision import question as planning
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.report.progress import trust_section, trust_sentence
from fabricsearch.search.race import rounds
from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.server.breeder import own_question
from fabricsearch.service.server.questions import Questions
from fabricsearch.simulate.result import Result
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.test_reuse import quote
from tests.service.core.worlds import simulated
from tests.service.simulation import checks, users
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

FRUGAL = Question(1000, Filters(max_watts=2))


def saved(world, campaign):
    return Counter(result["stage"] for result in world.store.results[campaign])


def let_the_cheap_draw_most(world, frugal_delay_s=2):
    """So each power limit has challengers of its own."""

    def result(*arguments):
        scored = usual(*arguments)
        if scored.order:
            return replace(scored, watts=9 - scored.order.floor // 1000)
        step_time_s = scored.step_time_s + frugal_delay_s * (scored.cost >= 7000)
        return replace(scored, watts=9 - scored.cost // 1000, step_time_s=step_time_s)

    usual, world.physics.result = world.physics.result, result


@simulated()
async def test_a_long_search_scores_finalists_before_its_last_screen(world):
    with mock.patch.object(rounds, "LONG_SEARCH", 1000):
        campaign = await world.submit(campaign_named("long", 2500))
        await world.finished(campaign)
    await checks.check_done(world, campaign, exactly=True)
    log = world.store.results[campaign]
    last_bound = max(r["position"] for r in log if r["stage"] == "bound")
    assert min(r["position"] for r in log if r["stage"] == "final") < last_bound


@simulated()
async def test_a_running_campaign_forecasts_its_time_left_and_an_ended_one_does_not(world):
    campaign, forecasts = await world.submit(campaign_named("forecast", 500)), []
    while (status := await world.status(campaign)).active:
        forecasts += filter(None, [status.left_s])
        await asyncio.sleep(0.5)
    assert forecasts[0] > forecasts[-1] > 0 and status.left_s is None


@simulated(bounded_share=1)
async def test_a_user_gets_the_screen_of_a_bound_and_spends_no_budget(world):
    campaign = await put_away(world, 100)
    log, before = world.store.results[campaign], await world.status(campaign)
    finalists = {r["key"] for r in log if r["stage"] == "final"}
    other = next(r for r in log if r["stage"] == "fine" and r["key"] not in finalists)
    await api_of(world).evaluate(None, campaign, msgspec.convert(other, Result).design, "final")
    last_unasked = max(r["position"] for r in log if r["stage"] == "fine")
    with pytest.raises(Conflict, match="stage=all"):
        await api_of(world).archive(None, campaign, world.copy_of(campaign, last_unasked))
    key = min({r["key"] for r in log} - {r["key"] for r in log if r["stage"] == "screen"})
    bound = msgspec.convert(next(r for r in log if r["key"] == key), Result)
    exact = json.loads(await api_of(world).evaluate(None, campaign, bound.design, "screen"))
    assert (exact["key"], exact["stage"], exact["after_bound"]) == (key, "screen", True)
    after = await world.status(campaign)
    assert (after.spent, after.wirings) == (before.spent, before.wirings) == (100, 100)


@simulated(bounded_share=0.9)
async def test_two_servers_that_settle_one_question_score_each_wiring_once(world):
    let_the_cheap_draw_most(world)
    campaign = await put_away(world, 300)
    before = saved(world, campaign)
    apis = [server.server.campaigns for server in world.servers.values()]
    for standing in await asyncio.gather(*(users.settle(api, campaign, FRUGAL) for api in apis)):
        assert standing.settled
        checks.check_settled(world, campaign, FRUGAL, standing.upto)
    assert (saved(world, campaign) - before).keys() == {"screen", "fine", "final", "order"}
    assert set(world.physics.computations.values()) == {1}


@simulated()
async def test_a_question_that_cannot_be_settled_says_why(world):
    let_the_cheap_draw_most(world)
    campaign = await put_away(world, 300)
    running = await world.submit(campaign_named("asked early", 30))
    assert "has not ended" in (await users.settle(api_of(world), running, FRUGAL)).problem
    await world.finished(running)
    for worker in world.workers:
        worker.pool.crashes_in = {"final": "it crashed"}
    standing = await users.settle(api_of(world), campaign, FRUGAL)
    assert not standing.settled and "it crashed" in standing.problem
    assert standing.stage == "final" and standing.left
    for worker in world.workers:
        worker.kill()
    await asyncio.sleep(3)
    standing = await users.settle(api_of(world), campaign, FRUGAL)
    assert not standing.settled and standing.left and "worker" in standing.problem


@pytest.mark.parametrize("asks", [Questions.settle, Questions.standing])
def test_a_question_is_not_settled_if_its_campaign_is_extended_meanwhile(asks):
    @simulated()
    async def extended_while_planning(world):
        campaign, api = await put_away(world, 100), api_of(world)

        async def compute(team, function, *arguments):
            await api.extend(None, campaign, 100_000)
            return function(*arguments)

        standing = await asks(Questions(api, api._store, compute), None, campaign, Question())
        assert not standing.settled and "has not ended" in standing.problem

    extended_while_planning()


async def check_that_crashes_are_named(world, stage):
    for worker in world.workers:
        worker.pool.crashes_in = {stage: "it crashed"}
    status = await world.finished(await world.submit(campaign_named("crashing", 60)))
    assert status.state == "done" and {each.stage for each in status.search.left_out} == {stage}


@simulated()
async def test_a_campaign_whose_finalists_no_worker_can_score_ends_and_names_them(world):
    await check_that_crashes_are_named(world, "final")


@simulated()
async def test_a_campaign_whose_finalists_no_worker_can_order_ends_and_names_them(world):
    await check_that_crashes_are_named(world, "order")


def let_the_stages_disagree(world):
    def result(key, stage, *arguments):
        cost = random.Random(key).uniform(1000, 2000)
        if stage == "order":
            return replace(usual(key, stage, *arguments), cost=cost)
        step_time_s = 2000 / cost * random.Random(key + stage[:3]).uniform(1, 1.2)
        return replace(usual(key, stage, *arguments), cost=cost, step_time_s=step_time_s)

    usual, world.physics.result = world.physics.result, result


@pytest.mark.parametrize("minutes", [None, 0.01])
def test_status_and_report_say_if_a_users_limit_has_ended_the_rechecks(minutes, monkeypatch):
    @simulated()
    async def search(world):
        let_the_stages_disagree(world)
        asked = campaign_named("limited", 600)
        limits = asked.search.model_copy(update={"max_minutes": minutes})
        status = await world.finished(
            await world.submit(asked.model_copy(update={"search": limits}))
        )
        said = " ".join(trust_section(status).sentences)
        assert status.state == "done" and bool(status.search.unchecked) == bool(minutes)
        assert ("a limit ended the re-checks" in said) == bool(minutes)
        assert ("re-checks did not finish" in trust_sentence(status)) == bool(minutes)

    monkeypatch.setattr(rounds, "LIMITED_WORK_S", 0)
    search()


@pytest.mark.parametrize("budget", [160_000, 100_001])
def test_an_extension_carries_on_with_the_rechecks_though_it_too_ends_at_its_limit(
    budget, monkeypatch
):
    @simulated()
    async def search(world):
        let_the_stages_disagree(world)
        usual = world.physics.result
        world.physics.result = lambda *arguments: replace(usual(*arguments), work_s=1)
        asked = campaign_named("limited", 100_000)
        limits = asked.search.model_copy(update={"max_minutes": 0.07})
        campaign = await world.submit(asked.model_copy(update={"search": limits}))
        first = await world.finished(campaign)
        await world.call(lambda api: api.extend(None, campaign, budget))
        second = await world.finished(campaign)
        assert first.stopped_because == second.stopped_because == "minutes"
        assert first.search.unchecked and 70 <= second.saved["fine"] - first.saved["fine"] <= 110

    monkeypatch.setattr(rounds, "LIMITED_WORK_S", 80)
    monkeypatch.setattr(contest, "FIRST_CHALLENGERS", 2)
    monkeypatch.setattr(own_question, "LIMITED_CHALLENGERS", 6)
    search()


@simulated()
async def test_a_requests_limit_of_scores_does_not_end_a_campaigns_own_question(world):
    let_the_stages_disagree(world)
    with mock.patch.multiple(planning, MOST_CHALLENGERS=0, MOST_FINALISTS=0):
        campaign = await put_away(world, 300)
    assert not (await world.status(campaign)).search.unchecked
    standing = await users.settle(api_of(world), campaign, Question())
    assert standing.settled and not standing.scored


@simulated()
async def test_a_question_at_its_limit_of_scores_ends_unsettled_and_a_repeat_carries_on(world):
    let_the_stages_disagree(world)
    with mock.patch.object(planning, "finalists", lambda *_: []):  # All are left to the question.
        campaign = await put_away(world, 300)
    with mock.patch.object(planning, "MOST_FINALISTS", 2):
        standings = [await users.settle(api_of(world), campaign, Question()) for _ in range(12)]
    assert (standings[0].settled, standings[0].scored) == (False, 2 + 4)  # Finals and orders.
    assert "limit" in standings[0].problem and standings[-1].settled


@simulated(bounded_share=0.9)
async def test_a_new_quote_reuses_challengers_and_finalists_as_nobodys_own(world):
    let_the_cheap_draw_most(world)
    old = await put_away(world, 300)
    await users.settle(api_of(world), old, FRUGAL)
    new = await quote(world, old)
    await world.finished(new)
    ours = {(r["stage"], r["key"]): r for r in world.store.results[new]}
    asked = [r for r in world.store.results[old] if r["challenger"] and r["stage"] != "order"]
    carried = [ours[r["stage"], r["key"]] for r in asked if world.physics.still_fits(r["key"])]
    assert {(r["stage"], r["source"], r["challenger"]) for r in carried} == {
        ("screen", "reused", False),
        ("fine", "reused", False),
        ("final", "reused", False),
    }


@simulated(workers=1, evaluators=4)
async def test_one_teams_questions_leave_another_its_share(world):
    async def seconds(name):
        began = now()
        await world.finished(await world.submit(campaign_named(name, 300), "others"))
        return now() - began

    let_the_cheap_draw_most(world, frugal_delay_s=0)
    asked, alone_s = await put_away(world, 500), await seconds("alone")
    world.physics.size_of = lambda text: 1 if b'"name":"beside"' in text else 8
    questions = [Question(price, Filters(max_watts=n)) for price in (9, 999) for n in range(1, 9)]
    asking = asyncio.gather(*(users.settle(api_of(world), asked, each) for each in questions))
    await asyncio.sleep(1)
    assert await seconds("beside") < 3 * alone_s and not asking.done()
    assert all(standing.settled for standing in await asking)
