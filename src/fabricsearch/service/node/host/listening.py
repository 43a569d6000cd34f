"""Answer HTTP on some of a node's ports."""

import contextlib
from collections.abc import AsyncIterator, Sequence
from ssl import SSLContext

from aiohttp import web
from aiohttp.typedefs import Middleware

from fabricsearch.service.node.policy.address import Address


@contextlib.asynccontextmanager
async def listening(
    at: Address,
    offsets: Sequence[int],
    routes: Sequence[web.RouteDef],
    tls: SSLContext | None,
    *middlewares: Middleware,
) -> AsyncIterator[None]:
    app = web.Application(middlewares=middlewares)
    app.add_routes(routes)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        for offset in offsets:
            await web.TCPSite(runner, at.host, at.port + offset, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()
