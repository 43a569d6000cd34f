"""Give each proposal an allowance of counted work, and return to the wirings that needed more.

Cheap wirings build a front early, and that front rules most dear ones out by their best cases.
All times are the evaluator's counted work, which it scales to the cluster's size.
"""

import math
from collections import defaultdict, deque
from dataclasses import dataclass
from itertools import compress
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.evidence import Unscored
from fabricsearch.search.family import family_of
from fabricsearch.search.front import Point, Points, as_points
from fabricsearch.search.match import NEAR_FASTEST, NEAR_TIE, matched
from fabricsearch.search.niches import niche_of
from fabricsearch.search.share import Share
from fabricsearch.search.tuning import Tuning
from fabricsearch.simulate.result import BestCase

_FIRST_GAIN, _FIRST_TRIES, _MEMORY = 0.005, 8, 64
"""An untried niche counts as having had so many tries of that gain. It remembers about 64."""
_ADAPTATION = 0.01
_FAST_WORTH, _MATCHED_WORTH = 4, 0.1
"""Of a best case that is near the fastest, and of one that the front matches."""
_HEADROOM = 4
"""A forecast may grow as the work is done."""
_RESULTS_PER_S = 8000
"""No more work is allowed than one core could do while the budget is spent at this rate."""
FEW_LEFT, _LAST_WORK_S = 64, 1.0
"""If no more could extend the front, they need no credit, and may hold the end by so much work."""


class Proposal(NamedTuple):
    """A genome, and the work that its screen may promise before it is put off."""

    genome: Genome
    allowance_s: float


@dataclass(slots=True)
class _Record:
    """A niche's moving mean of what a result has added to the front."""

    gain: float = _FIRST_GAIN
    tries: int = _FIRST_TRIES

    def add(self, gain: float) -> None:
        self.tries = min(_MEMORY, self.tries + 1)
        self.gain += (gain - self.gain) / self.tries


class Waiting(NamedTuple):
    """A wiring that was put off."""

    genome: Genome
    best: Point
    work_s: float
    record: _Record
    family: str

    @classmethod
    def of(cls, genome: Genome, best: BestCase, record: _Record | None = None) -> "Waiting":
        """With its niche's record, if it is to be returned to."""
        point = best.cost, best.step_time_s, -best.resilience
        return cls(genome, point, best.work_s, record or _Record(), family_of(genome))

    @property
    def allowance_s(self) -> float:
        """The work that it is allowed when it is tried again."""
        return _rung(_HEADROOM * self.work_s)


