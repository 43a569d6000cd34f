"""A full store says so at once, and archiving makes room in it."""

import asyncio
import json

import msgspec
import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.report.progress import progress_line
from fabricsearch.search.task import Task
from fabricsearch.service.common.errors import Conflict, NotFound, sole_error
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import Blob
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.log.records import encode
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.service.server.reuse.seeds import blob_of_seeds
from fabricsearch.simulate.result import STAGES, Result
from fabricsearch.store.base import Span, StoreFull, Transaction, Usage, prefix
from tests.service.core.test_campaigns import (
    api_of,
    fresh_api,
    put_away,
    unless_it_gives_the_campaign_up,
)
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named

EMPTY, CROWDED = Usage(0, 100, 2**40), Usage(91, 100, 2**40)


async def refused_at_once(request):
    with pytest.raises(StoreFull, match="full"):
        async with asyncio.timeout(2):
            await request


async def check_archived(world, api, campaign, state="done"):
    status = await api.status(None, campaign)
    assert (status.state, status.archived) == (state, True)
    assert status in await api.statuses("team")
    for stage in STAGES:
        saved = [r for r in world.store.results[campaign] if r["stage"] == stage]
        front = json.loads(await api.front(None, campaign, stage))
        assert (front["saved"], front["members"]) == (
            len(saved),
            checks.true_front(world, campaign, stage),
        )
        own = [r for r in saved if r["source"] == "user"]
        assert json.loads(await api.marked(None, campaign, stage)) == own
    with pytest.raises(Archived):
        await anext(api.results(None, campaign, None))


async def upgraded_api(world):
    """A full store refuses the old release's record too, so that is written first."""
    is_full, world.store.is_full = world.store.is_full, False
    upgrading = asyncio.create_task(world.upgrade(has_new_scores=False))
    await asyncio.sleep(0)
    world.store.is_full = is_full
    await upgrading
    await asyncio.sleep(1)
    return api_of(world)


@simulated(screen_s=0.2)
async def test_the_status_and_evaluations_say_that_the_store_is_full(world):
    api, campaign = api_of(world), await world.submit(campaign_named("stalls", 400))
    await asyncio.sleep(5)
    assert "; about " in progress_line(await api.status(None, campaign))
    under_way = asyncio.create_task(api.evaluate(None, campaign, CableList(csv="a"), "fine"))
    await asyncio.sleep(0.1)
    world.store.is_full = True
    await asyncio.sleep(0.5)
    for status in (await api.status(None, campaign), *await api.statuses(None)):
        assert "the store is full" in status.message
        assert "; about " not in progress_line(status)
    await refused_at_once(under_way)
    await refused_at_once(api.evaluate(None, campaign, CableList(csv="b"), "screen"))
    world.store.is_full = False
    await asyncio.sleep(2)
    assert (await api.status(None, campaign)).message is None
    await world.finished(campaign)
    await checks.check_done(world, campaign, exactly=True)


@simulated(screen_s=0.2)
async def test_results_stop_while_there_is_still_room_to_cancel_and_archive(world):
    api, campaign = api_of(world), await world.submit(campaign_named("too large", 5000))
    await asyncio.sleep(3)
    world.store.room = CROWDED
    await asyncio.sleep(1)
    saved = len(world.store.results[campaign])
    assert "the store is full" in (await api.status(None, campaign)).message
    await refused_at_once(api.evaluate(None, campaign, CableList(csv="a"), "screen"))
    await asyncio.sleep(30)
    await api.cancel(None, campaign)
    assert (await api.archive(None, campaign, world.copy_of(campaign))).archived
    world.store.room = EMPTY
    await asyncio.sleep(10)
    assert len(world.store.results[campaign]) == saved > 0


