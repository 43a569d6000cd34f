"""Fronts that are compressed, kept and sent in part, and a server that is asked for too much."""

import asyncio
import contextlib
import gzip
import json
import random
import socket

import aiohttp
import httpx
import pytest
import zstandard
from yarl import URL

from fabricsearch.service.server import app
from fabricsearch.service.server.api import allowance, fronts, relay
from fabricsearch.service.server.api.codings import Encoder, accepted
from fabricsearch.service.server.reader.edition import Edition
from fabricsearch.store.sqlite import SqliteStore
from tests.cli.support import service_in
from tests.service.api.test_failures import serving
from validation.history.load.inputs import make_spec

DECODERS = {"identity": bytes, "gzip": gzip.decompress, "zstd": zstandard.decompress}


@pytest.mark.parametrize(
    ("header", "codings"),
    [
        ("", ()),
        ("gzip, deflate, br", ("gzip",)),
        ("gzip, deflate, br, zstd", ("zstd", "gzip")),
        ("ZSTD; q=0.5, gzip", ("gzip", "zstd")),
        ("*, zstd;q=0", ("gzip",)),
        ("identity, gzip;q=0.1", ()),
        ("gzip;q=high", ()),
    ],
)
def test_the_callers_weights_choose_the_coding(header, codings):
    assert accepted(header) == codings


@pytest.mark.parametrize("coding", ["gzip", "zstd"])
def test_each_body_decodes_whatever_was_encoded_before(coding):
    dice, encoder = random.Random(1), Encoder(coding)
    stock = [b"", *(dice.randbytes(50) * dice.randrange(1, 900) for _ in range(12))]
    for _ in range(50):
        parts = dice.choices(stock, k=dice.randrange(1, 8))
        assert DECODERS[coding](encoder.encode(parts)) == b"".join(parts)


def order_until_one_overrules(campaign, after):
    """Which wirings a search orders depends on timing, and few of a plain quote's overrule."""
    for result in [*campaign.results("screen")]:
        if any(not each.is_as_priced and each.position > after for each in campaign.orders()):
            return
        if result.may_cost_more:
            campaign.save_order(result.key)


def test_a_real_front_is_the_same_however_it_is_fetched(tmp_path):
    with service_in(tmp_path, workers=1) as service:
        campaign = service.client.submit(make_spec("floors", 30, feature="shuffles"))
        campaign.wait()
        early, path = campaign.front("screen"), f"/v1/campaigns/{campaign.id}/front?stage=screen"
        token = {"Authorization": f"Bearer {service.admin_token}"}
        with httpx.Client(base_url=service.url, headers=token, trust_env=False) as http:
            unless_held = {"If-None-Match": f'"other", {http.get(path).headers["ETag"]}'}
            assert http.get(path, headers=unless_held).status_code == 304
            campaign.extend(300)
            campaign.wait()
            order_until_one_overrules(campaign, early.upto)
            whole = service.client.campaign(campaign.id).front("screen")
            assert campaign.front("screen") == whole
            assert campaign.front("screen", whole.cursor) == whole
            assert [member for member in early.members if member not in whole.members]
            overruled_at = max(r.position for r in campaign.orders() if not r.is_as_priced)
            cursors = {page[0].position: cursor for page, cursor in campaign.stream("all")}
            assert early.upto < overruled_at <= whole.upto
            for cursor, after in (early.cursor, 0), (cursors[overruled_at], overruled_at):
                new = http.get(f"{path}&after={cursor}").json()
                assert new["after"] == after and [member["key"] for member in new["members"]] == [
                    member.key for member in whole.members if member.position > after
                ]
            one, copy = f"/v1/campaigns/{campaign.id}", {"upto": whole.upto, "results": 1}
            for refusal in (
                *(http.get(f"{path}&{name}={early.upto}") for name in ("after", "upto")),
                http.get(f"{one}/results?after={early.upto}"),
                http.post(f"{one}/archive", json=copy),
            ):
                assert refusal.status_code == 400 and "`cursor`" in refusal.json()["error"]
            assert http.get(f"{one}/results?after=0").content == http.get(f"{one}/results").content
            answers = [
                http.get(path, headers=unless_held | {"Accept-Encoding": coding})
                for coding in DECODERS
            ]
            assert [a.headers.get("Content-Encoding", "identity") for a in answers] == [*DECODERS]
            assert len({(answer.content, answer.headers["ETag"]) for answer in answers}) == 1
            assert answers[0].json()["upto"] == whole.upto
            other = {"Authorization": f"Bearer {service.client.create_token('others').secret}"}
            for held in ("*", answers[0].headers["ETag"], '"none"'):
                assert http.get(path, headers=other | {"If-None-Match": held}).status_code == 404


