"""A request takes effect once, however late its copies come, and nothing in it is ignored."""

import gzip
import json
import random
import zlib
from types import SimpleNamespace

import pytest
from aiohttp import web

from fabricsearch.client import Client, InputError, ServiceError, Unreachable
from fabricsearch.service.server.api.codings import Decoder
from tests.cli.support import small
from tests.cli.test_failover import STATUS, answer, error
from tests.cli.test_failover import dead_url as dead_url
from tests.cli.test_failover import serve as serve
from tests.service.api.test_api import filled, operations
from tests.service.api.test_api import folder as folder
from tests.service.api.test_api import http as http
from tests.service.api.test_api import schema as schema
from tests.service.api.test_api import service as service
from tests.waiting import until

ENDLESS = 900_000


@pytest.fixture
def campaign(service):
    yield (campaign := service.client.submit(small(ENDLESS)))
    campaign.delete()


@pytest.mark.parametrize("seed", range(4))
def test_copies_of_earlier_commands_change_nothing(http, campaign, seed):
    """Those that changed nothing at the time, or were refused, are among them."""
    dice, sent = random.Random(seed), []

    def send(key, path, body):
        url, once = f"/v1/campaigns/{campaign.id}/{path}", {"Idempotency-Key": str(key)}
        return http("POST", url, headers=once, json=body).status_code

    def state():
        status = campaign.status()
        return status.active, status.budget

    for key in range(10):
        budget = {"budget": ENDLESS + dice.randint(-1, 1)}
        request = key, *dice.choice([("cancel", {}), ("extend", budget)])
        sent.append((request, send(*request)))
        before = state()
        assert before[0] == (request[1] == "extend")
        for request, status in sent:
            assert (send(*request), state()) == (status, before)
    assert send(0, "extend", {"budget": ENDLESS + 9}) == 409


def test_a_copy_of_an_earlier_score_does_not_make_its_name_the_newest(http, campaign):
    until(lambda: campaign.status().spent)  # The worker may still be compiling its kernels.
    for name in ("first", "second", "first"):
        url, once = f"/v1/campaigns/{campaign.id}/evaluations", {"Idempotency-Key": name}
        assert http("POST", url, headers=once, json={"design": "fat-tree", "name": name}).is_success
    assert [proposal.name for proposal in campaign.proposals()] == ["second", "first"]


def test_a_repeated_creation_gives_the_same_token_until_that_is_revoked(service, http):
    def create(team="once", token=service.admin_token):
        return http("POST", "/v1/tokens", token, {"Idempotency-Key": "1"}, json={"team": team})

    token = create().json()
    assert create().json() == token
    assert http("GET", "/v1/whoami", token["secret"]).json()["team"] == "once"
    assert create("another").status_code == 409
    other_admin = service.client.create_token("other", "admin").secret
    assert create("other", other_admin).json()["secret"] != token["secret"]
    service.client.revoke_token(token["id"])
    assert create().status_code == 409
    assert "once" not in [each.team for each in service.client.tokens()]


def test_the_client_repeats_each_change_under_one_key_of_its_own(serve):
    keys = []

    def lose(handler):
        if handler.command == "GET":
            return answer(200, STATUS)(handler)
        keys.append(handler.headers["Idempotency-Key"])
        return error(409, "enough")(handler) if len(keys) % 2 == 0 else None

    with Client(serve(lose), "token") as client:
        remote = client.campaign("c1")
        changes = lambda: remote.extend(9), lambda: remote.score("hpn"), remote.cancel
        for change in (*changes, remote.cancel, lambda: client.create_token("blue")):
            with pytest.raises(ServiceError):
                change()
    assert keys[::2] == keys[1::2] and len(set(keys) - {None}) == 5


@pytest.mark.parametrize("is_there", [False, True])
def test_a_removal_succeeds_only_for_what_was_there(serve, is_there):
    listed = [{"id": "t1", "role": "team", "team": "t", "note": "", "created_at": 1}]
    attempts = []

    def respond(handler):
        if handler.command == "DELETE":
            attempts.append(handler.path)
            return None if len(attempts) % 2 else error(404, "none")(handler)
        if handler.path == "/v1/tokens":
            return answer(200, json.dumps(listed * is_there).encode())(handler)
        return (answer(200, STATUS) if is_there else error(404, "none"))(handler)

    with Client(serve(respond), "token") as client:
        for remove in (client.campaign("c1").delete, lambda: client.revoke_token("t1")):
            if is_there:
                remove()
            else:
                with pytest.raises(ServiceError, match="none"):
                    remove()
    assert len(attempts) == 4


