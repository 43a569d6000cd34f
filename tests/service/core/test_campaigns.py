"""What users can do with campaigns."""

import asyncio
import json
from functools import partial
from unittest.mock import patch

import msgspec
import pydantic
import pytest

from fabricsearch.fabric.design import CableList, Design
from fabricsearch.service.common.errors import Conflict, Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.reader.index import Index
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.service.wire.protocol import Tasks
from fabricsearch.simulate.result import STAGES
from fabricsearch.store.base import Span, StoreFull, Transaction, Unavailable, Usage, prefix
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named


def api_of(world, name="server-0"):
    return world.servers[name].server.campaigns


async def put_away(world, evaluations=120):
    campaign = await world.submit(campaign_named("finished", evaluations))
    await world.finished(campaign)
    await world.until(lambda: not world.store.select(prefix(layout.BREEDERS)))
    return campaign


async def fresh_api(world):
    world.start_server("fresh")
    await asyncio.sleep(0.1)
    return api_of(world, "fresh")


@simulated()
async def test_an_idempotency_key_makes_one_campaign_for_each_team(world):
    campaign = campaign_named("once", 10)
    apis = [api_of(world, name) for name in world.servers] * 2
    statuses = await asyncio.gather(*(api.submit("a", campaign, "k") for api in apis))
    assert len({status.id for status in statuses}) == 1
    upgraded = pydantic.create_model("Upgraded", __base__=type(campaign), added_later=(int, 1))
    again = upgraded.model_validate_json(campaign.model_dump_json(exclude_unset=True))
    assert (await apis[0].submit("a", again, "k")).id == statuses[0].id
    assert (await apis[0].submit("b", campaign, "k")).id != statuses[0].id
    with pytest.raises(Conflict):
        await apis[0].submit("a", campaign_named("other", 10), "k")


@simulated()
async def test_a_team_sees_only_its_own_campaigns(world):
    api, campaign = api_of(world), await world.submit(campaign_named("secret", 10), "a")
    assert [len(await api.statuses(team)) for team in ("a", "b", None)] == [1, 0, 1]
    for request in (
        api.status("b", campaign),
        api.campaign("b", campaign),
        api.front("b", campaign, "fine"),
        api.marked("b", campaign, "fine"),
        anext(api.results("b", campaign, None)),
        api.lookup("b", campaign, "fine", "0" * 32),
        api.cable_list("b", campaign, "0"),
        api.evaluate("b", campaign, CableList(csv="x"), "screen"),
        api.extend("b", campaign, 20),
        api.cancel("b", campaign),
        api.archive("b", campaign, world.copy_of(campaign, 10**9)),
        api.delete("b", campaign),
    ):
        with pytest.raises(NotFound):
            await request


@simulated()
async def test_repacking_keeps_every_result_position_and_earlier_front(world):
    campaign = await put_away(world)
    assert len(world.store.select(layout.batches(campaign))) == layout.MOST_LANES
    await fresh_api(world)
    await checks.check_results(world, campaign)
    saved = world.store.results[campaign]
    api = api_of(world)
    for result in saved:
        design = msgspec.convert(result["design"], Design)
        assert (
            json.loads(await api.lookup(None, campaign, result["stage"], result["key"])) == result
        )
        assert json.loads(await api.evaluate(None, campaign, design, result["stage"])) == result
    assert await api.lookup(None, campaign, "screen", "0" * 32) is None
    for result in saved[::20]:
        await checks.check_front(world, campaign, "screen", result["position"])
        later = [r for r in saved if r["position"] > result["position"] and r["stage"] == "fine"]
        assert await checks.all_results(world, campaign, "fine", result["position"]) == later
    future = world.prefix_at(campaign, 10**9)._replace(position=world.store.revision + 1000)
    with pytest.raises(Conflict, match="other results"):
        await api_of(world).front(None, campaign, "fine", future)


