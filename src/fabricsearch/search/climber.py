"""Local search: make each move at most once from each find, those that promise most first.

What a move promises is learned for the whole search, and corrected for each niche. So the budget
leaves a part of the front once that stops moving, and goes to parts that have had little of it.
"""

import heapq
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import count

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive, Find
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import part_count
from fabricsearch.search.mating import is_lean
from fabricsearch.search.moves import Moves
from fabricsearch.search.niches import Parent, niche_of
from fabricsearch.search.preselection import Candidate
from fabricsearch.search.share import Share
from fabricsearch.search.tuning import TUNED, Tuning

_LEAD_WORTH = 2
"""A find that the front did not match counts for so many more."""
_MOVE_PRIOR, _LOCAL_PRIOR = 60, 20
"""In tries, the weights of what is expected of a move, and of a move in a niche."""
_FAIR_TRIES = 300
_MEMORY = 4000
"""The results over which the mean gain, and each move's, are kept."""
_HALF_TUNED = 60
_MOST_BEHIND = 6
_MOVES_A_TURN, _MOST_TURNS = 3, 8
_STALE = 0.7
"""A niche gives up its turn if it turns out to promise under this share of what was thought."""

Floats = NDArray[np.float64]


@dataclass(slots=True, eq=False)
class _Start:
    """A find, how far behind the front it was last seen, and the moves not yet made from it."""

    parent: Parent
    worth: float
    gap: float
    is_open: NDArray[np.bool_]


@dataclass(slots=True, eq=False)
class _Site:
    """A niche's finds, and each move's tries and gains there. An average try gains 1."""

    tries: Floats
    gains: Floats
    starts: list[_Start] = field(default_factory=list)
    promise: float = 0
    """That of its live entry in the queue."""


