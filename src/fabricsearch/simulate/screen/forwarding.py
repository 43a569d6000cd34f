"""When GPUs forward, a port carries its GPU's own traffic and that of others."""

import numpy as np

from fabricsearch.simulate.routing.network import NONE, Network
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.keys import packed
from fabricsearch.simulate.screen.links import CERTAIN, MEAN
from fabricsearch.simulate.workload.costs import Floats


class Forwarders:
    """Which edge of a network each GPU port is, out and in."""

    def __init__(self, network: Network, ports: Ports) -> None:
        gpu, port = np.nonzero(ports.leaf != NONE)
        node, leaf, gbps = network.node_of[gpu], ports.leaf[gpu, port], ports.gbps[gpu, port]
        gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
        wanted = np.append(packed(node, leaf, gbps), packed(leaf, node, gbps))
        self._edge = np.searchsorted(packed(network.tail, network.head, network.gbps), wanted)
        self._links = network.links[self._edge]
        out = gpu % gpus * count + port
        self._slot = np.tile(gpu // gpus, 2), np.append(out, out + gpus * (count + 2))

    def joined(self, moments: Floats, server_loads: Floats) -> tuple[Floats, Floats]:
        """Link moments with the GPUs' own traffic, and server loads with what they forward."""
        own = np.bincount(self._edge, server_loads[self._slot] / self._links, len(moments))
        moments, server_loads = moments.copy(), server_loads.copy()
        server_loads[self._slot] += moments[self._edge, CERTAIN] + moments[self._edge, MEAN]
        moments[:, CERTAIN] += own
        return moments, server_loads
