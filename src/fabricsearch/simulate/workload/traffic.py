"""Who sends to whom: rank groups, collectives and placements."""

import hashlib
from collections.abc import Iterable, Sequence
from enum import IntEnum
from fractions import Fraction
from functools import lru_cache
from operator import mul
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.simulate.workload.costs import Floats

Gpus = NDArray[np.int32]


class Traffic(NamedTuple):
    """Messages that start together, for all stages and copies.

    Each GPU in a row of `senders` sends one message to each other GPU in that row of `receivers`.
    Rows are one GPU wide, except in an all-to-all, where the two arrays are equal.
    """

    senders: Gpus
    receivers: Gpus
    stage: NDArray[np.int32]
    """The pipeline stage of each row's senders, ascending."""
    message_bytes: Floats
    """The size of each of a row's messages. Equal within a stage."""

    def of_stage(self, stage: int) -> "Traffic":
        """What one stage sends."""
        first, end = self.stage.searchsorted(np.array([stage, stage + 1], self.stage.dtype))
        return Traffic._make(part[first:end] for part in self)

    def where(self, kept: NDArray[np.bool_]) -> "Traffic":
        """Some of its rows."""
        return self if kept.all() else Traffic._make(part.compress(kept, 0) for part in self)

    def rows_by_stage(self) -> NDArray[np.intp]:
        """Up to the last stage that sends."""
        first = self.stage.searchsorted(np.arange(self.stage[-1] + 2, dtype=self.stage.dtype))
        return first[1:] - first[:-1]

    def mean(self, by_row: Floats) -> float:
        """The mean of values that are equal within a stage. Their sum is exact."""
        rows = self.rows_by_stage()
        values = map(Fraction, by_row[rows.cumsum() - 1].tolist())
        return float(sum(map(mul, values, rows.tolist()))) / len(by_row)


class Round(NamedTuple):
    """Steps that have the same messages. In an all-reduce, half scatter and half gather."""

    traffic: Traffic
    steps: int


class Waits(NamedTuple):
    """What each step of a round waits for, besides its messages' links."""

    overhead_s: Floats | float = 0.0
    """By stage, this is the step's share of the collective library's own time."""
    rings: NDArray[np.intp] | None = None
    """If chunks go round rings without waiting for each other, these rows begin the rings."""


class Timing(IntEnum):
    """When the stages send a collective. The screen staggers each in its own way."""

    BETWEEN_PASSES = 0
    IN_PASSES = 1
    AFTER_PASSES = 2
    """Once a step, when a stage has its gradients. The last stage has them first."""


class Collective(NamedTuple):
    """Rounds that follow one another. A job that lacks it has none."""

    name: str
    title: str
    """For people."""
    rounds: tuple[Round, ...]
    timing: Timing
    mirrors: str | None = None
    """Another, if each stage sends back what it gets in that one from the stage before."""
    waits: tuple[Waits, ...] = ()
    """There is one for each round, or none if steps wait only for their messages."""

    def moved_to(self, gpus: Gpus) -> "Collective":
        """The same with `gpus[g]` in the place of each GPU g."""
        rounds = (
            Round(Traffic(gpus.take(sent.senders), gpus.take(sent.receivers), *sent[2:]), steps)
            for sent, steps in self.rounds
        )
        return self._replace(rounds=tuple(rounds))


def one_round(traffic: Traffic) -> tuple[Round, ...]:
    """The rounds of a collective that has one step, if it has any message."""
    return (Round(traffic, 1),) if len(traffic.stage) else ()


def placement(workload: AnyWorkload, cluster: Cluster) -> Gpus:
    """The GPU of each rank of the packed job."""
    servers = np.arange(cluster.gpus, dtype=np.int32).reshape(-1, cluster.gpus_per_server)
    return servers[workload.first_server :, : gpus_used_per_server(workload, cluster)].ravel()


def shuffled_gpus(cluster: Cluster, shuffle: int) -> Gpus:
    """Where each GPU's rank goes when each site's servers are put in a fixed random order."""
    servers = np.arange(cluster.gpus, dtype=np.int32).reshape(-1, cluster.gpus_per_server)
    order = random_order(len(servers), shuffle)
    site = np.searchsorted([own.stop for own in cluster.sites], order, side="right")
    return servers[order[np.argsort(site, kind="stable")]].ravel()


@lru_cache(maxsize=4)
def random_order(count: int, shuffle: int) -> NDArray[np.intp]:
    """A numbered permutation, which is the same on every machine."""
    draws = [hashlib.sha256(b"%d:%d" % (shuffle, i)).digest() for i in range(count)]
    return np.array(sorted(range(count), key=draws.__getitem__))


