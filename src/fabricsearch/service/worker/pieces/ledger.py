"""Where each piece of a round is. It has no clock, and doing a piece twice does no harm."""

import bisect
import math
from typing import NamedTuple

from fabricsearch.service.pool.events import Round
from fabricsearch.service.pool.job import Piece

WORTH_S = 0.75
"""A core that has other work must open the wiring too, so a score gets one for so much work."""
_OVERDUE_S, _OVERDUE_TIMES = 2.0, 5
"""The holder does its next piece itself after so long, and so many times the round's longest.

Pieces are that unequal, and a holder that repeats one cannot go on when its outcome comes.
"""


class _Loan(NamedTuple):
    worker: str
    lapses_at: float


class Ledger:
    """Pieces go out in order, since the score takes their outcomes in order."""

    def __init__(self, work: Round, earlier_s: float = 0) -> None:
        """`earlier_s` is what the score has taken before this round."""
        self.round, self._score_s = work, earlier_s + len(work.parts) * work.each_s
        self.waiting = list(range(len(work.parts)))
        self.at_home: list[int] = []
        """Those that crashed or are overdue elsewhere. Only the holder's own crash is a verdict."""
        self._out: dict[int, _Loan] = {}
        self._outcomes: dict[int, bytes] = {}
        self._taken, self._longest_s = 0, work.each_s / 2
        self._awaited, self._awaited_since = -1, 0.0

    @property
    def is_dear(self) -> bool:
        """Whether it is worth one more core that has other work.

        That goes by the whole score so far, since a long one may be made of short rounds.
        """
        return self._score_s > WORTH_S * max(1, len(self._out))

    @property
    def has_outcomes(self) -> bool:
        return self._taken in self._outcomes

    @property
    def is_complete(self) -> bool:
        return self._taken + len(self._outcomes) == len(self.round.parts)

    def piece(self, place: int) -> Piece:
        work = self.round
        given = [work.given[index] for index in work.used_by(place)]
        return Piece(work.method, work.parts[place], given, work.each_s)

    def lend(self, worker: str = "", lapses_at: float = math.inf) -> int:
        """The next piece's place."""
        self._out[place := self.waiting.pop(0)] = _Loan(worker, lapses_at)
        return place

    def renew(self, worker: str, places: list[int], lapses_at: float) -> None:
        for place in places:
            if self.is_lent(place, worker):
                self._out[place] = _Loan(worker, lapses_at)

    def is_lent(self, place: int, worker: str) -> bool:
        return place in self._out and self._out[place].worker == worker

    def lapse(self, now: float) -> None:
        for place in [place for place, loan in self._out.items() if now > loan.lapses_at]:
            self.lost(place, crashed=False)
        if self._awaited != self._taken or self._taken not in self._out:
            self._awaited, self._awaited_since = self._taken, now
        elif now > self._awaited_since + _OVERDUE_S + _OVERDUE_TIMES * self._longest_s:
            self.lost(self._taken, crashed=True)

    def lost(self, place: int, crashed: bool) -> None:
        if self._out.pop(place, None):
            bisect.insort(self.at_home if crashed else self.waiting, place)

    def done(self, place: int, outcome: bytes, cpu_s: float = 0) -> None:
        """An outcome is as good from a loan that has lapsed."""
        self._longest_s = max(self._longest_s, cpu_s)
        self._out.pop(place, None)
        for places in (self.waiting, self.at_home):
            if place in places:
                places.remove(place)
        if place >= self._taken:
            self._outcomes[place] = outcome

    def take_outcomes(self) -> list[bytes]:
        """The next ones, up to the first that is missing."""
        outcomes = []
        while self.has_outcomes:
            outcomes.append(self._outcomes.pop(self._taken))
            self._taken += 1
        return outcomes