class Growing:
    """Its front is too large for a socket's buffers, and its log never ends."""

    def __init__(self, name="home"):
        self.name, self.upto = name, 1
        self.filler = random.Random(0).randbytes(100_000).hex().encode()

    async def edition(self, team, campaign, stage, upto, after):
        head = b'{"by":"%b","upto":%d,"filler":"' % (self.name.encode(), self.upto)
        return Edition(campaign, stage, self.upto, [head, *[self.filler] * 50, b'"}'])

    async def results(self, team, campaign, stage, after):
        yield b"first\n"
        while campaign == "endless":
            yield self.filler

    async def campaign(self, team, campaign):
        return None


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "store.sqlite")
    yield store
    await store.close()


def session_of(url):
    return aiohttp.ClientSession(url, headers={"Authorization": "Bearer a"}, auto_decompress=False)


async def test_a_relay_passes_on_codings_and_empty_answers(store):
    async with (
        serving(store, Growing()) as home_url,
        serving(store, Growing("near"), home_url) as url,
        session_of(url) as session,
    ):
        for coding, decode in DECODERS.items():
            headers = {"Accept-Encoding": coding}
            answer = await session.get("/v1/campaigns/c/front", headers=headers)
            assert json.loads(decode(await answer.read()))["by"] == "home"
            for _ in range(3):
                held = headers | {"If-None-Match": answer.headers["ETag"]}
                again = await session.get("/v1/campaigns/c/front", headers=held)
                assert (again.status, await again.read()) == (304, b"")
                assert again.headers["ETag"] == answer.headers["ETag"]


class Mirroring(Growing):
    def __init__(self):
        super().__init__("mirror")
        self.readers = 0

    def is_following(self, campaign):
        return self.readers >= 2

    async def note_a_reader(self, campaign):
        self.readers += 1


async def test_a_mirror_asks_the_home_until_it_follows_and_is_passed_over_if_it_fails(store):
    async def answered_by(**headers):
        answer = await session.get("/v1/campaigns/c/front", headers=headers)
        body = await answer.read()
        return json.loads(gzip.decompress(body))["by"] if answer.ok else answer.status

    mirror = Mirroring()
    async with serving(store, Growing()) as home_url, contextlib.AsyncExitStack() as stack:
        mirror_url = await stack.enter_async_context(serving(store, mirror, home_url))
        async with (
            serving(store, Mirroring(), home_url, mirror_url) as url,
            aiohttp.ClientSession(
                url,
                headers={"Authorization": "Bearer a", "Accept-Encoding": "gzip"},
                auto_decompress=False,
            ) as session,
        ):
            assert await answered_by(Authorization="Bearer b") == 401
            assert [await answered_by(), await answered_by()] == ["home", "home"]
            mirror.upto += 1
            assert await answered_by() == "mirror"
            await stack.aclose()
            assert await answered_by() == "home"


@pytest.mark.parametrize("most_bytes", [2**30, 100])
async def test_a_relays_copy_is_fetched_once_and_is_never_stale(store, monkeypatch, most_bytes):
    home, sent, send = Growing(), [], fronts.send_shared
    monkeypatch.setattr(fronts, "send_shared", lambda *given: sent.append(1) or send(*given))
    monkeypatch.setattr(relay, "_COPY_BYTES", most_bytes)

    async def read(grows=False):
        home.upto += grows
        known = home.upto
        answer = await session.get("/v1/campaigns/c/front", headers=headers)
        body = await answer.read()
        assert not answer.ok or json.loads(zstandard.decompress(body))["upto"] >= known
        return answer.status

    async with (
        serving(store, home) as home_url,
        serving(store, Growing("near"), home_url) as url,
        session_of(url) as session,
    ):
        token = await (await session.post("/v1/tokens", json={"team": "t"})).json()
        headers = {"Authorization": f"Bearer {token['secret']}", "Accept-Encoding": "zstd"}
        assert set(await asyncio.gather(*(read() for _ in range(8)))) == {200}
        assert (len(sent) == 1) == (most_bytes > 100)
        assert set(await asyncio.gather(*(read(grows=True) for _ in range(8)))) == {200}
        await session.delete(f"/v1/tokens/{token['id']}")
        assert await read() == 401


