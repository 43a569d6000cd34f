"""How many of one part some cells take, if each device shares its own among its links."""

from functools import cached_property
from math import ceil
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.pricing.deliveries import sums
from fabricsearch.fabric.pricing.host_cages import CageTrunks

_MOST_ENTRIES, _MOST_KINDS = 2**22, 64
"""Past these, some devices' links are not known, and the bounds are wider."""


class Units(NamedTuple):
    by_phase: list[tuple[float, int]]
    """The fewest, if other links fill them up, and the most."""
    is_shared: bool
    by_device: list[tuple[int, float, float]]
    """For some kinds of device: the kind, the parts that all need if each opens one more, and
    those that one of them fills in the first phase."""


class DeviceKinds:
    """Node n stands for `copies[n]` devices, and trunk t is counted in entry `column[t]` of the
    links that are `laid` by phase and cell."""

    def __init__(
        self, trunks: CageTrunks, copies: Integers, column: Integers, laid: list[list[int]]
    ) -> None:
        self._trunks, self._copies, self._column, self._laid = trunks, copies, column, laid
        self._units: dict[object, Units] = {}

    def units(self, cells: tuple[int, ...], holds: tuple[int, int]) -> Units:
        """The part `holds` so many links at the cells' low and high ends, or 1 where it is not."""
        if (key := (cells, holds)) not in self._units:
            self._units[key] = self._count(cells, *holds)
        return self._units[key]

    def _count(self, cells: tuple[int, ...], low: int, high: int) -> Units:
        links = [sum(laid[at] for at in cells) for laid in self._laid]
        most = fewest = [each / (low * high) for each in links]
        by_device = []
        for side, (own, other) in enumerate([(low, high), (high, low)]):
            if own > 1:
                table, number = self._commonest
                held = table[:, side][..., cells].sum(axis=2)
                saved = number @ (held + -held // own)
                most = [*map(max, most, ((links - saved) / other).tolist())]
                ends = 2 * other if own == other else other
                for kind in np.flatnonzero(held[:, 0]).tolist() if own >= other else ():
                    by_device.append((kind, int(number[kind]) / ends, int(held[kind, 0]) / own))
        return Units([*zip(fewest, map(ceil, most), strict=True)], low * high > 1, by_device)

    @cached_property
    def _commonest(self) -> tuple[Integers, Integers]:
        """For each such kind, its links by side, phase and cell. Also its number of devices."""
        (trunks, copies), shape = (self._trunks, self._copies), np.shape(self._laid)
        if len(copies) * (width := shape[0] * shape[1]) > _MOST_ENTRIES:
            return np.zeros((0, 2, *shape), np.int32), copies[:0]
        ends = (sums((end, self._column), (len(copies), width), trunks.links) for end in trunks[:2])
        table = (np.hstack([*ends]) // copies[:, None]).astype(np.int32)
        kind, example, _ = kinds_of_rows(table.ravel(), 2 * width)
        number = sums((kind,), example.shape, copies)
        kept = np.argsort(-number, kind="stable")[:_MOST_KINDS]
        return table[example[kept]].reshape(-1, 2, *shape), number[kept]
