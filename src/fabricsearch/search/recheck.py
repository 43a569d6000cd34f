"""Keep the re-checks that a campaign waits for, and decide when to add a wave of them."""

from array import array
from collections import defaultdict, deque
from collections.abc import Iterable
from zlib import crc32

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.search.front import Point, Points, as_points, non_dominated, point_of
from fabricsearch.search.residuals import Indices, Residuals
from fabricsearch.search.task import Task
from fabricsearch.search.traits import Traits
from fabricsearch.search.waves import MANY, band_wave, front_wave
from fabricsearch.simulate.result import SCORED_STAGES, Result

EARLY_WAVES = (0.75, 0.9, 0.97)
"""The shares of the screens after which a wave goes out, so that little is left for the end."""
_FIRST_SCORES, _MOST_SCORES = 100, 1500
"""Guesses wait for so many fine scores, or for half of those asked for, and use at most the second.
Their work grows with its cube."""
_COST = 0
_ENCODE = msgspec.msgpack.Encoder().encode
_DIGITS = 9
"""Scores that agree so far are a tie, as the order of a sum moves their last bits."""


class _Queue:
    """One stage's re-checks, by key."""

    def __init__(self) -> None:
        self.pending: dict[str, Task] = {}
        """Queued or running."""
        self.ended: dict[str, Point | None] = {}
        """With their scores, if they have any."""
        self.waiting: deque[Task] = deque()

    def take(self) -> Task | None:
        while self.waiting:
            if (task := self.waiting.popleft()).key in self.pending:
                return task
        return None


