"""A wiring, ready to be routed."""

from functools import cached_property

import numpy as np

from fabricsearch.campaign.hardware import PortPairing
from fabricsearch.fabric.compact import Compact, compact_of, graph_of_compact
from fabricsearch.fabric.graph import Graph, gpu_rows
from fabricsearch.fabric.positions import of_ports, port_rows
from fabricsearch.fabric.propagation import NO_DETOURS, Detours
from fabricsearch.simulate.routing.network import NONE, Indices, Network, switch_network
from fabricsearch.simulate.routing.ports import Ports


class Fabric:
    """A wiring whose leaves come first, so that switch v is node v of its network.

    The screen needs only the compact form. What names single GPUs is made on first use.
    """

    def __init__(
        self,
        compact: Compact,
        forwarding: bool,
        pairing: PortPairing,
        detours: Detours = NO_DETOURS,
    ) -> None:
        self.compact, self.forwarding, self.detours = compact, forwarding, detours
        self.node_of: Indices = np.arange(compact.switch_count, dtype=np.int32)
        """For each switch of the graph, from 0."""
        # A host that forwards chooses the port by its own routes.
        by_position = pairing == "position" and not forwarding
        self.port_rows = port_rows(compact, by_position)
        """A port that is down has NONE less its speed, in place of a row."""
        self.by_position = by_position and self.port_rows.shape[1] > 1

    def graph_node(self, node: int) -> int:
        """What the graph calls a switch of the network."""
        return self.compact.gpus + int((self.node_of == node).argmax())

    @cached_property
    def graph(self) -> Graph:
        """The wiring as a graph with a node for every GPU."""
        return graph_of_compact(self.compact)

    @cached_property
    def network(self) -> Network:
        """The network that joins the leaves."""
        return switch_network(self.graph, self.forwarding)

    @cached_property
    def ports(self) -> Ports:
        """The GPUs' ports, and the leaves that they lead to."""
        servers, size = self.compact.servers, self.compact.server_gpus
        of_class = self.port_rows.reshape(len(servers.size), -1)
        rows = of_class[servers.class_of].reshape(self.compact.gpus, -1)
        live = np.maximum(rows, NONE)
        leaf, gbps = of_ports(servers.leaf, live, NONE), of_ports(servers.gbps, live, 0)
        gbps += live - rows
        return Ports(size, self.forwarding, leaf, gbps, self.by_position)


def fabric_of(
    graph: Graph, gpus_per_server: int, forwarding: bool, pairing: PortPairing = "position"
) -> Fabric:
    """The fabric of any graph, whose switches may be in any order."""
    network, split = switch_network(graph, forwarding), gpu_rows(graph)
    renamed = np.append(np.arange(graph.gpus), graph.gpus + network.node_of[graph.gpus :])
    ends = np.sort(renamed[[graph.a, graph.b]].astype(np.int32), axis=0)
    order = np.append(
        np.arange(split), split + np.lexsort((graph.gbps[split:], *ends[::-1, split:]))
    )
    rows = (column[order] for column in (*ends, graph.gbps, graph.links))
    fabric = Fabric(
        compact_of(Graph(graph.gpus, graph.switches, *rows), gpus_per_server), forwarding, pairing
    )
    fabric.graph, fabric.network, fabric.node_of = graph, network, network.node_of[graph.gpus :]
    return fabric
