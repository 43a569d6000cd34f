"""A breeder's decisions, for one epoch. It has no sockets and no clock."""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import cast

import msgspec
import zstandard
from msgspec.structs import replace

from fabricsearch.decision.proposed import needs_counts
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Genome
from fabricsearch.search.evidence import Trust, left_out_note, unchecked_note
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.ledger import Stretch, digest_of
from fabricsearch.search.offers import OfferSearch
from fabricsearch.search.task import Task
from fabricsearch.service.common.timing import SHORT_TERM_S, Terms
from fabricsearch.service.log.records import Progress
from fabricsearch.service.server.breeder.asks import Asks
from fabricsearch.service.server.breeder.bookmark import unpacked
from fabricsearch.service.server.breeder.briefs import Briefing
from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.editions import Editions
from fabricsearch.service.server.breeder.limits import SearchLimits
from fabricsearch.service.server.breeder.news import packed
from fabricsearch.service.server.breeder.put_offs import PutOffs
from fabricsearch.service.server.breeder.setbacks import Leased, Setbacks
from fabricsearch.service.server.breeder.standbys import Lease, Standbys
from fabricsearch.service.server.breeder.steps import Outcome, Start, Step
from fabricsearch.service.server.breeder.stragglers import PATIENCE_S, Stragglers
from fabricsearch.service.server.breeder.time_left import Tally, TimeLeft
from fabricsearch.service.server.reuse.backlog import Backlog
from fabricsearch.service.server.reuse.seeds import Seeds
from fabricsearch.service.wire.protocol import (
    DROPPED,
    MOST_TASKS_AN_ASK,
    Ask,
    Proposed,
    Renew,
    Report,
    Tasks,
)
from fabricsearch.simulate.result import (
    ALL_STAGES,
    RECHECKS,
    SCORED_STAGES,
    SCREENS,
    BestCase,
    Result,
    Stage,
)

_LEASES_A_SPARE, _SPARES_AT_ONCE = 8, 8
_NEARLY_ALL = 0.99
_SWEEP_S = 0.25
_TRUST_S, _SHORT_LOG, _LONG_LOG, _USUAL_FRONT = 2.0, 5000, 200_000, 3000
"""Weighing the evidence of a long log takes 0.1 s, and longer with a large front."""
_MOST_FAMILIES = 1000
"""Of those listed in the notes, which must fit twice in one commit."""
_OVERRUN = "no worker can score its wirings"
_RESULTS = msgspec.json.Decoder(Result)
_STRETCHES = msgspec.msgpack.Decoder(dict[str, Stretch])


def _count(ask: Ask) -> int:
    return max(0, min(ask.count, MOST_TASKS_AN_ASK))


def _is_a_list(result: Result) -> bool:
    """Whether it is of a user's cable list."""
    return isinstance(result.design, CableList) and (needs_counts(result) or result.is_own)


def _stands_by(task: Leased) -> bool:
    return isinstance(task, Task) and task.stands_by


