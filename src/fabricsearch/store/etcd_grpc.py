"""Single calls to one etcd member, by gRPC. Its JSON gateway would double what they cost it."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from pathlib import Path
from socket import AF_INET6, inet_ntop, inet_pton
from typing import Literal
from urllib.parse import urlsplit

import grpc
from google.protobuf.message import DecodeError

from fabricsearch.store.base import Overdue, Unavailable
from fabricsearch.store.etcd_member import NEEDS_LEADER, UNREACHED_MS, NotSent, refusal
from fabricsearch.store.etcd_messages import CLASSES, Message
from fabricsearch.store.tls import Tls

Method = Literal["Txn", "Status", "MemberList"]
PATHS = {
    "Txn": "/etcdserverpb.KV/Txn",
    "Status": "/etcdserverpb.Maintenance/Status",
    "MemberList": "/etcdserverpb.Cluster/MemberList",
}
_OPTIONS = {
    "grpc.enable_retries": 0,
    "grpc.enable_http_proxy": 0,
    "grpc.use_local_subchannel_pool": 1,  # A new channel inherits no pause from one that failed.
    "grpc.max_receive_message_length": -1,
    "grpc.keepalive_timeout_ms": UNREACHED_MS,  # This is also the socket's TCP_USER_TIMEOUT,
    "grpc.keepalive_time_ms": 3_600_000,  # provided that there are pings at all.
}
_ENVIRONMENT = {
    "GRPC_DNS_RESOLVER": "native",  # Names mean what they mean to the rest of the node.
    "GRPC_ENABLE_FORK_SUPPORT": "0",  # It would start threads between a fork and its exec.
    "GRPC_VERBOSITY": "NONE",  # Its lines are not JSON, and callers get the same reasons.
}


class Members:
    """A connection to each member of one cluster. Make it inside a running event loop.

    gRPC has threads, so a process that is forked after this cannot make such calls.
    """

    def __init__(self, cluster_id: int, tls: Tls | None, last_term: int = 0) -> None:
        self._cluster_id = cluster_id
        self._last_term, self._term = last_term, 0
        self._credentials = _credentials(tls)
        self._channels: dict[str, grpc.aio.Channel] = {}

    async def call(
        self, endpoint: str, method: Method, request: Mapping[str, object], timeout_s: float
    ) -> Message:
        """Send `request` once, and take the answer only if it comes from this cluster."""
        self._check_term()
        message = CLASSES[f"{method}Request"](**request).SerializeToString()
        try:
            async with asyncio.timeout(timeout_s):
                answer = await self.exchange(endpoint, method, message)
            reply = CLASSES[f"{method}Response"].FromString(answer)
        except TimeoutError as error:
            raise Overdue(f"no answer from {endpoint} in {timeout_s:.1f} s") from error
        except DecodeError as error:
            raise Unavailable(f"{endpoint} did not answer as etcd does: {error}") from error
        if reply.header.cluster_id != self._cluster_id:
            raise Unavailable(f"{endpoint} belongs to another cluster")
        self._term = max(self._term, reply.header.raft_term)
        self._check_term()
        return reply

    async def exchange(self, endpoint: str, method: Method, message: bytes) -> bytes:
        """One encoded message for another."""
        channel = self._channels.get(endpoint) or self._open(endpoint)
        if channel.get_state() != grpc.ChannelConnectivity.READY:
            await self._connect(endpoint, channel)
        return await _send(channel, method, message)

    async def close(self) -> None:
        """Close every connection."""
        while self._channels:
            await self._channels.popitem()[1].close()

    def _check_term(self) -> None:
        if 0 < self._last_term < self._term:
            raise Unavailable("the store's positions have jumped, and this server is to restart")

    def _open(self, endpoint: str) -> grpc.aio.Channel:
        self._channels[endpoint] = _channel(endpoint, self._credentials, _OPTIONS)
        return self._channels[endpoint]

    async def _connect(self, endpoint: str, channel: grpc.aio.Channel) -> None:
        """gRPC's errors do not say whether a call was sent, so a harmless one goes first.

        A channel that failed is dropped, since it would wait up to two minutes to try again.
        """
        try:
            await _send(channel, "Status", b"", needs_leader=False)
        except Unavailable as error:
            if self._channels.get(endpoint) is channel:
                await self._channels.pop(endpoint).close()
            raise NotSent(f"etcd is out of reach at {endpoint}: {error}") from error


@contextlib.asynccontextmanager
async def snapshot_of(
    endpoint: str, tls: Tls | None, timeout_s: float
) -> AsyncIterator[Callable[[], Awaitable[bytes]]]:
    """A way to read a member's file as of now, piece by piece. Little is sent ahead of the reader.

    Until all is sent or this is left, etcd writes to no page of the file that is now in use.
    """
    options = _OPTIONS | {"grpc.http2.bdp_probe": 0}
    async with _channel(endpoint, _credentials(tls), options) as channel:
        call = channel.unary_stream("/etcdserverpb.Maintenance/Snapshot")(b"")

        async def read_more() -> bytes:
            try:
                message = await asyncio.wait_for(call.read(), timeout_s)
            except (grpc.aio.AioRpcError, TimeoutError) as error:
                raise Unavailable(f"{endpoint} gave no snapshot") from error
            if message is grpc.aio.EOF:
                raise Unavailable(f"the snapshot from {endpoint} ended early")
            return bytes(CLASSES["SnapshotResponse"].FromString(message).blob)

        yield read_more


def _credentials(tls: Tls | None) -> grpc.ChannelCredentials | None:
    for name, value in _ENVIRONMENT.items():
        os.environ.setdefault(name, value)
    files = tls and [Path(path).read_bytes() for path in (tls.ca, tls.key, tls.certificate)]
    return grpc.ssl_channel_credentials(*files) if files else None


def _channel(
    endpoint: str, credentials: grpc.ChannelCredentials | None, options: Mapping[str, int]
) -> grpc.aio.Channel:
    if credentials:
        return grpc.aio.secure_channel(target_of(endpoint), credentials, list(options.items()))
    return grpc.aio.insecure_channel(target_of(endpoint), list(options.items()))


def target_of(endpoint: str) -> str:
    """gRPC compares an IPv6 address with a certificate's as text, so it must be spelt alike."""
    url = urlsplit(endpoint)
    if url.hostname and ":" in url.hostname:
        return f"dns:///[{inet_ntop(AF_INET6, inet_pton(AF_INET6, url.hostname))}]:{url.port}"
    return f"dns:///{url.netloc}"


async def _send(
    channel: grpc.aio.Channel, method: Method, message: bytes, *, needs_leader: bool = True
) -> bytes:
    metadata = [(NEEDS_LEADER, "true")] if needs_leader else []
    try:
        answer: bytes | None = await channel.unary_unary(PATHS[method])(message, metadata=metadata)
    except grpc.aio.AioRpcError as error:
        raise refusal(error.details() or "it gave no answer") from error
    except (asyncio.CancelledError, grpc.aio.UsageError) as error:
        if (task := asyncio.current_task()) and task.cancelling():
            raise
        raise Unavailable("the connection was closed") from error  # gRPC then cancels its calls.
    if answer is None:
        raise Unavailable("it gave no answer")
    return answer
