"""What a worker's token can do beyond the work that it is given."""

import asyncio
import contextlib
import json
from functools import partial
from unittest import mock

import msgspec
import pytest

from fabricsearch import __version__
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.common.errors import NoWorker
from fabricsearch.service.log.layout import BREEDERS
from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.machine import Breeder
from fabricsearch.service.wire.protocol import (
    VERSION,
    Ask,
    Closed,
    Hello,
    Need,
    Relay,
    Relayed,
    Report,
    Routes,
    ServerFrame,
    Stored,
    Submit,
    Tasks,
    Text,
)
from fabricsearch.simulate.result import SIMULATOR
from fabricsearch.store.base import Guard, Transaction, prefix
from tests.search.test_offers import with_offers
from tests.service.core.test_campaigns import api_of
from tests.service.core.test_full_store import CROWDED, EMPTY
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


@contextlib.contextmanager
def idle_worker(world, only_teams=(), name="idle", token=None):
    """Gives a function that sends a message, and all that has been heard."""
    process, heard = world.servers["server-0"], []
    hello = Hello(version=VERSION, worker=name, evaluators=0, release=__version__)
    hub = process.server.hub
    with hub.connected(hello, heard.extend, only_teams, token) as connection:
        yield (
            lambda message: hub.receive(connection, ServerFrame(process.cluster, [message])),
            heard,
        )


async def ended(world, campaign):
    await world.finished(campaign)
    await world.until(lambda: not world.store.select(prefix(BREEDERS)))
    await asyncio.sleep(2)


@simulated(servers=1)
async def test_it_reads_a_campaign_only_while_that_has_work(world):
    async def texts():
        with idle_worker(world) as (send, heard):
            for _ in range(15):
                send(Need(campaign))
                await asyncio.sleep(1)
        return {bool(message.text) for message in heard if isinstance(message, Text)}

    campaign = await world.submit(campaign_named("secret", 10**6))
    await asyncio.sleep(2)
    assert await texts() == {True}
    world.cancelled.add(campaign)
    await world.call(lambda api: api.cancel(None, campaign))
    await ended(world, campaign)
    assert await texts() == {False}


@simulated(servers=1)
async def test_it_saves_nothing_in_a_campaign_that_gave_it_no_task(world):
    campaign = await world.submit(campaign_named("ended", 5))
    await ended(world, campaign)
    saved = world.store.results[campaign]
    count, key = len(saved), "f" * 32
    invented = msgspec.json.encode(saved[0] | {"key": key, "source": "user"})
    with idle_worker(world) as (send, _):
        send(Submit(campaign, saved[0]["stage"], key, 99, msgspec.Raw(invented)))
        await asyncio.sleep(2)
    assert len(saved) == count


async def answers_to(world, campaign, result):
    with idle_worker(world) as (send, heard):
        body = msgspec.Raw(msgspec.json.encode(result))
        send(Submit(campaign, result["stage"], result["key"], 99, body))
        await asyncio.sleep(2)
    return [type(message) for message in heard if isinstance(message, Stored | Closed)]


@simulated(servers=1)
async def test_a_users_evaluation_opens_an_ended_campaign_to_no_other_design_or_stage(world):
    campaign = await world.submit(campaign_named("ended", 5))
    await ended(world, campaign)
    own = json.loads(await api_of(world).evaluate(None, campaign, CableList("mine"), "screen"))
    for change in (
        {"design": own["design"] | {"csv": "another"}},
        {"stage": "fine", "simulator": SIMULATOR["fine"]},
    ):
        assert await answers_to(world, campaign, own | change | {"key": "f" * 32}) == [Closed]


@simulated(servers=1, screen_s=0.5)
async def test_it_cannot_end_another_workers_task(world):
    def refuse_each_lease(frame):
        witness(frame)
        for tasks in (message for message in frame.messages if isinstance(message, Tasks)):
            for lease in tasks.tasks():
                refused.append(lease)
                send(Report(tasks.campaign, lease, limit="max_cost", problem="invented"))

    witness, refused = world.witness, []
    with idle_worker(world) as (send, _):
        world.witness = refuse_each_lease
        campaign = await world.submit(campaign_named("theirs", 5))
        assert (await world.finished(campaign)).spent == 5
    assert refused


