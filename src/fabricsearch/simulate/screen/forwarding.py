"""When GPUs forward, a port carries its GPU's own traffic and that of others."""

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Indices, Network
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.links import CERTAIN, MEAN, edge_between
from fabricsearch.simulate.screen.rows import Rows, row_for
from fabricsearch.simulate.screen.stages import Stages
from fabricsearch.simulate.workload.costs import Floats


@kernel
def join_forwarded(
    network: Network, ports: Ports, stages: Stages, servers: Rows, links: Rows
) -> None:
    """Add to servers what their GPUs forward, and to GPUs' edges their own traffic."""
    own = servers.sums[: servers.used[0]].copy()
    _charge_servers(network, ports, servers, links)
    _charge_edges(network, ports, servers, own, links)
    _mark_edges(network, ports.gpus_per_server, stages.masks, links)


@inner_kernel
def _charge_servers(network: Network, ports: Ports, servers: Rows, links: Rows) -> None:
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    for row in range(links.used[0]):
        edge = links.items[row]
        tail, head = network.tail[edge], network.head[edge]
        gpu, leaf = max(tail, head) - network.node_of[0], min(tail, head)
        for port in range(count if gpu >= 0 else 0):
            if ports.leaf[gpu, port] == leaf and ports.gbps[gpu, port] == network.gbps[edge]:
                slot = (tail == leaf) * gpus * (count + 2) + gpu % gpus * count + port
                forwarded = links.sums[row, CERTAIN] + links.sums[row, MEAN]
                servers.sums[row_for(servers, gpu // gpus), slot] += forwarded


@inner_kernel
def _charge_edges(network: Network, ports: Ports, servers: Rows, own: Floats, links: Rows) -> None:
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    for row in range(len(own)):
        for slot in range(gpus * count):
            gpu, port = servers.items[row] * gpus + slot // count, slot % count
            node, leaf = network.node_of[gpu], ports.leaf[gpu, port]
            for way in range(2 if leaf != NONE else 0):
                load = own[row, way * gpus * (count + 2) + slot]
                if load != 0:
                    tail, head = (leaf, node) if way else (node, leaf)
                    edge = edge_between(network, tail, head, ports.gbps[gpu, port])
                    links.sums[row_for(links, edge), CERTAIN] += load / network.links[edge]


@inner_kernel
def _mark_edges(network: Network, gpus_per_server: int, masks: Indices, links: Rows) -> None:
    for row in range(links.used[0]):
        tail, head = network.tail[links.items[row]], network.head[links.items[row]]
        gpu = max(tail, head) - network.node_of[0]
        if gpu >= 0:
            links.stages[row] |= masks[gpu // gpus_per_server, int(head > tail)]
