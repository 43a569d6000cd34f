"""Merge a lane's small batches into large ones, which take a quarter of the space."""

import math
from collections.abc import AsyncIterator, Sequence

from fabricsearch.service.common.aside import Aside, in_a_thread
from fabricsearch.service.log.batch import Batch
from fabricsearch.service.log.lane import Landed, Lane, rows_of
from fabricsearch.service.log.writes import landed
from fabricsearch.store.base import Guard, Span, Store, Transaction

CHUNK_ROWS = 512
CHUNK_BYTES = 256 * 1024
_MERGES_A_COMMIT = 8


async def repack(
    store: Store,
    lane: Lane,
    guards: Sequence[Guard],
    end: float = math.inf,
    aside: Aside = in_a_thread,
) -> bool:
    """Merge what the lane has yet to read, short of sequence `end`. Whether the guards held.

    Each merge is within one commit, so a crash harms nothing.
    """
    merges: list[Transaction] = []
    async for run in _runs(store, lane, end):
        if len(run) > 1:
            merges.append(await aside(_merge, run))
        if (
            len(merges) == _MERGES_A_COMMIT
            or sum(map(Transaction.size_bytes, merges)) > CHUNK_BYTES
        ):
            if not await _commit(store, merges, guards):
                return False
            merges = []
    return not merges or await _commit(store, merges, guards)


async def _commit(store: Store, merges: list[Transaction], guards: Sequence[Guard]) -> bool:
    unmerged = [guard for each in merges for guard in each.guards]
    puts, deletes = [each.puts[0] for each in merges], [each.deletes[0] for each in merges]
    return await landed(store, Transaction([*guards, *unmerged], puts, deletes))


async def _runs(store: Store, lane: Lane, end: float) -> AsyncIterator[list[Landed]]:
    run: list[Landed] = []
    rows = size_bytes = 0
    async for batches in lane.read_on(store):
        for each in batches:
            if each.sequence >= end:
                yield run
                return
            its_rows = each.batch.count
            its_bytes = each.batch.size_bytes()
            if rows + its_rows > CHUNK_ROWS or size_bytes + its_bytes > CHUNK_BYTES:
                yield run
                run, rows, size_bytes = [], 0, 0
            run.append(each)
            rows, size_bytes = rows + its_rows, size_bytes + its_bytes
    yield run


def _merge(run: list[Landed]) -> Transaction:
    first, last = run[0], run[-1]
    lines = [line for each in run for line in each.batch.lines()]
    totals = (last.batch.repeated, last.batch.disagreements)
    chunk = Batch.packed(
        first.batch.first_sequence, rows_of(run).tobytes(), lines, totals, last.position
    )
    unmerged = [first.guard, last.guard]  # A try that timed out must not undo a later merge.
    key = unmerged[1].key
    earlier = Span(unmerged[0].key, key)
    return Transaction(unmerged, [chunk.stored_at(key)], [earlier])
