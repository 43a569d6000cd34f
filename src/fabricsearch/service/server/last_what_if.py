"""A note of a campaign's last what-if, for its page, its report and its archive."""

import msgspec

from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode, unchanged
from fabricsearch.service.log.writes import landed
from fabricsearch.service.server.reader.view import read_header
from fabricsearch.store.base import Entry, Span, Store, Transaction


class WhatIfNote(msgspec.Struct, frozen=True):
    answer: bytes
    """As JSON."""
    as_of: int
    """The revision just before it was written, so that no two are alike."""


async def note_what_if(store: Store, campaign: str, answer: WhatIf) -> None:
    """Replace the last answer, unless this one is the same, or only that one is settled."""
    key = layout.what_if(campaign)
    text = msgspec.json.encode(msgspec.structs.replace(answer, scored=0))
    while True:
        exists = (await read_header(store, campaign)).exists(campaign)
        revision, [found] = await store.read(Span(key))
        last = _answer_in(found)
        if last and (
            last == text or msgspec.json.decode(last, type=WhatIf).settled > answer.settled
        ):
            return
        put = key, encode(WhatIfNote(text, revision))
        if await landed(store, Transaction([exists, unchanged(key, found)], [put])):
            return


async def last_what_if(store: Store, campaign: str) -> WhatIf | None:
    """Results may have come since, and the pick may have changed. Raises if it is deleted."""
    spans = Span(layout.named(layout.HEADERS, campaign)), Span(layout.what_if(campaign))
    headers, found = (await store.read(*spans)).spans
    if not headers:
        raise NotFound(f"there is no campaign {campaign}")
    return msgspec.json.decode(last, type=WhatIf) if (last := _answer_in(found)) else None


def _answer_in(found: list[Entry]) -> bytes | None:
    """A damaged note counts as none, since the next what-if works the answer out again."""
    try:
        return decode(found[0], WhatIfNote).answer if found else None
    except Damaged:
        return None
