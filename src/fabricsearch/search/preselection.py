"""Preselection: breed several candidates for each proposal, and propose those that promise most.

The surrogate knows only what has been tried, so its choice is spread in three ways:

- over *cells*, each a niche with one number of pods in a narrow range of cost;
- over the moves and other sources that the candidates come from;
- over *shapes*, which are genomes without their numbers of links. Some shapes are good for reasons
  that no feature shows, so one that many finds lead to is tried whatever the surrogate expects.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple
from zlib import crc32

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.features import LOG_COST, PARTS, PODS, WIDTH, Features
from fabricsearch.search.niches import Parent, niche_of
from fabricsearch.search.perceptron import Rows
from fabricsearch.search.share import Share
from fabricsearch.search.surrogate import Surrogate
from fabricsearch.search.tuning import Tuning

ROUND = 256
"""Candidates are chosen so many at a time, from at least twice as many. Copies take fewer, since
those that wait lack the latest results."""
_LEAST_ROUND, _ROUNDS_WAITING, _MOST_REMEMBERED = 16, 12, 1 << 18
_COST_BAND = 0.04
_ENCODE = msgpack.Encoder().encode
_CELL, _SHAPE, _SOURCE = range(3)
_COUNTERS, _SOURCE_COUNTERS = 1 << 20, 1 << 12
"""Cells and shapes are counted by their hashes, so that a long search takes no more memory."""


class Candidate(NamedTuple):
    """A genome, its origin as the status names it, and which source of that origin made it."""

    genome: Genome
    origin: str
    source: int = 0
    record: float = 0
    """The log of how many times the usual gain its source has made of late."""
    mother: Parent | None = None
    """The find that it is one move from."""


class Preselection:
    """A candidate that is not chosen waits, and is ranked again, until better ones push it out.

    One that is made `beside` another shares its surrogate and counts, but has its own candidates.
    """

    def __init__(
        self,
        space: Space,
        tuning: Tuning,
        seed: int,
        drop: Callable[[Genome], None] = lambda _: None,
        beside: "Preselection | None" = None,
    ) -> None:
        self._tuning, self._drop, self._features = tuning, drop, Features(space)
        self._random = np.random.default_rng(seed)
        self.surrogate: Surrogate = (
            beside.surrogate if beside else Surrogate(self._features, tuning, self._random)
        )
        self._offered: set[int] = set()
        self._candidates: list[Candidate] = []
        self._rows = np.empty((0, WIDTH), np.float32)
        self._groups = np.empty((0, 3), np.int64)
        """Like the rows, for those candidates that have been ranked before."""
        self._counts: Rows = beside._counts if beside else np.zeros((2, _COUNTERS), np.float32)
        self._tries, self._offers = self._counts
        self._chosen: list[Candidate] = []
        self._recent = np.zeros(_SOURCE_COUNTERS)
        """Each source's part of about the last `ROUND` choices."""
        self._round = ROUND
        self._hopes, self._edition = np.empty(0, np.float32), 0
        """The promise that this edition of the surrogate gave each candidate."""
        self._untold: list[NDArray[np.int64]] | None = None
        """In a copy, the cells and shapes that it has chosen since it last told the others."""

    def take_share(self, share: Share) -> None:
        """Leave the other candidates to other copies."""
        self._random.bit_generator.state = self._random.spawn(share.count)[
            share.index
        ].bit_generator.state
        self._chosen = share.of(self._chosen)
        self._keep(share.of(range(len(self._rows))))
        self._round = max(_LEAST_ROUND, ROUND // share.count)
        self._untold = []

    def take_tries(self) -> bytes:
        """For other copies to `count`, what it has chosen since the last call."""
        tries = b"".join(each.astype("<u4").tobytes() for each in self._untold or ())
        self._untold = []
        return tries

    def count(self, tries: bytes) -> None:
        """Spread its choice over what other copies have not chosen either."""
        np.add.at(self._tries, np.frombuffer(tries, "<u4") % _COUNTERS, np.float32(1))

    def is_new(self, genome: Genome) -> bool:
        """Whether it has not been a candidate lately."""
        return hash(genome) not in self._offered

    def add(self, candidate: Candidate) -> None:
        """Take in a candidate, unless it is a repeat."""
        if self.is_new(candidate.genome):
            self._offered.add(hash(candidate.genome))
            self._candidates.append(candidate)

    @property
    def is_short(self) -> bool:
        """It is short if it has none chosen, and too few to choose from."""
        return not self._chosen and len(self._candidates) < 2 * self._round

    def take(self) -> Candidate | None:
        """The next chosen candidate, or None if there are too few to choose from."""
        if not (self._chosen or self.is_short):
            self._choose()
        return self._chosen.pop() if self._chosen else None

    def _choose(self) -> None:
        self.surrogate.train(self._round * self._tuning.replays)
        if new := self._candidates[len(self._rows) :]:
            self._describe(new)
        ranked = np.argsort(-self._promise(), kind="stable")
        ends = self._round, self._round * _ROUNDS_WAITING
        chosen, kept, dropped = (some.tolist() for some in np.split(ranked, ends))
        self._recent *= 1 - self._round / ROUND
        np.add.at(self._recent, self._groups[chosen, _SOURCE], 1)
        np.add.at(self._tries, tries := self._groups[chosen, :_SOURCE], 1)
        if self._untold is not None:
            self._untold.append(tries)
        self._chosen = [self._candidates[place] for place in reversed(chosen)]
        for place in dropped:
            self._drop(self._candidates[place].genome)
        self._keep(kept)
        if len(self._offered) > _MOST_REMEMBERED:
            self._offered.clear()

    def _describe(self, new: list[Candidate]) -> None:
        rows = self._features.of([each.genome for each in new])
        bands = (rows[:, LOG_COST] // _COST_BAND + rows[:, PODS] / 64).tolist()
        hashes = [
            crc32(_ENCODE(group))
            for (genome, origin, source, *_), band in zip(new, bands, strict=True)
            for group in ((niche_of(genome), band), _shape_of(genome), (origin, source))
        ]
        groups = np.array(hashes).reshape(-1, 3) % (_COUNTERS, _COUNTERS, _SOURCE_COUNTERS)
        np.add.at(self._offers, groups[:, _SHAPE], 1)
        self._rows, self._groups = np.vstack([self._rows, rows]), np.vstack([self._groups, groups])

    def _promise(self) -> Rows:
        tuning, (cells, shapes, sources) = self._tuning, self._groups.T
        promise = self._hoped().copy()
        promise += self._random.normal(0, tuning.noise, len(promise))
        promise += tuning.record * np.array([max(0, each.record) for each in self._candidates])
        promise -= tuning.part_fear * np.maximum(2, self._rows[:, PARTS])
        tries = self._tries[shapes] + _ranks(promise, shapes)
        promise += tuning.novelty * np.log1p(self._offers[shapes]) / (1 + tries)
        promise -= tuning.cell_wear * np.log1p(self._tries[cells] + _ranks(promise, cells))
        promise -= tuning.source_wear * np.log1p(self._recent[sources] + _ranks(promise, sources))
        return promise

    def _hoped(self) -> Rows:
        known = len(self._hopes) if self._edition == self.surrogate.edition else 0
        new = self.surrogate.promise(self._rows[known:], self._tuning, self._errors(known))
        self._hopes = np.concatenate([self._hopes[:known], new])
        self._edition = self.surrogate.edition
        return self._hopes

    def _errors(self, first: int) -> Rows:
        """The surrogate's on the mothers of the candidates from there on, or 0 without one."""
        numbers: dict[Parent | None, int] = {None: 0}
        places = [
            numbers.setdefault(each.mother, len(numbers)) for each in self._candidates[first:]
        ]
        errors = np.zeros((len(numbers), 4), np.float32)
        if mothers := list(filter(None, numbers)):
            rows = self._features.of([each.genome for each in mothers])
            scores = np.array([each.scores for each in mothers], np.float32)
            errors[1:] = self.surrogate.errors(rows, scores)
        return errors[places]

    def _keep(self, places: Sequence[int]) -> None:
        self._candidates = [self._candidates[place] for place in places]
        self._rows, self._groups = self._rows[places], self._groups[places]
        self._hopes = self._hopes[places]


def _shape_of(genome: Genome) -> list[object]:
    genes: list[object] = [len(genome.bundles)]
    for tier in genome.tiers:
        if isinstance(tier, Attached):
            genes += tier.gbps, tier.copies, tier.group, tier.stride, tier.fold
        else:
            genes += tier.pod_size, tier.planes, tier.plane_stride
        for dimension in tier.dimensions:
            genes += dimension.kind, dimension.size
    return genes


def _ranks(promise: Rows, groups: NDArray[np.int64]) -> NDArray[np.intp]:
    """For each, how many of its group promise more."""
    order, ranks = np.lexsort((-promise, groups)), np.empty(len(groups), np.intp)
    ranks[order] = np.arange(len(order)) - np.searchsorted(groups[order], groups[order])
    return ranks
