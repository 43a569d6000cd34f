"""Choose the switches that the final stage fails.

The screen may rank two failures wrongly, and a front collects the wirings on which it does. So
every switch is a suspect that the screen puts close to the worst, and that is not like another.
It errs most on small fabrics, where a switch serves several stages. There none need be close.
A tenant's suspects include the switches that move its neighbours' traffic.

On an uneven sprayed wiring, the final stage may steer round one of two failures that tie in the
screen and not round the other. So there two switches are alike only if they have the same links.
"""

from collections.abc import Sequence
from itertools import zip_longest
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.confirming import confirmed
from fabricsearch.simulate.fine.routes.evenness import is_even
from fabricsearch.simulate.fine.routes.paths import shortest_paths
from fabricsearch.simulate.routing.fabric import Fabric
from fabricsearch.simulate.routing.keys import Keys, keys_of, numbered, scrambled
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.crowding import Crowding
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.jobs import MOST_LISTED, Failure, few_unlike, least_close_s
from fabricsearch.simulate.screen.worst.search import worst_failures
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.traffic import placement, rank_grid

_SMALL_GPUS, _SMALL_SWITCHES = 4096, 512
"""A small fabric has no more than these."""
_MOST_UNLIKE = 64
_FEW, _SLOWED = 32, 1.01
"""Of more close failures on a large fabric, those are alike that raise the same paces so much."""
_DIGITS = 9
_NEXT_STAGES = 3


def all_suspects(
    screen: Screen,
    placed: Placed,
    jobs: Sequence[ScreenedJob],
    failures: Sequence[list[Failure]],
    cut_off: Integers,
) -> list[list[int]]:
    """For each packed job, given its listed `worst_failures`: nodes that cut no GPU off.

    A tenant's begin with the worst of the outages that the screen tried for its mix.
    """
    crowds: dict[int, _Crowd] = {}
    tried = confirmed(screen, placed, jobs, failures, cut_off) if placed.crowdings else []
    for mix in placed.crowdings:
        fitted = [one.on(screen.pace) for one in mix.values()]
        crowded = worst_failures(screen, fitted, None, MOST_LISTED, cut_off)
        for index, one, own in zip(mix, fitted, crowded, strict=True):
            worst = [each.node for n in (index, *mix) for each in tried[n][:1]]
            crowds[index] = _Crowd(one, own, worst)
    links = _uneven_links(screen.fabric) if placed.campaign.routing == "spray" else None
    return [
        _suspects(screen, cut_off, job, own, crowds.get(index), links) if own else []
        for index, (job, own) in enumerate(zip(jobs, failures, strict=True))
    ]


def ranked_by_screen(screen: Screen, job: ScreenedJob, suspects: list[int]) -> list[Failure]:
    """Some suspects with the screen's steps, the longest first."""
    if not (job.loads and suspects):
        return []
    nodes = np.sort(np.array(suspects, np.int32))
    paces = screen.paces_without(nodes, dict.fromkeys(job.loads, slice(None)))
    failures = map(Failure, job.steps_s(paces.__getitem__, len(nodes)).tolist(), nodes.tolist())
    return sorted(failures, key=lambda each: -round(each.step_s, _DIGITS))


def _uneven_links(fabric: Fabric) -> Keys | None:
    """For each node a key of its links to other switches, or None if the wiring is even."""
    network = fabric.network
    if not fabric.forwarding and is_even(shortest_paths(network, weighs=True), NONE):
        return None
    edges = scrambled(keys_of(network.head, network.gbps, network.links))
    return np.diff(np.append(np.uint64(0), edges.cumsum())[network.first])


class _Crowd(NamedTuple):
    """What a tenant's neighbours add to its suspects."""

    crowding: Crowding
    failures: list[Failure]
    """Those that crowd its links most."""
    worst: list[int]
    """The screen's worst node for it, and then for each tenant of its mix."""


