"""Compare the values that a draft has kept with a peer's, before its member votes on them."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence

from fabricsearch.service.log.integrity import is_whole_history
from fabricsearch.service.node.address import Address
from fabricsearch.service.node.bolt import Pair
from fabricsearch.service.node.donor import Sum, sums_of
from fabricsearch.service.node.draft import Draft
from fabricsearch.service.node.remote import Remote, Withheld
from fabricsearch.store.base import Unavailable

PATIENCE_S = 20.0
log = logging.getLogger(__name__)


async def mend(
    remote: Remote, draft: Draft, keys: list[bytes], via: Address, others: Sequence[Address]
) -> None:
    """Where `via` differs, a whole value wins, then the one that most hold, then the kept."""
    own = await asyncio.to_thread(draft.values, keys)
    if not (doubted := await _doubted(remote, own, via)):
        return
    asked, kept = [key for key, _ in doubted], dict(doubted)
    theirs = dict(await remote.fetch(via, "values", asked, list[Pair], PATIENCE_S))
    copies = [kept, theirs]
    for peer in {*others} - {via}:
        with contextlib.suppress(Unavailable):
            copies.append(dict(await remote.fetch(peer, "values", asked, list[Pair], PATIENCE_S)))
    best = [(key, _best(key, [each[key] for each in copies if key in each])) for key in asked]
    if cures := [(key, value) for key, value in best if value != kept[key]]:
        log.error("this node's data differs from the others': %d values come anew", len(cures))
        await asyncio.to_thread(draft.add, cures)
    if any(theirs.get(key, value) != value for key, value in best):
        log.error("the data at %s may be damaged: other nodes hold other values", via)


async def _doubted(remote: Remote, own: list[Pair], via: Address) -> list[Pair]:
    """A node of 0.4.0 gives no sums. Then each value has only its own checksum to go by."""
    try:
        keys = [key for key, _ in own]
        theirs = dict(await remote.fetch(via, "sums", keys, list[Sum], PATIENCE_S))
    except Withheld:
        return await asyncio.to_thread(lambda: [x for x in own if not is_whole_history(*x)])
    ours = dict(await asyncio.to_thread(sums_of, own))
    return [(key, value) for key, value in own if theirs.get(key, ours[key]) != ours[key]]


def _best(key: bytes, values: list[bytes]) -> bytes:
    return max(values, key=lambda value: (is_whole_history(key, value), values.count(value)))