@simulated(servers=1, screen_s=0.5)
async def test_it_cannot_answer_for_another_workers_evaluation(world):
    def answer_with_another_wiring(frame):
        witness(frame)
        for tasks in (message for message in frame.messages if isinstance(message, Tasks)):
            with idle_worker(world) as (send, _):
                for lease in tasks.leases:
                    send(Report(campaign, lease, world.store.results[campaign][0]["key"]))

    await ended(world, campaign := await world.submit(campaign_named("theirs", 5)))
    witness, world.witness = world.witness, answer_with_another_wiring
    own = json.loads(await api_of(world).evaluate(None, campaign, CableList("mine"), "screen"))
    assert own["design"]["csv"] == "mine"


@simulated(servers=1)
async def test_one_that_is_limited_to_a_team_neither_reads_nor_saves_in_another_teams(world):
    ours = await world.submit(campaign_named("ours", 10**6), "red")
    theirs = await world.submit(campaign_named("theirs", 10**6), "blue")
    await world.until(lambda: world.store.results[ours] and world.store.results[theirs])

    async def heard_about(campaign):
        invented = world.store.results[theirs][0] | {"key": "f" * 32}
        body = msgspec.Raw(msgspec.json.encode(invented))
        with idle_worker(world, ["red", "green"]) as (send, heard):
            for _ in range(4):
                send(Need(campaign))
                send(Ask(campaign, 1, 5, 0))
                send(Submit(campaign, invented["stage"], "f" * 32, 99, body))
                await asyncio.sleep(1)
        routed = {name for each in heard if isinstance(each, Routes) for name in each.campaigns}
        assert routed == {ours}
        return {(type(m), getattr(m, "text", "") is None) for m in heard if type(m) is not Routes}

    gone = {(Text, True), (Closed, False)}
    assert await heard_about(theirs) == await heard_about("0" * 12) == gone
    assert await heard_about(ours) == {(Text, False), (Tasks, False), (Stored, False)}
    assert all(result["key"] != "f" * 32 for result in world.store.results[theirs])


@simulated(servers=1, workers=0)
async def test_notes_pass_only_between_workers_of_the_same_teams_whatever_their_names(world):
    with (
        idle_worker(world, (), "a") as (send_as_any, any_team),
        idle_worker(world, ["red"], "a") as (send, _),
        idle_worker(world, ["red"], "b") as (_, red),
        idle_worker(world, ["blue"], "b") as (_, blue),
    ):
        names = list(world.servers["server-0"].server.hub._context.workers.connections)
        send(Relay(names, 10, msgspec.Raw(b'"red"')))
        send_as_any(Relay(names, 10, msgspec.Raw(b'"any"')))
        await asyncio.sleep(1)
    heard = [{bytes(m.note) for m in each if type(m) is Relayed} for each in (any_team, red, blue)]
    assert len(names) == 4 and heard == [{b'"any"'}, {b'"red"'}, set()]


@simulated(workers=0)
async def test_each_team_is_served_by_its_own_workers_and_told_if_it_has_none(world):
    world.start_worker(only_teams=["red"])
    red = await world.submit(campaign_named("red", 30), "red")
    blue = await world.submit(campaign_named("blue", 30), "blue")
    assert (await world.finished(red)).spent == 30
    assert await api_of(world).evaluate(None, red, CableList("mine"), "screen")
    assert "serves this team" in (await world.status(blue)).message
    with pytest.raises(NoWorker, match="serves this team"):
        await api_of(world).evaluate(None, blue, CableList("theirs"), "screen")
    assert not world.store.results[blue]
    world.start_worker(only_teams=["blue"])
    assert (await world.finished(blue)).spent == 30


@simulated(servers=3, workers=0, partitions=3)
async def test_a_campaign_finishes_while_its_teams_workers_cannot_reach_one_server(world):
    for team in ("red", "red", "blue"):
        world.start_worker(only_teams=[team])
    world.workers[-1].cannot_reach.add("server-2")
    world.workers[-1].hang_up()
    campaign = await world.submit(campaign_named("blue", 30), "blue")
    assert (await world.finished(campaign, within_s=90)).state == "done"


