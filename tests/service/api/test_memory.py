"""What a request makes a server hold is bounded, and is freed with its answer."""

import asyncio
import contextlib
import gc
import gzip
import json
import re
import tracemalloc
import zlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import msgspec
import pytest
import zstandard

from fabricsearch.report.exports import formats
from fabricsearch.service.server import app
from fabricsearch.service.server.api import allowance
from fabricsearch.service.server.api.sending import SMALL_BYTES
from fabricsearch.service.server.questions import WEIGHED_AT_ONCE, Questions
from fabricsearch.service.server.reader.edition import Edition
from fabricsearch.service.server.web import designs
from tests.report import samples
from tests.service.api.test_exhaustion import head, heard, sent
from tests.service.api.test_failures import as_admin, serving
from tests.service.api.test_failures import store as store

CURSOR = "1-" + "0" * 32
MIB = 2**20


@contextlib.contextmanager
def traced():
    """Without the collector of cycles, which a quiet server seldom runs."""
    gc.disable()
    tracemalloc.start()
    try:
        yield
    finally:
        tracemalloc.stop()
        gc.enable()


class Large:
    """Each answer is a new 12 MiB, which is more than the buffers of its sockets take."""

    def __init__(self):
        self.line = b'"%b"' % (b"x" * 12 * MIB)

    async def campaign(self, *_):
        return None

    async def edition(self, team, campaign, stage, *_):
        return Edition(campaign, stage, 9, [b"[", self.line, b"]"])

    async def contenders(self, *_):
        return [self.line]

    async def verdicts(self, *_):
        return b"[%b]" % self.line


async def test_every_route_refuses_briefly(store):
    async with serving(store, Large()) as url, as_admin(url) as session:
        for operation in app.OPERATIONS:
            path = re.sub(r"{\w+}", "c", operation.path)
            for length in (16_000, 200_000, 4 * MIB):
                body = gzip.compress(b'{"design":{},"%b":1}' % (b"x" * length))
                headers = {"Content-Encoding": "gzip"}
                answer = await session.request(operation.method, path, data=body, headers=headers)
                assert answer.status in (413, 422), path
                assert len(await answer.read()) <= SMALL_BYTES, path


async def test_a_shortened_refusal_keeps_both_its_ends(store):
    body = {"design": {"kind": "cables", "\x01" * MIB: 1}}
    async with serving(store, Large()) as url, as_admin(url) as session:
        text = await (await session.post("/v1/campaigns/c/imports", json=body)).read()
    assert len(text) <= SMALL_BYTES
    assert re.fullmatch("design: .*unknown field.* or a cable list", json.loads(text)["error"])


@pytest.mark.parametrize("route", ["evaluations", "imports"])
async def test_a_refused_upload_is_freed_with_its_answer(store, route):
    body = gzip.compress(b'{"other":"%b"}' % (b"x" * 4 * MIB))
    async with serving(store, Large()) as url, as_admin(url) as session:
        with traced():
            for _ in range(5):
                path, headers = f"/v1/campaigns/c/{route}", {"Content-Encoding": "gzip"}
                assert (await session.post(path, data=body, headers=headers)).status == 422
            assert tracemalloc.get_traced_memory()[0] < 3 * MIB


@pytest.mark.parametrize(
    "route", [f"front?after={CURSOR}", f"front?upto={CURSOR}", "contenders", "verdicts"]
)
async def test_readers_who_wait_for_room_hold_no_answer(store, monkeypatch, route):
    monkeypatch.setattr(app, "_ANSWERS_BYTES", 96 * MIB)
    monkeypatch.setattr(allowance, "STALLED_S", 600)
    async with serving(store, Large()) as url:
        with traced(), contextlib.ExitStack() as stack:
            request = head(f"GET /v1/campaigns/c/{route}", "Bearer a")
            links = [sent(stack, url, request) for _ in range(40)]
            statuses = {(await heard(link)).split()[1] for link in links}
            assert statuses == {b"200", b"503"}
            assert tracemalloc.get_traced_memory()[1] < 144 * MIB


async def test_readers_who_have_waited_for_room_get_their_answers(store, monkeypatch):
    monkeypatch.setattr(app, "_ANSWERS_BYTES", 8 * MIB)
    monkeypatch.setattr(allowance, "WAIT_S", 600)
    monkeypatch.setattr(allowance, "STALLED_S", 600)
    async with serving(store, campaigns := Large()) as url, as_admin(url) as session:

        async def read():
            return await (await session.get(f"/v1/campaigns/c/front?after={CURSOR}")).read()

        assert set(await asyncio.gather(*(read() for _ in range(8)))) == {b"[%b]" % campaigns.line}