class Breeder:
    """Leases the search's tasks to workers, and tells the search how each one ended."""

    def __init__(
        self, start: Start, explorer: Explorer | OfferSearch, division: Division | None = None
    ) -> None:
        division = division or Division(start.campaign, start.run)
        self._hosts, self._proposers = division.hosts, division.proposers
        self._start = start
        self._explorer = explorer
        self._briefing = Briefing(explorer)
        offers = [offer.name for offer in explorer.campaign.offers]
        self._seeds = Seeds(start.seeds, start.reuse, offers)
        explorer.go_on_from(start.tried)
        explorer.start_from(self._seeds.tasks)
        self._setbacks = Setbacks(start.left_out, start.campaign)
        self._put_offs = PutOffs(start.put_offs)
        self._put_off_reports: list[tuple[str, str]] = []
        handover = start.bookmark and unpacked(start.bookmark.handover)
        if start.bookmark and handover:
            explorer.start_early(handover, start.bookmark.spent)
        self._is_open = bool(handover)
        self._caught_up = self._winds_down = False
        self._leases: dict[str, Lease] = {}
        self._standbys = Standbys(explorer, self._leases)
        explorer.allow_standbys()
        self._asks, self._stragglers = Asks(), Stragglers()
        self._granted = 0
        self._version: int | None = None
        self._spares: deque[Task] = deque()
        self._editions: dict[str, Editions] = defaultdict(Editions)
        """By offer."""
        self._rechecks_leased = 0
        self._core_seconds = dict.fromkeys((*SCORED_STAGES, "order", "unsaved"), 0.0)
        self._saved: dict[Stage, set[str]] = {stage: set() for stage in ALL_STAGES}
        self._backlog = Backlog(start.inheritance, self._saved) if start.inheritance else None
        self._earlier_json = ""
        """The input of the campaign whose results are being leased."""
        self._reuse: str | None = None
        self._reuse_in_full = start.reuse_in_full
        self._reported: dict[tuple[Stage, str], list[Task]] = {}
        """Tasks whose key is saved, but further on in the log than we have read."""
        self._lists: set[str] = set()
        self._built: dict[str, Genome | None] = {}
        """Keys that its genomes led to, and that may be a list's further on in the log.

        The genome is kept if it is the search's, and no saved result is known to have one.
        """
        self._terms = Terms()
        self._swept_at, self._trust_due_at = 0.0, -math.inf
        self._limits = SearchLimits(explorer.campaign.search, start.limits_used)
        self._limit_share = 0.0
        self._retried_at: int | None = -1
        """What was left out is tried again by each breeder, and after each extension."""
        self._opened_at: float | None = None
        """When it had read the log, or gave out work before that. Its minutes count from then."""
        self._paces: deque[tuple[float, int, int, float]] = deque(maxlen=20)
        self._time_left = TimeLeft()

    def step(self, step: Step) -> Outcome:
        explorer = self._explorer
        self._version, self._hosts.now = step.version, step.now
        self._winds_down = step.winds_down
        if step.segment:
            for offer, stretch in _STRETCHES.decode(zstandard.decompress(step.segment[0])).items():
                explorer.ledgers()[offer].load(stretch)
        if step.resumes:
            self._resume()
        for result in _RESULTS.decode_lines(step.results):
            self._tell(result)
        limit = self._limit_reached(step)
        explorer.limit_rechecks(self._limit_share == 1)
        budget = min(explorer.budget, explorer.spent) if limit else step.budget
        if budget != explorer.budget:
            explorer.extend(budget)
        for task in self._setbacks.appeals() if step.results else ():
            explorer.want(task)
        if step.caught_up and not self._caught_up:
            self._is_open = self._caught_up = True
            explorer.caught_up()
        if self._caught_up and self._retried_at != step.version:
            self._retried_at = step.version
            for left_out in self._setbacks.left_out:
                explorer.want(left_out.task())
        if self._caught_up and self._limits.are_raised:
            self._limits.are_raised = False
            explorer.renew_rechecks()
        if self._backlog and step.earlier:
            if step.earlier.campaign_json or step.earlier.names:
                self._earlier_json = step.earlier.campaign_json or self._earlier_json
                self._backlog.begin(step.earlier.own, step.earlier.names)
            self._backlog.add(_RESULTS.decode_lines(step.earlier.results), step.earlier.is_whole)
        self._briefing.hear(bool(step.results) or step.resumes, step.proposals, step.advice)
        for worker, message in step.messages:
            self._setbacks.heard(worker, step.now)
            if isinstance(message, Ask | Renew):
                self._stragglers.heard(worker, message.pace)
            if isinstance(message, Ask):
                self._asks.add(worker, message, step.now)
                self._hosts.heard(worker, message)
            elif isinstance(message, Proposed):
                self._hosts.receive(worker, message)
            elif isinstance(message, Renew):
                self._renew(worker, message, step.now)
            else:
                self._report(worker, message, step.now)
        for worker, for_good in step.left:
            self._terms.left(worker, step.now, for_good)
            self._swept_at = -math.inf if for_good else self._swept_at
            self._setbacks.gone(worker)
            self._asks.drop(worker)
            self._stragglers.gone(worker)
            self._hosts.gone(worker)
        for worker in step.stumbled:
            self._setbacks.stumbled(worker)
        self._terms.lag_s = step.lag_s
        self._sweep(step.now)
        self._hosts.expire(step.lag_s)
        for proposer in self._proposers:
            proposer.begin_stint()
            proposer.take_replies()
        if self._caught_up:
            self._put_offs.restore(explorer)
        reports, self._put_off_reports = self._put_off_reports, []
        outcome = Outcome(put_off_lines=self._put_offs.take_lines(), put_off_reports=reports)
        is_restoring = self._caught_up and not self._put_offs.is_restored
        if self._backlog and self._caught_up and self._backlog.is_done:
            self._end_reuse(self._backlog)
        grant = self._grant_reuse if self._backlog else self._grant
        rechecks = explorer.rechecks_pending - self._rechecks_leased
        slow, placed = self._slow_workers(), self._standbys.give_places()
        overtaken = self._standbys.revoke()
        in_stock = sum(proposer.in_stock for proposer in self._proposers)
        answers = self._asks.answers(
            grant, step.now, self._setbacks.is_choosy, rechecks, slow, in_stock
        )
        while self._asks.has_more and self._spares:  # Leasing those hardly lengthens the step.
            answers += self._asks.answers(grant, step.now, self._setbacks.is_choosy, 0, slow)
        revoked = {} if self._asks.has_more else self._relieve(self._slow_workers(), step.now)
        if self._setbacks.is_overrun:
            return replace(outcome, error=_OVERRUN, progress=self._progress(step.now, is_last=True))
        brief = self._briefing.brief() if self._caught_up and not self._backlog else None
        stopped_because: str | None = None if self._backlog else explorer.stopped_because
        if stopped_because:
            are_current = [proposer.is_current() for proposer in self._proposers]
            if is_restoring or not self._briefing.is_settled or not all(are_current):
                stopped_because = None
        for proposer in self._proposers:
            proposer.give_orders()
        if proposing_s := sum(proposer.cpu_s for proposer in self._proposers):
            self._core_seconds["proposing"] = proposing_s
        if stopped_because == "exhausted" and self._setbacks.left_out:
            stopped_because = "stalled"
        if stopped_because == "budget":
            stopped_because = limit or "budget"
        is_hunting = any(proposer.is_paused for proposer in self._proposers)
        progress, wants_more, cut = None, 0, explorer.cut() if step.wants_cut else None
        if step.wants_progress or stopped_because:
            progress = self._progress(step.now, bool(stopped_because))
        if stopped_because == "budget" and progress and progress.trust and not step.is_capped:
            wants_more = self._limits.wanted(step.budget, progress.trust)
        return replace(
            outcome,
            answers=answers,
            revoked={w: revoked.get(w, []) + overtaken.get(w, []) for w in revoked | overtaken},
            placed=placed,
            brief=brief,
            searched={key: self._built[key] for key in sorted(self._lists) if key in self._built},
            orders=self._hosts.take_orders(),
            rekeyed=self._seeds.take_rekeyed(),
            awaits_results=bool(self._backlog) or explorer.awaits_results,
            is_short=bool(self._asks),
            has_more=self._asks.has_more or bool(revoked) or is_restoring or is_hunting,
            has_leases=bool(self._leases),
            stopped_because=stopped_because,
            wants_more=wants_more,
            progress=progress,
            handover=packed(explorer.hand_over()) if step.wants_handover else b"",
            cut=packed(cut) if cut else b"",
            cut_digest=digest_of(cut) if cut else "",
            wants_earlier=bool(self._caught_up and self._backlog and self._backlog.wants_more),
        )

    def breed_ahead(self) -> bool:
        """Use a moment between steps. Whether there was anything to do."""
        spares = len(self._spares)
        lacking = 0 if self._backlog else max(0, len(self._leases) // _LEASES_A_SPARE - spares)
        tasks = iter(lambda: self._explorer.ask(fine=False), None)
        self._spares += islice(tasks, min(lacking, _SPARES_AT_ONCE))
        return len(self._spares) > spares

    def _end_reuse(self, backlog: Backlog) -> None:
        self._reuse, self._backlog = backlog.outcome(self._seeds.own_keys), None
        self._reuse_in_full = backlog.outcome_in_full(self._seeds.own_keys)
        for key in backlog.named:
            self._explorer.recheck(key, is_own=True)

    def _reuse_note(self) -> str | None:
        is_owed = any(each.source in ("reused", "user") for each in self._setbacks.left_out)
        return self._seeds.note(self._reuse if is_owed else self._reuse_in_full or self._reuse)

    def _limit_reached(self, step: Step) -> str | None:
        """The one that ends the search short of its budget."""
        if self._opened_at is None and step.caught_up:
            self._opened_at = step.now
        ran_s = 0 if self._opened_at is None else step.now - self._opened_at
        core_s = sum(self._core_seconds.values())
        nearest, self._limit_share = self._limits.count(step.limits_budget, ran_s, core_s)
        return nearest if self._limit_share == 1 and self._explorer.spent < step.budget else None

    def _resume(self) -> None:
        """Go on as if it had been told the results of the segments that it has loaded."""
        self._explorer.resume()
        for offer, ledger in self._explorer.ledgers().items():
            self._saved["bound"].update(ledger.bounds)
            self._saved["screen"].update(ledger.screens)
            for stage, key in ledger.rechecked:
                self._saved[stage].add(key)
            self._lists.update(result.key for result in ledger.unusual if _is_a_list(result))
            for seed in self._seeds.tasks:
                if saved_key := ledger.key_of(replace(seed.design, offer="")):
                    self._seeds.saved(replace(seed.design, offer=offer), saved_key)
            for each in self._setbacks.left_out:
                its_key = each.key or ledger.key_of(replace(each.design, offer=""))
                stages = SCREENS if each.stage in SCREENS else (each.stage,)
                if each.design.offer == offer and any(its_key in self._saved[s] for s in stages):
                    self._setbacks.settle(each.task())

    def _tell(self, result: Result) -> None:
        self._explorer.tell(result)
        self._seeds.saved(result.design, result.key)
        self._setbacks.settle(result)
        self._saved[result.stage].add(result.key)
        if _is_a_list(result):
            self._lists.add(result.key)
        if self._backlog:
            self._backlog.tell(result)
        for stage in SCREENS if result.stage == "screen" else (result.stage,):
            for task in self._reported.pop((stage, result.key), ()):
                self._explorer.duplicate(task, result.key)

    def _held(self, worker: str, name: str) -> Lease | None:
        lease = self._leases.get(name)
        return lease if lease and lease.worker == worker else None

    def _renew(self, worker: str, renew: Renew, now: float) -> None:
        for name in renew.leases:
            if lease := self._held(worker, name):
                lease.renewed_at = now
                if renew.are_ready:
                    self._standbys.note_ready(name)

    def _report(self, worker: str, report: Report, now: float) -> None:
        """The search ignores `duplicate` for a task whose own result it has been told."""
        if report.genome:
            self._put_off_reports.append((worker, report.lease))
        if not self._held(worker, report.lease):
            if report.genome and report.best_case:
                self._put_offs.adopt(report.genome, report.best_case)
            return
        task = self._end_lease(report.lease)
        use = "reused" if isinstance(task, Result) else task.stage if report.yours else "unsaved"
        self._core_seconds[use] = self._core_seconds.get(use, 0) + report.cpu_s
        if report.limit == DROPPED:
            if isinstance(task, Task) and task.allowance_s:
                self._explorer.set_aside(task)
            else:
                self._offer_again(task)
            return
        if report.setback:
            if (
                isinstance(task, Task) and task.allowance_s
            ):  # It must be named if none can score it.
                task = replace(task, is_firm=True)
            self._setbacks.add(task, worker, report, now)
            return
        self._setbacks.settle(task)
        if isinstance(task, Task):
            self._explorer.took(task, report.cpu_s)
        may_be_a_list = report.key in self._lists or not (report.yours and self._caught_up)
        if report.key and may_be_a_list and isinstance(task.design, Genome):
            is_saved = report.key in self._saved["bound"] and report.key not in self._lists
            genome = None if is_saved or task.source == "user" else task.design
            self._built[report.key] = self._built.get(report.key) or genome
        if isinstance(task, Task) and task.allowance_s and not report.yours:
            ledger = self._explorer.ledgers()[task.design.offer]
            is_final = report.limit == "beaten" and not ledger.has_floors
            self._put_offs.record(task.design, None if is_final else report.best_case)
        if isinstance(task, Task) and report.key:
            self._seeds.saved(task.design, report.key)
        if not report.key:
            self._refused(task, report.limit, report.problem, report.excess, report.best_case)
        elif isinstance(task, Result):
            pass
        elif self._has_ended(task, report.key) or not (self._caught_up or report.yours):
            self._explorer.duplicate(task, report.key)
        else:
            self._reported.setdefault((task.least_stage, report.key), []).append(task)

    def _has_ended(self, task: Task, key: str) -> bool:
        return key in self._saved[task.least_stage] or key in self._saved[task.stage]

    def _refused(
        self,
        task: Leased,
        limit: str,
        problem: str,
        excess: float = 0,
        best: BestCase | None = None,
    ) -> None:
        if isinstance(task, Task):
            self._seeds.refused(task, problem)
            self._explorer.unbuildable(task, limit, excess, problem, best)
        elif self._backlog:
            self._backlog.refused(task, problem)

    def _sweep(self, now: float) -> None:
        if now < self._swept_at + _SWEEP_S:
            return
        self._swept_at = now
        self._leave_out(self._setbacks.hopeless(now))
        for name, lease in list(self._leases.items()):
            if self._terms.lapsed(lease.worker, lease.renewed_at, now, SHORT_TERM_S):
                task = self._end_lease(name)
                if not self._setbacks.lapsed(task, lease.worker, lease.renewed_at):
                    self._offer_again(task)

    def _offer_again(self, task: Leased) -> None:
        if isinstance(task, Task):
            self._explorer.lost(task)
        elif self._backlog:
            self._backlog.lost(task)

    def _slow_workers(self) -> set[str]:
        """Those that are far slower than one that is idle. A setback may need any worker."""
        if not self._stragglers or self._setbacks.is_choosy or self._winds_down:
            return set()
        return self._stragglers.beside(self._asks.idle())

    def _relieve(self, slow: set[str], now: float) -> dict[str, list[str]]:
        """Take their tasks back, as the idle workers have got no others."""
        revoked = defaultdict(list)
        for name, lease in list(self._leases.items()) if slow else ():
            task, is_due = lease.task, lease.worker in slow and now > lease.granted_at + PATIENCE_S
            if is_due and self._stragglers.may_move((task.stage, task.key or task.design)):
                revoked[lease.worker].append(name)
                self._offer_again(self._end_lease(name))
        return dict(revoked)

    def _leave_out(self, tasks: Iterable[tuple[Leased, str]]) -> None:
        for task, problem in tasks:
            why = f"no worker could price it: it {problem}"
            if isinstance(task, Result) and self._backlog:
                self._backlog.unpriced(task, why)
            else:
                self._refused(task, "workers", why)

    def _offers(
        self, worker: str, fine: Callable[[], bool], new: Callable[[], Leased | None], now: float
    ) -> Iterator[Leased]:
        """What was handed back, then what is `new`. Lease each before drawing the next."""
        if self._winds_down:
            return
        setbacks = self._setbacks
        while not setbacks.has_a_trial(worker):
            task = setbacks.take(worker, fine(), now) or new()
            if not (task := task or setbacks.trial(worker, fine(), len(self._leases), now)):
                break
            yield task
        if not self._leases:
            self._leave_out(setbacks.convicted())

    def _end_lease(self, name: str) -> Leased:
        task = self._leases.pop(name).task
        self._rechecks_leased -= isinstance(task, Task) and task.stage in RECHECKS
        return task

    def _lease(self, task: Leased, worker: str, now: float) -> str:
        self._granted += 1
        if self._opened_at is None:
            self._opened_at = now
        name = f"{self._start.run}-{self._granted}"
        self._leases[name] = Lease(task, worker, now, now)
        if _stands_by(task):
            self._standbys.add(name)
        return name

    def _next_task(self, fine: bool) -> Task | None:
        """Re-checks go before spare screens."""
        if not self._spares:
            return self._explorer.ask(fine)
        recheck_waits = fine and self._explorer.rechecks_pending > self._rechecks_leased
        return (self._explorer.ask(fine) if recheck_waits else None) or self._spares.popleft()

    def _grant(self, worker: str, ask: Ask, now: float) -> Tasks:
        leases: dict[str, Task] = {}
        screens: dict[str, Genome] = {}
        allowances_s: list[float] = []
        fine, editions = ask.fine, None
        offers = self._offers(worker, lambda: fine > 0, lambda: self._next_task(fine > 0), now)
        for task in islice(offers, _count(ask) if self._is_open else 0):
            if isinstance(task, Result):  # The first phase has ended without it.
                self._setbacks.settle(task)
                continue
            fine -= task.stage in RECHECKS
            self._rechecks_leased += task.stage in RECHECKS
            name = self._lease(task, worker, now)
            design, rivals = task.design, task.rivals
            if not (rivals and type(design) is Genome and task.allowance_s):
                leases[name] = task
                continue
            if not editions:
                editions = self._editions[design.offer]
                editions.offer(rivals, name, now)
            elif editions is not self._editions[design.offer]:  # It has other rivals.
                leases[name] = task
                break
            screens[name] = design
            allowances_s.append(task.allowance_s)
        held = ask.edition if len(self._editions) == 1 else ""  # It may since have another offer's.
        return Tasks(
            self._start.campaign,
            self._start.team,
            ask.ask,
            leases,
            screens,
            allowances_s,
            [name for name in screens if _stands_by(self._leases[name].task)],
            rivals=editions.news(held) if editions else None,
            edition=editions.name if editions else "",
            leased_at=self._version,
            can_wait=not self._explorer.awaits_results,
            are_last=self._explorer.spent >= _NEARLY_ALL * self._explorer.budget,
            overruns=self._setbacks.overruns(
                {n: self._leases[n].task for n in (*leases, *screens)}
            ),
        )

    def _grant_reuse(self, worker: str, ask: Ask, now: float) -> Tasks:
        assert self._backlog
        results = self._offers(worker, lambda: True, self._backlog.take, now)
        reused = {
            self._lease(result, worker, now): cast(Result, result)
            for result in islice(results, _count(ask))
        }
        start = self._start
        earlier, has_more = self._earlier_json if reused else "", 0 < ask.count <= len(reused)
        return Tasks(
            start.campaign,
            start.team,
            ask.ask,
            {},
            reused=reused,
            earlier=earlier,
            can_wait=has_more,
            overruns=self._setbacks.overruns(reused),
        )

    def _trust(self, is_last: bool) -> Trust:
        """Only the last can be `settled`, as the fine front is judged once the re-checks end."""
        trust = self._explorer.trust()
        trust = replace(
            trust,
            left_out=self._setbacks.left_out,
            unchecked=trust.unchecked + self._briefing.unchecked,
            families=trust.families[:_MOST_FAMILIES],
            open_families=trust.open_families[:_MOST_FAMILIES],
        )
        is_unsure = trust.left_out or trust.unchecked or not self._put_offs.is_restored
        is_false = (is_unsure or not is_last) and trust.verdict == "settled"
        return replace(trust, verdict="moving") if is_false else trust

    def _left_s(self, now: float, limit_left_s: float | None) -> float | None:
        """A limit that comes first ends the screens at their recent pace."""
        explorer, (then, spent_then, *_) = self._explorer, self._paces[0]
        to_screen = max(0, explorer.budget - explorer.spent)
        if limit_left_s:
            pace = (explorer.spent - spent_then) / (now - then)
            to_screen = min(to_screen, int(pace * limit_left_s))
        rechecks = len(self._saved["fine"]), len(self._saved["final"])
        tally = Tally(now, explorer.spent, *rechecks, dict(self._core_seconds))
        return self._time_left.seconds(tally, to_screen, explorer.rechecks_pending)

    def _progress(self, now: float, is_last: bool) -> Progress:
        explorer = self._explorer
        rechecks = sum(len(self._saved[stage]) for stage in RECHECKS)
        if self._backlog:
            self._paces.clear()
        self._paces.append((now, explorer.spent, rechecks, share := self._limit_share))
        then, spent_then, rechecks_then, share_then = self._paces[0]
        left_s = (1 - share) * (now - then) / (share - share_then) if share > share_then else None
        trust = None
        if is_last or (now >= self._trust_due_at and self._put_offs.is_restored):
            trust = self._trust(is_last)
            periods = max(explorer.spent > _SHORT_LOG, explorer.spent // _LONG_LOG)
            self._trust_due_at = now + _TRUST_S * max(periods, trust.front_size // _USUAL_FRONT)
        unchecked = unchecked_note(trust.unchecked) if trust and is_last else None
        notes = filter(None, [left_out_note(self._setbacks.left_out), unchecked])
        return Progress(
            duplicates=explorer.duplicates,
            rechecks_pending=explorer.rechecks_pending,
            screens_per_s=(explorer.spent - spent_then) / (now - then) if now > then else None,
            rechecks_per_s=(rechecks - rechecks_then) / (now - then) if now > then else None,
            limits_used=dict(self._limits.used),
            limit_share=0 if is_last else share,
            limit_left_s=None if is_last else left_s,
            left_s=None if is_last or self._backlog else self._left_s(now, left_s),
            reuse=self._reuse_note(),
            reuse_in_full=self._reuse_in_full,
            inheritance=self._start.inheritance if self._backlog else None,
            core_seconds=dict(self._core_seconds),
            message="; ".join(notes) or explorer.message,
            meanwhile=None if is_last else self._setbacks.message(),
            trust=trust,
            tried=explorer.tried() if trust else {},
        )