@simulated()
async def test_a_large_cable_list_is_stored_once_and_scored_once(world):
    campaign = await put_away(world, 10)
    cables = CableList(csv="".join(f"gpu{n},leaf{n % 97},400\n" for n in range(80_000)))
    apis = [api_of(world, name) for name in world.servers] * 2
    lines = await asyncio.gather(*(api.evaluate(None, campaign, cables, "fine") for api in apis))
    [result] = map(json.loads, set(lines))
    assert result["source"] == "user" and "csv" not in result["design"]
    assert await apis[0].cable_list(None, campaign, result["design"]["sha256"]) == cables.csv
    assert json.loads(await apis[0].marked(None, campaign, "fine")) == [result]
    assert set(world.physics.computations.values()) == {1}
    status = await world.status(campaign)
    assert status.state == "done" and status.final_position < result["position"]


@simulated(screen_s=0.2)
async def test_cancel_stops_the_search_and_extend_resumes_it(world):
    api, campaign = api_of(world), await world.submit(campaign_named("stop", 200))
    await asyncio.sleep(3)
    cancelled = await api.cancel(None, campaign)
    await asyncio.sleep(10)
    assert cancelled.state == "cancelled"
    assert (await api.cancel(None, campaign)).all_saved == cancelled.all_saved
    with pytest.raises(Conflict):
        await api.extend(None, campaign, cancelled.spent - 1)
    await api.extend(None, campaign, 200)
    with pytest.raises(Conflict):
        await api.extend(None, campaign, 199)
    await world.finished(campaign)
    await api.extend(None, campaign, 230)
    await world.finished(campaign)
    await checks.check_done(world, campaign, exactly=True)
    status = await world.status(campaign)
    assert status.spent == status.wirings == 230
    computed = status.saved["screen"] + status.also_saved["bound"]
    assert status.core_seconds["screen"] == pytest.approx(computed * 0.22, 0.05)


@simulated(servers=1, screen_s=0.2)
async def test_a_resumed_campaign_never_reuses_the_name_of_a_lease(world):
    api, campaign = api_of(world), await world.submit(campaign_named("resumed", 500))
    leases, witness = [], world.witness

    def note_leases(frame):
        leases.extend(name for m in frame.messages if isinstance(m, Tasks) for name in m.tasks())
        witness(frame)

    world.witness = note_leases
    await asyncio.sleep(2)
    world.store.apply = partial(unless_it_gives_the_campaign_up, world.store.apply)
    await api.cancel(None, campaign)
    await asyncio.sleep(1)
    before = len(leases)
    await api.extend(None, campaign, 500)
    await asyncio.sleep(2)
    assert 0 < before < len(leases) == len(set(leases))


def unless_it_gives_the_campaign_up(apply, transaction):
    giving_up = any(span.start.startswith(layout.BREEDERS) for span in transaction.deletes)
    return None if giving_up else apply(transaction)


@simulated()
async def test_only_a_whole_copy_from_this_log_passes_for_the_archive(world):
    api, campaign = api_of(world), await put_away(world)
    copied_to = checks.newest_position(world, campaign)
    await api.evaluate(None, campaign, CableList(csv="late"), "screen")
    for is_archived in (False, True):
        for upto in (copied_to, 10**9, 2 * 10**14):
            named = world.prefix_at(campaign, upto)._replace(position=upto)
            with pytest.raises(Conflict, match=f"position {upto}"):
                await api.archive(None, campaign, world.copy_of(campaign, named))
        assert (await api.status(None, campaign)).archived == is_archived
        await api.archive(None, campaign, world.copy_of(campaign))


