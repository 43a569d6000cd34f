"""The loads that a pattern puts on servers, and the demands that it makes between leaves.

Exchanges with the same signature take the same routes between places, so one is routed, as a plan,
and the plan is applied to all. For an outage the plan is the difference that it makes.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Distances, Groups, Indices
from fabricsearch.simulate.routing.ports import Ports, choose_gpus, gpu_distances, pair_ports
from fabricsearch.simulate.screen.keys import Keys, empty_table, mix
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.servers import Pairs, Servers
from fabricsearch.simulate.workload.costs import Floats

NEGLIGIBLE = 1e-12
"""A change of load below this is rounding error. Messages have sizes near 1."""


class Demand(NamedTuple):
    """The flows from leaf `source[i]` to leaf `target[i]`."""

    source: Indices
    target: Indices
    sizes: Floats
    """Two columns: the sum of the flows' sizes, and of their squares."""


class Routes(NamedTuple):
    """Links on the longest route, and whether any takes a scale-up hop or a farther port pair."""

    longest: int
    relayed: bool
    indirect: bool


class Access(NamedTuple):
    """Loads, or changes to them."""

    servers: Indices
    loads: Floats
    """A row for each of `servers`: out of each port, out of each GPU's scale-up link, into each
    scale-up link, and into each port."""
    demand: Demand
    routes: Routes


class Wired(NamedTuple):
    """A pattern on a wiring."""

    ports: Ports
    servers: Servers
    pattern: Pattern
    pairs: Pairs


class _Plan(NamedTuple):
    loads: Floats
    """Two rows as in `Access`: the source's and the target's."""
    sizes: Floats
    """As in `Demand`, indexed by the places of the two leaves."""


class _Sums(NamedTuple):
    """Rows that are numbered when they are first touched. `used` holds how many of each."""

    used: Indices
    row_of_server: Indices
    servers: Indices
    loads: Floats
    table: Indices
    key: Keys
    sizes: Floats


@kernel
def access_loads(
    wired: Wired, alike: Groups, before: Distances, after: Distances, difference: bool
) -> Access:
    """The loads of the pairs in `alike` with distances `after`, less, if asked, those `before`."""
    ports, servers, pattern, pairs = wired
    places, width = servers.leaves.shape[1], 2 * (servers.place.shape[1] + ports.gpus_per_server)
    plan = _Plan(np.zeros((2, width)), np.zeros((places * places, 2)))
    demands = min(len(after) ** 2, len(alike.members) * places * places)
    sums = _new_sums(len(servers.class_of), width, demands)
    routes = Routes(0, False, False)
    for group in range(len(alike.first) - 1):
        members = alike.members[alike.first[group] : alike.first[group + 1]]
        example = pairs.exchanges.members[pairs.exchanges.first[members[0]]]
        plan.loads.fill(0.0)
        plan.sizes.fill(0.0)
        for side in range(1 + difference):
            routes = _route(wired, before if side else after, example, 1.0 - 2 * side, plan, routes)
        _add_demands(servers, pairs, members, plan.sizes, len(after), sums)
        _add_loads(pattern, pairs.exchanges, members, plan.loads, sums)
    touched, demands = sums.used[0], sums.used[1]
    source, target = np.empty(demands, np.int32), np.empty(demands, np.int32)
    for row in range(demands):
        source[row], target[row] = divmod(sums.key[row], len(after))
    demand = Demand(source, target, sums.sizes[:demands])
    return Access(sums.servers[:touched], sums.loads[:touched], demand, routes)


@kernel
def _new_sums(servers: int, width: int, demands: int) -> _Sums:
    return _Sums(
        np.zeros(2, np.int32),
        np.zeros(servers, np.int32),
        np.empty(servers, np.int32),
        np.empty((servers, width)),
        empty_table(demands),
        np.empty(demands, np.int64),
        np.empty((demands, 2)),
    )


