"""Read where a stopped etcd member's write-ahead log ends, without starting it."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

_ENTRY, _CHECKSUM, _SNAPSHOT = 2, 4, 5
_SIZE_MASK = 2**56 - 1


class LogEnd(NamedTuple):
    """The last entry of a Raft log. The greater of two is the more up to date."""

    term: int
    position: int


def segments(etcd_folder: Path) -> list[Path]:
    """The log's files, oldest first."""
    return sorted(etcd_folder.glob("member/wal/*.wal"))


def read_log_end(etcd_folder: Path) -> LogEnd | None:
    """Where the log ends, up to its first torn or garbled record. None if there is no log."""
    ends: list[LogEnd] = []
    for segment in reversed(segments(etcd_folder)):
        last_entry = b""
        for kind, data in _records(segment.read_bytes()):
            if kind == _ENTRY:
                last_entry = data
            elif kind == _SNAPSHOT:
                numbers, _ = _leading_numbers(data)
                ends.append(LogEnd(term=numbers[2], position=numbers[1]))
        if last_entry:
            numbers, _ = _leading_numbers(last_entry)
            ends.append(LogEnd(term=numbers[2], position=numbers[3]))
            break
    return max(ends, default=None)


def _records(segment: bytes) -> Iterator[tuple[int, bytes]]:
    """Each record's kind and data. A frame is 8 bytes of size, a record, and padding to 8 bytes."""
    offset = running = 0
    while size := int.from_bytes(segment[offset : offset + 8], "little") & _SIZE_MASK:
        try:
            numbers, data = _leading_numbers(segment[offset + 8 : offset + 8 + size])
            kind, checksum = numbers[1], numbers[2]
        except LookupError:
            return
        running = checksum if kind == _CHECKSUM else google_crc32c.extend(running, data)
        if running != checksum:
            return
        yield kind, data
        offset += 8 + size + -size % 8


def _leading_numbers(message: bytes) -> tuple[dict[int, int], bytes]:
    """A protobuf message's first integer fields by number, and the bytes field that follows."""
    numbers: dict[int, int] = {}
    offset = 0
    while offset < len(message):
        tag = message[offset]
        value, offset = _varint(message, offset + 1)
        if tag & 7:
            return numbers, message[offset : offset + value]
        numbers[tag >> 3] = value
    return numbers, b""


def _varint(message: bytes, start: int) -> tuple[int, int]:
    value = 0
    for count in range(10):
        byte = message[start + count]
        value |= (byte & 0x7F) << 7 * count
        if byte < 0x80:
            return value, start + count + 1
    raise IndexError("a varint has at most ten bytes")
