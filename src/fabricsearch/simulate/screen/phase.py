"""How long one pattern takes on one wiring, healthy and with a switch down.

When each flow's max-min weight is its size, the first link to fill is the one with the most load a
Gbps. Its flows are the slowest and keep it full until they end together, so that ratio is the time.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inline_kernel, inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Distances, Indices, Network
from fabricsearch.simulate.screen.access import (
    Access,
    Demand,
    access_loads,
    add_server_peaks,
    first_demands,
    room_for_demand,
)
from fabricsearch.simulate.screen.collisions import (
    Links,
    Tally,
    expected_peaks,
    no_tally,
    retallied,
)
from fabricsearch.simulate.screen.folding import Folding, unfolded
from fabricsearch.simulate.screen.forwarding import join_forwarded
from fabricsearch.simulate.screen.links import MOMENTS, spread
from fabricsearch.simulate.screen.outage import Detours, Outage, set_outage
from fabricsearch.simulate.screen.plans import LONGEST, Plans, Wired, no_plans
from fabricsearch.simulate.screen.rows import Rows, add_table, no_rows
from fabricsearch.simulate.screen.servers import disturbed_pairs
from fabricsearch.simulate.workload.costs import Floats

_SCAN_WORK, _FAILURE_WORK, _EDGE_WORK, _KIND_WORK = 5_000, 20_000, 50, 100

Pace = Floats
"""For each stage's lane, the messages for each Gbps of its busiest resource; then the links on the
longest route. It gives a pattern's time for messages of any size."""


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
    links: Links
    demand: Demand
    tally: Tally


class Phase:
    """The loads of one pattern. Each message is `flows` hashed flows, or sprayed if that is 0.

    No switch can be failed under a phase that has a `folding`.
    """

    def __init__(
        self, wired: Wired, core: Core, distance: Distances, flows: int, folding: Folding | None
    ) -> None:
        self.wired, self._core, self._flows = wired, core, flows
        self._plans = no_plans(wired.ports, wired.servers)
        keys, whole = wired.pairs.signature, Outage(NONE, distance, distance, wired.pairs.proxy)
        every_pair = np.arange(len(keys), dtype=np.int32)
        servers, demand, self.needs = access_loads(wired, self._plans, every_pair, keys, whole)
        links = no_rows(len(core.network.head), MOMENTS)
        spread(core.network, core.merged, distance, demand, links)
        if folding:
            links = unfolded(folding, links)
        if wired.ports.forwarding:
            join_forwarded(core.network, wired.ports, wired.stages, servers, links)
        loaded = Links(np.zeros(links.sums.shape), np.zeros(len(links.sums), np.int32))
        tally, stages = retallied(
            no_tally(wired.stages.lanes), core.network, core.leaf_gbps, loaded, links, flows
        )
        self._link_floor = tally.floor.copy()
        add_server_peaks(
            wired.ports, wired.stages, servers, core.host_gbps, core.scale_up_gbps, tally.floor
        )
        self.healthy: Pace = np.append(expected_peaks(tally, stages, 1.0), self.needs[LONGEST])
        self._parts = servers, links, demand, tally

    @cached_property
    def loaded(self) -> Loaded:
        """Its loads, in tables that failures can look up."""
        servers, links, demand, tally = self._parts
        stages = np.append(np.int32(0), links.stages)[links.row_of]
        return Loaded(servers.dense(), Links(links.dense(), stages), demand, tally)

    def bound(self, growth: float) -> Pace:
        """The most that it can take if loads between switches grow by at most this factor."""
        tally, pace = self.loaded.tally, self.healthy.copy()
        if self.wired.ports.forwarding:
            pace[:-1] *= growth
            return pace
        if not self._flows:
            tally = tally._replace(floor=np.maximum(tally.floor, growth * self._link_floor))
        pace[:-1] = np.maximum(pace[:-1], expected_peaks(tally, -1, growth))
        return pace

    def during(self, failures: Detours, chosen: Indices, spare: Outage) -> tuple[Floats, int]:
        """The pace under each `chosen` failure, never better than healthy; and the work done."""
        state = self.wired, self._core, self.loaded, self._plans, self._flows
        paces, work = _failed_paces(*state, failures, chosen, spare)
        return np.maximum(paces, self.healthy), work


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
) -> tuple[Floats, int]:
    paces = np.zeros((len(chosen), wired.stages.lanes + 1))
    work = len(chosen) * (_SCAN_WORK + 2 * (len(wired.pairs.source) + len(healthy.demand.source)))
    for row, index in enumerate(chosen):
        outage = Outage(failures.nodes[index] + 0, spare.before, spare.after, spare.stretched)
        changes = failures.changes[failures.first[index] : failures.first[index + 1]]
        set_outage(outage, changes, True)
        pairs, keys = disturbed_pairs(wired.servers, wired.pairs, outage)
        if len(pairs) or _any_crosses(healthy.demand, outage):
            access = access_loads(wired, plans, pairs, keys, outage)
            peaks, more = _failed_peaks(wired, core, healthy, access, outage, flows)
            work, paces[row, -1] = work + more, access.needs[LONGEST]
            for lane, peak in enumerate(peaks):
                paces[row, lane] = peak
        set_outage(outage, changes, False)
    return paces, work


