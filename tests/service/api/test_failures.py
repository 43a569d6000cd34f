"""What callers see when something behind the API fails."""

import asyncio
import contextlib
import os
import socket
import time
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import aiohttp
import pytest
from aiohttp import web

from fabricsearch.client import InputError
from fabricsearch.decision.records import Status
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.common.credentials import FirstTokens
from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.common.settings import Counters
from fabricsearch.service.server.api import patience
from fabricsearch.service.server.api.offload import Offload
from fabricsearch.service.server.app import serve_api
from fabricsearch.service.server.assembly import Server
from fabricsearch.service.server.campaigns import Campaigns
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


@contextlib.asynccontextmanager
async def serving(store, campaigns, home=None, mirror=None, stand_in=None):
    """Gives the URL of a server that takes these to be every campaign's home, mirror and spare."""
    homes = SimpleNamespace(
        home_of=lambda _: home,
        mirror_of=lambda _: mirror or home,
        stand_in_for=lambda *_: stand_in,
        is_alive=lambda _: True,
    )
    hub = SimpleNamespace(serve=hold_open)
    server = Server(campaigns, hub, Counters(), homes)
    listener = socket.create_server(("127.0.0.1", 0))
    async with serve_api(
        server, store, first_tokens=FirstTokens.of("a", "w"), listener=listener, tls=None
    ):
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def as_admin(url):
    return aiohttp.ClientSession(url, headers={"Authorization": "Bearer a"})


@pytest.fixture
async def session(store):
    async with serving(store, FailingCampaigns()) as url, as_admin(url) as session:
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


@pytest.mark.parametrize("path", ["/healthz", "/v1/campaigns/any", "/v1/campaigns/any/results"])
async def test_a_read_ends_when_its_caller_has_left(store, path, monkeypatch):
    monkeypatch.setattr(patience, "LOOK_S", 0.02)
    began, ended, read = asyncio.Event(), asyncio.Event(), store.read

    async def hang(*_):
        began.set()
        try:
            await asyncio.Event().wait()
        finally:
            ended.set()

    async def results(*_):
        yield await hang()

    monkeypatch.setattr(store, "read", lambda *s: hang() if s[0].start == b"health" else read(*s))
    campaigns = SimpleNamespace(status=hang, results=results)
    async with serving(store, campaigns) as url, as_admin(url) as session:
        asking = asyncio.ensure_future(session.get(path))
        await began.wait()
        await asyncio.sleep(5 * patience.LOOK_S)
        assert not ended.is_set()
        asking.cancel()
        await asyncio.wait_for(ended.wait(), 10)
        assert 'status="499"' in await (await session.get("/metrics")).text()


async def test_a_worker_is_cut_off_once_its_token_is_revoked(session):
    token = await (await session.post("/v1/tokens", json={"team": "w", "role": "worker"})).json()
    headers = {"Authorization": f"Bearer {token['secret']}"}
    async with session.ws_connect("/internal/worker", headers=headers) as link:
        await session.delete(f"/v1/tokens/{token['id']}")
        await asyncio.wait_for(link.receive(), 60)
        assert link.closed


class NamedCampaigns:
    """Answers with its own name, or fails as told."""

    def __init__(self, name):
        self.name, self.calls = name, 0

    async def status(self, team, campaign):
        self.calls += 1
        if campaign == f"{self.name}-refuses":
            raise Unavailable("no majority")
        if campaign == f"{self.name}-hangs":
            await asyncio.Event().wait()
        return self.name

    async def campaign_as_known(self, team, campaign):
        return SimpleNamespace(offer_named=lambda name: name)

    campaign = campaign_as_known

    async def evaluate(self, team, campaign, design, stage):
        return [await self.status(team, campaign), stage]


async def test_reads_go_to_the_home_server_once_and_come_back_on_any_trouble(store, monkeypatch):
    monkeypatch.setattr("fabricsearch.service.server.api.peers._TIMEOUT_S", 5)
    monkeypatch.setattr("fabricsearch.service.server.api.peers._SHUNNED_S", 600)
    home, body = (
        NamedCampaigns("home"),
        {"design": {"kind": "genome", "tiers": []}, "stage": "fine"},
    )
    async with (
        serving(store, NamedCampaigns("third")) as third_url,
        serving(store, home, third_url) as home_url,
        serving(store, NamedCampaigns("near"), home_url) as url,
        as_admin(url) as session,
    ):

        async def answer(method, path, **options):
            return await (await session.request(method, f"/v1/campaigns/{path}", **options)).json()

        assert await answer("GET", "c") == "home"
        assert await answer("POST", "c/evaluations", json=body) == ["home", "fine"]
        assert "token" in (await answer("GET", "c", headers={"Authorization": "Bearer b"}))["error"]
        assert await answer("GET", "home-refuses") == "near"
        assert await answer("POST", "home-refuses/evaluations", json=body) == ["near", "fine"]
        assert await answer("GET", "home-hangs") == "near"
        calls = home.calls
        assert await answer("GET", "c") == "near"
        assert home.calls == calls


