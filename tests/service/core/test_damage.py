"""A damaged record harms its own campaign at most."""

import asyncio
import json
import random

import msgspec
import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.errors import Conflict, Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Batch, compressed
from fabricsearch.service.log.integrity import is_whole
from fabricsearch.service.log.records import encode
from fabricsearch.service.log.token_records import token_in
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.service.server.migrations import Format, migrate
from fabricsearch.store.base import Span, Transaction, prefix
from tests.service.core.test_campaigns import api_of, fresh_api, put_away
from tests.service.core.worlds import simulated
from tests.service.simulation import checks, users
from tests.service.simulation.echoes import Echoes
from tests.service.simulation.reusing import submit_reusing
from tests.service.simulation.world import campaign_named


def damage(world, key):
    entry = world.store.entries[key]
    world.store.entries[key] = entry._replace(value=entry.value[:-1] + bytes([entry.value[-1] ^ 1]))


def flipped(data, bit):
    return (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data))


def keys_under(world, campaign, start):
    return [entry.key for entry in world.store.select(prefix(layout.data(campaign) + start))]


def restart_servers(world):
    for name, server in world.servers.items():
        server.kill()
        world.start_server(name)


async def check_failed(world, campaign):
    status = await world.finished(campaign, within_s=30)
    [listed] = [each for each in await api_of(world).statuses("team") if each.id == campaign]
    for each in status, listed:
        assert each.state == "failed" and "its stored data is damaged" in each.message
    await world.until(lambda: not world.store.select(Span(layout.named(layout.BREEDERS, campaign))))


@pytest.mark.parametrize("kind", [layout.CONTROLS, layout.PROGRESS, layout.HEADERS])
def test_a_damaged_campaign_is_listed_as_such_beside_the_others_and_can_be_deleted(kind):
    @simulated()
    async def scenario(world):
        damaged = await put_away(world, 10)
        own = await world.submit(campaign_named("own", 10))
        other = await world.submit(campaign_named("other", 10), "others")
        damage(world, layout.named(kind, damaged))
        api = await fresh_api(world)
        assert [status.id for status in await api.statuses("others")] == [other]
        listed = {status.id for status in await api.statuses("team")}
        assert listed == ({own} if kind == layout.HEADERS else {own, damaged})
        first, *rest = await api.statuses(None)
        assert (first.id, first.state, len(rest)) == (damaged, "failed", 2)
        assert "damaged" in first.message and "checksum" in first.message
        await api.delete(None if kind == layout.HEADERS else "team", damaged)
        assert not [key for key in world.store.entries if damaged.encode() in key]

    scenario()


@pytest.mark.parametrize("kind", [layout.BREEDERS, layout.PARTITIONS, layout.SERVERS, b"h/"])
def test_damaged_assignments_heartbeats_and_heads_are_replaced(kind):
    @simulated(screen_s=0.2)
    async def scenario(world):
        campaign = await world.submit(campaign_named("running", 100))
        await asyncio.sleep(2)
        for entry in world.store.select(prefix(kind)):
            damage(world, entry.key)
        await world.finished(campaign)
        await checks.check_done(world, campaign, exactly=False)

    scenario()


@pytest.mark.parametrize("start", [b"b/", b"i"])
def test_a_running_campaign_fails_at_damage_and_holds_up_no_other(start):
    @simulated(screen_s=0.2)
    async def scenario(world):
        campaign = await world.submit(campaign_named("damaged", 10_000))
        await world.until(lambda: len(world.store.results[campaign]) > 20)
        damage(world, keys_under(world, campaign, start)[0])
        restart_servers(world)
        await check_failed(world, campaign)
        other = await world.submit(campaign_named("other", 20), "others")
        assert (await world.finished(other)).state == "done"
        await api_of(world).extend("team", campaign, 20_000)
        await check_failed(world, campaign)

    scenario()


@simulated(servers=3, screen_s=0.2)
async def test_damage_that_only_a_partitions_new_owner_meets_fails_the_campaign(world):
    campaign = await world.submit(campaign_named("damaged", 10_000))
    await world.until(lambda: len(world.store.results[campaign]) > 20)
    await asyncio.sleep(1)
    damage(world, keys_under(world, campaign, b"b/")[0])
    for entry in world.store.select(prefix(layout.PARTITIONS)):
        damage(world, entry.key)
    await check_failed(world, campaign)
    other = await world.submit(campaign_named("other", 20), "others")
    assert (await world.finished(other)).state == "done"


@simulated()
async def test_a_damaged_cable_list_fails_its_campaign_and_not_a_new_quote(world):
    campaign = await put_away(world, 10)
    await api_of(world).evaluate(None, campaign, CableList(csv=users.CABLE_LISTS[1]), "screen")
    sha256 = world.store.results[campaign][-1]["design"]["sha256"]
    world.store.echoes = Echoes(world.store)  # An echo of the list's write would mend it.
    damage(world, keys_under(world, campaign, b"o/" + sha256.encode())[0])
    quote = await submit_reusing(world, "team", campaign_named("quote", 10), campaign)
    assert (await world.finished(quote)).state == "done"
    with pytest.raises((Damaged, Conflict)):
        await api_of(world).evaluate(None, campaign, CableList(csv=users.CABLE_LISTS[1]), "fine")
    await check_failed(world, campaign)


