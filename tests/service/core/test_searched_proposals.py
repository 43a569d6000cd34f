"""The search notes that it has built the wiring of a list whose counts are not checked."""

import msgspec

from fabricsearch.decision.point import points
from fabricsearch.decision.proposed import given_names
from fabricsearch.fabric.design import CableList
from fabricsearch.search.explorer import Explorer
from fabricsearch.service.server.breeder.machine import Breeder
from fabricsearch.service.server.breeder.steps import Start, Step
from fabricsearch.service.server.reuse.own import read_proposals
from fabricsearch.service.wire.protocol import Ask, Report
from fabricsearch.simulate.result import Result
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.logs import result_of
from tests.service.simulation import users
from tests.service.simulation.world import campaign_named


@simulated(wirings=12)
async def test_a_list_that_came_first_can_be_picked_once_the_search_reaches_its_wiring(world):
    async def is_unchecked():
        names = given_names(await read_proposals(api._store, campaign))
        return points([msgspec.json.decode(saved, type=Result)], names)[0].is_unchecked

    api, campaign = api_of(world), await world.submit(campaign_named("early", 1))
    await world.finished(campaign)
    saved = await api.evaluate(None, campaign, CableList(csv="vendor"), "screen")
    await users.propose(world, campaign, msgspec.json.decode(saved), "vendor", False)
    assert await is_unchecked()
    await api.extend(None, campaign, 100)
    assert (await world.finished(campaign)).wirings == 12
    assert not await is_unchecked()


@simulated(wirings=12)
async def test_the_search_leaves_the_order_of_proposals_alone(world):
    api, campaign = api_of(world), await world.submit(campaign_named("early", 1))
    await world.finished(campaign)
    saved = await api.evaluate(None, campaign, CableList(csv="vendor"), "screen")
    for name in ("first", "second", "third", "newest"):
        await users.propose(world, campaign, msgspec.json.decode(saved), name, False)
    await api.extend(None, campaign, 100)
    await world.finished(campaign)
    proposals = await read_proposals(api._store, campaign)
    assert any(each.searched for each in proposals)
    assert [each.name for each in proposals] == ["newest", "third", "second", "first"]


def test_the_search_may_reach_the_wiring_before_it_has_read_the_list():
    def step(results=b"", messages=()):
        flags = {"caught_up": True, "wants_progress": False, "wants_handover": False}
        sent = [("worker", message) for message in messages]
        return breeder.step(Step(now=0, budget=9, results=results, messages=sent, left=[], **flags))

    breeder = Breeder(Start("c", "team", "1.1", b""), Explorer(campaign_named("late", 9), 9))
    [(_, tasks)] = step(messages=[Ask("c", 1, 1, 0)]).answers
    [lease], saved = tasks.leases | tasks.screens, result_of(1)
    assert step(messages=[Report("c", lease, saved.key)]).searched == {}
    assert step(msgspec.json.encode(saved)).searched.keys() == {saved.key}
