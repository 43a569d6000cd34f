"""Score designs with the production evaluator, on several cores, and never twice."""

import hashlib
import math
import sqlite3
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any

import msgspec
from filelock import FileLock
from msgspec import Struct

import fabricsearch
from benchmarks.search.raw import RawWiring
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.kernels.jit import cache_root
from fabricsearch.search.task import Task
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import in_turn
from fabricsearch.simulate.result import NO_FRONT, SIMULATOR, BestCase, PutOff, Result, Rivals

_WRITE_BATCH = 500
_WARM_UPS = 3
"""Loading kernels takes as long as 10,000 screens on 1,000 workers, so no task is charged it."""


class Score(Struct, frozen=True, array_like=True, gc=False):
    """A design's objectives and the CPU time that they took, or the limit that it breaks."""

    cpu_s: float
    limit: str = ""
    key: str = ""
    cost: float = 0
    step_time_s: float = 0
    resilience: float = 0
    is_bound: bool = False
    excess: float = 0
    best_case: BestCase | None = None
    work_s: float | None = None

    def result(self, task: Task) -> Result:
        """The result that a worker would save."""
        stage = "bound" if self.is_bound else task.stage
        return Result(
            key=self.key,
            stage=stage,
            simulator=SIMULATOR[stage],
            step_time_s=self.step_time_s,
            resilience=self.resilience,
            cost=self.cost,
            work_s=self.work_s,
            known_as=task.known_as,
            source=task.source,
            design=task.design,
        )


def model_digest(campaign: Campaign) -> str:
    """Changes with anything that could change a score: the campaign, or the model's source."""
    root = Path(fabricsearch.__file__).parent
    files = [*(root / "fabric").rglob("*.py"), *(root / "simulate").rglob("*.py")]
    digest = hashlib.sha256(campaign.model_dump_json(exclude={"search"}).encode())
    for path in sorted(files):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:12]


class Scorer:
    """Scores tasks, through a cache on disk that all runs of a campaign share."""

    def __init__(self, campaign: Campaign, cores: int = 1, most_s: float = math.inf) -> None:
        """A screen that has taken `most_s` of processor time is refused as `slow`."""
        folder = cache_root() / "benchmark-scores"
        folder.mkdir(parents=True, exist_ok=True)
        self._cache = sqlite3.connect(folder / f"{model_digest(campaign)}.sqlite", timeout=600)
        with FileLock(folder / "lock"):  # Changing the journal mode does not wait for a busy file.
            self._cache.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF;"
                "CREATE TABLE IF NOT EXISTS scores (task PRIMARY KEY, score) WITHOUT ROWID"
            )
        self._unwritten: list[tuple[bytes, bytes]] = []
        self.cores = cores
        self.cpu_s: Counter[str] = Counter()
        """What the tasks took or once took, by the limit that they broke, if any."""
        _start(campaign, most_s)
        self._pool = ProcessPoolExecutor(cores) if cores > 1 else None
        self._not_searching_s = time.process_time()

    def spent_s(self) -> float:
        """Processor time of the tasks, and of whatever else this process has done since."""
        return self.cpu_s.total() + time.process_time() - self._not_searching_s

    def submit(self, task: Task) -> Future[Score]:
        """The task's score, now or when a core has worked it out."""
        asked = task.stage, task.design, None if task.terms is None else task.terms.most_s
        name = hashlib.sha256(msgspec.msgpack.encode(asked)).digest()[:16]
        future: Future[Score] = Future()
        if row := self._cache.execute("SELECT score FROM scores WHERE task = ?", [name]).fetchone():
            score = msgspec.msgpack.decode(row[0], type=Score)
            self.cpu_s[score.limit] += score.cpu_s
            future.set_result(score)
            return future
        if self._pool:
            future = self._pool.submit(_score, task)
        else:
            future.set_result(score := _score(task))
            self._not_searching_s += score.cpu_s
        future.add_done_callback(partial(self._remember, name))
        if len(self._unwritten) >= _WRITE_BATCH:
            self._write()
        return future

    def score_all(self, tasks: list[Task]) -> list[Score]:
        """Every task's score."""
        return [future.result() for future in [self.submit(task) for task in tasks]]

    def screen_all(self, designs: list[Design], rivals: Rivals = NO_FRONT) -> list[Score]:
        """Every design's screen score, under the search's limits on effort."""
        return self.score_all([Task("screen", design, rivals=rivals) for design in designs])

    def close(self) -> None:
        """End the processes and save the newest scores."""
        if self._pool:
            self._pool.shutdown(cancel_futures=True)
        self._write()
        self._cache.close()

    def _remember(self, name: bytes, future: Future[Score]) -> None:
        """What depends on the front of one run is not kept."""
        if future.cancelled():
            return
        score = future.result()
        self.cpu_s[score.limit] += score.cpu_s
        if score.limit not in ("beaten", "effort", "slow") and not score.is_bound:
            self._unwritten.append((name, msgspec.msgpack.encode(score)))

    def _write(self) -> None:
        rows = [self._unwritten.pop() for _ in range(len(self._unwritten))]
        with self._cache:
            self._cache.executemany("INSERT OR REPLACE INTO scores VALUES (?, ?)", rows)


_evaluator: Evaluator
_most_s: float
_started: float
_by_key: dict[tuple[str, str], Score] = {}
"""In the paper's encoding, most vectors repeat a wiring."""


def _start(campaign: Campaign, most_s: float) -> None:
    """The pool's processes are forked, so they inherit the evaluator."""
    global _evaluator, _most_s
    _evaluator, _most_s = Evaluator(campaign, _until_slow), math.inf
    for build in islice(textbook_builds(campaign), _WARM_UPS):
        _score(Task("screen", build.genome, rivals=NO_FRONT))
    _by_key.clear()
    _most_s = most_s


def _until_slow(*arguments: Any) -> Iterator[Any]:
    for answer in in_turn(*arguments):
        if time.process_time() > _started + _most_s:
            raise Unbuildable("slow", "the benchmark does not wait for it")
        yield answer


def _score(task: Task) -> Score:
    global _started
    started = time.process_time()
    _started = started if task.stage == "screen" else math.inf
    design = task.design.cable_list() if isinstance(task.design, RawWiring) else task.design
    try:
        candidate = _evaluator.prepare(design)
        known = _by_key.get((task.stage, candidate.wiring.key))
        if known and (task.rivals or not known.is_bound):
            return known
        result = _evaluator.score(candidate, task.stage, task.terms)
    except Unbuildable as error:
        best = error.best_case if isinstance(error, PutOff) else None
        return Score(
            time.process_time() - started, error.limit, excess=error.excess, best_case=best
        )
    cpu_s = time.process_time() - started
    if result.outcome == "failed":
        return Score(cpu_s, "routes")
    scores, is_bound = (result.cost, result.step_time_s, result.resilience), result.stage == "bound"
    score = Score(cpu_s, "", result.key, *scores, is_bound=is_bound, work_s=result.work_s)
    _by_key[task.stage, result.key] = score
    return score
