"""Choose the resources over which flows are followed one by one.

A flow that meets no nearly full resource ends early and holds nobody up, so a replay needs only
the hot ones: a few hundred, of 100,000 and more.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.plan import COMPUTE, TaskGraph
from fabricsearch.simulate.fine.routes.alike import add_load_keys
from fabricsearch.simulate.fine.routes.loads import Loads
from fabricsearch.simulate.routing.keys import numbered
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats

_MOST_SPOTS = 8192
_FULLEST, _HEAVY = 16, 0.5
"""So many resources are hot for their volume, if it takes this share of a step with no fabric."""


class HotSpots(NamedTuple):
    """A spot is one resource, or a pool of resources that each transfer loads alike."""

    of_resource: Indices
    """NONE if it is not hot."""
    usage: Floats
    """Indexed by transfer and spot: the share taken while each sender sends a byte a second."""


class HotSpotFinder:
    """`loads` and their peaks know of resource r only as `alike[r]`."""

    def __init__(self, loads: Loads, alike: Indices) -> None:
        self._loads, self._alike = loads, alike
        self._members, self._key = np.bincount(alike), np.zeros(loads.resources, np.uint64)
        add_load_keys(loads.busy_s, 0, self._key)

    def find(
        self,
        peak: Floats,
        least_peak: float,
        pooled: bool,
        most_uses: int,
        most_spots: int = _MOST_SPOTS,
    ) -> HotSpots | None:
        """None if there are so many that some transfer must have over `most_uses` of them."""
        hot = np.flatnonzero(peak >= least_peak)
        pool, example = numbered(self._key[hot] if pooled else hot)
        spots = len(example) if pooled else self._members[hot].sum()
        if spots > min(most_spots, most_uses * len(self._loads.sender_bytes)):
            return None
        weight = np.zeros(len(self._key), np.int32)
        weight[hot[example]] = 1 if pooled else self._members[hot]
        if _has_too_many(self._loads.busy_s, weight, most_uses):
            return None
        pool_of = np.full(len(self._key), NONE, np.int32)
        pool_of[hot] = pool
        usage, of_resource = self._columns(hot[example]), pool_of.take(self._alike)
        if not pooled:
            each = np.flatnonzero(of_resource != NONE)
            usage, of_resource[each] = usage.take(of_resource[each], axis=1), np.arange(len(each))
        return HotSpots(of_resource, usage)

    def peak_of_pool(self, peak: Floats, least_peak: float, rank: int) -> float:
        """The load from which at most `rank` pools are hot, or `least_peak` if that is more."""
        hot = np.flatnonzero(peak >= least_peak)
        peaks = np.sort(peak[hot[numbered(self._key[hot]).example]])
        return float(np.nextafter(peaks[-rank - 1], np.inf)) if len(peaks) > rank else least_peak

    def busiest(self, peak: Floats, least_peak: float, count: int) -> Floats:
        """The `usage` of so many of the hottest pools, and of each transfer's busiest."""
        hot = np.flatnonzero(peak >= least_peak)
        hot = hot[numbered(self._key[hot]).example]
        hottest = hot[np.argsort(-peak[hot], kind="stable")[:count]]
        return self._columns(np.union1d(hottest, self._loads_most))

    @property
    def _loads_most(self) -> np.ndarray:
        first, resource, seconds = self._loads.busy_s
        own = (slice(start, end) for start, end in pairwise(first) if start < end)
        return np.array([resource[uses][seconds[uses].argmax()] for uses in own], np.intp)

    def _columns(self, wanted: np.ndarray) -> Floats:
        column = np.full(len(self._key), NONE, np.int32)
        column[wanted] = np.arange(len(wanted))
        table = np.zeros((len(self._loads.sender_bytes), len(wanted)))
        _fill_columns(self._loads.busy_s, self._loads.sender_bytes, column, table)
        return table


def volumes_s(loads: Loads, plan: TaskGraph) -> Floats:
    """How long each resource is busy with the tasks that must end before the plan does."""
    own = slice(plan.last + 1 or None)
    sizes, volume_s = plan.size[own] * plan.steps[own], np.zeros(loads.resources)
    sent = np.bincount(plan.transfer[own] - COMPUTE, sizes, len(loads.sender_bytes) + 1)[1:]
    _add_volumes(loads.busy_s, np.asarray(sent, np.float64), volume_s)
    return volume_s


def with_fullest(peak: Floats, volume_s: Floats, least_s: float) -> Floats:
    """The peaks, but infinite for the resources that carry most, unless those are mostly idle.

    Pacing can keep such a resource just short of full, since it holds all flows to the slowest.
    """
    heavy = np.flatnonzero(volume_s > _HEAVY * least_s)
    if len(heavy) > _FULLEST:
        heavy = heavy[volume_s[heavy] >= np.partition(volume_s[heavy], -_FULLEST)[-_FULLEST]]
    raised = peak.copy()
    raised[heavy[np.argsort(-volume_s[heavy], kind="stable")[:_FULLEST]]] = np.inf
    return raised


@kernel
def _add_volumes(busy_s: Uses, sent: Floats, volume_s: Floats) -> None:
    first, resource, seconds = busy_s
    for transfer in range(len(sent)):
        for use in range(np.uint32(first[transfer]), np.uint32(first[transfer + 1])):
            volume_s[np.uint32(resource[use])] += seconds[use] * sent[transfer]


@kernel
def _has_too_many(busy_s: Uses, spots: Indices, most: int) -> bool:
    """Whether any transfer uses more than `most`, if each resource stands for so many `spots`."""
    first, resource, seconds = busy_s
    for transfer in range(len(first) - 1):
        total = 0
        for use in range(np.uint32(first[transfer]), np.uint32(first[transfer + 1])):
            total += spots[np.uint32(resource[use])] * (seconds[use] != 0)
        if total > most:
            return True
    return False


@kernel
def _fill_columns(busy_s: Uses, sender_bytes: Floats, column: Indices, table: Floats) -> None:
    first, resource, seconds = busy_s
    for transfer in range(len(table)):
        for use in range(np.uint32(first[transfer]), np.uint32(first[transfer + 1])):
            place = column[np.uint32(resource[use])]
            if place != NONE:
                table[transfer, np.uint32(place)] = seconds[use] / sender_bytes[transfer]
