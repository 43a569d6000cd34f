"""The token check. A frequent read is worked on meanwhile, and sent only once it has passed."""

import asyncio
import contextlib

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from fabricsearch.service.api.call import BACKEND, GRANT
from fabricsearch.service.api.middleware import route_of
from fabricsearch.service.log.token_records import Role
from fabricsearch.store.base import Unavailable

_RECHECK_WORKER_S = 10
_FREQUENT_READS = {
    "/v1/campaigns",
    "/v1/campaigns/{id}",
    "/v1/campaigns/{id}/front",
    "/v1/campaigns/{id}/marked",
    "/v1/campaigns/{id}/results/{key}",
    "/ui/campaigns/{id}",
}
_CHECKED = web.RequestKey("checked", asyncio.Event)


def roles_for(route: str) -> tuple[Role, ...] | None:
    """Who may call a route. None is anyone: those routes hold no one's data."""
    if route in ("/", "/healthz", "/openapi.json") or route.startswith("/static"):
        return None
    if route.startswith("/internal/"):
        return ("worker",)
    if route.startswith("/v1/tokens"):
        return ("admin",)
    return ("admin", "monitor") if route == "/metrics" else ("admin", "team")


@web.middleware
async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Admit only the roles that the route allows. The token is looked up for every request."""
    route = route_of(request)
    if not (roles := roles_for(route)):
        return await handler(request)
    if request.method == hdrs.METH_GET and route in _FREQUENT_READS:
        grant = request.app[BACKEND].tokens.last_grant(_secret_of(request))
        if grant and grant.role in roles:
            request[GRANT] = grant
            return await _answer_meanwhile(request, handler, roles)
    await _admit(request, roles)
    if request[GRANT].role != "worker":
        return await handler(request)
    watching = asyncio.create_task(_hang_up_once_revoked(request))
    try:
        return await handler(request)
    finally:
        watching.cancel()


async def _answer_meanwhile(
    request: web.Request, handler: Handler, roles: tuple[Role, ...]
) -> web.StreamResponse:
    """The token and the log are then read in one call to the store."""
    request[_CHECKED] = checked = asyncio.Event()
    answering = asyncio.ensure_future(handler(request))
    answering.add_done_callback(lambda task: task.cancelled() or task.exception())
    try:
        await asyncio.create_task(_admit(request, roles))
    except BaseException:
        answering.cancel()
        raise
    finally:
        del request[_CHECKED]
    checked.set()
    return await answering


async def wait_for_the_check(request: web.Request, response: web.StreamResponse) -> None:
    """It runs before the first byte of any answer."""
    if _CHECKED in request:
        await request[_CHECKED].wait()


async def _admit(request: web.Request, roles: tuple[Role, ...]) -> None:
    secret = _secret_of(request)
    grant = await request.app[BACKEND].tokens.grant(secret) if secret else None
    if grant is None:
        raise web.HTTPUnauthorized(
            text="The token is missing, wrong or revoked. Send `Authorization: Bearer TOKEN`.",
            headers={hdrs.WWW_AUTHENTICATE: "Bearer"},
        )
    request[GRANT] = grant
    if grant.role not in roles:
        raise web.HTTPForbidden(text=f"This needs a token with the role {' or '.join(roles)}.")


def _secret_of(request: web.Request) -> str:
    scheme, _, secret = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
    return secret.strip() if scheme.lower() == "bearer" else ""


async def _hang_up_once_revoked(request: web.Request) -> None:
    """A worker's one request lasts for as long as it works."""
    tokens = request.app[BACKEND].tokens
    while request.transport:
        await asyncio.sleep(_RECHECK_WORKER_S)
        with contextlib.suppress(Unavailable):
            if not await tokens.grant(_secret_of(request)) and request.transport:
                request.transport.abort()
