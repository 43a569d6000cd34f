"""Every token can be revoked, and does nothing from then on."""

import asyncio
import contextlib
import json
import time
from collections import Counter
from types import SimpleNamespace

import aiohttp
import pytest

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.log import layout
from fabricsearch.service.log.token_records import StoredToken, Token
from fabricsearch.service.server import hub
from fabricsearch.service.server.api import token_routes, tokens
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.service.wire.protocol import Hold, Need, ServerFrame, Submit
from fabricsearch.store.base import Span, StoreFull, Transaction, Unavailable
from tests.service.api import test_failures
from tests.service.api.test_failures import as_admin, serving
from tests.service.api.test_failures import session as session
from tests.service.api.test_failures import store as store
from tests.waiting import eventually


def bearer(secret):
    return {"Authorization": f"Bearer {secret}"}


async def create(session, role):
    return await (await session.post("/v1/tokens", json={"team": "t", "role": role})).json()


async def test_the_first_tokens_are_revoked_on_every_server_but_one_admin_stays(store, monkeypatch):
    monkeypatch.setattr(tokens, "TRUSTED_S", 0)
    monkeypatch.setattr(token_routes, "TRUSTED_S", 0)
    async with serving(store, None) as url, as_admin(url) as session:
        first = {
            each["role"]: each["id"] for each in await (await session.get("/v1/tokens")).json()
        }
        assert (await session.delete(f"/v1/tokens/{first['admin']}")).status == 409
        heir = await create(session, "admin")
        for role in ("worker", "admin"):
            assert (await session.delete(f"/v1/tokens/{first[role]}")).status == 204
    async with serving(store, None) as url, as_admin(url) as session:
        for path, secret in ("/v1/whoami", "a"), ("/metrics", "a"), ("/internal/worker", "w"):
            assert (await session.get(path, headers=bearer(secret))).status == 401
        own = bearer(heir["secret"])
        assert len(await (await session.get("/v1/tokens", headers=own)).json()) == 1
        assert (await session.delete(f"/v1/tokens/{heir['id']}", headers=own)).status == 409


async def test_a_token_that_is_revoked_just_before_its_commit_changes_nothing(
    session, store, monkeypatch
):
    leaked, commit = await create(session, "admin"), store.commit

    async def revoke_first(transaction):
        monkeypatch.undo()
        assert await Tokens(store, {}).revoke(leaked["id"])
        return await commit(transaction)

    monkeypatch.setattr(store, "commit", revoke_first)
    wanted = {"team": "t", "role": "admin"}
    response = await session.post("/v1/tokens", json=wanted, headers=bearer(leaked["secret"]))
    assert (response.status, await Tokens(store, {}).all()) == (401, [])


async def make_viewer(session, maker):
    return await session.post("/v1/tokens", json={}, headers=bearer(maker["secret"]))


async def test_a_team_s_token_takes_its_viewers_with_it_even_one_made_meanwhile(
    session, store, monkeypatch
):
    leaked, other, of_admin = [await create(session, role) for role in ("team", "team", "viewer")]
    made, kept = [await (await make_viewer(session, each)).json() for each in (leaked, other)]
    commit = store.commit

    async def make_one_more_first(transaction):
        if Span(layout.token(leaked["id"])) in transaction.deletes:
            assert (await make_viewer(session, leaked)).ok
        return await commit(transaction)

    monkeypatch.setattr(store, "commit", make_one_more_first)
    assert (await session.delete(f"/v1/tokens/{leaked['id']}")).status == 204
    assert (await session.get("/v1/whoami", headers=bearer(made["secret"]))).status == 401
    left = [token.id for token in await Tokens(store, {}).all()]
    assert left == [each["id"] for each in (other, of_admin, kept)]


