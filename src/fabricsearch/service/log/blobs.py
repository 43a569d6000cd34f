"""Values too large for one commit, stored in parts under their SHA-256."""

import asyncio
import hashlib

import zstandard

from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.log.writes import landed
from fabricsearch.store.base import Entry, Guard, Span, Store, Transaction, prefix

PART_BYTES = 512 * 1024


async def write_blob(store: Store, campaign: str, exists: Guard, data: bytes) -> str:
    """Store the data with the campaign, and return its hash. The first part is written last."""
    sha256, parts = await asyncio.to_thread(_split, data)
    keys = [layout.blob(campaign, sha256) + b"%06d" % number for number in range(len(parts))]
    if not (await store.read(Span(keys[0]))).spans[0]:
        for put in reversed(list(zip(keys, parts, strict=True))):
            if not await landed(store, Transaction([exists], [put])):
                raise NotFound(f"there is no campaign {campaign}")
    return sha256


async def read_blob(store: Store, campaign: str, sha256: str) -> bytes:
    [entries] = (await store.read(prefix(layout.blob(campaign, sha256)))).spans
    found, data = await asyncio.to_thread(_join, entries)
    if found != sha256:
        raise NotFound(f"campaign {campaign} holds nothing with the hash {sha256!r}")
    return data


def _join(entries: list[Entry]) -> tuple[str, bytes]:
    data = b"".join(zstandard.decompress(decode(entry, bytes)) for entry in entries)
    return hashlib.sha256(data).hexdigest(), data


def _split(data: bytes) -> tuple[str, list[bytes]]:
    parts = [data[start : start + PART_BYTES] for start in range(0, len(data) or 1, PART_BYTES)]
    return hashlib.sha256(data).hexdigest(), [encode(zstandard.compress(part)) for part in parts]
