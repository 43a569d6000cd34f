"""The content codings of answers and of requests."""

import struct
import zlib
from collections.abc import Sequence
from functools import lru_cache
from typing import Literal

import zstandard
from aiohttp import web

Coding = Literal["zstd", "gzip"]

ZSTD_LEVEL = 1
GZIP_LEVEL = 4
_PREFERRED: tuple[Coding, ...] = ("zstd", "gzip")
_GZIP_HEADER = b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
_LAST_BLOCK = b"\x03\x00"
_GZIP_TRAILER = struct.Struct("<II")
_WINDOWS = {"gzip": 16 + zlib.MAX_WBITS, "deflate": zlib.MAX_WBITS}
_STEP_BYTES = 256 * 1024
_MOST_MEMBERS = 4096
_UNDECODABLE = "The body could not be decoded."


@lru_cache(64)
def accepted(header: str) -> tuple[Coding, ...]:
    """The codings that an Accept-Encoding header allows, the most wanted first."""
    weights = {}
    for item in header.lower().replace(" ", "").split(","):
        name, _, weight = item.partition(";q=")
        try:
            weights[name] = float(weight or 1)
        except ValueError:
            weights[name] = 0
    wanted = {coding: weights.get(coding, weights.get("*", 0)) for coding in _PREFERRED}
    least = weights.get("identity", 0)
    allowed = (coding for coding in _PREFERRED if wanted[coding] > 0 and wanted[coding] >= least)
    return tuple(sorted(allowed, key=lambda coding: -wanted[coding]))


class Encoder:
    """Encodes bodies one after another. For gzip, a part that the last body had costs little."""

    def __init__(self, coding: Coding) -> None:
        self._coding = coding
        self._deflated: dict[bytes, bytes] = {}

    def encode(self, parts: Sequence[bytes]) -> bytes:
        """One gzip member or one zstd frame, since many decoders stop after the first."""
        body = b"".join(parts)
        if self._coding == "zstd":
            return zstandard.compress(body, ZSTD_LEVEL)
        self._deflated = {part: self._deflated.get(part) or _deflate(part) for part in parts}
        trailer = _GZIP_TRAILER.pack(zlib.crc32(body), len(body) % 2**32)
        return b"".join(
            [_GZIP_HEADER, *map(self._deflated.__getitem__, parts), _LAST_BLOCK, trailer]
        )


class Decoder:
    """A request's body, a little at a time. aiohttp's own would accept a gzip file that is cut."""

    def __init__(self, coding: str) -> None:
        coding = coding.strip().lower()
        if coding not in ("", "identity", *_WINDOWS):
            raise web.HTTPUnsupportedMediaType(text="A Content-Encoding must be gzip or deflate.")
        self._window = _WINDOWS.get(coding, 0)
        self._member = zlib.decompressobj(self._window)
        self._members = 1
        self._given = b""

    def give(self, chunk: bytes) -> None:
        """Add compressed input. Call it only once `take` has nothing more."""
        self._given = chunk

    def take(self) -> bytes:
        """More of the body, or nothing if more must be given first."""
        if not self._window:
            taken, self._given = self._given, b""
            return taken
        while self._given or not self._member.eof:
            if self._member.eof:
                self._member, self._members = zlib.decompressobj(self._window), self._members + 1
            if self._members > _MOST_MEMBERS:
                raise web.HTTPBadRequest(text=_UNDECODABLE)
            try:
                taken = self._member.decompress(self._given, _STEP_BYTES)
            except zlib.error:
                raise web.HTTPBadRequest(text=_UNDECODABLE) from None
            self._given = self._member.unused_data or self._member.unconsumed_tail
            if taken or not self._member.eof:
                return taken
        return b""

    def check_whole(self) -> None:
        """At the body's end, refuse a compressed stream that is cut short."""
        if self._window and not self._member.eof:
            raise web.HTTPBadRequest(text=f"{_UNDECODABLE} It is cut short.")


def _deflate(part: bytes) -> bytes:
    """Blocks that refer to nothing before them and end on a byte, so they can follow any others."""
    compressor = zlib.compressobj(GZIP_LEVEL, wbits=-zlib.MAX_WBITS)
    return compressor.compress(part) + compressor.flush(zlib.Z_SYNC_FLUSH)
