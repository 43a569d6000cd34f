"""Which campaigns a worker asks for tasks, and in which order it starts them."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Container, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto
from random import Random
from typing import NamedTuple

from fabricsearch.service.common.shares import Account, Mean, Shares
from fabricsearch.service.common.timing import RENEW_S, quantum_s
from fabricsearch.service.wire.protocol import MOST_TASKS_AN_ASK, Ask
from fabricsearch.service.worker.job import Job
from fabricsearch.service.worker.reserve import TIMES_SHORTER
from fabricsearch.simulate.result import Rivals

BACKLOG_S = 0.02
"""Work to keep waiting for each evaluator, on top of what the pool holds."""
_ANSWERS_AHEAD = 2
"""The backlog also lasts this many waits for a breeder's answer, or busy servers would idle us."""
_TASK_S = (0.004, 0.1)
_REPRICING_S = 0.0005
_FINES_A_FINAL = 5
"""A guess at a campaign's first final score here."""
_RUN_S = 0.1
"""For how long even a lone agent asks one campaign, if it is level with the others."""
_BATCH_EXCHANGES, _MOST_BATCH_EACH = 4, 8
"""Screens are asked for and keyed in batches that last so long, and so share their frames."""
_SLOW_ANSWER_S = 0.2
"""After this an answer is no longer counted on, and other campaigns are asked."""
_AMEND_S, _AMENDMENTS_PER_S = 0.1, 100
"""How soon a held ask may be brought up to date, and how often that may happen in all."""
_TRICKLE_S = 2.0
"""However much a team owes, it is asked for one screen this often, and so never falls silent."""
_TRICKLE_SHARE = 0.25
"""Or less often, if that would take more than this part of its share."""


class Turn(Enum):
    """Why a campaign was asked."""

    FAIR = auto()
    SPARE = auto()
    """No other team wanted the time."""
    TRICKLE = auto()


class _Asked(NamedTuple):
    ask: Ask
    at: float
    turn: Turn


@dataclass(eq=False)
class Supply:
    """A campaign, as a source of tasks."""

    campaign: str
    account: Account
    lot: float
    """Breaks ties, so that workers do not all ask the same campaign first."""
    breeder: str = ""
    """The URL to ask, if it can be asked."""
    text: bytes | None = None
    rivals: Rivals | None = None
    edition: str = ""
    needed_at: float = -math.inf
    queue: deque[Job] = field(default_factory=deque)
    asked: _Asked | None = None
    """The ask that its breeder has yet to give tasks for."""
    is_short: bool = False
    """Whether its last answer was late, or had fewer tasks than were asked for."""
    can_wait: bool = False
    """For its results, as its last answer said."""
    is_reusing: bool = False
    """Whether its last tasks were results to price again."""

    @property
    def screen_s(self) -> float:
        """Its first may be long."""
        screen = self.account.expected["screen"]
        return screen.seconds if screen.samples else _TASK_S[1]

    @property
    def task_s(self) -> float:
        """What one of its tasks counts for in the backlog."""
        return min(max(self.screen_s, _REPRICING_S if self.is_reusing else _TASK_S[0]), _TASK_S[1])


