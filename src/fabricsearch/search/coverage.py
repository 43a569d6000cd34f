"""What a search must try before it can have settled, whatever chance has brought it."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container
from itertools import compress
from random import Random

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.dice import Dice
from fabricsearch.search.family import family_of
from fabricsearch.search.front import LiveFront, Point, Points, as_points, points_of
from fabricsearch.search.match import MATCH, matched, near_fastest, reaches, slackened
from fabricsearch.search.mating import is_lean
from fabricsearch.search.moves import Moves
from fabricsearch.search.niches import niche_of
from fabricsearch.search.share import Share
from fabricsearch.search.survey import Survey
from fabricsearch.search.tried import Tried
from fabricsearch.simulate.result import Result

COVERED_SHARE = 0.99
_STILL_SHARE = 0.97
"""The front stands still while that of half as many results matches so much of it. That is less
than a verdict asks, so that the neighbours are done by then."""
MOST_NEIGHBOURS = 5000
"""So many are owed each time that the front comes to stand still. A large one has 150,000."""
_EARNED, _REFUND = 0.5, 0.9
"""A proposal of its own costs 1. It earns the first by each other one, and gets the second share
back for one that is not saved. So it has a third of the budget, and a successor soon catches up."""
_HALVING = 8
"""So many fronts ago, there were about half as many results."""
_MOST_CREDIT, _LOOK_EVERY, _CENTRES_A_LOOK = 64, 200, 8
_FAST_WEIGHT = 3
"""A member near the fastest counts for so many others."""
_NAMED_FROM = 200
"""The families still to try are named from so many of the list's wishes."""