async def test_viewers_that_name_no_maker_end_with_any_team_token_of_their_time(session, store):
    def of_0_8_0(name, role, team):
        token = Token(id=name, role=role, team=team, note="", created_at=1.0)
        return layout.token(name), StoredToken(1, name, token).sealed()

    async def left_by(token_id):
        assert (await session.delete(f"/v1/tokens/{token_id}")).status == 204
        return {token.id for token in await Tokens(store, {}).all()}

    await store.commit(Transaction(puts=[of_0_8_0("a", "team", "t"), of_0_8_0("b", "viewer", "u")]))
    for number in range(150):
        await store.commit(Transaction(puts=[of_0_8_0(f"v{number}", "viewer", "t")]))
    later, viewer = await create(session, "team"), await create(session, "viewer")
    assert len(await left_by(later["id"])) == 153
    assert await left_by("a") == {"b", viewer["id"]}


async def test_requests_that_come_together_keep_the_limit_on_viewers(store):
    servers, viewer = [Tokens(store, {}) for _ in range(3)], Grant("viewer", "t")
    creating = (server.create(viewer, most=5) for server in servers * 6)
    outcomes = await asyncio.gather(*creating, return_exceptions=True)
    assert Counter(map(type, outcomes)) == {Token: 5, Conflict: 13}
    repeats = await asyncio.gather(*(each.create(viewer, "", "seed", 6) for each in servers))
    assert len(set(repeats)) == 1 and len(await servers[0].all()) == 6


async def test_a_body_that_comes_after_the_revocation_is_refused(store):
    token, admitted = await Tokens(store, {}).create(Grant("team", "t")), asyncio.Event()

    async def campaign(team, name):
        admitted.set()

    async def body():
        yield b" "
        await admitted.wait()
        await Tokens(store, {}).revoke(token.id)
        yield json.dumps({"design": "hpn"}).encode()

    async with serving(store, SimpleNamespace(campaign=campaign)) as url, as_admin(url) as session:
        path, headers = "/v1/campaigns/c/evaluations", bearer(token.secret)
        assert (await session.post(path, data=body(), headers=headers)).status == 401


@pytest.mark.parametrize("is_a_repeat", [False, True])
async def test_a_worker_is_not_trusted_once_revoking_returns_though_its_server_is_cut_off(
    store, monkeypatch, is_a_repeat
):
    trust, is_cut_off = asyncio.Queue(), False

    async def read(*spans):
        if is_cut_off:
            raise Unavailable("no majority")
        return await store.read(*spans)

    async def serve(request, hold_open=test_failures.hold_open):
        trust.put_nowait(request[hub.IS_TRUSTED])
        return await hold_open(request)

    monkeypatch.setattr(test_failures, "hold_open", serve)
    async with contextlib.AsyncExitStack() as stack:
        near = await stack.enter_async_context(serving(store, None))
        far = await stack.enter_async_context(serving(SimpleNamespace(read=read), None))
        session = await stack.enter_async_context(aiohttp.ClientSession(headers=bearer("a")))
        made = await session.post(f"{near}/v1/tokens", json={"team": "w", "role": "worker"})
        token = await made.json()
        link = session.ws_connect(f"{far}/internal/worker", headers=bearer(token["secret"]))
        await stack.enter_async_context(link)
        is_trusted = await trust.get()
        while not is_trusted(time.monotonic()):
            await asyncio.sleep(0.01)
        is_cut_off = True
        if is_a_repeat:
            assert await Tokens(store, {}).revoke(token["id"])
        response = await session.delete(f"{near}/v1/tokens/{token['id']}")
        assert response.status == (404 if is_a_repeat else 204)
        assert not is_trusted(time.monotonic())


@pytest.fixture
def converse(monkeypatch):
    """Gives a way to send messages, and the list of those that the server has taken."""
    channel, taken = SimpleNamespace(is_open=True), []
    monkeypatch.setattr(hub, "Channel", lambda *_, **__: channel)
    server = SimpleNamespace(receive=lambda _, frame: taken.extend(frame.messages))
    context = SimpleNamespace(settings=SimpleNamespace(cluster=""))

    def begin(is_trusted):
        conversation = hub._Conversation(server, context, None, is_trusted)
        return lambda messages: conversation._pass_on(None, ServerFrame("", messages)), taken

    return begin


CLAIM = "c", "screen", "key"
MESSAGES = [Hold(*CLAIM, 1), Submit(*CLAIM, 1, b"{}"), Need("c")]


