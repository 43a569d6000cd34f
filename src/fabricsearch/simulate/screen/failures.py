"""The worst single-switch failures of some jobs.

Every switch is covered. Its failure is simulated, or is shown to equal one that is, or is shown by
a bound to be no worse than one that is.
"""

from collections.abc import Iterable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.jobs import Load, ScreenedJob
from fabricsearch.simulate.screen.keys import number_keys
from fabricsearch.simulate.screen.merging import Merged, merge_twins, refined
from fabricsearch.simulate.screen.outage import load_growth, outage_of, shortest_paths
from fabricsearch.simulate.screen.phase import Pace
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.symmetry import Symmetries
from fabricsearch.simulate.workload.costs import Floats


class Failure(NamedTuple):
    """A job's step time with one node of the network down."""

    step_s: float
    node: int


def worst_failures(screen: Screen, jobs: Sequence[ScreenedJob]) -> list[list[Failure]]:
    """For each job, unlike failures with the worst first. No switch may cut GPUs off."""
    loads = list(dict.fromkeys(load for job in jobs for load in job.loads))
    found = _leaf_failures(screen, jobs, loads)
    if screen.fabric.graph.switches > screen.fabric.network.leaves:
        worst_s = [max(failures).step_s for failures in found]
        for failures, more in zip(found, _upper_failures(screen, jobs, worst_s), strict=True):
            failures += more
    return [sorted(failures, key=lambda f: (-f.step_s, f.node)) for failures in found]


def _leaf_failures(
    screen: Screen, jobs: Sequence[ScreenedJob], loads: list[Load]
) -> list[list[Failure]]:
    symmetries = Symmetries(screen.fabric.ports, screen.core.merged)
    orbits = {load: symmetries.leaf_orbits(load.rotations).tolist() for load in loads}
    paces: dict[Load, list[Pace]] = {load: [] for load in loads}
    for leaf in range(screen.fabric.network.leaves):
        new = paces_without(screen, leaf, [load for load in loads if orbits[load][leaf] == leaf])
        for load in loads:
            paces[load].append(new.get(load) or paces[load][orbits[load][leaf]])
    found = []
    for job in jobs:
        unlike: dict[tuple[Pace, ...], int] = {}
        for leaf, row in enumerate(zip(*(paces[load] for load in job.loads), strict=True)):
            unlike.setdefault(row, leaf)
        cases = [(dict(zip(job.loads, row, strict=True)), leaf) for row, leaf in unlike.items()]
        found.append(
            [Failure(job.step_s(pace.__getitem__), leaf) for pace, leaf in cases or [({}, 0)]]
        )
    return found


def _upper_failures(
    screen: Screen, jobs: Sequence[ScreenedJob], worst_s: list[float]
) -> list[list[Failure]]:
    """The failures of switches without GPUs that may be worse than `worst_s`."""
    twins = merge_twins(screen.fabric.network)
    nodes, growth = _upper_growth(screen, twins)
    limits = [
        _harmless_growth(screen, job, growth, limit_s)
        for job, limit_s in zip(jobs, worst_s, strict=True)
    ]
    suspect = np.flatnonzero(growth > min(limits))
    suspect = suspect[_unlike(screen, twins, nodes[suspect])]
    apart = screen.with_apart(nodes[suspect])
    found: list[list[Failure]] = [[] for _ in jobs]
    for node, factor in zip(nodes[suspect].tolist(), growth[suspect], strict=True):
        open_jobs = [index for index, limit in enumerate(limits) if factor > limit]
        loads = dict.fromkeys(load for index in open_jobs for load in jobs[index].loads)
        paces = paces_without(apart, node, loads)
        for index in open_jobs:
            found[index].append(Failure(jobs[index].step_s(paces.__getitem__), node))
    return found


def paces_without(screen: Screen, node: int, loads: Iterable[Load]) -> dict[Load, Pace]:
    outage = None
    paces = {}
    for load in loads:
        outage = outage or outage_of(screen.core.paths, int(screen.core.merged.cell_of[node]))
        paces[load] = screen.phase(load).during(outage)
    return paces


def _upper_growth(screen: Screen, twins: Merged) -> tuple[Indices, Floats]:
    """One of each set of twin switches without GPUs, and its `load_growth`."""
    network, core = screen.fabric.network, screen.core
    example = number_keys(twins.cell_of.astype(np.int64))[1]
    leaves, switches = np.searchsorted(example, [network.leaves, screen.fabric.graph.switches])
    paths = shortest_paths(network, core.paths.distance.take(core.merged.cell_of, axis=1))
    return example[leaves:switches], load_growth(paths, example[leaves:switches], example[:leaves])


def _harmless_growth(screen: Screen, job: ScreenedJob, growth: Floats, limit_s: float) -> float:
    """The largest of some growths that cannot take a job's step past `limit_s`, by bisection."""
    factors = [1.0, *sorted(set(growth[growth < np.inf].tolist()))]
    low, high = 0, len(factors)
    while high - low > 1:
        middle = (low + high) // 2
        bound = cache(lambda load, factor=factors[middle]: screen.phase(load).bound(factor))
        low, high = (middle, high) if job.step_s(bound) <= limit_s else (low, middle)
    return factors[low]


def _unlike(screen: Screen, twins: Merged, nodes: Indices) -> Indices:
    """Where in `nodes` to find one for each merged network that their failures leave."""
    merged = screen.core.merged
    colours = np.zeros(len(twins.sizes), np.int64)
    colours[twins.cell_of] = merged.cell_of
    colours[: twins.network.leaves] = -1 - np.arange(twins.network.leaves)
    colours = colours * len(merged.cell_of) + twins.sizes
    keys = nodes.astype(np.int64)
    for index in np.flatnonzero(merged.sizes[merged.cell_of[nodes]] > 1):
        marked = colours.copy()
        marked[twins.cell_of[nodes[index]]] ^= 1 << 62
        keys[index] = refined(twins.network, marked).sum()
    return number_keys(keys)[1]
