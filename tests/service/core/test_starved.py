"""On a machine that is short of processor time, what can wait makes room for what cannot."""

import asyncio
import socket
from types import SimpleNamespace

import aiohttp
import pytest

from fabricsearch.service.common.contact import Contact
from fabricsearch.service.common.credentials import FirstTokens
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.common.timing import Clock
from fabricsearch.service.log.layout import lane_of
from fabricsearch.service.node.peers import leadership, presence
from fabricsearch.service.node.storage import old_logs, sync_timer
from fabricsearch.service.server.app import serve_api
from fabricsearch.service.server.assembly import running
from fabricsearch.service.system import strain
from fabricsearch.service.wire.protocol import Submit
from fabricsearch.store.base import Transaction, Unavailable
from fabricsearch.store.sqlite import SqliteStore
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import run_virtually
from tests.service.simulation.world import campaign_named


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "store.sqlite")
    yield store
    await store.close()


async def test_a_health_check_does_not_wait_behind_other_reads(store, monkeypatch):
    async def never_its_turn(*spans, read=store.read):
        if spans[0].start == b"health":
            await asyncio.Event().wait()
        return await read(*spans)

    monkeypatch.setattr(store, "read", never_its_turn)
    listener = socket.create_server(("127.0.0.1", 0))
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    settings = Settings(cluster="c", name="one", url=url, partitions=1)
    async with (
        running(store, settings, SimpleNamespace()) as server,
        serve_api(
            server, store, first_tokens=FirstTokens.of("a", "w"), listener=listener, tls=None
        ),
        aiohttp.ClientSession(url, timeout=aiohttp.ClientTimeout(60)) as session,
    ):
        assert (await session.get("/healthz")).status == 200


async def test_only_a_new_answer_of_a_majority_shows_health(store, monkeypatch):
    async def refuse(*_):
        raise Unavailable("no majority")

    contact, write = Contact(store), Transaction(puts=[(b"k", b"1")])
    await contact.commit(write)
    hearing = asyncio.create_task(contact.next_answer())
    await asyncio.sleep(0)
    await contact.usage()
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(store, "commit", refuse)
        await contact.commit(write)
    assert not (await asyncio.wait([hearing], timeout=0.01))[0]
    await contact.commit(write)
    await hearing


@pytest.mark.parametrize("waited_s", [0, 1, 3])
def test_an_answer_that_waited_out_a_pause_does_not_show_health(waited_s):
    async def main():
        contact = Contact(SimpleNamespace(read=lambda: asyncio.sleep(waited_s + 0.1)))
        reading = asyncio.create_task(contact.read())
        await asyncio.sleep(waited_s)
        hearing = asyncio.create_task(contact.next_answer())
        await reading
        await asyncio.sleep(1)
        assert not hearing.done()
        await contact.read()
        await asyncio.wait_for(hearing, 1)

    run_virtually(main())


def test_rests_follow_the_share_of_time_spent_waiting_for_a_processor(monkeypatch):
    machine = SimpleNamespace(now_s=0, waited_s=0)
    monkeypatch.setattr(strain, "time", SimpleNamespace(monotonic=lambda: machine.now_s))
    monkeypatch.setattr(strain, "_waited_s", lambda: machine.waited_s)
    measure = strain.Strain()

    def stretch_at(share):
        machine.now_s += 10
        machine.waited_s += 10 * share
        return measure.stretch()

    assert [stretch_at(share) for share in (0, 0.2, 0.9, 0)] == [1, 1, 8, 1]
    assert 1 < stretch_at(0.4) < 8


@pytest.mark.parametrize("upkeep", ["presence", "old logs", "sync timer", "leadership"])
def test_a_starved_node_goes_round_less_often(upkeep, tmp_path, monkeypatch):
    def rounds_in_a_minute(stretch):
        monkeypatch.setattr(strain.STRAIN, "stretch", lambda: stretch)
        rounds = []

        def counted(answer):
            return lambda: rounds.append(1) or answer

        async def reports(*_, **__):
            return {}

        site, remote = SimpleNamespace(name="", address=None), SimpleNamespace(reports=reports)
        run = {
            "presence": lambda: presence.Presence(site, remote).run(counted([])),
            "old logs": lambda: old_logs.OldLogs(tmp_path).run(counted(False)),
            "sync timer": lambda: sync_timer.SyncTimer(tmp_path).run(counted(True)),
            "leadership": lambda: leadership.yield_while_slow(
                site, remote, counted(SimpleNamespace(led=False))
            ),
        }[upkeep]
        with pytest.raises(TimeoutError):
            run_virtually(asyncio.wait_for(run(), 60))
        return len(rounds)

    assert 0 < rounds_in_a_minute(8) < rounds_in_a_minute(1) / 6


def test_work_gives_way_while_every_turn_is_long_but_not_after_a_pause():
    async def main():
        clock, virtual = Clock(), asyncio.get_running_loop()._virtual
        ticking = asyncio.create_task(clock.run())

        async def rests_after(turns_s):
            rests_s = []
            for turn_s in turns_s:
                virtual.now += turn_s
                await asyncio.sleep(0)
                rests_s.append(clock.give_way_s)
            return rests_s

        assert not any(await rests_after([0.005] * 100 + [30] + [0.005] * 100))
        assert (await rests_after([0.2] * 20))[-1] == 4
        assert (await rests_after([0.005] * 100))[-1] == 0
        ticking.cancel()

    run_virtually(main())


@simulated(servers=1, screen_s=0.2)
async def test_a_starved_server_follows_its_logs_less_often_and_still_finishes(world):
    link, reads = world.servers["server-0"].store, []

    async def counted(*spans, read=link.read):
        reads.append(campaign.encode() in spans[0].start)
        return await read(*spans)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Clock, "give_way_s", 4)
        campaign = await world.submit(campaign_named("starved", 400))
        await asyncio.sleep(5)
        patch.setattr(link, "read", counted)
        await asyncio.sleep(20)
        assert 0 < sum(reads) <= 20
        assert (await world.finished(campaign, within_s=6000)).state == "done"


def test_one_slow_server_of_three_leaves_a_campaign_half_of_its_pace():
    """A key's lane is fixed, so in the end the slowest lane sets that."""
    saved = []

    async def starve(hub):
        frames, receive = asyncio.Queue(), hub.receive
        hub.receive = lambda *arrival: frames.put_nowait(arrival)
        while arrival := await frames.get():
            await asyncio.sleep(0.2 * sum(isinstance(m, Submit) for m in arrival[1].messages))
            receive(*arrival)

    @simulated(servers=3, partitions=3)
    async def scenario(world):
        results = world.store.results[await world.submit(campaign_named("long", 10**6))]
        starving = None
        for settling_s in 1, 10:
            await asyncio.sleep(settling_s)
            before = len(results)
            await asyncio.sleep(3)
            lanes = [lane_of(result["key"], 3) for result in results[before:]]
            saved.append(min(map(lanes.count, range(3))))
            starving = starving or asyncio.create_task(starve(world.servers["server-0"].server.hub))
        starving.cancel()

    scenario()
    assert saved[1] > saved[0] / 2
