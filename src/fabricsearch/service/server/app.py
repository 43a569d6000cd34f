"""Put the API and the pages together, and serve them."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import cache, partial
from typing import cast

import msgspec
from aiohttp import web

from fabricsearch import __version__
from fabricsearch.service.common.caller import ForCallers
from fabricsearch.service.common.contact import Contact
from fabricsearch.service.common.credentials import FirstTokens, token_hash
from fabricsearch.service.server.api import (
    campaign_routes,
    import_routes,
    question_routes,
    token_routes,
)
from fabricsearch.service.server.api.access import check_token, wait_for_the_check
from fabricsearch.service.server.api.admission import Admission
from fabricsearch.service.server.api.allowance import Allowance
from fabricsearch.service.server.api.call import (
    BACKEND,
    CALLERS,
    UPLOADS,
    Backend,
    Call,
    owner_of,
    reply,
)
from fabricsearch.service.server.api.delivery import Delivery
from fabricsearch.service.server.api.fronts import FRONTS, Fronts
from fabricsearch.service.server.api.metrics import Metrics
from fabricsearch.service.server.api.middleware import ERRORS, Connection, json_errors, same_release
from fabricsearch.service.server.api.offload import Offload
from fabricsearch.service.server.api.openapi import openapi_schema
from fabricsearch.service.server.api.operations import Operation
from fabricsearch.service.server.api.patience import mind_the_caller
from fabricsearch.service.server.api.readiness import (
    READINESS,
    Readiness,
    WhyNotReady,
    alone,
    ready,
)
from fabricsearch.service.server.api.relay import RELAY, Relay
from fabricsearch.service.server.api.sending import ANSWERS
from fabricsearch.service.server.api.shapes import Health
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.service.server.assembly import Server
from fabricsearch.service.server.questions import Questions
from fabricsearch.service.server.reader.backlog import backlog_core_seconds
from fabricsearch.service.server.web import front_pages, outages, pick_routes, what_if_routes
from fabricsearch.service.server.web.routes import add_pages
from fabricsearch.service.system.callers import Callers
from fabricsearch.service.system.doorway import doorway
from fabricsearch.service.system.rationed_log import RationedLog
from fabricsearch.service.wire.protocol import PATH
from fabricsearch.store.base import Span, Store, Unavailable
from fabricsearch.store.tasks import drop
from fabricsearch.store.tls import Tls

ADMIN_TEAM = "admin"
_OFFLOAD_PROCESSES = 4
_FITTING_PROCESSES = 2
_ANSWERS_BYTES = 192 * 2**20
_UPLOADS_BYTES = 128 * 2**20
_METRICS = web.AppKey("metrics", Metrics)
_CONTACT = web.AppKey("contact", Contact)

_log = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def serve_api(
    server: Server,
    store: Store,
    *,
    first_tokens: FirstTokens,
    listener: socket.socket,
    tls: Tls | None,
    why_not_ready: WhyNotReady = alone,
    tokens_last: bool = True,
) -> AsyncIterator[None]:
    """Answer clients, browsers and workers on a bound socket.

    Unless `tokens_last`, the first tokens end with this process, and the store is not told of them.
    """
    first = {
        first_tokens.admin: Grant("admin", ADMIN_TEAM),
        first_tokens.worker: Grant("worker", "workers"),
    }
    metrics = Metrics(server.counters)
    warm = campaign_routes, question_routes, pick_routes, what_if_routes, front_pages
    offload = Offload(_OFFLOAD_PROCESSES, *(module.__name__ for module in warm))
    fitting = Offload(_FITTING_PROCESSES)
    cluster = token_hash(f"the cluster of {first_tokens.worker}")  # No other has this token.
    relay = Relay(server.homes, cluster, tls.client_context() if tls else None)
    outermost = metrics.observe, json_errors, same_release, mind_the_caller, Admission().admit
    app = web.Application(middlewares=[*outermost, relay.pass_on, check_token, Delivery().deliver])
    app[_CONTACT] = server.contact or Contact(store)
    store = ForCallers(server.gate or store)
    tokens = Tokens(store, first)
    app[BACKEND] = Backend(server.campaigns, store, tokens, offload, fitting)
    app[_METRICS], app[RELAY], app[FRONTS] = metrics, relay, Fronts()
    app[question_routes.QUESTIONS] = Questions(server.campaigns, store, offload.run_for)
    app[READINESS] = Readiness(why_not_ready)
    app[ANSWERS] = Allowance(_ANSWERS_BYTES, owner_of)
    app[UPLOADS] = Allowance(_UPLOADS_BYTES, owner_of)
    app[CALLERS], app[ERRORS] = Callers(), RationedLog(_log, "the server's failures")
    app.on_response_prepare.extend([wait_for_the_check, _add_headers])
    for operation in OPERATIONS:
        app.router.add_route(operation.method, operation.path, operation.handle)
    app.router.add_get(PATH, server.hub.serve)
    add_pages(app)
    runner = web.AppRunner(app, shutdown_timeout=0.5)
    await runner.setup()
    chores = [asyncio.create_task(tokens.keep_checking())]
    if tokens_last:
        chores.append(asyncio.create_task(tokens.enrol_the_first()))
    try:
        context = tls.server_context() if tls else None
        assert runner.server
        runner.server.request_handler = partial(
            _in_turn, app[CALLERS], runner.server.request_handler
        )
        loop = asyncio.get_running_loop()
        log = cast(logging.Logger, RationedLog(_log, "malformed requests"))
        connect = partial(Connection, runner.server, loop=loop, auto_decompress=False, logger=log)
        async with doorway(listener, connect, context, app[CALLERS]):
            yield
    finally:
        drop(chores)
        await runner.cleanup()
        await relay.aclose()
        offload.close()
        fitting.close()


async def _in_turn(
    callers: Callers,
    handler: Callable[[web.Request], Awaitable[web.StreamResponse]],
    request: web.Request,
) -> web.StreamResponse:
    """Not a middleware, since aiohttp answers some requests before those."""
    await callers.wait_for_a_turn(request.transport)
    return await handler(request)


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.setdefault("Cache-Control", "no-store")
    response.headers["X-Content-Type-Options"] = "nosniff"


async def health(call: Call) -> web.Response:
    """Whether this server can reach a majority of the store."""
    # On a busy server a read waits long for its turn, and any other answer shows as much.
    reading = asyncio.create_task(call.backend.store.read(Span(b"health")))
    hearing = asyncio.create_task(call.request.app[_CONTACT].next_answer())
    try:
        await asyncio.wait([reading, hearing], return_when=asyncio.FIRST_COMPLETED)
        if not hearing.done():
            reading.result()
    finally:
        drop([reading, hearing])
    return reply(Health(ok=True, version=__version__))


async def prometheus(call: Call) -> web.Response:
    """This server's metrics, for Prometheus."""
    usage = backlog_s = None
    with contextlib.suppress(Unavailable):
        usage = await call.backend.store.usage()
        backlog_s = await backlog_core_seconds(call.backend.store)
    text = call.request.app[_METRICS].render(usage, backlog_s)
    return web.Response(body=text, headers={"Content-Type": "text/plain; version=0.0.4"})


async def openapi(call: Call) -> web.Response:
    """This schema."""
    return reply(encoded_schema())


@cache
def encoded_schema() -> bytes:
    return msgspec.json.encode(openapi_schema(OPERATIONS))


OPERATIONS = [
    *campaign_routes.OPERATIONS,
    *question_routes.OPERATIONS,
    *pick_routes.OPERATIONS,
    *outages.OPERATIONS,
    *what_if_routes.OPERATIONS,
    *import_routes.OPERATIONS,
    *token_routes.OPERATIONS,
    Operation("GET", "/healthz", health, Health),
    Operation("GET", "/readyz", ready, Health),
    Operation("GET", "/metrics", prometheus, str, media_type="text/plain"),
    Operation("GET", "/openapi.json", openapi, dict),
]
