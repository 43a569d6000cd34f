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

    async def pass_on(request: web.Request) -> web.Response:
        known = {str(address): address for address in others()}
        if not (address := known.get(request.query.get("to", ""))):
            raise web.HTTPNotFound
        path, body = request.match_info["path"], await request.read()
        try:
            status, data = await remote.post(address, path, body, PATIENCE_S)
        except Unavailable as error:
            raise web.HTTPServiceUnavailable from error
        return web.Response(status=status, body=data, headers={PASSED_ON: "1"})

    return web.post(f"/{cluster}/through/{{path:[a-z]+}}", pass_on)
