"""A worker agent's decisions, within one cluster. It has no sockets and no clock."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

import zstandard
from msgspec.structs import replace

from fabricsearch.fabric.genome import Genome
from fabricsearch.service.common.shares import Account
from fabricsearch.service.common.timing import RENEW_S, TERM_S
from fabricsearch.service.log.layout import partition_of
from fabricsearch.service.pool.events import (
    OUT_OF_MEMORY,
    OUT_OF_TIME,
    Crashed,
    Event,
    Keyed,
    Paused,
    Refused,
    Scored,
)
from fabricsearch.service.pool.job import Earlier, Pool
from fabricsearch.service.wire.protocol import (
    CLOSED,
    DROPPED,
    Answer,
    Busy,
    CablePart,
    Closed,
    Echo,
    Go,
    Hold,
    Need,
    Placed,
    Recorded,
    Relayed,
    Release,
    Renew,
    Report,
    Revoke,
    Routes,
    Setback,
    Stored,
    Submit,
    Tasks,
    Text,
    ToPartition,
    ToScorer,
    ToServer,
)
from fabricsearch.service.worker.demand import Demand, Turn
from fabricsearch.service.worker.flow import ClaimWindows, Receipts
from fabricsearch.service.worker.job import Job, Phase
from fabricsearch.service.worker.pieces.holding import Subject
from fabricsearch.service.worker.pieces.machine import Pieces
from fabricsearch.service.worker.pieces.notes import Post
from fabricsearch.service.worker.runs import Runs
from fabricsearch.service.worker.schedule import Schedule
from fabricsearch.service.worker.unrecorded import Unrecorded
from fabricsearch.simulate.result import RECHECKS

PARK_S = 0.25
"""A job whose claim takes longer than this gives up its place in the pool."""
INTERRUPTIONS = 3
"""A job whose evaluator is killed or stopped so often is handed back."""
_CLAIM_EXCHANGES = 4
_SCAN_S_A_JOB, _LONGEST_SCAN_S = 0.0005, 0.1
"""Between looks at every job. The more there are, the less each one matters."""
_BUSY_AGAIN_S = 0.2
_STRANDED_S = 10.0
_STANDBY_S = 3.0
"""A result waits so long for a place in the budget. Another job may be waiting for its key."""
_MOST_JOBS_AN_EVALUATOR = 200
"""Stops work piling up while nothing can be saved."""
_SETBACKS: dict[str, Setback] = {OUT_OF_MEMORY: "memory", OUT_OF_TIME: "overrun"}


class Worker:
    """Takes each job from lease to key, claim, score, submission and report.

    After any event the shell calls `advance`. Once an exchange it calls `ask`, and sends what is in
    `outgoing` to each URL.
    """

    def __init__(self, pool: Pool, attempts: Iterator[int]) -> None:
        self.outgoing: list[tuple[str, ToServer]] = []
        self.unhurried: list[tuple[str, ToServer]] = []
        """These may wait a few exchanges for a frame that goes their way."""
        self.routes = Routes(-1, [], [], {})
        self.worked_at = -math.inf
        """When it last computed, was given a task or had one saved. Waiting does not count."""
        self._has_resigned = False
        self._newest = -1
        """The revision of its routes, unless it has lost every server since."""
        self._pool = pool
        self._attempts = attempts
        self._demand = Demand(pool.processes, next(attempts))
        self._connected: set[str] = set()
        self._lost_at: dict[str, float] = {}
        self._jobs: dict[int, Job] = {}
        self._claims = ClaimWindows(pool.processes)
        self._receipts = Receipts(self.outgoing.append)
        self._unrecorded = Unrecorded(self._receipts)
        post = Post(self.outgoing.append, self._connected, next(attempts))
        self._pieces = Pieces(pool, attempts, self._demand.shares, self._account, post)
        self._runs = Runs(pool, attempts, self._pieces)
        self._schedule = Schedule(pool, self._demand, self._runs, self._pieces)
        self._renewed_at = self._scanned_at = -math.inf

    @property
    def has_work(self) -> bool:
        return bool(self._jobs or self._pieces.cores or self._unrecorded)

    def waits(self, idle: int) -> dict[str, int]:
        """What so many idle evaluators wait for."""
        if not idle:
            return {}
        phases = Counter(job.phase for job in self._jobs.values())
        claims = min(idle, phases[Phase.CLAIMING])
        turns = min(idle - claims, phases[Phase.WAITING])
        rest = "a breeder's answer" if self._demand.is_expecting else "a breeder to have tasks"
        if not self.routes.campaigns:
            rest = "a campaign"
        return {"claims": claims, "a task's turn or text": turns, rest: idle - claims - turns}

    def connection(self, url: str, is_open: bool, now: float) -> None:
        (self._connected.add if is_open else self._connected.discard)(url)
        if not self._connected:
            self._newest = -1  # A lone node may come back on an older disk.
        self._find_breeders()
        self._lost_at.setdefault(url, now)
        if is_open:
            del self._lost_at[url]
            self._renewed_at = -math.inf
            for job in self._jobs.values():
                if job.key and self._partition_url(job) == url:
                    self._tell_partition(job, now)

    def receive(self, url: str, message: ToScorer, now: float) -> None:
        if self._has_resigned and isinstance(message, Tasks | Relayed):
            return
        if isinstance(message, Tasks):
            self._take_tasks(url, message, now)
        elif isinstance(message, Routes):
            self._take_routes(message, now)
        elif isinstance(message, Text):
            self._take_text(message)
        elif isinstance(message, CablePart):
            self._take_cables(message, now)
        elif isinstance(message, Relayed):
            self._pieces.receive(url, message, now)
        elif isinstance(message, Recorded):
            self._unrecorded.acknowledge(message)
        elif isinstance(message, Revoke):
            for revoked in self._named_in(message):
                if revoked.phase is not Phase.SUBMITTING:
                    self._drop(revoked)
        elif isinstance(message, Placed):
            for placed in self._named_in(message):
                if placed.phase is Phase.STANDING_BY:
                    placed.phase = Phase.SUBMITTING
                    self._tell_partition(placed, now)
        elif isinstance(message, Echo):
            self._receipts.echoed(url, message)
        elif (job := self._jobs.get(message.attempt)) and not (
            isinstance(message, Busy) and url != self._partition_url(job)  # From a former owner.
        ):
            self._take_answer(job, message, now)

    def evaluated(self, event: Event, now: float) -> None:
        if self._pieces.takes(event, now):
            return
        job = self._runs.jobs[event.task]
        job.cpu_s += event.cpu_s
        if isinstance(event, Keyed):
            self._keyed(job, event, now)
            return
        if isinstance(event, Paused):
            self._charge(job, job.cpu_s)
            self._pieces.hold(self._subject(job), event)
            return
        self._runs.drop(job)
        if isinstance(event, Refused):
            refusal = Report(job.campaign, job.lease, "", event.limit, event.problem)
            refusal = replace(refusal, excess=event.excess, best_case=event.best_case)
            is_put_off = event.best_case and event.limit == "effort"
            if is_put_off and job.task.allowance_s and isinstance(job.design, Genome):
                refusal = replace(refusal, genome=job.design)
                self._unrecorded.add(refusal, job.server, now)
            self._end(job, refusal)
        elif isinstance(event, Scored):
            job.finish(event.result)
            self._locate(job)
            self._settle_account(job)
            if job.phase is Phase.STANDING_BY:
                job.scored_at, ready = now, Renew(job.campaign, [job.lease], self._pool.pace, True)
                self.outgoing.append((job.server, ready))
            else:
                self._tell_partition(job, now)
        elif isinstance(event, Crashed):
            self._hand_back(job, _SETBACKS.get(event.reason, "crash"), event.reason)
        else:
            job.interruptions += 1
            if job.interruptions < INTERRUPTIONS:
                self._start_again(job)
            else:
                self._hand_back(job, "interrupted", "had its evaluator killed or stopped")

    def tick(self, now: float) -> None:
        """Call this every few hundredths of a second."""
        self._demand.pace = self._pool.pace
        self._demand.tick(now)
        self._pieces.tick(now)
        if now >= self._scanned_at + min(_SCAN_S_A_JOB * len(self._jobs), _LONGEST_SCAN_S):
            self._scanned_at = now
            self._scan_jobs(now)

    def _scan_jobs(self, now: float) -> None:
        evaluated = {job.campaign for job in self._jobs.values() if job.is_users}
        teams = {campaign: self._demand.supplies[campaign].account.team for campaign in evaluated}
        self._demand.host(dict(sorted(teams.items())) | self._pieces.campaigns())
        self._schedule.take_stock(self._jobs.values(), now)
        for job in self._jobs.values():
            if job.phase is Phase.CLAIMING and now > job.sent_at + PARK_S:
                self._runs.drop(job)
            if now < job.retry_at:
                continue
            if not job.is_unread:
                self._tell_partition(job, now)
            elif self._receipts.has_read(self._partition_url(job), job.sent_at, now):
                # A server that was slow to read it gets as long again to answer.
                job.is_unread, job.retry_at = False, now + min(now - job.sent_at, TERM_S)
        self.outgoing += self._unrecorded.overdue(self.routes, now)
        if now >= self._renewed_at + RENEW_S:
            self._renewed_at = now
            self._renew(now)

    def advance(self, now: float) -> None:
        """Fill the pool."""
        if self._pieces.cores or self._is_computing():
            self.worked_at = now
        for job in self._schedule.jobs_to_begin():
            if job.is_users and not job.charged_s:
                self._charge_a_user(job)
            _, team, campaign_json, _ = self._subject(job)
            self._runs.begin(job, campaign_json, team, self._schedule.is_urgent(job))
        self._pieces.advance(self._schedule.short_work, now, self._schedule.may_start_piece)

    def ask(self, now: float) -> None:
        """For claims, and for tasks that will last until the next exchange has been answered."""
        if self._claims:
            self._claim_together(now)
        supplies, jobs = self._demand.supplies, self._schedule.unhindered(self._jobs.values())
        if len(jobs) < _MOST_JOBS_AN_EVALUATOR * self._pool.processes and not self._has_resigned:
            rechecks = (job for job in jobs if job.weight in RECHECKS and not job.is_settled)
            fine_held = Counter(supplies[job.campaign].account.team for job in rechecks)
            self.outgoing += self._demand.asks(
                len(self._runs.jobs), fine_held, now, self._schedule.backed_up()
            )

    def resign(self, now: float) -> None:
        """Take no more work, and give up all but the jobs that only wait to be saved."""
        self._has_resigned = True
        self._pieces.resign(now)
        for job in [job for job in self._jobs.values() if job.phase is not Phase.SUBMITTING]:
            self._end(job, None)

    def _is_computing(self) -> bool:
        return any(job.phase in (Phase.KEYING, Phase.SCORING) for job in self._runs.jobs.values())

    def _take_routes(self, routes: Routes, now: float) -> None:
        if routes.revision <= self._newest or (self.routes.partitions and not routes.partitions):
            return
        self._newest = routes.revision
        before, self.routes = self.routes.partitions, routes
        self._demand.exchange_s = routes.exchange_s
        self._find_breeders()
        if before != routes.partitions:
            for job in self._jobs.values():
                if not before:
                    self._claims.remove(job)
                    self._locate(job)
                number = job.partition
                if job.key and (not before or before[number] != routes.partitions[number]):
                    self._tell_partition(job, now)

    def _find_breeders(self) -> None:
        breeders = {
            campaign: (active.team, active.breeder.url)
            for campaign, active in self.routes.campaigns.items()
            if active.breeder.url in self._connected
        }
        self._demand.route(breeders)

    def _take_tasks(self, url: str, tasks: Tasks, now: float) -> None:
        known = self._demand.supplies.get(tasks.campaign)
        if known and tasks.rivals:
            known.rivals, known.edition = tasks.rivals, tasks.edition
        turn, earlier_json = Turn.FAIR, tasks.earlier.encode()
        leases = tasks.tasks(known.rivals if known else None)
        if known and tasks.ask is not None:
            known.can_wait = tasks.can_wait
            turn = self._demand.answered(tasks.campaign, tasks.ask, len(leases), now)
        for lease, task in leases.items():
            supply = self._demand.supply(tasks.campaign, tasks.team)
            result, is_spare = tasks.reused.get(lease), turn is Turn.SPARE
            earlier = Earlier(result, earlier_json) if result else None
            supply.is_reusing = bool(earlier)
            leased = tasks.campaign, url, lease, task, task.design
            job = Job(next(self._attempts), *leased, is_spare, tasks.leased_at, earlier, now)
            job.is_last = task.stands_by or (tasks.are_last and lease in tasks.screens)
            job.overruns = tasks.overruns.get(lease, 0)
            self._demand.shares.enter(supply.account)
            if not job.is_users:
                self._charge(job, supply.account.expected[job.weight].seconds)
            self._jobs[job.attempt], self.worked_at = job, now
            if job.earlier and task.key and task.source == "user":  # Its user may ask for it too.
                job.key, job.phase = task.key, Phase.CLAIMING
                self._locate(job)
                self._tell_partition(job, now)
            elif tasks.ask is None or turn is Turn.TRICKLE or job.is_last or job.missing_cables:
                self._schedule.urgent.append(job)
            elif job.weight in RECHECKS:
                supply.queue.appendleft(job)
            else:
                supply.queue.append(job)
            self._ask_for_texts(job, now)

    def _ask_for_texts(self, job: Job, now: float) -> None:
        supply = self._demand.supplies[job.campaign]
        url = supply.breeder or job.server
        if supply.text is None and self._receipts.may_repeat(url, supply.needed_at, now):
            supply.needed_at = now
            self.outgoing.append((url, Need(job.campaign)))
        if (sha256 := job.missing_cables) and self._receipts.may_repeat(url, job.needed_at, now):
            job.needed_at = now
            self.outgoing.append((url, Need(job.campaign, sha256, len(job.cable_parts))))

    def _take_text(self, text: Text) -> None:
        supply = self._demand.supplies.get(text.campaign)
        if supply and not text.sha256 and text.text is not None:
            supply.text = text.text.encode()
            return
        for job in list(self._jobs.values()):
            is_its_own = job.campaign == text.campaign and text.sha256 in ("", job.missing_cables)
            if is_its_own and text.text is None:
                self._end_closed(job, lacks_cables=bool(text.sha256))

    def _take_cables(self, cables: CablePart, now: float) -> None:
        for job in self._jobs.values():
            wanted = job.campaign, job.missing_cables, len(job.cable_parts)
            if wanted == (cables.campaign, cables.sha256, cables.part):
                job.cable_parts.append(zstandard.decompress(cables.zstd))
                job.needed_at = -math.inf
                if cables.is_last:
                    text, job.cable_parts = b"".join(job.cable_parts).decode(), []
                    job.design = replace(job.design, csv=text, sha256="")
                self._ask_for_texts(job, now)

    def _take_answer(self, job: Job, answer: Answer, now: float) -> None:
        """Once scoring has begun, only the answer to its submission matters."""
        if job.phase not in (Phase.CLAIMING, Phase.SUBMITTING):
            return
        self._claims.remove(job)
        job.is_unread = False
        if isinstance(answer, Stored):
            job.granted, self.worked_at = False, now
            self._end(job, Report(job.campaign, job.lease, job.key, yours=answer.yours))
        elif isinstance(answer, Closed):
            self._end_closed(job)
        elif isinstance(answer, Go | Busy):
            job.retry_at = now + (RENEW_S if isinstance(answer, Go) else _BUSY_AGAIN_S)
            if job.phase is Phase.CLAIMING:
                self._take_verdict(job, isinstance(answer, Go), now)
        else:
            self._hand_back(job, "crash", f"had its scores refused: {answer.problem}")

    def _take_verdict(self, job: Job, go: bool, now: float) -> None:
        job.granted, job.waited_s = go, round(now - job.sent_at, 3)
        self._demand.claim_trip.add(min(now - job.sent_at, PARK_S))
        if not go:
            self._charge(job, job.cpu_s)  # The other attempt will probably do the work.
            self._runs.drop(job)
        elif job.number is not None:
            self._runs.score(job, job.number)
        else:
            account = self._demand.supplies[job.campaign].account
            self._charge(job, account.expected[job.weight].seconds)
            self._start_again(job)

    def _keyed(self, job: Job, keyed: Keyed, now: float) -> None:
        if job.granted:
            self._runs.score(job, keyed.task)
            return
        job.key, job.phase = keyed.key, Phase.CLAIMING
        self._locate(job)
        if job.task.key not in (None, job.key):
            self._hand_back(job, "crash", f"was built again with another key, {job.key}")
        else:
            self._tell_partition(job, now)

    def _claim_together(self, now: float) -> None:
        """Claims wait to share their frames, while evaluators have other work."""
        is_late = now >= self._claims.queued_at + _CLAIM_EXCHANGES * self.routes.exchange_s
        if is_late or not self._schedule.lets_claims_wait():
            for job in self._claims.due():
                self._send_now(job, now)

    def _subject(self, job: Job) -> Subject:
        supply = self._demand.supplies[job.campaign]
        assert supply.text is not None
        return Subject(job.campaign, supply.account.team, supply.text, job.design)

    def _account(self, campaign: str, team: str) -> Account:
        return self._demand.supply(campaign, team).account

    def _start_again(self, job: Job) -> None:
        self._claims.remove(job)
        job.phase = Phase.WAITING
        self._schedule.urgent.append(job)

    def _charge(self, job: Job, total_s: float) -> None:
        account = self._demand.supplies[job.campaign].account
        self._demand.shares.charge(account, total_s - job.charged_s, job.is_spare)
        job.charged_s = total_s

    def _charge_a_user(self, job: Job) -> None:
        """Only as it begins, or a team would be in debt for all that it has queued."""
        account = self._demand.supplies[job.campaign].account
        job.is_spare = not self._schedule.is_busy() and self._demand.shares.serve(account)
        self._charge(job, account.expected[job.weight].seconds)

    def _settle_account(self, job: Job) -> None:
        """Replace what the job was expected to take by what it took."""
        if job.is_settled:
            return
        self._charge(job, job.cpu_s)
        if job.result:
            self._demand.learn(job)
        job.is_settled = True

    def _end_closed(self, job: Job, lacks_cables: bool = False) -> None:
        """A breeder hears only of a seed whose cable list is gone. Its other leases lapse."""
        is_told = job.is_users or (lacks_cables and job.task.source == "user" and not job.task.key)
        self._end(job, Report(job.campaign, job.lease, limit=CLOSED) if is_told else None)

    def _named_in(self, message: Revoke | Placed) -> list[Job]:
        named = (job for job in self._jobs.values() if job.lease in message.leases)
        return [job for job in named if message.campaign in ("", job.campaign)]

    def _drop(self, job: Job) -> None:
        """A breeder gives its place in the budget to another once it hears this."""
        self._end(job, None)
        if not job.is_users:
            dropped = Report(job.campaign, job.lease, limit=DROPPED, cpu_s=job.cpu_s + job.pieces_s)
            self.outgoing.append((job.server, dropped))

    def _hand_back(self, job: Job, setback: Setback, problem: str) -> None:
        """The fault may be this machine's, so nothing is saved."""
        self._end(job, Report(job.campaign, job.lease, problem=problem, setback=setback))

    def _end(self, job: Job, report: Report | None) -> None:
        self._runs.drop(job)
        self._settle_account(job)
        del self._jobs[job.attempt]
        self._claims.remove(job)
        if job.phase is Phase.WAITING:
            queue = self._demand.supplies[job.campaign].queue
            (self._schedule.urgent if job in self._schedule.urgent else queue).remove(job)
        may_yet_be_granted = job.phase is Phase.CLAIMING and not report
        if job.granted or may_yet_be_granted:
            self._send(job, Release(job.campaign, job.task.stage, job.key, job.attempt))
        if report:
            report = replace(report, cpu_s=job.cpu_s + job.pieces_s)
            can_wait = self._can_wait(job) and not report.setback
            (self.unhurried if can_wait else self.outgoing).append((job.server, report))

    def _tell_partition(self, job: Job, now: float) -> None:
        if job.is_routine and job.phase is Phase.CLAIMING:
            if job not in self._claims:
                self._claims.add(job, now)
        else:
            self._send_now(job, now)

    def _send_now(self, job: Job, now: float) -> None:
        is_awaited = self._demand.supplies[job.campaign].is_short
        if message := job.message(is_awaited, self._can_wait(job)):
            job.sent_at, job.retry_at = now, now + RENEW_S
            job.is_unread = not isinstance(message, Hold)
            self._send(job, message)

    def _send(self, job: Job, message: ToPartition) -> None:
        can_wait = isinstance(message, Hold) or (isinstance(message, Submit) and message.can_wait)
        (self.unhurried if can_wait else self.outgoing).append((self._partition_url(job), message))

    def _can_wait(self, job: Job) -> bool:
        return not job.is_users and self._demand.supplies[job.campaign].can_wait

    def _locate(self, job: Job) -> None:
        job.partition = partition_of(job.campaign, job.key, len(self.routes.partitions) or 1)

    def _partition_url(self, job: Job) -> str:
        partitions = self.routes.partitions
        return partitions[job.partition].url if partitions else ""

    def _is_stranded(self, job: Job, now: float) -> bool:
        """Whether we would be holding a lease for ever that another worker could finish."""
        if (
            not job.key
            or job.server not in self._connected
            or self._partition_url(job) in self._connected
        ):
            job.stranded_at = math.inf
        else:
            job.stranded_at = min(job.stranded_at, now)
        return now > job.stranded_at + _STRANDED_S

    def _is_unwanted(self, job: Job, now: float) -> bool:
        """Whether its search has stopped, or the server at which its user waited has gone."""
        if job.is_users:
            stopped = now > self._lost_at.get(job.server, now) + TERM_S
        else:
            stopped = job.campaign not in self.routes.campaigns
        return stopped and job.phase in (Phase.WAITING, Phase.SCORING)

    def _renew(self, now: float) -> None:
        leases = defaultdict(list)
        for job in list(self._jobs.values()):
            if self._is_unwanted(job, now):
                self._end(job, None)
            elif job.phase is Phase.STANDING_BY and now > job.scored_at + _STANDBY_S:
                self._drop(job)
            elif self._is_stranded(job, now):
                self._hand_back(job, "cut off", f"could not reach {self._partition_url(job)}")
            else:
                leases[job.server, job.campaign].append(job.lease)
                self._ask_for_texts(job, now)
        for (url, campaign), held in leases.items():
            self.unhurried.append((url, Renew(campaign, held, self._pool.pace)))
        wanted = {campaign for _, campaign in leases} | self.routes.campaigns.keys()
        for campaign in self._demand.supplies.keys() - wanted - self._demand.guests.keys():
            del self._demand.supplies[campaign]
