"""Run an explorer against simulated workers, each of which takes a task's real CPU time."""

import heapq
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future
from itertools import count

from benchmarks.search.scorer import Score, Scorer
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Result

_QUEUED_A_CORE = 32


class Cluster:
    """Workers on a simulated clock, and the store's memory of which keys are saved."""

    def __init__(self, scorer: Scorer, workers: int, fine: bool = False) -> None:
        self._scorer = scorer
        self._workers = workers
        self._fine = fine
        self._saved: set[str] = set()
        self._order = count()
        self.now_s = 0.0
        self.unbuildable = 0

    def run(self, explorer: Explorer) -> Iterator[tuple[Result, float]]:
        """Each result as it is saved, with its CPU time, until the explorer has no more to ask."""
        lookahead = _QUEUED_A_CORE * (self._scorer.cores - 1)
        started: deque[tuple[float, Task, Future[Score]]] = deque()
        ending: list[tuple[float, int, Task, Score]] = []
        while True:
            while len(started) + len(ending) < self._workers and (task := explorer.ask(self._fine)):
                started.append((self.now_s, task, self._scorer.submit(task)))
            while started and (len(started) > lookahead or not ending):
                start_s, task, future = started.popleft()
                score = future.result()
                heapq.heappush(ending, (start_s + score.cpu_s, next(self._order), task, score))
            if not ending:
                return
            end_s, _, task, score = heapq.heappop(ending)
            self.now_s = max(self.now_s, end_s)
            if result := self._end(explorer, task, score):
                yield result, score.cpu_s

    def _end(self, explorer: Explorer, task: Task, score: Score) -> Result | None:
        if score.limit:
            self.unbuildable += 1
            explorer.unbuildable(task, score.limit)
        elif task.stage == "screen" and score.key in self._saved:
            explorer.duplicate(task, score.key)
        else:
            self._saved.add(score.key)
            explorer.tell(result := score.result(task))
            return result
        return None
