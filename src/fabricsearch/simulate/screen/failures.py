"""The worst single-switch failures of some jobs.

Every switch is covered. Its failure is simulated, or is shown to equal one that is, or is shown by
a bound to be no worse than one that is.
"""

from collections.abc import Iterator, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from moocore import is_nondominated

from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.jobs import Load, ScreenedJob
from fabricsearch.simulate.screen.keys import number_keys, row_keys
from fabricsearch.simulate.screen.merging import Merged, merge_twins, refined
from fabricsearch.simulate.screen.outage import load_growth, shortest_paths
from fabricsearch.simulate.screen.phase import Pace
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.symmetry import Symmetries
from fabricsearch.simulate.workload.costs import Floats

_NOISE_BITS = 12
"""Paces that differ only in this many last bits differ by rounding error."""
_GROWTH_STEPS = 64
"""Growths are rounded up to this many steps a unit, so that few bounds are worked out."""

_FIRST: Indices = np.zeros(1, np.int32)

_Orbits = dict[Load, Indices]
"""For each load and node of the merged network, the lowest node that is just like it."""


class Failure(NamedTuple):
    """A job with any one of some nodes of the network down."""

    step_s: float
    nodes: tuple[int, ...]
    paces: dict[Load, Pace]


def worst_failures(
    screen: Screen, jobs: Sequence[ScreenedJob], every_leaf: bool = False
) -> list[list[Failure]]:
    """For each job, unlike failures with the worst first. No switch may cut GPUs off.

    Unless `every_leaf` is asked for, a leaf is left out if another is as bad in every phase.
    """
    loads = list(dict.fromkeys(load for job in jobs for load in job.loads))
    symmetries = Symmetries(screen.fabric.ports, screen.servers.class_of, screen.merged)
    orbits = {load: symmetries.orbits(load.rotations) for load in loads}
    paces = _leaf_paces(screen, orbits) if loads else {}
    found = [list(_unlike_leaves(job, paces, every_leaf)) for job in jobs]
    if loads and screen.fabric.graph.switches > screen.fabric.network.leaves:
        uppers = _UpperSwitches(screen, orbits)
        limits_s = [max(failure.step_s for failure in failures) for failures in found]
        suspects = uppers.set_apart(list(map(uppers.suspects, jobs, limits_s)))
        for failures, worse in zip(
            found, map(uppers.worse_than, jobs, limits_s, suspects), strict=True
        ):
            failures += worse
    return [sorted(failures, key=lambda f: (-f.step_s, f.nodes)) for failures in found]


def _leaf_paces(screen: Screen, orbits: _Orbits) -> dict[Load, Floats]:
    """For each load, its pace with each leaf down."""
    leaves = screen.fabric.network.leaves
    unlike = {load: np.unique(orbit[:leaves]) for load, orbit in orbits.items()}
    nodes = np.unique(np.concatenate(list(unlike.values())))
    wanted = {load: np.searchsorted(nodes, some).astype(np.int32) for load, some in unlike.items()}
    return {
        load: paces[np.searchsorted(unlike[load], orbits[load][:leaves])]
        for load, paces in screen.paces_without(nodes, wanted).items()
    }


def _unlike_leaves(job: ScreenedJob, paces: dict[Load, Floats], every: bool) -> Iterator[Failure]:
    if not job.loads:
        yield Failure(job.step_s(lambda _: Pace(0, 0)), (0,), {})
        return
    table = np.hstack([paces[load] for load in job.loads])
    kind, example = number_keys(row_keys((table.view(np.int64) >> _NOISE_BITS).view(np.int32)))
    worth_it = every | is_nondominated(table[example], maximise=True)
    for leaf in example[worth_it].tolist():
        failed = {load: Pace(*paces[load][leaf]) for load in job.loads}
        alike = np.flatnonzero(kind == kind[leaf]).tolist()
        yield Failure(job.step_s(failed.__getitem__), tuple(alike), failed)


