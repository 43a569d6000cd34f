"""A prefix of a campaign's log, named by its last position and a digest of its results.

Users see that name as a `cursor`. A position alone can mean other results after a restore or a
fork. The digest is the sum of a hash of each result's stage, key, position and scores, so it does
not depend on the order of reading, on repacking, or on the stored format.
"""

import math
import re
import struct
from array import array
from bisect import bisect_right
from collections.abc import Iterable
from hashlib import blake2b
from typing import TYPE_CHECKING, NamedTuple

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.errors import Conflict
from fabricsearch.simulate.result import ALL_STAGES, Result

if TYPE_CHECKING:
    from fabricsearch.service.log.batch import Rows

_DIGEST_BYTES = 16
_HASHED = struct.Struct("<B16sqddd")
_COLUMNS = {
    "stage": "u1",
    "key": "V16",
    "position": "<i8",
    "step_time_s": "<f8",
    "resilience": "<f8",
    "cost": "<f8",
}
_CURSOR = re.compile(r"([0-9]{1,19})(?:-([0-9a-f]{32}))?")


class Prefix(NamedTuple):
    """All results up to `position`, which is that of the newest of them."""

    position: int = 0
    digest: bytes = bytes(_DIGEST_BYTES)

    @property
    def cursor(self) -> str:
        return f"{self.position}-{self.digest.hex()}"

    def plus_rows(self, rows: "Rows") -> "Prefix":
        return self._plus(int(rows["position"].max(initial=0)), _packed(rows))

    def plus_results(self, results: Iterable[Result]) -> "Prefix":
        """The same as with their stored rows."""
        prefix = self
        for each in results:
            scores = each.step_time_s, each.resilience, each.cost
            try:
                place = ALL_STAGES.index(each.stage), bytes.fromhex(each.key), each.position
                packed = _HASHED.pack(*place, *(math.nan if s is None else s for s in scores))
            except (ValueError, struct.error):
                raise InputError(f"The result {each.key[:80]!r} is damaged.") from None
            prefix = prefix._plus(each.position, packed)
        return prefix

    def steps(self, rows: "Rows") -> list["Prefix"]:
        """The prefix at each position of these later rows, which are in position order."""
        positions, packed = rows["position"].tolist(), _packed(rows)
        prefix, steps, start = self, [], 0
        while start < len(positions):
            end = bisect_right(positions, positions[start], start)
            together = packed[start * _HASHED.size : end * _HASHED.size]
            steps.append(prefix := prefix._plus(positions[start], together))
            start = end
        return steps

    def _plus(self, position: int, packed: bytes) -> "Prefix":
        total, size = int.from_bytes(self.digest), _HASHED.size
        for start in range(0, len(packed), size):
            row = packed[start : start + size]
            total += int.from_bytes(blake2b(row, digest_size=_DIGEST_BYTES).digest())
        digest = (total % 256**_DIGEST_BYTES).to_bytes(_DIGEST_BYTES)
        return Prefix(max(self.position, position), digest)


START = Prefix()


class BarePosition(InputError):
    """A position was sent in place of a cursor: HTTP 400."""


def prefix_named(cursor: int | str) -> Prefix:
    """The prefix that a cursor names. 0 names the empty one."""
    if not (found := _CURSOR.fullmatch(str(cursor))):
        raise InputError(f"{str(cursor)[:80]!r} is not a cursor.")
    position, digest = int(found[1]), found[2]
    if position and not digest:
        raise BarePosition(
            f"{position} is a bare position, which may name other results after a restore. Send the"
            " `cursor` of a front, a status or a line of results in its place, or 0 for the start."
        )
    return Prefix(position, bytes.fromhex(digest)) if digest else START


def check_same(named: Prefix, own: Prefix | None) -> None:
    """Refuse a cursor unless it names `own`, which is this log's prefix at its position."""
    if named != own:
        raise Conflict(
            f"the cursor {named.cursor} names other results than this campaign has, as after a"
            " restore from a backup: read the results again from the start"
        )


def with_cursor(line: bytes, cursor: str) -> bytes:
    """A result's JSON as a stream gives it."""
    return b'%b,"cursor":"%b"}' % (line[:-1], cursor.encode())


class Prefixes:
    """Every prefix of a stretch of a log, in 24 bytes each."""

    def __init__(self, first: Prefix) -> None:
        self._positions, self._digests = array("q", [first.position]), bytearray(first.digest)

    def extend(self, steps: Iterable[Prefix]) -> None:
        for position, digest in steps:
            self._positions.append(position)
            self._digests += digest

    def at(self, position: int) -> Prefix | None:
        """That of the results up to a position, unless the stretch begins later."""
        if not (end := bisect_right(self._positions, position)):
            return None
        digest = self._digests[(end - 1) * _DIGEST_BYTES : end * _DIGEST_BYTES]
        return Prefix(self._positions[end - 1], bytes(digest))


def _packed(rows: "Rows") -> bytes:
    return rows[list(_COLUMNS)].astype(list(_COLUMNS.items())).tobytes()
