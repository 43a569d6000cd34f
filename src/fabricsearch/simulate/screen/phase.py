"""How long one pattern takes on one wiring, healthy and with a switch down.

When each flow's max-min weight is its size, the first link to fill is the one with the most load a
Gbps. Its flows are the slowest and keep it full until they end together, so that ratio is the time.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Groups, Indices, distances, group_by
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.access import Access, Demand, Wired, access_loads, busiest_access
from fabricsearch.simulate.screen.collisions import Tally, combined, expected_peak, tally_links
from fabricsearch.simulate.screen.forwarding import Forwarders
from fabricsearch.simulate.screen.keys import Keys, number_keys
from fabricsearch.simulate.screen.links import LinkLoads, no_loads, spread
from fabricsearch.simulate.screen.merging import Merged
from fabricsearch.simulate.screen.outage import Outage, shortest_paths
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.servers import Servers, class_pairs, disturbed_pairs
from fabricsearch.simulate.workload.costs import Floats


class Pace(NamedTuple):
    """A pattern's time, for messages of any size."""

    load: float
    """Messages for each Gbps of the busiest resource."""
    links: int
    """On the longest route."""


class Core:
    """A merged network, with what all patterns need to know of it."""

    def __init__(self, merged: Merged, ports: Ports) -> None:
        self.merged, self.network = merged, merged.network
        self.paths = shortest_paths(self.network, distances(self.network))
        capacity_gbps = self.network.gbps.astype(np.float64) * self.network.links
        leaves = self.network.leaves
        self.leaf_gbps = np.bincount(self.network.head, capacity_gbps, leaves).astype(np.float64)
        self.forwarders = Forwarders(self.network, ports) if ports.forwarding else None


class Offered(NamedTuple):
    """A pattern's loads at the edge of a healthy wiring, which every `Core` of it shares."""

    wired: Wired
    access: Access
    loads: Floats
    """The rows of `access`, for every server in order."""


def offer(pattern: Pattern, ports: Ports, servers: Servers, core: Core) -> Offered:
    """Route a pattern as far as the leaves."""
    distance = core.paths.distance
    wired = Wired(ports, servers, pattern, class_pairs(pattern, servers, distance))
    every_pair = np.arange(len(wired.pairs.signature), dtype=np.int32)
    alike = _alike(every_pair, wired.pairs.signature)
    access = access_loads(wired, alike, distance, distance, False)
    loads = np.zeros((len(servers.class_of), access.loads.shape[1]))
    loads[access.servers] = access.loads
    return Offered(wired, access, loads)


class Phase:
    """The loads of one pattern. Each message is `flows` hashed flows, or sprayed if that is 0."""

    def __init__(self, offered: Offered, core: Core, cluster: Cluster, flows: int) -> None:
        self.offered, self.core, self._cluster, self._flows = offered, core, cluster, flows
        access, network = offered.access, core.network
        links = no_loads(network)
        spread(network, core.merged.sizes, core.paths.distance, access.demand, links)
        edges, moments = _rows(links)
        self._routed: Floats = np.zeros((len(network.head), moments.shape[1]))
        self._routed[edges] = moments
        self.moments: Floats = self._routed
        self.server_loads = offered.loads
        if core.forwarders:
            self.moments, self.server_loads = core.forwarders.joined(self._routed, offered.loads)
        self._tally = combined(self._tallied(_every(self.moments), self.moments, 1.0))
        self._access_load = self._busiest(_every(self.server_loads), self.server_loads)
        self.healthy = Pace(self._peak(self._tally, self._access_load), access.routes.longest)

    def bound(self, growth: float) -> Pace:
        """The most that it can take if loads between switches grow by at most this factor."""
        if self.core.forwarders:
            return self.healthy._replace(load=growth * self.healthy.load)
        floor = max(self._access_load, self._tally.floor * (1.0 if self._flows else growth))
        load = expected_peak(self._tally.sums, floor, growth)
        return self.healthy._replace(load=max(load, self.healthy.load))

    def during(self, outage: Outage) -> Pace:
        """Its pace with a switch down, from what changes. That never counts as a speed-up."""
        wired, core = self.offered.wired, self.core
        alike = _alike(*disturbed_pairs(wired.servers, wired.pairs, outage))
        change = access_loads(wired, alike, outage.before, outage.after, True)
        taken, given = _rerouted(self.offered.access.demand, change.demand, outage)
        links = no_loads(core.network)
        spread(core.network, core.merged.sizes, outage.before, taken, links)
        spread(core.network, core.merged.sizes, outage.after, given, links)
        (edges, moments), servers, loads = _rows(links), change.servers, change.loads
        if core.forwarders:
            moments, loads = core.forwarders.joined(
                _plus(self._routed, edges, moments), _plus(self.offered.loads, servers, loads)
            )
            edges, servers, old = _every(moments), _every(loads), self.moments
        else:
            old = self.moments[edges]
            moments, loads = moments + old, loads + self.server_loads[servers]
        tallies = self._tally, self._tallied(edges, old, -1.0), self._tallied(edges, moments, 1.0)
        load = self._peak(combined(*tallies), max(self._access_load, self._busiest(servers, loads)))
        return Pace(max(load, self.healthy.load), max(change.routes.longest, self.healthy.links))

    def _tallied(self, edges: Indices, moments: Floats, sign: float) -> Tally:
        core = self.core
        return tally_links(core.network, core.leaf_gbps, edges, moments, self._flows, sign)

    def _busiest(self, servers: Indices, loads: Floats) -> float:
        limits_gbps = float(self._cluster.host_gbps), float(self._cluster.scale_up_gbps)
        return max(busiest_access(self.offered.wired.ports, servers, loads, *limits_gbps))

    @staticmethod
    def _peak(tally: Tally, access_load: float) -> float:
        return expected_peak(tally.sums, max(tally.floor, access_load), 1.0)


def _alike(pairs: Indices, keys: Keys) -> Groups:
    number, example = number_keys(keys)
    first, members = group_by(number, len(example))
    return Groups(first, pairs[members])


def _rows(links: LinkLoads) -> tuple[Indices, Floats]:
    return links.edges[: links.used[0]], links.moments[: links.used[0]]


def _every(table: Floats) -> Indices:
    return np.arange(len(table), dtype=np.int32)


def _plus(table: Floats, rows: Indices, changes: Floats) -> Floats:
    table = table.copy()
    table[rows] += changes
    return table


@kernel
def _rerouted(healthy: Demand, change: Demand, outage: Outage) -> tuple[Demand, Demand]:
    """The demand to take off the old paths (negative), and the demand to put on the new ones.

    Healthy demand moves if one of its paths has the failed node. Other paths are as they were.
    """
    before, node = outage.before, outage.node
    room = len(healthy.source) + len(change.source)
    source, target = np.empty(room, np.int32), np.empty(room, np.int32)
    sizes, negated, count = np.empty((room, 2)), np.empty((room, 2)), 0
    for row in range(len(healthy.source)):
        start, end = healthy.source[row], healthy.target[row]
        if before[start, node] + before[end, node] == before[start, end]:
            source[count], target[count] = start, end
            for column in range(2):
                sizes[count, column] = healthy.sizes[row, column]
                negated[count, column] = -healthy.sizes[row, column]
            count += 1
    for row in range(len(change.source)):
        source[count + row], target[count + row] = change.source[row], change.target[row]
        for column in range(2):
            sizes[count + row, column] = change.sizes[row, column]
    total = count + len(change.source)
    taken = Demand(source[:count], target[:count], negated[:count])
    return taken, Demand(source[:total], target[:total], sizes[:total])
