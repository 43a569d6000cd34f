"""A training step as one graph of work. The screen takes its longest path, and the fine stage
simulates it.

The GPUs of a pipeline stage run the same program and advance together. So a node of the graph is
one stage's work, over all replicas and copies. The graph is the same in every placement.
"""

from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s

Nodes = Int32s

START = 0
"""The node that waits for nothing."""


class Moment(IntEnum):
    """When in the step a part of the all-reduce is sent, which decides what else is sent then."""

    USUAL = 0
    FIRST = 1
    """As the step begins: the weights' gather, on all stages at once."""
    LAST = 2
    """Beside the stage's last backward passes."""


LATENCY = len(Moment)
"""In a table of times, the place after the moments: how much of each one's time is latency."""


class Send(NamedTuple):
    """One stage's part in a collective."""

    collective: str
    cargo: str
    """What it carries, as `Summary.fabric_bytes` lists it."""
    size: float = 1.0
    """Of its messages, over the collective's own."""
    half: Literal["scatter", "gather"] | None = None
    """Either has half the steps of each round. A gather takes the rounds last first."""
    moment: Moment = Moment.USUAL
    weights: float = 0.0
    """This share of its bytes is weights, whatever its `cargo`."""

    @property
    def steps(self) -> float:
        """Its share of the collective's steps. Each has its whole latency, whatever its size."""
        return 0.5 if self.half else 1.0

    @property
    def share(self) -> float:
        """Its share of the collective's bytes."""
        return self.size * self.steps


class Stretch(NamedTuple):
    """Computation and then a send, so many times over. The share `hidden` runs beside the first.

    That share and the rest are sent one after the other, and each takes all the send's steps.
    """

    compute_s: float
    send: Send | None = None
    hidden: float = 0.0
    repeats: int = 1


class Work(NamedTuple):
    """What one stage does at a node: some stretches, in turn. With none the node only waits."""

    stage: int
    stretches: tuple[Stretch, ...]
    kind: Literal["pass", "other"] = "other"


class Step(NamedTuple):
    """Node n does `works[work[n]]` once the two nodes `after[n]` have ended.

    They may be the same, and come before it. The step lasts until every node has ended.
    """

    works: tuple[Work, ...]
    work: Nodes
    after: Nodes
    first_gradients: Nodes
    """By stage: the work of its last micro-batch's first backward pass."""

    @property
    def stages(self) -> int:
        """How many stages the pipeline has."""
        return len(self.first_gradients)

    def counted_works(self) -> Iterator[tuple[Work, int]]:
        """Each work, and at how many nodes it is done."""
        counts = np.bincount(self.work, minlength=len(self.works)).tolist()
        return zip(self.works, counts, strict=True)

    def sends(self) -> Iterator[tuple[int, Stretch, Send, float]]:
        """Each stretch that sends: its stage, and how often it sends the collective in all."""
        for work, count in self.counted_works():
            for stretch in work.stretches:
                if stretch.send:
                    times = count * stretch.repeats * stretch.send.share
                    yield work.stage, stretch, stretch.send, times


class Draft:
    """A step that is being put together. Arguments are arrays, with an entry for each new node."""

    def __init__(self) -> None:
        self._works = {Work(0, ()): 0}
        self._work: Nodes = np.zeros(1, np.int32)
        self.after: Nodes = np.full((1, 2), START, np.int32)
        """By node. What a node waits for may be changed at will."""

    def numbers(self, works: Iterable[Work]) -> Nodes:
        """The numbers by which `add` knows some works."""
        return np.array([self._works.setdefault(w, len(self._works)) for w in works], np.int32)

    def add(self, work: Nodes, after: ArrayLike, also_after: ArrayLike | None = None) -> Nodes:
        """New nodes, in the shape of `work`."""
        first, added = len(self._work), np.empty((*work.shape, 2), np.int32)
        added[..., 0], added[..., 1] = after, after if also_after is None else also_after
        self._work = np.append(self._work, work)
        self.after = np.concatenate([self.after, added.reshape(-1, 2)])
        return np.arange(first, len(self._work), dtype=np.int32).reshape(work.shape)

    def add_beside(self, work: Nodes, nodes: Nodes) -> Nodes:
        """New nodes that begin when `nodes` do."""
        return self.add(work, self.after[nodes, 0], self.after[nodes, 1])

    def wait(self, nodes: Nodes, until: Nodes) -> None:
        """Let no one of `nodes` begin before its one of `until` has ended."""
        both = self.add(np.zeros_like(nodes), self.after[nodes, 0], until)
        self.after[nodes, 0] = both

    def hold(self, nodes: Nodes, until: Nodes) -> None:
        """Let no one of `nodes` end before its one of `until` has."""
        heir = np.arange(len(self._work), dtype=np.int32)
        heir[nodes] = len(heir) + np.arange(len(nodes))
        self.after = heir[self.after]
        self.add(np.zeros_like(nodes), nodes, until)

    def step(self, first_gradients: Sequence[int] | Nodes) -> Step:
        """The graph, with its nodes in the order of their depth."""
        depth = np.zeros(len(self._work), np.int32)
        acyclic = _find_depths(self.after.ravel(), depth, np.empty_like(depth))
        assert acyclic, "the schedule deadlocks"
        order = np.argsort(depth, kind="stable")
        depth[order] = np.arange(len(order))
        work = self._work
        return Step(
            tuple(self._works), work[order], depth[self.after[order]], work[first_gradients]
        )


@loop
def _find_depths(after: Nodes, depth: Nodes, path: Nodes) -> bool:
    """The nodes on the longest path to each, or False if there is a cycle."""
    depth[START] = 1
    for end in range(len(depth)):
        path[0], length = end, 0 if depth[end] else 1
        while length:
            node = path[length - 1]
            one, other = depth[after[2 * node]], depth[after[2 * node + 1]]
            if one and other:
                depth[node], length = 1 + (one if one > other else other), length - 1
            elif length == len(path):
                return False
            else:
                path[length], length = after[2 * node + (1 if one else 0)], length + 1
    return True
