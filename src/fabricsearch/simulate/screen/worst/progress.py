"""Tell whoever may give a wiring up how its failures are getting on."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial

from fabricsearch.simulate.screen.worst.jobs import Warn

_NEWS = 2.0
"""It warns again once the work that is done has grown by this factor."""

LeastSteps = Callable[[], Iterable[float]]


class Progress:
    """Each job's worst step time so far, starting from its healthy one."""

    def __init__(self, warn: Warn | None, healthy_s: list[float]) -> None:
        self._warn, self.worst_s, self._done_s = warn, healthy_s, 0.0

    def reached(self, job: int, step_s: float) -> None:
        """Some failure gives a job at least this step time."""
        self.worst_s[job] = max(self.worst_s[job], float(step_s))

    def follow(self, work: Iterator[tuple[float, float]], least_s: LeastSteps = tuple) -> None:
        """Do work that yields what is done and left. `least_s` has each job's worst step so far."""
        before_s, warned_s = self._done_s, -1.0
        for done_s, left_s in work:
            self._done_s = before_s + done_s
            if left_s and done_s > _NEWS * warned_s:
                self.tell(left_s, least_s)
                warned_s = done_s

    def tell(self, left_s: float, least_s: LeastSteps = tuple) -> None:
        """Warn that so much of the work in hand is left."""
        if self._warn:
            self._warn(self._done_s, left_s, partial(self._worst_s, least_s))

    def _worst_s(self, least_s: LeastSteps) -> list[float]:
        for job, step_s in enumerate(least_s()):
            self.reached(job, step_s)
        return list(self.worst_s)
