"""Passes on a joining node's calls for the data of a node that it cannot reach.

It needs a second peer to check the first against, and one cut link must not keep it out.
"""

from collections.abc import Callable, Collection

from aiohttp import web

from fabricsearch.service.node.peers.remote import PASSED_ON, Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.store.base import Unavailable

PATIENCE_S = 20.0


def route(cluster: str, remote: Remote, others: Callable[[], Collection[Address]]) -> web.RouteDef:
    """The route that forwards a call, and only to a node of this cluster."""

    async def pass_on(request: web.Request) -> web.StreamResponse:
        known = {str(address): address for address in others()}
        if not (address := known.get(request.query.get("to", ""))):
            raise web.HTTPNotFound
        path, body = request.match_info["path"], await request.read()
        response = web.StreamResponse(headers={PASSED_ON: "1"})
        try:
            async with remote.posting(address, path, body, PATIENCE_S) as (reply, pieces):
                response.set_status(reply.status)
                await response.prepare(request)
                async for piece in pieces:
                    await response.write(piece)
        except Unavailable as error:
            if not response.prepared:  # Otherwise it is cut short, and cannot be decoded.
                raise web.HTTPServiceUnavailable from error
        return response

    return web.post(f"/{cluster}/through/{{path:[a-z]+}}", pass_on)
