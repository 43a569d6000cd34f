"""Callers that are refused cannot fill a server's log, or hide others' lines."""

import asyncio
import logging
from urllib.parse import urlsplit

import pytest

from fabricsearch.service.system import rationed_log
from fabricsearch.service.system.json_logs import JsonFormatter
from tests.service.api.test_failures import FailingCampaigns, as_admin, serving
from tests.service.api.test_failures import store as store
from tests.service.simulation.loop import run_virtually

LONG = "a" * 4000


@pytest.mark.parametrize(
    "head",
    [
        f"GET /v1/campaigns/{LONG} HTTP/1.1",
        "POST /v1/campaigns HTTP/1.1\r\nAuthorization: Bearer wrong",
        "GET /v1/campaigns HTTP/1.1\r\nAuthorization: Bearer w",
        "HEAD / HTTP/1.1",
        "not HTTP",
    ],
    ids=["no token", "wrong token", "wrong role", "head", "malformed"],
)
async def test_a_flood_adds_few_lines_and_hides_none_of_a_teams(store, caplog, monkeypatch, head):
    monkeypatch.setattr(rationed_log, "PERIOD_S", 3600)
    caplog.set_level(logging.INFO)
    async with serving(store, FailingCampaigns()) as url, as_admin(url) as session:
        for _ in range(2 * rationed_log.MOST_LINES):
            reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
            writer.write(f"{head}\r\nHost: here\r\nConnection: close\r\n\r\n".encode())
            assert (await reader.read()).startswith(b"HTTP/1.")
            writer.close()
        lines = list(map(JsonFormatter("server").format, caplog.records))
        assert len(lines) <= rationed_log.MOST_LINES and max(map(len, lines), default=0) < 500
        assert (await session.get("/v1/campaigns/c/results")).status == 503
    assert (caplog.records[-1].team, caplog.records[-1].status) == ("admin", 503)


def test_what_was_left_out_is_counted_and_the_next_period_is_logged(caplog):
    async def flood():
        log = rationed_log.RationedLog(logging.getLogger(__name__), "floods")
        for _ in range(rationed_log.MOST_LINES + 7):
            log.warning("refused")
        await asyncio.sleep(rationed_log.PERIOD_S + 1)
        log.warning("again")

    caplog.set_level(logging.INFO)
    run_virtually(flood())
    count, again = caplog.records[rationed_log.MOST_LINES :]
    assert (count.about, count.lines, again.message) == ("floods", 7, "again")