class Coverage:
    """Goes through the survey's list, and then through the neighbours of the front's members.

    A *centre* is a member all of whose neighbours are proposed. It stands for those that it
    matches. Centres find little, so they are chosen only while the front stands still. A successor
    goes on from what has been `tried`. Without that it starts again, and skips what is saved.
    """

    def __init__(
        self,
        space: Space,
        survey: Survey,
        front: LiveFront,
        claim: Callable[[Genome], bool],
        in_flight: Container[object],
    ) -> None:
        self._space, self._survey, self._front = space, survey, front
        self._is_new, self._in_flight = claim, in_flight
        self._share = Share()
        self._earlier: deque[tuple[int, Points]] = deque(maxlen=_HALVING)
        """Fronts that are a tenth of the results apart."""
        self._neighbours = Moves(self._space, Dice(Random(0)))
        self._credit = 0.0
        self._out: set[object] = set()
        self._covered: list[Point] = []
        self._centres: deque[tuple[Genome, Point]] = deque()
        self._wishes: deque[Genome] = deque()
        """What is left of the first centre's neighbours."""
        self._calls = self._look_at = 0
        self._owed = MOST_NEIGHBOURS
        self._counted = 0
        """The neighbours of finished centres. A successor would count an open one's twice."""
        self._turns: Counter[object] = Counter()
        """The centres that have been chosen for each niche."""
        self._paid: list[Share] = []
        """Predecessors' shares that owe no more neighbours while the front stands still."""
        self.tried: Tried | None = None
        """None until the list is done. What is in flight could be lost, so it does not count."""
        self._draft: Tried | None = None
        self._unended: set[object] = set()
        """The owed wirings that are in flight, whoever proposed them."""
        self._awaited: set[object] = set()
        """Those of them that the draft counts."""

    def inherit(self, tried: Tried) -> None:
        """Go on from a predecessor. This comes before all else."""
        self.tried = self._draft = tried
        self._survey.is_inherited = True
        self._covered, self._counted = list(tried.centres), tried.neighbours
        self._owed = MOST_NEIGHBOURS - tried.neighbours
        self._paid = [Share(*each) for each in tried.paid]

    def told(self, results: int) -> None:
        """A successor must see from the log whether the front has moved since it was paid for."""
        if self._survey.is_inherited:
            self._keep_front(results)

    def take_share(self, share: Share) -> None:
        """Leave the other niches to other copies."""
        self._share = share
        if share.index:
            self._centres.clear()

    def propose(self, results: int) -> Genome | None:
        """None if it is the breeder's turn, or nothing is owed."""
        self._keep_front(results)
        if self._credit >= 1 and (genome := self.next_listed() or self._next_neighbour()):
            self._credit -= 1
            self._out.add(genome)
            return genome
        self._note_tried()
        self._credit = min(_MOST_CREDIT, self._credit + _EARNED)
        return None

    def ended(self, design: object, is_saved: bool) -> None:
        """Take in how anyone's proposal ended."""
        self._credit += _REFUND * (design in self._out and not is_saved)
        self._out.discard(design)
        if design in self._unended:
            self._unended.remove(design)
            self._awaited.discard(design)
            self._note_tried()

    def open_families(self) -> list[str]:
        """Those with listed wirings still to try, or else with members that no centre matches."""
        if listed := self._survey.listed:
            some = (listed[index] for index in range(min(len(listed), _NAMED_FROM)))
            return sorted(set(map(family_of, some)))
        members, is_open = self._open(self._front.members())
        near = near_fastest(points_of(members))
        if self._owed <= 0 or all(
            (is_open & among).sum() <= (1 - COVERED_SHARE) * among.sum()
            for among in (near, np.ones_like(near))
        ):
            return []
        return list(dict.fromkeys(family_of(members[i].design) for i in np.flatnonzero(is_open)))

    def next_listed(self) -> Genome | None:
        """The list's next new genome, whoever's turn it is."""
        return next(filter(self._claim, iter(self._survey.next_listed, None)), None)

    def _claim(self, genome: Genome) -> bool:
        if (is_new := self._is_new(genome)) or genome in self._in_flight:
            self._unended.add(genome)
        return is_new

    def _keep_front(self, results: int) -> None:
        if not self._earlier or results > 1.1 * self._earlier[-1][0]:
            self._earlier.append((results, self._front.points()))

    def _note_tried(self) -> None:
        """Once all that the draft counts has ended, it holds, and the next is made."""
        if self._awaited or self._survey.listed:
            return
        paid = self._paid + [self._share] * (self._owed <= 0)
        self.tried, self._awaited = self._draft, set(self._unended)
        self._draft = Tried.of(self._covered, self._counted, ((s.index, s.count) for s in paid))
        if not self._awaited:
            self.tried = self._draft

    def _owe_again(self) -> None:
        self._owed, self._counted, self._paid = MOST_NEIGHBOURS, 0, []
        self.tried, self._draft = (
            each and replace(each, neighbours=0, paid=[]) for each in (self.tried, self._draft)
        )

    def _next_neighbour(self) -> Genome | None:
        if not self._centres:
            self._look()
        while self._centres:
            centre, point = self._centres[0]
            while self._wishes:
                genome = self._space.snap(self._wishes.popleft())
                if genome and is_lean(self._space, genome, centre) and self._claim(genome):
                    self._owed -= self._share.count
                    return genome
            self._covered.append(point)
            self._counted = min(MOST_NEIGHBOURS, MOST_NEIGHBOURS - self._owed)
            self._centres.popleft()
            if self._owed <= 0:
                self._centres.clear()
            self._begin_centre()
        return None

    def _begin_centre(self) -> None:
        if self._centres:
            centre, _ = self._centres[0]
            self._wishes = deque(self._neighbours.of(centre))

    def _look(self) -> None:
        """Choose a few centres: for an open member, its match that matches most others."""
        self._calls += 1
        if self._calls < self._look_at:
            return
        _, earlier = self._earlier[0]
        lasting = list(compress(self._front.members(), matched(earlier, self._front.points())))
        is_still = len(lasting) >= _STILL_SHARE * len(self._front.members())
        if not is_still:
            self._owe_again()
        members, is_open = self._open(lasting if is_still and self._owed > 0 else [])
        points = points_of(members)
        targets = slackened(points, MATCH)
        niches: dict[object, list[int]] = defaultdict(list)
        for index in np.flatnonzero(is_open).tolist():
            genome = members[index].design
            assert isinstance(genome, Genome)
            niches[niche_of(genome)].append(index)
        weights = np.where(near_fastest(points), _FAST_WEIGHT, 1)
        while is_open.any() and len(self._centres) < _CENTRES_A_LOOK:
            first = self._next_turn(niches, weights * is_open)
            offers = np.flatnonzero((points <= targets[first]).all(axis=1))
            offers = offers[:: 1 + len(offers) // 32]
            reach = reaches(points[offers], targets[is_open]).T
            best = int(reach.sum(axis=1).argmax())
            is_open[is_open] = ~reach[best]
            centre = members[offers[best]].design
            assert isinstance(centre, Genome)
            self._centres.append((centre, tuple(points[offers[best]].tolist())))
        self._begin_centre()
        if not self._centres:  # A look takes longer as the front grows, so they grow rarer.
            self._look_at = self._calls + max(_LOOK_EVERY, self._calls // 50)

    def _next_turn(self, niches: dict[object, list[int]], weights: NDArray[np.int64]) -> int:
        """The middle open member of a niche that has many, and has had few centres.

        So each way of building is varied early, even if the front is too large to go through.
        """
        niche = max(niches, key=lambda n: weights[niches[n]].sum() / (1 + self._turns[n]) ** 2)
        self._turns[niche] += 1
        among = [index for index in niches[niche] if weights[index]]
        return among[len(among) // 2]

    def _owns(self, design: object) -> bool:
        return (
            isinstance(design, Genome)
            and self._space.allows(design)
            and (self._share.count == 1 or self._share.owns(niche_of(design)))
            and not any(share.owns(niche_of(design)) for share in self._paid)
        )

    def _open(self, members: list[Result]) -> tuple[list[Result], NDArray[np.bool_]]:
        members = [each for each in members if self._owns(each.design)]
        return members, ~matched(as_points(self._covered), points_of(members))