@pytest.mark.parametrize("is_trusted", [True, False])
async def test_a_worker_that_is_not_trusted_can_neither_save_nor_read(is_trusted, converse):
    send, taken = converse(lambda _: is_trusted)
    send(MESSAGES)
    await asyncio.sleep(0)
    assert taken == (MESSAGES if is_trusted else MESSAGES[:1])


async def test_results_are_taken_though_every_look_at_the_token_ends_too_late(converse):
    """Only those that came in the time which the look covers."""
    covered_until = 0
    send, taken = converse(lambda at_s: at_s < covered_until)
    send(MESSAGES)
    await asyncio.sleep(0.01)
    covered_until = time.monotonic()
    send([*MESSAGES[1:], Submit(*CLAIM, 2, b"{}")])
    await eventually(lambda: taken[1:])
    assert taken == MESSAGES


async def test_a_workers_token_keeps_its_limit_to_teams_as_far_as_the_hub(store, monkeypatch):
    limits = asyncio.Queue()

    async def serve(request, hold_open=test_failures.hold_open):
        limits.put_nowait(request[hub.ONLY_TEAMS])
        return await hold_open(request)

    monkeypatch.setattr(test_failures, "hold_open", serve)
    async with serving(store, None) as url, as_admin(url) as session:
        wanted = {"team": "pool", "role": "worker", "only_teams": [" red", "blue", "red"]}
        token = await (await session.post("/v1/tokens", json=wanted)).json()
        *_, listed = await (await session.get("/v1/tokens")).json()
        assert listed["only_teams"] == token["only_teams"] == ["blue", "red"]
        for secret, teams in (token["secret"], ("blue", "red")), ("w", ()):
            async with session.ws_connect("/internal/worker", headers=bearer(secret)):
                assert await limits.get() == teams
        for mistake in {"role": "team"}, {"only_teams": [" "]}:
            assert (await session.post("/v1/tokens", json=wanted | mistake)).status == 422


async def test_a_first_token_is_revoked_in_a_store_that_takes_only_deletions(store, monkeypatch):
    async def only_delete(transaction, commit=store.commit):
        if transaction.puts:
            raise StoreFull("the store is full")
        return await commit(transaction)

    async def has_its_key():
        return (await another.look_up("w")).guard.value

    monkeypatch.setattr(token_routes, "TRUSTED_S", 0)
    another = Tokens(store, {(digest := tokens.token_hash("w")): Grant("worker", "workers")})
    async with serving(store, None) as url, as_admin(url) as session:
        await eventually(has_its_key)
        guard = (await another.look_up("w")).guard
        with monkeypatch.context() as full:
            full.setattr(store, "commit", only_delete)
            assert (await session.delete(f"/v1/tokens/{digest[:16]}")).status == 204
    await another.enrol_the_first()  # As at a restart, or when a commit lands late.
    assert not await another.look_up("w")
    assert await store.commit(Transaction([guard], [(b"k", b"v")])) is None


async def test_revoking_stops_a_request_from_before_a_first_token_had_its_key(store):
    first = Tokens(store, {(digest := tokens.token_hash("w")): Grant("worker", "workers")})
    guard = (await first.look_up("w")).guard
    await first.enrol_the_first()
    assert await store.commit(saving := Transaction([guard], [(b"k", b"v")]))
    assert await first.revoke(digest[:16])
    assert await store.commit(saving) is None


@pytest.mark.parametrize("is_first", [True, False])
async def test_a_revocation_that_is_cut_short_leaves_no_viewer_of_that_moment(store, is_first):
    team = Grant("team", "red")
    own = Tokens(store, {(digest := tokens.token_hash("t")): team})
    maker = digest[:16] if is_first else (await own.create(team)).id
    viewer = await own.create(Grant("viewer", "red"), ends_with=maker)
    assert await own.grant(viewer.secret) and viewer.id in {each.id for each in await own.all()}
    await own._revoke(maker)  # The sweeps before and after it missed the viewer.
    assert not await own.grant(viewer.secret)
    assert viewer.id not in {each.id for each in await own.all()}
