"""A commit that timed out may land at any later time, even after its repeat has."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest

from fabricsearch.decision.filters import Question
from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.errors import Conflict, Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.damage import note_damage
from fabricsearch.service.log.records import Control, Progress, decode
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.service.server.reader.view import read_header
from fabricsearch.service.server.reuse.own import move_names, read_proposals
from fabricsearch.store.base import Entry, Span, Unavailable, prefix
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.worlds import simulated
from tests.service.simulation import checks, endings, users
from tests.service.simulation.reusing import submit_reusing
from tests.service.simulation.scenario import small_limits
from tests.service.simulation.world import campaign_named
from tests.service.simulation.writes import every_write_is_made


@contextlib.contextmanager
def held_back(world, is_wanted, most=1):
    """Such commits time out, and are the test's to land."""
    held, apply = [], world.store.apply

    def hold(transaction):
        if len(held) < most and any(is_wanted(key, value) for key, value in transaction.puts):
            held.append(transaction)
            raise Unavailable("timed out")
        return apply(transaction)

    with patch.object(world.store, "apply", hold):
        yield held


def under(start):
    return lambda key, _: key.startswith(start)


def values(world):
    return {key: entry.value for key, entry in world.store.entries.items()}


@simulated()
async def test_a_revoked_token_does_not_come_back(world):
    tokens = Tokens(world.servers["server-0"].store, {})
    token = await tokens.create(Grant("admin", "team"))
    await tokens.revoke(token.id)
    for transaction in world.store.echoes.sent.values():
        if transaction.puts:
            world.store.apply(transaction)
    assert await tokens.grant(token.secret) is None


@simulated()
async def test_a_dead_runs_heartbeat_does_not_replace_its_successors(world):
    key = layout.named(layout.SERVERS, "server-0")
    with held_back(world, under(key)) as held:
        await world.until(lambda: held)
    world.servers["server-0"].kill()
    world.start_server("server-0")
    await asyncio.sleep(1)
    assert world.store.apply(held[0]) is None


@simulated(partitions=1)
async def test_a_late_done_does_not_pass_over_results_that_have_been_repacked_since(world):
    def is_done(key, value):
        is_control = key.startswith(layout.CONTROLS)
        return is_control and decode(Entry(key, value, 0), Control).state == "done"

    campaign = await world.submit(campaign_named("ending", 20))
    eager = patch("fabricsearch.service.server.breeder.compactor.LOOSE_BATCHES", 4)
    with eager, held_back(world, is_done, most=10**6) as held:
        await world.until(lambda: held)
        for number in range(12):
            await api_of(world).evaluate(None, campaign, CableList(csv=str(number)), "screen")
        await asyncio.sleep(2)
    assert world.store.apply(held[0]) is None
    assert (await world.finished(campaign)).final_position == checks.newest_position(
        world, campaign
    )


@simulated()
async def test_a_submission_that_is_retried_after_a_deletion_creates_nothing(world):
    sent = campaign_named("once", 10)
    with held_back(world, under(layout.HEADERS), most=6) as held, pytest.raises(Unavailable):
        await api_of(world, "server-0").submit("team", sent, "key")
    campaign = (await api_of(world, "server-1").submit("team", sent, "key")).id
    await api_of(world).delete("team", campaign)
    world.store.apply(held[0])
    with pytest.raises(Conflict, match=f"{campaign}, which has been deleted"):
        await api_of(world).submit("team", sent, "key")
    assert await api_of(world).statuses(None) == []


@simulated()
async def test_archivings_that_race_in_a_full_store_both_succeed(world):
    async def archive(server, after_s):
        await asyncio.sleep(after_s)
        while True:
            with contextlib.suppress(Unavailable):
                return await api_of(world, server).archive(None, campaign, world.copy_of(campaign))

    for after_ms in range(0, 40, 2):
        campaign = await world.submit(campaign_named(f"raced {after_ms}", 5))
        await world.until(lambda: not world.store.select(prefix(layout.BREEDERS)))
        world.store.is_full = True
        statuses = await asyncio.gather(archive("server-0", 0), archive("server-1", after_ms / 1e3))
        world.store.is_full = False
        assert all(status.archived for status in statuses)
        await asyncio.sleep(1.5)


