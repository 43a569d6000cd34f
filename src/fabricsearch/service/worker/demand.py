"""Which campaigns a worker asks for tasks, and in which order it starts them."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from fabricsearch.service.common.timing import RENEW_S
from fabricsearch.service.wire.protocol import Ask
from fabricsearch.service.worker.job import Job
from fabricsearch.service.worker.reserve import TIMES_SHORTER
from fabricsearch.service.worker.shares import Account, Mean, Shares
from fabricsearch.simulate.result import Rivals

BACKLOG_S = 0.02
"""Work to keep waiting for each evaluator, on top of what the pool holds."""
_ANSWERS_AHEAD = 2
"""The backlog also lasts this many waits for a breeder's answer, or busy servers would idle us."""
_TASK_S = (0.004, 0.1)
_REPRICING_S = 0.0005
_FINES_A_FINAL = 5
"""A guess at a campaign's first final score here."""
_RUN_TASKS = 128
_SLOW_ANSWER_S = 0.2
_LEAST_EXCHANGE_S, _MOST_BACK_OFF_S = 0.004, 0.25
_BACK_OFF_EXCHANGES = 3, 10
"""After an empty answer: with idle evaluators, and without."""
_DRY_S = 1.0
"""A campaign whose last answer was empty is expected to have nothing for this long."""
_TRICKLE_S = 2.0
"""However much a team owes, it is asked for one screen this often, and so never falls silent."""
_TRICKLE_SHARE = 0.25
"""Or less often, if that would take more than this part of its share."""


@dataclass(eq=False)
class Supply:
    """A campaign, as a source of tasks."""

    campaign: str
    account: Account
    breeder: str = ""
    """The URL to ask, if it can be asked."""
    text: bytes | None = None
    rivals: Rivals | None = None
    edition: str = ""
    needed_at: float = -math.inf
    queue: deque[Job] = field(default_factory=deque)
    supplied_at: float = math.inf
    """Or when its breeder first answered."""
    ran_short_at: float = -math.inf
    slow_until: float = -math.inf
    was_empty: bool = False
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

    def is_dry(self, now: float) -> bool:
        return self.was_empty and now < self.ran_short_at + _DRY_S

    def is_open(self, hungry: bool, exchange_s: float, now: float) -> bool:
        """A campaign that is short of tasks is left to workers that have evaluators for it.

        They ask again soon, but less often the more workers there are, since an empty answer costs
        its server as much as a full one, and the longer that it has given them nothing.
        """
        least_s, fed_s = (max(exchange_s, _LEAST_EXCHANGE_S) * n for n in _BACK_OFF_EXCHANGES)
        hungry_s = min(_MOST_BACK_OFF_S, least_s + max(0, now - self.supplied_at) / 4)
        back_off_s = hungry_s if hungry else max(hungry_s, fed_s)
        return bool(self.breeder) and now >= max(self.slow_until, self.ran_short_at + back_off_s)


class Turn(Enum):
    """Why a campaign was asked."""

    FAIR = auto()
    SPARE = auto()
    """No other team wanted the time."""
    TRICKLE = auto()


class _Asked(NamedTuple):
    supply: Supply
    ask: Ask
    at: float
    charged_s: float
    turn: Turn


