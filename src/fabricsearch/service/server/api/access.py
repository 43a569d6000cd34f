"""The token check. A frequent read is worked on meanwhile, and sent only once it has passed."""

import asyncio
from functools import partial

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from fabricsearch.service.common.caller import CALLER
from fabricsearch.service.common.credentials import token_hash
from fabricsearch.service.log.token_records import Role
from fabricsearch.service.server.api.call import BACKEND, GRANT, secret_of, vouch_for
from fabricsearch.service.server.api.middleware import route_of
from fabricsearch.service.server.api.patience import has_left
from fabricsearch.service.server.api.tokens import Valid
from fabricsearch.service.server.hub import IS_TRUSTED, ONLY_TEAMS, TOKEN
from fabricsearch.store.base import Unavailable

_METRICS = "/metrics"
"""While the store does not answer, it is open to the tokens that were last seen to be valid."""
_FREQUENT_READS = {
    _METRICS,
    "/v1/campaigns",
    "/v1/campaigns/{id}",
    "/v1/campaigns/{id}/front",
    "/v1/campaigns/{id}/marked",
    "/v1/campaigns/{id}/contenders",
    "/v1/campaigns/{id}/verdicts",
    "/v1/campaigns/{id}/orders",
    "/v1/campaigns/{id}/results/{key}",
    "/ui/campaigns/{id}",
}
_CHECKED = web.RequestKey("checked", asyncio.Event)


def is_a_frequent_read(request: web.Request) -> bool:
    return request.method == hdrs.METH_GET and route_of(request) in _FREQUENT_READS


def roles_for(method: str, route: str) -> tuple[Role, ...] | None:
    """Who may call a route. None is anyone: those routes hold no one's data."""
    if route in ("/", "/healthz", "/readyz", "/openapi.json") or route.startswith("/static"):
        return None
    if route.startswith("/internal/"):
        return ("worker",)
    if route.startswith("/v1/tokens"):
        return ("admin", "team")
    if route == _METRICS:
        return ("admin", "monitor")
    only_reads = method in (hdrs.METH_GET, hdrs.METH_HEAD)
    return ("admin", "team", "viewer") if only_reads else ("admin", "team")


@web.middleware
async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Admit only the roles that the route allows. The token is looked up for every request."""
    route = route_of(request)
    if not (roles := roles_for(request.method, route)):
        return await handler(request)
    if is_a_frequent_read(request):
        seen = request.app[BACKEND].tokens.last_seen(secret_of(request))
        if seen and seen.grant.role in roles:
            request[GRANT] = seen.grant
            return await _answer_meanwhile(request, handler, roles)
    valid = await _admit(request, roles)
    if valid.grant.role == "worker":
        return await _work(request, handler, valid)
    if request.method != hdrs.METH_GET:
        return await _change(request, handler, valid)
    return await handler(request)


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


async def _admit(request: web.Request, roles: tuple[Role, ...]) -> Valid:
    tokens, secret = request.app[BACKEND].tokens, secret_of(request)
    valid = tokens.trusted(secret)
    if secret and not valid:
        try:
            valid = await tokens.look_up(secret)
        except Unavailable:
            if not (route_of(request) == _METRICS and (valid := tokens.last_seen(secret))):
                raise
    if valid is None:
        raise web.HTTPUnauthorized(
            text="The token is missing, wrong or revoked. Send `Authorization: Bearer TOKEN`.",
            headers={hdrs.WWW_AUTHENTICATE: "Bearer"},
        )
    request[GRANT] = valid.grant
    vouch_for(request)
    if valid.grant.role not in roles:
        raise web.HTTPForbidden(text=f"This needs a token with the role {' or '.join(roles)}.")
    return valid


async def _change(request: web.Request, handler: Handler, valid: Valid) -> web.StreamResponse:
    """A caller that has left may have had its request done elsewhere, and then undone it."""
    if has_left(request):
        raise ConnectionResetError
    before = CALLER.set(valid.guard)
    try:
        return await handler(request)
    finally:
        CALLER.reset(before)


async def _work(request: web.Request, handler: Handler, admitted: Valid) -> web.StreamResponse:
    """A worker's one request lasts for as long as it works."""
    tokens, secret = request.app[BACKEND].tokens, secret_of(request)
    last_seen = partial(tokens.last_seen_by_hash, token_hash(secret))

    async def hang_up_once_revoked() -> None:
        await tokens.until_revoked(secret)
        if request.transport:
            request.transport.abort()

    request[ONLY_TEAMS] = request[GRANT].only_teams
    request[IS_TRUSTED] = lambda at_s: bool((valid := last_seen()) and valid.covers(at_s))
    request[TOKEN] = lambda: (last_seen() or admitted).guard
    watching = asyncio.create_task(hang_up_once_revoked())
    try:
        return await handler(request)
    finally:
        watching.cancel()
