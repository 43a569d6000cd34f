"""Which rivals go with a breeder's screens. It has no clock."""

from fabricsearch.simulate.result import Rivals

_BYTES_PER_S = 4_000_000
"""A front has up to 100 kB, and goes to each of hundreds of workers."""


class Editions:
    """An old edition only makes more work, so a new one waits until the last has been paid for."""

    def __init__(self) -> None:
        self.name = ""
        self._rivals: Rivals | None = None
        self._paid_at = 0.0

    def offer(self, rivals: Rivals, name: str, now: float) -> None:
        """These are the search's latest. `name` is no other edition's."""
        if rivals is not self._rivals and now >= self._paid_at:
            self._rivals, self.name, self._paid_at = rivals, name, now

    def news(self, held: str) -> Rivals | None:
        """What to send to a worker that has this edition."""
        if held == self.name or not self._rivals:
            return None
        self._paid_at += len(self._rivals.front) / _BYTES_PER_S
        return self._rivals
