"""Merge a lane's small batches into large ones, which compress far better."""

from collections.abc import Sequence

from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import ROW, Batch, compressed
from fabricsearch.service.log.lane import Landed, Lane, rows_of
from fabricsearch.service.log.records import encode
from fabricsearch.service.log.writes import landed
from fabricsearch.store.base import Guard, Span, Store, Transaction

CHUNK_ROWS = 512
CHUNK_BYTES = 400 * 1024


async def repack(store: Store, campaign: str, partition: int, guards: Sequence[Guard]) -> bool:
    """Whether the guards held throughout. Each merge is one commit, so a crash harms nothing."""
    run: list[Landed] = []
    rows = size_bytes = 0
    async for batches in Lane(campaign, partition).read_on(store):
        for each in batches:
            its_rows = len(each.batch.rows) // ROW.itemsize
            its_bytes = len(each.batch.rows) + len(each.batch.bodies)
            if rows + its_rows > CHUNK_ROWS or size_bytes + its_bytes > CHUNK_BYTES:
                if not await _merge(store, campaign, run, guards):
                    return False
                run, rows, size_bytes = [], 0, 0
            run.append(each)
            rows, size_bytes = rows + its_rows, size_bytes + its_bytes
    return await _merge(store, campaign, run, guards)


async def _merge(store: Store, campaign: str, run: list[Landed], guards: Sequence[Guard]) -> bool:
    if len(run) < 2:
        return True
    first, last = run[0].batch, run[-1]
    chunk = Batch(
        first.first_sequence,
        last.position,
        last.batch.repeated,
        last.batch.disagreements,
        rows_of(run).tobytes(),
        compressed([line for each in run for line in each.batch.lines()], for_good=True),
    )
    key = layout.batch(campaign, last.partition, last.sequence)
    earlier = Span(layout.batch(campaign, last.partition, first.first_sequence), key)
    unmerged = [  # So that a try that timed out cannot land on top of a later merge.
        Guard(layout.batch(campaign, end.partition, end.sequence), encode(end.batch))
        for end in (run[0], last)
    ]
    return await landed(store, Transaction([*guards, *unmerged], [(key, encode(chunk))], [earlier]))
