"""A relay in front of a node, on which chosen connections are slow."""

import asyncio
import contextlib
import socket
from functools import partial

from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.policy.address import ETCD, PEER, SUPERVISOR
from tests.waiting import eventually

_PIECE_BYTES = 64 * 1024


def _bound(host, port):
    """A killed node's children take a moment to end."""
    with contextlib.suppress(OSError):
        return socket.create_server((host, port))


@contextlib.asynccontextmanager
async def relayed(nodes, name, pause_for):
    """From its next start the node listens elsewhere. Needs a cluster without TLS.

    `pause_for(request, piece)` says how long each piece of a connection waits, either way, given
    the first bytes of the caller's latest request.
    """
    public, (private,) = nodes.plan.nodes[name], free_addresses(1, 1)
    nodes.listen[name], calls = str(private), set()

    async def connect(offset, *caller):
        calls.add(asyncio.current_task())
        request = b""

        async def pump(reader, writer):
            nonlocal request
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while piece := await reader.read(_PIECE_BYTES):
                    request = piece[:100] if piece.startswith((b"GET ", b"POST ")) else request
                    await asyncio.sleep(pause_for(request, piece))
                    writer.write(piece)
                    await writer.drain()

        with contextlib.closing(caller[1]), contextlib.suppress(OSError, asyncio.CancelledError):
            node = await asyncio.open_connection(private.host, private.port + offset)
            await asyncio.gather(pump(caller[0], node[1]), pump(node[0], caller[1]))

    with contextlib.ExitStack() as stack:
        for offset in (ETCD, PEER, SUPERVISOR):
            listener = await eventually(partial(_bound, public.host, public.port + offset))
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _PIECE_BYTES)
            server = await asyncio.start_server(partial(connect, offset), sock=listener)
            stack.callback(server.close)
        try:
            yield
        finally:
            for call in calls:
                call.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
