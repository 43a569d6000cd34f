"""Calls by gRPC: against etcd's own JSON gateway, and to peers that misbehave."""

import asyncio
import contextlib
import os
import socket

import msgspec
import psutil
import pytest
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.errors import ErrorCodes
from h2.events import RequestReceived

from fabricsearch.store import etcd
from fabricsearch.store.base import Guard, Span, Transaction, Unavailable, prefix
from fabricsearch.store.etcd_gateway import Gateway, Reply
from fabricsearch.store.etcd_grpc import Members, target_of
from fabricsearch.store.etcd_member import UNREACHED_MS, NotSent, Outlived
from fabricsearch.store.etcd_messages import CLASSES
from tests.store.etcd_cluster import EtcdCluster


class Pair(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class Range(Reply):
    kvs: list[Pair]


async def test_the_gateway_reads_what_was_written(tmp_path):
    with contextlib.closing(EtcdCluster(tmp_path / "cluster")) as cluster:
        config = cluster.config
        gateway = Gateway(config.cluster_id, config.tls)
        async with cluster.store() as store, gateway.session:
            for size in (0, 1, 16_380, 65_535, 500_000):
                put = (b"k/%07d" % size, bytes(range(256)) * (size // 256) + bytes(size % 256))
                assert await store.commit(Transaction([Guard(put[0], None)], [put]))
                assert await store.commit(Transaction([Guard(put[0], None)], [put])) is None
                assert await store.commit(Transaction([Guard(*put)], [put]))
            await store.commit(Transaction(deletes=[Span(b"k/0000001")]))
            ours = await store.read(prefix(b"k/"), Span(b"k/0000000"))
            url, request = f"{config.endpoints[0]}/v3/kv/range", {"key": b"k/", "range_end": b"k0"}
            theirs = await gateway.call(url, request, Range, 30)
    assert ours.spans[0] == [(each.key, each.value, each.mod_revision) for each in theirs.kvs]
    assert (len(ours.spans[0]), len(ours.spans[1])) == (4, 1)
    assert ours.revision == theirs.header.revision


async def test_a_paged_read_that_compaction_overtakes_fails_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd, "FIRST_PAGE_ENTRIES", 1)
    write = Transaction(puts=[(b"k/1", b""), (b"k/2", b"")])
    with contextlib.closing(EtcdCluster(tmp_path / "cluster")) as cluster:
        config = cluster.config
        gateway = Gateway(config.cluster_id, config.tls)
        async with cluster.store() as store, gateway.session:
            read_on = store._read_on

            async def after_compaction(*arguments):
                request = {"revision": await store.commit(write)}
                await gateway.call(f"{config.endpoints[0]}/v3/kv/compaction", request, Reply, 30)
                return await read_on(*arguments)

            await store.commit(write)
            monkeypatch.setattr(store, "_read_on", after_compaction)
            with pytest.raises(Outlived):
                await store.read(prefix(b"k/"))


REPLY = CLASSES["TxnResponse"](header={"cluster_id": 7}, succeeded=True).SerializeToString()
FRAMED = len(REPLY).to_bytes(5) + REPLY


def answering(data, trailers):
    def act(peer, stream):
        peer.send_headers(stream, [(":status", "200"), ("content-type", "application/grpc")])
        peer.send_data(stream, data)
        if trailers:
            peer.send_headers(stream, trailers.items(), end_stream=True)

    return act


WHOLE = answering(FRAMED, {"grpc-status": "0"})


class Peer:
    """It gives its status. At a transaction it does `act` and hangs up, or with none it waits."""

    def __init__(self, act):
        self.act, self.members = act, Members(7, None)
        self.asked = asyncio.Queue()
        """The connection of each transaction."""
        self.socket = socket.socket()
        self.socket.bind(("127.0.0.1", 0))
        self.port = self.socket.getsockname()[1]

    async def call(self):
        return await self.members.call(f"http://127.0.0.1:{self.port}", "Txn", {}, 30)

    @contextlib.asynccontextmanager
    async def listening(self):
        async with await asyncio.start_server(self._serve, sock=self.socket):
            try:
                yield self
            finally:
                await self.members.close()

    async def _serve(self, reader, writer):
        peer = H2Connection(H2Configuration(client_side=False))
        peer.initiate_connection()
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(2**16):
                for call in (e for e in peer.receive_data(data) if isinstance(e, RequestReceived)):
                    if dict(call.headers)[b":path"].endswith(b"Status"):
                        WHOLE(peer, call.stream_id)
                        continue
                    self.asked.put_nowait(writer)
                    if self.act:
                        writer.write(self.act(peer, call.stream_id) or peer.data_to_send())
                        return
                writer.write(peer.data_to_send())


@pytest.mark.parametrize(
    "act",
    [
        answering(FRAMED, None),
        answering(FRAMED[:-2], {"grpc-status": "0"}),
        answering(b"", {"grpc-status": "0"}),
        answering(FRAMED, {"grpc-status": "14"}),
        answering(b"", {"grpc-status": "1"}),
        answering((1).to_bytes(5) + b"\xff", {"grpc-status": "0"}),
        lambda peer, stream: peer.reset_stream(stream),
        lambda peer, stream: peer.reset_stream(stream, ErrorCodes.REFUSED_STREAM),
        lambda peer, _: peer.close_connection(),
        lambda *_: b"HTTP/1.1 400 Bad Request\r\n\r\n",
    ],
    ids=[
        "unended",
        "short",
        "empty",
        "failed",
        "cancelled",
        "garbled",
        "reset",
        "declined",
        "leaving",
        "foreign",
    ],
)
async def test_a_call_with_no_whole_answer_has_an_unknown_outcome_and_is_not_repeated(act):
    async with Peer(act).listening() as peer:
        with pytest.raises(Unavailable) as caught:
            await peer.call()
    assert not isinstance(caught.value, NotSent)
    assert peer.asked.qsize() == 1


async def test_a_call_is_known_to_be_untried_if_the_member_says_so():
    refusing = answering(b"", {"grpc-status": "14", "grpc-message": "no%20leader"})
    async with Peer(refusing).listening() as peer:
        with pytest.raises(NotSent):
            await peer.call()


async def test_a_member_that_was_down_is_reached_by_the_very_next_call():
    peer = Peer(WHOLE)
    for outcome in await asyncio.gather(*(peer.call() for _ in range(3)), return_exceptions=True):
        assert isinstance(outcome, NotSent)
    async with peer.listening():
        assert (await peer.call()).succeeded


@pytest.mark.parametrize("turns", range(8))
async def test_a_caller_that_is_cancelled_as_the_connection_breaks_stays_cancelled(turns):
    async with Peer(None).listening() as peer:
        calling = asyncio.create_task(peer.call())
        (await peer.asked.get()).transport.abort()
        for _ in range(turns):
            await asyncio.sleep(0)
        with pytest.raises(asyncio.CancelledError if calling.cancel() else Unavailable):
            await calling


async def test_closing_cancels_no_caller():
    async with Peer(None).listening() as peer:
        calling = asyncio.create_task(peer.call())
        await peer.asked.get()
    with pytest.raises(Unavailable):
        await calling


async def test_the_kernel_is_told_to_give_up_a_member_that_is_cut_off():
    async with Peer(None).listening() as peer:
        calling = asyncio.create_task(peer.call())
        await peer.asked.get()
        [ours] = (c for c in psutil.Process().net_connections() if peer.port in c.raddr)
        with socket.socket(fileno=os.dup(ours.fd)) as copy:
            assert copy.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == UNREACHED_MS
        calling.cancel()


def test_an_ipv6_address_is_spelt_as_grpc_reads_it_in_a_certificate():
    assert target_of("https://[2001:0db8:0:0::1]:7401") == "dns:///[2001:db8::1]:7401"
    assert target_of("https://unix:7401") == "dns:///unix:7401"
