"""The GPUs that have the same weights, and the messages by which they add up their gradients."""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.workload import Workload
from fabricsearch.simulate.workload.algorithms import ALGORITHMS
from fabricsearch.simulate.workload.costs import Costs, Floats, scale_up_s
from fabricsearch.simulate.workload.step import Send, Stretch
from fabricsearch.simulate.workload.traffic import (
    Gpus,
    Round,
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
    """Of the dense weights, and of any experts. Both are sharded over the same block of ranks."""
    parallel = workload.parallel
    block, found = parallel.fsdp * parallel.tp, []
    for apart, held_bytes in (
        (parallel.tp, costs.dense_gradient_bytes),
        (parallel.etp * parallel.ep, costs.expert_gradient_bytes),
    ):
        if held_bytes.any():
            groups = spaced_groups(grid, grid[0, 0].size // apart, apart)
            found.append(Replicas(groups, held_bytes, math.lcm(block, apart) // apart))
    return found


class Reduction:
    """An all-reduce, which moves its chunks within servers and between them at once."""

    def __init__(self, held: list[Held], algorithm: str, cluster: Cluster) -> None:
        self._held, self._algorithm, self._cluster = held, ALGORITHMS[algorithm], cluster

    def rounds(self) -> tuple[Round, ...]:
        """The rounds between servers, for one kind of weights after the other."""
        rounds: list[Round] = []
        for groups, held_bytes in self._held:
            split = (rings_across_servers(own, self._cluster.gpus_per_server) for own in groups)
            rings, fewest = zip(*split, strict=True)
            rounds += self._algorithm.rounds(rings, held_bytes / fewest, groups.shape[2])
        return tuple(rounds)

    def stretch(self, stage: int, send: Send, repeats: int = 1) -> Stretch:
        """It lasts as long as the rounds or the part within servers, whichever is slower."""
        return Stretch(send.share * self.within_s[stage], send, 1.0, repeats)

    @cached_property
    def within_s(self) -> list[float]:
        """By stage: the time on the scale-up links."""
        within_s = np.zeros(len(self._held[0][0]))
        for groups, held_bytes in self._held:
            most = most_in_a_server(groups, self._cluster.gpus_per_server).max(axis=1)
            passed = self._algorithm.parts_within(most, groups.shape[2])
            within_s += scale_up_s(held_bytes * (2 * (passed - 1) / passed), self._cluster)
        return [*(within_s / SCALE_UP_EFFICIENCY).tolist()]
