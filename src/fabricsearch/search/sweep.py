"""Pareto local search: make every move from members that are spread evenly along the front.

The next member is the one that most leads all those that have been swept. So a find that leads by
far comes at once, however many parts it has, and a still front is covered ever more closely.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from itertools import compress

import numpy as np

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
from fabricsearch.search.tuning import Tuning

_MOST_LEAD = 20
"""In tolerances. The first member counts as leading by so much."""
_MOST_LOOKS, _STALE = 8, 0.1
"""So many members are looked at for a turn. One loses it if its bonus has fallen by so much."""


class Sweep:
    """A copy of a divided search makes only its share of each member's moves."""

    def __init__(self, space: Space, dice: Dice, archive: Archive, tuning: Tuning) -> None:
        self._space, self._archive, self._tuning = space, archive, tuning
        self._moves = list(Moves(space, dice).table.values())
        self.share = Share()
        """It may be changed as copies are added."""
        self._new: list[Find] = []
        self._waiting: list[Parent] = []
        self._points = np.empty((3, 0), np.float32)
        self._leads = np.empty(0, np.float32)
        """In tolerances, how far each that waits leads those that have been swept."""
        self._bonuses = np.empty(0, np.float32)
        """What is added to each lead. It is minus infinity for one that no longer waits."""
        self._swept = np.empty((3, 0), np.float32)
        self.cover: list[Parent] = []
        """It lists the swept members in turn, less some that the front has left behind."""
        self._dice = dice
        self._turns: Counter[object] = Counter()
        """By niche."""
        self._batch: Iterator[Candidate] = iter(())

    def take_share(self, share: Share) -> None:
        """Leave the other moves to other copies, and the present member's to the first."""
        self.share, self._batch = share, iter(()) if share.index else self._batch

    def tell(self, find: Find) -> None:
        """Take in a find, whoever proposed it."""
        if find.gap < self._tuning.sweep_reach:
            self._new.append(find)

    def propose(self, is_new: Callable[[Genome], bool]) -> Candidate | None:
        """None if this attempt fails."""
        if not (candidate := next(self._batch, None)) and (mother := self._next_mother()):
            self._batch = self._neighbours(mother, is_new)
            return next(self._batch, None)
        return candidate

    def _neighbours(self, parent: Parent, is_new: Callable[[Genome], bool]) -> Iterator[Candidate]:
        space, share, mother = self._space, self.share, parent.genome
        for move in range(share.turn(mother), len(self._moves), share.count):
            for child in map(space.snap, filter(is_new, self._moves[move](mother))):
                if child and is_new(child) and is_lean(space, child, mother):
                    yield Candidate(child, "sweep", move, mother=parent)

    def _next_mother(self) -> Parent | None:
        """Bonuses only fall, so each is checked only when it would decide."""
        self._file_new()
        if 2 * (waits := self._bonuses > -np.inf).sum() < len(waits):
            self._waiting, self._points = [*compress(self._waiting, waits)], self._points[:, waits]
            self._leads, self._bonuses = self._leads[waits], self._bonuses[waits]
        for _ in range(_MOST_LOOKS if self._waiting else 0):
            place = int((self._leads + self._bonuses).argmax())
            parent, known = self._waiting[place], self._bonuses[place]
            if known == -np.inf:
                break
            gap = self._archive.gap(parent.point) if parent.alive else np.inf
            self._bonuses[place] = self._bonus(parent, gap)
            if self._bonuses[place] > known - _STALE:
                point, self._bonuses[place] = self._points[:, place, None], -np.inf
                np.minimum(self._leads, (point - self._points).max(axis=0), out=self._leads)
                self._swept = np.hstack([self._swept, point])
                self._turns[niche_of(parent.genome)] += 1
                self._join_cover(parent)
                return parent
        return None

    def _join_cover(self, parent: Parent) -> None:
        """A few earlier members are looked at, and go if they no longer belong."""
        cover = self.cover
        for _ in range(min(_MOST_LOOKS, len(cover))):
            old = cover[place := self._dice.below(len(cover))]
            if self._archive.gap(old.point) >= self._tuning.sweep_reach:
                del cover[place]
        cover.append(parent)

    def _bonus(self, parent: Parent, gap: float) -> float:
        """Most for a simple member of a niche that has had no turn."""
        tuning = self._tuning
        if gap >= tuning.sweep_reach:
            return -np.inf
        novelty = tuning.sweep_novelty / (1 + self._turns[niche_of(parent.genome)])
        haste = tuning.sweep_haste * self._archive.is_fast(parent)
        return novelty + haste - max(0, gap) - tuning.sweep_parsimony * part_count(parent.genome)

    def _file_new(self) -> None:
        new, self._new = [find for find in self._new if find.parent.alive], []
        if not new:
            return
        points = np.array([find.parent.point for find in new], np.float32)
        leads = [(self._swept - p[:, None]).max(axis=0).min(initial=_MOST_LEAD) for p in points]
        bonuses = [self._bonus(find.parent, find.gap) for find in new]
        self._waiting += (find.parent for find in new)
        self._points = np.hstack([self._points, points.T])
        self._leads = np.concatenate([self._leads, np.array(leads, np.float32)])
        self._bonuses = np.concatenate([self._bonuses, np.array(bonuses, np.float32)])
