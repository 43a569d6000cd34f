"""A server with real WebSockets, breeder processes and SQLite."""

import asyncio
import contextlib
import resource
import socket
from random import Random

import aiohttp
import psutil
import pytest
from aiohttp import web

from fabricsearch import __version__
from fabricsearch.service.common.config import WorkerConfig
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.server.assembly import running
from fabricsearch.service.wire.protocol import PATH, VERSION
from fabricsearch.service.worker.link import work
from fabricsearch.store.sqlite import SqliteStore
from tests.service.simulation.pool import Physics, Pool
from tests.service.simulation.world import campaign_named


@contextlib.asynccontextmanager
async def serving(folder, cluster="first", port=0):
    listener = socket.create_server(("127.0.0.1", port))
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    store = SqliteStore(folder / f"{cluster}.db")
    async with running(store, Settings(cluster=cluster, name="s", url=url, partitions=2)) as server:
        app = web.Application()
        app.router.add_get(PATH, server.hub.serve)
        runner = web.AppRunner(app, shutdown_timeout=0.1)
        await runner.setup()
        await web.SockSite(runner, listener, backlog=2048).start()
        try:
            yield server, url
        finally:
            await runner.cleanup()
    await store.close()


@contextlib.asynccontextmanager
async def working(url, screen_s):
    physics = Physics(wirings=10**9, awkward_share=0, screen_s=screen_s)
    config = WorkerConfig(servers=(url + "/",), token="any", ca=None, evaluators=4)
    task = asyncio.create_task(work(config, lambda told: Pool(physics, Random(1), 4, told)))
    yield
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


async def status_once(server, campaign, condition):
    while not condition(status := await server.campaigns.status(None, campaign)):
        await asyncio.sleep(0.05)
    return status


def hello(number, version=VERSION, release=__version__):
    return {"version": version, "worker": str(number), "release": release, "evaluators": 1}


@pytest.mark.parametrize("fault", [psutil.Process.kill, psutil.Process.suspend])
async def test_a_campaign_outlives_its_breeders_process(tmp_path, fault):
    async with serving(tmp_path) as (server, url), working(url, screen_s=0.03):
        campaign = (await server.campaigns.submit("team", campaign_named("real", 300))).id
        await status_once(server, campaign, lambda status: status.wirings > 20)
        children = psutil.Process().children(recursive=True)
        breeders = [
            c for c in children if "fabricsearch.service.server.breeder.process" in c.cmdline()
        ]
        for breeder in breeders:
            with contextlib.suppress(psutil.NoSuchProcess):  # It dies with its template.
                fault(breeder)
        status = await status_once(server, campaign, lambda status: status.state != "running")
    assert len(breeders) == 3, "the campaign's, its planner, and their template"
    assert status.state == "done" and status.wirings >= 300


async def test_a_worker_leaves_a_cluster_for_the_one_that_replaces_it(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        async with serving(tmp_path) as (server, url):
            await stack.enter_async_context(working(url, screen_s=0.005))
            campaign = (await server.campaigns.submit("team", campaign_named("old", 100_000))).id
            await status_once(server, campaign, lambda status: status.wirings > 200)
        async with serving(tmp_path, "restored", int(url.rpartition(":")[2])) as (server, _):
            campaign = (await server.campaigns.submit("team", campaign_named("new", 20))).id
            status = await status_once(server, campaign, lambda status: status.state == "done")
    assert status.wirings >= 20


async def test_a_thousand_workers_connect_at_once_and_again(tmp_path):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    async def connect(session, url, number):
        link = await session.ws_connect(url + PATH)
        await link.send_json(hello(number))
        assert b'"type":"routes"' in await link.receive_bytes()
        return link

    async with (
        serving(tmp_path) as (server, url),
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session,
    ):
        for _ in range(2):
            links = await asyncio.gather(*(connect(session, url, n) for n in range(1000)))
            assert server.counters.workers_connected >= 1000
            await asyncio.gather(*(link.close() for link in links))


@pytest.mark.parametrize("frames", [[hello(1, VERSION + 1)], [hello(1), {"messages": 3}], ["?"]])
async def test_a_worker_that_speaks_another_protocol_is_told_so(tmp_path, frames):
    async with (
        serving(tmp_path) as (_, url),
        aiohttp.ClientSession() as session,
        session.ws_connect(url + PATH) as link,
    ):
        for frame in frames:
            await link.send_json(frame)
        async for _ in link:
            pass
        assert link.close_code == aiohttp.WSCloseCode.PROTOCOL_ERROR


@pytest.mark.parametrize(
    "greeting",
    [
        {"version": 2, "worker": "0.5.0", "simulators": {}, "evaluators": 1},
        hello(1, release="9.0.0"),
    ],
)
async def test_a_worker_of_another_release_is_told_what_to_do(tmp_path, greeting):
    async with (
        serving(tmp_path) as (server, url),
        aiohttp.ClientSession() as session,
        session.ws_connect(url + PATH) as link,
    ):
        await link.send_json(greeting)
        assert (await link.receive()).extra.endswith("the same release of fabricsearch on both")
        assert server.counters.workers_connected == 0