@simulated(screen_s=0.2)
async def test_a_new_quote_outlives_damage_to_the_input_that_it_began_from(world):
    campaign = await put_away(world, 30)
    quote = await submit_reusing(world, "team", campaign_named("quote", 10), campaign)
    damage(world, layout.campaign_input(campaign))
    restart_servers(world)
    status = await world.finished(quote)
    assert status.state == "done" and "damaged" in status.reuse


@simulated()
async def test_an_evaluation_in_a_finished_campaign_with_damaged_batches_is_refused(world):
    campaign = await put_away(world, 30)
    for key in keys_under(world, campaign, b"b/"):
        damage(world, key)
    restart_servers(world)
    await asyncio.sleep(5)
    for number in range(3):
        with pytest.raises((Damaged, Conflict)):
            async with asyncio.timeout(30):
                await api_of(world).evaluate(None, campaign, CableList(csv=str(number)), "screen")
    await check_failed(world, campaign)


@simulated()
async def test_a_lane_that_has_lost_its_last_batch_is_an_error(world):
    campaign = await put_away(world, 60)
    upto = checks.newest_position(world, campaign) - 1
    world.store.apply(Transaction(deletes=[Span(keys_under(world, campaign, b"b/")[-1])]))
    api = await fresh_api(world)
    with pytest.raises(Damaged, match="were saved"):
        await api.front(None, campaign, "screen", world.prefix_at(campaign, upto))
    with pytest.raises(Damaged, match="were saved"):
        [page async for page in api.results(None, campaign, None)]
    await check_failed(world, campaign)


@simulated()
async def test_a_front_is_exact_after_a_read_that_failed(world):
    campaign = await put_away(world, 10)
    for number in range(12):
        await api_of(world).evaluate(None, campaign, CableList(csv=str(number)), "screen")
    api, key = await fresh_api(world), keys_under(world, campaign, b"b/")[-1]
    whole = world.store.entries[key]
    damage(world, key)
    with pytest.raises(Damaged):
        await api.front(None, campaign, "screen")
    world.store.entries[key] = whole
    front = json.loads(await api.front(None, campaign, "screen"))
    assert front["saved"] == sum(r["stage"] == "screen" for r in world.store.results[campaign])


@simulated()
async def test_the_log_stands_in_for_a_damaged_summary(world):
    campaign = await put_away(world, 30)
    front = await api_of(world).front(None, campaign, "screen")
    damage(world, keys_under(world, campaign, b"o/")[0])
    assert await (await fresh_api(world)).front(None, campaign, "screen") == front


@simulated(partitions=1, screen_s=0.2)
async def test_no_commit_replaces_a_batch_that_its_partition_has_not_read(world):
    campaign = await put_away(world, 10)
    [key] = keys_under(world, campaign, b"b/")
    sequence = layout.sequence_in(key)
    await api_of(world).evaluate(None, campaign, CableList(csv="1"), "screen")
    unread = Batch.of(sequence + 2, b"", compressed([]))
    world.store.apply(
        Transaction(puts=[put := unread.stored_at(layout.batch(campaign, 0, sequence + 2))])
    )
    await api_of(world).evaluate(None, campaign, CableList(csv="2"), "screen")
    assert world.store.entries[put[0]].value == put[1]
    await checks.check_results(world, campaign)


@simulated()
async def test_every_changed_bit_of_a_value_or_of_a_batchs_key_shows(world):
    campaign = await put_away(world, 30)
    await Tokens(world.servers["server-0"].store, {}).create(Grant("team", "team"))
    dice = random.Random(1)
    for key, value, _ in world.store.entries.values():
        assert is_whole(key, value)
        bits = range(8 * len(value))
        assert not any(is_whole(key, flipped(value, bit)) for bit in dice.choices(bits, k=200))
    for key in keys_under(world, campaign, b"b/"):
        value = world.store.entries[key].value
        assert not any(is_whole(flipped(key, bit), value) for bit in range(8 * len(key)))


@pytest.mark.parametrize("is_old", [False, True])
def test_a_damaged_token_allows_nothing_and_can_be_listed_and_revoked(is_old):
    @simulated()
    async def scenario(world):
        store = world.servers["server-0"].store
        tokens = Tokens(store, {})
        token, other = [await tokens.create(Grant("team", name)) for name in ("team02", "team03")]
        key = layout.token(token.id)
        if is_old:
            old = msgspec.structs.replace(token_in(world.store.entries[key]), checksum=None)
            world.store.apply(Transaction(puts=[(key, msgspec.json.encode(old))]))
            assert await tokens.grant(token.secret) == Grant("team", "team02")
            world.store.apply(Transaction(puts=[(layout.FORMAT, encode(Format("0.4.0")))]))
            await migrate(store)
        whole = world.store.entries[key]
        for bit in range(8 * len(whole.value)):
            world.store.entries[key] = whole._replace(value=flipped(whole.value, bit))
            assert await tokens.grant(token.secret) is None
        assert {each.id for each in await tokens.all()} == {token.id, other.id}
        assert await tokens.revoke(token.id)
        assert [each.id for each in await tokens.all()] == [other.id]

    scenario()
