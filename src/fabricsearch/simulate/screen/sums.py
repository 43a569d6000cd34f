"""Loads that are added up from others, in place of being routed."""

import hashlib
from collections.abc import Callable, Iterable

import numpy as np

from fabricsearch.simulate.screen.load import Load, Parts, Summand
from fabricsearch.simulate.screen.pattern import server_pattern
from fabricsearch.simulate.workload.traffic import Traffic

Sized = Iterable[tuple[Load, float]]


class Sum(Load):
    """Some loads at once, each at a size. It lists no messages, so no switch can fail under it.

    The `background` ones count only on the resources that the others use. If they are
    `foreign`, only what they send for other stages counts.
    """

    def __init__(
        self, sized: Sized, flows: int, background: Sized = (), foreign: bool = False
    ) -> None:
        self.parts = [*_summands(sized), *_summands(background, True, foreign)]
        own = [part.load for part in self.parts if not part.background]
        each = [(part.load.key, *part[1:]) for part in self.parts]
        self.key = hashlib.sha256(repr((flows, each)).encode()).digest()
        self.lanes, self.flows, self.shuffled = own[0].lanes, flows, True
        self.relays = any(load.relays for load in own)
        masks = np.bitwise_or.reduce([load.masks for load in own])
        self.pattern = self.by_server = server_pattern(self.lanes, flows, masks)
        self.turns = tuple(sorted(set.intersection(*(set(one.load.turns) for one in self.parts))))


class Aspect(Sum):
    """Its pace is another figure of a load that is routed anyway."""

    def __init__(self, load: Load) -> None:
        super().__init__([(load, 1.0)], load.flows)
        self.key = hashlib.sha256(self.key + type(self).__name__.encode()).digest()


class Deviation(Aspect):
    """The standard deviation of its pace, over the hashes."""


class Links(Aspect):
    """Its pace on the links alone, if its servers were infinitely fast."""


def _summands(sized: Sized, background: bool = False, foreign: bool = False) -> list[Summand]:
    """One for each load that is no `Sum` itself."""
    sums: dict[Load, tuple[float, float]] = {}
    for load, size in sized:
        for part in load.parts if isinstance(load, Sum) else [Summand(load, 1.0, 1.0)]:
            total, square = sums.get(part.load, (0.0, 0.0))
            sums[part.load] = total + size * part.size, square + size * size * part.square
    return [Summand(load, *sizes, background, foreign) for load, sizes in sums.items()]


def exact_parts(load: Load, parts: Parts, load_of: Callable[[Traffic], Load]) -> list[Summand]:
    """The loads whose sum is that of some parts, if adding them up takes less than routing it.

    A packed all-to-all is the sum of its stages, which are routed alone anyway. There are none
    unless the messages of each part belong to the same stages alone as with the others.
    """
    if len(parts) == 1 and load.relays and not load.shuffled:
        [(traffic, size)] = parts
        parts = [(traffic.of_stage(stage), size) for stage in np.unique(traffic.stage).tolist()]
    if len(parts) < 3 - load.relays:
        return []
    summands = [Summand(load_of(traffic), size, size * size) for traffic, size in parts]
    for (traffic, _), (part, *_) in zip(parts, summands, strict=True):
        sources, targets = (gpus // load.gpus_per_server for gpus in traffic[:2])
        sends = np.bitwise_or.reduce(load.masks[0][sources], axis=1, keepdims=True)
        others = part.masks ^ load.masks
        if others[0][sources].any() or (others[1][targets] & sends).any():
            return []
    seats = [np.asarray(one.pattern.seats)["server"] for one in (load, *(s.load for s in summands))]
    return summands if np.array_equal(seats[0], np.concatenate(seats[1:])) else []