def _suspects(
    screen: Screen,
    cut_off: Integers,
    job: ScreenedJob,
    failures: Sequence[Failure],
    crowd: _Crowd | None,
    links: Keys | None,
) -> list[int]:
    """The grounds for suspicion take turns, so the first few have some of each."""
    nodes = screen.fabric.node_of[cut_off == 0]
    first_leaves = np.intersect1d(screen.fabric.ports.leaf[0], nodes)
    if is_large := screen.cluster.gpus > _SMALL_GPUS or len(cut_off) > _SMALL_SWITCHES:
        nodes = _close(job.step_s(screen.pace), failures)
    sure = [failure.node for failure in few_unlike(failures)]
    is_rough = is_large and len(nodes) > _FEW
    close = _unlike(screen, job, nodes, sure, is_rough)[:_MOST_UNLIKE]
    # The first GPU's stage ends the step, so nothing hides the loss of its leaves.
    first = _unlike(screen, job, first_leaves, sure + close)
    grounds = [sure, first, _next_leaves(screen, cut_off, job), close[::2], close[1::2]]
    if links is not None:
        grounds.append(_unlike(screen, job, nodes, sure + close, is_rough, links)[:_MOST_UNLIKE])
    if crowd:
        if is_large:
            nodes = _close(crowd.crowding.healthy_s, crowd.failures)
        crowded = [failure.node for failure in few_unlike(crowd.failures)]
        moved = _unlike_for_mix(screen, crowd.crowding, nodes, crowded + sure + close)
        grounds = [crowd.worst, crowded, *grounds, moved[:_MOST_UNLIKE]]
    turns = zip_longest(*grounds)
    return list(dict.fromkeys(node for turn in turns for node in turn if node is not None))


def _close(healthy_s: float, failures: Sequence[Failure]) -> Indices:
    least_s = least_close_s(healthy_s, failures[0].step_s)
    return np.array([node for step_s, node in failures if step_s >= least_s], np.int32)


def _unlike_for_mix(
    screen: Screen, crowding: Crowding, nodes: Indices, preferred: list[int]
) -> list[int]:
    """One of each set of switches that crowd every tenant alike. This tenant's worst are first."""
    [load], nodes = crowding.loads, np.sort(nodes)
    paces = screen.paces_without(nodes, {load: slice(None)})[load]
    return _one_of_each(
        nodes, paces.astype(np.float32), crowding.steps_s(lambda _: paces, len(nodes)), preferred
    )


def _next_leaves(screen: Screen, cut_off: Integers, job: ScreenedJob) -> list[int]:
    """The leaves of the next stages' first GPUs, for when the screen's worst proves much milder."""
    fabric, workload = screen.fabric, job.workload
    gpus = rank_grid(workload, placement(workload, screen.cluster))[1 : 1 + _NEXT_STAGES, 0, 0, 0]
    return [*map(int, np.intersect1d(fabric.ports.leaf[gpus], fabric.node_of[cut_off == 0]))]


def _unlike(
    screen: Screen,
    job: ScreenedJob,
    nodes: Indices,
    preferred: list[int],
    roughly: bool = False,
    links: Keys | None = None,
) -> list[int]:
    """One of each set of switches without which the job has the same paces. The worst are first.

    `roughly`, a set need only slow the same stages' parts in the same loads. Given each node's
    `links`, it must also have the same.
    """
    if not job.loads or not len(nodes):
        return []
    nodes, each = np.sort(nodes), np.arange(len(nodes), dtype=np.int32)
    paces = screen.paces_without(nodes, dict.fromkeys(job.loads, each))
    table = job.table(paces.__getitem__, len(nodes))
    kinds: np.ndarray = table.astype(np.float32)
    if roughly:
        kinds = table > _SLOWED * job.table(screen.pace, 1)
    if links is not None:
        kinds = np.column_stack([numbered(links[nodes]).number, kinds])
    return _one_of_each(nodes, kinds, job.steps_of(table), preferred)


def _one_of_each(
    nodes: Indices, kinds: np.ndarray, steps_s: Floats, preferred: list[int]
) -> list[int]:
    unlike: dict[bytes, int] = {}
    for row in np.argsort(-steps_s.round(_DIGITS), kind="stable").tolist():
        if (key := kinds[row].tobytes()) not in unlike or nodes[row] in preferred:
            unlike[key] = int(nodes[row])
    return list(unlike.values())
