"""Cut a long score into turns and pieces of about a second, from inside its process."""

import time
from collections.abc import Callable, Iterator, Sequence
from itertools import groupby
from typing import Any

from fabricsearch.service.pool.events import Awaited, Round
from fabricsearch.simulate.pieces import PIECE_S, Divisible, Outcome, PerPart, as_divisible, pack

TURN_S = 1.0
"""A score pauses rather than compute for longer. A round of more work than this is divided."""
_HURRIED_S = 0.3
"""That takes its place while cores have little else to do."""
_GROUP_S = 0.3
"""Small parts make a piece together up to this much, as a count can be three times too low."""
_FEW_PIECES = 16
"""But never so many that the round has fewer pieces than this."""

DoPiece = Callable[[bytes], bytes]
Pause = Callable[[Awaited, DoPiece | None], list[bytes]]
"""Returns once the score may go on, with any outcomes. It may do pieces itself meanwhile."""


class Turns:
    """The `Spread` of an evaluator. Time decides only where a part runs, and so changes no bit.

    `progress` is called before and after each part, with the counted work that lies ahead.
    """

    def __init__(self) -> None:
        self._pause: Pause | None = None
        self._progress: Callable[[float], None] = lambda _: None
        self._ends_at_s, self._most_s = 0.0, TURN_S
        self._round: Round | None = None

    def begin(
        self, pause: Pause | None, progress: Callable[[float], None], is_hurried: bool = False
    ) -> None:
        """Start a step. Without `pause`, it runs to its end."""
        self._pause, self._progress = pause, progress
        self._ends_at_s = time.thread_time() + TURN_S
        self._most_s = _HURRIED_S if is_hurried else TURN_S
        progress(0)

    def __call__(
        self, work: Callable[..., Outcome], parts: Sequence[Any], each_s: float = 0, /, *given: Any
    ) -> Iterator[Outcome]:
        """Each part's outcome, in order."""
        done, timed, timed_s = 0, 0, 0.0
        while done < len(parts):
            left, likely_s = len(parts) - done, max(each_s, timed_s / max(timed, 1))
            # Small parts go together, and one is timed first, lest a poor count make pieces long.
            is_known = timed or _piece_size(left, each_s) == 1
            mean_s = max(each_s, (each_s + timed_s) / (1 + timed))  # The first may be the longest.
            is_dear = left > 1 and is_known and left * mean_s > self._most_s
            if self._pause and is_dear and (method := as_divisible(work)):
                for outcome in self._divided(method, work, parts[done:], likely_s, given):
                    done += 1
                    yield outcome
                continue
            began_s = time.thread_time()
            if self._pause and began_s + min(likely_s, PIECE_S) > self._ends_at_s:
                self._round = None
                self._wait("turn", None)
                began_s = time.thread_time()
            self._progress(each_s)
            outcome = work(parts[done], *given)
            self._progress(0)
            done, timed, timed_s = done + 1, timed + 1, timed_s + time.thread_time() - began_s
            yield outcome

    def do_piece(
        self, work: Callable[..., Any], parts: list[Any], each_s: float, given: Sequence[Any]
    ) -> bytes:
        """Its outcome. A piece is never divided."""
        pause, self._pause = self._pause, None
        try:
            return pack(list(self(work, parts, each_s, *given)))
        finally:
            self._pause = pause

    def _divided(
        self,
        method: Divisible,
        work: Callable[..., Any],
        parts: Sequence[Any],
        each_s: float,
        given: Sequence[Any],
    ) -> Iterator[Any]:
        """The first outcomes: all of them, unless the caller pauses for something else."""

        def do(packed: bytes) -> bytes:
            return self.do_piece(work, method.parts(packed), each_s, given)

        ours = self._round = cut(method.name, parts, each_s, given)
        awaited: Awaited = ours
        left = len(ours.parts)
        while left and self._round is ours:
            for outcome in self._wait(awaited, do):
                left -= 1
                yield from method.outcomes(outcome)
            awaited = "outcomes"
        if self._round is ours:
            self._round = None

    def _wait(self, awaited: Awaited, do: DoPiece | None) -> list[bytes]:
        assert self._pause
        outcomes, most_s = self._pause(awaited, do), min(self._most_s, PIECE_S)
        self.begin(self._pause, self._progress)
        self._most_s = most_s  # The score now has a process to itself, so dividing costs less.
        return outcomes


def _piece_size(parts: int, each_s: float) -> int:
    return max(1, min(parts // _FEW_PIECES, int(_GROUP_S / each_s) if each_s else parts))


def cut(method: str, parts: Sequence[Any], each_s: float, given: Sequence[Any]) -> Round:
    """Into pieces of neighbouring parts that are given the same. Each argument is packed once."""
    size = _piece_size(len(parts), each_s)
    work, places = Round(method, [], [], size * each_s, []), dict[object, int]()

    def needs(part: Any) -> list[tuple[int, Any]]:
        keys = (each.needed_by(part) if isinstance(each, PerPart) else None for each in given)
        return list(enumerate(keys))

    for needed, group in groupby(parts, needs):
        for argument, keys in needed:
            if (argument, keys) not in places:
                places[argument, keys], value = len(places), given[argument]
                work.given.append(pack(value if keys is None else {k: value[k] for k in keys}))
        alike = list(group)
        for first in range(0, len(alike), size):
            work.parts.append(pack(alike[first : first + size]))
            work.uses.append([places[each] for each in needed])
    return work
