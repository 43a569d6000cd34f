"""Send answers compressed, a little at a time, and within the server's allowance of memory."""

from collections.abc import AsyncIterable, AsyncIterator, Hashable, Mapping, Sequence

import zstandard
from aiohttp import hdrs, web

from fabricsearch.service.server.api.allowance import Allowance, Hold
from fabricsearch.service.server.api.codings import ZSTD_LEVEL, Coding, accepted

ANSWERS = web.AppKey("answers", Allowance)
JSON_LINES = "application/x-ndjson"
SMALL_BYTES = 64 * 1024
"""An answer up to this size is not counted, and never waits or is refused."""
BUFFERS_BYTES = 512 * 1024
"""What a connection holds while its caller does not read."""
_WRITE_BYTES = 256 * 1024


def codings_for(request: web.Request) -> tuple[Coding, ...]:
    """Those that the caller accepts, the most wanted first."""
    return accepted(request.headers.get(hdrs.ACCEPT_ENCODING, ""))


async def send_shared(
    request: web.Request, name: Hashable, parts: Sequence[bytes], headers: Mapping[str, str]
) -> web.StreamResponse:
    """Send a body, as it is, that other requests of the same `name` are sent too."""
    size_bytes = sum(map(len, parts))
    if size_bytes <= SMALL_BYTES:
        return web.Response(body=b"".join(parts), headers=headers)
    own_bytes = min(size_bytes, BUFFERS_BYTES)
    async with request.app[ANSWERS].hold(request, own_bytes, name, size_bytes) as hold:
        return await send_whole(hold, parts, 200, headers)


async def send_stream(
    hold: Hold, chunks: AsyncIterable[bytes], status: int, headers: Mapping[str, str]
) -> web.StreamResponse:
    """The next chunk is taken only once the caller has read most of the last."""
    response = web.StreamResponse(status=status, headers=headers)
    await response.prepare(hold.request)
    async for chunk in chunks:
        for start in range(0, len(chunk), _WRITE_BYTES):
            with hold.waiting_for_caller():
                await response.write(chunk[start : start + _WRITE_BYTES])
            hold.moved(min(_WRITE_BYTES, len(chunk) - start))
    with hold.waiting_for_caller():
        await response.write_eof()
    return response


async def in_zstd(chunks: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
    """One frame, of which each chunk can be decoded as it arrives."""
    compressor = zstandard.ZstdCompressor(ZSTD_LEVEL).compressobj()
    async for chunk in chunks:
        yield compressor.compress(chunk) + compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
    yield compressor.flush()


async def send_whole(
    hold: Hold, parts: Sequence[bytes], status: int, headers: Mapping[str, str]
) -> web.StreamResponse:
    """Send a body of known length, as it is."""

    async def in_turn() -> AsyncIterator[bytes]:
        for part in parts:
            yield part

    length: dict[str, str] = {hdrs.CONTENT_LENGTH: str(sum(map(len, parts)))}
    return await send_stream(hold, in_turn(), status, {**headers, **length})
