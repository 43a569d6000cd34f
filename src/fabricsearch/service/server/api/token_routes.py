"""Operations on tokens."""

import asyncio

from aiohttp import web

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.log.token_records import Token
from fabricsearch.service.server.api.call import Call, reply, secret_of
from fabricsearch.service.server.api.operations import ONCE, Operation
from fabricsearch.service.server.api.shapes import NewToken
from fabricsearch.service.server.api.tokens import TRUSTED_S, Grant


async def whoami(call: Call) -> web.Response:
    """The caller's team and role."""
    return reply(call.grant)


async def list_tokens(call: Call) -> web.Response:
    """The tokens that are valid, without their secrets."""
    return reply(await call.backend.tokens.all())


async def create_token(call: Call) -> web.Response:
    """Create a token. Its secret is in this answer and nowhere else."""
    wanted = await call.body(NewToken)
    if not (team := wanted.team.strip()):
        raise InputError("The team's name is blank.")
    only_teams = tuple(sorted({each.strip() for each in wanted.only_teams}))
    if only_teams and (wanted.role != "worker" or "" in only_teams):
        raise InputError("Only a worker's token can be limited to teams, and none may be blank.")
    grant = Grant(wanted.role, team, only_teams)
    seed = call.idempotency_key and f"{secret_of(call.request)} {call.idempotency_key}"
    return reply(await call.backend.tokens.create(grant, wanted.note, seed))


async def revoke_token(call: Call) -> web.Response:
    """Revoke a token, on every server at once."""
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
