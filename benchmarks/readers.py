"""What a server holds for those who read slowly or send much.

    python -m benchmarks.readers

It starts a node with two servers, and gives their peak sizes beside 150 readers who never read, and
beside 24 uploads of 50 MB.
"""

import asyncio
import contextlib
import resource
import socket
import ssl
import time
from collections import Counter
from types import SimpleNamespace

import psutil
import uvloop
from yarl import URL

from benchmarks.followers import session_of
from benchmarks.service import rig
from benchmarks.service.stock import stock
from fabricsearch.service.node.deploy import local
from fabricsearch.service.node.host.bundle import ClusterPlan

STALLED, UPLOADS, UPLOAD_BYTES, UPLOAD_TRIES = 150, 24, 50_000_000, 4


async def _token(api):
    """One that is looked up in the store, as a team's is."""
    return (await api.json("POST", "/v1/tokens", {"team": "readers", "role": "admin"}))["secret"]


async def _peaks_mb(servers, work):
    peaks, working = Counter(), asyncio.create_task(work)
    while not (await asyncio.wait([working], timeout=0.02))[0]:
        peaks |= {server.pid: server.memory_info().rss // 10**6 for server in servers}
    return working.result() | {"servers_mb": sorted(peaks.values())}


async def _beside_stalled(cluster, session, url, path, coding):
    request = (
        f"GET {path} HTTP/1.1\r\nHost: x\r\nAccept-Encoding: {coding}\r\n"
        f"Authorization: {session.headers['Authorization']}\r\n\r\n"
    )
    with contextlib.ExitStack() as stack:
        for _ in range(STALLED):
            connection = stack.enter_context(socket.socket())
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.connect((URL(url).host, URL(url).port))
            tls = ssl.create_default_context(cafile=cluster.ca)
            secure = await asyncio.to_thread(
                tls.wrap_socket, connection, server_hostname=URL(url).host
            )
            stack.enter_context(secure).sendall(request.encode())
        await asyncio.sleep(6)
        began = time.monotonic()
        async with session.get(url + path) as answer:
            return {"next_reader": answer.status, "after_s": round(time.monotonic() - began, 2)}


async def _beside_uploads(session, url, path):
    """They are cable lists, which a worker fetches and refuses. Each is sent again after a 503."""
    rows = b"gpu0,leaf0,400\\n" * (UPLOAD_BYTES // 16)
    body = b'{"design": {"kind": "cables", "csv": "a,b,gbps\\n%bgpu1,leaf00,400"}}' % rows
    answers = Counter()

    async def chunks(number):
        own = memoryview(body)[: -len(b'00,400"}}')]
        for start in range(0, len(own), 2**18):
            yield own[start : start + 2**18]
        yield b'%02d,400"}}' % number

    async def upload(number):
        length = {"Content-Length": str(len(body))}
        for _ in range(UPLOAD_TRIES):
            began = time.monotonic()
            async with session.post(url + path, data=chunks(number), headers=length) as answer:
                answers[f"{answer.status} within {int(time.monotonic() - began) + 1} s"] += 1
            if answer.status != 503:
                return
            await asyncio.sleep(1)

    await asyncio.gather(*map(upload, range(UPLOADS)))
    return dict(answers)


async def _memory(cluster, campaign):
    children = psutil.Process().children(recursive=True)
    servers = [each for each in children if rig.NODE_ROLES["servers"] in each.cmdline()]
    path = f"/v1/campaigns/{campaign}"
    async with cluster.api() as api, session_of(cluster.ca, await _token(api)) as session:
        for url in cluster.servers:  # One is the campaign's home, and the other relays.
            for tail in ("/front?stage=screen", "/results"):
                for coding in ("identity", "gzip"):
                    work = _beside_stalled(cluster, session, url, path + tail, coding)
                    print(url, tail, coding, await _peaks_mb(servers, work), flush=True)
            work = _beside_uploads(session, url, f"{path}/evaluations")
            print(url, "uploads", await _peaks_mb(servers, work), flush=True)


def main():
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with rig.local_cluster(nodes=1, tls=True, servers=2) as cluster:
        [campaign] = stock(cluster, SimpleNamespace(evaluations=100_000, campaigns=1, processes=1))
        local.up(cluster.folder, ClusterPlan.load(cluster.folder), 1, 900)
        uvloop.run(_memory(cluster, campaign))


if __name__ == "__main__":
    main()