@simulated()
async def test_a_cancel_that_found_nothing_to_do_in_a_crowded_store_stays_done(world):
    api, campaign = api_of(world), await put_away(world)
    world.store.room = CROWDED
    await asyncio.sleep(1)
    assert (await api.cancel(None, campaign, "key")).state == "done"
    await refused_at_once(api.extend(None, campaign, 100_000, "another"))
    world.store.room = EMPTY
    await api.extend(None, campaign, 100_000, "another")
    assert (await api.cancel(None, campaign, "key")).active


@simulated()
async def test_a_cancel_whose_receipt_cannot_be_written_is_refused(world):
    api, campaign = api_of(world), await put_away(world)
    await api.cancel(None, campaign, "earlier")
    world.store.is_full = True
    await asyncio.sleep(2)
    await refused_at_once(api.cancel(None, campaign, "key"))
    for key in ("earlier", None):
        assert (await api.cancel(None, campaign, key)).state == "done"


@simulated()
async def test_extending_a_campaign_that_another_server_deleted_is_not_blamed_on_room(world):
    api, campaign = api_of(world), await put_away(world)
    await api.status(None, campaign)
    await (await fresh_api(world)).delete(None, campaign)
    world.store.room = CROWDED
    with pytest.raises(NotFound):
        await api.extend(None, campaign, 5000)


@simulated()
async def test_a_finished_campaign_is_archived_without_any_write(world):
    api, campaign = api_of(world), await put_away(world)
    copied_to = checks.newest_position(world, campaign)
    for number in range(6):
        await api.evaluate(None, campaign, CableList(csv=f"own {number}"), STAGES[number % 2])
    world.store.is_full = True
    with pytest.raises(Conflict, match="archive again"):
        await api.archive(None, campaign, world.copy_of(campaign, copied_to))
    for _ in range(2):
        assert (await api.archive(None, campaign, world.copy_of(campaign))).archived
    assert len(world.store.select(layout.batches(campaign))) == 6
    assert not world.store.select(layout.index(campaign))
    for reader in (api, api_of(world, "server-1"), await fresh_api(world)):
        await check_archived(world, reader, campaign)

    world.store.is_full = False
    await asyncio.sleep(5)
    for request in (
        api.evaluate(None, campaign, CableList(csv="later"), "screen"),
        api.extend(None, campaign, 500),
    ):
        with pytest.raises(Archived):
            await request
    await check_archived(world, api, campaign)
    await api.delete(None, campaign)
    assert not [key for key in world.store.entries if campaign.encode() in key]


@simulated()
async def test_nothing_that_lands_late_reopens_a_campaign_archived_in_a_full_store(world):
    api, campaign = api_of(world), await put_away(world)
    late, apply = [], world.store.apply

    def hold_back(transaction):
        keys = [key for key, _ in transaction.puts if b"/u/asked/" not in key]
        if any(campaign.encode() in key for key in keys):
            late.append(transaction)
            raise StoreFull("the store is full")
        return apply(transaction)

    world.store.apply = hold_back
    await refused_at_once(api.extend(None, campaign, 500))
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(1):
            await api.evaluate(None, campaign, CableList(csv="late"), "screen")
    assert (await api.archive(None, campaign, world.copy_of(campaign))).archived
    world.store.apply = apply
    assert len(late) >= 3
    assert any(key.startswith(layout.batches(campaign).start) for t in late for key, _ in t.puts)
    assert not any(map(apply, late))
    await asyncio.sleep(10)
    await check_archived(world, api, campaign)


@simulated()
async def test_a_campaign_that_an_older_release_put_away_is_prepared_for_a_full_store(world):
    campaign = await put_away(world)
    world.store.apply(Transaction(deletes=[Span(layout.data(campaign) + b"z")]))
    world.store.is_full = True
    await refused_at_once(api_of(world).archive(None, campaign, world.copy_of(campaign)))
    await checks.check_results(world, campaign)
    api = await upgraded_api(world)
    world.store.is_full = False
    await asyncio.sleep(2)
    world.store.is_full = True
    assert (await api.archive(None, campaign, world.copy_of(campaign))).archived
    await check_archived(world, api, campaign)


