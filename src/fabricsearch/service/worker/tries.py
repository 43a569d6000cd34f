"""The jobs' tasks in the pool of evaluators: one for each, or several once it has stalled."""

from collections.abc import Callable, Iterator
from typing import Protocol

from fabricsearch.fabric.design import Design
from fabricsearch.service.pool.job import Scoring
from fabricsearch.service.worker.job import Job, Phase
from fabricsearch.simulate.result import Rivals

STRIKES = 3


class Pool(Protocol):
    """The evaluators. These calls only give orders: outcomes come back later as events."""

    processes: int
    capacity: int

    def key(self, task: int, campaign_json: bytes, design: Design, urgent: bool) -> None: ...
    def score(self, task: int, step: Scoring, rivals: Rivals | None) -> None: ...
    def drop(self, task: int) -> None: ...


class Tries:
    """Each try has a number that is never used again, so the pool can tell which were dropped."""

    def __init__(
        self, pool: Pool, numbers: Iterator[int], text_of: Callable[[str], bytes | None]
    ) -> None:
        self.jobs: dict[int, Job] = {}
        """By the number of each try."""
        self._pool, self._numbers, self._text_of = pool, numbers, text_of

    def begin(self, job: Job, urgent: bool) -> None:
        text, number = self._text_of(job.campaign), next(self._numbers)
        assert text is not None
        job.tries.append(number)
        self.jobs[number] = job
        self._pool.key(number, text, job.design, urgent)

    def begin_the_rest(self, job: Job) -> None:
        """None replaces one that was killed, so the last is never crowded out by the others."""
        while not job.is_crowded and job.strikes + len(job.tries) < STRIKES:
            self.begin(job, urgent=False)

    def score(self, job: Job, number: int) -> None:
        job.phase = Phase.SCORING
        self._pool.score(number, "best_case" if job.is_put_off else job.task.stage, job.task.rivals)

    def ended(self, number: int) -> None:
        self.jobs.pop(number).tries.remove(number)

    def drop(self, job: Job, but_for: int | None = None) -> None:
        for number in [number for number in job.tries if number != but_for]:
            self.ended(number)
            self._pool.drop(number)
