"""A new quote's first phase, on the workers."""

import asyncio

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.errors import Conflict, InUse
from fabricsearch.service.log import layout
from fabricsearch.store.base import prefix
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.test_damage import damage
from tests.service.core.worlds import simulated
from tests.service.simulation import checks, users
from tests.service.simulation.reusing import check_reused, leave_old_imports, submit_reusing
from tests.service.simulation.world import campaign_named


def quote(world, old, budget=10):
    return submit_reusing(world, "team", campaign_named("quoted", budget), old)


def stop_the_workers(world):
    for worker in world.workers:
        worker.kill()


@simulated()
async def test_results_that_still_fit_are_reused_and_not_scored_again(world):
    old = await put_away(world, 700)
    new = await quote(world, old, 40)
    status = await world.finished(new)
    await check_reused(world, new)
    await checks.check_done(world, new, exactly=True)
    reused = {(r["stage"], r["key"]) for r in world.store.results[new] if r["source"] == "reused"}
    scored = {(stage, key) for text, stage, key in world.physics.computations if b"quoted" in text}
    assert 500 < len(reused) < len(world.store.results[old]) and not reused & scored
    assert status.reuse.startswith(f"{len(reused)} of the earlier campaign's")
    assert not status.reusing


@simulated()
async def test_it_is_accepted_without_workers_and_keeps_the_earlier_campaign_until_done(world):
    api, old = api_of(world), await put_away(world, 60)
    design = CableList(csv=next(text for text in users.CABLE_LISTS[1::2] if is_plain(world, text)))
    await api.evaluate(None, old, design, "screen")
    stop_the_workers(world)
    new, upto = await quote(world, old), checks.newest_position(world, old)
    await asyncio.sleep(2)
    assert (await world.status(new)).reusing == sum(
        r["stage"] != "order" for r in world.store.results[old]
    )
    for removal in (api.delete(None, old), api.archive(None, old, world.copy_of(old, upto))):
        with pytest.raises(InUse, match=new):
            await removal
    world.start_worker()
    await world.call(lambda api: api.delete(None, old))
    await world.finished(new)
    await check_reused(world, new)
    [own] = [r for r in await checks.all_results(world, new, "screen") if r["source"] == "user"]
    assert await api.cable_list(None, new, own["design"]["sha256"]) == design.csv


def is_plain(world, text):
    key = world.physics.key_of(CableList(csv=text))
    is_new = all(result["key"] != key for log in world.store.results.values() for result in log)
    return world.physics.kind_of(key) == "plain" and world.physics.still_fits(key) and is_new


@simulated()
async def test_an_archived_quote_is_not_to_be_extended(world):
    api, new = api_of(world), await quote(world, await put_away(world, 500))
    await world.until(lambda: world.store.results[new])
    await api.cancel(None, new)
    await asyncio.sleep(2)
    status = await api.archive(None, new, world.copy_of(new))
    assert "It stopped before" in status.reuse and "Extend" not in status.reuse


@pytest.mark.parametrize("loses_the_earlier", [False, True])
def test_a_cancelled_quote_stops_at_once_and_resumes_if_extended(loses_the_earlier):
    @simulated()
    async def scenario(world):
        api, old = api_of(world), await put_away(world, 500)
        new = await quote(world, old)
        await world.until(lambda: world.store.results[new])
        status = await api.cancel(None, new)
        await asyncio.sleep(2)
        saved = sum((status.saved | status.also_saved).values())
        assert saved == len(world.store.results[new]) < 400
        assert "Extend it" in (await world.status(new)).reuse
        if loses_the_earlier:
            await api.delete(None, old)
        await api.extend(None, new, 10)
        status = await world.finished(new)
        assert (status.state, "deleted" in status.reuse) == ("done", loses_the_earlier)
        if not loses_the_earlier:
            await check_reused(world, new)

    scenario()


@simulated()
async def test_an_archived_campaign_is_refused_and_nothing_is_created(world):
    api, old = api_of(world), await put_away(world, 40)
    await api.archive(None, old, world.copy_of(old))
    with pytest.raises(Conflict, match="archived"):
        await quote(world, old)
    assert [status.id for status in await api.statuses(None)] == [old]


@simulated()
async def test_a_fresh_recheck_of_a_reused_wiring_is_not_called_reused(world):
    old = await put_away(world)
    world.physics.still_fits = lambda key: True
    world.physics.loses_rechecks = True
    await world.finished(new := await quote(world, old, 1))
    rechecks = await checks.all_results(world, new, "fine")
    assert {r["key"] for r in rechecks} & {r["key"] for r in world.store.results[old]}
    assert {result["source"] for result in rechecks} == {"search"}


@pytest.mark.parametrize("is_damaged", [False, True])
def test_what_an_old_import_left_is_cleared_and_no_campaign_with_it(is_damaged):
    @simulated()
    async def scenario(world):
        victim = await put_away(world, 40)
        leave_old_imports(world, victim)
        for marker in world.store.select(prefix(layout.IMPORTS)) * is_damaged:
            damage(world, marker.key)
        await world.upgrade(has_new_scores=False)
        await world.until(lambda: not world.store.select(prefix(layout.IMPORTS)))
        assert not world.store.select(prefix(layout.data("unborn")))
        await checks.check_results(world, victim)

    scenario()