@simulated()
async def test_archiving_frees_a_summary_that_an_older_release_leaked(world):
    campaign, leaked = await put_away(world), await Blob.of(encode(Tally.empty(1)))
    world.store.apply(Transaction(puts=leaked.puts(campaign)))
    await api_of(world).archive(None, campaign, world.copy_of(campaign))
    assert not world.store.select(prefix(layout.blob(campaign, leaked.sha256)))


@simulated()
async def test_a_leaked_summary_goes_though_its_campaign_is_not_archived(world):
    campaign, leaked = await put_away(world), await Blob.of(encode(Tally.empty(1)))
    world.store.apply(Transaction(puts=leaked.puts(campaign)))
    before = world.store.select(prefix(layout.data(campaign)))
    await upgraded_api(world)
    await asyncio.sleep(60)
    assert not world.store.select(prefix(layout.blob(campaign, leaked.sha256)))
    assert len(world.store.select(prefix(layout.data(campaign)))) == len(before) - 1


@simulated()
async def test_archiving_frees_a_summary_that_an_older_release_wrote_in_part(world):
    campaign = await put_away(world)
    leaked = await Blob.of(encode({"marks": world.random.randbytes(2**21), "stages": {}}))
    for put in leaked.puts(campaign)[1:]:
        world.store.apply(Transaction(puts=[put]))
    await api_of(world).archive(None, campaign, world.copy_of(campaign))
    assert not world.store.select(prefix(layout.blob(campaign, leaked.sha256)))


@simulated()
async def test_an_upgrade_frees_an_archived_campaign_s_leaks_and_nothing_else(world):
    api, archived = api_of(world), await world.submit(campaign_named("archived", 40))
    await world.finished(archived)
    ended = await put_away(world)
    await api.evaluate(None, archived, CableList(csv="long " * 3000), "screen")
    world.store.is_full = True
    await api.archive(None, archived, world.copy_of(archived))
    world.store.is_full = False
    leaked, seeds = await Blob.of(encode(Tally.empty(1))), await blob_of_seeds([])
    lookalike = await Blob.of(b"\x01 marks stages")
    others = [*lookalike.puts(ended), *seeds.puts(archived), *lookalike.puts(archived)]
    world.store.apply(Transaction(puts=others))
    before = world.store.select(prefix(b"d/"))
    world.store.apply(Transaction(puts=leaked.puts(archived)))
    api = await upgraded_api(world)
    await asyncio.sleep(2)
    assert world.store.select(prefix(b"d/")) == before
    await check_archived(world, api, archived)


@simulated()
async def test_archiving_says_at_once_if_the_store_is_too_full_to_repack(world):
    apply = world.store.apply
    world.store.apply = lambda transaction: unless_it_gives_the_campaign_up(apply, transaction)
    campaign = await world.submit(campaign_named("just done", 40))
    await world.finished(campaign)
    world.store.is_full = True
    assert world.store.select(prefix(layout.BREEDERS))
    await refused_at_once(api_of(world).archive(None, campaign, world.copy_of(campaign)))
    await checks.check_results(world, campaign)


@simulated(servers=3)
async def test_beyond_the_quota_cancelled_campaigns_take_turns_unless_they_are_archived(world):
    def unpacked():
        return [layout.name_in(entry.key) for entry in world.store.select(prefix(layout.BREEDERS))]

    campaigns = [await world.submit(campaign_named(str(n), 10**5)) for n in range(12)]
    await world.until(lambda: all(world.store.results[each] for each in campaigns))
    world.store.room = Usage(120, 100, 2**40)
    await asyncio.sleep(2)
    world.cancelled.update(campaigns)
    for campaign in campaigns:
        await api_of(world).cancel(None, campaign)
    await asyncio.sleep(2)
    waiting = unpacked()
    assert 12 - len(world.servers) <= len(waiting) < 12
    async with asyncio.timeout(12):
        for campaign in waiting[:5]:
            await api_of(world).archive(None, campaign, world.copy_of(campaign))
    assert unpacked() == waiting[5:]
    await asyncio.sleep(100)
    assert not unpacked()


