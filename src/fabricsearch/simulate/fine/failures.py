"""Choose the switches that the fine stage fails.

The screen slows every pipeline stage alike, so it cannot tell a leaf under the busiest stage from
its twin under an idle one. The fine stage can, and must be given the first.
"""

from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.routing.network import NONE, Network, distances
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.workload.compose import step_time_s
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.traffic import rank_grid

Phases = Mapping[str, Floats]
"""Arguments of `step_time_s`."""

MOST_FAILURES = 3
BAND = 0.01
"""Unlike failures within this share of the worst one's estimate are simulated too."""


def worth_rechecking(
    job: Job,
    healthy: Phases,
    outcomes: Iterable[tuple[Sequence[int], Phases]],
    network: Network,
    ports: Ports,
) -> list[int]:
    """Nodes to fail. An outcome is some nodes that the screen finds alike, and their phase times.

    Outcomes come worst first. A node's harm is estimated by slowing only the stages nearest to it.
    """
    under = _stages_under(job, network, ports)
    estimates = []
    for nodes, failed in outcomes:
        by_stages = {under[node].tobytes(): node for node in sorted(nodes, reverse=True)}
        harm = [(-_slowed_s(job, healthy, failed, under[n]), n) for n in by_stages.values()]
        estimates.append(min(harm))
    ranked = sorted(estimates)
    close = [estimate for estimate in ranked if estimate[0] <= ranked[0][0] * (1 - BAND)]
    unlike: dict[float, int] = {}
    for harm_s, node in (*close[:1], *estimates[:1], *close[1:]):
        unlike.setdefault(harm_s, node)
    return list(unlike.values())[:MOST_FAILURES]


def _slowed_s(job: Job, healthy: Phases, failed: Phases, stages: NDArray[np.bool_]) -> float:
    """A send is slowed at either end."""
    slowed = {
        "send_forward_s": stages | np.roll(stages, -1),
        "send_backward_s": stages | np.roll(stages, 1),
    }
    times_s = {p: np.where(slowed.get(p, stages), failed[p], healthy[p]) for p in healthy}
    return step_time_s(job, **times_s)


def _stages_under(job: Job, network: Network, ports: Ports) -> NDArray[np.bool_]:
    """For each node and stage: has the stage a GPU on one of the leaves nearest to the node?"""
    grid = rank_grid(job.workload, np.arange(len(ports.leaf), dtype=np.int32))
    distance = distances(network)
    nearest = distance == distance.min(axis=0)
    leaves = (np.unique(ports.leaf[gpus]) for gpus in grid)
    return np.stack([nearest[some[some != NONE]].any(axis=0) for some in leaves], axis=1)