@simulated()
async def test_archiving_keeps_the_input_and_fronts_and_never_an_unseen_result(world):
    api, campaign = api_of(world), await put_away(world)
    copied_to = checks.newest_position(world, campaign)
    await api.evaluate(None, campaign, CableList(csv="late"), "screen")
    with pytest.raises(Conflict, match="archive again"):
        await api.archive(None, campaign, world.copy_of(campaign, copied_to))
    for _ in range(2):
        assert (await api.archive(None, campaign, world.copy_of(campaign))).archived
    assert not world.store.select(layout.batches(campaign))
    for reader in (api_of(world, "server-1"), await fresh_api(world)):
        assert (await reader.campaign(None, campaign)).name == "finished"
        for stage in STAGES:
            saved = [r for r in world.store.results[campaign] if r["stage"] == stage]
            front = json.loads(await reader.front(None, campaign, stage))
            assert (front["saved"], front["members"]) == (
                len(saved),
                checks.true_front(world, campaign, stage),
            )
    for request in (
        anext(api.results(None, campaign, None)),
        api.evaluate(None, campaign, CableList(csv="later"), "screen"),
        api.extend(None, campaign, 500),
    ):
        with pytest.raises(Conflict):
            await request


@simulated(screen_s=0.2)
async def test_a_full_store_refuses_new_campaigns_while_reads_and_deletion_go_on(world):
    api, campaign = api_of(world), await world.submit(campaign_named("full", 500))
    await asyncio.sleep(3)
    for room, advice in (
        (Usage(81, 100, 2**40), "archive or"),
        (Usage(1, 100, 2**20), ": free disk"),
    ):
        world.store.room = room
        with pytest.raises(StoreFull, match=advice):
            await api.submit("team", campaign_named("refused", 10))
    world.store.is_full = True
    await asyncio.sleep(10)
    await checks.check_front(world, campaign, "screen")
    await (await fresh_api(world)).delete(None, campaign)
    world.store.is_full = False
    await asyncio.sleep(10)
    assert {key[:2] for key in world.store.entries} == {b"f/", b"s/", b"o/", b"h/", b"l/", b"r/"}
    [request] = world.store.select(prefix(b"r/"))  # It keeps the idempotency key from being used.
    assert campaign.encode() in request.value
    with pytest.raises(NotFound):
        await api.front(None, campaign, "screen")


@simulated()
async def test_without_a_majority_nothing_is_answered_from_memory(world):
    api, campaign = api_of(world), await put_away(world, 10)
    key = next(r["key"] for r in world.store.results[campaign] if r["stage"] == "screen")

    def requests():
        yield api.status(None, campaign)
        yield api.front(None, campaign, "fine")
        yield api.lookup(None, campaign, "screen", key)

    assert all([await request for request in requests()])
    world.store.has_majority = False
    for request in requests():
        with pytest.raises(Unavailable, match="majority"):
            await request


@simulated()
async def test_extensions_and_refused_archivings_leave_one_summary(world):
    api, campaign = api_of(world), await put_away(world, 40)
    blobs = prefix(layout.data(campaign) + b"o/")
    for budget in (50, 60):
        await api.extend(None, campaign, budget)
        await world.until(lambda: not world.store.select(prefix(layout.BREEDERS)))
        assert len(world.store.select(blobs)) == 1
        with pytest.raises(Conflict):
            await api.archive(None, campaign, world.copy_of(campaign, 1))
        assert len(world.store.select(blobs)) == 1
    await api.evaluate(None, campaign, CableList(csv="late"), "screen")
    apis = [api_of(world, name) for name in world.servers] * 3
    await asyncio.gather(*(each.archive(None, campaign, world.copy_of(campaign)) for each in apis))
    assert len(world.store.select(blobs)) == 1
    await fresh_api(world)
    await checks.check_front(world, campaign, "screen")


@simulated(workers=0)
async def test_workers_of_another_release_get_no_work_and_the_status_says_so(world):
    campaign = await world.submit(campaign_named("pinned", 10))
    assert "waiting for a worker" in (await world.status(campaign)).message
    world.start_worker(release="0.0.1")
    await asyncio.sleep(5)
    assert "the worker of 0.0.1: install" in (await world.status(campaign)).message
    assert not world.physics.computations
    with pytest.raises(Unavailable, match="same release"):
        await api_of(world).evaluate(None, campaign, CableList(csv="x"), "screen")