@inline_kernel
def _failed_peaks(
    wired: Wired, core: Core, healthy: Loaded, access: Access, outage: Outage, flows: int
) -> tuple[Floats, int]:
    servers, change, _ = access
    links = _link_changes(core, healthy.demand, change, outage)
    if wired.ports.forwarding:
        join_forwarded(core.network, wired.ports, wired.stages, servers, links)
    tally, stages = retallied(
        healthy.tally, core.network, core.leaf_gbps, healthy.links, links, flows
    )
    add_table(servers, healthy.servers)
    add_server_peaks(
        wired.ports, wired.stages, servers, core.host_gbps, core.scale_up_gbps, tally.floor
    )
    for lane, floor in enumerate(tally.floor):
        stages |= (floor > healthy.tally.floor[lane]) << lane
    work = (
        servers.used[1] + links.used[1] + _EDGE_WORK * links.used[0] + _KIND_WORK * len(tally.keys)
    )
    return expected_peaks(tally, stages, 1.0), _FAILURE_WORK + work


@inline_kernel
def _link_changes(core: Core, healthy: Demand, change: Demand, outage: Outage) -> Rows:
    """Move the demand that has the failed node on a path. Other paths are as they were."""
    moved, count = room_for_demand(len(healthy.source) + len(change.source)), 0
    for row in range(len(healthy.source)):
        if _crosses(healthy, row, outage):
            _copy_demand(healthy, row, -1.0, moved, count)
            count += 1
    links = no_rows(len(core.network.head), MOMENTS)
    spread(core.network, core.merged, outage.before, first_demands(moved, count), links)
    for row in range(count):
        _copy_demand(moved, row, -1.0, moved, row)
    for row in range(len(change.source)):
        _copy_demand(change, row, 1.0, moved, count + row)
    moved = first_demands(moved, count + len(change.source))
    spread(core.network, core.merged, outage.after, moved, links)
    return links


@inner_kernel
def _crosses(demand: Demand, row: int, outage: Outage) -> bool:
    start, end, before = demand.source[row], demand.target[row], outage.before
    return bool(before[start, outage.node] + before[end, outage.node] == before[start, end])


@inner_kernel
def _any_crosses(demand: Demand, outage: Outage) -> bool:
    row = 0
    while row < len(demand.source) and not _crosses(demand, row, outage):
        row += 1
    return row < len(demand.source)


@inner_kernel
def _copy_demand(old: Demand, row: int, sign: float, new: Demand, to: int) -> None:
    new.source[to], new.target[to], new.stages[to] = (
        old.source[row],
        old.target[row],
        old.stages[row],
    )
    new.sizes[to, 0], new.sizes[to, 1] = sign * old.sizes[row, 0], sign * old.sizes[row, 1]
