"""JSON lines stored field by field, which takes a third less room than line by line."""

from collections.abc import Mapping, Sequence

import msgspec
import zstandard

_BINARY = "needs"
"""Base64 hides its repeats from the compressor, so this field is stored decoded."""
_LEVEL = 3
_OBJECTS = msgspec.json.Decoder(dict[str, msgspec.Raw])


def split(lines: Sequence[bytes], known: Mapping[str, list[bytes]]) -> dict[str, bytes]:
    """Each field's values, or nothing for one that equals what is `known` from elsewhere.

    It is empty unless all the lines have the same fields.
    """
    objects = _OBJECTS.decode_lines(b"\n".join(lines))
    if len(set(map(tuple, objects))) != 1:
        return {}
    fields = {}
    columns = zip(*(each.values() for each in objects), strict=True)
    for name, values in zip(objects[0], columns, strict=True):
        if name == _BINARY:
            decoded = msgspec.json.decode(b"[%b]" % b",".join(values), type=list[bytes])
            fields[name] = msgspec.msgpack.encode(decoded)
        else:
            text = b"\n".join(values)
            fields[name] = b"" if text == b"\n".join(known.get(name, ())) else text
    return fields


def compress(fields: Mapping[str, bytes]) -> dict[str, bytes]:
    """What `split` gave, as it is stored."""
    compressor = zstandard.ZstdCompressor(_LEVEL)
    return {name: data and compressor.compress(data) for name, data in fields.items()}


def lines_of(
    fields: Mapping[str, bytes], known: Mapping[str, list[bytes]], start: int, stop: int
) -> list[bytes]:
    """Some of the lines again. `known` is of those alone."""
    template = b"{%b}" % b",".join(b'"%b":%%b' % name.encode() for name in fields)
    decompress = zstandard.ZstdDecompressor().decompress
    columns = [
        _values(name, decompress(data), start, stop) if data else known[name]
        for name, data in fields.items()
    ]
    return [template % values for values in zip(*columns, strict=True)]


def _values(name: str, data: bytes, start: int, stop: int) -> list[bytes]:
    if name == _BINARY:
        return msgspec.json.encode(msgspec.msgpack.decode(data)[start:stop])[1:-1].split(b",")
    return data.split(b"\n", stop)[start:stop]
