"""How long one pattern takes on one wiring, healthy and with a switch down.

When each flow's max-min weight is its size, the first link to fill is the one with the most load a
Gbps. Its flows are the slowest and keep it full until they end together, so that ratio is the time.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inline_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Distances, Indices, Network
from fabricsearch.simulate.screen.access import Demand, access_loads, busiest_access
from fabricsearch.simulate.screen.collisions import Tally, expected_peak, no_tally, retallied
from fabricsearch.simulate.screen.forwarding import join_forwarded
from fabricsearch.simulate.screen.links import MOMENTS, spread
from fabricsearch.simulate.screen.outage import Detours, Outage, set_outage
from fabricsearch.simulate.screen.plans import LONGEST, Plans, Wired, no_plans
from fabricsearch.simulate.screen.rows import Rows, add_table, no_rows
from fabricsearch.simulate.screen.servers import disturbed_pairs
from fabricsearch.simulate.workload.costs import Floats


class Pace(NamedTuple):
    """A pattern's time, for messages of any size."""

    load: float
    """Messages for each Gbps of the busiest resource."""
    links: int
    """On the longest route."""


class Core(NamedTuple):
    """A merged network, and the capacities that it does not hold."""

    network: Network
    merged: Indices
    """The switches that each node stands for."""
    leaf_gbps: Floats
    """Of all the links into each leaf from the network."""
    host_gbps: float
    scale_up_gbps: float


class Loaded(NamedTuple):
    """A pattern's loads with every switch up."""

    servers: Floats
    """Rows as in `Plans`, filled in for the proxies."""
    links: Floats
    """A row for each edge, as in `spread`."""
    demand: Demand
    tally: Tally
    access_load: float
    """The highest load a Gbps in any server."""


class Phase:
    """The loads of one pattern. Each message is `flows` hashed flows, or sprayed if that is 0."""

    def __init__(self, wired: Wired, core: Core, distance: Distances, flows: int) -> None:
        self.wired, self._core, self._flows = wired, core, flows
        self._plans = no_plans(wired.ports, wired.servers)
        keys, whole = wired.pairs.signature, Outage(NONE, distance, distance, wired.pairs.proxy)
        every_pair = np.arange(len(keys), dtype=np.int32)
        servers, demand, self.needs = access_loads(wired, self._plans, every_pair, keys, whole)
        links = no_rows(len(core.network.head), MOMENTS)
        spread(core.network, core.merged, distance, demand, links)
        if wired.ports.forwarding:
            join_forwarded(core.network, wired.ports, servers, links)
        unloaded = np.zeros(links.sums.shape)
        tally = retallied(no_tally(), core.network, core.leaf_gbps, unloaded, links, flows)
        access_load = busiest_access(wired.ports, servers, core.host_gbps, core.scale_up_gbps)
        self.loaded = Loaded(servers.dense(), links.dense(), demand, tally, access_load)
        load = expected_peak(tally.sums, max(tally.floor, access_load), 1.0)
        self.healthy = Pace(load, int(self.needs[LONGEST]))

    def bound(self, growth: float) -> Pace:
        """The most that it can take if loads between switches grow by at most this factor."""
        if self.wired.ports.forwarding:
            return self.healthy._replace(load=growth * self.healthy.load)
        tally = self.loaded.tally
        floor = max(self.loaded.access_load, tally.floor * (1.0 if self._flows else growth))
        load = expected_peak(tally.sums, floor, growth)
        return self.healthy._replace(load=max(load, self.healthy.load))

    def during(self, failures: Detours, chosen: Indices, spare: Outage) -> Floats:
        """A row for each of the `chosen` failures: its pace, which is never better than healthy."""
        state = self.wired, self._core, self.loaded, self._plans, self._flows
        paces: Floats = np.maximum(_failed_paces(*state, failures, chosen, spare), self.healthy)
        return paces


@kernel
def _failed_paces(
    wired: Wired,
    core: Core,
    healthy: Loaded,
    plans: Plans,
    flows: int,
    failures: Detours,
    chosen: Indices,
    spare: Outage,
) -> Floats:
    paces = np.empty((len(chosen), 2))
    for row, index in enumerate(chosen):
        outage = Outage(failures.nodes[index] + 0, spare.before, spare.after, spare.stretched)
        changes = failures.changes[failures.first[index] : failures.first[index + 1]]
        set_outage(outage, changes, True)
        paces[row, 0], paces[row, 1] = _failed_pace(wired, core, healthy, plans, outage, flows)
        set_outage(outage, changes, False)
    return paces


@inline_kernel
def _failed_pace(
    wired: Wired, core: Core, healthy: Loaded, plans: Plans, outage: Outage, flows: int
) -> tuple[float, int]:
    chosen, keys = disturbed_pairs(wired.servers, wired.pairs, outage)
    servers, change, needs = access_loads(wired, plans, chosen, keys, outage)
    links = _link_changes(core, healthy.demand, change, outage)
    if wired.ports.forwarding:
        join_forwarded(core.network, wired.ports, servers, links)
    add_table(servers, healthy.servers)
    add_table(links, healthy.links)
    tally = retallied(healthy.tally, core.network, core.leaf_gbps, healthy.links, links, flows)
    access_load = busiest_access(wired.ports, servers, core.host_gbps, core.scale_up_gbps)
    floor = max(tally.floor, access_load, healthy.access_load)
    return expected_peak(tally.sums, floor, 1.0), needs[LONGEST]


@inline_kernel
def _link_changes(core: Core, healthy: Demand, change: Demand, outage: Outage) -> Rows:
    """Move the demand that has the failed node on a path. Other paths are as they were."""
    before, node = outage.before, outage.node
    room = len(healthy.source) + len(change.source)
    source, target = np.empty(room, np.int32), np.empty(room, np.int32)
    sizes, count = np.empty((room, 2)), 0
    for row in range(len(healthy.source)):
        start, end = healthy.source[row], healthy.target[row]
        if before[start, node] + before[end, node] == before[start, end]:
            source[count], target[count] = start, end
            sizes[count, 0], sizes[count, 1] = -healthy.sizes[row, 0], -healthy.sizes[row, 1]
            count += 1
    links = no_rows(len(core.network.head), MOMENTS)
    spread(core.network, core.merged, before, Demand(source[:count], target[:count], sizes), links)
    for row in range(count):
        sizes[row, 0], sizes[row, 1] = -sizes[row, 0], -sizes[row, 1]
    for row in range(len(change.source)):
        source[count], target[count] = change.source[row], change.target[row]
        sizes[count, 0], sizes[count, 1] = change.sizes[row, 0], change.sizes[row, 1]
        count += 1
    moved = Demand(source[:count], target[:count], sizes)
    spread(core.network, core.merged, outage.after, moved, links)
    return links