async def twelve_cancelled(world, used_mib, quota_mib):
    campaigns = [await world.submit(campaign_named(str(n), 10**5)) for n in range(12)]
    await world.until(lambda: all(world.store.results[each] for each in campaigns))
    world.store.room = Usage(int(used_mib * 2**20), quota_mib * 2**20, 2**40)
    await asyncio.sleep(2)
    world.cancelled.update(campaigns)
    for campaign in campaigns:
        await api_of(world).cancel(None, campaign)
    await asyncio.sleep(5)
    return campaigns


@simulated(servers=3)
async def test_campaigns_that_waited_are_not_all_repacked_once_the_store_is_within_its_quota(world):
    await twelve_cancelled(world, used_mib=1.2, quota_mib=1)
    world.store.room = Usage(2**20 - 1, 2**20, 2**40)
    await asyncio.sleep(5)
    assert len(world.store.select(prefix(layout.BREEDERS))) >= 6


@simulated(servers=3)
async def test_with_an_ample_reserve_cancelled_campaigns_can_be_archived_once_writes_stop(world):
    campaigns = await twelve_cancelled(world, used_mib=1025, quota_mib=1024)
    world.store.is_full = True
    for campaign in campaigns:
        await api_of(world).archive(None, campaign, world.copy_of(campaign))


def test_with_a_scant_reserve_cancelled_campaigns_can_be_archived_once_writes_stop():
    @simulated(servers=3)
    async def scenario(world):
        campaigns = await twelve_cancelled(world, used_mib=20, quota_mib=16)
        assert len(world.store.select(prefix(layout.BREEDERS))) >= 6
        for campaign in campaigns[::2]:
            await api_of(world).close(None, campaign, 600)
        world.store.is_full = True
        for campaign in campaigns:
            await api_of(world).archive(None, campaign, world.copy_of(campaign))
            assert not world.store.select(layout.batches(campaign))
        for world.store.is_full in True, False:
            await asyncio.sleep(3)
            assert not world.store.select(prefix(layout.BREEDERS))
            for campaign in campaigns:
                await check_archived(world, api_of(world, "server-1"), campaign, "cancelled")
                with pytest.raises(Archived):
                    await api_of(world).lookup(None, campaign, "screen", "0" * 32)

    with sole_error():
        scenario()


async def finished_with_its_worst(world):
    api, campaign = api_of(world), await world.submit(campaign_named("rechecked", 40))
    await world.finished(campaign)
    saved = world.store.results[campaign]
    rechecked = {r["key"] for r in saved if r["stage"] == "fine"}
    screens = (r for r in saved if r["stage"] == "screen" and r["key"] not in rechecked)
    worst = msgspec.convert(max(screens, key=lambda r: r["cost"] * r["step_time_s"]), Result)
    return api, campaign, worst


@simulated()
async def test_archiving_keeps_the_search_s_screen_if_the_recheck_was_never_answered(world):
    api, campaign, worst = await finished_with_its_worst(world)
    await api.score(campaign, Task("fine", worst.design, "user"))
    world.store.is_full, before = True, len(world.store.select(layout.batches(campaign)))
    await api.archive(None, campaign, world.copy_of(campaign, world.store.revision))
    assert len(world.store.select(layout.batches(campaign))) == 2 < before
    assert await api.lookup(None, campaign, "screen", worst.key)


@simulated()
async def test_archiving_keeps_the_search_s_screen_of_a_wiring_that_a_user_rechecked(world):
    api, campaign, worst = await finished_with_its_worst(world)
    await api.evaluate(None, campaign, worst.design, "fine")
    world.store.is_full = True
    await api.archive(None, campaign, world.copy_of(campaign, world.store.revision))
    assert await api.lookup(None, campaign, "screen", worst.key)
