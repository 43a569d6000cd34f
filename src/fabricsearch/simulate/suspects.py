"""Choose the switches that the final stage fails.

The screen may rank two failures wrongly, and a front collects the wirings on which it does. So
every switch is a suspect that the screen puts close to the worst, and that is not like another.
It errs most on small fabrics, where a switch serves several stages. There none need be close.
"""

from collections.abc import Sequence
from itertools import zip_longest

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.jobs import Failure, few_unlike, least_close_s
from fabricsearch.simulate.workload.traffic import placement, rank_grid

_SMALL_GPUS, _SMALL_SWITCHES = 4096, 512
"""A small fabric has no more than these."""
_MOST_UNLIKE = 64
_FEW, _SLOWED = 32, 1.01
"""Of more close failures on a large fabric, those are alike that raise the same paces so much."""
_DIGITS = 9
_NEXT_STAGES = 3


def suspects(
    screen: Screen, cut_off: Integers, job: ScreenedJob, failures: Sequence[Failure]
) -> list[int]:
    """Nodes, of which the first is the screen's worst. None of them cuts GPUs off.

    The grounds for suspicion take turns, so the first few have some of each.
    """
    if not failures:
        return []
    healthy_s, nodes = job.step_s(screen.pace), screen.fabric.node_of[cut_off == 0]
    first_leaves = np.intersect1d(screen.fabric.ports.leaf[0], nodes)
    if is_large := screen.cluster.gpus > _SMALL_GPUS or len(cut_off) > _SMALL_SWITCHES:
        least_s = least_close_s(healthy_s, failures[0].step_s)
        nodes = np.array([node for step_s, node in failures if step_s >= least_s], np.int32)
    sure = [failure.node for failure in few_unlike(failures)]
    close = _unlike(screen, job, nodes, sure, is_large and len(nodes) > _FEW)[:_MOST_UNLIKE]
    # The first GPU's stage ends the step, so nothing hides the loss of its leaves.
    first = _unlike(screen, job, first_leaves, sure + close)
    turns = zip_longest(sure, first, _next_leaves(screen, cut_off, job), close[::2], close[1::2])
    return list(dict.fromkeys(node for turn in turns for node in turn if node is not None))


def _next_leaves(screen: Screen, cut_off: Integers, job: ScreenedJob) -> list[int]:
    """The leaves of the next stages' first GPUs, for when the screen's worst proves much milder."""
    fabric, workload = screen.fabric, job.workload
    gpus = rank_grid(workload, placement(workload, screen.cluster))[1 : 1 + _NEXT_STAGES, 0, 0, 0]
    return [*map(int, np.intersect1d(fabric.ports.leaf[gpus], fabric.node_of[cut_off == 0]))]


def _unlike(
    screen: Screen, job: ScreenedJob, nodes: Indices, preferred: list[int], roughly: bool = False
) -> list[int]:
    """One of each set of switches without which the job has the same paces. The worst are first.

    `roughly`, a set need only slow the same stages' parts in the same loads.
    """
    if not job.loads or not len(nodes):
        return []
    nodes, each = np.sort(nodes), np.arange(len(nodes), dtype=np.int32)
    paces = screen.paces_without(nodes, dict.fromkeys(job.loads, each))
    table = job.table(paces.__getitem__, len(nodes))
    kinds = table > _SLOWED * job.table(screen.pace, 1) if roughly else table.astype(np.float32)
    unlike: dict[bytes, int] = {}
    for row in np.argsort(-job.steps_of(table).round(_DIGITS), kind="stable").tolist():
        if (key := kinds[row].tobytes()) not in unlike or nodes[row] in preferred:
            unlike[key] = int(nodes[row])
    return list(unlike.values())