async def test_a_mirror_stands_in_for_a_late_home_and_passes_the_read_to_nobody(store, monkeypatch):
    monkeypatch.setattr("fabricsearch.service.server.api.peers._TIMEOUT_S", 600)
    async with (
        serving(store, NamedCampaigns("home")) as home_url,
        serving(store, NamedCampaigns("mirror"), home_url) as mirror_url,
        serving(store, NamedCampaigns("near"), home_url, stand_in=mirror_url) as url,
        as_admin(url) as session,
    ):
        assert await (await session.get("/v1/campaigns/home-hangs")).json() == "mirror"
        stranger = {"Authorization": "Bearer b"}
        assert (await session.get("/v1/campaigns/home-hangs", headers=stranger)).status == 401
        monkeypatch.setattr("fabricsearch.service.server.api.peers._LEAST_HEDGE_S", 600)
        assert await (await session.get("/v1/campaigns/c")).json() == "home"


class CountingCampaigns:
    """Its notes lag, and only a status is exact."""

    def __init__(self, spent):
        self.spent = spent

    def _status(self, campaign, spent):
        state = "done" if campaign == "done" else "running"
        names = {"id": campaign, "name": "", "team": "", "state": state}
        return Status(**names, budget=9, spent=spent, saved={}, submitted_at=0)

    async def statuses(self, team, ask_home):
        return [self._status(campaign, 0) for campaign in ("running", "done", "deleted")]

    async def status(self, team, campaign):
        if campaign == "deleted":
            raise NotFound("gone")
        return self._status(campaign, self.spent)


async def test_a_list_has_the_counts_of_each_running_campaigns_home(store):
    async with (
        serving(store, CountingCampaigns(7)) as home_url,
        serving(store, CountingCampaigns(1), home_url) as url,
    ):
        for asked in (url, home_url):
            async with as_admin(asked) as session:
                listed = await (await session.get("/v1/campaigns")).json()
            assert [status["spent"] for status in listed] == [7, 0, 0]


@pytest.mark.parametrize(("change", "body"), [("cancel", None), ("extend", {"budget": 9})])
async def test_a_change_is_answered_with_the_status_at_the_campaigns_home(store, change, body):
    """The server that made it may need many seconds to open a long log."""

    async def changed(*_):
        pass

    near = CountingCampaigns(1)
    near.header = AsyncMock(return_value=SimpleNamespace(simulators={}))
    near.futures, near._change, near._store = AsyncMock(return_value=[]), changed, store
    near._context = SimpleNamespace(room=AsyncMock())
    for name in "cancel", "extend", "_extend", "_status_soon":
        setattr(near, name, partial(getattr(Campaigns, name), near))
    async with (
        serving(store, CountingCampaigns(7)) as home_url,
        serving(store, near, home_url) as url,
        serving(store, near) as alone,
    ):
        for asked, spent in (url, 7), (alone, 1):
            async with as_admin(asked) as session:
                answer = await session.post(f"/v1/campaigns/c/{change}", json=body)
                assert (await answer.json())["spent"] == spent


async def test_one_team_cannot_take_every_helper_process():
    offload = Offload(2)
    hogs = [asyncio.create_task(offload.run_for("hog", time.sleep, 600)) for _ in range(4)]
    await asyncio.sleep(0)
    assert await asyncio.wait_for(offload.run_for("other", abs, -1), 120) == 1
    for hog in hogs:
        hog.cancel()
    await asyncio.wait(hogs)
    offload.close()


def refuse_to_build():
    raise Unbuildable("max_cost", "too dear")


async def test_a_helper_process_that_dies_is_replaced():
    offload = Offload(1)
    with pytest.raises(Unavailable):
        await offload.run(os._exit, 1)
    with pytest.raises(InputError, match="too dear"):
        await offload.run(refuse_to_build)
    offload.close()
