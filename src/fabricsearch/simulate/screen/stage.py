"""One wiring under the screen: the pace of any load on it, worked out once."""

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.simulate.routing.fabric import Fabric
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.jobs import Load
from fabricsearch.simulate.screen.merging import merge_alike
from fabricsearch.simulate.screen.phase import Core, Offered, Pace, Phase, offer
from fabricsearch.simulate.screen.servers import server_classes

_NO_NODES: Indices = np.zeros(0, np.int32)


class Screen:
    """The healthy phases of a fabric. The nodes `apart` are merged with no others."""

    def __init__(self, fabric: Fabric, cluster: Cluster, apart: Indices = _NO_NODES) -> None:
        self.fabric, self.cluster = fabric, cluster
        network, ports = fabric.network, fabric.ports
        if ports.forwarding:
            apart = np.arange(len(network.first) - 1, dtype=np.int32)
        self.core = Core(merge_alike(network, apart), ports)
        self._servers = server_classes(ports, network.leaves)
        self._offered: dict[Load, Offered] = {}
        self._phases: dict[Load, Phase] = {}

    def phase(self, load: Load) -> Phase:
        """A load's phase, which is kept so that switches can be failed under it."""
        if load not in self._phases:
            if load not in self._offered:
                self._offered[load] = offer(
                    load.pattern, self.fabric.ports, self._servers, self.core
                )
            self._phases[load] = Phase(self._offered[load], self.core, self.cluster, load.flows)
        return self._phases[load]

    def pace(self, load: Load) -> Pace:
        """A load's pace with every switch up."""
        return self.phase(load).healthy

    def with_apart(self, nodes: Indices) -> "Screen":
        """The same, with some nodes on their own so that they can be failed."""
        merged = self.core.merged
        if (merged.sizes[merged.cell_of[nodes]] == 1).all():
            return self
        screen = Screen(self.fabric, self.cluster, nodes)
        screen._offered = self._offered
        return screen