@pytest.mark.parametrize(
    "path",
    [
        *("/v1/campaigns/c/" + each for each in ("pick", "question", "unpriced-report")),
        *("/v1/campaigns/c/results/k/" + each for each in ("bill", "export")),
        *("/ui/campaigns/c/" + each for each in ("answer", "front.csv")),
        *("/ui/campaigns/c/designs/" + each for each in ("k", "k/export")),
    ],
)
async def test_readers_who_wait_for_a_child_have_read_nothing(store, path):
    class Slow:
        under_way = most = 0

        def __getattr__(self, _):
            return self.read

        async def read(self, *_):
            self.under_way += 1
            self.most = max(self.most, self.under_way)
            await asyncio.sleep(0.05)
            self.under_way -= 1
            raise app.Unavailable("no majority")

    async with serving(store, campaigns := Slow()) as url, as_admin(url) as session:
        answers = await asyncio.gather(*(session.get(path) for _ in range(12)))
    assert {each.status for each in answers} == {503} and 0 < campaigns.most <= 3


async def test_a_team_has_few_logs_read_at_once_and_holds_up_no_other(store):
    """A what-if weighs up to 17 campaigns, and a team may ask for many."""
    reading, may_end = set(), asyncio.Event()

    async def results_after(campaign, *_):
        reading.add(campaign)
        if campaign != "other":
            await may_end.wait()
        yield msgspec.json.encode(samples.result(1, 1, 1, 1)) + b"\n"

    async def compute(_, function, *arguments):
        return function(*arguments)

    def weigh(team, campaign):
        return questions.weigh(team, campaign, lambda evidence, _: evidence.size)

    campaign = AsyncMock(return_value=samples.campaign())
    campaigns = SimpleNamespace(campaign=campaign, results_after=results_after)
    questions = Questions(campaigns, store, compute)
    crowd = asyncio.gather(*(weigh("a", f"future-{number}") for number in range(200)))
    while len(reading) < WEIGHED_AT_ONCE:
        await asyncio.sleep(0.01)
    assert await weigh("b", "other") == 1 and len(reading) == WEIGHED_AT_ONCE + 1
    may_end.set()
    assert await crowd == [1] * 200 and len(questions._gatherer._known) <= 100


async def test_a_hash_of_any_length_does_not_reach_the_store(store):
    body = {"design": {"kind": "cables", "sha256": "a" * MIB}}
    campaigns = SimpleNamespace(campaign=AsyncMock(return_value=samples.campaign()))
    async with serving(store, campaigns) as url, as_admin(url) as session:
        assert (await session.post("/v1/campaigns/c/evaluations", json=body)).status == 422


def large_file():
    return b"".join(b"%9d" % number * 10_000 for number in range(700))


def export_a_large_file(*arguments, export=designs._export):
    """In a child of the server."""
    exported = formats.Export("graphml", {"large": large_file()}, [])
    with patch.object(formats, "export", return_value=exported), patch.object(designs, "as_saved"):
        return export(*arguments)


async def test_a_server_never_holds_a_large_export_whole(store, monkeypatch):
    monkeypatch.setattr(designs, "_export", export_a_large_file)
    campaigns, expected = AsyncMock(), zlib.crc32(large_file())
    campaigns.campaign.return_value = samples.campaign()
    campaigns.lookup_first.return_value = msgspec.json.encode(samples.result(1, 1, 1, 1))
    campaigns.saved.return_value = None
    path = "/v1/campaigns/c/results/k/export"
    async with serving(store, campaigns) as url, as_admin(url) as session:
        with traced():
            answer, checksum = await session.get(path, headers={"Accept-Encoding": "identity"}), 0
            async for chunk in answer.content.iter_any():
                checksum = zlib.crc32(chunk, checksum)
            assert checksum == expected
            assert tracemalloc.get_traced_memory()[1] < answer.content_length / 6
        for coding, module in ("gzip", gzip), ("zstd", zstandard):
            headers = {"Accept-Encoding": coding}
            answer = await session.get(path, headers=headers, auto_decompress=False)
            assert answer.headers["Content-Encoding"] == coding
            assert zlib.crc32(module.decompress(await answer.read())) == expected
        assert (await session.head("/ui/campaigns/c/designs/k/export")).status == 200
