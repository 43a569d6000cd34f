"""One state of a front, as JSON."""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from fabricsearch.simulate.result import Stage

_RUN_ENDS_BELOW = 6
"""Of a key's first byte. So runs have about 40 members, and a change moves no other run."""


class Runs:
    """Joins a front's members in parts, most of which the last front had too."""

    def __init__(self) -> None:
        self._last: dict[tuple[bytes, ...], bytes] = {}

    def of(self, lines: list[bytes], first_bytes: bytes) -> list[bytes]:
        """Return the lines with commas between, given the first byte of each one's key."""
        ends = [end for end, byte in enumerate(first_bytes[:-1], 1) if byte < _RUN_ENDS_BELOW]
        runs = [(*lines[start:end], b"") for start, end in pairwise([0, *ends])]
        runs.append(tuple(lines[ends[-1] if ends else 0 :]))
        self._last = {run: self._last.get(run) or b",".join(run) for run in runs}
        return list(self._last.values())


class Edition(NamedTuple):
    """It never changes, and it shares most of its parts with the editions before and after it."""

    campaign: str
    stage: Stage
    upto: int
    parts: Sequence[bytes]
    cursor: str | None = None

    def whole(self) -> bytes:
        """A `Front` as JSON."""
        return b"".join(self.parts)