class Demand:
    """Keeps a short backlog, drawn from whoever has had the least."""

    def __init__(self, evaluators: int) -> None:
        self.supplies: dict[str, Supply] = {}
        self.guests: dict[str, str] = {}
        self.shares = Shares(evaluators)
        self.exchange_s = 0.0
        self.longest_s = 0.0
        """Of the steps in the pool."""
        self._answer = Mean(0)
        self._run: tuple[Supply | None, int] = None, 0
        """The campaign that was asked last, and for how many tasks in a row."""
        self._evaluators = evaluators
        self._asked: dict[int, _Asked] = {}
        self._asks = 0
        self._trickle_at: dict[str, float] = {}
        self._rechecks: defaultdict[str, Mean] = defaultdict(lambda: Mean(0))
        """By team."""

    def supply(self, campaign: str, team: str) -> Supply:
        if campaign not in self.supplies:
            self.supplies[campaign] = Supply(campaign, Account(team))
        return self.supplies[campaign]

    def route(self, breeders: dict[str, tuple[str, str]]) -> None:
        """Take in the team and the breeder's URL of each campaign that can be asked."""
        for campaign, (team, _) in breeders.items():
            self.supply(campaign, team)
        for campaign, supply in self.supplies.items():
            _, url = breeders.get(campaign, ("", ""))
            if url != supply.breeder:
                supply.breeder, supply.slow_until, supply.supplied_at = url, -math.inf, math.inf
        self._divide()

    def host(self, guests: dict[str, str]) -> None:
        """Take in the team of each campaign with long or users' work here, running or not."""
        if guests != self.guests:
            self.guests = guests
            for campaign, team in guests.items():
                self.supply(campaign, team)
            self._divide()

    def next_job(self, fits: Callable[[Job], bool]) -> Job | None:
        waiting = (each for each in self.supplies.values() if each.queue and each.text is not None)
        ready = [each for each in waiting if fits(each.queue[0])]
        return min(ready, key=self._rank).queue.popleft() if ready else None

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
        backlog = {supply: len(supply.queue) for supply in moving}
        for asked in self._asked.values():
            backlog[asked.supply] = backlog.get(asked.supply, 0) + asked.ask.count

        def lacking_s(supply: Supply) -> float:
            """Far longer tasks do not count, since its own will pass them."""
            most_s = TIMES_SHORTER * supply.screen_s
            return target_s - sum(n * s.task_s for s, n in backlog.items() if s.screen_s <= most_s)

        open_now = [s for s in self._open(held, now) if s.account.team not in backed_up]
        open_now = [supply for supply in open_now if lacking_s(supply) >= target_s / 4]
        fine = Counter(fine_held)
        for asked in self._asked.values():
            fine[asked.supply.account.team] += asked.ask.fine
        asks = []
        while open_now := self._worth_asking(open_now, now):
            supply = self._next_supply(open_now)
            silent = [s for s in open_now if now > self._trickle_at.get(s.account.team, math.inf)]
            if silent and supply not in silent:
                supply = min(silent, key=self._rank)
                ask = self._ask(supply, 1, 0, Turn.TRICKLE, now)
            else:
                count = math.ceil(min(lacking_s(supply), target_s / 2) / supply.task_s)
                last, run = self._run
                self._run = supply, count + run * (supply is last)
                turn = Turn.SPARE if self.shares.serve(supply.account) else Turn.FAIR
                ask = self._ask(supply, count, min(count, self._fine_room(supply, fine)), turn, now)
            backlog[supply] = backlog.get(supply, 0) + ask.count
            fine[supply.account.team] += ask.fine
            asks.append((supply.breeder, ask))
            open_now = [supply for supply in open_now if lacking_s(supply) >= target_s / 4]
        return asks

    def answered(self, campaign: str, ask: int, tasks: int, now: float) -> Turn:
        turn = self._asked[ask].turn if ask in self._asked else Turn.FAIR
        self._settle(ask, now)
        if supply := self.supplies.get(campaign):
            supply.slow_until, supply.was_empty = now, not tasks
            if tasks:
                supply.supplied_at = now
            else:
                supply.ran_short_at, supply.supplied_at = now, min(supply.supplied_at, now)
        return turn

    def tick(self, now: float) -> None:
        """A breeder that is slow to answer is left alone for a while, and others are asked."""
        for number, asked in list(self._asked.items()):
            if now > asked.at + _SLOW_ANSWER_S:
                asked.supply.slow_until = now + RENEW_S
                self._settle(number, now)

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

    def _open(self, held: int, now: float) -> list[Supply]:
        is_idle = held + sum(each.ask.count for each in self._asked.values()) <= self._evaluators
        short_s = self.longest_s / TIMES_SHORTER
        return [
            each
            for each in self.supplies.values()
            if each.is_open(
                is_idle or each.screen_s < short_s or self.shares.is_owed(each.account),
                self.exchange_s,
                now,
            )
        ]

    def _worth_asking(self, open_now: list[Supply], now: float) -> list[Supply]:
        """One dry campaign is asked at a time, unless all are dry.

        Otherwise evaluators idle while those that are owed time say in turn that they have nothing.
        """
        if any(asked.supply.is_dry(now) for asked in self._asked.values()):
            return [supply for supply in open_now if not supply.is_dry(now)] or open_now
        return open_now

    def _next_supply(self, open_now: list[Supply]) -> Supply:
        """Tasks of one campaign in a row go to few servers, and so make few frames."""
        last, run = self._run
        level = (last and self.shares.is_level(last.account, each.account) for each in open_now)
        if last and run < _RUN_TASKS and last in open_now and all(level):
            return last
        return min(open_now, key=self._rank)

    def _divide(self) -> None:
        present = (s for s in self.supplies.values() if s.breeder or s.campaign in self.guests)
        self.shares.divide(supply.account for supply in present)

    def _ask(self, supply: Supply, count: int, fine: int, turn: Turn, now: float) -> Ask:
        self._asks += 1
        ask, account = Ask(supply.campaign, self._asks, count, fine, supply.edition), supply.account
        screen_s = account.expected["screen"].seconds
        self.shares.charge(account, count * screen_s, turn is Turn.SPARE)
        self._asked[ask.ask] = _Asked(supply, ask, now, count * screen_s, turn)
        pause_s = screen_s / (_TRICKLE_SHARE * self.shares.share)
        self._trickle_at[account.team] = now + max(_TRICKLE_S, pause_s)
        return ask

    def _settle(self, ask: int, now: float) -> None:
        if asked := self._asked.pop(ask, None):
            self._answer.add(min(now - asked.at, _SLOW_ANSWER_S))
            self.shares.charge(asked.supply.account, -asked.charged_s, asked.turn is Turn.SPARE)

    def _rank(self, supply: Supply) -> tuple[float, float]:
        return self.shares.rank(supply.account)
