"""Who sends to whom: rank groups, collective algorithms and placements."""

import hashlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.workload import Workload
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
        first, end = np.searchsorted(self.stage, [stage, stage + 1])
        return Traffic._make(part[first:end] for part in self)


class Round(NamedTuple):
    """Steps of an all-reduce that have the same messages: half scatter and half gather."""

    traffic: Traffic
    steps: int


def placement(cluster: Cluster, shuffle: int | None = None) -> Gpus:
    """The GPU of each rank: packed for None, or else with the servers in a fixed random order."""
    servers = np.arange(cluster.gpus, dtype=np.int32).reshape(-1, cluster.gpus_per_server)
    if shuffle is None:
        return servers.ravel()
    draws = [hashlib.sha256(b"%d:%d" % (shuffle, i)).digest() for i in range(len(servers))]
    return servers[sorted(range(len(servers)), key=draws.__getitem__)].ravel()


def rank_grid(workload: Workload, gpu_of_rank: Gpus) -> Gpus:
    """The workload's GPUs, indexed by stage, copy, data-parallel rank and tensor-parallel rank."""
    parallel = workload.parallel
    sizes = {"tp": parallel.tp, "dp": parallel.dp, "pp": parallel.pp}
    slowest_first = parallel.order[::-1]
    copies = gpu_of_rank[: workload.gpus].reshape(workload.copies, -1)
    grid = copies.reshape(workload.copies, *(sizes[axis] for axis in slowest_first))
    stage, data, tensor = (1 + slowest_first.index(axis) for axis in ("pp", "dp", "tp"))
    return grid.transpose(stage, 0, data, tensor)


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


def members_per_server(groups: Gpus, gpus_per_server: int) -> int:
    """The largest k such that every group falls into runs of k members that share a server."""
    servers = groups // gpus_per_server
    changes = np.nonzero(servers[..., 1:] != servers[..., :-1])[-1] + 1
    return int(np.gcd.reduce(changes, initial=groups.shape[-1]))


def all_reduce_rounds(groups: Gpus, stage_bytes: Floats, algorithm: str) -> list[Round]:
    """The rounds of an all-reduce in every group. `groups` is indexed by stage, group and member.

    Halving-doubling pairs members by exclusive or, nearest first. If the size is not a power of
    two, members send to the one that is ceil(n/2), ceil(n/4), ... 1 ahead, which moves as many
    bytes in as many steps.
    """
    stages, _, size = groups.shape
    member = np.arange(size)

    def towards(partner: NDArray[np.int64], blocks: int, steps: int) -> Round:
        pairs = groups.reshape(stages, -1, 1), groups[..., partner].reshape(stages, -1, 1)
        return Round(traffic_between(*pairs, stage_bytes * blocks / size), steps)

    if size == 1 or not stage_bytes.any():
        return []
    if algorithm == "ring":
        return [towards((member + 1) % size, 1, 2 * (size - 1))]
    rounds, blocks = [], size
    while blocks > 1:
        kept = (blocks + 1) // 2
        partner = (member + kept) % size if size & (size - 1) else member ^ (size // blocks)
        rounds.append(towards(partner, blocks - kept, 2))
        blocks = kept
    return rounds


def bytes_within_servers(traffic: Traffic, stages: int, gpus_per_server: int) -> Floats:
    """For each stage, the most that one GPU sends to others of its own server."""
    most = np.zeros(stages)
    if traffic.senders.shape[1] == 1:
        peers = (traffic.senders // gpus_per_server == traffic.receivers // gpus_per_server).ravel()
        np.maximum.at(most, traffic.stage, peers * traffic.message_bytes)
    else:
        for group, stage, size_bytes in zip(traffic.senders, *traffic[2:], strict=True):
            members = np.unique(group // gpus_per_server, return_counts=True)[1].max()
            most[stage] = max(most[stage], (members - 1) * size_bytes)
    return most
