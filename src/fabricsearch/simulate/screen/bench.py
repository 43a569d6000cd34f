"""What all the phases of one wiring share."""

from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Distances, Indices, Network
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.held import Held, hold
from fabricsearch.simulate.screen.links import MOMENTS, Front, empty_front
from fabricsearch.simulate.screen.merging import Merged
from fabricsearch.simulate.screen.outage import Outage, no_outage
from fabricsearch.simulate.screen.plans import Plans, no_plans
from fabricsearch.simulate.screen.rows import Rows, Table, blank_table, no_rows
from fabricsearch.simulate.screen.servers import Servers
from fabricsearch.simulate.workload.costs import Floats

_MANY_KINDS = 1 << 17
_MANY_DISTANCES = 1 << 24


class Core(NamedTuple):
    """A merged network, its servers, and the capacities that they do not hold."""

    network: Network
    merged: Indices
    """The switches that each node stands for."""
    ports: Ports
    servers: Servers
    leaf_gbps: Floats
    """Of all the links into each leaf from the network."""
    host_gbps: float
    scale_up_gbps: float


class Scratch(NamedTuple):
    """What phases work in. Whoever uses rows clears them first."""

    plans: Plans
    front: Front
    servers: Rows
    links: Rows
    orbit_links: Rows
    no_links: Table
    no_outage: Outage
    many_kinds: int
    """As in `with_room`."""
    cramped: bool
    """If so, equal rows of loads are kept once."""


Bench = tuple[Core, Scratch]


def is_cramped(network: Network) -> bool:
    """Whether its distances take so much room that it is worth some time to save more."""
    return network.leaves * (len(network.first) - 1) > _MANY_DISTANCES


def bench_of(
    merged: Merged, distance: Distances, ports: Ports, servers: Servers, cluster: Cluster
) -> Held[Bench]:
    """It works in `distance`, which is as it was after each use."""
    network, edges = merged.network, len(merged.network.head)
    capacity_gbps = network.gbps.astype(np.float64) * network.links
    leaf_gbps = np.bincount(network.head, capacity_gbps, network.leaves).astype(np.float64)
    can_bind = cluster.host_gbps < np.max(sum(ports.gbps.T))
    server_gbps = float(cluster.host_gbps if can_bind else np.inf), float(cluster.scale_up_gbps)
    plans = no_plans(ports, servers)
    scratch = Scratch(
        plans=plans,
        front=empty_front(network),
        servers=no_rows(len(servers.class_of), plans.width),
        links=no_rows(edges, MOMENTS),
        orbit_links=no_rows(edges, MOMENTS),
        no_links=blank_table(edges, MOMENTS),
        no_outage=no_outage(distance),
        many_kinds=_MANY_KINDS,
        cramped=is_cramped(network),
    )
    return _held(Core(network, merged.sizes, ports, servers, leaf_gbps, *server_gbps), scratch)


@kernel
def _held(core: Core, scratch: Scratch) -> Held[Bench]:
    return hold((core, scratch))
