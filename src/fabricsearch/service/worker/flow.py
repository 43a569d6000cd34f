"""Flow control: a worker adds nothing to the queue of a server that is behind. It has no clock."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import islice

from fabricsearch.service.common.timing import RENEW_S
from fabricsearch.service.wire.protocol import Echo
from fabricsearch.service.worker.job import Job

_CLAIMS_AN_EVALUATOR, _LEAST_CLAIMS = 8, 32


class Receipts:
    """How far each server has read. A repeat of what it has yet to read would only slow it."""

    def __init__(self, send: Callable[[tuple[str, Echo]], object]) -> None:
        self._send = send
        self._read_until: dict[str, float] = defaultdict(lambda: -math.inf)
        self._asked_at: dict[str, float] = defaultdict(lambda: -math.inf)

    def has_read(self, url: str, sent_at: float, now: float) -> bool:
        """Whether the server is known to have read what was sent then. If not, ask it."""
        if sent_at <= self._read_until[url]:
            return True
        if now >= self._asked_at[url] + RENEW_S / 2:
            self._asked_at[url] = now
            self._send((url, Echo(now)))
        return False

    def may_repeat(self, url: str, sent_at: float, now: float) -> bool:
        return now >= sent_at + RENEW_S and self.has_read(url, sent_at, now)

    def echoed(self, url: str, echo: Echo) -> None:
        self._read_until[url] = max(self._read_until[url], echo.sent_at)


class ClaimWindows:
    """Bounds the screens' claims that each partition has yet to answer.

    A submission follows a granted claim, so this bounds those too. The backlog of a slow partition
    then waits at the workers, where renewals, re-checks and users' evaluations pass it.
    """

    def __init__(self, evaluators: int) -> None:
        self._size = max(_LEAST_CLAIMS, _CLAIMS_AN_EVALUATOR * evaluators)
        self._queued: dict[int, dict[Job, None]] = {}
        """By partition, oldest first. None is empty."""
        self._unanswered: dict[int, set[Job]] = defaultdict(set)

    def __bool__(self) -> bool:
        return bool(self._queued)

    def __contains__(self, job: Job) -> bool:
        return job in self._queued.get(job.partition, ())

    @property
    def queued_at(self) -> float:
        """Of the oldest claim that has not been sent."""
        return min(next(iter(queue)).sent_at for queue in self._queued.values())

    def add(self, job: Job, now: float) -> None:
        self._unanswered[job.partition].discard(job)
        self._queued.setdefault(job.partition, {})[job] = None
        job.sent_at, job.retry_at = now, math.inf

    def remove(self, job: Job) -> None:
        """Its claim is answered, or it has ended."""
        self._unanswered[job.partition].discard(job)
        if job in self:
            self._dequeue(job)

    def due(self) -> Iterator[Job]:
        """Send each one's claim. A full window opens by halves, so that frames stay large."""
        for partition, queue in list(self._queued.items()):
            unanswered = self._unanswered[partition]
            if (room := self._size - len(unanswered)) >= min(len(queue), self._size // 2):
                for job in list(islice(queue, room)):
                    self._dequeue(job)
                    unanswered.add(job)
                    yield job

    def _dequeue(self, job: Job) -> None:
        del (queue := self._queued[job.partition])[job]
        if not queue:
            del self._queued[job.partition]
