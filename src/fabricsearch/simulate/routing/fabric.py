"""A wiring, ready to be routed."""

from typing import NamedTuple

from fabricsearch.fabric.graph import Graph
from fabricsearch.simulate.routing.network import Network, switch_network
from fabricsearch.simulate.routing.ports import Ports, gpu_ports


class Fabric(NamedTuple):
    """A graph, its network between leaves, and the ports that lead to them."""

    graph: Graph
    network: Network
    ports: Ports


def fabric_of(graph: Graph, gpus_per_server: int, forwarding: bool) -> Fabric:
    """The fabric of a graph."""
    network = switch_network(graph, forwarding)
    return Fabric(graph, network, gpu_ports(graph, network, gpus_per_server))