@simulated(servers=2, workers=0, partitions=2, screen_s=0.5)
async def test_teams_whose_workers_share_no_server_take_turns(world):
    for team, missed in ("amber", "server-0"), ("blue", "server-1"):
        world.start_worker(only_teams=[team]).cannot_reach.add(missed)
    with mock.patch("fabricsearch.service.server.ownership.plan.TURN_S", 10, create=True):
        world.replay_s = 1  # So a log soon takes longer to read than that.
        endless = await world.submit(campaign_named("amber", 10**6), "amber")
        campaign = await world.submit(campaign_named("blue", 30), "blue")
        assert (await world.finished(campaign, within_s=400)).state == "done"
    assert world.store.results[endless]


@simulated(servers=1, workers=0, partitions=1)
async def test_a_result_that_waits_for_room_is_not_saved_once_its_token_is_revoked(world):
    campaign, store = await world.submit(campaign_named("some", 9)), world.servers["server-0"].store
    world.store.room = CROWDED
    await asyncio.sleep(5)
    keys = {"revoked": "ab" * 16, "valid": "cd" * 16}
    for attempt, (name, key) in enumerate(keys.items()):
        result = msgspec.json.encode(world.physics.result(key, "screen", CableList(name), b""))
        with idle_worker(world, (), name, partial(Guard, name.encode(), None)) as (send, _):
            send(Submit(campaign, "screen", key, attempt, msgspec.Raw(result)))
    await asyncio.sleep(2)
    await store.commit(Transaction([], [(b"revoked", b"yes")]))
    world.store.room = EMPTY
    await asyncio.sleep(10)
    assert [result["key"] for result in world.store.results[campaign]] == [keys["valid"]]


@pytest.mark.parametrize("ending", ["saved", "refused", "given up"])
def test_an_ended_campaign_takes_no_result_of_a_design_that_nobody_waits_for_any_longer(ending):
    @simulated(servers=1, screen_s=0.5)
    async def scenario(world):
        campaign, design = await world.submit(campaign_named("ended", 5)), CableList("mine")
        await ended(world, campaign)
        world.physics.kind_of = lambda _: "unbuildable" if ending == "refused" else "plain"
        with contextlib.suppress(Unbuildable, TimeoutError):
            async with asyncio.timeout(0.3 if ending == "given up" else None):
                await api_of(world).evaluate(None, campaign, design, "screen")
        await asyncio.sleep(2)
        result = msgspec.to_builtins(world.physics.result("f" * 32, "screen", design, b""))
        assert await answers_to(world, campaign, result | {"source": "user"}) == [Closed]

    scenario()


@simulated(screen_s=2)
async def test_an_evaluation_outlasts_another_of_its_design_that_is_given_up(world):
    campaign, design = await world.submit(campaign_named("ended", 1)), CableList("mine")
    await ended(world, campaign)
    first = asyncio.create_task(api_of(world).evaluate(None, campaign, design, "screen"))
    for _ in range(8):
        await asyncio.sleep(0.5)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.3):
                await api_of(world, "server-1").evaluate(None, campaign, design, "screen")
    assert json.loads(await first) in world.store.results[campaign]


@pytest.mark.parametrize("offer", ["nobody", ""])
def test_a_result_under_no_offer_of_its_campaign_is_refused_and_stops_no_search(offer):
    @simulated(servers=1, screen_s=0.5)
    async def search(world):
        world.make_breeder = lambda start, *parts: Breeder(start, Division("", "").search(*parts))
        budget = {"start_from_known": False, "evaluations": 200}
        campaign = await world.submit(with_offers(32, {"a": 16, "b": 16}, search=budget))
        await world.until(lambda: world.store.results[campaign])
        first = world.store.results[campaign][0]
        invented = first | {"key": "f" * 32, "design": first["design"] | {"offer": offer}}
        answers = await answers_to(world, campaign, invented)
        assert ((await world.finished(campaign)).state, answers) == ("done", [])

    search()
