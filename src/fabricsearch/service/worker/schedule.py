"""Which of a worker's jobs gets an evaluator next. It has no clock."""

import heapq
import math
from collections import Counter
from collections.abc import Iterable, Iterator

from fabricsearch.service.common.shares import Account
from fabricsearch.service.pool.job import Pool
from fabricsearch.service.worker.demand import Demand
from fabricsearch.service.worker.job import Job, Phase, screens_of
from fabricsearch.service.worker.pieces.machine import Pieces
from fabricsearch.service.worker.reserve import LONG_S, Reserve
from fabricsearch.service.worker.runs import Runs
from fabricsearch.simulate.pieces import PIECE_S
from fabricsearch.simulate.result import RECHECKS

_URGENT_ROOM = 2
"""For each evaluator, in a pool that is full."""
_OVERDUE_S = 0.7
"""After this, a screen that its search awaits goes before all that has not begun."""
_STEPS_A_TASK = 2
_WANTING = Phase.WAITING, Phase.KEYING, Phase.SCORING


class Schedule:
    """Keeps each team to its share, and lets quick tasks pass long ones."""

    def __init__(self, pool: Pool, demand: Demand, runs: Runs, pieces: Pieces) -> None:
        self.urgent: list[Job] = []
        """Users' jobs, trickles and those that hold a claim go before any campaign's queue."""
        self._pool, self._demand, self._runs, self._pieces = pool, demand, runs, pieces
        self._reserve = Reserve(self._demand.shares, pool.processes)
        self._batch = 0
        """By how many screens the last batch may have overfilled the pool."""
        self._has_overdue = False
        self._usual_s = 0.0
        """Half of the evaluators have work that is at least this long."""
        self._slow: Account | None = None
        """Of those whose work that is, the one that has had the most."""
        self._long_steps: int | None = None
        """The long tasks in the pool. They are counted at most once each time that it is filled."""

    def backed_up(self) -> set[str]:
        teams = {held.subject.team for held in self._pieces.held.values()}
        teams |= {each.account.team for each in self._demand.supplies.values() if each.queue}
        is_backed_up = self._pool.is_backed_up
        return {team for team in teams if is_backed_up(team) or is_backed_up(screens_of(team))}

    def unhindered(self, jobs: Iterable[Job]) -> list[Job]:
        """Those that have not paused, and do not wait for one that has. Only they want a core."""
        if not (paused := self._pieces.held):
            return list(jobs)
        backed_up = self.backed_up()
        return [
            job
            for job in jobs
            if job.number not in paused and not (backed_up and self._is_backed_up(job))
        ]

    def _is_backed_up(self, job: Job) -> bool:
        team = self._demand.supplies[job.campaign].account.team
        return self._pool.is_backed_up(job.group_in(team))

    def short_work(self) -> list[Account]:
        jobs = self.unhindered(self._runs.jobs.values())
        return [self._demand.supplies[job.campaign].account for job in jobs]

    def jobs_to_begin(self) -> Iterator[Job]:
        """Begin each before drawing the next. A full pool has a little room for urgent jobs."""
        pool, supplies, over_share = self._pool, self._demand.supplies, set[str]()
        self._long_steps = None

        def fits(job: Job, batch: int = 0) -> bool:
            room, account = pool.room, supplies[job.campaign].account
            has_urgent_room = room + self._batch > -_URGENT_ROOM * pool.processes
            is_pressing = job.is_overdue or self.is_urgent(job)
            if room + batch <= 0 and not (has_urgent_room and is_pressing):
                return False
            if self._is_backed_up(job):
                return False
            if not job.is_users:
                return self.may_go_on(account, self._task_s(job))
            if account.team not in over_share and not self._users_are_within_share(account):
                over_share.add(account.team)
            return account.team not in over_share

        def chosen() -> Iterator[Job]:
            for job in filter(fits, self.urgent.copy()):
                if supplies[job.campaign].text is not None and not job.missing_cables:
                    self.urgent.remove(job)
                    yield job
            for supply in self._demand.ready():
                size = self._demand.batch(supply)  # One is keyed while the last is scored.
                least = size and size + self._demand.claims_in_flight(supply)
                if batch := (least + size) * (pool.room + least > 0):
                    self._batch = batch
                while supply.queue and fits(supply.queue[0], batch):
                    yield supply.queue.popleft()
                if supply.queue and pool.room + batch <= 0:
                    return  # Richer campaigns' batches would keep the pool too full for it.

        for job in chosen():
            if self._long_steps is not None:
                self._long_steps += self._task_s(job) >= LONG_S
            yield job

    def _users_are_within_share(self, account: Account) -> bool:
        """Evaluations go before every search, until their team has its evaluators and its time.

        A part of an evaluator is had as a whole one for part of the time, or while it is idle.
        """
        supplies, team, rank = self._demand.supplies, account.team, self._demand.shares.rank
        wanting = [each.account for each in supplies.values() if each.breeder]
        wanting += [supplies[job.campaign].account for job in self.urgent]
        others = {other.team: other for other in wanting if other.team != team}
        running = sum(
            job.is_users and supplies[job.campaign].account.team == team
            for job in self.unhindered(self._runs.jobs.values())
        )
        share = self._pool.processes / (1 + len(others))
        if self.is_busy() and self._demand.shares.is_in_debt(account):
            share = math.floor(share)
        return running < share or all(rank(account) < rank(other) for other in others.values())

    def lets_claims_wait(self) -> bool:
        """Whether the pool has steps enough to last until a later claim is answered."""
        jobs = [j for j in self.unhindered(self._runs.jobs.values()) if j.phase in _WANTING]
        supplies, processes = self._demand.supplies, self._pool.processes
        steps_s = sum(supplies[job.campaign].task_s for job in jobs[processes:]) / _STEPS_A_TASK
        return steps_s > processes * (self._demand.exchange_s + self._demand.claim_trip.seconds)

    def is_busy(self) -> bool:
        return len(self._steps_s()) >= self._pool.processes

    def is_urgent(self, job: Job) -> bool:
        """Whether someone waits for it, or it would wait far longer than it takes.

        It passes only those who have had more, or a stream of quick tasks could starve a long one.
        Few re-checks are held, so behind a backlog of screens they would get a tenth of the time.
        """
        shares, account = self._demand.shares, self._demand.supplies[job.campaign].account
        if job.weight in RECHECKS and not shares.is_in_debt(account):
            return True
        is_quick = self._task_s(job) < self._usual_s / (2 if shares.is_owed(account) else 8)
        if is_quick and not self._pieces.cores:
            is_quick = self._slow is not None and shares.rank(account) < shares.rank(self._slow)
        return is_quick or job.is_users or job.is_last

    def _task_s(self, job: Job) -> float:
        """Its campaign's first may be long."""
        expected = self._demand.supplies[job.campaign].account.expected[job.weight]
        return expected.seconds if expected.samples else max(expected.seconds, LONG_S)

    def _steps_s(self) -> list[float]:
        """The likely length of each task, turn and piece in the pool."""
        jobs = self.unhindered(self._runs.jobs.values())
        return [*map(self._task_s, jobs), *[PIECE_S] * self._pieces.cores]

    def may_go_on(self, account: Account, task_s: float = PIECE_S) -> bool:
        """Whether one more such step would leave the reserve free."""
        if not (kept := self._reserve.kept_from(account, task_s)):
            return True
        if self._long_steps is None:
            self._long_steps = sum(s >= LONG_S for s in self._steps_s()) - self._pieces.cores
        return kept + self._long_steps + self._pieces.cores < self._pool.processes

    def may_start_piece(self, account: Account, is_idle: bool) -> bool:
        """While a screen is overdue, only on a core that is idle."""
        return (is_idle or not self._has_overdue) and self.may_go_on(account)

    def _hurry_overdue(self, held: Iterable[Job], now: float) -> None:
        """They were charged as they came, so their team pays for them all the same."""
        self._has_overdue = False
        for job in self.unhindered(held):
            if now < job.came_at + _OVERDUE_S:
                break
            supply = self._demand.supplies[job.campaign]
            if job.is_routine and job.phase in _WANTING and supply.text and not supply.can_wait:
                self._has_overdue = job.is_overdue = True
                if job.phase is Phase.WAITING and job not in self.urgent:
                    supply.queue.remove(job)
                    self.urgent.append(job)

    def take_stock(self, held: Iterable[Job], now: float) -> None:
        """`held` has every job, oldest first."""
        self._hurry_overdue(held, now)
        longest = heapq.nlargest(max(1, self._pool.processes // 2), self._steps_s())
        self._usual_s, self._demand.longest_s = min(longest, default=0), max(longest, default=0)
        wanting = Counter(
            job.campaign
            for job in self.unhindered(held)
            if job.phase in _WANTING and job.weight == "screen"
        )
        supplies, jobs = self._demand.supplies, self.unhindered(self._runs.jobs.values())
        slow = (job for job in jobs if self._task_s(job) >= self._usual_s)
        accounts = dict.fromkeys(supplies[job.campaign].account for job in slow)
        self._slow = max(accounts, key=self._demand.shares.rank, default=None)
        self._reserve.observe({supplies[name].account: n for name, n in wanting.items()}, now)
