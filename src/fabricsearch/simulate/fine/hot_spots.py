"""Choose the resources over which flows are followed one by one.

A flow that meets no nearly full resource ends early and holds nobody up, so a replay needs only
the hot ones: a few hundred, of 100,000 and more.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.fine.contention import Loads
from fabricsearch.simulate.maxmin import Uses
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.keys import Keys, mix, number_keys
from fabricsearch.simulate.workload.costs import Floats

_MOST_SPOTS = 8192


class HotSpots(NamedTuple):
    """A spot is one resource, or a pool of resources that each transfer loads alike."""

    of_resource: Indices
    """NONE if it is not hot."""
    appetite: Floats
    """Indexed by transfer and spot: the share taken while each sender sends a byte a second."""


class HotSpotFinder:
    """`loads` and `peak` know of resource r only as `alike[r]`."""

    def __init__(self, loads: Loads, peak: Floats, alike: Indices) -> None:
        self._loads, self._alike, self._peak = loads, alike, peak
        self._key = _load_keys(loads.busy_s, loads.resources)

    def find(
        self, least_peak: float, pooled: bool, most_uses: int, most_spots: int = _MOST_SPOTS
    ) -> HotSpots | None:
        """None if there are so many that some transfer must have over `most_uses` of them."""
        loads, is_hot = self._loads, self._peak >= least_peak
        hot = np.flatnonzero(is_hot if pooled else is_hot.take(self._alike))
        spot, example = number_keys(self._key[hot]) if pooled else (np.arange(len(hot)),) * 2
        if len(example) > min(most_spots, most_uses * len(loads.sender_bytes)):
            return None
        wanted = hot[example].astype(np.int32) if pooled else self._alike[hot]
        busy_s = _columns(loads.busy_s, loads.resources, wanted)
        if np.count_nonzero(busy_s, axis=1).max() > most_uses:
            return None
        spot_of = np.full(len(self._peak if pooled else self._alike), NONE, np.int32)
        spot_of[hot] = spot
        of_resource = spot_of.take(self._alike) if pooled else spot_of
        return HotSpots(of_resource, busy_s / loads.sender_bytes[:, None])


@kernel
def _load_keys(busy_s: Uses, resources: int) -> Keys:
    keys = np.zeros(resources, np.int64)
    for transfer in range(len(busy_s.first) - 1):
        for use in range(busy_s.first[transfer], busy_s.first[transfer + 1]):
            resource = np.uint32(busy_s.resource[use])
            bits = np.float32(busy_s.usage[use]).view(np.int32)
            keys[resource] = mix(keys[resource], transfer << 32 | int(bits))
    return keys


@kernel
def _columns(busy_s: Uses, resources: int, wanted: Indices) -> Floats:
    table, row = np.empty((len(busy_s.first) - 1, len(wanted))), np.zeros(resources)
    for transfer in range(len(table)):
        uses = range(busy_s.first[transfer], busy_s.first[transfer + 1])
        for use in uses:
            row[busy_s.resource[use]] = busy_s.usage[use]
        for column, resource in enumerate(wanted):
            table[transfer, column] = row[resource]
        for use in uses:
            row[busy_s.resource[use]] = 0
    return table
