"""What a worker's token can do beyond the work that it is given."""

import asyncio
import contextlib
import json

import msgspec
import pytest

from fabricsearch import __version__
from fabricsearch.fabric.design import CableList
from fabricsearch.service.log.layout import BREEDERS
from fabricsearch.service.wire.protocol import (
    VERSION,
    Closed,
    Hello,
    Need,
    Report,
    ServerFrame,
    Stored,
    Submit,
    Tasks,
    Text,
)
from fabricsearch.simulate.result import SIMULATOR
from fabricsearch.store.base import prefix
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


@contextlib.contextmanager
def idle_worker(world):
    """Gives a function that sends a message, and all that has been heard."""
    process, heard = world.servers["server-0"], []
    hello = Hello(version=VERSION, worker="idle", evaluators=0, release=__version__)
    hub = process.server.hub
    with hub.connected(hello, heard.extend) as connection:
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


@pytest.mark.xfail(strict=True, reason="a running campaign's results need no lease")
@simulated(servers=1)
async def test_it_saves_nothing_in_a_running_campaign_that_gave_it_no_task(world):
    campaign = await world.submit(campaign_named("running", 10**6))
    await world.until(lambda: world.store.results[campaign])
    invented = world.store.results[campaign][0] | {"key": "f" * 32}
    assert Stored not in await answers_to(world, campaign, invented)
