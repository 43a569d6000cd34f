"""The GPUs that have the same weights, and the messages by which they add up their gradients."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.workload import Workload
from fabricsearch.simulate.workload.algorithms import tuned
from fabricsearch.simulate.workload.algorithms.nccl import Call
from fabricsearch.simulate.workload.costs import Costs, Floats, scale_up_s
from fabricsearch.simulate.workload.step import Send, Stretch
from fabricsearch.simulate.workload.traffic import (
    Collective,
    Gpus,
    Round,
    Timing,
    Traffic,
    Waits,
    most_in_a_server,
    rings_across_servers,
    spaced_groups,
)

SCALE_UP_EFFICIENCY = 20.6 / 25
"""The share of the scale-up link that a reduction reaches: NCCL's figure for an H100's NVLink."""

Held = tuple[Gpus, Floats]
"""Groups by stage, group and member, and by stage the bytes that each member contributes."""


class Replicas(NamedTuple):
    """Groups that compute with the same weights. Each `shards` members in turn hold one copy."""

    groups: Gpus
    gradient_bytes: Floats
    shards: int

    def of_each_copy(self) -> Held:
        """The members that hold one copy between them."""
        return self.groups.reshape(len(self.groups), -1, self.shards), self.gradient_bytes

    def of_each_shard(self) -> Held:
        """The members that hold the same shard."""
        stages, groups, members = self.groups.shape
        by_copy = self.groups.reshape(stages, groups, members // self.shards, self.shards)
        alike = by_copy.swapaxes(2, 3).reshape(stages, groups * self.shards, -1)
        return alike, self.gradient_bytes / self.shards


def replicas(workload: Workload, costs: Costs, grid: Gpus) -> list[Replicas]:
    """Of the dense weights, and of any experts. `fsdp` shards both over one block of ranks."""
    parallel = workload.parallel
    block, found = parallel.fsdp * parallel.tp if parallel.fsdp > 1 else 1, []
    for apart, held_bytes in (
        (parallel.tp, costs.dense_gradient_bytes),
        (parallel.etp * parallel.ep, costs.expert_gradient_bytes),
    ):
        if held_bytes.any():
            groups = spaced_groups(grid, grid[0, 0].size // apart, apart)
            found.append(Replicas(groups, held_bytes, math.lcm(block, apart) // apart))
    return found


class Reduction:
    """An all-reduce, which moves its chunks within servers and between them at once.

    One algorithm serves a kind of weights on all stages, and in both halves.
    """

    def __init__(
        self, held: list[Held], collective: str, cluster: Cluster, is_split: bool, calls: int = 1
    ) -> None:
        """Its halves are called apart if it `is_split`, and so many `calls` share its bytes."""
        stages = len(held[0][0])
        self._rounds, self._waits = list[Round](), list[Waits]()
        within_s, overhead_s = np.zeros((2, stages))
        for groups, held_bytes in held:
            split = (rings_across_servers(own, cluster.gpus_per_server) for own in groups)
            (rings, fewest), members = zip(*split, strict=True), groups.shape[2]
            made = [
                Call(members, arrays[-1].shape[1], count, size / calls)
                for arrays, count, size in zip(rings, fewest, held_bytes.tolist(), strict=True)
            ]
            algorithm = tuned(collective, max(made, key=lambda call: call.size_bytes), is_split)
            own_s = np.array([2 * algorithm.overhead_s(call) for call in made])
            own_s *= cluster.nccl_latency * (members > 1) * (held_bytes > 0)
            sent_bytes = held_bytes / fewest / [*map(algorithm.payload, made)]
            rounds = algorithm.rounds(rings, sent_bytes, members)
            steps = sum(n * np.isin(np.arange(stages), sent.stage) for sent, n in rounds)
            for sent, _ in rounds:
                begins = _ring_begins(sent) if algorithm.is_pipelined else None
                self._waits.append(Waits(own_s / np.maximum(steps, 1), begins))
            self._rounds += rounds
            most = most_in_a_server(groups, cluster.gpus_per_server).max(axis=1)
            parts = algorithm.parts_within(most, members)
            within_s += scale_up_s(held_bytes * (2 * (parts - 1) / parts), cluster)
            overhead_s += own_s
        self._within_s: list[float] = (within_s / SCALE_UP_EFFICIENCY).tolist()
        self._overhead_s: list[float] = overhead_s.tolist()

    def collective(self, name: str, title: str, timing: Timing) -> Collective:
        """It has the rounds between servers, for one kind of weights after the other."""
        return Collective(name, title, tuple(self._rounds), timing, waits=tuple(self._waits))

    def stretch(self, stage: int, send: Send, repeats: int = 1) -> Stretch:
        """It lasts as long as the rounds, or as long as it would on an infinitely fast fabric."""
        least_s = send.share * self._within_s[stage] + send.steps * self._overhead_s[stage]
        return Stretch(least_s, send, 1.0, repeats)


def _ring_begins(traffic: Traffic) -> NDArray[np.intp]:
    """A ring's rows follow one another, and its last row sends to its first."""
    return np.flatnonzero(traffic.senders[:, 0] != np.append(-1, traffic.receivers[:-1, 0]))
