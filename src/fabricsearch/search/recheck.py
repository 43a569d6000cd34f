"""Keep the re-checks that a campaign waits for, and decide when to add a wave of them."""

import math
from array import array
from collections import defaultdict, deque
from collections.abc import Iterable
from itertools import compress
from zlib import crc32

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.search.front import Point, Points, as_points, non_dominated, point_of
from fabricsearch.search.match import matched
from fabricsearch.search.residuals import Indices, Residuals
from fabricsearch.search.stillness import late_finds
from fabricsearch.search.task import Task
from fabricsearch.search.traits import Traits
from fabricsearch.search.waves import MANY, band_wave, front_wave
from fabricsearch.simulate.result import RECHECKS, SCREENS, Result, Stage

EARLY_WAVES = (0.85, 0.985)
"""The shares of the budget after which a wave goes out. Earlier ones re-check more wirings that
the search then beats, and the last keeps the slowest screens from holding up the re-checks."""
_LAST_WAVES = 4
"""After those, the front is covered again whenever the screens to come fall by this factor."""
_EARLY = 0.02
"""A wave is early if the wirings will still grow by this share."""
_FIRST_SCORES = 100
"""Guesses wait for so many fine scores, or for half of those asked for."""
_EARLY_BOUNDS, _LATE_BOUNDS = 8000, 100_000
"""Each early wave weighs another sample of so many bounds, as does each after the last screen."""
CHEAP_S = 0.1
"""Of a re-check's counted work. Above it, a match near the fastest need not be as close."""
_STILL_WAVES = 4
"""The band ends once the fine front of so many waves ago matches all of today's."""
LIMITED_WORK_S = 600
"""Past a user's limit, the band goes on for so much counted work after the last new wiring."""
_SLOW = 1.3
"""Times the fastest step. No shortlist has a wiring that is slower."""
_COST, _TIME = 0, 1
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
        self.last: deque[Task] = deque()
        """These wait for all the others."""

    def take(self) -> Task | None:
        while waiting := self.waiting or self.last:
            if (task := waiting.popleft()).key in self.pending:
                return task
        return None


