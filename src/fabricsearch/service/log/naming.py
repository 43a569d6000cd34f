"""Choose a new campaign's id, and with it the partitions that write its lanes.

Left to chance, some partition would get twice its share of lanes, and hold all their campaigns up.
"""

import asyncio
import contextlib
import secrets

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode, unchanged
from fabricsearch.store.base import Span, Store, Transaction, Unavailable

_TURNS = layout.named(layout.RATCHETS, "next lanes")
_TRIES = 12
_PATIENCE_S = 2.0
"""On a slow store, submissions that compete for turns would outlast their callers."""
_LONGEST_S = 4.0
"""Even a first try is then given up."""


async def new_id(store: Store, partitions: int, start: str = "") -> str:
    """Its lanes begin where those of the last campaign ended."""
    turn = int(secrets.token_hex(2), 16)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_LONGEST_S):
            turn = await _take_a_turn(store, or_else=turn)
    first = turn * layout.lanes_for(partitions) % partitions
    while layout.lane_in(campaign := start + secrets.token_hex(6), first, partitions):
        pass
    return campaign


async def _take_a_turn(store: Store, or_else: int) -> int:
    """If that is hard, any will do. Only the balance depends on it."""
    loop = asyncio.get_running_loop()
    give_up_at = loop.time() + _PATIENCE_S
    with contextlib.suppress(Unavailable, Damaged):
        for _ in range(_TRIES):
            [found] = (await store.read(Span(_TURNS))).spans
            turn = int(decode(found[0], str)) + 1 if found else 0
            taking = Transaction([unchanged(_TURNS, found)], [(_TURNS, encode(str(turn)))])
            if await store.commit(taking) is not None:
                return turn
            if loop.time() > give_up_at:
                break
    return or_else
