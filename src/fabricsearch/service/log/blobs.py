"""Values too large for one commit, stored in parts under their SHA-256."""

import asyncio
import hashlib
from collections.abc import Sequence
from typing import NamedTuple

import zstandard

from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.log.writes import landed
from fabricsearch.store.base import MAX_OPERATIONS, Entry, Guard, Span, Store, Transaction, prefix

PART_BYTES = 512 * 1024


class Blob(NamedTuple):
    """Data as it is stored."""

    sha256: str
    parts: list[bytes]

    @classmethod
    async def of(cls, data: bytes) -> "Blob":
        return cls(*await asyncio.to_thread(_split, data))

    @classmethod
    async def stored(cls, store: Store, campaign: str, sha256: str) -> "Blob":
        """One that a result names, and so is whole."""
        [entries] = (await store.read(prefix(layout.blob(campaign, sha256)))).spans
        if not entries:
            raise NotFound(f"campaign {campaign} holds nothing with the hash {sha256!r}")
        if (await asyncio.to_thread(_join, entries))[0] != sha256:
            raise Damaged(f"a part of {layout.blob(campaign, sha256)!r} is missing")
        return cls(sha256, [entry.value for entry in entries])

    def puts(self, campaign: str) -> list[tuple[bytes, bytes]]:
        return [(part_key(campaign, self.sha256, n), part) for n, part in enumerate(self.parts)]

    async def write(self, store: Store, campaign: str, guards: Sequence[Guard]) -> bool:
        """Whether the guards held."""
        [stored] = (await store.read(Span(part_key(campaign, self.sha256, 0)))).spans
        return bool(stored) or await self.write_anew(store, campaign, guards)

    async def write_anew(self, store: Store, campaign: str, guards: Sequence[Guard]) -> bool:
        """The first part is written last, and shows that it is whole."""
        puts = self.puts(campaign)[::-1]
        step = min(max(1, PART_BYTES // max(map(len, self.parts))), MAX_OPERATIONS)
        for start in range(0, len(puts), step):
            if not await landed(store, Transaction(guards, puts[start : start + step])):
                return False
        return True


async def read_blob(store: Store, campaign: str, sha256: str) -> bytes:
    [entries] = (await store.read(prefix(layout.blob(campaign, sha256)))).spans
    found, data = await asyncio.to_thread(_join, entries)
    if found != sha256:
        raise NotFound(f"campaign {campaign} holds nothing with the hash {sha256!r}")
    return data


async def read_part(store: Store, campaign: str, sha256: str, number: int) -> tuple[bytes, bool]:
    """One part as a zstd frame, and whether it is the last."""
    whole = prefix(layout.blob(campaign, sha256))
    key = part_key(campaign, sha256, number)
    [entries] = (await store.read(Span(key, whole.end, 2))).spans
    if not entries or entries[0].key != key:
        raise NotFound(f"campaign {campaign} holds nothing with the hash {sha256!r}")
    return decode(entries[0], bytes), len(entries) == 1


def part_key(campaign: str, sha256: str, number: int) -> bytes:
    return layout.blob(campaign, sha256) + b"%06d" % number


def _join(entries: list[Entry]) -> tuple[str, bytes]:
    data = b"".join(zstandard.decompress(decode(entry, bytes)) for entry in entries)
    return hashlib.sha256(data).hexdigest(), data


def _split(data: bytes) -> tuple[str, list[bytes]]:
    parts = [data[start : start + PART_BYTES] for start in range(0, len(data) or 1, PART_BYTES)]
    return hashlib.sha256(data).hexdigest(), [encode(zstandard.compress(part)) for part in parts]