class Rechecks:
    """Re-checks users' designs at once, and the rest in waves.

    A wave takes the leading textbook builds, a cover of the screen's front, and the band:
    wirings that the fine front might still fail to match. Waves go on until that front stops
    gaining. The band leaves out a wiring that ties with a cheaper one of the same tiers, as its
    side links do nothing, and it could win only by its hash seeds. Whoever settles a question may
    request more, at any stage.
    """

    def __init__(self) -> None:
        self._tasks: list[Task] = []
        """For each wiring, its re-check, or the screen that must come first."""
        self._screen_points = array("d")
        self._frames = array("q")
        self._traits = Traits()
        self._index: dict[str, int] = {}
        self._builds: dict[str, dict[str, Point]] = defaultdict(dict)
        """By family and key, the textbook builds' screen scores, or else their bounds."""
        self._unnamed: set[str] = set()
        """The builds whose saved screens do not name their family, so that users see no build."""
        self._is_bound = bytearray()
        """Whether that is still all that a wiring has."""
        self._had_bounds: set[str] = set()
        self._bounds_weighed = 0
        self._queues = {stage: _Queue() for stage in ("screen", *RECHECKS)}
        self._fine, self._pending = self._queues["fine"].ended, self._queues["fine"].pending
        self._abandoned: set[tuple[str, bool]] = set()
        """Each key, and whether it is its order. A wiring is scored and ordered at once."""
        self._slow: set[str] = set()
        """The keys of the waves' wirings that are too slow to bear on the pick."""
        self._work_s = self._earlier_work_s = 0.0
        """That of all fine scores, and of those from before the last new wiring."""
        self._is_limited = self._has_limited_wave = False
        self.unchecked = 0
        """How many wirings a user's limit has kept out of the last wave."""
        self._fronts: deque[Points] = deque(maxlen=_STILL_WAVES + 1)
        """The fine front at each wave since the last screen."""
        self._wirings_reviewed = 0
        self._pending_reviewed = 0
        """After the last review, or 0 if that asked for nothing."""
        self._was_full = False
        """Whether the last wave left some of the band for the next."""
        self._changed = False
        self._unforeseen: list[Design] | None = None

    @property
    def abandoned(self) -> set[str]:
        """The keys of those that could not be run."""
        return {key for key, _ in self._abandoned}

    @property
    def pending(self) -> int:
        """Re-checks that are queued or running."""
        return sum(len(queue.pending) for queue in self._queues.values())

    @property
    def pending_for_the_pick(self) -> int:
        """Those that could change the choice of finalists."""
        return len((self._pending.keys() | self._queues["screen"].pending.keys()) - self._slow)

    @property
    def complete(self) -> bool:
        """Whether the last review was of everything, and all that it asked for is saved."""
        return not self._changed and not self.pending

    def queued(self) -> list[Task]:
        """Those that wait for a worker, in order."""
        queues = self._queues.values()
        return [task for q in queues for task in q.waiting + q.last if task.key in q.pending]

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        point = point_of(result)
        self._changed |= result.stage not in ("final", "order")
        if result.spends and not self._has_limited_wave:
            self._earlier_work_s = self._work_s
        if queue := self._queues.get(result.stage):
            queue.ended[result.key] = point
            queue.pending.pop(result.key, None)
            self._abandoned.discard((result.key, result.stage == "order"))
        if result.stage == "fine":
            self._work_s += result.work_s or 0
        elif point and result.stage in SCREENS:
            self._add(result, point)

    def request(self, task: Task) -> None:
        """Queue a re-check, unless it is saved or pending."""
        queue = self._queues[task.stage]
        if task.key and task.key not in queue.ended and task.key not in queue.pending:
            queue.pending[task.key] = task
            (queue.last if task.key in self._slow else queue.waiting).append(task)

    def request_screened(self, key: str, is_own: bool = False) -> None:
        """Re-check a wiring that has been told, perhaps as a user's. A bound is only screened."""
        if key in self._index:
            task = self._tasks[self._index[key]]
            self.request(replace(task, source="user") if is_own else task)

    def name_build(self, family: str, key: str) -> None:
        """A wiring that has been told turns out to be a textbook build."""
        if (place := self._index.get(key)) is not None and not self._tasks[place].known_as:
            cost, step_time_s, fragility = self._screen_points[3 * place : 3 * place + 3]
            self._tasks[place] = replace(self._tasks[place], known_as=family)
            self._unnamed.add(key)
            self._builds[family][key], self._changed = (cost, step_time_s, fragility), True

    def owns(self, task: Task) -> bool:
        """Whether it is a re-check, or the screen of a bound."""
        return task.stage != "screen" or task.key in self._had_bounds

    def take(self) -> Task | None:
        """The next re-check to run. Final scores take longest, so they go first."""
        stages: tuple[Stage, ...] = "final", "order", "screen", "fine"
        return next(filter(None, (self._queues[stage].take() for stage in stages)), None)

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
            self._abandoned.add((task.key, task.stage == "order"))
            self._changed = True

    def limit(self, is_reached: bool) -> None:
        """Say whether the campaign has used up its minutes or core-hours."""
        self._changed |= bool(self.unchecked) and not is_reached
        self._is_limited = is_reached
        self._has_limited_wave &= is_reached

    def renew(self) -> None:
        """The limit has been raised, so the band has its work again, even with no new wiring."""
        self._earlier_work_s = self._work_s
        self._changed |= bool(self.unchecked)

    def review(self, screens_to_come: int) -> None:
        """Queue a wave, if one is due."""
        if not self._changed or not self._is_due(screens_to_come):
            return
        self._has_limited_wave, self._unforeseen = self._is_limited, None
        screen, stragglers = np.array(self._screen_points).reshape(-1, 3), len(self._pending)
        for builds in self._builds.values():
            named = {key: point for key, point in builds.items() if key not in self._unnamed}
            for key in self._leading(builds) + self._leading(named):
                self.request_screened(key)
        asked = self._indices([*self._scored(), *self._pending])
        screened = np.flatnonzero(~np.array(self._is_bound, np.bool_))
        members = self._unasked(screened[non_dominated(screen[screened])])
        self._request_all(front_wave(screen, members, asked), screen)
        is_full = self._request_band(screen, screened, screens_to_come)
        pending = len(self._pending)
        self._was_full = is_full or (pending > 0 and len(self._fine) < _FIRST_SCORES)
        self._wirings_reviewed = len(self._tasks)
        self._pending_reviewed = pending if pending > stragglers else 0
        self._changed = screens_to_come > 0

    def unforeseen(self) -> list[Design]:
        """The late finds that keep the fine front from having settled, once the waves are over.

        The wirings of the first half count at their fine scores, or else at their likely ones.
        """
        if self._changed or self._pending:
            return []
        tasks, index = self._tasks, self._index
        scored = {
            k: point for k, point in self._scored().items() if tasks[index[k]].source != "user"
        }
        if self._unforeseen is None and scored:
            screen = np.array(self._screen_points).reshape(-1, 3)
            checked, fine, half = (
                self._indices(scored),
                as_points(scored.values()),
                len(screen) // 2,
            )
            early = np.flatnonzero(~np.array(self._is_bound[:half], np.bool_))
            early = self._unasked(early[non_dominated(screen[early])])
            likely = Residuals(screen, self._traits, checked, fine).guess(early).scores()
            earlier, members = np.concatenate([fine[checked < half], likely]), non_dominated(fine)
            late = checked[members][late_finds(earlier, fine[members])]
            self._unforeseen = [tasks[place].design for place in late.tolist()]
        return self._unforeseen or []

    def _add(self, result: Result, point: Point) -> None:
        """A screen takes the place of its bound."""
        is_bound = result.stage == "bound"
        task = Task.recheck("screen" if is_bound else "fine", result)
        frame, family = 0 if is_bound else frame_of(result.design), None
        if (place := self._index.setdefault(result.key, len(self._tasks))) == len(self._tasks):
            self._tasks.append(task)
            self._traits.designs.append(result.design)
            self._screen_points.extend(point)
            self._is_bound.append(is_bound)
            self._frames.append(frame)
        else:
            family = self._tasks[place].known_as
            self._tasks[place], self._traits.designs[place] = task, result.design
            self._screen_points[3 * place : 3 * place + 3] = array("d", point)
            self._is_bound[place], self._frames[place] = is_bound, frame
        if is_bound:
            self._had_bounds.add(result.key)
        if result.known_as:
            self._builds[result.known_as][result.key] = point
            self._unnamed.discard(result.key)
        elif family:
            self.name_build(family, result.key)
        if result.source == "user":
            self.request(task)

    @property
    def _each_s(self) -> float:
        """The mean counted work of a re-check."""
        return self._work_s / len(self._fine) if self._fine else math.inf

    def _leading(self, builds: dict[str, Point]) -> list[str]:
        """A family's front. A bound stays on it until its screen takes its place."""
        builds = {key: point for key, point in builds.items() if key not in self.abandoned}
        return list(compress(builds, non_dominated(as_points(builds.values()))))

    def _is_due(self, screens_to_come: int) -> bool:
        """The last wave's stragglers do not hold the next one up."""
        wirings, reviewed = len(self._tasks), self._wirings_reviewed
        is_in = 4 * len(self._pending) <= self._pending_reviewed
        if not screens_to_come:
            return wirings > reviewed or (is_in and not self._queues["screen"].pending)
        total = wirings + screens_to_come
        is_passed = any(reviewed < share * total <= wirings for share in EARLY_WAVES)
        if reviewed >= EARLY_WAVES[-1] * total:
            is_passed = total - reviewed >= _LAST_WAVES * screens_to_come
        return is_passed or (is_in and self._was_full)

    def _request_band(self, screen: Points, screened: Indices, screens_to_come: int) -> bool:
        """Whether some is left for the next wave. Bounds are screened, to be weighed in that."""
        if screens_to_come or self.unchecked or len(self._tasks) > self._wirings_reviewed:
            self._fronts.clear()
        scored, each_s, self.unchecked = self._scored(), max(CHEAP_S, self._each_s), 0
        if not scored or len(scored) < min(_FIRST_SCORES, len(self._pending)):
            return False
        checked, fine = self._indices(scored), as_points(scored.values())
        self._fronts.append(front := fine[non_dominated(fine)])
        if len(self._fronts) > _STILL_WAVES and matched(self._fronts[0], front).all():
            return False
        residuals = Residuals(screen, self._traits, checked, fine)
        untied = screened[cheapest_of_ties(screen[screened], np.array(self._frames)[screened])]

        def wave(candidates: Indices) -> int:
            pending = self._indices(self._pending)
            price = each_s / CHEAP_S
            chosen = band_wave(residuals, candidates, pending, fine, price)
            left_s = LIMITED_WORK_S + self._earlier_work_s - self._work_s
            room = max(0, int(left_s / each_s) - len(pending))
            most = room if self._is_limited else MANY
            self._request_all(chosen[:most], screen)
            self.unchecked += len(chosen[most:])
            return len(chosen)

        is_full = wave(self._unasked(untied)) == MANY
        is_early = screens_to_come > _EARLY * len(self._tasks)
        if is_early or not (screens_to_come or is_full):
            bounds = np.flatnonzero(self._is_bound)
            stride = 1 + len(bounds) // (_EARLY_BOUNDS if is_early else _LATE_BOUNDS)
            self._bounds_weighed += 1
            wave(bounds[self._bounds_weighed % stride :: stride])
        return is_full

    def _request_all(self, indices: Indices, screen: Points) -> None:
        """The dearest first: they have the most links, and so take longest.

        Slow wirings go last, so that the finalists can be chosen and scored meanwhile.
        """
        slow = indices[screen[indices, _TIME] > _SLOW * screen[:, _TIME].min(initial=np.inf)]
        self._slow.update(self._tasks[index].key or "" for index in slow.tolist())
        for index in indices[np.argsort(-screen[indices, _COST], kind="stable")].tolist():
            self.request(self._tasks[index])

    def _scored(self) -> dict[str, Point]:
        screens = self._queues["screen"].ended
        return {key: point for key, point in self._fine.items() if point and screens.get(key)}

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