class Allowances:
    """Every proposal gets the base allowance, and more if its niche has been gaining.

    Returns are paid from a credit, which grows with each result, with each wiring that is put off,
    and with what returns have gained. It goes to the most expected gain for the work.
    """

    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._base_s = tuning.least_allowance_s
        self._records: dict[object, _Record] = defaultdict(_Record)
        self._waiting: list[Waiting] = []
        self._due: deque[Waiting] = deque()
        self._returned: dict[Genome, Waiting] = {}
        self._credit_s = 0.0

    def __len__(self) -> int:
        """The wirings that wait for a return."""
        return len(self._waiting) + len(self._due)

    def take_share(self, share: Share) -> None:
        """Leave the other wirings, and their credit, to other copies."""
        self._waiting, self._due = share.of(self._waiting), deque(share.of(self._due))
        self._returned = {} if share.index else self._returned
        self._credit_s /= share.count

    def first(self, genome: Genome, unspent: int) -> Proposal:
        """A new genome's proposal."""
        record = self._records.get(niche_of(genome))
        gain = record.gain if record else _FIRST_GAIN
        extra_s = min(self._tuning.gain_s * gain, max(0, unspent) / _RESULTS_PER_S)
        return Proposal(genome, _rung(self._base_s + extra_s))

    def judged(self, genome: Genome, gain: float) -> None:
        """A wiring was saved or shown to be beaten. A find that the front did not match gains 1."""
        self._records[niche_of(genome)].add(gain)
        if self._returned.pop(genome, None):
            self._credit_s += self._tuning.gain_s * gain
        else:
            self._adapt(-self._tuning.put_off_share)

    def put_off(self, genome: Genome, best: BestCase, is_own: bool) -> None:
        """A wiring promised more work than its allowance, which a predecessor may have given."""
        if earlier := self._returned.pop(genome, None):
            self._credit_s -= earlier.allowance_s
        elif is_own:
            self._adapt(1 - self._tuning.put_off_share)
            self._credit_s += self._tuning.return_share * self._base_s
        self._waiting.append(Waiting.of(genome, best, self._records[niche_of(genome)]))

    def forget(self, genome: Genome) -> None:
        """A proposal has ended in some other way."""
        self._returned.pop(genome, None)

    def next_return(self) -> Proposal | None:
        """One of those that the last review chose."""
        if not self._due:
            return None
        due = self._due.popleft()
        self._returned[due.genome] = due
        return Proposal(due.genome, due.allowance_s)

    def review(self, front: Points, unspent: float) -> None:
        """Forget those that the front dominates or nearly ties, and choose returns.

        With an infinite `unspent`, the search has nothing else to try, and needs no credit.
        """
        best = as_points(each.best for each in self._waiting)
        is_open = ~matched(front, best, NEAR_TIE)
        waiting, best = list(compress(self._waiting, is_open)), best[is_open]
        is_fast = best[:, 1] <= (1 + NEAR_FASTEST) * front[:, 1].min(initial=np.inf)
        worth = np.where(is_fast, _FAST_WORTH, 1) * np.where(
            matched(front, best), _MATCHED_WORTH, 1
        )
        worth *= [(each.record.gain + _FIRST_GAIN) / each.work_s for each in waiting]
        stays = np.ones(len(waiting), dtype=np.bool_)
        for index in np.argsort(-worth, kind="stable").tolist():
            if self._credit_s <= 0 and unspent < math.inf:
                break
            if (each := waiting[index]).work_s * _RESULTS_PER_S <= unspent:
                self._credit_s -= each.work_s
                self._due.append(each)
                stays[index] = False
        self._waiting = list(compress(waiting, stays))

    def promising(self, front: Points) -> list[Waiting]:
        """The put-off wirings whose best cases the front does not match, the fastest first."""
        waiting = [*self._returned.values(), *self._due, *self._waiting]
        is_open = ~matched(front, as_points(each.best for each in waiting))
        return sorted(compress(waiting, is_open), key=lambda each: each.best[1])

    def recall(self, front: Points, unspent: int) -> list[Proposal]:
        """Those that are `worth_recalling`, which are then in flight."""
        chosen = worth_recalling([*self._due, *self._waiting], front, unspent)
        if genomes := {each.genome: each for each in chosen}:
            self._returned |= genomes
            self._waiting = [each for each in self._waiting if each.genome not in genomes]
            self._due = deque(each for each in self._due if each.genome not in genomes)
        return [Proposal(each.genome, each.allowance_s) for each in genomes.values()]

    def _adapt(self, step: float) -> None:
        """The base rises until no more than the tuned share of new proposals are put off."""
        tuning = self._tuning
        self._base_s = max(tuning.least_allowance_s, self._base_s * (1 + _ADAPTATION * step))
        self._credit_s += tuning.credit_s


def worth_recalling(waiting: list[Waiting], front: Points, unspent: int) -> list[Waiting]:
    """Those that keep a search from settling and that it has time for, if they are few."""
    promising = list(compress(waiting, ~matched(front, as_points(each.best for each in waiting))))
    most_s = _LAST_WORK_S + unspent / _RESULTS_PER_S
    return [each for each in promising if each.work_s <= most_s] * (len(promising) <= FEW_LEFT)


def by_family(waiting: list[Waiting]) -> list[Unscored]:
    """A row for each family, in the order in which they first come."""
    families: dict[str, list[Waiting]] = defaultdict(list)
    for each in waiting:
        families[each.family].append(each)
    return list(map(_row, families.values()))


def _row(alike: list[Waiting]) -> Unscored:
    cheapest = min(alike, key=lambda each: each.best)
    cost, step_time_s, fragility = cheapest.best
    return Unscored(
        family=cheapest.family,
        wirings=len(alike),
        design=cheapest.genome,
        cost=cost,
        step_time_s=step_time_s,
        resilience=-fragility,
    )


def _rung(work_s: float) -> float:
    """The power of two at or below it, so that a lease names few allowances."""
    return math.ldexp(0.5, math.frexp(work_s)[1])
