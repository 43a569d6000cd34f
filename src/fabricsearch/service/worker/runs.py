"""The jobs' tasks in the pool of evaluators."""

from collections.abc import Iterator

from fabricsearch.service.pool.job import Pool
from fabricsearch.service.worker.job import Job, Phase
from fabricsearch.service.worker.pieces.machine import Pieces


class Runs:
    """Each run has a number that is never used again, so the pool can tell which were dropped."""

    def __init__(self, pool: Pool, numbers: Iterator[int], pieces: Pieces) -> None:
        self.jobs: dict[int, Job] = {}
        """By the number of each run."""
        self._pool, self._numbers, self._pieces = pool, numbers, pieces

    def begin(self, job: Job, campaign_json: bytes, team: str, urgent: bool) -> None:
        job.phase, job.number = Phase.KEYING, next(self._numbers)
        self.jobs[job.number], team = job, job.group_in(team)
        if job.earlier:
            job.phase = Phase.SCORING
            self._pool.reprice(
                job.number, campaign_json, job.design, job.earlier, team, job.overruns
            )
        else:
            self._pool.key(job.number, campaign_json, job.design, urgent, team, job.overruns)

    def score(self, job: Job, number: int) -> None:
        job.phase = Phase.SCORING
        self._pool.score(number, job.task.stage, job.task.terms, job.task.screened)

    def drop(self, job: Job) -> None:
        if job.number is not None:
            del self.jobs[job.number]
            job.pieces_s += self._pieces.end(job.number)
            self._pool.drop(job.number)
            job.number = None
