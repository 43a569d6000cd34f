"""On many shuffled servers, most rounds of most jobs can share one routing.

In a ring, a round of halving-doubling or a pipeline's send, each server sends to one other, which
the shuffle makes a random one. So any of them is as fair a draw if each server sends to the next in
the shuffle's order instead. Where rounds may be under way at once, every second goes to the next
but one, or else all would be unlucky on the same links. Each stage is spread over the whole fabric,
so all share one lane.

An all-to-all of 64 servers or more is cut into groups of at least 32, whose GPUs send as much. On
average all this lengthens the scattered step by 0 to 1.3%, and by up to 9% on a thin mesh.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from fabricsearch.fabric.space.values import divisors
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.sums import Sum
from fabricsearch.simulate.screen.transfers import Transfer
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.traffic import (
    Collective,
    Gpus,
    Round,
    Timing,
    Traffic,
    placement,
    shuffled_gpus,
)

MANY_SERVERS = 256
"""On fewer, a round has too few messages to stand for another, and routing each costs little."""
_LONG_PIPELINE = 8
"""From so many stages, the one at the end that has nothing to send is taken to send too."""
_RINGS = 2
_WIDE_GROUP = 32
"""An all-to-all of so many shuffled servers loads the links nearly as evenly as any wider one."""


def with_shared_rounds(job: Job) -> Job:
    """A scattered job, with the same receivers in all the rounds that can have them."""
    size, stages = job.cluster.gpus_per_server, job.workload.parallel.pp
    first = job.workload.first_server
    servers = 1 + placement(job.workload, job.cluster)[job.workload.gpus - 1] // size - first
    gpus = shuffled_gpus(job.cluster, job.draw)[first * size :][: servers * size]
    ahead = np.zeros((2, job.cluster.gpus), np.int32)
    ahead[:, gpus] = [np.roll(gpus, -size * min(step, servers - 1)) for step in (1, 2)]

    def shared(collective: Collective) -> Iterator[Round]:
        for place, (traffic, steps) in enumerate(collective.rounds):
            if _is_server_to_server(traffic.senders, traffic.receivers, size):
                if collective.timing == Timing.BETWEEN_PASSES and stages >= _LONG_PIPELINE:
                    traffic = _with_idle_stage(traffic, stages)
                draw = place % 2 * _has_two_draws(collective)
                traffic = traffic._replace(receivers=ahead[draw, traffic.senders])
            yield Round(traffic, steps)

    collectives = (one._replace(rounds=tuple(shared(one))) for one in job.collectives)
    return replace(job, collectives=tuple(collectives))


def out_of_step(job: Job, transfers: list[Transfer]) -> list[Transfer]:
    """The same transfers, in which an all-reduce's short rounds meet other stages' other rounds.

    Stages that run short rounds drift apart. What a round's busiest link carries for the other
    stages is then their mean over several rounds, which is less uneven than any one.
    """
    alike, own_share = defaultdict(list), 1 / job.workload.parallel.pp
    for row, one in enumerate(transfers):
        collective = job.collectives[one.collective]
        is_after = collective.timing == Timing.AFTER_PASSES
        if is_after and _has_two_draws(collective) and one.in_step and not one.load.parts:
            alike[one.load.senders_key].append(row)
    mixed = list(transfers)
    for rows in alike.values() if own_share < 1 else ():
        sizes: defaultdict[Load, float] = defaultdict(float)
        for row in rows:
            sizes[transfers[row].load] += transfers[row].in_step
        largest, total = max(sizes, key=sizes.__getitem__), math.fsum(sizes.values())
        sized = [(load, (1 - own_share) * size / total) for load, size in sizes.items()]
        sized = [(load, size + own_share * (load is largest)) for load, size in sized]
        alone = tuple(one._replace(is_part=False) for one in transfers[rows[0]].alone)
        mix = Sum(sized, largest.flows)
        for row in rows if len(sizes) > 1 else ():
            mixed[row] = transfers[row]._replace(load=mix, alone=alone)
    return mixed


def _has_two_draws(collective: Collective) -> bool:
    """The rings of the dense weights and of the experts are long, so stages run them in step."""
    return len(collective.rounds) > _RINGS * (collective.timing == Timing.AFTER_PASSES)


def narrowed(traffic: Traffic, size: int) -> tuple[Traffic, list[float]]:
    """Traffic that stands for it, on servers of `size` GPUs, when sent at each of some sizes.

    A very wide all-to-all is cut into narrower groups, whose GPUs send as many bytes in all.
    """
    servers = traffic.senders // size
    count = len(np.unique(servers[0]))
    cuts = max(cuts for cuts in divisors(count) if cuts == 1 or count // cuts >= _WIDE_GROUP)
    if (
        cuts == 1
        or servers.shape[1] % count
        or np.diff(servers.reshape(len(servers), count, -1)).any()
    ):
        return traffic, [1.0]
    groups = traffic.senders.reshape(cuts * len(servers), -1)
    narrow = Traffic(groups, groups, traffic.stage.repeat(cuts), traffic.message_bytes.repeat(cuts))
    return narrow, [(count - 1) / (count - cuts)] * cuts


def _is_server_to_server(senders: Gpus, receivers: Gpus, size: int) -> bool:
    """Whether each server sends to one other at most, and each GPU to the one in its own place."""
    (sources, outs), (targets, ins) = np.divmod(senders, size), np.divmod(receivers, size)
    target_of, source_of = np.zeros((2, 1 + max(sources.max(), targets.max())), np.int32)
    target_of[sources], source_of[targets] = targets, sources
    one_each = (target_of[sources] == targets) & (source_of[targets] == sources)
    return bool((one_each & (sources != targets) & (outs == ins)).all())


def _with_idle_stage(traffic: Traffic, stages: int) -> Traffic:
    """Its messages have no bytes, so they take that stage no time."""
    only_receives = np.isin(traffic.receivers, traffic.senders, invert=True, kind="table")
    idle = np.unique(traffic.receivers[only_receives])[:, None]
    stage = np.full(len(idle), 0 if traffic.stage[0] else stages - 1, np.int32)
    both = Traffic(idle, idle, stage, np.zeros(len(idle))), traffic
    in_order = both if traffic.stage[0] else both[::-1]
    return Traffic._make(map(np.concatenate, zip(*in_order, strict=True)))
