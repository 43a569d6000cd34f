"""What callers see when something behind the API fails."""

import asyncio
import os
import socket
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from fabricsearch.client import InputError
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.api.app import serve_api
from fabricsearch.service.api.offload import Offload
from fabricsearch.service.settings import Counters
from fabricsearch.store.base import Unavailable
from fabricsearch.store.sqlite import SqliteStore


class FailingCampaigns:
    async def results(self, team, campaign, stage, after):
        if campaign == "midway":
            yield b'{"position": 1}\n'
        raise Unavailable("no majority")

    async def status(self, team, campaign):
        raise KeyError("a confidential detail")


async def hold_open(request):
    link = web.WebSocketResponse()
    await link.prepare(request)
    await link.receive()
    return link


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "store.sqlite")
    yield store
    await store.close()


@pytest.fixture
async def session(store):
    hub = SimpleNamespace(serve=hold_open)
    server = SimpleNamespace(campaigns=FailingCampaigns(), hub=hub, counters=Counters())
    listener = socket.create_server(("127.0.0.1", 0))
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    async with (
        serve_api(server, store, admin_token="a", worker_token="w", listener=listener, tls=None),
        aiohttp.ClientSession(url, headers={"Authorization": "Bearer a"}) as session,
    ):
        yield session


async def test_results_that_fail_at_once_are_a_503(session):
    response = await session.get("/v1/campaigns/at-once/results")
    assert (response.status, await response.json()) == (503, {"error": "no majority"})


async def test_results_that_fail_midway_cannot_be_taken_for_all_of_them(session):
    with pytest.raises(aiohttp.ClientError):
        await (await session.get("/v1/campaigns/midway/results")).read()


async def test_a_fault_in_the_server_is_json_and_tells_nothing(session):
    response = await session.get("/v1/campaigns/any")
    assert response.status == 500
    assert "confidential" not in (await response.json())["error"]


async def test_without_a_majority_health_fails_and_metrics_say_so(session, store, monkeypatch):
    async def refuse(*spans):
        raise Unavailable("no majority")

    assert (await session.get("/healthz")).status == 200
    monkeypatch.setattr(store, "read", refuse)
    monkeypatch.setattr(store, "usage", refuse)
    assert (await session.get("/healthz")).status == 503
    assert "fabricsearch_store_up 0" in await (await session.get("/metrics")).text()
    unknown = await session.get("/v1/whoami", headers={"Authorization": "Bearer cannot-tell"})
    assert unknown.status == 503


async def test_a_worker_is_cut_off_once_its_token_is_revoked(session, monkeypatch):
    monkeypatch.setattr("fabricsearch.service.api.middleware._RECHECK_WORKER_S", 0.01)
    token = await (await session.post("/v1/tokens", json={"team": "w", "role": "worker"})).json()
    headers = {"Authorization": f"Bearer {token['secret']}"}
    async with session.ws_connect("/internal/worker", headers=headers) as link:
        await session.delete(f"/v1/tokens/{token['id']}")
        await asyncio.wait_for(link.receive(), 60)
        assert link.closed


def refuse_to_build():
    raise Unbuildable("max_cost", "too dear")


async def test_a_helper_process_that_dies_is_replaced():
    offload = Offload(1)
    with pytest.raises(Unavailable):
        await offload.run(os._exit, 1)
    with pytest.raises(InputError, match="too dear"):
        await offload.run(refuse_to_build)
    offload.close()
