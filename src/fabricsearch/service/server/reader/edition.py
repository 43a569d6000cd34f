"""One state of a front, as JSON."""

from collections.abc import Sequence
from typing import NamedTuple

from fabricsearch.simulate.result import Stage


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
