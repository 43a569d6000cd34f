"""Long work goes on while the client waits, and no longer."""

import asyncio
import json
from dataclasses import replace
from types import SimpleNamespace

import pytest
from aiohttp import web

from fabricsearch.cli.client.transport import Broken, Request, Transport
from fabricsearch.decision.records import Status
from fabricsearch.service.server.api import patience
from fabricsearch.store.sqlite import SqliteStore
from tests.cli.support import small
from tests.service.api.test_failures import serving


async def test_a_patient_caller_outwaits_its_timeout_and_another_ones_work_ends(monkeypatch):
    monkeypatch.setattr(patience, "LOOK_S", 0.02)
    cancelled = asyncio.Event()

    async def work():
        try:
            await asyncio.sleep(2.5)
        except asyncio.CancelledError:
            cancelled.set()
            raise
        return b"scored"

    async def handle(request):
        return web.Response(body=await patience.while_wanted(request, work()))

    app, impatient = (
        web.Application(middlewares=[patience.mind_the_caller]),
        Request("POST", "/", headers={"Prefer": ""}, timeout_s=1),
    )
    app.router.add_post("/", handle)
    await (runner := web.AppRunner(app)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    transport = Transport([f"http://127.0.0.1:{runner.addresses[0][1]}"], "token", None, 1)

    def attempt(request):
        return b"".join(transport.attempt(request, transport.retries()))

    try:
        patient = replace(impatient, headers={})
        assert await asyncio.to_thread(attempt, patient) == b"scored"
        assert not cancelled.is_set()
        with pytest.raises(Broken, match="no answer yet"):
            await asyncio.to_thread(attempt, impatient)
        await asyncio.wait_for(cancelled.wait(), 5)
    finally:
        transport.close()
        await runner.cleanup()


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("POST", "", small()),
        ("POST", "/c/extend", {"budget": 9}),
        ("POST", "/c/cancel", None),
        ("POST", "/c/close", {}),
        ("POST", "/c/archive", {"upto": 0, "results": 0}),
        ("DELETE", "/c", None),
        ("GET", "/c", None),
        ("GET", "/c/results", None),
    ],
)
async def test_on_slow_disks_the_client_gets_its_answer_at_the_first_try(
    monkeypatch, tmp_path, method, path, body
):
    """The token's look-up and the work each take longer than the client would wait in silence."""
    monkeypatch.setattr(patience, "LOOK_S", 0.02)
    store = SqliteStore(tmp_path / "store.sqlite")

    async def slow(*spans, read=store.read):
        await asyncio.sleep(1.1)
        return await read(*spans)

    async def work(*_):
        await slow()
        return Status(id="c", name="n", team="t", state="done", budget=1, saved={})

    async def results(*_):
        await slow()
        yield b"first\n"
        await asyncio.sleep(0.2)  # No 102 may come in the middle of an answer.
        yield b"last\n"

    changes = dict.fromkeys(["submit", "extend", "cancel", "close", "archive", "delete"], work)
    request = Request(
        method,
        f"/v1/campaigns{path}",
        {},
        json.dumps(body).encode() if body is not None else None,
        timeout_s=1,
    )
    async with serving(store, SimpleNamespace(**changes, status=work, results=results)) as url:
        monkeypatch.setattr(store, "read", slow)
        transport = Transport([url], "a", None, 1)
        answer = await asyncio.to_thread(b"".join, transport.attempt(request, transport.retries()))
        transport.close()
    await store.close()
    assert (
        answer.startswith({"/c/results": b"first\nlast\n"}.get(path, b'{"id":"c"'))
        or method == "DELETE"
    )
