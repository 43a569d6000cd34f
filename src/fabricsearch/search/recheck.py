"""Keep the re-checks that a campaign waits for, and run the race for its fine front."""

from collections import defaultdict, deque
from itertools import compress

import numpy as np
from msgspec.structs import replace

from fabricsearch.fabric.design import Design
from fabricsearch.search.front import Point, as_points, non_dominated, point_of
from fabricsearch.search.race.estimates import Estimates
from fabricsearch.search.race.front import blind_spots, cover, riskiest
from fabricsearch.search.race.table import Places, Table
from fabricsearch.search.stillness import late_finds
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import RECHECKS, SCREENS, Result, Stage

EARLY_STARTS = (0.85, 0.985)
"""After these shares of the budget, the race is run on the wirings so far. An earlier start scores
more that the search then beats, and the last keeps the slowest screens from holding it up."""
_LAST_STARTS = 4
"""After those, it starts again whenever the screens to come fall by this factor."""
A_ROUND = 200
"""So many wirings are chosen at once. Their scores improve the estimates of the rest."""
_FIRST_SCORES = 100
"""Estimates wait for so many fine scores, or for half of those asked for."""
LIMITED_WORK_S = 600
"""Past a user's limit, the race goes on for so much counted work after the last new wiring."""
_LEAST_WORK_S = 0.1
"""A re-check counts as at least so much against that limit."""
_SLOW = 1.3
"""No shortlist has a wiring with over so many times the fastest step."""
_COST, _TIME = 0, 1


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
    """Re-checks users' designs at once, and the rest in rounds that overlap.

    The leading textbook builds and a cover of the screen's front are owed. The race chooses all
    others, until the fine front is unlikely to miss any. Whoever settles a question may request
    more, at any stage.
    """

    def __init__(self) -> None:
        self._tasks: dict[str, Task] = {}
        """For each wiring in the order of the log, its re-check, or the screen that comes first."""
        self._tables = {stage: Table() for stage in ("bound", "screen", "fine")}
        self._builds: dict[str, dict[str, Point]] = defaultdict(dict)
        """By family and key, the textbook builds' screen scores, or else their bounds."""
        self._unnamed: set[str] = set()
        """The builds whose saved screens do not name their family, so that users see no build."""
        self._queues = {stage: _Queue() for stage in ("screen", *RECHECKS)}
        self._fine, self._pending = self._queues["fine"].ended, self._queues["fine"].pending
        self._abandoned: set[tuple[str, bool]] = set()
        """Each key, and whether it is its order. A wiring is scored and ordered at once."""
        self._slow: set[str] = set()
        """The keys of the race's wirings that are too slow to bear on the pick."""
        self._work_s = self._earlier_work_s = 0.0
        """That of all fine scores, and of those from before the last new wiring."""
        self._is_limited = self._has_limited_round = False
        self.unchecked = 0
        """How many wirings a user's limit has kept out of the last round."""
        self._wirings_reviewed = 0
        self._pending_reviewed = 0
        """After the last review, or 0 if that asked for nothing."""
        self._was_full = False
        """Whether the last round left some risk for the next."""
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
        if result.spends and not self._has_limited_round:
            self._earlier_work_s = self._work_s
        if queue := self._queues.get(result.stage):
            queue.ended[result.key] = point
            queue.pending.pop(result.key, None)
            self._abandoned.discard((result.key, result.stage == "order"))
        if result.stage in self._tables:
            self._tables[result.stage].add(result)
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
        if task := self._tasks.get(key):
            self.request(replace(task, source="user") if is_own else task)

    def name_build(self, family: str, key: str) -> None:
        """A wiring that has been told turns out to be a textbook build."""
        if (task := self._tasks.get(key)) and not task.known_as:
            table = self._tables["screen" if task.stage == "fine" else "bound"]
            self._tasks[key] = replace(task, known_as=family)
            self._unnamed.add(key)
            self._builds[family][key], self._changed = table.point(key), True

    def owns(self, task: Task) -> bool:
        """Whether it is a re-check, or the screen of a bound."""
        return task.stage != "screen" or task.key in self._tables["bound"].places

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
        self._has_limited_round &= is_reached

    def renew(self) -> None:
        """The limit has been raised, so the race has its work again, even with no new wiring."""
        self._earlier_work_s = self._work_s
        self._changed |= bool(self.unchecked)

    def estimates(self) -> Estimates:
        """What the results so far say of every saved wiring. It takes about 0.1 s to make."""
        return Estimates(*self._tables.values())

    def review(self, screens_to_come: int) -> None:
        """Queue a round, if one is due."""
        if not self._changed or not self._is_due(screens_to_come):
            return
        self._has_limited_round, self._unforeseen = self._is_limited, None
        estimates, before = self.estimates(), len(self._racing())
        for builds in self._builds.values():
            named = {key: point for key, point in builds.items() if key not in self._unnamed}
            for key in self._leading(builds) + self._leading(named):
                self.request_screened(key)
        screen = estimates.points[~estimates.is_bound]
        asked = np.concatenate([estimates.checked, estimates.places(self._pending)])
        members = self._unasked(estimates, np.flatnonzero(non_dominated(screen)))
        self._request_all(estimates, cover(screen, members, asked[asked < len(screen)]))
        self._was_full = self._race(estimates)
        racing, self._wirings_reviewed = len(self._racing()), len(self._tasks)
        self._pending_reviewed = racing if racing > before else 0
        self._changed = screens_to_come > 0

    def unforeseen(self) -> list[Design]:
        """The late finds that keep the fine front from having settled, once the race is over.

        The wirings of the first half count at their fine scores, or else at their likely ones.
        """
        if self._changed or self._pending:
            return []
        if self._unforeseen is None:
            estimates, tasks = self.estimates(), self._tasks
            keys = [estimates.keys[place] for place in estimates.checked.tolist()]
            is_found = np.array([tasks[key].source != "user" for key in keys], np.bool_)
            checked, fine = estimates.checked[is_found], estimates.fine_points[is_found]
            half = estimates.places(list(tasks)[: len(tasks) // 2])
            early = half[~estimates.is_bound[half]]
            early = self._unasked(estimates, early[non_dominated(estimates.points[early])])
            earlier = np.concatenate([fine[np.isin(checked, half)], estimates.of(early).likely])
            members = non_dominated(fine)
            late = checked[members][late_finds(earlier, fine[members])]
            self._unforeseen = [tasks[estimates.keys[place]].design for place in late.tolist()]
        return self._unforeseen

    def _add(self, result: Result, point: Point) -> None:
        """A screen takes the place of its bound."""
        task = Task.recheck("screen" if result.stage == "bound" else "fine", result)
        family = self._tasks.get(result.key, task).known_as
        self._tasks[result.key] = task
        if result.known_as:
            self._builds[result.known_as][result.key] = point
            self._unnamed.discard(result.key)
        elif family:
            self.name_build(family, result.key)
        if result.source == "user":
            self.request(task)

    def _leading(self, builds: dict[str, Point]) -> list[str]:
        """A family's front. A bound stays on it until its screen takes its place."""
        builds = {key: point for key, point in builds.items() if key not in self.abandoned}
        return list(compress(builds, non_dominated(as_points(builds.values()))))

    def _racing(self) -> list[str]:
        """The keys of the pending re-checks, and of the bounds that are being screened."""
        return [*self._pending, *self._queues["screen"].pending]

    def _is_due(self, screens_to_come: int) -> bool:
        """The last round's stragglers do not hold the next one up."""
        wirings, reviewed = len(self._tasks), self._wirings_reviewed
        is_in = 4 * len(self._racing()) <= self._pending_reviewed
        if not screens_to_come:
            return wirings > reviewed or is_in
        total = wirings + screens_to_come
        is_passed = any(reviewed < share * total <= wirings for share in EARLY_STARTS)
        if reviewed >= EARLY_STARTS[-1] * total:
            is_passed = total - reviewed >= _LAST_STARTS * screens_to_come
        return is_passed or (is_in and self._was_full)

    def _race(self, estimates: Estimates) -> bool:
        """Request probes and the riskiest wirings. Whether many are left for later."""
        racing, known, self.unchecked = self._racing(), len(estimates.checked), 0
        is_open = estimates.unscored([*self._fine, *racing, *self.abandoned])
        most = estimates.enough_for(A_ROUND)
        chosen = (probes := blind_spots(estimates))[is_open[probes]]
        if is_informed := known >= max(1, min(_FIRST_SCORES, len(self._pending))):
            is_open[chosen] = False
            risky = riskiest(estimates, is_open, estimates.places(self._pending), most)
            chosen = np.concatenate([risky, chosen])
        room = len(chosen)
        if self._is_limited:
            each_s = max(_LEAST_WORK_S, self._work_s / max(1, len(self._fine)))
            left_s = LIMITED_WORK_S + self._earlier_work_s - self._work_s
            room = max(0, int(left_s / each_s) - len(racing))
        self._request_all(estimates, chosen[:room])
        self.unchecked = len(chosen[room:])
        return len(chosen[:room]) >= most or bool(self._pending and not is_informed)

    def _request_all(self, estimates: Estimates, places: Places) -> None:
        """The dearest first: they have the most links, and so take longest.

        Slow wirings go last, so that the finalists can be chosen and scored meanwhile.
        """
        points, keys = estimates.points, estimates.keys
        fastest_s = points[~estimates.is_bound, _TIME].min(initial=np.inf)
        self._slow.update(keys[n] for n in places[points[places, _TIME] > _SLOW * fastest_s])
        for place in places[np.argsort(-points[places, _COST], kind="stable")].tolist():
            self.request(self._tasks[keys[place]])

    def _unasked(self, estimates: Estimates, places: Places) -> Places:
        return places[~np.isin(places, estimates.places([*self._fine, *self._pending]))]
