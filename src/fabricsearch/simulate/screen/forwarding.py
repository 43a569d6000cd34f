"""When GPUs forward, a port carries its GPU's own traffic and that of others."""

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Indices, Network
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.links import CERTAIN, MEAN, edge_between
from fabricsearch.simulate.screen.rows import Rows, at, row_for
from fabricsearch.simulate.screen.stages import Stages
from fabricsearch.simulate.workload.costs import Floats


@kernel
def join_forwarded(
    network: Network, opposite: Indices, ports: Ports, stages: Stages, servers: Rows, links: Rows
) -> None:
    """Add to servers what their GPUs forward, and to GPUs' edges their own traffic.

    `opposite` is as in `Front`.
    """
    own = servers.sums[: servers.used[0]].copy()
    _charge_servers(network, ports, servers, links)
    _charge_edges(network, opposite, ports, servers, own, links)
    _mark_edges(network, ports.gpus_per_server, stages.masks, links)


@inner_kernel
def _charge_servers(network: Network, ports: Ports, servers: Rows, links: Rows) -> None:
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    for row in range(links.used[0]):
        edge = at(links.items[row])
        tail, head = network.tail[edge], network.head[edge]
        gpu, leaf = max(tail, head) - network.node_of[0], min(tail, head)
        for port in range(count if gpu >= 0 else 0):
            if (
                ports.leaf[at(gpu), port] == leaf
                and ports.gbps[at(gpu), port] == network.gbps[edge]
            ):
                server = at(at(gpu) // at(gpus))
                slot = (tail == leaf) * gpus * (count + 2) + (gpu - server * gpus) * count + port
                forwarded = links.sums[row, CERTAIN] + links.sums[row, MEAN]
                servers.sums[row_for(servers, server), at(slot)] += forwarded


@inner_kernel
def _charge_edges(
    network: Network, opposite: Indices, ports: Ports, servers: Rows, own: Floats, links: Rows
) -> None:
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    for row in range(len(own)):
        for place in range(gpus):
            gpu = at(servers.items[row] * gpus + place)
            for port in range(count):
                slot, leaf = place * count + port, ports.leaf[gpu, port]
                out, into = own[row, at(slot)], own[row, at(gpus * (count + 2) + slot)]
                if leaf != NONE and (out != 0 or into != 0):
                    edge = edge_between(network, network.node_of[gpu], leaf, ports.gbps[gpu, port])
                    parallel = network.links[at(edge)]
                    if out != 0:
                        links.sums[row_for(links, edge), CERTAIN] += out / parallel
                    if into != 0:
                        links.sums[row_for(links, opposite[at(edge)]), CERTAIN] += into / parallel


@inner_kernel
def _mark_edges(network: Network, gpus_per_server: int, masks: Indices, links: Rows) -> None:
    for row in range(links.used[0]):
        tail, head = network.tail[at(links.items[row])], network.head[at(links.items[row])]
        gpu = max(tail, head) - network.node_of[0]
        if gpu >= 0:
            links.stages[row] |= masks[at(gpu) // at(gpus_per_server), int(head > tail)]
