"""Regular wirings: a list of plain ones to go through, and draws from all the rest."""

import math
from collections import deque
from functools import cached_property
from itertools import accumulate
from random import Random

from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.regular import Outline
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.edits import attached_count, part_count
from fabricsearch.search.mating import FREE_BULK
from fabricsearch.search.share import Share

_WEIGHTS = {1: 0.05, 2: 1.5, 3: 1, 4: 0.15}
"""Of an outline, by its parts. Its ways of attaching the GPUs share that by their bandwidth."""
_UNJOINED = 0.15
_SLOW_LINKS = 4
_LISTED_PARTS, _ROUNDS, _MOST_TURNS = 3, 4, 3000
_WISHES_A_WIRING = 2
"""Many wishes repeat a wiring or are dead ends, so the list has more than it owes."""
MOST_LISTED = MOST_ALIGNED = 4000
"""Further plain wirings are only candidates, among which the surrogate chooses."""


class Survey:
    """Its list depends on the space and the seed alone, so a successor has the same."""

    def __init__(self, space: Space, random: Random) -> None:
        self._space = space
        self._random = random
        self._list_seed = random.random()
        self._families = [(o, networks) for o in space.outlines for networks in o.ways]
        self._edges = list(accumulate(w for outline in space.outlines for w in _weights(outline)))
        self._owed: set[Genome] = set()
        self._taken: set[Genome] = set()
        self._most_taken = MOST_LISTED
        self._rest: deque[Genome] = deque()
        self.is_inherited = False
        """Whether a predecessor has gone through the list. Set it before that is first used."""

    def draw(self) -> Genome | None:
        """A random regular genome, or None if this attempt fails."""
        if not self._families:
            return None
        outline, networks = self._random.choices(self._families, cum_weights=self._edges)[0]
        return self._space.snap(self._space.regular.wish(outline, networks, self._random))

    @cached_property
    def listed(self) -> deque[Genome]:
        """Wishes for every plain wiring and for a few of each family of few parts.

        They are shuffled so that those of one network, few parts and fast links tend to come first.
        Those with aligned leaves follow.
        """
        random = Random(self._list_seed)
        self._owed.update(turns := self._turns(random))
        wishes = [*self._space.plain.wishes(), *turns]
        wishes.sort(key=lambda wish: random.random() * self._lateness(wish))
        random.shuffle(aligned := self._space.plain.aligned())
        self._owed.update(aligned[:MOST_ALIGNED])
        if self.is_inherited:
            self._rest.extend(wish for wish in wishes + aligned if wish not in self._owed)
            self._rest.rotate(-MOST_LISTED)  # It has had about so many.
            return deque()
        listed = deque(wishes[: (first := _WISHES_A_WIRING * MOST_LISTED)])
        for wish in wishes[first:] + aligned:
            (listed if wish in self._owed else self._rest).append(wish)
        return listed

    def take_share(self, share: Share) -> None:
        """Leave the rest of the list to other copies."""
        self.listed, self._rest = deque(share.of(self.listed)), deque(share.of(self._rest))
        self._most_taken = len(self._taken) + (MOST_LISTED - len(self._taken)) // share.count

    def next_listed(self) -> Genome | None:
        """Each listed genome once, up to `MOST_LISTED`, and then the drawn and aligned ones."""
        listed, space = self.listed, self._space
        while listed:
            wish = listed.popleft()
            if len(self._taken) >= self._most_taken and wish not in self._owed:
                self._rest.appendleft(wish)
                continue
            genome = space.snap(wish)
            if genome and genome not in self._taken and space.bulk(genome) <= FREE_BULK:
                self._taken.add(genome)
                return genome
        return None

    def next_optional(self) -> Genome | None:
        """The next of the wishes beyond those. None if it is a dead end, or none is left."""
        genome = self._space.snap(self._rest.popleft()) if self._rest else None
        return genome if genome and self._space.bulk(genome) <= FREE_BULK else None

    def _lateness(self, wish: Genome) -> int:
        parts = *wish.tiers, *wish.bundles, *wish.tiers[0].dimensions
        is_fastest = any(part.gbps == self._space.speeds[-1] for part in parts)
        size = attached_count(wish) ** 2 * max(1, part_count(wish) - 1)
        return size * (1 if is_fastest else _SLOW_LINKS)

    def _turns(self, random: Random) -> list[Genome]:
        simple = [f for f in self._families if f[0].parts + (not f[0].is_joined) <= _LISTED_PARTS]
        if len(turns := simple * _ROUNDS) > _MOST_TURNS:
            turns = random.sample(turns, _MOST_TURNS)
        return [self._space.regular.wish(outline, networks, random) for outline, networks in turns]


def _weights(outline: Outline) -> list[float]:
    gbps = [sum(map(math.prod, networks)) for networks in outline.ways]
    weight = _WEIGHTS[outline.parts] * (1 if outline.is_joined else _UNJOINED)
    return [weight * each / sum(gbps) for each in gbps]
