"""The store's calls on our own gRPC over h2: a pool of connections, with one call on each."""

import asyncio
import contextlib
import ssl
from collections import defaultdict, deque
from functools import cache
from socket import IPPROTO_TCP, SOCK_STREAM, TCP_NODELAY
from typing import Any
from urllib.parse import urlsplit

from experiments.grpc_clients.h2_connection import GrpcConnection, Headers
from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_grpc import PATHS, Members, Method
from fabricsearch.store.etcd_member import NEEDS_LEADER, NotSent, refusal, socket_for
from fabricsearch.store.tls import Tls

_IDLE_S = 15.0


class H2Members(Members):
    """Connections to the members of one cluster. Make it inside a running event loop.

    A call has a connection to itself, so one that is given up or lost harms no other.
    """

    def __init__(self, cluster_id: int, tls: Tls | None) -> None:
        self._cluster_id = cluster_id
        self._tls: ssl.SSLContext | None = None
        if tls:
            self._tls = tls.client_context()
            self._tls.set_alpn_protocols(["h2"])
        self._loop = asyncio.get_running_loop()
        self._idle: dict[str, deque[tuple[float, GrpcConnection]]] = defaultdict(deque)
        self._busy: set[GrpcConnection] = set()

    async def exchange(self, endpoint: str, method: Method, message: bytes) -> bytes:
        """One encoded message for another."""
        connection = self._take_idle(endpoint) or await self._connect(endpoint)
        self._busy.add(connection)
        try:
            answer = await connection.call(_headers(endpoint, method), message)
        except BaseException as error:
            connection.close()
            if isinstance(error, ConnectionError):
                raise Unavailable(f"the connection to {endpoint} broke: {error}") from error
            raise
        finally:
            self._busy.remove(connection)
        self._idle[endpoint].append((self._loop.time(), connection))
        if answer.error:
            raise refusal(answer.error)
        return answer.message

    async def close(self) -> None:
        """Close every connection."""
        for connection in [*self._busy, *(c for idle in self._idle.values() for _, c in idle)]:
            connection.close()
        await asyncio.sleep(0)  # Their sockets close in the next turn.

    def _take_idle(self, endpoint: str) -> GrpcConnection | None:
        """The one used last, so that the others grow old and are closed."""
        idle = self._idle[endpoint]
        while idle and idle[0][0] < self._loop.time() - _IDLE_S:
            idle.popleft()[1].close()
        while idle:
            if (connection := idle.pop()[1]).usable:
                return connection
            connection.close()
        return None

    async def _connect(self, endpoint: str) -> GrpcConnection:
        url = urlsplit(endpoint)
        try:
            *others, last = await self._loop.getaddrinfo(url.hostname, url.port, type=SOCK_STREAM)
            for address in others:
                with contextlib.suppress(OSError):
                    return await self._open(address, url.hostname)
            return await self._open(last, url.hostname)
        except OSError as error:
            raise NotSent(f"etcd is out of reach at {url.netloc}: {error}") from error

    async def _open(self, address: tuple[Any, ...], host: str | None) -> GrpcConnection:
        socket = socket_for(address)
        try:
            socket.setblocking(False)
            socket.setsockopt(IPPROTO_TCP, TCP_NODELAY, 1)
            await self._loop.sock_connect(socket, address[4])
        except BaseException:
            socket.close()
            raise
        _, connection = await self._loop.create_connection(
            GrpcConnection, sock=socket, ssl=self._tls, server_hostname=host if self._tls else None
        )
        return connection


@cache
def _headers(endpoint: str, method: Method) -> Headers:
    url = urlsplit(endpoint)
    headers = {
        ":method": "POST",
        ":scheme": url.scheme,
        ":authority": url.netloc,
        ":path": PATHS[method],
        "content-type": "application/grpc",
        "te": "trailers",
        NEEDS_LEADER: "true",
    }
    return [(name.encode(), value.encode()) for name, value in headers.items()]