@pytest.mark.parametrize("harm", ["flip", "format", "remove"])
def test_a_damaged_or_missing_batch_is_an_error_and_is_never_skipped(harm):
    @simulated(screen_s=0.2)
    async def scenario(world):
        campaign = await world.submit(campaign_named("damaged", 500))
        await asyncio.sleep(5)
        key, value, _ = entry = world.store.select(layout.batches(campaign))[1]
        if harm == "remove":
            world.store.apply(Transaction(deletes=[Span(key)]))
        else:
            harmed = (
                b"\x02" + value[1:] if harm == "format" else value[:-1] + bytes([value[-1] ^ 1])
            )
            world.store.entries[key] = entry._replace(value=harmed)
        api = await fresh_api(world)  # The breeder's server read the batch while it was whole.
        with pytest.raises(Damaged):
            await api.front(None, campaign, "screen")

    scenario()


@simulated()
async def test_a_lookup_that_an_archiving_overtakes_does_not_deny_the_result(world):
    campaign = await world.submit(campaign_named("overtaken", 200))
    await asyncio.sleep(1.5)
    saved = [result for result in world.store.results[campaign] if result["stage"] == "screen"]
    searched = (result for result in saved if result["source"] == "search")
    key = max(searched, key=lambda r: r["cost"] * r["step_time_s"])["key"]  # No summary keeps it.
    find_known = Index.find_known

    async def overtaken(index, wanted):
        if index._hashes:
            await world.finished(campaign)
            upto = world.store.revision
            await world.call(lambda api: api.archive(None, campaign, world.copy_of(campaign, upto)))
        return await find_known(index, wanted)

    with patch.object(Index, "find_known", overtaken), pytest.raises(Archived):
        await world.call(lambda api: api.lookup(None, campaign, "screen", key))


@simulated()
async def test_lookups_share_an_index_s_shards_and_outlive_none_of_its_changes(world):
    campaign, api = await put_away(world), await fresh_api(world)

    async def look_all_up():
        for result in list(world.store.results[campaign]):
            line = await api.lookup(None, campaign, result["stage"], result["key"])
            assert json.loads(line) == result

    await look_all_up()
    with patch.object(world.store, "select", wraps=world.store.select) as select:
        await look_all_up()
    shards = layout.index(campaign).start
    assert not any(call.args[0].start.startswith(shards) for call in select.call_args_list)
    await api.extend(None, campaign, 200)
    await world.finished(campaign)
    await world.until(lambda: not world.store.select(prefix(layout.BREEDERS)))
    await look_all_up()
    results = list(world.store.results[campaign])
    await api_of(world).delete(None, campaign)
    for result in results:
        with pytest.raises(NotFound):
            await api.lookup(None, campaign, result["stage"], result["key"])


@simulated()
async def test_a_list_counts_what_users_add_to_a_finished_campaign(world):
    campaign, api = await put_away(world), await fresh_api(world)
    [before] = await api.statuses(None)
    await api_of(world).evaluate(None, campaign, CableList(csv="mine"), "screen")
    [after] = await api.statuses(None)
    assert after == await api_of(world).status(None, campaign)
    assert after.saved["screen"] == before.saved["screen"] + 1


@simulated(evaluators=8)
async def test_a_running_campaign_opens_from_its_one_checkpoint(world):
    with patch("fabricsearch.service.server.breeder.compactor.CHECKPOINT_RESULTS", 100):
        campaign = await world.submit(campaign_named("long", 100_000))
        await world.until(lambda: len(world.store.results[campaign]) > 600)
    for worker in world.workers:
        worker.kill()
    await asyncio.sleep(2)
    assert len(world.store.select(prefix(layout.data(campaign) + b"o/"))) == 1
    api = await fresh_api(world)
    with patch.object(Tally, "add", autospec=True, side_effect=Tally.add) as add:
        front = json.loads(await api.front(None, campaign, "screen"))
    screened = [result for result in world.store.results[campaign] if result["stage"] == "screen"]
    assert (front["saved"], front["members"]) == (
        len(screened),
        checks.true_front(world, campaign, "screen"),
    )
    assert sum(len(call.args[1]) for call in add.call_args_list) < 300
