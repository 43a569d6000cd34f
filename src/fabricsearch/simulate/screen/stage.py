"""One wiring under the screen: the pace of any load on it, worked out once."""

from collections import defaultdict
from collections.abc import Collection
from contextlib import nullcontext
from functools import cached_property

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.simulate.memory import give_back, sparing
from fabricsearch.simulate.routing.fabric import Fabric
from fabricsearch.simulate.routing.network import Indices, distances
from fabricsearch.simulate.screen.bench import bench_of, is_cramped
from fabricsearch.simulate.screen.folding import Folding, folding_of, no_folding
from fabricsearch.simulate.screen.jobs import Load
from fabricsearch.simulate.screen.merging import merge_alike
from fabricsearch.simulate.screen.outage import Detourer
from fabricsearch.simulate.screen.pairs import NEVER, WHATEVER_FAILS, WHILE_HEALTHY
from fabricsearch.simulate.screen.phase import Pace, Phase
from fabricsearch.simulate.screen.servers import server_classes
from fabricsearch.simulate.screen.symmetry import Rotation, Symmetries
from fabricsearch.simulate.workload.costs import Floats

_DETOUR_WORK = 500
_NO_NODES: Indices = np.zeros(0, np.int32)


class Screen:
    """The phases of a fabric. The nodes `apart` are merged with no others."""

    def __init__(self, fabric: Fabric, cluster: Cluster, apart: Indices = _NO_NODES) -> None:
        self.fabric, self.cluster = fabric, cluster
        if fabric.ports.forwarding:
            apart = np.arange(len(fabric.network.first) - 1, dtype=np.int32)
        self.merged = merge_alike(fabric.network, apart)
        network = self.merged.network
        self._cramped = is_cramped(network)
        if self._cramped:
            give_back()
        self.distance = distances(network)
        self.servers = server_classes(fabric.ports, network.leaves)
        self._bench = bench_of(self.merged, self.distance, fabric.ports, self.servers, cluster)
        self._unfolded = no_folding(network.leaves)
        self._phases: dict[Load, Phase] = {}
        self._paces: dict[Load, Pace] = {}
        self._foldings: dict[Rotation | None, Folding] = {}
        self.work_s: dict[Load, float] = defaultdict(float)
        """The work spent on failures, counted and not timed, in seconds of a typical core."""

    def phase(self, load: Load) -> Phase:
        """A load's phase, which is kept so that switches can be failed under it."""
        if load not in self._phases:
            self._phases[load] = self._new_phase(load, kept=True)
        return self._phases[load]

    def pace(self, load: Load) -> Pace:
        """A load's pace with every switch up."""
        if load.of_stages:
            return self.phase(load.of_stages).pooled()
        if load not in self._paces:
            phase = self._new_phase(load, kept=False) if load.shuffled else self.phase(load)
            self._paces[load] = phase.healthy
        return self._paces[load]

    def paces_without(
        self, nodes: Indices, wanted: dict[Load, Indices], put_off: Collection[Load] = ()
    ) -> dict[Load, Floats]:
        """Each load's paces with one node down, for the places in `nodes` that it wants.

        Those nodes must be merged with no other. For the loads that are `put_off`, a pace that
        may have changed is UNKNOWN.
        """
        paces, done = self._first_paces(nodes, wanted, put_off)
        while done < len(nodes):
            rest = {load: chosen[chosen >= done] - done for load, chosen in wanted.items()}
            found, more = self._first_paces(nodes[done:], rest, put_off)
            for load, chosen in wanted.items():
                paces[load][chosen >= done] = found[load]
            done += more
        return paces

    def forget_phases(self) -> None:
        """Free their room, once no more switches will be failed. Their paces are remembered."""
        self._phases.clear()
        vars(self).pop("_detourer", None)
        if self._cramped:
            give_back()

    def with_apart(self, nodes: Indices) -> "Screen":
        """The same, with some nodes on their own so that they can be failed."""
        if (self.merged.sizes[self.merged.cell_of[nodes]] == 1).all():
            return self
        return Screen(self.fabric, self.cluster, nodes)

    def _first_paces(
        self, nodes: Indices, wanted: dict[Load, Indices], put_off: Collection[Load]
    ) -> tuple[dict[Load, Floats], int]:
        """`paces_without` for as many nodes as there is room for the detours of, and how many."""
        failures = self._detourer.of(self.merged.cell_of[nodes])
        paces = {}
        for load, chosen in wanted.items():
            paces[load], work = self.phase(load).during(failures, chosen, load in put_off)
            self.work_s[load] += (work + _DETOUR_WORK * len(failures.changes) / len(wanted)) * 1e-9
        return paces, len(failures.nodes)

    def _new_phase(self, load: Load, kept: bool) -> Phase:
        ports = self.fabric.ports
        proxies = NEVER if ports.forwarding else WHILE_HEALTHY if load.shuffled else WHATEVER_FAILS
        folding = self._folding(load) if load.shuffled else self._unfolded
        with sparing() if self._cramped else nullcontext():
            return Phase(self._bench, load.sent, proxies, folding, kept)

    def _folding(self, load: Load) -> Folding:
        rotation = next((r for r in load.rotations if len(self.symmetries.image(r))), None)
        if rotation not in self._foldings:
            images = [self.symmetries.image(rotation)] if rotation else []
            images += self.symmetries.swaps
            self._foldings[rotation] = (
                folding_of(self.merged.network, images) if images else self._unfolded
            )
        return self._foldings[rotation]

    @cached_property
    def symmetries(self) -> Symmetries:
        """Of the merged network."""
        return Symmetries(self.fabric.ports, self.servers.class_of, self.merged)

    @cached_property
    def _detourer(self) -> Detourer:
        return Detourer(self.merged.network, self.distance)
