"""Delete the summaries of a campaign that no record names."""

import contextlib
from collections.abc import AsyncIterator

import msgspec
import zstandard

from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import part_key, read_blob
from fabricsearch.service.log.records import FORMAT, Control, decode, unchanged
from fabricsearch.service.log.writes import landed
from fabricsearch.store.base import MAX_OPERATIONS, Entry, Span, Store, Transaction, prefix


class _Summary(msgspec.Struct):
    """Enough to tell one from seeds and cable lists, which share their keys."""

    marks: msgspec.Raw
    stages: msgspec.Raw


async def drop_leaked_summaries(store: Store, campaign: str) -> None:
    """Once it is archived, also blobs that were written in part. What cannot be read stays."""
    with contextlib.suppress(Damaged):
        while not await _try_dropping(store, campaign):
            pass


async def _try_dropping(store: Store, campaign: str) -> bool:
    """False if a summary was begun or adopted meanwhile. It may equal one that had leaked."""
    keys = [layout.named(layout.CONTROLS, campaign), layout.stand_in(campaign)]
    keys += [layout.checkpoint(campaign), layout.draft(campaign)]
    controls, stand_ins, checkpoints, drafts = found = (await store.read(*map(Span, keys))).spans
    if not (records := controls or stand_ins):
        return True
    control = decode(records[0], Control)
    in_use = {control.summary}
    if not control.archived:
        in_use |= {decode(each, str) for each in checkpoints}
        in_use |= {decode(each, tuple[str, int])[0] for each in drafts}
    leaks = await _summaries_but(store, campaign, in_use, control.archived)
    guards = [] if control.archived else [*map(unchanged, keys, found)]
    for start in range(0, len(leaks), MAX_OPERATIONS):
        if not await landed(store, Transaction(guards, [], leaks[start : start + MAX_OPERATIONS])):
            return False
    return True


async def _summaries_but(
    store: Store, campaign: str, in_use: set[str | None], is_archived: bool
) -> list[Span]:
    """Of any other blob, only the first part is read."""
    leaks = []
    async for first in _first_parts_but(store, campaign, in_use):
        sha256 = layout.blob_in(first.key)
        whole = prefix(layout.blob(campaign, sha256))
        with contextlib.suppress(Damaged, NotFound):
            if first.key > part_key(campaign, sha256, 0):
                leaks += [whole] if is_archived else []  # Until then it may be an upload.
            elif zstandard.decompress(decode(first, bytes))[:1] == FORMAT:
                decode(Entry(whole.start, await read_blob(store, campaign, sha256), 0), _Summary)
                leaks.append(whole)
    return leaks


async def _first_parts_but(
    store: Store, campaign: str, in_use: set[str | None]
) -> AsyncIterator[Entry]:
    """The stretches between the blobs in use are read together."""
    used = [prefix(layout.blob(campaign, sha256)) for sha256 in sorted(filter(None, in_use))]
    start, end, _ = prefix(layout.blobs(campaign))
    starts, ends = [start, *(each.end for each in used)], [*(each.start for each in used), end]
    rests = [Span(*bounds, limit=1) for bounds in zip(starts, ends, strict=True)]
    while rests:
        found = zip(rests, (await store.read(*rests)).spans, strict=True)
        rests = []
        for rest, firsts in found:
            for first in firsts:
                yield first
                blob = prefix(layout.blob(campaign, layout.blob_in(first.key)))
                rests.append(rest._replace(start=blob.end))
