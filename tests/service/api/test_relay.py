"""A server that is asked in another cluster's name does not answer."""

import asyncio
import socket
from contextlib import aclosing
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from fabricsearch.service.common.credentials import FirstTokens
from fabricsearch.service.common.settings import Counters
from fabricsearch.service.server.api.peers import Peers, Question
from fabricsearch.service.server.app import serve_api
from fabricsearch.service.server.assembly import Server
from tests.service.api.test_failures import as_admin, hold_open, serving
from tests.service.api.test_failures import store as store


def marking(answer):
    async def status(team, campaign):
        return answer

    return SimpleNamespace(status=status)


async def test_another_cluster_at_a_known_address_is_not_believed(store):
    listener = socket.create_server(("127.0.0.1", 0))
    homes = SimpleNamespace(home_of=lambda _: None, is_alive=lambda _: True)
    old = Server(marking("old"), SimpleNamespace(serve=hold_open), Counters(), homes)
    async with (
        serve_api(old, store, first_tokens=FirstTokens.of("a", "old"), listener=listener, tls=None),
        serving(store, marking("home")) as home,
    ):
        foreign = f"http://127.0.0.1:{listener.getsockname()[1]}"
        for url, expected in (home, "home"), (foreign, "own"):
            async with serving(store, marking("own"), url) as own, as_admin(own) as session:
                assert await (await session.get("/v1/campaigns/c")).json() == expected


@pytest.mark.parametrize("size_bytes", [263_000, 300_000, 400_000])
async def test_a_connection_that_carried_a_large_answer_serves_after_a_rest(
    monkeypatch, size_bytes
):
    async def large(_):
        return web.Response(body=bytes(size_bytes))

    monkeypatch.setattr("fabricsearch.service.server.api.peers._TIMEOUT_S", 1)
    async with RawTestServer(large) as home, aclosing(Peers(bool, "cluster", None)) as peers:
        for rest_s in (1.1, 0):
            answer = await peers.ask(f"http://127.0.0.1:{home.port}", Question("GET", "/", {}))
            await asyncio.sleep(0.05)
            assert len(await answer.read()) == size_bytes
            await asyncio.sleep(rest_s)


@pytest.mark.parametrize(
    ("path", "is_awaited"), [("/c/front?upto=7", True), ("/c/contenders", True), ("/c", False)]
)
async def test_a_long_read_is_awaited_while_its_server_works(monkeypatch, path, is_awaited):
    async def working(request):
        for _ in range(20):
            request.transport.write(b"HTTP/1.1 102 Processing\r\n\r\n")
            await asyncio.sleep(0.2)
        return web.Response()

    monkeypatch.setattr("fabricsearch.service.server.api.peers._TIMEOUT_S", 3)
    async with RawTestServer(working) as home, aclosing(Peers(bool, "cluster", None)) as peers:
        answer = await peers.ask(f"http://127.0.0.1:{home.port}", Question("GET", path, {}))
        assert bool(answer) == is_awaited


@pytest.mark.parametrize("is_lost", [True, False])
async def test_a_body_that_stalls_is_given_up_once_its_node_is_silent(monkeypatch, is_lost):
    alive, goes_on = {True}, asyncio.Event()

    async def stalling(request):
        response = web.StreamResponse(headers={"Content-Length": "4"})
        await response.prepare(request)
        await response.write(b"ha")
        await goes_on.wait()
        await response.write(b"lf")
        return response

    def is_alive(_):
        if answer:  # It is asked only after a stall.
            asked.set()
        return bool(alive)

    answer, asked = None, asyncio.Event()
    monkeypatch.setattr("fabricsearch.service.server.api.peers._TIMEOUT_S", 3600)
    async with RawTestServer(stalling) as home, aclosing(Peers(is_alive, "cluster", None)) as peers:
        answer = await peers.ask(f"http://127.0.0.1:{home.port}", Question("GET", "/", {}))
        if is_lost:
            alive.clear()
        async with answer, asyncio.timeout(60):
            reading = asyncio.create_task(answer.body())
            await asked.wait()
            goes_on.set()
            assert await reading == (None if is_lost else b"half")
