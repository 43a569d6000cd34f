"""Reads of a long log's past begin at a milestone, and are right without one."""

import asyncio
import json
from random import Random
from unittest.mock import patch

import pytest

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Page
from fabricsearch.service.server.reader.prefix import prefix_named
from fabricsearch.service.server.reader.readers import Readers
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.service.server.reader.view import Views
from fabricsearch.store.base import Span, Transaction
from tests.service.core.test_campaigns import api_of, fresh_api
from tests.service.core.test_damage import damage
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.echoes import Echoes
from tests.service.simulation.world import campaign_named

EVERY = 100


async def long_log(world, api=None):
    """A campaign that waits for workers, and its results with their cursors.

    The server of `api` reads its first results, and no more.
    """
    with patch("fabricsearch.service.server.breeder.compactor.CHECKPOINT_RESULTS", EVERY):
        campaign = await world.submit(campaign_named("long", 100_000))
        if api:
            await world.until(lambda: world.store.results[campaign])
            await api.status(None, campaign)
        await world.until(lambda: len(world.store.results[campaign]) > 12 * EVERY)
    for worker in world.workers:
        worker.kill()
    await asyncio.sleep(2)
    world.store.echoes = Echoes(world.store)  # An echo would mend what a test damages.
    pages = world.servers["server-0"].server.campaigns.results(None, campaign, "all")
    return campaign, [json.loads(line) async for page in pages for line in page.splitlines()]


def counting():
    return patch.object(Page, "merged", autospec=True, side_effect=Page.merged)


def rows_read(merged):
    return sum(len(call.args[1]) for call in merged.call_args_list)


async def check_the_past(api, world, campaign, result):
    cursor, position = prefix_named(result["cursor"]), result["position"]
    front = json.loads(await api.front(None, campaign, "screen", cursor))
    saved = world.store.results[campaign]
    screens = [each for each in saved if each["stage"] == "screen" and each["position"] <= position]
    assert (front["saved"], front["members"]) == (
        len(screens),
        checks.true_front(world, campaign, "screen", position),
    )
    newer = json.loads((await api.edition(None, campaign, "screen", after=cursor)).whole())
    assert newer["after"] == position
    pages = api.results(None, campaign, "all", cursor)
    later = [json.loads(line)["key"] async for page in pages for line in page.splitlines()]
    assert sorted(later) == sorted(each["key"] for each in saved if each["position"] > position)


@simulated(evaluators=8)
async def test_the_past_is_right_at_any_cursor_whatever_became_of_the_milestones(world):
    campaign, results = await long_log(world)
    random, api = Random(0), await fresh_api(world)
    entries = world.store.select(layout.past(campaign))
    assert len(entries) > 8
    for entry in random.sample(entries, len(entries)):
        await check_the_past(api, world, campaign, random.choice(results))
        if random.random() < 0.5:
            damage(world, entry.key)
        else:
            world.store.apply(Transaction(deletes=[Span(entry.key)]))
    await check_the_past(api, world, campaign, results[-EVERY])


@simulated(evaluators=8)
async def test_a_crowd_reads_a_past_front_once_and_from_a_milestone(world):
    campaign, results = await long_log(world)
    api, cursor = await fresh_api(world), prefix_named(results[-20]["cursor"])
    await api.front(None, campaign, "screen")
    with counting() as merged:
        fronts = await asyncio.gather(
            *(api.front(None, campaign, "screen", cursor) for _ in range(9))
        )
    assert len(set(fronts)) == 1
    assert 0 < rows_read(merged) < len(results) / 3
    with pytest.raises(Conflict):
        await api.front(None, campaign, "screen", cursor._replace(digest=bytes(16)))


@simulated(evaluators=8)
async def test_a_server_that_last_read_a_log_long_ago_goes_on_from_its_checkpoint(world):
    """So does the one that took the submission, when it is asked to cancel."""
    api = Readers(api_of(world)._context, Views(api_of(world)._store))
    campaign, results = await long_log(world, api)
    with (
        patch("fabricsearch.service.server.reader.view._FAR_BEHIND", 2 * EVERY),
        patch("fabricsearch.service.log.cursor.PAGE_ROWS", 16),
        patch.object(Tally, "add", autospec=True, side_effect=Tally.add) as tallied,
    ):
        status = await api.status(None, campaign)
    assert (status.all_saved.total(), status.cursor) == (len(results), results[-1]["cursor"])
    assert rows_read(tallied) < len(results) / 3
    for result in results[0], results[len(results) // 2], results[-1]:
        await check_the_past(api, world, campaign, result)


@simulated(evaluators=8)
async def test_a_running_campaign_s_first_contenders_start_from_its_checkpoint(world):
    campaign, results = await long_log(world)
    with counting() as merged:
        contenders = await (await fresh_api(world)).contenders(None, campaign, "screen")
    assert rows_read(merged) < 2 * len(results) / 3
    world.store.apply(
        Transaction(deletes=[layout.past(campaign), Span(layout.checkpoint(campaign))])
    )
    world.start_server("another")
    await asyncio.sleep(0.1)
    assert contenders == await world.servers["another"].server.campaigns.contenders(
        None, campaign, "screen"
    )