class Demand:
    """Keeps a short backlog, drawn from whoever has had the least.

    A campaign that is short of tasks holds our ask, and the backlog is filled from the others.
    """

    def __init__(self, evaluators: int, seed: int = 0) -> None:
        self.supplies: dict[str, Supply] = {}
        self.guests: dict[str, str] = {}
        self.shares = Shares(evaluators)
        self.exchange_s = 0.0
        self.longest_s = 0.0
        """Of the steps in the pool."""
        self.pace = 1.0
        self.claim_trip = Mean(0)
        """From sending a claim to its answer."""
        self._answer = Mean(0)
        self._run: tuple[Supply | None, int] = None, 0
        """The campaign that was asked last, and for how many tasks in a row."""
        self._evaluators = evaluators
        self._random = Random(seed)
        self._expected: dict[Supply, tuple[_Asked, float]] = {}
        """The asks whose tasks we count on, with what has been charged for each."""
        self._asks = 0
        self._trickle_at: dict[str, float] = {}
        self._rechecks: defaultdict[str, Mean] = defaultdict(lambda: Mean(0))
        """By team."""

    @property
    def is_expecting(self) -> bool:
        """Whether an ask is under way that no breeder has said it must hold."""
        return bool(self._expected)

    def supply(self, campaign: str, team: str) -> Supply:
        if campaign not in self.supplies:
            self.supplies[campaign] = Supply(campaign, Account(team), self._random.random())
        return self.supplies[campaign]

    def route(self, breeders: dict[str, tuple[str, str]]) -> None:
        """Take in the team and the breeder's URL of each campaign that can be asked."""
        for campaign, (team, _) in breeders.items():
            self.supply(campaign, team)
        for campaign, supply in self.supplies.items():
            _, url = breeders.get(campaign, ("", ""))
            if url != supply.breeder:
                self._stop_expecting(supply)
                supply.breeder, supply.asked, supply.is_short = url, None, False
        self._divide()

    def host(self, guests: dict[str, str]) -> None:
        """Take in the team of each campaign with long or users' work here, running or not."""
        if guests != self.guests:
            self.guests = guests
            for campaign, team in guests.items():
                self.supply(campaign, team)
            self._divide()

    def ready(self) -> list[Supply]:
        """The supplies with jobs that could begin, in the order of their turns."""
        ready = [each for each in self.supplies.values() if each.queue and each.text is not None]
        return sorted(ready, key=self._rank)

    def batch(self, supply: Supply) -> int:
        """How many of its screens to take at once, beyond those that are needed now."""
        screen = supply.account.expected["screen"]
        each = _BATCH_EXCHANGES * self.exchange_s / max(screen.seconds, supply.task_s)
        return self._evaluators * min(int(each), _MOST_BATCH_EACH) if screen.samples else 0

    def claims_in_flight(self, supply: Supply) -> int:
        """Twice as many of its screens as would await answers, if it had every evaluator."""
        each = self.claim_trip.seconds / max(supply.screen_s, supply.task_s)
        return int(self._evaluators * min(2 * each, _MOST_BATCH_EACH))

    def learn(self, job: Job) -> None:
        """Note what a task took. Until a campaign has had a re-check here, its team's stand in."""
        account = self.supplies[job.campaign].account
        account.expected[job.weight].add(job.cpu_s)
        if job.weight == "fine":
            if not (final := account.expected["final"]).samples:
                final.seconds = _FINES_A_FINAL * account.expected["fine"].seconds
            self._rechecks[account.team].add(job.cpu_s)
            for other in (supply.account for supply in self.supplies.values()):
                if other.team == account.team and not other.expected["fine"].samples:
                    other.expected["fine"].seconds = self._rechecks[account.team].seconds

    def asks(
        self, held: int, fine_held: Mapping[str, int], now: float, backed_up: Container[str] = ()
    ) -> list[tuple[str, Ask]]:
        """`fine_held` counts each team's re-checks here.

        Teams that are backed up get no more, and their queues leave room for the others.
        """
        ahead_s = BACKLOG_S + self.exchange_s + _ANSWERS_AHEAD * self._answer.seconds
        target_s = self._evaluators * ahead_s
        moving = [s for s in self.supplies.values() if s.queue and s.account.team not in backed_up]
        backlog = [(s, len(s.queue) * s.task_s) for s in moving]
        fine, idle = Counter(fine_held), self._evaluators - held
        for supply, (asked, _) in self._expected.items():
            backlog.append((supply, asked.ask.count * supply.task_s))
            fine[supply.account.team] += asked.ask.fine
            idle -= asked.ask.count

        def lacking_s(supply: Supply) -> float:
            """A richer campaign's far longer tasks do not count, since this one's pass them."""
            most_s, rank = TIMES_SHORTER * supply.screen_s, self._rank(supply)
            ahead = (s for each, s in backlog if each.screen_s <= most_s or self._rank(each) < rank)
            return target_s - sum(ahead)

        def is_open(supply: Supply) -> bool:
            """Whether it holds no ask of ours, or one that is old or no longer true."""
            if not supply.asked:
                return bool(supply.breeder)
            ask, at, _ = supply.asked
            if not supply.is_short or now < at + amend_s:
                return False
            present = idle > 0, bool(self._fine_room(supply, fine))
            return now >= at + RENEW_S or (bool(ask.idle), bool(ask.fine)) != present

        amend_s = min(RENEW_S, max(_AMEND_S, len(self.supplies) / _AMENDMENTS_PER_S))
        open_now = [
            s for s in self.supplies.values() if is_open(s) and s.account.team not in backed_up
        ]
        most_s = TIMES_SHORTER * min((s.screen_s for s in open_now), default=0)
        if (
            not open_now
            or sum(s for each, s in backlog if each.screen_s <= most_s) > 0.75 * target_s
        ):
            return []
        asks = []
        for supply, is_trickle in self._in_turn(open_now, now):
            if (wanted_s := lacking_s(supply)) < target_s / 4:
                if is_trickle or supply.queue or supply.asked:
                    continue
                break  # Quicker ones, who have had more, would keep the backlog too full for it.
            if is_trickle:
                ask = self._ask(supply, 1, 0, idle, Turn.TRICKLE, now)
            else:
                count = max(math.ceil(wanted_s / supply.task_s), idle) + self.batch(supply)
                count = min(count, MOST_TASKS_AN_ASK)
                rechecks = min(count, self._fine_room(supply, fine))
                turn = Turn.SPARE if self.shares.serve(supply.account) else Turn.FAIR
                ask = self._ask(supply, count, rechecks, idle, turn, now)
            if not ask.is_patient:
                backlog.append((supply, ask.count * supply.task_s))
                fine[supply.account.team] += ask.fine
            asks.append((supply.breeder, ask))
        return asks

    def answered(self, campaign: str, ask: int, tasks: int, now: float) -> Turn:
        """An answer with no tasks says that the ask is held."""
        supply = self.supplies.get(campaign)
        if not (supply and (asked := supply.asked) and asked.ask.ask == ask):
            return Turn.FAIR
        if supply in self._expected:
            self._answer.add(min(now - asked.at, _SLOW_ANSWER_S))
            self._stop_expecting(supply)
        supply.asked, supply.is_short = None if tasks else asked, tasks < asked.ask.count
        return asked.turn

    def tick(self, now: float) -> None:
        """Stop counting on breeders that are slow to answer."""
        for supply, (asked, _) in list(self._expected.items()):
            if now > asked.at + _SLOW_ANSWER_S:
                self._answer.add(_SLOW_ANSWER_S)
                self._stop_expecting(supply)
                supply.is_short = True

    def _fine_room(self, supply: Supply, fine: Counter[str]) -> int:
        """No more re-checks are held than there are evaluators, so that none waits for another.

        But a team that is owed time may hold its share of them, whatever others hold. If they
        are quick it holds twice that, or a long task would take its evaluator between any two.
        """
        room, account = self._evaluators - fine.total(), supply.account
        if self.shares.is_owed(account):
            is_quick = 2 * account.expected["fine"].seconds < self.longest_s
            room = max(room, math.ceil(self.shares.share) * (1 + is_quick) - fine[account.team])
        return max(0, room)

    def _in_turn(self, open_now: list[Supply], now: float) -> list[tuple[Supply, bool]]:
        """Whoever has had the least comes first, after a trickle for each team that is silent.

        But tasks of one campaign in a row go to few servers, and so make few frames.
        """
        (last, run), ranked = self._run, sorted(open_now, key=self._rank)
        if last and last in ranked and self._may_run_on(last, run, ranked):
            first = {last, *(each for each in ranked[: ranked.index(last)] if each.is_short)}
            ranked.sort(key=lambda each: each not in first)
        poorest = {each.account.team: each for each in reversed(ranked)}
        del poorest[ranked[0].account.team]
        silent = [s for team, s in poorest.items() if now > self._trickle_at.get(team, math.inf)]
        return [(each, True) for each in silent] + [(s, False) for s in ranked if s not in silent]

    def _may_run_on(self, last: Supply, tasks: int, others: list[Supply]) -> bool:
        """Campaigns that are short of tasks do not count, as they are asked beside it."""
        if tasks * last.screen_s >= self._quantum_s + _RUN_S * self._evaluators:
            return False
        return all(s.is_short or self.shares.is_level(last.account, s.account) for s in others)

    @property
    def _quantum_s(self) -> float:
        """The processor time that one campaign may have in a row. Other agents serve the rest."""
        return self._evaluators * quantum_s(self.exchange_s)

    def _divide(self) -> None:
        present = (s for s in self.supplies.values() if s.breeder or s.campaign in self.guests)
        self.shares.divide((supply.account for supply in present), self._quantum_s)

    def _ask(self, supply: Supply, count: int, fine: int, idle: int, turn: Turn, now: float) -> Ask:
        held, account, idle = supply.asked and supply.asked.ask, supply.account, max(0, idle)
        self._asks += 1
        ask = Ask(
            supply.campaign,
            held.ask if held else self._asks,
            count,
            fine,
            supply.edition,
            idle,
            is_patient=supply.is_short,
            is_renewal=bool(held and (held.fine or not fine)),
            evaluators=self._evaluators,
            pace=self.pace,
        )
        supply.asked, screen_s = _Asked(ask, now, turn), account.expected["screen"].seconds
        if not supply.is_short:
            self.shares.charge(account, count * screen_s, turn is Turn.SPARE)
            self._expected[supply] = supply.asked, count * screen_s
            if turn is not Turn.TRICKLE:
                last, run = self._run
                self._run = supply, count + run * (supply is last)
        pause_s = (screen_s / _TRICKLE_SHARE + 2 * self._quantum_s) / self.shares.share
        self._trickle_at[account.team] = now + max(_TRICKLE_S, pause_s)
        return ask

    def _stop_expecting(self, supply: Supply) -> None:
        if supply in self._expected:
            asked, charged_s = self._expected.pop(supply)
            self.shares.charge(supply.account, -charged_s, asked.turn is Turn.SPARE)

    def _rank(self, supply: Supply) -> tuple[float, float, float]:
        return *self.shares.rank(supply.account), supply.lot
