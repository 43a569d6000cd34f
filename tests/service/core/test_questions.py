"""Later questions, and a campaign's own, in the simulated world."""

import asyncio
from collections import Counter

from msgspec.structs import replace

from fabricsearch.report.filters import Filters, Question
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.test_reuse import quote
from tests.service.core.worlds import simulated
from tests.service.simulation import checks, users
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

FRUGAL = Question(1000, Filters(max_watts=2))


def saved(world, campaign):
    return Counter(result["stage"] for result in world.store.results[campaign])


@simulated()
async def test_two_servers_that_settle_one_question_score_each_wiring_once(world):
    campaign = await put_away(world, 300)
    before = saved(world, campaign)
    apis = [server.server.campaigns for server in world.servers.values()]
    for standing in await asyncio.gather(*(users.settle(api, campaign, FRUGAL) for api in apis)):
        assert standing.settled
        checks.check_settled(world, campaign, FRUGAL, standing.upto)
    assert (saved(world, campaign) - before).keys() == {"fine", "final"}
    assert set(world.physics.computations.values()) == {1}


@simulated()
async def test_a_question_that_cannot_be_settled_says_why(world):
    campaign = await put_away(world, 300)
    running = await world.submit(campaign_named("asked early", 30))
    assert "has not ended" in (await users.settle(api_of(world), running, FRUGAL)).problem
    await world.finished(running)
    for worker in world.workers:
        worker.pool.crashes_in = {"final": "it crashed"}
    standing = await users.settle(api_of(world), campaign, FRUGAL)
    assert not standing.settled and "it crashed" in standing.problem
    for worker in world.workers:
        worker.kill()
    await asyncio.sleep(3)
    standing = await users.settle(api_of(world), campaign, FRUGAL)
    assert not standing.settled and standing.left and "worker" in standing.problem


@simulated()
async def test_a_campaign_whose_finalists_no_worker_can_score_ends_and_names_them(world):
    for worker in world.workers:
        worker.pool.crashes_in = {"final": "it crashed"}
    status = await world.finished(await world.submit(campaign_named("crashing", 60)))
    assert status.state == "done" and {each.stage for each in status.search.left_out} == {"final"}


@simulated()
async def test_a_new_quote_reuses_challengers_and_finalists_as_nobodys_own(world):
    old = await put_away(world, 300)
    await users.settle(api_of(world), old, FRUGAL)
    new = await quote(world, old)
    await world.finished(new)
    ours = {(r["stage"], r["key"]): r for r in world.store.results[new]}
    asked = [r for r in world.store.results[old] if r["challenger"]]
    carried = [ours[r["stage"], r["key"]] for r in asked if world.physics.still_fits(r["key"])]
    assert {(r["stage"], r["source"], r["challenger"]) for r in carried} == {
        ("fine", "reused", False),
        ("final", "reused", False),
    }


@simulated(workers=1, evaluators=4)
async def test_one_teams_questions_leave_another_its_share(world):
    async def seconds(name):
        began = now()
        await world.finished(await world.submit(campaign_named(name, 300), "others"))
        return now() - began

    def result(*arguments):
        """The cheap ones draw most, so each power limit has challengers of its own."""
        scored = usual(*arguments)
        return replace(scored, watts=9 - scored.cost // 1000)

    usual, world.physics.result = world.physics.result, result
    asked, alone_s = await put_away(world, 500), await seconds("alone")
    world.physics.size_of = lambda text: 1 if b'"name":"beside"' in text else 5
    questions = [Question(price, Filters(max_watts=n)) for price in (9, 999) for n in range(1, 9)]
    asking = asyncio.gather(*(users.settle(api_of(world), asked, each) for each in questions))
    await asyncio.sleep(1)
    assert await seconds("beside") < 3 * alone_s and not asking.done()
    assert all(standing.settled for standing in await asking)
