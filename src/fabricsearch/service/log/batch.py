"""A batch: results of one campaign and partition, as JSON lines with columns beside them."""

import hashlib
import math
import re
import struct
import threading
import zlib
from collections.abc import Sequence
from typing import get_args

import msgspec
import numpy as np
import zstandard
from msgspec import Struct
from numpy.typing import NDArray

from fabricsearch.fabric.design import Design
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.fields import compress, lines_of, split
from fabricsearch.service.log.records import encode
from fabricsearch.service.log.validation import check_result
from fabricsearch.simulate.result import ALL_STAGES, SCREENS, Result, Stage

MAX_RESULT_BYTES = 256 * 1024
SOURCES = get_args(Result.__annotations__["source"])
MARKED, AFTER_BOUND = 1, 2
"""A row's flags. Summaries keep a marked result in full."""
_BUDGETED = np.isin(SOURCES, ["search", "textbook"])
_SCREENS = np.isin(ALL_STAGES, SCREENS)

ROW = np.dtype(
    [
        ("stage", "u1"),
        ("key", "V16"),
        ("position", "<i8"),  # 0 unless repacked: the batch's own revision is the position.
        ("attempt", "<u8"),
        ("step_time_s", "<f8"),  # A score that a result lacks is NaN.
        ("resilience", "<f8"),
        ("cost", "<f8"),
        ("design", "<u8"),
        ("source", "u1"),
        ("flags", "u1"),
    ]
)
ROW_FIELDS = struct.Struct("<B16sqQdddQBB")
Rows = NDArray[np.void]

_MANY_ROWS = 64
_FORMAT_1 = re.compile(rb'{"key":"\w+","stage":"\w+","simulator":"(screen|fine)-[1-4]"')
_RESULT = msgspec.json.Decoder(Result)
_encode = msgspec.json.Encoder().encode


class _Zstd(threading.local):
    """Each thread has its own."""

    def __init__(self) -> None:
        self.compress = zstandard.ZstdCompressor(1).compress
        self.decompress = zstandard.ZstdDecompressor().decompress


_ZSTD = _Zstd()


