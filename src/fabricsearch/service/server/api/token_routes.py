"""Operations on tokens."""

import asyncio
from functools import partial

from aiohttp import web

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.credentials import ID_DIGITS, token_hash
from fabricsearch.service.log.token_records import Token
from fabricsearch.service.server.api.call import Call, reply, secret_of
from fabricsearch.service.server.api.operations import ONCE, Operation
from fabricsearch.service.server.api.shapes import NewToken
from fabricsearch.service.server.api.tokens import TRUSTED_S, Grant

MOST_VIEWERS = 100
"""A team makes no more once it has so many, so that none can fill the store with them."""


async def whoami(call: Call) -> web.Response:
    """The caller's team and role."""
    return reply(call.grant)


async def list_tokens(call: Call) -> web.Response:
    """The tokens that are valid, without their secrets. A team sees only its own viewers'."""
    return reply(await _managed(call))


async def create_token(call: Call) -> web.Response:
    """Create a token. Its secret is in this answer and nowhere else.

    A team can create only viewers' tokens, for itself.
    """
    wanted, is_admin = await call.body(NewToken), call.grant.role == "admin"
    role = wanted.role or ("team" if is_admin else "viewer")
    if not (team := (wanted.team or ("" if is_admin else call.grant.team)).strip()):
        raise InputError("The team's name is blank.")
    if not is_admin and (role, team) != ("viewer", call.grant.team):
        raise web.HTTPForbidden(text="A team can create only viewers' tokens, for its own team.")
    only_teams = tuple(sorted({each.strip() for each in wanted.only_teams}))
    if only_teams and (role != "worker" or "" in only_teams):
        raise InputError("Only a worker's token can be limited to teams, and none may be blank.")
    seed = call.idempotency_key and f"{secret_of(call.request)} {call.idempotency_key}"
    create = partial(call.backend.tokens.create, Grant(role, team, only_teams), wanted.note, seed)
    if is_admin:  # What it makes outlasts it, or it could not be replaced by the next.
        return reply(await create())
    return reply(await create(MOST_VIEWERS, token_hash(secret_of(call.request))[:ID_DIGITS]))


async def _managed(call: Call) -> list[Token]:
    tokens, own = await call.backend.tokens.all(), ("viewer", call.grant.team)
    return [each for each in tokens if call.grant.role == "admin" or (each.role, each.team) == own]


async def revoke_token(call: Call) -> web.Response:
    """Revoke a token, on every server at once. A team can revoke only its own viewers'.

    Revoking a team's token also revokes the viewers' tokens that it made.
    """
    if call.grant.role != "admin" and all(each.id != call.id for each in await _managed(call)):
        raise web.HTTPNotFound(text=f"There is no token {call.id}.")
    token = await call.backend.tokens.revoke(call.id)
    if not token or token.role == "worker":  # A repeat finds none, and its caller trusts that too.
        await asyncio.sleep(TRUSTED_S)
    if not token:
        raise web.HTTPNotFound(text=f"There is no token {call.id}.")
    return web.Response(status=204)


OPERATIONS = [
    Operation("GET", "/v1/whoami", whoami, Grant),
    Operation("GET", "/v1/tokens", list_tokens, list[Token]),
    Operation("POST", "/v1/tokens", create_token, Token, body=NewToken, headers=ONCE),
    Operation("DELETE", "/v1/tokens/{id}", revoke_token, None),
]
