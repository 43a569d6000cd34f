"""Share a machine evenly between teams, and then between a team's campaigns."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from fabricsearch.simulate.result import Stage

CREDIT_S = 2.0
"""One who was idle is owed at most this long of its own share, so all debts are paid by then."""
_CREDIT_QUANTA = 4
"""Or so many turns, if that is more."""
_BURST_S = 1.0
_SAMPLES = 20
_GUESSES_S: dict[Stage, float] = {"screen": 0.02, "fine": 1.0, "final": 5.0, "order": 1.0}


@dataclass
class Mean:
    """Of the last few tasks' processor time. It starts as a guess."""

    seconds: float
    samples: int = 0

    def add(self, seconds: float) -> None:
        self.samples = min(self.samples + 1, _SAMPLES)
        self.seconds += (seconds - self.seconds) / self.samples


@dataclass(eq=False)
class Account:
    """One campaign's use, and what its next task will probably take."""

    team: str
    used_s: float = 0
    expected: dict[Stage, Mean] = field(
        default_factory=lambda: {stage: Mean(seconds) for stage, seconds in _GUESSES_S.items()}
    )


@dataclass
class _Floor:
    """Nobody counts as having used less. It follows a little behind those who are being served."""

    served_s: float = 0
    credit_s: float = 0

    def lift(self, used_s: float) -> float:
        return max(used_s, self.served_s - self.credit_s)

    def serve(self, used_s: float) -> float:
        self.served_s = max(self.served_s, used_s)
        return self.lift(used_s)


@dataclass
class _Team:
    used_s: float = 0
    floor: _Floor = field(default_factory=_Floor)
    """For its campaigns."""


class Shares:
    """Fair queueing on processor time: whoever has used the least goes first.

    A task is charged when it is asked for, and corrected when it ends. A team pays nothing for
    spare time, or the re-checks that it began on an idle machine would starve it later.
    """

    def __init__(self, evaluators: int) -> None:
        self._teams: defaultdict[str, _Team] = defaultdict(_Team)
        self._floor = _Floor()
        self._evaluators = evaluators
        self.share = float(evaluators)
        """Of one team, in evaluators."""
        self._present: list[_Team] = []
        self._burst_s = _BURST_S

    def divide(self, accounts: Iterable[Account], quantum_s: float = 0) -> None:
        """Note who shares the machine, in turns of so much processor time."""
        campaigns = Counter(account.team for account in accounts)
        self.share = self._evaluators / max(1, len(campaigns))
        self._floor.credit_s = max(CREDIT_S * self.share, _CREDIT_QUANTA * quantum_s)
        self._burst_s = _BURST_S + quantum_s
        self._present = [self._teams[team] for team in campaigns]
        for team, count in campaigns.items():
            self._teams[team].floor.credit_s = self._floor.credit_s / count

    def rank(self, account: Account) -> tuple[float, float]:
        """An account's place in the fair-share order. Lower goes first."""
        team = self._teams[account.team]
        return self._floor.lift(team.used_s), team.floor.lift(account.used_s)

    def is_level(self, account: Account, other: Account) -> bool:
        """Whether it is ahead by less than half of what the other can be owed."""
        (team_s, own_s), (its_team_s, its_own_s) = self.rank(account), self.rank(other)
        if account.team == other.team:
            return own_s - its_own_s < self._teams[account.team].floor.credit_s / 2
        return team_s - its_team_s < self._floor.credit_s / 2

    def is_in_debt(self, account: Account) -> bool:
        """Whether its team is further ahead than a burst of its users' evaluations may take it."""
        return self._teams[account.team].used_s > self._floor.served_s + self._burst_s

    def is_owed(self, account: Account) -> bool:
        """Whether its team is owed half of the most that it can be."""
        return self._teams[account.team].used_s < self._floor.served_s - self._floor.credit_s / 2

    def serve(self, account: Account) -> bool:
        """Note that nobody who has used less could be served. Whether the time is spare.

        It is if every other team is owed half of the most that it can be, yet has nothing to run.
        """
        team = self._teams[account.team]
        team.used_s = self._floor.serve(team.used_s)
        account.used_s = team.floor.serve(account.used_s)
        far_behind_s = team.used_s - self._floor.credit_s / 2
        return all(other.used_s <= far_behind_s for other in self._present if other is not team)

    def enter(self, account: Account) -> None:
        """Before a charge for work that was not asked for, lest an idle spell pay for it."""
        team = self._teams[account.team]
        team.used_s = self._floor.lift(team.used_s)

    def charge(self, account: Account, cpu_s: float, is_spare: bool) -> None:
        account.used_s += cpu_s
        if not is_spare:
            self._teams[account.team].used_s += cpu_s
