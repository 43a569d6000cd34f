"""Regular wirings: a list of plain ones to go through, and draws from all the rest."""

import math
from collections import deque
from collections.abc import Iterator
from functools import cached_property
from itertools import accumulate
from random import Random

from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.regular import Outline
from fabricsearch.fabric.space.space import Space

_WEIGHTS = {1: 0.05, 2: 1.5, 3: 1, 4: 0.15}
"""Of an outline, by its parts. Its ways of attaching the GPUs share that by their bandwidth."""
_UNJOINED = 0.15
_LISTED_PARTS, _ROUNDS = 3, 4


class Survey:
    """Its list depends on the space and the seed alone, so a successor has the same."""

    def __init__(self, space: Space, random: Random) -> None:
        self._space = space
        self._random = random
        self._list_seed = random.random()
        self._families = [(o, networks) for o in space.outlines for networks in o.ways]
        self._edges = list(accumulate(w for outline in space.outlines for w in _weights(outline)))

    def draw(self) -> Genome | None:
        """None after a dead end."""
        if not self._families:
            return None
        outline, networks = self._random.choices(self._families, cum_weights=self._edges)[0]
        return self._space.snap(self._space.regular.wish(outline, networks, self._random))

    @cached_property
    def listed(self) -> deque[Genome]:
        """Wishes for every plain wiring and for a few of each family of few parts, shuffled."""
        random = Random(self._list_seed)
        wishes = [*self._space.plain.wishes(), *self._turns(random)]
        random.shuffle(wishes)
        return deque(wishes)

    def _turns(self, random: Random) -> Iterator[Genome]:
        for outline, networks in self._families * _ROUNDS:
            if outline.parts + (not outline.is_joined) <= _LISTED_PARTS:
                yield self._space.regular.wish(outline, networks, random)


def _weights(outline: Outline) -> list[float]:
    gbps = [sum(map(math.prod, networks)) for networks in outline.ways]
    weight = _WEIGHTS[outline.parts] * (1 if outline.is_joined else _UNJOINED)
    return [weight * each / sum(gbps) for each in gbps]
