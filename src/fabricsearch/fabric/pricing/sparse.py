"""Which cells can have *sparse* modules, which hold less than a cage's even share of the links.

Cages are counted in fractions here, so a choice that passes must still be packed.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.assemblies import Weighed
from fabricsearch.fabric.pricing.host_cages import CageTrunks

_MOST_CELLS = 10
"""Those that save most. Every set of them is tried."""
_MOST_CHOICES = 3


class CageBudget(NamedTuple):
    """The last of the `nodes` are switches, with these `cages`."""

    trunks: CageTrunks
    cell_of: Integers
    nodes: int
    cages: Integers

    def may_fit(self, options: Sequence[Sequence[Weighed]]) -> bool:
        """Whether the cages suffice if each cell takes the densest of its options at each end."""
        return all(options) and bool((self._free(options) >= 0).all())

    def choices(
        self, usual: Sequence[Weighed], dense: Sequence[Weighed], links: Sequence[int]
    ) -> Iterator[list[Weighed]]:
        """The lightest that may fit, in which some cells stay `usual` and others are `dense`."""
        saved = [n * (b.weight - a.weight) for a, b, n in zip(usual, dense, links, strict=True)]
        cells = sorted((at for at, each in enumerate(saved) if each > 0), key=lambda at: -saved[at])
        if len(cells := cells[:_MOST_CELLS]) < 2:
            return

        def keeping(kept: list[int]) -> list[Weighed]:
            return [usual[at] if at in kept else own for at, own in enumerate(dense)]

        alone = [[], *([at] for at in cells)]
        free = np.unique([self._free([*zip(keeping(kept))]) for kept in alone], axis=1)
        sets = np.arange(1, 2 ** len(cells))[:, None] >> np.arange(len(cells)) & 1
        sets = sets[(sets @ (free[0] - free[1:]) <= free[0]).all(axis=1)]
        savings = (sets * np.array([float(saved[at]) for at in cells])).sum(axis=1)
        for own in sets[np.argsort(-savings, kind="stable")[:_MOST_CHOICES]]:
            yield keeping(np.compress(own, cells).tolist())

    def _free(self, options: Sequence[Sequence[Weighed]]) -> NDArray[np.float64]:
        """Each switch's cages that are left, and a little for rounding."""
        used = np.zeros(self.nodes)
        for side, node in enumerate(self.trunks[:2]):
            plugs = ([(e.assembly.low, e.assembly.high)[side] for e in own] for own in options)
            held = [max(plug.connectors * plug.width for plug in own) for own in plugs]
            used += np.bincount(node, self.trunks.links / np.take(held, self.cell_of), self.nodes)
        return self.cages + 1e-6 - used[-len(self.cages) :]