class Rechecks:
    """Re-checks users' designs, each textbook family's own front, and then waves.

    A wave covers the screen's front, and the band: whatever the fine front might still fail to
    match. The band leaves out a wiring that ties with a cheaper one of the same tiers, as its side
    links do nothing, and it could win only by its hash seeds. Whoever settles a question may
    request more, at any stage.
    """

    def __init__(self) -> None:
        self._tasks: list[Task] = []
        self._screen_points = array("d")
        self._frames = array("q")
        self._traits = Traits()
        self._index: dict[str, int] = {}
        self._builds: dict[str, list[Point]] = defaultdict(list)
        """The screen scores of each textbook family's builds."""
        self._bounds: dict[str, Task] = {}
        """The screens that would confirm them."""
        self._queues = {stage: _Queue() for stage in SCORED_STAGES}
        self._fine, self._pending = self._queues["fine"].ended, self._queues["fine"].pending
        self.abandoned: set[str] = set()
        """The keys of those that could not be run."""
        self._screens_reviewed = 0
        self._pending_reviewed = 0
        """After the last review, or 0 if that asked for nothing."""
        self._was_full = False
        """Whether the last wave left some of the band for the next."""
        self._changed = False

    @property
    def pending(self) -> int:
        """Re-checks that are queued or running."""
        return sum(len(queue.pending) for queue in self._queues.values())

    @property
    def complete(self) -> bool:
        """Whether the last review was of everything, and all that it asked for is saved."""
        return not self._changed and not self.pending

    def queued(self) -> list[Task]:
        """Those that wait for a worker, in order."""
        queues = self._queues.values()
        return [task for queue in queues for task in queue.waiting if task.key in queue.pending]

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        if result.stage == "bound":
            self._bounds[result.key] = Task.recheck("screen", result)
            return
        point, queue = point_of(result), self._queues[result.stage]
        self._changed |= result.stage != "final"
        queue.ended[result.key] = point
        queue.pending.pop(result.key, None)
        self.abandoned.discard(result.key)
        if result.stage == "screen" and point and result.key not in self._index:
            task = Task.recheck("fine", result)
            self._traits.designs.append(result.design)
            self._index[result.key] = len(self._tasks)
            self._tasks.append(task)
            self._screen_points.extend(point)
            self._frames.append(frame_of(result.design))
            leads_family = result.known_as and self._add_build(result.known_as, point)
            if leads_family or result.source == "user":
                self.request(task)

    def request(self, task: Task) -> None:
        """Queue a re-check, unless it is saved or pending."""
        queue = self._queues[task.stage]
        if task.key and task.key not in queue.ended and task.key not in queue.pending:
            queue.pending[task.key] = task
            queue.waiting.append(task)

    def request_screened(self, key: str, is_own: bool) -> None:
        """Re-check a wiring that has been told, perhaps as a user's. A bound is only screened."""
        if key in self._index:
            task = self._tasks[self._index[key]]
            self.request(replace(task, source="user") if is_own else task)
        elif key in self._bounds:
            self.request(self._bounds[key])

    def owns(self, task: Task) -> bool:
        """Whether it is a re-check, or the screen of a bound."""
        return task.stage != "screen" or task.key in self._bounds

    def take(self) -> Task | None:
        """The next re-check to run."""
        return next(filter(None, map(_Queue.take, self._queues.values())), None)

    def give_back(self, task: Task) -> None:
        """Queue a re-check again, as its worker was lost."""
        queue = self._queues[task.stage]
        if task.key in queue.pending and task not in queue.waiting:
            queue.waiting.appendleft(task)

    def abandon(self, task: Task) -> None:
        """Stop waiting for a re-check that cannot be run."""
        queue = self._queues[task.stage]
        if task.key and queue.pending.pop(task.key, None):
            queue.ended[task.key] = None
            self.abandoned.add(task.key)
            self._changed = True

    def review(self, screens_to_come: int) -> None:
        """Queue a wave, if one is due."""
        if not self._changed or not self._is_due(screens_to_come):
            return
        screen = np.array(self._screen_points).reshape(-1, 3)
        asked, stragglers = self._indices([*self._scored(), *self._pending]), self.pending
        members = self._unasked(np.flatnonzero(non_dominated(screen)))
        self._request_all(front_wave(screen, members, asked), screen)
        band = self._band(screen)
        self._request_all(band, screen)
        self._was_full = len(band) == MANY or (self.pending > 0 and len(self._fine) < _FIRST_SCORES)
        self._screens_reviewed = len(screen)
        self._pending_reviewed = self.pending if self.pending > stragglers else 0
        self._changed = screens_to_come > 0

    def _add_build(self, family: str, point: Point) -> bool:
        """Whether no earlier build of the family dominates this one."""
        self._builds[family].append(point)
        return bool(non_dominated(as_points(self._builds[family]))[-1])

    def _is_due(self, screens_to_come: int) -> bool:
        """The last wave's stragglers do not hold the next one up."""
        screens, reviewed = len(self._tasks), self._screens_reviewed
        total, is_in = screens + screens_to_come, 4 * self.pending <= self._pending_reviewed
        if not screens_to_come:
            return screens > reviewed or is_in
        if any(reviewed < share * total <= screens for share in EARLY_WAVES):
            return True
        is_closing = reviewed >= EARLY_WAVES[-1] * total and self._pending_reviewed > self.pending
        return is_in and (self._was_full or is_closing)

    def _band(self, screen: Points) -> Indices:
        scored = self._scored()
        if not scored or len(scored) < min(_FIRST_SCORES, self.pending):
            return self._indices([])
        checked, fine = self._indices(scored), as_points(scored.values())
        residuals = Residuals(screen, self._traits, checked[-_MOST_SCORES:], fine[-_MOST_SCORES:])
        candidates = self._unasked(cheapest_of_ties(screen, np.array(self._frames)))
        return band_wave(residuals, candidates, self._indices(self._pending), fine)

    def _request_all(self, indices: Indices, screen: Points) -> None:
        """The dearest first: they have the most links, and so take longest."""
        for index in indices[np.argsort(-screen[indices, _COST], kind="stable")].tolist():
            self.request(self._tasks[index])

    def _scored(self) -> dict[str, Point]:
        return {key: point for key, point in self._fine.items() if point and key in self._index}

    def _unasked(self, indices: Indices) -> Indices:
        return indices[~np.isin(indices, self._indices([*self._fine, *self._pending]))]

    def _indices(self, keys: Iterable[str]) -> Indices:
        return np.array([self._index[key] for key in keys if key in self._index], dtype=np.intp)


def frame_of(design: Design) -> int:
    """The same for genomes that differ only in their side links, and in every process."""
    if not isinstance(design, Genome):
        return crc32(_ENCODE(design))
    return crc32(_ENCODE([replace(t, dimensions=()) if t.dimensions else t for t in design.tiers]))


def cheapest_of_ties(screen: Points, frames: NDArray[np.int64]) -> Indices:
    """The wirings that cost least among those of their frame, step time and resilience."""
    scores = screen[:, 1:].round(_DIGITS)
    order = np.lexsort((screen[:, _COST], scores[:, 1], scores[:, 0], frames))
    starts = np.ones(len(order), dtype=np.bool_)
    starts[1:] = (np.diff(scores[order], axis=0) != 0).any(axis=1) | (np.diff(frames[order]) != 0)
    costs = screen[order, _COST]
    return np.sort(order[costs <= costs[starts][np.cumsum(starts) - 1]])
