"""A fabric's resources: the links between switches, one that is idle, and then each GPU's own."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.propagation import NO_DETOURS, Detours
from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.routes.blocks import Parties
from fabricsearch.simulate.fine.routes.messages import Batch
from fabricsearch.simulate.fine.routes.paths import Links, shortest_paths
from fabricsearch.simulate.fine.routes.server_pairs import Kinds, servers_of
from fabricsearch.simulate.routing.keys import numbered, row_keys, spelled_out
from fabricsearch.simulate.routing.network import NONE, Indices, Network
from fabricsearch.simulate.routing.ports import Ports, host_gbps
from fabricsearch.simulate.workload.costs import BYTES_PER_S_PER_GBPS

SCALE_UP_OUT, SCALE_UP_IN, HOST_OUT, HOST_IN, PORT_OUT, PORT_IN = range(6)
"""A GPU's own. Port p has PORT_OUT + 2 p and PORT_IN + 2 p."""
MESSAGE = 720720 << 16
"""Their loads are counted in so many parts of a message, so that equal sums are equal exactly."""
Counts = NDArray[np.uint64]


class RoutedFabric:
    """A fabric with its paths, healthy or with one node down."""

    def __init__(
        self,
        network: Network,
        ports: Ports,
        cluster: Cluster,
        hashed: bool,
        failed: int = NONE,
        detours: Detours = NO_DETOURS,
    ) -> None:
        self.hashed, self.failed, self.detours = hashed, failed, detours
        self.paths = shortest_paths(network, failed, weighs=not hashed)
        self.servers = servers_of(ports, self.paths.distance, self.paths.twins.row, hashed)
        self.hop_latency_s = cluster.hop_latency_us / 1e6
        links = self.paths.links
        self.first_own = len(links.head) + 1
        own_gbps = np.empty((len(ports.gbps), PORT_OUT + 2 * ports.gbps.shape[1]))
        own_gbps[:, :HOST_OUT] = cluster.scale_up_gbps
        own_gbps[:, HOST_OUT:PORT_OUT] = host_gbps(ports, cluster)
        own_gbps[:, PORT_OUT::2] = own_gbps[:, PORT_IN::2] = ports.gbps * cluster.link_efficiency
        self.bytes_per_s = (
            np.concatenate([links.gbps * cluster.link_efficiency, [1], own_gbps.ravel()])
            * BYTES_PER_S_PER_GBPS
        )
        self.resource_of_link = _resource_of_link(links, ports, own_gbps.shape[1])
        """One row, or two if GPUs forward: such a GPU's link is its port and its host link."""


def _resource_of_link(links: Links, ports: Ports, own_resources: int) -> Indices:
    count = len(links.head)
    resource = np.full((1 + ports.forwarding, count), count, np.int32)
    resource[0] = np.arange(count)
    if ports.forwarding:
        gpu, port = np.nonzero(ports.leaf != NONE)
        own, inward = count + 1 + gpu * own_resources, np.argsort(links.head, kind="stable")
        resource[:, count - len(gpu) :] = own + PORT_OUT + 2 * port, own + HOST_OUT
        resource[:, inward[count - len(gpu) :]] = own + PORT_IN + 2 * port, own + HOST_IN
    return resource


class OnServers(NamedTuple):
    """Entry i says that a transfer puts loads[row[i]] on the own resources of a server's GPUs."""

    transfer: Indices
    """Its number in the job."""
    server: Indices
    row: Indices
    loads: Counts


def loads_on_servers(
    batch: Batch, kinds: Kinds, parties: Parties | None, ports: Ports
) -> OnServers:
    """With no `parties`, each run is a block."""
    loads, runs = _loads_of_kinds(kinds, ports), batch.runs
    row = np.stack([2 * kinds.of_block, 2 * kinds.of_block + 1])
    transfer, server = runs.transfer + np.int32(batch.transfers.start), runs.server
    if parties:
        of_kinds, loads = loads, np.zeros((len(parties.rank), loads.shape[1]), np.uint64)
        partners = parties.partners.ravel().astype(np.uint64)
        add_rows(loads, parties.of_block.ravel(), of_kinds, row.ravel(), partners)
        row, server = parties.of_run[None], server[:1]
    number, example = numbered(row_keys(loads))
    return OnServers(
        np.tile(transfer, len(row)), server.ravel(), number[row.ravel()], loads[example]
    )


def _loads_of_kinds(kinds: Kinds, ports: Ports) -> Counts:
    """Row 2 k is a block of kind k's on its sending server, and the next on its receiving one."""
    routes, size, width = kinds.routes, ports.gpus_per_server, ports.leaf.shape[1]
    each, kind = PORT_OUT + 2 * width, spelled_out(np.diff(routes.first_message))[0]
    loads = np.zeros(2 * kinds.server.shape[1] * size * each, np.uint64)
    of_leg = kind.repeat(np.diff(routes.first_leg))
    parts = np.rint(routes.share * MESSAGE).astype(np.uint64)
    hops = (routes.sender, routes.out), (routes.into, routes.receiver)
    for side, ports_used in enumerate((routes.port_out, routes.port_in)):
        (start, end), row = hops[side], (2 * kind.astype(np.intp) + side) * size
        hop = (start != end) * np.uint64(MESSAGE)
        np.add.at(loads, (row + start) * each + SCALE_UP_OUT, hop)
        np.add.at(loads, (row + end) * each + SCALE_UP_IN, hop)
        gpu, port = np.divmod(ports_used, width)
        own = ((2 * of_leg.astype(np.intp) + side) * size + gpu) * each + side
        np.add.at(loads, own + HOST_OUT, parts)
        np.add.at(loads, own + PORT_OUT + 2 * port, parts)
    return loads.reshape(-1, size * each)


@kernel
def add_rows(out: Counts, into: Indices, table: Counts, row: Indices, times: Counts) -> None:
    """out[into[i]] += times[i] x table[row[i]]."""
    for entry in range(len(row)):
        total, added, factor = (
            out[np.uint32(into[entry])],
            table[np.uint32(row[entry])],
            times[entry],
        )
        for column in range(len(total)):
            total[column] += factor * added[column]
