"""Share a machine evenly between teams, and then between a team's campaigns."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from fabricsearch.simulate.result import Stage

MEMORY_S = 10.0
"""Use fades with this time constant, so that nobody saves up credit while idle."""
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
    """One campaign's recent use, and what its next task will probably take."""

    team: str
    used_s: float = 0
    expected: dict[Stage, Mean] = field(
        default_factory=lambda: {"screen": Mean(0.02), "fine": Mean(1.0)}
    )


class Shares:
    """Recent processor time. A task is charged when it is asked for, and corrected when it ends."""

    def __init__(self) -> None:
        self._teams: defaultdict[str, float] = defaultdict(float)
        self._faded_at = 0.0

    def rank(self, account: Account) -> tuple[float, float]:
        """Lower goes first."""
        return self._teams[account.team], account.used_s

    def charge(self, account: Account, cpu_s: float) -> None:
        account.used_s += cpu_s
        self._teams[account.team] += cpu_s

    def fade(self, accounts: list[Account], now: float) -> None:
        factor, self._faded_at = math.exp((self._faded_at - now) / MEMORY_S), now
        self._teams.clear()
        for account in accounts:
            account.used_s *= factor
            self._teams[account.team] += account.used_s