def test_score_has_the_clients_patience(serve):
    tries = []

    def respond(handler):
        if handler.command == "GET":
            return answer(200, STATUS)(handler)
        tries.append(handler.path)
        return error(503 if len(tries) < 9 else 409, "no worker")(handler)

    with Client(serve(respond), "token", patience_s=0.01) as client, pytest.raises(Unreachable):
        client.campaign("c1").score("hpn")


def test_the_time_that_a_server_worked_before_it_failed_uses_no_patience(serve, monkeypatch):
    clock, tries = SimpleNamespace(now_s=0, sleep=lambda _: None), []
    clock.monotonic = lambda: clock.now_s
    monkeypatch.setattr("fabricsearch.cli.client.transport.time", clock)

    def respond(handler):
        if handler.command == "GET":
            return answer(200, STATUS)(handler)
        clock.now_s += 1 if tries else 30
        tries.append(handler.path)
        return error(503, "no majority")(handler)

    with Client(serve(respond), "token") as client, pytest.raises(Unreachable):
        client.campaign("c1").score("hpn")
    assert clock.now_s == 30 + 21


def test_the_client_refuses_what_it_cannot_send(dead_url, tmp_path):
    with Client(dead_url, "token", patience_s=0.01) as client:
        with pytest.raises(InputError, match=r"limits\.max_cost: nan"):
            client.submit(small(limits={"max_cost": float("nan")}))
        with pytest.raises(InputError, match="No such file"):
            client.submit(tmp_path / "missing.yaml")


def test_no_route_ignores_a_parameter_or_a_field(http, schema, campaign):
    for method, path in operations(schema):
        url = filled(path, id=campaign.id)
        assert "dry_run" in http(method, url, params={"dry_run": "true"}).json()["error"], path
        if method != "GET":
            assert "dry_run" in http(method, url, json={"dry_run": True}).json()["error"], path
    twice = http("GET", f"/v1/campaigns/{campaign.id}/front?stage=fine&stage=screen")
    assert twice.status_code == 422
    assert campaign.status().active


@pytest.mark.parametrize(("coding", "pack"), [("gzip", gzip.compress), ("deflate", zlib.compress)])
def test_a_compressed_body_counts_only_if_it_is_whole(http, coding, pack):
    def send(body, coding=coding):
        headers = {"Content-Encoding": coding}
        return http("POST", "/v1/campaigns", headers=headers, content=body).status_code

    whole = pack(json.dumps(small(1)).encode() + b"\n# The end.\n")
    assert {send(whole[:-cut]) for cut in range(1, 20)} == {400}
    assert [send(whole), send(whole + b"more"), send(whole, "other")] == [200, 400, 415]
    assert send(pack(b" " * 2**24)) == 413


@pytest.mark.parametrize("seed", range(40))
def test_the_decoder_agrees_with_the_standard_library(seed):
    dice = random.Random(seed)
    parts = [dice.randbytes(9) * dice.choice([0, 1, 99, 99_999]) for _ in range(dice.randint(1, 3))]
    packed = b"".join(map(gzip.compress, parts))
    packed = packed[: dice.choice([None, dice.randrange(2, len(packed))])]
    step = dice.choice([1, 7, 9999])

    def decoded():
        decoder, body = Decoder("gzip"), []
        for start in range(0, len(packed), step):
            decoder.give(packed[start : start + step])
            body += iter(decoder.take, b"")
        decoder.check_whole()
        return b"".join(body)

    try:
        expected = gzip.decompress(packed)
    except (EOFError, gzip.BadGzipFile):
        with pytest.raises(web.HTTPBadRequest):
            decoded()
    else:
        assert decoded() == expected


@pytest.mark.parametrize("name", ["", "ours"])
def test_an_evaluation_s_key_with_other_details_is_refused_and_scores_nothing(service, http, name):
    campaign = service.client.submit(small(search={"evaluations": 1, "start_from_known": False}))
    campaign.wait()

    def send(**body):
        url = f"/v1/campaigns/{campaign.id}/evaluations"
        return http("POST", url, headers={"Idempotency-Key": "k"}, json=body)

    first, cursor = send(design="fat-tree", name=name).json(), campaign.status().cursor
    assert send(name=name, design="fat-tree").json() == first
    assert send(design="rail-optimized", name=name).status_code == 409
    assert send(design="fat-tree", name=name, stage="fine").status_code == 409
    assert campaign.status().cursor == cursor
