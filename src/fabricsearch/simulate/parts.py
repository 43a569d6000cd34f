"""How a long score is divided, so that its caller can see progress and use more cores."""

from collections.abc import Callable, Iterator, Sequence
from typing import Protocol, TypeVar

Part = TypeVar("Part")
Outcome = TypeVar("Outcome")


class Spread(Protocol):
    """Does what `map` does, but may run parts ahead of time in forked copies of the process.

    So a part must return plain data, and nothing may rely on what else it changes. A lone part
    always runs in the caller's process, and only shows that the score is getting on.
    """

    def __call__(
        self, work: Callable[[Part], Outcome], parts: Sequence[Part], /
    ) -> Iterator[Outcome]:
        """Each part's outcome, in order."""
