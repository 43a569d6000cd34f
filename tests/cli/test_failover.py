"""The client against servers that misbehave on purpose."""

import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import httpx
import msgspec
import pytest

from fabricsearch.cli.client import transport
from fabricsearch.client import Client, InputError, ServiceError, Unreachable
from fabricsearch.decision.records import Status
from fabricsearch.fabric.design import CableList
from fabricsearch.service.server.reader.prefix import with_cursor
from fabricsearch.simulate.result import Result

STATUS = msgspec.json.encode(
    Status(id="c1", name="n", team="t", state="done", budget=1, saved={"screen": 1, "fine": 0})
)
RESULTS = [
    Result(key=f"{n:032x}", stage="screen", simulator="s", position=10 + n // 3, design=CableList())
    for n in range(12)
]


@pytest.fixture
def serve():
    """Starts a server that answers with `respond(handler)`, and gives its URL."""
    servers = []

    def start(respond):
        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle_any(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.close_connection = True
                respond(self)

            do_GET = do_POST = do_DELETE = do_CONNECT = handle_any

            def log_message(self, *arguments):
                pass

        servers.append(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=[0.01], daemon=True).start()
        return f"http://127.0.0.1:{servers[-1].server_port}"

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def dead_url():
    with socket.socket() as bound:  # Ours, and never listening.
        bound.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{bound.getsockname()[1]}"


def answer(status, body):
    def respond(handler):
        handler.send_response(status)
        handler.send_header("Content-Length", str(len(body)))
        handler.send_header("Connection", "close")
        handler.end_headers()
        handler.wfile.write(body)

    return respond


def error(status, text):
    return answer(status, json.dumps({"error": text}).encode())


def stream(cut_at=None):
    def respond(handler):
        [after] = parse_qs(urlsplit(handler.path).query)["after"]
        after = 0 if after == "0" else int(after.removeprefix("cursor-"))
        lines = (
            with_cursor(msgspec.json.encode(r), f"cursor-{r.position}") + b"\n"
            for r in RESULTS
            if r.position > after
        )
        body = b"".join(lines)[:cut_at]
        handler.send_response(200)
        handler.send_header("Transfer-Encoding", "chunked")
        handler.send_header("Connection", "close")
        handler.end_headers()
        handler.wfile.write(b"%x\r\n%b\r\n" % (len(body), body) if body else b"")
        handler.wfile.write(b"0\r\n\r\n" if cut_at is None else b"")

    return respond


def test_it_passes_over_dead_refusing_and_silent_servers(serve, dead_url):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        servers = [
            dead_url,
            serve(error(503, "no majority")),
            f"http://127.0.0.1:{silent.getsockname()[1]}",
            serve(answer(200, STATUS)),
        ]
        with Client(servers, "token") as client:
            assert client.campaign("c1").status().id == "c1"


def test_when_none_answers_it_gives_each_server_s_reason(serve, dead_url):
    with (
        Client([dead_url, serve(error(503, "no majority"))], "token", patience_s=0.01) as client,
        pytest.raises(Unreachable, match=f"(?s){dead_url}: .*refused.*no majority"),
    ):
        client.campaigns()


def test_a_submission_whose_answer_was_lost_is_repeated_under_the_same_key(serve):
    keys = []

    def hang_up(handler):
        keys.append(handler.headers["Idempotency-Key"])

    def accept(handler):
        hang_up(handler)
        answer(200, STATUS)(handler)

    with Client([serve(hang_up), serve(accept)], "token") as client:
        client.submit({"name": "x"})
        client.submit({"name": "x"})
    assert keys[0] == keys[1] != keys[2]


def test_a_stream_cut_anywhere_resumes_without_a_gap_or_a_repeat(serve):
    line = len(msgspec.json.encode(RESULTS[0])) + 1
    whole = serve(stream())
    for cut_at in [0, 1, line, 3 * line, 3 * line + 5, 4 * line, 5 * line - 1, 12 * line]:
        with Client([serve(stream(cut_at)), whole], "token") as client:
            assert list(client.campaign("c1").results()) == RESULTS, cut_at


def test_a_stream_that_keeps_breaking_is_an_error_and_not_a_short_answer(serve):
    with (
        Client(serve(stream(cut_at=10)), "token", patience_s=0.01) as client,
        pytest.raises(Unreachable),
    ):
        list(client.campaign("c1").results())


def test_a_mistake_is_not_tried_again(serve):
    with (
        Client([serve(error(422, "one\ntwo")), serve(answer(200, STATUS))], "token") as client,
        pytest.raises(InputError) as refusal,
    ):
        client.submit({})
    assert refusal.value.problems == ("one", "two")


@pytest.mark.parametrize(("servers", "token"), [("host:7400", "t"), (",", "t"), ("http://h", "é")])
def test_settings_that_cannot_work_are_refused_before_any_request(servers, token):
    with pytest.raises(InputError):
        Client(servers, token)


def test_a_full_store_is_reported_at_once_unless_another_server_has_room(serve, dead_url):
    full = serve(error(507, "the store is full"))
    with Client([full, dead_url, serve(answer(200, STATUS))], "token") as client:
        assert client.campaign("c1").extend(5).id == "c1"
    with (
        Client([full, dead_url], "token", patience_s=3600) as client,
        pytest.raises(ServiceError, match="the store is full") as refusal,
    ):
        client.campaign("c1").extend(5)
    assert refusal.value.status == 507


@pytest.mark.parametrize("ending", ["/#/", "/#/campaigns/c2", "?from=mail"])
def test_an_address_may_be_copied_from_a_browser(serve, ending):
    def respond(handler):
        answer(200, STATUS if handler.path == "/v1/campaigns/c1" else b"<html>")(handler)

    with Client(serve(respond) + ending, "token") as client:
        assert client.campaign("c1").status().id == "c1"


@pytest.mark.parametrize("call", ["status", "delete"])
def test_a_web_page_is_no_answer(serve, call):
    def sign_in_page(handler):
        handler.send_response(200)
        handler.send_header("Content-Type", "text/html; charset=utf-8")
        handler.send_header("Connection", "close")
        handler.end_headers()
        handler.wfile.write(b"<html>")

    client = Client(serve(sign_in_page), "token", patience_s=0.01)
    with client, pytest.raises(Unreachable, match="a web page"):
        getattr(client.campaign("c1"), call)()


class Scripted:
    """A transport whose servers and clock are make-believe. `state(host, now_s)` gives a status."""

    def __init__(self, monkeypatch, hosts, state):
        self.now_s, self.state = 0, state
        clock = SimpleNamespace(monotonic=lambda: self.now_s, sleep=self.sleep)
        monkeypatch.setattr(transport, "time", clock)
        http = httpx.Client(transport=httpx.MockTransport(self.respond))
        monkeypatch.setattr(transport.Transport, "_connect", lambda _: http)
        self.transport = transport.Transport([f"http://{each}" for each in hosts], "t", None, 20)

    def sleep(self, time_s):
        self.now_s += time_s

    def respond(self, request):
        if status := self.state(request.url.host, self.now_s):
            return httpx.Response(status, content=request.url.host)
        self.sleep(request.extensions["timeout"]["read"] + 1e-9)
        raise httpx.ReadTimeout("silent")

    def send(self):
        return self.transport.send(transport.Request("GET", "/"))


def test_quick_failures_do_not_lengthen_the_wait_for_a_silent_server(monkeypatch):
    def state(host, now_s):
        return 503 if now_s < 4 else {"a": None, "b": 200}[host]

    client = Scripted(monkeypatch, "ab", state)
    assert (client.send(), client.now_s) == (b"b", pytest.approx(4 + 5))


@pytest.mark.parametrize("timeout_s", [5, 30])
def test_a_read_leaves_a_server_after_three_missed_signs_of_life(monkeypatch, timeout_s):
    client = Scripted(monkeypatch, "ab", lambda host, _: {"a": None, "b": 200}[host])
    answer = client.transport.send(transport.Request("GET", "/", timeout_s=timeout_s))
    assert (answer, client.now_s) == (b"b", pytest.approx(3))


def test_it_gives_up_when_its_patience_ends(monkeypatch):
    client = Scripted(monkeypatch, "a", lambda *_: None)
    with pytest.raises(Unreachable):
        client.send()
    assert client.now_s == pytest.approx(5 + 20)


@pytest.mark.parametrize("callers", range(2, 8))
def test_callers_who_fail_together_leave_the_silent_server_for_good(monkeypatch, callers):
    asked = []

    def state(host, _):
        asked.append(host)
        if host == "a" and len(asked) < callers:  # The next begins while this one waits.
            assert client.send() == b"b"
        return None if host == "a" else 200

    client = Scripted(monkeypatch, "abc", state)
    assert client.send() == client.send() == b"b"
    assert asked == ["a"] * callers + ["b"] * (callers + 1)


def test_an_answer_that_cannot_be_decoded_is_asked_of_another_server(serve):
    def garbled(handler):
        handler.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Encoding: zstd\r\n\r\nnot zstd")

    with Client([serve(garbled), serve(answer(200, STATUS))], "token") as client:
        assert client.campaign("c1").status().id == "c1"


def test_failed_handshakes_in_a_proxys_tunnels_do_not_use_up_the_pool(serve, dead_url, monkeypatch):
    tunnels = []

    def hang_up_in_the_tunnel(handler):
        tunnels.append(handler.path)
        handler.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")

    proxy = serve(hang_up_in_the_tunnel)
    monkeypatch.setattr(transport, "proxy_for", lambda _: proxy)
    link = transport.Transport([dead_url.replace("http", "https")], "token", None, 1)
    for _ in range(102):
        with pytest.raises(transport.Broken):
            list(link.attempt(transport.Request("GET", "/"), link.retries()))
    assert len(tunnels) == 102


@pytest.mark.parametrize("rest", [b"\r\n%b\n", b"Content-Encoding: zstd\r\n\r\n%.0b"])
def test_a_stream_whose_end_cannot_be_told_from_a_cut_is_not_taken_for_whole(serve, rest):
    def close_to_end(handler):
        line = with_cursor(msgspec.json.encode(RESULTS[0]), "cursor-10")
        handler.wfile.write(b"HTTP/1.1 200 OK\r\n" + rest % line)

    with Client([serve(close_to_end), serve(stream())], "token") as client:
        assert list(client.campaign("c1").results()) == RESULTS


def test_a_question_that_one_server_cannot_score_goes_to_the_others(serve, dead_url):
    unable = serve(answer(200, b'{"settled": false, "left": 3, "problem": "no worker"}\n'))
    with Client([unable, dead_url, serve(answer(200, b'{"settled": true}\n'))], "token") as client:
        assert client.campaign("c1").settle().settled
    with Client([unable, dead_url], "token", patience_s=3600) as client:
        assert client.campaign("c1").settle().problem == "no worker"


@pytest.mark.parametrize("option", ["--json", "--from=c0"])
def test_a_submission_that_was_acknowledged_is_printed(
    serve, command, tmp_path, monkeypatch, option
):
    def respond(handler):
        (answer(200, STATUS) if handler.command == "POST" else error(500, "gone"))(handler)

    monkeypatch.setenv("FABRICSEARCH_SERVERS", serve(respond))
    monkeypatch.setenv("FABRICSEARCH_TOKEN", "token")
    (file := tmp_path / "c.yaml").write_text("name: x")
    outcome = command("submit", file, option)
    assert outcome.status == 0 and "c1" in outcome.out


def test_a_question_outlasts_one_failure_of_the_server_that_can_score(serve):
    unable = serve(answer(200, b'{"settled": false, "left": 3, "problem": "no worker"}\n'))
    turns = iter([error(503, "busy"), answer(200, b'{"settled": false, "scored": 2}\n')])
    able = serve(lambda handler: next(turns, answer(200, b'{"settled": true}\n'))(handler))
    with Client([unable, able], "token") as client:
        assert client.campaign("c1").settle().settled
