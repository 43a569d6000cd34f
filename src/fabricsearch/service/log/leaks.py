"""Delete the summaries of an archived campaign that no record names, and blobs written in part.

Until it is archived, a release that keeps no draft record may be about to adopt such a one.
"""

import contextlib

import msgspec
import zstandard

from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import part_key, read_blob
from fabricsearch.service.log.records import FORMAT, Control, decode
from fabricsearch.service.log.writes import landed
from fabricsearch.store.base import MAX_OPERATIONS, Entry, Span, Store, Transaction, prefix


class _Summary(msgspec.Struct):
    """Enough to tell one from seeds and cable lists, which share their keys."""

    marks: msgspec.Raw
    stages: msgspec.Raw


async def drop_leaked_summaries(store: Store, campaign: str) -> None:
    """It leaves whatever it cannot read, and any campaign that is not archived."""
    keys = layout.named(layout.CONTROLS, campaign), layout.stand_in(campaign)
    controls, stand_ins = (await store.read(*map(Span, keys))).spans
    with contextlib.suppress(Damaged):
        if not (found := controls or stand_ins):
            return
        if (control := decode(found[0], Control)).archived:
            leaks = await _summaries_but(store, campaign, control.summary)
            for start in range(0, len(leaks), MAX_OPERATIONS):
                await landed(store, Transaction(deletes=leaks[start : start + MAX_OPERATIONS]))


async def _summaries_but(store: Store, campaign: str, in_use: str | None) -> list[Span]:
    """Of any other blob, only the first part is read."""
    leaks, rest = [], prefix(layout.blobs(campaign), limit=1)
    while firsts := (await store.read(rest)).spans[0]:
        sha256 = layout.blob_in(firsts[0].key)
        whole = prefix(layout.blob(campaign, sha256))
        rest = rest._replace(start=whole.end)
        if sha256 == in_use:
            continue
        with contextlib.suppress(Damaged, NotFound):
            if firsts[0].key > part_key(campaign, sha256, 0):  # No result will ever name it.
                leaks.append(whole)
            elif zstandard.decompress(decode(firsts[0], bytes))[:1] == FORMAT:
                decode(Entry(whole.start, await read_blob(store, campaign, sha256), 0), _Summary)
                leaks.append(whole)
    return leaks
