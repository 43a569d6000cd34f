"""Answers that may be larger than a server's whole allowance. It holds them only compressed."""

import asyncio
import zlib
from collections.abc import AsyncIterator, Iterator, Mapping

import zstandard
from aiohttp import hdrs, web

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.server.api.allowance import Hold
from fabricsearch.service.server.api.codings import GZIP_LEVEL, ZSTD_LEVEL, Coding
from fabricsearch.service.server.api.sending import send_stream, send_whole

MOST_BYTES = 128 * 2**20
"""Within one team's share of the allowance, so all of it is counted."""
UNPACKING_BYTES = 2 * 2**20
_CHUNK_BYTES = 256 * 1024


class PackedResponse(web.Response):
    """Its body is `packed`."""


def packed(data: bytes) -> bytes:
    """For the child process that has built it. Raises InputError if no server could hold it."""
    if len(frame := zstandard.compress(data, ZSTD_LEVEL)) > MOST_BYTES:
        raise InputError(
            f"Even compressed, this file is over the {MOST_BYTES // 2**20} MiB that a server"
            " sends. Write it with `fabricsearch export`."
        )
    return frame


async def send_packed(
    hold: Hold, frame: bytes, coding: Coding | None, headers: Mapping[str, str]
) -> web.StreamResponse:
    """In that coding, a little at a time. An empty frame sends only the headers."""

    async def chunks() -> AsyncIterator[bytes]:
        pieces = zstandard.ZstdDecompressor().read_to_iter(frame, write_size=_CHUNK_BYTES)
        coded = filter(None, _in_gzip(pieces) if coding else pieces)
        while frame and (chunk := await asyncio.to_thread(next, coded, b"")):
            yield chunk

    if frame and coding == "zstd":
        return await send_whole(hold, [frame], 200, headers)
    if frame and not coding:
        headers = {**headers, hdrs.CONTENT_LENGTH: str(zstandard.frame_content_size(frame))}
    return await send_stream(hold, chunks(), 200, headers)


def _in_gzip(pieces: Iterator[bytes]) -> Iterator[bytes]:
    compressor = zlib.compressobj(GZIP_LEVEL, wbits=16 + zlib.MAX_WBITS)
    yield from map(compressor.compress, pieces)
    yield compressor.flush()