class _UpperSwitches:
    """The switches that have no GPUs. Those that are alike for every load count once."""

    def __init__(self, screen: Screen, orbits: _Orbits) -> None:
        network, merged = screen.fabric.network, screen.merged
        self._screen = self._apart = screen
        self._twins = merge_twins(network)
        example = number_keys(self._twins.cell_of.astype(np.int64))[1]
        leaves, switches = np.searchsorted(example, [network.leaves, screen.fabric.graph.switches])
        nodes = example[leaves:switches]
        # An automorphism of the merged network says nothing of one member of a cell, unless the
        # members are twins.
        cells = merged.cell_of[nodes]
        all_twins = merged.sizes[cells] == self._twins.sizes[self._twins.cell_of[nodes]]
        like = np.stack([np.where(all_twins, o[cells], -nodes) for o in orbits.values()], axis=1)
        unlike = number_keys(row_keys(like))[1]
        self._nodes, self._all_twins = nodes[unlike], all_twins[unlike]
        self._like = dict(zip(orbits, like[unlike].T.tolist(), strict=True))
        paths = shortest_paths(network, screen.distance[example[:leaves]].T[merged.cell_of])
        growth = load_growth(paths, self._nodes)
        self._growth = np.ceil(growth * _GROWTH_STEPS) / _GROWTH_STEPS
        self._bound = cache(lambda load, factor: screen.phase(load).bound(factor))
        self._paces: dict[tuple[Load, int], Pace] = {}

    def suspects(self, job: ScreenedJob, limit_s: float) -> Indices:
        """The places of those whose growth may take a job's step past a limit, by bisection."""
        factors = [1.0, *np.unique(self._growth[self._growth < np.inf]).tolist()]
        low, high = 0, len(factors)
        while high - low > 1:
            middle = (low + high) // 2
            harmless = job.step_s(self._bounds(job, factors[middle]).__getitem__) <= limit_s
            low, high = (middle, high) if harmless else (low, middle)
        return np.flatnonzero(self._growth > factors[low]).astype(np.int32)

    def set_apart(self, suspects: list[Indices]) -> Iterator[Indices]:
        """Get ready to fail each job's suspects, and drop those that are like another."""
        places = np.unique(np.concatenate(suspects))
        keys = self._nodes[places].astype(np.int64)
        mixed = ~self._all_twins[places]
        keys[mixed] = _remainder_keys(self._screen.merged, self._twins, self._nodes[places[mixed]])
        places = places[number_keys(keys)[1]]
        self._apart = self._screen.with_apart(self._nodes[places])
        return (np.intersect1d(of_job, places) for of_job in suspects)

    def worse_than(self, job: ScreenedJob, limit_s: float, places: Indices) -> Iterator[Failure]:
        """Simulate one load after another, until the bounds on the rest clear the switch."""
        step_s = cache(lambda paces: job.step_s(dict(paces).__getitem__))
        loads = sorted(job.loads, key=lambda load: -job.sensitivity_s(self._screen.pace, load))
        for place in places[np.argsort(-self._growth[places], kind="stable")].tolist():
            paces = self._bounds(job, self._growth[place])
            for load in loads:
                if len(paces) == len(loads) and step_s(tuple(paces.items())) <= limit_s:
                    break
                paces[load] = self._pace(load, place)
            if (failed_s := step_s(tuple(paces.items()))) > limit_s:
                limit_s = failed_s
                yield Failure(failed_s, (int(self._nodes[place]),), paces)

    def _bounds(self, job: ScreenedJob, growth: float) -> dict[Load, Pace]:
        return {load: self._bound(load, growth) for load in job.loads if growth < np.inf}

    def _pace(self, load: Load, place: int) -> Pace:
        key = load, self._like[load][place]
        if key not in self._paces:
            paces = self._apart.paces_without(self._nodes[place : place + 1], {load: _FIRST})
            self._paces[key] = Pace(*paces[load][0])
        return self._paces[key]


def _remainder_keys(merged: Merged, twins: Merged, nodes: Indices) -> list[int]:
    """For each node, a key for the merged network that is left without it."""
    colours = np.zeros(len(twins.sizes), np.int64)
    colours[twins.cell_of] = merged.cell_of
    colours[: twins.network.leaves] = -1 - np.arange(twins.network.leaves)
    colours = colours * len(merged.cell_of) + twins.sizes
    keys = []
    for cell in twins.cell_of[nodes]:
        marked = colours.copy()
        marked[cell] ^= 1 << 62
        keys.append(int(refined(twins.network, marked).sum()))
    return keys
