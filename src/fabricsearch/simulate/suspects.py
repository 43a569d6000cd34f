"""Choose the switches that the fine stage fails.

The screen may rank two failures wrongly, and a front collects the wirings on which it does. So the
screen's worst is never the only suspect. It errs most on small fabrics, where a switch serves
several stages. There every switch is a suspect that is not like another.
"""

from collections.abc import Sequence
from math import inf

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.failures.jobs import NEAR, Failure, few_unlike
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.traffic import placement, rank_grid

_CLOSE = 0.01
"""The screen's runner-up is always failed if its step time is within this share of the worst."""
_MOST_NEAR, _NEAR_GPUS = 8, 16_384
"""Of those `NEAR` it, up to so many are, while that number times the GPUs is within the second."""
_SMALL_GPUS, _MOST_SWITCHES, _MOST_UNLIKE = 4096, 512, 64
"""A fabric of up to so many GPUs and switches has so many of its unlike switches failed."""
_MISJUDGED = 0.03
"""So has one with more GPUs, if the screen's healthy or worst step proves off by this share."""
_DIGITS = 9
_NEXT_STAGES, _DOUBT = 3, 0.5
"""Leaves of so many stages after the first are expected to cause this share of the worst delay."""


def is_small(gpus: int, cut_off: Integers) -> bool:
    """Whether to suspect `widely` from the start."""
    return gpus <= _SMALL_GPUS and len(cut_off) <= _MOST_SWITCHES


def is_misjudged(
    cut_off: Integers, screened: Sequence[WorkloadScore], fine: Sequence[WorkloadScore]
) -> bool:
    """Whether to look again, `widely`, because resilience rests on a ranking that is in doubt."""
    if len(cut_off) > _MOST_SWITCHES or cut_off.any():
        return False
    pairs_s = (
        pair_s
        for one, other in zip(screened, fine, strict=True)
        for pair_s in ((one.packed_s, other.packed_s), (one.failure_s, other.failure_s))
    )
    return any(a and b and abs(b / a - 1) > _MISJUDGED for a, b in pairs_s)


def suspects(
    screen: Screen, cut_off: Integers, widely: bool, job: ScreenedJob, failures: Sequence[Failure]
) -> dict[int, float]:
    """Nodes, each with the slowdown that the screen expects, or infinity if it must be failed.

    None of them cuts GPUs off.
    """
    if not failures:
        return {}
    healthy_s = job.step_s(screen.pace)
    doubted = 1 + _DOUBT * (failures[0].step_s / healthy_s - 1)
    sure = [*(failure.node for failure in few_unlike(failures)), *_close(screen, failures)]
    if widely:
        sure += _unlike(screen, job, screen.fabric.node_of[cut_off == 0], sure)[:_MOST_UNLIKE]
    first_leaves = np.intersect1d(screen.fabric.ports.leaf[0], screen.fabric.node_of[cut_off == 0])
    # The first GPU's stage ends the step, so nothing hides the loss of its leaves.
    slowdowns = dict.fromkeys([*sure, *_unlike(screen, job, first_leaves, sure)], inf)
    return slowdowns | {
        n: doubted for n in _next_leaves(screen, cut_off, job) if n not in slowdowns
    }


def _close(screen: Screen, failures: Sequence[Failure]) -> list[int]:
    """The worst, the runner-up, the worst switch with no GPUs, and as many more as are cheap."""
    graph, network, worst_s = screen.fabric.graph, screen.fabric.network, failures[0].step_s
    near = [failure for failure in failures if failure.step_s >= worst_s * (1 - NEAR)]
    distinct = sorted({round(f.step_s, _DIGITS): f for f in near[::-1]}.values(), reverse=True)
    close = [failure for failure in distinct[:2] if failure.step_s >= worst_s * (1 - _CLOSE)]
    close += [failure for failure in near if failure.node >= network.leaves][:1]
    cheap = min(_MOST_NEAR, _NEAR_GPUS // graph.gpus)
    close += list(dict.fromkeys([*few_unlike(near), *distinct, *near]))[:cheap]
    return [failure.node for failure in close]


def _next_leaves(screen: Screen, cut_off: Integers, job: ScreenedJob) -> list[int]:
    """The leaves of the next stages' first GPUs, for when the screen's worst proves much milder."""
    fabric, workload = screen.fabric, job.workload
    gpus = rank_grid(workload, placement(workload, screen.cluster))[1 : 1 + _NEXT_STAGES, 0, 0, 0]
    return [*map(int, np.intersect1d(fabric.ports.leaf[gpus], fabric.node_of[cut_off == 0]))]


def _unlike(screen: Screen, job: ScreenedJob, nodes: Indices, preferred: list[int]) -> list[int]:
    """One of each set of switches without which the job has the same paces. The worst are first."""
    if not job.loads or not len(nodes):
        return []
    nodes, each = np.sort(nodes), np.arange(len(nodes), dtype=np.int32)
    paces = screen.paces_without(nodes, dict.fromkeys(job.loads, each))
    table = job.table(paces.__getitem__, len(nodes))
    unlike: dict[bytes, int] = {}
    for row in np.argsort(-job.steps_of(table).round(_DIGITS), kind="stable").tolist():
        if (key := table[row].astype(np.float32).tobytes()) not in unlike or nodes[
            row
        ] in preferred:
            unlike[key] = int(nodes[row])
    return list(unlike.values())