def rank_grid(workload: AnyWorkload, gpu_of_rank: Gpus) -> Gpus:
    """The workload's GPUs, indexed by stage, copy, replica of the weights and tensor-parallel rank.

    Each `cp` replicas in turn share their sequences, and have consecutive ranks.
    """
    parallel, copies, gpus = workload.parallel, workload.copies, gpu_of_rank[: workload.gpus]
    grid: Gpus
    if parallel.stages_side_by_side:
        grid = gpus.reshape(copies, parallel.dp, parallel.pp, -1).swapaxes(1, 2)
    else:
        grid = gpus.reshape(copies, parallel.pp, -1)
    return grid.swapaxes(0, 1).reshape(parallel.pp, copies, -1, parallel.tp)


def spaced_groups(grid: Gpus, members: int, apart: int) -> Gpus:
    """Each stage's GPUs by group and member, where members are so many of its ranks apart."""
    blocks = grid.reshape(len(grid), -1, members, apart)
    return blocks.swapaxes(2, 3).reshape(len(grid), -1, members)


def traffic_between(senders: Gpus, receivers: Gpus, stage_bytes: Floats) -> Traffic:
    """Traffic from arrays indexed by stage, row and place in the row. Idle stages are left out."""
    busy = np.flatnonzero(stage_bytes).astype(np.int32)
    stage = np.repeat(busy, senders.shape[1])
    width = senders.shape[2]
    return Traffic(
        np.ascontiguousarray(senders[busy].reshape(-1, width)),
        np.ascontiguousarray(receivers[busy].reshape(-1, width)),
        stage,
        stage_bytes[stage],
    )


def rings_across_servers(groups: Gpus, gpus_per_server: int) -> tuple[list[Gpus], int]:
    """Split a stage's groups into rings that have one member in each of a group's servers.

    As in NCCL, a group has as many rings as its emptiest server has members. Returns an array of
    rings for each length, and the fewest members that a group has in a server.
    """
    member = np.arange(groups.shape[1])
    begins = np.diff(groups // gpus_per_server, prepend=-1) != 0
    place = member - np.maximum.accumulate(member * begins, axis=1)
    members = place[np.roll(begins, -1, axis=1)] + 1
    fewest, servers = int(members.min()), begins.sum(axis=1)
    rings = []
    for length in np.unique(servers):
        chosen = groups[(servers == length)[:, None] & (place < fewest)]
        rings.append(chosen.reshape(-1, length, fewest).swapaxes(1, 2).reshape(-1, length))
    return rings, fewest


def most_in_a_server(groups: Gpus, gpus_per_server: int) -> NDArray[np.intp]:
    """For each group along the last axis, the most members that it has in one server."""
    member = np.arange(groups.shape[-1])
    begins = np.diff(groups // gpus_per_server, prepend=-1) != 0
    return 1 + (member - np.maximum.accumulate(member * begins, axis=-1)).max(axis=-1)  # type: ignore[no-any-return]


def bytes_within_servers(together: Sequence[Traffic], stages: int, cluster: Cluster) -> Floats:
    """For each stage, the most that some traffic puts on a scale-up link that it uses, one way."""
    carried, most, size = np.zeros((2, cluster.gpus)), np.zeros(stages), cluster.gpus_per_server
    for traffic in together:
        if traffic.senders.shape[1] == 1:
            peers = (traffic.senders // size == traffic.receivers // size).ravel()
        else:
            team = np.cumsum(np.diff(traffic.senders // size, prepend=-1) != 0)
            peers = np.bincount(team)[team] - 1
        places = np.flatnonzero(peers)
        rows = places // traffic.senders.shape[1]
        for way, gpus in zip(carried, traffic[:2], strict=True):
            np.add.at(way, gpus.take(places), peers[places] * traffic.message_bytes[rows])
            np.maximum.at(most, traffic.stage[rows], way[gpus.take(places)])
    return most


def most_sent(parts: Iterable[tuple[Traffic, Floats]], cluster: Cluster) -> float:
    """By one GPU to other servers. Each part comes with how many times each stage sends it."""
    sent = np.zeros(cluster.gpus)
    servers = cluster.gpus // cluster.gpus_per_server
    for traffic, times in parts:
        row = np.arange(len(traffic.stage))[:, None] * servers
        own, others = (row + gpus // cluster.gpus_per_server for gpus in traffic[:2])
        others = np.sort(others, axis=None)
        near = np.searchsorted(others, own, "right") - np.searchsorted(others, own)
        row_bytes = (traffic.message_bytes * times[traffic.stage])[:, None]
        np.add.at(sent, traffic.senders, (traffic.receivers.shape[1] - near) * row_bytes)
    return float(sent.max())
