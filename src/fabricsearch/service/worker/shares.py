"""Share a machine evenly between teams, and then between a team's campaigns."""

from collections import defaultdict
from dataclasses import dataclass, field

from fabricsearch.simulate.result import Stage

CREDIT_S = 2.0
"""For each evaluator, the most that one who was idle may be owed."""
_SAMPLES = 20


@dataclass
class Mean:
    """Of the last few tasks' processor time. It starts as a guess."""

    seconds: float
    samples: int = 0

    def add(self, seconds: float) -> None:
        self.samples = min(self.samples + 1, _SAMPLES)
        self.seconds += (seconds - self.seconds) / self.samples


@dataclass
class Account:
    """One campaign's use, and what its next task will probably take."""

    team: str
    used_s: float = 0
    expected: dict[Stage, Mean] = field(
        default_factory=lambda: {"screen": Mean(0.02), "fine": Mean(1.0)}
    )


@dataclass
class _Team:
    used_s: float = 0
    floor_s: float = 0
    """For its campaigns."""


class Shares:
    """Fair queueing on processor time: whoever has used the least goes first.

    A task is charged when it is asked for, and corrected when it ends. Nobody counts as having used
    less than a floor, which follows a little behind those who are being served.
    """

    def __init__(self, evaluators: int) -> None:
        self._teams: defaultdict[str, _Team] = defaultdict(_Team)
        self._floor_s = 0.0
        self._credit_s = evaluators * CREDIT_S

    def rank(self, account: Account) -> tuple[float, float]:
        """Lower goes first."""
        team = self._teams[account.team]
        return max(team.used_s, self._floor_s), max(account.used_s, team.floor_s)

    def serve(self, account: Account) -> None:
        """Note that nobody who has used less could be served."""
        team = self._teams[account.team]
        team.used_s, account.used_s = self.rank(account)
        self._floor_s = max(self._floor_s, team.used_s - self._credit_s)
        team.floor_s = max(team.floor_s, account.used_s - self._credit_s)

    def charge(self, account: Account, cpu_s: float) -> None:
        account.used_s += cpu_s
        self._teams[account.team].used_s += cpu_s
