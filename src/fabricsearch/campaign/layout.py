"""How many of each server's GPUs a job uses, so that its groups stay whole."""

import math
from typing import Literal, NamedTuple

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.traffic import AnyWorkload, layouts_of
from fabricsearch.campaign.workload import Parallel

Placement = Literal["packed", "scattered", "drained"]


class ServerLayout(NamedTuple):
    """A job's part of each server."""

    used: int
    block: int
    """A server that has hosts out of use gives the job a multiple of so many GPUs."""


def gpus_used_per_server(workload: AnyWorkload, cluster: Cluster) -> int:
    """How many of each server's GPUs the packed job uses."""
    return server_layout(workload, cluster).used


def server_layout(workload: AnyWorkload, cluster: Cluster) -> ServerLayout:
    """All its GPUs, unless spares let expert groups, or else tensor groups, keep to their servers.

    A group that is larger than a server is spread evenly, over servers that it more than half
    fills. So a group of 64 or of 128 uses 64 GPUs of a rack's 72. Of several layouts, the one that
    needs the most servers counts.
    """
    return min(_in_servers(workload, each, cluster) for each in layouts_of(workload))


def experts_leave_servers(workload: AnyWorkload, cluster: Cluster) -> bool:
    """Whether an expert group can span servers in any layout, packed or with hosts out of use."""
    return any(_experts_leave(workload, each, cluster) for each in layouts_of(workload))


def _in_servers(workload: AnyWorkload, parallel: Parallel, cluster: Cluster) -> ServerLayout:
    size = cluster.gpus_per_server
    blocks = _expert_block(parallel), parallel.tensor_block
    for block in blocks if workload.align_groups else ():
        for used in range(size, size // 2, -1):
            whole = used % parallel.tensor_block == 0 and (used % block == 0 or block % used == 0)
            if whole and workload.gpus <= used * (cluster.gpus // size):
                return ServerLayout(used, min(block, used))
    return ServerLayout(size, parallel.tensor_block)


def _experts_leave(workload: AnyWorkload, parallel: Parallel, cluster: Cluster) -> bool:
    size = cluster.gpus_per_server
    if parallel.ep == 1 or cluster.gpus == size:
        return False
    ranks, (used, block) = parallel.etp * parallel.ep, _in_servers(workload, parallel, cluster)
    if parallel.stages_side_by_side and parallel.tp * parallel.cp % ranks:
        ranks = _expert_block(parallel)
    may_shift = cluster.gpus_per_host < size and cluster.drained_share and cluster.hosts_out
    step = math.gcd(used, math.lcm(block, cluster.gpus_per_host)) if may_shift else used
    return bool(step % ranks)


def _expert_block(parallel: Parallel) -> int:
    """The fewest consecutive ranks that hold whole tensor, context and expert groups."""
    inner = parallel.tp * parallel.cp
    ranks = math.lcm(inner, parallel.etp * parallel.ep)
    return ranks * parallel.pp if parallel.stages_side_by_side and ranks > inner else ranks
