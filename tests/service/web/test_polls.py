"""A page's polls may lag a little, and nothing else that it asks may."""

import math

import httpx
import msgspec

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.records import Front
from fabricsearch.service.server.web import front_pages
from fabricsearch.service.server.web.sources import Sources
from tests.cli.support import service_in, small
from tests.report import samples


async def test_a_poll_waits_only_for_a_page_that_is_old_or_behind_the_callers(monkeypatch):
    made = []

    async def remake(page, *_):
        made.append(name := f"v{len(made)}")
        page._versions[name] = None

    monkeypatch.setattr(front_pages._Page, "_remake", remake)
    monkeypatch.setattr(front_pages, "_LAG_S", 10**6)
    monkeypatch.setattr(front_pages, "_REMAKE_S", math.inf)
    page = front_pages._Page(None, None, "c", None)
    for have, count in [("", 1), ("", 1), ("v0", 1), ("another server's", 2)]:
        await page.refresh_for_a_poll(have)
        assert len(made) == count
    monkeypatch.setattr(front_pages, "_REMAKE_S", -1)
    await page.refresh_for_a_poll("v0")
    assert len(made) == 2
    await page.refresh.begin()
    monkeypatch.setattr(front_pages, "_LAG_S", -1)
    await page.refresh_for_a_poll("v0")
    assert len(made) == 4


def test_a_request_that_is_no_poll_shows_what_was_just_done(tmp_path):
    with service_in(tmp_path, workers=1) as service:
        campaign = service.client.submit(small(evaluations=10**6))
        token = {"Authorization": f"Bearer {service.admin_token}"}
        with httpx.Client(base_url=service.url, headers=token, trust_env=False, timeout=60) as http:
            path = f"/ui/campaigns/{campaign.id}"
            polled = http.get(path, params={"poll": "true"}).json()
            campaign.cancel()
            fresh = http.get(path, params={"poll": "false", "have": polled["version"]}).json()
    assert (polled["running"], fresh["running"]) == (True, False)


async def test_a_version_stands_for_one_page_on_every_server(monkeypatch):
    """The contenders are read last, so they may be newer than the status and the front."""
    old, new = samples.result(1, 100, 1.0, 0.5), samples.result(2, 50, 0.9, 0.6)
    front = Front(
        campaign="c", stage="fine", simulator=old.simulator, upto=1, saved=1, members=[old]
    )
    question = parse_campaign(samples.campaign_text().encode())
    read_first = question, samples.status(state="running"), [], msgspec.json.encode(front)

    async def shown(page, *contenders):
        async def read(*_):
            lines = b"\n".join(map(msgspec.json.encode, contenders))
            return Sources(*read_first, b"[]", b"[]", b"", lines, b"[]", b"[]")

        monkeypatch.setattr(front_pages, "read_sources", read)
        await page.refresh()
        return msgspec.json.decode(page.since(""))

    here, there = (front_pages._Page(None, None, "c", None) for _ in range(2))
    before, after = await shown(here, old), await shown(there, old, new)
    assert before["marks"] != after["marks"]
    assert before["version"] != after["version"]
    assert await shown(here, old, new) == after
