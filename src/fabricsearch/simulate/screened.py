"""What a fine score takes from its wiring's screen. Servers import this, so it loads no kernel.

A saved screen has all of it, so a fine score that is handed one need not make the screen again.
The score is the same to the last bit either way.
"""

from collections.abc import Sequence

from msgspec import UNSET, Struct, msgpack

from fabricsearch.simulate.result import SIMULATOR, Result, WorkloadScore


class Screened(Struct, frozen=True, array_like=True, gc=False):
    """The layouts that a screen chose, and its workloads' scores in each phase."""

    layouts: dict[str, dict[str, int | str | list[str]]]
    phases: list[dict[str, WorkloadScore]]

    @classmethod
    def of(cls, screen: Result) -> "Screened":
        """Take them from a screen that has its details."""
        return cls(screen.layouts, [each.workloads for each in screen.phases] or [screen.workloads])

    def in_phase(self, index: int) -> "Screened":
        """The screen of one phase, as a wiring of its own."""
        return Screened(self.layouts, [self.phases[index]])

    def scores(self, names: Sequence[str]) -> list[WorkloadScore] | None:
        """The scores of those workloads, or None if a failure's switch is not named."""
        scores = [self.phases[0][name] for name in names]
        return None if any(s.failure_s and s.worst_node is UNSET for s in scores) else scores


_encode, _decode = msgpack.Encoder().encode, msgpack.Decoder(Screened).decode


def packed_screen(result: Result) -> bytes:
    """Pack it for a task. Only a whole screen by this release's simulator gives any bytes."""
    if result.simulator != SIMULATOR["screen"] or not result.workloads:
        return b""
    return _encode(Screened.of(result))


def unpacked_screen(data: bytes) -> Screened | None:
    """Read what `packed_screen` gave."""
    return _decode(data) if data else None
