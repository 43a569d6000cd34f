"""No caller takes all of a server's connections, room, memory or children."""

import asyncio
import contextlib
import json
import logging
import re
import socket
import time
from collections import Counter
from types import SimpleNamespace

import aiohttp
import pytest
from yarl import URL

from fabricsearch.client import InputError
from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.credentials import new_secret
from fabricsearch.service.server.api import allowance, campaign_routes, patience
from fabricsearch.service.server.api.middleware import Connection
from fabricsearch.service.server.api.offload import Offload, Within
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.service.server.web.designs import Designs
from fabricsearch.service.system import callers
from fabricsearch.service.system.json_logs import JsonFormatter
from fabricsearch.service.system.limits import Limits
from fabricsearch.simulate.result import Result
from tests.service.api.test_failures import NamedCampaigns, as_admin, serving
from tests.service.api.test_failures import store as store
from tests.waiting import eventually


def sent(stack, url, text=""):
    link = stack.enter_context(socket.create_connection((URL(url).host, URL(url).port)))
    link.sendall(text.encode())
    link.setblocking(False)
    return link


def head(line, authorization, *more):
    return "\r\n".join(
        [f"{line} HTTP/1.1", "Host: x", f"Authorization: {authorization}", *more, "\r\n"]
    )


async def heard(link):
    with contextlib.suppress(ConnectionResetError):
        return await asyncio.wait_for(asyncio.get_running_loop().sock_recv(link, 9999), 60)
    return b""


@pytest.mark.parametrize("text", ["", "GET /v1/who", head("GET /v1/whoami", "Bearer wrong")])
async def test_strangers_give_way_to_a_new_caller_and_a_team_does_not(store, monkeypatch, text):
    monkeypatch.setattr(callers, "most_callers", lambda: 20)
    monkeypatch.setattr(callers, "GRACE_S", 0.2)
    whoami = head("GET /v1/whoami", "Bearer a")
    async with serving(store, None) as url:
        with contextlib.ExitStack() as stack:
            known = sent(stack, url, whoami)
            assert b"200" in await heard(known)
            first, *_ = [sent(stack, url, text) for _ in range(40)]
            assert b"200" in await heard(sent(stack, url, whoami))
            while await heard(first):
                pass
            known.sendall(whoami.encode())
            assert b"200" in await heard(known)


async def test_a_team_with_most_connections_gives_way(store, monkeypatch):
    monkeypatch.setattr(callers, "most_callers", lambda: 20)
    hog = (await Tokens(store, {}).create(Grant("team", "hog"))).secret
    async with serving(store, None) as url:
        with contextlib.ExitStack() as stack:
            links = []
            for secret in ["a", *[hog] * 30, "a"]:
                links.append(sent(stack, url, head("GET /v1/whoami", f"Bearer {secret}")))
                assert b"200" in await heard(links[-1])
            assert not await heard(links[1])
            with pytest.raises(BlockingIOError):
                links[0].recv(1)


async def test_a_teams_uploads_share_one_part_however_its_tokens_are_spelt(store, monkeypatch):
    monkeypatch.setattr(allowance, "STALLED_S", 600)
    one, other = [(await Tokens(store, {}).create(Grant("team", "t"))).secret for _ in range(2)]
    upload, large = "POST /v1/campaigns/c/evaluations", f"Content-Length: {2**25}"
    async with serving(store, NamedCampaigns("")) as url:
        with contextlib.ExitStack() as stack:
            sent(stack, url, head(upload, f"Bearer {one}", large))
            await asyncio.sleep(0.5)
            for authorization in (f"bearer  {one}", f"Bearer {other}"):
                link = sent(stack, url, head(upload, authorization, "Content-Length: 99999"))
                assert b"503" in await heard(link)


