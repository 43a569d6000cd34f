"""Calls by gRPC: against etcd's own JSON gateway, and to peers that misbehave."""

import asyncio
import contextlib
import socket

import msgspec
import pytest
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import RequestReceived

from fabricsearch.store import grpc_connection
from fabricsearch.store.base import Guard, Span, Transaction, Unavailable, prefix
from fabricsearch.store.etcd_gateway import Gateway, Reply
from fabricsearch.store.etcd_grpc import Members
from fabricsearch.store.etcd_member import NotSent
from fabricsearch.store.etcd_messages import CLASSES
from tests.store.etcd_cluster import EtcdCluster


class Pair(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class Range(Reply):
    kvs: list[Pair]


async def test_the_gateway_reads_what_was_written_over_connections_that_wear_out(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(grpc_connection, "_MOST_CALLS", 3)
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


REPLY = CLASSES["TxnResponse"](header={"cluster_id": 7}, succeeded=True).SerializeToString()
FRAMED = len(REPLY).to_bytes(5) + REPLY


async def call_peer(act):
    """`act` gets the peer's side of the connection, once a call has begun on stream 1."""

    async def serve(reader, writer):
        peer = H2Connection(H2Configuration(client_side=False))
        peer.initiate_connection()
        with contextlib.closing(writer):
            while not any(
                isinstance(event, RequestReceived)
                for event in peer.receive_data(await reader.read(2**16))
            ):
                pass
            writer.write(act(peer) or peer.data_to_send())

    async with (
        await asyncio.start_server(serve, "127.0.0.1") as server,
        contextlib.AsyncExitStack() as stack,
    ):
        members = Members(7, None)
        stack.push_async_callback(members.close)
        port = server.sockets[0].getsockname()[1]
        return await members.call(f"http://127.0.0.1:{port}", "Txn", {}, 30)


def answering(data, trailers):
    def act(peer):
        peer.send_headers(1, [(":status", "200")])
        peer.send_data(1, data)
        if trailers:
            peer.send_headers(1, trailers.items(), end_stream=True)

    return act


async def test_a_whole_answer_is_taken():
    assert (await call_peer(answering(FRAMED, {"grpc-status": "0"}))).succeeded


@pytest.mark.parametrize(
    "act",
    [
        answering(FRAMED, None),
        answering(FRAMED[:-2], {"grpc-status": "0"}),
        answering(b"", {"grpc-status": "0"}),
        answering(FRAMED, {"grpc-status": "14"}),
        answering((1).to_bytes(5) + b"\xff", {"grpc-status": "0"}),
        lambda peer: peer.reset_stream(1),
        lambda peer: peer.close_connection(),
        lambda peer: b"HTTP/1.1 400 Bad Request\r\n\r\n",
    ],
    ids=["no status", "short", "empty", "failed", "garbled", "reset", "leaving", "not gRPC"],
)
async def test_any_other_leaves_the_outcome_unknown(act):
    with pytest.raises(Unavailable) as caught:
        await call_peer(act)
    assert not isinstance(caught.value, NotSent)


async def test_a_call_is_known_to_be_untried_if_it_was_refused_or_never_connected():
    with pytest.raises(NotSent):
        await call_peer(answering(b"", {"grpc-status": "14", "grpc-message": "no%20leader"}))
    with socket.socket() as deaf, pytest.raises(NotSent):
        deaf.bind(("127.0.0.1", 0))
        await Members(7, None).call(f"http://127.0.0.1:{deaf.getsockname()[1]}", "Txn", {}, 30)