async def make_every_kind_of_write(world):
    world.start_server("short-lived")
    world.physics.is_dear = lambda design: world.physics.key_of(design)[5] < "2"
    api, campaign = api_of(world), await world.submit(campaign_named("long-lived", 120))
    await world.until(lambda: world.store.results[campaign])
    for server in world.servers.values():
        for alive in server.breeders:
            alive.clear()
    await world.finished(campaign)
    world.servers.pop("short-lived").kill()
    await users.administrator(world)
    await users.revoke_a_first_token(api._store)
    await users.revoke_a_maker(api._store)
    await api.cancel(None, campaign, "too late")
    await users.propose_a_saved_wiring(world, campaign)
    for for_s in (600, 0, 600, 1e-6):
        await api.close(None, campaign, for_s)
    await api.evaluate(None, campaign, CableList(csv=users.CABLE_LISTS[1]), "screen")
    await users.extend(world, campaign, 160, cancel_first=False)
    await world.finished(campaign)
    await users.settle(api, campaign, Question())
    sent = campaign_named("deleted", 500)
    deleted = await submit_reusing(world, "team", sent, campaign)
    await users.extend(world, deleted, 600, cancel_first=True)
    await note_damage(api._store, deleted, Damaged("a batch fails its checksum"))
    await users.delete_and_retry_the_submission(world, "team", deleted, sent)
    return campaign


async def move_a_name(world, campaign):
    store = world.servers["server-0"].store
    named, *_ = await read_proposals(store, campaign)
    exists = (await read_header(store, campaign)).exists(campaign)
    assert await move_names(store, campaign, exists, named.key, ["ab" * 16, "cd" * 16])


@simulated()
async def test_no_transaction_does_harm_by_landing_again_much_later(world):
    async def land_all_again():
        await world.until(lambda: not world.store.commits_on_their_way)
        before = values(world)
        for transaction in world.store.echoes.sent.values():
            world.store.apply(transaction)
            assert values(world) == before, transaction

    with every_write_is_made(), small_limits():
        campaign = await make_every_kind_of_write(world)
        reusing = await submit_reusing(world, "others", campaign_named("quoted", 10), campaign)
        await world.until(lambda: not world.store.select(prefix(layout.BREEDERS)))
        await world.until(lambda: not world.store.select(Span(b"s/short-lived")))
        await endings.wait_to_be_repacked(world, reusing)
        await move_a_name(world, reusing)
        await users.recheck_a_screened_wiring(world, reusing)
        await land_all_again()
        await checks.check_results(world, campaign)
        await endings.upgrade(world, campaign, reusing)
        await checks.check_results(world, reusing)
        await endings.leak_a_summary(world, reusing)
        await api_of(world).archive(None, reusing, world.copy_of(reusing))
        world.store.is_full = True
        await api_of(world).archive(None, campaign, world.copy_of(campaign))
        world.store.is_full = False
        await asyncio.sleep(2)  # A heartbeat that was refused may land until the next one has.
        await land_all_again()
        await checks.check_front(world, campaign, "fine")
        await checks.check_front(world, reusing, "fine")


@pytest.mark.parametrize("lands_while_repacking", [False, True])
def test_a_cancel_does_not_bring_back_the_notes_of_a_reuse_that_is_over(lands_while_repacking):
    def ends_the_reuse(key, value):
        is_notes = key.startswith(layout.PROGRESS)
        return is_notes and decode(Entry(key, value, 0), Progress).reuse

    @simulated()
    async def scenario(world):
        api, old = api_of(world), await put_away(world, 40)
        with held_back(world, ends_the_reuse, most=10**6) as held:
            new = await submit_reusing(world, "team", campaign_named("quoted", 5000), old)
            await world.until(lambda: held)
        apply = world.store.apply

        def land_the_notes(transaction):
            is_due = not lands_while_repacking or world.store.states[new] == "cancelled"
            wanted = layout.data(new) if lands_while_repacking else layout.CONTROLS
            if held and is_due and any(key.startswith(wanted) for key, _ in transaction.puts):
                assert apply(held.pop())
                held.clear()
            if held and any(ends_the_reuse(*put) for put in transaction.puts):
                raise Unavailable("timed out")
            return apply(transaction)

        with patch.object(world.store, "apply", land_the_notes):
            await api.cancel(None, new)
            await asyncio.sleep(5)
        status = await world.status(new)
        assert not held and not status.reusing and "are reused" in status.reuse

    scenario()