@pytest.mark.parametrize(("size_bytes", "is_stalled"), [(1000, True), (100_000, False)])
def test_a_trickle_counts_as_stalled(monkeypatch, size_bytes, is_stalled):
    clock = SimpleNamespace(now_s=0)
    monkeypatch.setattr(allowance, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    hold = allowance.Hold(None, "team")
    for _ in range(10):
        with hold.waiting_for_caller():
            clock.now_s += 0.5
            waited_s = clock.now_s - hold.waiting_since_s
        hold.moved(size_bytes)
    assert (waited_s > allowance.STALLED_S) == is_stalled


async def test_a_child_that_passes_a_limit_is_a_refusal_and_the_next_call_works():
    offload = Offload(1, limits=Limits(2**26, 600))
    with pytest.raises(InputError, match="64 MiB of memory"):
        await offload.run(bytearray, 2**27)
    with pytest.raises(InputError, match="of processor time"):
        await offload.run(Within(Limits(2**26, 0.1), re.match), "(a+)+$", "a" * 99 + "b")
    assert len(await offload.run(bytearray, 2**20)) == 2**20
    offload.close()


def take_for_ever(data, *_):
    with socket.create_connection(("127.0.0.1", int(data))):
        time.sleep(600)


async def test_the_parsing_of_a_campaign_ends_with_its_caller(store, monkeypatch):
    monkeypatch.setattr(campaign_routes, "_PARSE_CAMPAIGN", take_for_ever)
    monkeypatch.setattr("fabricsearch.service.system.watch._IDLE_LOOKS", 9999)
    async with serving(store, None) as url:
        with socket.create_server(("127.0.0.1", 0)) as watcher, contextlib.ExitStack() as stack:
            watcher.setblocking(False)
            port = str(watcher.getsockname()[1])
            request = head("POST /v1/campaigns", "Bearer a", f"Content-Length: {len(port)}")
            caller = sent(stack, url, request + port)
            child = stack.enter_context((await asyncio.get_running_loop().sock_accept(watcher))[0])
            caller.close()
            assert not await heard(child)


async def test_a_teams_pages_hold_two_stored_lists_at_a_time():
    designs, held = Designs(None), []
    result = Result(key="", stage="fine", simulator="", design=CableList(sha256="long"))

    async def cable_list(*_):
        held.append("list")
        return "list"

    async def export():
        call = SimpleNamespace(team="t", id="c", grant=Grant("team", "t"))
        call.request = SimpleNamespace(transport=SimpleNamespace(is_closing=lambda: False))
        call.campaigns = SimpleNamespace(cable_list=cable_list)
        async with designs._whole(call, [result]) as [whole]:
            await asyncio.sleep(0)
            assert whole.design.csv == "list" and len(held) <= 2
            held.pop()

    await asyncio.gather(*(export() for _ in range(9)))
    designs._offload.close()


@pytest.mark.parametrize("more", [(), ("Expect: nothing",)])
async def test_few_requests_of_strangers_begin_in_one_turn(store, monkeypatch, more):
    finish, turn, turns = Connection.finish_response, 0, []

    async def counted(*arguments):
        turns.append(turn)
        return await finish(*arguments)

    monkeypatch.setattr(Connection, "finish_response", counted)
    request, crowd = head("GET /nowhere", "none", *more), 8 * callers.STRANGERS_A_TURN
    async with serving(store, None) as url:
        with contextlib.ExitStack() as stack:
            links = [sent(stack, url, request) for _ in range(crowd)]
            await eventually(lambda: len(turns) == crowd)
            turns.clear()
            for link in links:
                link.sendall(3 * request.encode())
            while len(turns) < 3 * crowd:
                turn += 1
                await asyncio.sleep(0)
    assert max(Counter(turns).values()) <= callers.STRANGERS_A_TURN


async def test_a_long_evaluation_is_relayed_once_and_its_caller_hears_of_it(store, monkeypatch):
    monkeypatch.setattr("fabricsearch.service.server.api.peers._TIMEOUT_S", 2)
    monkeypatch.setattr(patience, "LOOK_S", 0.02)

    class Slow(NamedCampaigns):
        async def evaluate(self, *_):
            await asyncio.sleep(3)
            return self.name

    body = json.dumps({"design": {"kind": "genome", "tiers": []}})
    more = "Prefer: processing", f"Content-Length: {len(body)}"
    async with serving(store, Slow("home")) as home, serving(store, Slow("near"), home) as url:
        with contextlib.ExitStack() as stack:
            link = sent(
                stack, url, head("POST /v1/campaigns/c/evaluations", "Bearer a", *more) + body
            )
            answer = await heard(link)
            while not answer.endswith(b'"'):
                answer += await heard(link)
    assert answer.startswith(b"HTTP/1.1 102") and answer.endswith(b'"home"')


async def test_a_home_that_falls_silent_in_an_evaluation_is_given_up(store, monkeypatch):
    monkeypatch.setattr("fabricsearch.service.server.api.peers._TIMEOUT_S", 0.5)

    async def begin_and_fall_silent(reader, writer):
        await reader.readline()
        writer.write(b"HTTP/1.1 102 Processing\r\n\r\n")
        await reader.read()
        writer.close()

    async with await asyncio.start_server(begin_and_fall_silent, "127.0.0.1") as silent:
        home = f"http://127.0.0.1:{silent.sockets[0].getsockname()[1]}"
        async with serving(store, NamedCampaigns("near"), home) as url, as_admin(url) as session:
            body, timeout = {"design": {"kind": "genome", "tiers": []}}, aiohttp.ClientTimeout(60)
            answer = await session.post("/v1/campaigns/c/evaluations", json=body, timeout=timeout)
            assert await answer.json() == ["near", "screen"]


async def test_what_is_not_http_gets_json_and_no_secret_is_logged(store, caplog):
    secret = new_secret()
    caplog.set_level(logging.INFO)
    async with serving(store, None) as url:
        with contextlib.ExitStack() as stack:
            for status, request in [
                (400, head("GET /v1/whoami", f"Bearer {secret}\r")),
                (417, head("GET /v1/whoami", "Bearer a", "Expect: much")),
                (404, head(f"DELETE /v1/tokens/{secret}", "Bearer a")),
            ]:
                top, _, body = (await heard(sent(stack, url, request))).partition(b"\r\n\r\n")
                assert int(top.split()[1]) == status and json.loads(body)["error"]
            await eventually(lambda: len(caplog.records) >= 2)
    assert secret[3:] not in "".join(map(JsonFormatter("server").format, caplog.records))
