"""How much of a core a busy evaluator gets. It has no clock."""

_LEAST_BUSY_S = 0.3
_REMEMBERED_S = 30.0
"""A machine that was slow is given no work while others are idle, so nothing else would tell."""


class Pace:
    """Processor time over the time for which evaluators had steps. Stolen time lowers it too."""

    def __init__(self) -> None:
        self.share = 1.0
        self._busy, self._is_spoilt = 0, False
        self._counted_at = self._measured_at = self._busy_s = self._cpu_s = 0.0

    def count(self, busy: int, now: float) -> None:
        """From now on, so many evaluators have a step."""
        self._busy_s += self._busy * (now - self._counted_at)
        self._busy, self._counted_at = busy, now

    def spoil(self) -> None:
        """An evaluator has ended, and its last processor time is not known."""
        self._is_spoilt = True

    def measure(self, cpu_s: float, now: float) -> None:
        """The evaluators have had so much processor time since the last call."""
        self.count(self._busy, now)
        self._cpu_s += cpu_s
        if self._is_spoilt:
            self._busy_s, self._cpu_s, self._is_spoilt = 0, 0, False
        elif self._busy_s >= _LEAST_BUSY_S:
            self.share, self._measured_at = round(min(1, self._cpu_s / self._busy_s), 2), now
            self._busy_s = self._cpu_s = 0
        elif now > self._measured_at + _REMEMBERED_S:
            self.share = 1.0
