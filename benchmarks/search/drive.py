"""Run an explorer against simulated workers, each of which takes a task's real CPU time."""

import heapq
from collections.abc import Iterator
from concurrent.futures import Future
from functools import partial
from itertools import count
from queue import SimpleQueue

from msgspec.structs import replace

from benchmarks.search.scorer import Score, Scorer
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Result

_QUEUED_A_CORE = 8

Scored = SimpleQueue[tuple[float, Task, Future[Score]]]


class Cluster:
    """Workers on a simulated clock, and the store's memory of which keys are saved."""

    def __init__(
        self, scorer: Scorer, workers: int, fine: bool = False, even: bool = False
    ) -> None:
        self._scorer = scorer
        self._workers = workers
        self._fine = fine
        self._even = even
        """Whether every task takes the same time instead."""
        self._saved: set[str] = set()
        self._order = count()
        self.now_s = 0.0
        self.unbuildable = 0

    def run(self, explorer: Explorer) -> Iterator[tuple[Result, float]]:
        """Each result as it is saved, with its CPU time, until the explorer has no more to ask."""
        scored: Scored = SimpleQueue()
        lookahead = _QUEUED_A_CORE * (self._scorer.cores - 1)
        scoring = 0
        ending: list[tuple[float, int, Task, Score]] = []
        while True:
            while scoring + len(ending) < self._workers and (task := explorer.ask(self._fine)):
                note = partial(_note, scored, self.now_s, task)
                self._scorer.submit(task).add_done_callback(note)
                scoring += 1
            while scoring and (scoring > lookahead or not ending or not scored.empty()):
                start_s, task, future = scored.get()
                scoring -= 1
                score = future.result()
                end_s = start_s + (1 if self._even else score.cpu_s)
                heapq.heappush(ending, (end_s, next(self._order), task, score))
            if not ending:
                return
            end_s, _, task, score = heapq.heappop(ending)
            self.now_s = max(self.now_s, end_s)
            if result := self.end(explorer, task, score):
                yield result, score.cpu_s

    def end(self, explorer: Explorer, task: Task, score: Score) -> Result | None:
        """Tell the explorer how a task ended. Returns its result, if that is saved."""
        explorer.took(task, score.cpu_s)
        if score.limit:
            self.unbuildable += 1
            explorer.unbuildable(task, score.limit, score.excess, "", score.best_case)
        elif task.stage == "screen" and score.key in self._saved and not task.key:
            explorer.duplicate(task, score.key)
        else:
            after_bound = task.stage == "screen" and score.key in self._saved
            self._saved.add(score.key)
            explorer.tell(result := replace(score.result(task), after_bound=after_bound))
            return result
        return None


def _note(scored: Scored, start_s: float, task: Task, future: Future[Score]) -> None:
    scored.put((start_s, task, future))