async def test_readers_share_encodings_and_none_gets_an_old_one(store, monkeypatch):
    campaigns, encoded, encode = Growing(), [], Encoder.encode
    monkeypatch.setattr(Encoder, "encode", lambda *given: encoded.append(1) or encode(*given))

    async def read(grows):
        campaigns.upto += grows
        known, zstd = campaigns.upto, {"Accept-Encoding": "zstd"}
        answer = await session.get("/v1/campaigns/c/front", headers=zstd)
        upto = json.loads(zstandard.decompress(await answer.read()))["upto"]
        assert upto >= known
        assert answer.headers["ETag"] == f'W/"fine-{upto}"'

    async def follow():
        for _ in range(3):
            await read(grows=True)

    async with serving(store, campaigns) as url, session_of(url) as session:
        await asyncio.gather(*(read(grows=False) for _ in range(8)))
        assert len(encoded) == 1
        await asyncio.gather(*(follow() for _ in range(4)))


@pytest.mark.parametrize("coding", ["identity", "zstd"])
async def test_a_front_is_made_while_the_token_is_checked_and_sent_only_if_it_passes(
    store, monkeypatch, coding
):
    read, prepared, wait = store.read, asyncio.Event(), app.wait_for_the_check

    async def note(*arguments):
        prepared.set()
        await wait(*arguments)

    async def read_once_prepared(*spans):
        await prepared.wait()
        return await read(*spans)

    monkeypatch.setattr(app, "wait_for_the_check", note)
    async with serving(store, Growing()) as url, session_of(url) as session:
        token = await (await session.post("/v1/tokens", json={"team": "t"})).json()
        headers = {"Authorization": f"Bearer {token['secret']}", "Accept-Encoding": coding}

        async def status():
            answer = await session.get("/v1/campaigns/c/front", headers=headers)
            await answer.read()
            return answer.status

        assert await status() == 200
        monkeypatch.setattr(store, "read", read_once_prepared)
        prepared.clear()
        assert await status() == 200
        await session.delete(f"/v1/tokens/{token['id']}")
        prepared.clear()
        assert await status() == 401


@contextlib.asynccontextmanager
async def stalling(url, request):
    """Sends the start of a request, and reads nothing."""
    with socket.create_connection(("127.0.0.1", URL(url).port)) as connection:
        connection.sendall(f"{request}\r\nHost: x\r\nAuthorization: Bearer a\r\n\r\n".encode())
        await asyncio.sleep(0.2)
        yield


@pytest.mark.parametrize(
    ("request_start", "method", "path", "body", "served"),
    [
        ("GET /v1/campaigns/endless/results HTTP/1.1", "GET", "c/results", None, 200),
        ("GET /v1/campaigns/c/front HTTP/1.1", "GET", "other/front", None, 200),
        (
            "POST /v1/campaigns/c/evaluations HTTP/1.1\r\nContent-Length: 50000000",
            *("POST", "c/evaluations", b" " * 100_000, 422),
        ),
    ],
    ids=["results", "front", "upload"],
)
async def test_what_cannot_be_held_is_refused_until_the_stalled_are_cut_off(
    store, monkeypatch, request_start, method, path, body, served
):
    monkeypatch.setattr(app, "_ANSWERS_BYTES", 12 * 2**20)
    monkeypatch.setattr(allowance, "STALLED_S", 600)
    async with (
        serving(store, Growing()) as url,
        session_of(url) as session,
        stalling(url, request_start),
    ):

        async def ask(token="a"):
            headers = {"Accept-Encoding": "identity", "Authorization": f"Bearer {token}"}
            answer = await session.request(
                method, f"/v1/campaigns/{path}", data=body, headers=headers
            )
            await answer.read()
            return answer.status, answer.headers.get("Retry-After")

        assert await ask() == (503, "1")
        assert (await session.get("/healthz")).status == 200
        if body:
            other = await (await session.post("/v1/tokens", json={"team": "other"})).json()
            assert await ask(other["secret"]) == (served, None)
        monkeypatch.setattr(allowance, "STALLED_S", 0.1)
        monkeypatch.setattr(allowance, "WAIT_S", 60)
        assert await ask() == (served, None)