class Climber:
    """Unlike a mutation, a move takes all its values at once."""

    def __init__(self, space: Space, dice: Dice, archive: Archive, tuning: Tuning = TUNED) -> None:
        self._space, self._archive, self._tuning = space, archive, tuning
        self._moves = list(Moves(space, dice).table.values())
        self._sites: dict[object, _Site] = {}
        self._overall = self._new_site()
        self._mean_gain, self._results = 0.1, 10
        self._queue: list[tuple[float, int, _Site]] = []
        self._order = count(0, -1)
        self._batch: Iterator[Genome] = iter(())
        self.share = Share()
        """It may be changed as copies are added, which holds for later finds."""
        self._out: dict[Genome, tuple[_Site, int, Parent]] = {}

    def take_share(self, share: Share) -> None:
        """Leave the other moves of each niche to other copies."""
        self.share, self._batch = share, iter(()) if share.index else self._batch
        for niche, site in self._sites.items():
            own = self._own_moves(niche)
            for start in site.starts:
                start.is_open &= own

    def tell(self, genome: Genome, find: Find | None, is_shared: bool = True) -> None:
        """Take in a genome that was scored or refused. If it is shared, all copies hear of it."""
        lead = min(1, max(0, -find.gap)) if find else 0
        weight = self._tuning.fast_worth if find and find.is_fast else 1
        if tried := self._out.pop(genome, None):
            self._learn(*tried[:2], weight * lead**2)
        if find and find.gap < _MOST_BEHIND:
            if (niche := niche_of(genome)) not in self._sites:
                self._sites[niche] = self._new_site()
            site, worth = self._sites[niche], weight * (1 + _LEAD_WORTH * lead)
            worth *= self._tuning.simplicity ** part_count(genome)
            is_open = self._own_moves(niche) | (not is_shared)
            site.starts.append(start := _Start(find.parent, worth, find.gap, is_open))
            promise = start.worth * math.exp(-max(0, find.gap) / self._reach(site))
            if (promise := promise * self._yields(site).max()) > site.promise:
                self._enqueue(site, promise)

    def propose(self, is_new: Callable[[Genome], bool]) -> Genome | None:
        """None if no find is waiting, or if a few turns have led to nothing new."""
        for _ in range(_MOST_TURNS):
            if genome := next(self._batch, None):
                return genome
            while self._queue and -self._queue[0][0] != self._queue[0][2].promise:
                heapq.heappop(self._queue)
            if self._queue:
                self._batch = self._turn(heapq.heappop(self._queue)[2], is_new)
        return next(self._batch, None)

    def candidate(self, genome: Genome) -> Candidate:
        """A proposal of its own, with its move and how that has been gaining."""
        _, move, mother = self._out[genome]
        gains, tries = self._overall.gains[move], self._overall.tries[move]
        record = math.log((gains + _MOVE_PRIOR) / (tries + _MOVE_PRIOR))
        return Candidate(genome, "neighbours", move, record, mother)

    def _new_site(self) -> _Site:
        return _Site(np.zeros(len(self._moves)), np.zeros(len(self._moves)))

    def _own_moves(self, niche: object) -> NDArray[np.bool_]:
        is_own = np.zeros(len(self._moves), dtype=np.bool_)
        is_own[self.share.turn(niche) :: self.share.count] = True
        return is_own

    def _learn(self, site: _Site, move: int, gain: float) -> None:
        overall = self._overall
        self._results += 1
        self._mean_gain += (gain - self._mean_gain) / min(_MEMORY, self._results)
        if not self._results % _MEMORY:
            overall.tries /= 2
            overall.gains /= 2
        overall.tries[move] += 1
        for each in (overall, site) if gain else ():
            each.gains[move] += gain / self._mean_gain

    def _yields(self, site: _Site) -> Floats:
        """Of each move from a member of the front in that niche.

        The surrogate already favours what has paid, so these lean to what has had few tries.
        """
        usual = (self._overall.gains + _MOVE_PRIOR) / (self._overall.tries + _MOVE_PRIOR)
        own = (site.gains + _LOCAL_PRIOR * usual) / (site.tries + _LOCAL_PRIOR)
        tries = float(site.tries.sum()) * self.share.count
        return np.asarray(own / (1 + tries / _FAIR_TRIES) ** self._tuning.fairness)

    def _reach(self, site: _Site) -> float:
        """The gap that tuning may close. A niche's first wirings are seldom its best."""
        youth = _HALF_TUNED / (_HALF_TUNED + float(site.tries.sum()) * self.share.count)
        return self._tuning.reach * (1 + 2 * youth)

    def _enqueue(self, site: _Site, promise: float) -> None:
        site.promise = promise
        if promise:
            heapq.heappush(self._queue, (-promise, next(self._order), site))

    def _turn(self, site: _Site, is_new: Callable[[Genome], bool]) -> Iterator[Genome]:
        """Tries count at once, so that a niche gets few while their results are still out."""
        space = self._space
        for parent, move in self._best_moves(site):
            mother = parent.genome
            for child in map(space.snap, filter(is_new, self._moves[move](mother))):
                if child and is_new(child) and is_lean(space, child, mother):
                    self._out[child] = site, move, parent
                    site.tries[move] += 1
                    yield child

    def _best_moves(self, site: _Site) -> list[tuple[Parent, int]]:
        """They are all from one find, and the niche then goes back into the queue."""
        site.starts = starts = [start for start in site.starts if start.parent.alive]
        if not starts:
            site.promise = 0
            return []
        yields, reach = self._yields(site), self._reach(site)
        best = (np.array([start.is_open for start in starts]) * yields).max(axis=1)
        best *= [start.worth * math.exp(-max(0, start.gap) / reach) for start in starts]
        start = starts[place := int(best.argmax())]
        start.gap = self._archive.gap(start.parent.point)
        promises = start.is_open * yields * start.worth * math.exp(-max(0, start.gap) / reach)
        moves = np.argsort(-promises, kind="stable")[:_MOVES_A_TURN]
        moves = moves[promises[moves] > _STALE * site.promise]
        start.is_open[moves], promises[moves] = False, 0
        site.tries[moves] += 1
        best[place] = promises.max()
        self._enqueue(site, float(best.max()))
        return [(start.parent, move) for move in moves.tolist()]
