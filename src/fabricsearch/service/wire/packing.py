"""A frame's bytes: JSON, which is compressed if it is long. Genomes shrink about tenfold."""

import msgspec
import zstandard

from fabricsearch.service.wire.protocol import MAX_FRAME_BYTES

LONG_BYTES = 3000
_encode = msgspec.json.Encoder().encode
_COMPRESSOR, _DECOMPRESSOR = zstandard.ZstdCompressor(1), zstandard.ZstdDecompressor()


def packed(frame: object) -> bytes:
    text = _encode(frame)
    return text if len(text) < LONG_BYTES else _COMPRESSOR.compress(text)


def unpacked(data: bytes) -> bytes:
    """A frame's JSON, decompressed if need be."""
    if not data.startswith(zstandard.FRAME_HEADER):
        return data
    try:
        if not 0 <= zstandard.frame_content_size(data) <= MAX_FRAME_BYTES:
            raise msgspec.DecodeError(f"a frame must give its size, of {MAX_FRAME_BYTES} at most")
        return _DECOMPRESSOR.decompress(data)
    except zstandard.ZstdError as error:
        raise msgspec.DecodeError(str(error)) from None
