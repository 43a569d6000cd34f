"""Find a saved result by its key or its design.

An index is pairs of numbers: a hash of a result's stage and its key or design, and the place of its
batch. A running campaign's is built in memory. A repacked one's is in the store, in shards.
"""

from array import array
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.design import Design
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import SOURCES, design_column
from fabricsearch.service.log.blobs import PART_BYTES
from fabricsearch.service.log.cursor import Page
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.log.records import Control, decode, encode
from fabricsearch.service.log.writes import landed
from fabricsearch.simulate.result import ALL_STAGES, Stage
from fabricsearch.store.base import Guard, Span, Store, Transaction

SHARDS = 64
_MOST_PARTITIONS = 64
_WORD = np.dtype("<u4")


class Wanted(NamedTuple):
    """One result of a stage: by its key, or by the very design with which it was saved."""

    stage: Stage
    hash: int
    text: bytes
    """Part of its line and of no other's, since a quote inside a string would be escaped."""

    @classmethod
    def key(cls, stage: Stage, key: str) -> "Wanted":
        number = int.from_bytes(bytes.fromhex(key)[:4], "little")
        return cls(stage, number ^ ALL_STAGES.index(stage), b'{"key":"%b","stage":' % key.encode())

    @classmethod
    def design(cls, stage: Stage, design: Design) -> "Wanted":
        text = b',"design":%b,"needs":' % msgspec.json.encode(design)
        return cls(stage, design_column(design) ^ ALL_STAGES.index(stage), text)

    def among(self, lines: Iterable[bytes]) -> bytes | None:
        if self.text.startswith(b"{"):
            return next((line for line in lines if line.startswith(self.text)), None)
        return next((line for line in lines if self.text in line), None)


def _hashes(page: Page) -> NDArray[np.uint32]:
    """Two for each result."""
    keys = np.ascontiguousarray(page.rows["key"]).view(_WORD)[::4]
    hashes: NDArray[np.uint32] = np.stack([keys, page.rows["design"].astype(_WORD)], axis=1)
    hashes ^= page.rows["stage"][:, None]
    return hashes


async def _fetch(store: Store, campaign: str, places: list[int], wanted: Wanted) -> bytes | None:
    """A place stays good after repacking: the batch is then in the next one that exists."""
    control = Span(layout.named(layout.CONTROLS, campaign))
    for place in places:
        sequence, partition = divmod(place, _MOST_PARTITIONS)
        batch = layout.lane(campaign, partition, sequence, 1)
        controls, entries = (await store.read(control, batch)).spans
        if not controls:
            return None  # Archiving in a full store may have left the lane's end.
        if not entries and not decode(controls[0], Control).archived:
            raise Damaged(f"the batch {batch.start!r} is missing")
        page = Page.of(Lane(campaign, partition, sequence).take(entries))
        alike = (_hashes(page) == wanted.hash).any(axis=1)
        alike &= page.rows["stage"] == ALL_STAGES.index(wanted.stage)
        if found := wanted.among(page[row : row + 1].lines()[0] for row in np.flatnonzero(alike)):
            return found
    return None


class Index:
    """The index in memory, of all but users' own results, which a tally holds in full."""

    def __init__(self, store: Store, campaign: str) -> None:
        self._store = store
        self._campaign = campaign
        self._hashes = array("I")
        self._places = array("I")

    def add(self, page: Page) -> None:
        page = page[page.rows["source"] != SOURCES.index("user")]
        self._hashes.frombytes(_hashes(page).tobytes())
        self._places.extend(
            each.sequence * _MOST_PARTITIONS + each.partition for each in page.sources
        )

    async def write(self, guards: Sequence[Guard]) -> bool:
        """Store it. The campaign has ended, so it leads to the same results whoever writes it."""
        pairs = np.stack([self._hashes, np.repeat(self._places, 2)], axis=1).astype(_WORD)
        shards = (pairs[:, 0] % SHARDS).astype(np.uint8)
        ends = np.cumsum(np.bincount(shards, minlength=SHARDS))
        puts = [
            (layout.index_shard(self._campaign, number), encode(part.tobytes()))
            for number, part in enumerate(
                np.split(pairs[np.argsort(shards, kind="stable")], ends[:-1])
            )
        ]
        step = max(1, PART_BYTES // max(len(value) for _, value in puts))
        for start in range(0, SHARDS, step):
            if not await landed(self._store, Transaction(guards, puts[start : start + step])):
                return False
        return True

    async def find_known(self, wanted: Wanted) -> bytes | None:
        """The result as JSON, if it has been added."""
        hits = np.flatnonzero(np.asarray(self._hashes) == wanted.hash).tolist()
        places = [self._places[hit // 2] for hit in hits]
        return await _fetch(self._store, self._campaign, places, wanted)


class StoredIndexes:
    """It uses the indexes that `Index.write` has stored, and keeps the shards that it read last.

    A shard of a million results is 250 kB, and a question looks thousands of results up.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._shards: dict[bytes, bytes] = {}

    async def find(self, campaign: str, wanted: Wanted) -> bytes | None:
        """Return the result as JSON. An old shard may lack it, but never misleads."""
        key = layout.index_shard(campaign, wanted.hash % SHARDS)
        if found := await _fetch_by(self._store, campaign, self._shards.get(key, b""), wanted):
            return found
        [entries] = (await self._store.read(Span(key))).spans
        self._shards.pop(key, None)
        self._shards[key] = shard = decode(entries[0], bytes) if entries else b""
        if len(self._shards) > SHARDS:
            del self._shards[next(iter(self._shards))]
        return await _fetch_by(self._store, campaign, shard, wanted)


async def find_all_in_store(
    store: Store, campaign: str, wanted: Sequence[Wanted]
) -> AsyncIterator[tuple[Stage, bytes]]:
    """Those that it has. Their shards are read together."""
    keys = sorted({layout.index_shard(campaign, each.hash % SHARDS) for each in wanted})
    spans = (await store.read(*map(Span, keys))).spans if keys else []
    shards = {entry.key: decode(entry, bytes) for entries in spans for entry in entries}
    for each in wanted:
        shard = shards.get(layout.index_shard(campaign, each.hash % SHARDS), b"")
        if line := await _fetch_by(store, campaign, shard, each):
            yield each.stage, line


async def _fetch_by(store: Store, campaign: str, shard: bytes, wanted: Wanted) -> bytes | None:
    pairs = np.frombuffer(shard, _WORD).reshape(-1, 2)
    return await _fetch(store, campaign, pairs[pairs[:, 0] == wanted.hash, 1].tolist(), wanted)
