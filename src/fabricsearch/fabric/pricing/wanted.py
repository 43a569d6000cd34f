"""A placed wiring that is to be bought, and the phase in which each of its parts is."""

from collections.abc import Sequence
from decimal import Decimal
from math import prod
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.floor import Floor
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.placing import PlacedWiring
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.needs import Band, Needs


class Timing(NamedTuple):
    """The phase, from 0, in which each rack, switch and trunk is bought, and its money's worth."""

    of_rack: Integers
    of_switch: Integers
    of_trunk: Integers
    worth: Sequence[Decimal]


class Wanted(NamedTuple):
    """A placed wiring that is to be bought: at once, or with some `timing`."""

    compact: Compact
    plan: PlacedWiring
    gpus: Tally
    switches: Tally
    timing: Timing | None = None

    @property
    def racks(self) -> int:
        """The server racks, which are the first nodes of the plan."""
        return len(self.plan.places.row) - self.compact.switch_count

    @property
    def first_between(self) -> int:
        """The first of the trunks that join two switches."""
        return len(self.plan.steps) - len(self.compact.switches.peer) // 2

    def needs(self, bands: tuple[Band, ...]) -> Needs:
        return Needs(
            int(self.compact.tier[-1]), self.gpus.devices(), self.switches.devices(), bands
        )

    def gpu_kinds(self) -> Integers:
        """Each GPU's, by rank."""
        by_class = self.gpus.kind.reshape(-1, self.compact.server_gpus)
        return by_class[self.compact.servers.class_of].ravel()

    def new_gpus(self, floor: Floor) -> list[list[int]]:
        """By phase, the GPUs of each kind that it adds."""
        timing, kind = self.timed(), self.gpu_kinds()
        phase = timing.of_rack.repeat(floor.gpus_per_rack)[: len(kind)]
        table: list[list[int]] = sums(
            (phase, kind), (len(timing.worth), len(self.gpus.size))
        ).tolist()
        return table

    def timed(self) -> Timing:
        """Its timing, with one phase if it has none."""
        if self.timing:
            return self.timing
        sizes = self.racks, self.compact.switch_count, len(self.plan.steps)
        of_rack, of_switch, of_trunk = (np.zeros(size, np.int32) for size in sizes)
        return Timing(of_rack, of_switch, of_trunk, [Decimal(1)])


def sums(
    index: tuple[Integers, ...], shape: tuple[int, ...], weight: Integers | None = None
) -> Integers:
    """A table in which each weight, or else 1, is added at its index."""
    flat = index[0]
    for column, size in zip(index[1:], shape[1:], strict=True):
        flat = flat * size + column
    return np.bincount(flat, weight, prod(shape)).astype(np.int64).reshape(shape)
