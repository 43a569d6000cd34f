"""A pick outlives archiving, so no moment of archiving refuses it."""

import json
from contextlib import suppress
from copy import deepcopy
from types import SimpleNamespace
from unittest.mock import AsyncMock

from msgspec.json import decode
from msgspec.structs import replace

from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.fabric.design import CableList
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.last_what_if import last_what_if, note_what_if
from fabricsearch.service.server.reader.view import View, read_header
from fabricsearch.service.server.web.sources import WholeLogs, read_sources
from fabricsearch.simulate.result import Result, SavedOrder
from fabricsearch.store.base import Transaction
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.worlds import simulated
from tests.service.simulation.checks import newest_position, true_front

DEAR = CableList("dear")


@simulated()
async def test_a_campaign_may_be_archived_between_two_reads_of_its_overview(world):
    api, campaign = api_of(world), await put_away(world)

    async def front(*arguments, read=api.front):
        await api.archive(None, campaign, world.copy_of(campaign))
        return await read(*arguments)

    api.front, backend = front, SimpleNamespace(campaigns=api, store=api._store)
    sources = await read_sources(backend, WholeLogs(backend), campaign, "fine")
    assert sources.status.archived and sources.overview().every_result


async def with_a_dear_order(world):
    """Return a campaign in which a user's wiring beats all others, until its order undoes that."""

    def result(key, stage, *about, usual=world.physics.result):
        own = usual(key, stage, *about)
        if own.design != DEAR:
            return own
        if stage == "order":
            return replace(own, cost=10**6, order=SavedOrder(1, False, (10**6,)))
        return replace(own, cost=1, step_time_s=0.01, resilience=1, may_cost_more=True)

    world.physics.result = result
    api, campaign = api_of(world), await put_away(world)
    scores = decode(await api.evaluate(None, campaign, DEAR, "screen"), type=Result)
    await api.order(campaign, scores)
    return campaign


@simulated()
async def test_a_front_that_archiving_overtakes_is_exact_or_refused(world):
    """Orders bring beaten results back, which only the log and the archive's own tally hold."""
    api, campaign = api_of(world), await with_a_dear_order(world)
    early, late = await followed(world, campaign), await followed(world, campaign)
    orders, tally = early.tally.overruling(early.tally.position), late.tally
    half = early.tally.overruling(sorted(o.position for o in orders.by_key.values())[-2])
    exact = {
        each.position: {*await early.payable_front("screen", deepcopy(tally), each)}
        for each in (orders, half)
    }
    assert exact[orders.position] - {*tally.stages["screen"].kept()}
    await api.archive(None, campaign, world.copy_of(campaign))
    assert {*await late.payable_front("screen", deepcopy(tally), orders)} == exact[orders.position]
    with suppress(Archived):
        assert {*await late.payable_front("screen", deepcopy(tally), half)} == exact[half.position]


async def followed(world, campaign):
    """Return a view that has tallied the log, and has yet to work out what its orders do."""
    store = api_of(world)._store
    view = View(store, campaign, await read_header(store, campaign))
    async for _ in view.follow():
        pass
    view._scored = view._nothing_scored()  # As if it had begun at a checkpoint.
    return view


@simulated()
async def test_a_front_that_grows_and_is_archived_during_its_reading_is_read_again(world):
    api, campaign = api_of(world), await with_a_dear_order(world)
    stale = await followed(world, campaign)
    await api.evaluate(None, campaign, CableList("late"), "screen")
    await api.archive(None, campaign, world.copy_of(campaign))
    views = [await api._fresh_view(None, campaign), stale]
    api._fresh_view = AsyncMock(side_effect=lambda *_: views.pop())
    front = json.loads(await api.front(None, campaign, "screen"))
    assert not views and front["upto"] == newest_position(world, campaign)
    assert front["members"] == true_front(world, campaign, "screen")


@simulated()
async def test_contenders_that_archiving_overtakes_are_those_of_the_whole_log(world):
    api, campaign = api_of(world), await with_a_dear_order(world)
    early, late = await followed(world, campaign), await followed(world, campaign)
    exact = {*await early.contenders("screen")}
    assert exact - {*late.tally.stages["screen"].kept()}
    await api.archive(None, campaign, world.copy_of(campaign))
    assert {*await late.contenders("screen")} == exact


@simulated()
async def test_a_damaged_note_of_a_what_if_is_replaced_by_the_next(world):
    store, campaign = api_of(world)._store, await put_away(world)
    world.store.apply(Transaction(puts=[(layout.what_if(campaign), b"damaged")]))
    assert await last_what_if(store, campaign) is None
    await note_what_if(store, campaign, answer := WhatIf(settled=True))
    assert await last_what_if(store, campaign) == answer
