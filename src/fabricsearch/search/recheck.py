"""Keep the re-checks that a campaign waits for, and decide when to add a wave of them."""

from array import array
from collections import defaultdict, deque
from collections.abc import Iterable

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
from fabricsearch.simulate.result import Result

EARLY_WAVES = (0.75, 0.9, 0.97)
"""The shares of the screens after which a wave goes out, so that little is left for the end."""
_FIRST_SCORES, _MOST_SCORES = 100, 1500
"""Guesses wait for so many fine scores, or for half of those asked for, and use at most the second.
Their work grows with its cube."""
_COST = 0
_DIGITS = 9
"""Scores that agree so far are a tie, as the order of a sum moves their last bits."""


class Rechecks:
    """Re-checks users' designs, each textbook family's own front, and then waves.

    A wave covers the screen's front, and the band: whatever the fine front might still fail to
    match. The band leaves out a wiring that ties with a cheaper one of the same tiers, as its side
    links do nothing, and it could win only by its hash seeds.
    """

    def __init__(self) -> None:
        self._tasks: list[Task] = []
        self._screen_points = array("d")
        self._frames = array("q")
        self._traits = Traits()
        self._index: dict[str, int] = {}
        self._builds: dict[str, list[Point]] = defaultdict(list)
        """The screen scores of each textbook family's builds."""
        self._fine: dict[str, Point | None] = {}
        self._pending: dict[str, Task] = {}
        self._queue: deque[Task] = deque()
        self._screens_reviewed = 0
        self._pending_reviewed = 0
        """After the last review, or 0 if that asked for nothing."""
        self._was_full = False
        """Whether the last wave left some of the band for the next."""
        self._changed = False

    @property
    def pending(self) -> int:
        """Re-checks that are queued or running."""
        return len(self._pending)

    @property
    def complete(self) -> bool:
        """Whether the last review was of everything, and all that it asked for is saved."""
        return not self._changed and not self._pending

    def queued(self) -> list[Task]:
        """Those that wait for a worker, in order."""
        return [task for task in self._queue if task.key in self._pending]

    def tell(self, result: Result) -> None:
        """Take in a saved result of either stage."""
        point = point_of(result)
        self._changed = True
        if result.stage == "fine":
            self._fine[result.key] = point
            self._pending.pop(result.key, None)
        elif point and result.key not in self._index:
            source = "search" if result.source == "reused" else result.source
            task = Task("fine", result.design, source, result.known_as, result.key)
            self._traits.designs.append(result.design)
            self._index[result.key] = len(self._tasks)
            self._tasks.append(task)
            self._screen_points.extend(point)
            self._frames.append(_frame_of(result.design))
            leads_family = result.known_as and self._add_build(result.known_as, point)
            if leads_family or result.source == "user":
                self.request(task)

    def request(self, task: Task) -> None:
        """Queue a re-check, unless it is saved or pending."""
        if task.key and task.key not in self._fine and task.key not in self._pending:
            self._pending[task.key] = task
            self._queue.append(task)

    def request_own(self, key: str) -> None:
        """The same for a screened wiring, as a user's."""
        if key in self._index:
            self.request(replace(self._tasks[self._index[key]], source="user"))

    def take(self) -> Task | None:
        """The next re-check to run."""
        while self._queue:
            if (task := self._queue.popleft()).key in self._pending:
                return task
        return None

    def give_back(self, task: Task) -> None:
        """Queue a re-check again, as its worker was lost."""
        if task.key in self._pending and task not in self._queue:
            self._queue.appendleft(task)

    def abandon(self, task: Task) -> None:
        """Stop waiting for a re-check that cannot be run."""
        if task.key and self._pending.pop(task.key, None):
            self._fine[task.key] = None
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
        candidates = self._unasked(_cheapest_of_ties(screen, np.array(self._frames)))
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


def _frame_of(design: Design) -> int:
    """The same for genomes that differ only in their side links."""
    if not isinstance(design, Genome):
        return hash(design)
    return hash(tuple([replace(t, dimensions=()) if t.dimensions else t for t in design.tiers]))


def _cheapest_of_ties(screen: Points, frames: NDArray[np.int64]) -> Indices:
    """The wirings that cost least among those of their frame, step time and resilience."""
    scores = screen[:, 1:].round(_DIGITS)
    order = np.lexsort((screen[:, _COST], scores[:, 1], scores[:, 0], frames))
    starts = np.ones(len(order), dtype=np.bool_)
    starts[1:] = (np.diff(scores[order], axis=0) != 0).any(axis=1) | (np.diff(frames[order]) != 0)
    costs = screen[order, _COST]
    return np.sort(order[costs <= costs[starts][np.cumsum(starts) - 1]])
