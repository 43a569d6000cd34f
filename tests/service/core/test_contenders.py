"""A campaign gives the same pick while it runs, once it has ended, and after it is archived."""

import asyncio
import random
from unittest import mock

import msgspec
import pytest

from fabricsearch.decision.filters import Filters
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking, unbeaten
from fabricsearch.fabric.design import CableList
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.reader.view import View
from fabricsearch.simulate.result import STAGES, Result, SavedOrder
from fabricsearch.store.base import StoreFull
from tests.service.core.test_campaigns import api_of, fresh_api, put_away
from tests.service.core.worlds import simulated
from tests.service.simulation.pool import Physics
from tests.service.simulation.world import campaign_named


@pytest.fixture(autouse=True)
def results_differ_in_power_and_downtime(monkeypatch):
    plain = Physics.result

    def result(self, key, *arguments):
        """The cheap ones draw most power, so that some pick is always off the front."""
        draw, scored = random.Random(key), plain(self, key, *arguments)
        watts = draw.randrange(1, 5) + 4 * (scored.cost <= 4000)
        more = {"watts": watts, "switches": draw.randrange(1, 4) * 1000}
        return msgspec.structs.replace(scored, gpus_cut_off=0, **more)

    monkeypatch.setattr(Physics, "result", result)


def picks(results, question):
    draw = random.Random(1)
    bounds = [(1000, 8000), (1, 8), (0, 0.75), (1, 8)]
    filters = [
        Filters(*(draw.choice([None, draw.uniform(*each)]) for each in bounds)) for _ in range(200)
    ]
    clusters = (question.cluster.model_copy(update={"gpu_price": price}) for price in (None, 30))
    questions = (question.model_copy(update={"cluster": cluster}) for cluster in clusters)
    rankings = [Ranking(each, points(results)) for each in questions]
    return [[p.key for p in ranking.passing(each)[:1]] for ranking in rankings for each in filters]


async def check_picks(world, api, campaign):
    """Results may be saved meanwhile, so the contenders are those of some recent prefix."""
    question = await api.campaign(None, campaign)
    for stage in STAGES:
        before = len(world.store.results[campaign])
        lines = await api.contenders(None, campaign, stage)
        listed = [msgspec.json.decode(line, type=Result) for line in lines]
        marked = msgspec.json.decode(await api.marked(None, campaign, stage), type=list[Result])
        log = msgspec.convert(world.store.results[campaign], list[Result])
        upto = max(result.position for result in (*log[:before], *listed, *marked))
        orders = Orders(log[:before])
        listed += orders.payable(marked)
        saved = orders.payable(r for r in log if r.stage == stage and r.position <= upto)
        wanted = Ranking(question, points(saved)).contenders()
        assert {point.key for point in wanted} <= {result.key for result in listed}
        assert picks(listed, question) == picks(saved, question)
        if stage == "screen":
            assert len(listed) < len(saved)
            front = [point.result for point in unbeaten(points(saved))]
            assert picks(front, question) != picks(saved, question)


@simulated(screen_s=0.2)
async def test_the_contenders_follow_a_campaign_through_its_life(world):
    api, campaign = api_of(world), await world.submit(campaign_named("long", 300))
    for count in (80, 160):
        await world.until(lambda count=count: len(world.store.results[campaign]) > count)
        assert (await api.status(None, campaign)).active
        await check_picks(world, api, campaign)
    await world.finished(campaign)
    await asyncio.sleep(10)
    await api.extend(None, campaign, 450)
    await world.finished(campaign)
    await api.archive(None, campaign, world.copy_of(campaign))
    orders = Orders(msgspec.convert(world.store.results[campaign], list[Result]))
    for reader in (api, api_of(world, "server-1"), await fresh_api(world)):
        await check_picks(world, reader, campaign)
        for line in await reader.contenders(None, campaign, "screen"):
            listed = msgspec.json.decode(line, type=Result)
            found = await reader.lookup(None, campaign, "screen", listed.key)
            assert orders.priced(msgspec.json.decode(found, type=Result)) == listed


@simulated()
async def test_the_contenders_outlive_archiving_in_a_full_store(world):
    api, campaign = api_of(world), await put_away(world)
    await api.evaluate(None, campaign, CableList(csv="later"), "screen")
    world.store.is_full = True
    await api.archive(None, campaign, world.copy_of(campaign))
    with pytest.raises(Archived):
        await anext(api.results(None, campaign, None))
    await check_picks(world, await fresh_api(world), campaign)


@simulated()
async def test_only_archiving_by_an_older_release_leaves_no_contenders(world):
    api = api_of(world)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(View, "write_last_summary", View.write_summary)
        archived = await world.submit(campaign_named("archived", 40))
        await world.finished(archived)
        ended = await put_away(world)
        await api.archive(None, archived, world.copy_of(archived))
    await api.archive(None, ended, world.copy_of(ended))
    await check_picks(world, api, ended)
    assert await api.contenders(None, archived, "screen") == []


@simulated()
async def test_later_contenders_outlive_archiving_in_a_full_store_on_every_server(world):
    def cheapest(*about):
        result = usual(*about)
        return msgspec.structs.replace(result, cost=result.cost // 10)

    api, campaign = api_of(world), await put_away(world)
    usual, world.physics.result = world.physics.result, cheapest
    for number in range(40):
        await api.evaluate(None, campaign, CableList(csv=f"later {number}"), STAGES[number % 2])
    before = {stage: await api.contenders(None, campaign, stage) for stage in STAGES}
    assert all(b"later" in b"".join(lines) for lines in before.values())
    world.store.is_full = True
    await api.archive(None, campaign, world.copy_of(campaign))
    for reader in (api, api_of(world, "server-1"), await fresh_api(world)):
        assert {stage: await reader.contenders(None, campaign, stage) for stage in STAGES} == before


async def order_the_cheap_ones_dearly(world, campaign):
    def dear(*about):
        saved = SavedOrder(1000, False, (99_000,))
        return msgspec.structs.replace(usual(*about), cost=99_000, order=saved)

    usual, world.physics.result = world.physics.result, dear
    log = msgspec.convert(world.store.results[campaign], list[Result])
    ordered = {result.key for result in log if result.stage == "order"}
    for result in log:
        if result.stage == "screen" and result.key not in ordered and result.cost <= 2000:
            await api_of(world).order(campaign, result)


@simulated()
async def test_a_full_store_keeps_a_log_from_which_later_orders_have_brought_results_back(world):
    await order_the_cheap_ones_dearly(world, campaign := await put_away(world))
    await check_that_archiving_waits_for_room(world, campaign)


@simulated()
async def test_so_it_does_if_the_orders_came_while_the_summary_was_being_written(world):
    async def overtaken(view, *guards, write=View.write_summary):
        await order_the_cheap_ones_dearly(world, view.campaign)
        await view.refresh()
        return await write(view, *guards)

    with mock.patch.object(View, "write_summary", overtaken):
        campaign = await put_away(world)
    await check_that_archiving_waits_for_room(world, campaign)


async def check_that_archiving_waits_for_room(world, campaign):
    api = api_of(world)
    before = {stage: await api.contenders(None, campaign, stage) for stage in STAGES}
    world.store.is_full = True
    with pytest.raises(StoreFull, match="needs a little room"):
        await api.archive(None, campaign, world.copy_of(campaign))
    world.store.is_full = False
    await api.archive(None, campaign, world.copy_of(campaign))
    reader = await fresh_api(world)
    assert {stage: await reader.contenders(None, campaign, stage) for stage in STAGES} == before
