"""Go through the neighbours of recent finds, mostly by the moves that have paid so far."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import product

from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive, Find
from fabricsearch.search.dice import Dice
from fabricsearch.search.mating import is_lean
from fabricsearch.search.neighbours import Neighbours
from fabricsearch.search.niches import Parent
from fabricsearch.search.share import Share
from fabricsearch.search.steps import Move

_FAST_WORTH = 2
"""A find near the fastest counts for so many others."""
_CLEAR_LEAD = -0.3
"""A find so far beyond the front soon has the climber's turn, and needs no scout."""
_FIRST_GAINS, _FIRST_TRIES = 1, 20
_MOST_BATCHES = 8


@dataclass(slots=True, eq=False)
class _Way:
    """A move, the finds of each rank that wait for it, and what it has brought."""

    move: Move
    waiting: list[list[Parent]]
    tries: float = 0
    gains: float = 0


class Climber:
    """Unlike a mutation, a move is made at most once from a find, and takes all its values."""

    _ODDS: tuple[tuple[float, float], ...] = ((-0.8, 1.0), (-0.3, 0.5), (0.0, 0.2), (0.7, 0.1))
    """What a find's neighbours are likely to be worth, by the most that it was behind the front.

    One that has since fallen further behind than the last is passed over.
    """

    def __init__(self, space: Space, dice: Dice, archive: Archive) -> None:
        self._space, self._dice, self._archive = space, dice, archive
        self._ranks = sorted(
            (
                (odds * (_FAST_WORTH if is_fast else 1), gap, is_fast)
                for (gap, odds), is_fast in product(self._ODDS, (False, True))
            ),
            reverse=True,
        )
        moves = Neighbours(space, dice).moves
        self._ways = [_Way(move, [[] for _ in self._ranks]) for move in moves]
        self._batch: Iterator[Genome] = iter(())
        self._share = Share()
        self._out: dict[Genome, tuple[_Way, float]] = {}

    def take_share(self, share: Share) -> None:
        """Leave the other finds to other copies."""
        self._share, self._batch = share, iter(()) if share.index else self._batch
        for way in self._ways:
            way.waiting = list(map(share.of, way.waiting))

    def tell(self, genome: Genome, find: Find | None) -> None:
        """Take in a scored genome, whoever proposed it."""
        if tried := self._out.pop(genome, None):
            way, odds = tried
            way.tries += odds
            if find:
                way.gains += min(1, max(0, self._gain(find))) * (_FAST_WORTH if find.is_fast else 1)
        if find and self._takes(find) and self._share.owns(genome):
            for rank, (_, gap, is_fast) in enumerate(self._ranks):
                if find.gap <= gap and is_fast == find.is_fast:
                    for way in self._ways:
                        way.waiting[rank].append(find.parent)
                    break

    def propose(self, is_new: Callable[[Genome], bool]) -> Genome | None:
        """None if no find is waiting, or if a few moves have led to nothing new."""
        for _ in range(_MOST_BATCHES):
            if genome := next(self._batch, None):
                return genome
            if not (choices := [each for each in map(_first_rank, self._ways) if each]):
                break
            worths = [_worth(way, self._ranks[rank][0]) for way, rank in choices]
            [(way, rank)] = self._dice.source.choices(choices, worths)
            self._batch = self._neighbours(way, rank, is_new)
        return None

    def _takes(self, find: Find) -> bool:
        return True

    def _gain(self, find: Find) -> float:
        return -find.gap

    def _neighbours(
        self, way: _Way, rank: int, is_new: Callable[[Genome], bool]
    ) -> Iterator[Genome]:
        waiting, space = way.waiting[rank], self._space
        while waiting and not waiting[-1].alive:
            waiting.pop()
        if not waiting or self._archive.gap((parent := waiting.pop()).point) > self._ODDS[-1][0]:
            return
        for child in map(space.snap, filter(is_new, way.move(parent.genome))):
            if child and is_new(child) and is_lean(space, child, parent.genome):
                self._out[child] = way, self._ranks[rank][0]
                yield child


class Scout(Climber):
    """Climbs in the niches that are behind the front, from each find that brings one nearer.

    A family's first wirings are seldom its best, and would lose every turn to the tuned ones.
    """

    _ODDS = ((0.5, 1.0), (1.2, 0.5))

    def _takes(self, find: Find) -> bool:
        return find.progress > 0 and find.gap > _CLEAR_LEAD

    def _gain(self, find: Find) -> float:
        is_near = find.gap <= self._ODDS[-1][0] and find.progress < math.inf
        return max(-find.gap, find.progress if is_near else 0)


def _first_rank(way: _Way) -> tuple[_Way, int] | None:
    return next(((way, rank) for rank, waiting in enumerate(way.waiting) if waiting), None)


def _worth(way: _Way, odds: float) -> float:
    """The cube of the gain that a try is expected to bring."""
    return ((way.gains + _FIRST_GAINS) / (way.tries + _FIRST_TRIES) * odds) ** 3
