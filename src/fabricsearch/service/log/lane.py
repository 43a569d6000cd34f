"""A lane: the numbered batches that one partition has written for one campaign."""

from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple

import numpy as np

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import ROW, Batch, Rows
from fabricsearch.service.log.records import decode
from fabricsearch.store.base import Entry, Guard, Span, Store

_READ_BYTES = 512 * 1024
_MOST_BATCHES = 256


class Landed(NamedTuple):
    """A batch with what the store knows of it."""

    batch: Batch
    partition: int
    sequence: int
    position: int
    guard: Guard


class Lane:
    """Reads a lane in order. Repacking may hand it results that it has already read."""

    def __init__(
        self, campaign: str, partition: int, next_sequence: int = 1, read_bytes: int = _READ_BYTES
    ) -> None:
        self._read_bytes = read_bytes
        self.campaign = campaign
        self.partition = partition
        self.next_sequence = next_sequence
        self.has_more = True
        self.expect_chunks()

    def expect_chunks(self) -> None:
        """Read few batches next, as they may be large."""
        self._limit = 4

    def span(self) -> Span:
        return layout.lane(self.campaign, self.partition, self.next_sequence, self._limit)

    def take(self, entries: Sequence[Entry]) -> list[Landed]:
        """Check and decode what a read of `span()` returned, and move past it."""
        self.move_past(landed := self.checked(entries))
        return landed

    def checked(self, entries: Sequence[Entry]) -> list[Landed]:
        landed = []
        expected = self.next_sequence
        for entry in entries:
            batch = decode(entry, Batch)
            batch.check_place(entry.key)
            sequence = layout.sequence_in(entry.key)
            if batch.first_sequence > expected:
                raise Damaged(f"the batch before {entry.key!r} is missing")
            position, guard = batch.position or entry.revision, Guard(entry.key, entry.value)
            if not position:
                raise Damaged(f"the position of {entry.key!r} has changed on disk")
            landed.append(Landed(batch, self.partition, sequence, position, guard))
            expected = sequence + 1
        return landed

    def move_past(self, landed: Sequence[Landed]) -> None:
        self.has_more = len(landed) == self._limit
        if landed:
            self.next_sequence = landed[-1].sequence + 1
            mean_bytes = sum(len(each.guard.value or b"") for each in landed) // len(landed)
            self._limit = max(2, min(_MOST_BATCHES, self._read_bytes // mean_bytes))
        else:
            self._limit = _MOST_BATCHES

    async def read_on(self, store: Store) -> AsyncIterator[list[Landed]]:
        """The rest of the lane, at least as far as this store has ever seen it."""
        while self.has_more:
            [entries] = (await store.read(self.span())).spans
            yield self.take(entries)


def sizes_of(landed: Sequence[Landed]) -> list[int]:
    return [each.batch.count for each in landed]


def rows_of(landed: Sequence[Landed]) -> Rows:
    """The batches' rows, with their positions filled in."""
    rows = np.frombuffer(bytearray().join(each.batch.rows() for each in landed), ROW)
    revisions = np.repeat([each.position for each in landed], sizes_of(landed))
    rows["position"] = np.where(rows["position"], rows["position"], revisions)
    return rows
