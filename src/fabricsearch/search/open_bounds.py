"""Find the saved bounds that no saved screen dominates. A campaign must screen those."""

from itertools import compress

import numpy as np

from fabricsearch.search.front import Points, non_dominated, points_of
from fabricsearch.simulate.result import Result

_CHECK_EVERY = 2048
_LEAST_WAVE = 256


class OpenBounds:
    """A bound is dominated when it is made, but an order, new prices or a restore can undo that.

    The best go first, in waves, as their screens are likely to dominate the others.
    """

    def __init__(self) -> None:
        self._unchecked: dict[str, Result] = {}
        self._wave: set[str] = set()
        self._due_at = 1

    def __bool__(self) -> bool:
        return bool(self._unchecked)

    def add(self, bound: Result) -> None:
        self._unchecked[bound.key] = bound

    def __contains__(self, key: str) -> bool:
        return key in self._unchecked or key in self._wave

    def close(self, key: str) -> None:
        """The wiring has been screened, or cannot be."""
        self._unchecked.pop(key, None)
        self._wave.discard(key)

    def is_due(self, is_last: bool) -> bool:
        """Whether to ask for the next wave. With `is_last`, the search has no more to screen."""
        return not self._wave and len(self._unchecked) >= (1 if is_last else self._due_at)

    def next_wave(self, front: Points) -> list[Result]:
        """Some that this front of screens does not dominate. Empty only if there are none."""
        bounds, wave = list(self._unchecked.values()), list[Result]()
        points = points_of(bounds)
        while bounds and len(wave) < _LEAST_WAVE:
            leading = non_dominated(np.concatenate([front, points]))[len(front) :]
            wave += compress(bounds, leading)
            bounds = list(compress(bounds, ~leading)) if leading.any() else []
            points = points[~leading]
        self._unchecked = {bound.key: bound for bound in bounds}
        self._wave = {bound.key for bound in wave}
        self._due_at = 1 if bounds else _CHECK_EVERY
        return wave
