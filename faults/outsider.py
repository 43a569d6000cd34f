"""A user whose token must not open a campaign, since it is another team's or has been revoked."""

import random
import time
from collections.abc import Callable

import aiohttp

from faults.record import Outsider, Recorder

_AFTER = "/front?after=1-" + "0" * 32
TAILS = ("", "/front", "/front?stage=screen", _AFTER, "/marked", "/results", "/campaign")


async def try_other_token(
    session: aiohttp.ClientSession, any_server: Callable[[], str], campaign: str, record: Recorder
) -> None:
    """`session` has the admin token. Raises if the new token cannot be made or revoked.

    Half of the tokens do open the campaign at first, so a server may have kept their answer.
    """
    role = random.choice(("team", "admin"))
    request = {"team": "outsiders", "role": role, "note": ""}
    tokens = f"{any_server()}/v1/tokens"
    async with session.post(tokens, json=request, raise_for_status=True) as response:
        token = await response.json()
    reader, tail = any_server(), random.choice(TAILS)

    async def read(revoked: bool) -> None:
        sent = time.time()
        headers = {"Authorization": f"Bearer {token['secret']}"}
        headers |= random.choice(({}, {"If-None-Match": "*"}))
        async with session.get(f"{reader}/v1/campaigns/{campaign}{tail}", headers=headers) as reply:
            if revoked or role == "team":
                record(Outsider(sent, time.time(), revoked, reply.status))

    await read(revoked=False)
    async with session.delete(f"{any_server()}/v1/tokens/{token['id']}", raise_for_status=True):
        await read(revoked=True)
