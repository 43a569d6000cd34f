"""Processes that share a connection read each other's answers, so a forked child needs its own."""

import json
import multiprocessing
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from fabricsearch.client import Client


class NamesTheConnection(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = json.dumps({"role": "team", "team": str(self.client_address)}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def url():
    with ThreadingHTTPServer(("127.0.0.1", 0), NamesTheConnection) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("inherits", [False, True])
def test_a_forked_child_has_a_connection_of_its_own(url, inherits):
    context = multiprocessing.get_context("fork")
    answers, sender = context.Pipe(duplex=False)
    with Client(url, "token") as client:
        parents = client.whoami().team
        child = context.Process(
            target=lambda: sender.send((client if inherits else Client(url, "token")).whoami().team)
        )
        child.start()
        sender.close()
        childs = answers.recv()
        child.join()
    assert childs != parents