class Batch(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """One commit's results, or those of several in a row once they are repacked."""

    first_sequence: int
    """Its key ends in the last sequence number that it covers."""
    position: int
    """That of the last commit that it covers, or 0 if that is its own revision."""
    repeated: int
    """This and `disagreements` are the lane's totals so far."""
    disagreements: int
    count: int
    columns: bytes
    bodies: bytes
    fields: dict[str, bytes] = {}
    """In place of `bodies`, if there are many."""
    unused: object = ()
    """Releases up to 0.3.0 wrote open claims here."""
    key_checksum: int | None = None
    """The CRC-32 of its key. Releases up to 0.4.0 wrote none."""

    @classmethod
    def of(
        cls,
        sequence: int,
        rows: bytes,
        bodies: bytes,
        totals: tuple[int, int] = (0, 0),
        position: int = 0,
    ) -> "Batch":
        """Many rows are compressed: every row's first byte, then every row's second, and so on."""
        count = len(rows) // ROW.itemsize
        if count >= _MANY_ROWS:
            rows = _ZSTD.compress(_transposed(rows, count))
        return cls(sequence, position, *totals, count, rows, bodies)

    @classmethod
    def packed(
        cls,
        sequence: int,
        rows: bytes,
        lines: Sequence[bytes],
        totals: tuple[int, int] = (0, 0),
        position: int = 0,
    ) -> "Batch":
        """Small rather than quick."""
        by_field = split(lines, _fields_in(rows)) if len(lines) >= _MANY_ROWS else {}
        batch = cls.of(sequence, rows, b"" if by_field else compressed(lines), totals, position)
        return msgspec.structs.replace(batch, fields=compress(by_field))

    def stored_at(self, key: bytes) -> tuple[bytes, bytes]:
        """The write that saves it."""
        return key, encode(msgspec.structs.replace(self, key_checksum=zlib.crc32(key)))

    def check_place(self, key: bytes) -> None:
        """Raise Damaged unless it can have been saved under this key."""
        if self.key_checksum in (None, zlib.crc32(key)) and layout.is_batch(key):
            covered = layout.sequence_in(key) - self.first_sequence + 1
            if covered == 1 or (covered > 1 and self.position):
                return
        raise Damaged(f"{key!r} is not the key under which its batch was saved")

    def size_bytes(self) -> int:
        return len(self.columns) + len(self.bodies) + sum(map(len, self.fields.values()))

    def rows(self) -> bytes:
        if self.count < _MANY_ROWS:
            return self.columns
        return _transposed(_ZSTD.decompress(self.columns), ROW.itemsize)

    def lines(self, start: int = 0, stop: int | None = None) -> list[bytes]:
        """One for each row, or for each of a stretch of them, with position 0."""
        stop = self.count if stop is None else stop
        if not self.fields:
            return migrated(_ZSTD.decompress(self.bodies).splitlines()[start:stop])
        rows = self.rows()[start * ROW.itemsize : stop * ROW.itemsize]
        return migrated(lines_of(self.fields, _fields_in(rows), start, stop))


def migrated(lines: list[bytes]) -> list[bytes]:
    """Results of one campaign, with today's fields if they are of format 1."""
    if lines and _FORMAT_1.match(lines[0]):
        return [_encode(_RESULT.decode(line)) for line in lines]
    return lines


def _fields_in(rows: bytes) -> dict[str, list[bytes]]:
    """As JSON, those fields that are costly to store twice."""
    table = np.frombuffer(rows, ROW)
    values = {name: table[name].tolist() for name in ("step_time_s", "resilience")}
    values["key"] = table["key"].tobytes().hex(",", 16).split(",")
    return {name: msgspec.json.encode(each)[1:-1].split(b",") for name, each in values.items()}


def _transposed(data: bytes, height: int) -> bytes:
    return np.frombuffer(data, np.uint8).reshape(height, -1).T.tobytes()


def compressed(lines: Sequence[bytes]) -> bytes:
    """Quick for a few lines."""
    return _ZSTD.compress(b"\n".join(lines))


def positioned(line: bytes, position: int) -> bytes:
    """The result as users see it. No text of theirs comes before this field."""
    return line.replace(b'"position":0,', b'"position":%d,' % position, 1)


def design_hash(design: Design) -> bytes:
    return hashlib.blake2b(_encode(design), digest_size=16).digest()


def design_column(design: Design) -> int:
    """32 bits of a design's hash. That is enough, as it only narrows a search."""
    return int.from_bytes(design_hash(design)[4:8])


def identity(stage: Stage, key: str) -> bytes:
    """The first bytes of a row, which no other row of its campaign has."""
    return bytes((ALL_STAGES.index(stage),)) + bytes.fromhex(key)


def flagged(rows: Rows, flag: int) -> NDArray[np.bool_]:
    return np.asarray(rows["flags"] & flag, bool)


def spent_by(rows: Rows) -> int:
    """How many of them count towards the budget, as `Result.spends` says."""
    is_first = _SCREENS[rows["stage"]] & ~flagged(rows, AFTER_BOUND)
    return int((_BUDGETED[rows["source"]] & is_first).sum())


def row_and_line(result: Result, attempt: int) -> tuple[bytes, bytes]:
    """A result as it is stored. Raises ValueError for one that must not be."""
    check_result(result)
    line = _encode(msgspec.structs.replace(result, position=0) if result.position else result)
    if len(line) - len(result.order.layout if result.order else b"") * 4 // 3 > MAX_RESULT_BYTES:
        raise ValueError(f"it is larger than {MAX_RESULT_BYTES} bytes")
    scores = (result.step_time_s, result.resilience, result.cost)
    is_named = result.source == "user" or result.known_as is not None
    is_marked = is_named or result.is_verdict or result.stage == "order"
    row = ROW_FIELDS.pack(
        ALL_STAGES.index(result.stage),
        bytes.fromhex(result.key),
        0,
        attempt,
        *(math.nan if score is None else score for score in scores),
        design_column(result.design),
        SOURCES.index(result.source),
        MARKED * is_marked + AFTER_BOUND * result.after_bound,
    )
    return row, line