@kernel
def _route(
    wired: Wired, distance: Distances, exchange: int, sign: float, plan: _Plan, routes: Routes
) -> Routes:
    """Add `sign` times one exchange to a plan. Returns `routes` with the exchange's."""
    ports, servers, pattern, _ = wired
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    scale_out, scale_in, port_in = gpus * count, gpus * (count + 1), gpus * (count + 2)
    source, target, motif = (
        pattern.source[exchange],
        pattern.target[exchange],
        pattern.motif[exchange],
    )
    pair, shares = gpu_distances(ports, distance, source, target), np.empty((count, count))
    longest, relayed, indirect = routes
    for message in range(pattern.first[motif], pattern.first[motif + 1]):
        sender, receiver = pattern.sender[message], pattern.receiver[message]
        size = pattern.size[message]
        out, into = (
            (receiver, receiver) if source == target else choose_gpus(pair, sender, receiver)
        )
        if out != sender:
            plan.loads[0, scale_out + sender] += sign * size
            plan.loads[0, scale_in + out] += sign * size
        if into != receiver:
            plan.loads[1, scale_out + into] += sign * size
            plan.loads[1, scale_in + receiver] += sign * size
        if source == target:
            continue
        pair_ports(ports, distance, source * gpus + out, target * gpus + into, shares)
        for i in range(count):
            for j in range(count):
                if shares[i, j] > 0:
                    flow = size * shares[i, j]
                    plan.loads[0, out * count + i] += sign * flow
                    plan.loads[1, port_in + into * count + j] += sign * flow
                    start = servers.place[servers.class_of[source], out * count + i]
                    end = servers.place[servers.class_of[target], into * count + j]
                    plan.sizes[start * servers.leaves.shape[1] + end, 0] += sign * flow
                    plan.sizes[start * servers.leaves.shape[1] + end, 1] += sign * flow * flow
                    links = distance[
                        ports.leaf[source * gpus + out, i], ports.leaf[target * gpus + into, j]
                    ]
                    longest = max(longest, links + 2 + (out != sender) + (into != receiver))
                    indirect |= links > pair.length[out, into]
        relayed |= out != sender or into != receiver
    return Routes(longest, relayed, indirect)


@kernel
def _add_demands(
    servers: Servers, pairs: Pairs, members: Indices, sizes: Floats, leaves: int, sums: _Sums
) -> None:
    table, count = sums.table, sums.used[1]
    roomy, mask = len(table) >= leaves * leaves, len(table) - 1
    for term in range(len(sizes)):
        size, square = sizes[term, 0], sizes[term, 1]
        if abs(size) < NEGLIGIBLE and abs(square) < NEGLIGIBLE * NEGLIGIBLE:
            continue
        i, j = divmod(term, servers.leaves.shape[1])
        for pair in members:
            start = servers.leaves[pairs.source[pair], i]
            end = servers.leaves[pairs.target[pair], j]
            if start == end:
                break
            key = start * leaves + end
            slot = key if roomy else mix(0, key) & mask
            while not roomy and table[slot] and sums.key[table[slot] - 1] != key:
                slot = (slot + 1) & mask
            if not table[slot]:
                sums.key[count], sums.sizes[count, 0], sums.sizes[count, 1] = key, 0.0, 0.0
                count += 1
                table[slot] = count
            copies = pairs.exchanges.first[pair + 1] - pairs.exchanges.first[pair]
            sums.sizes[table[slot] - 1, 0] += copies * size
            sums.sizes[table[slot] - 1, 1] += copies * square
    sums.used[1] = count


@kernel
def _add_loads(
    pattern: Pattern, exchanges: Groups, members: Indices, loads: Floats, sums: _Sums
) -> None:
    totals, row_of = sums.loads, sums.row_of_server
    for side in range(2):
        server_of = pattern.target if side else pattern.source
        for pair in members:
            for index in range(exchanges.first[pair], exchanges.first[pair + 1]):
                server = server_of[exchanges.members[index]]
                if not row_of[server]:
                    sums.servers[sums.used[0]] = server
                    for slot in range(loads.shape[1]):
                        totals[sums.used[0], slot] = 0.0
                    sums.used[0] += 1
                    row_of[server] = sums.used[0]
                row = row_of[server] - 1
                for slot in range(loads.shape[1]):
                    totals[row, slot] += loads[side, slot]


@kernel
def busiest_access(
    ports: Ports, servers: Indices, loads: Floats, host_gbps: float, scale_up_gbps: float
) -> tuple[float, float, float]:
    """The highest load a Gbps on any port, host link and scale-up link of some servers."""
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    port = host = scale_up = 0.0
    for row in range(len(servers)):
        for gpu in range(gpus):
            for way in range(2):
                total = 0.0
                for i in range(count):
                    load = loads[row, way * gpus * (count + 2) + gpu * count + i]
                    gbps = ports.gbps[servers[row] * gpus + gpu, i]
                    total += load
                    if gbps and load > port * gbps:
                        port = load / gbps
                host = max(host, total)
                scale_up = max(scale_up, loads[row, gpus * (count + way) + gpu])
    return port, host / host_gbps, scale_up / scale_up_gbps
