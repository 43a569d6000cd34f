"""The loads that a pattern puts on servers, and the demands that it makes between leaves.

One plan serves all the pairs that have its key. For an outage, a plan is the difference it makes.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inline_kernel, inner_kernel, kernel
from fabricsearch.simulate.routing.network import Groups, Indices, group_by
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.keys import Keys, empty_table, mix, number_keys
from fabricsearch.simulate.screen.outage import Outage
from fabricsearch.simulate.screen.plans import Plans, Wired, make_plan
from fabricsearch.simulate.screen.rows import Rows, no_rows, row_for
from fabricsearch.simulate.screen.stages import Stages
from fabricsearch.simulate.workload.costs import Floats

_PAIR_WORK = 100
_NEGLIGIBLE = 1e-12
"""A change of load below this is rounding error. The largest message has size 1."""


class Demand(NamedTuple):
    """The flows from leaf `source[i]` to leaf `target[i]`."""

    source: Indices
    target: Indices
    stages: Indices
    sizes: Floats
    """Two columns: the sum of the flows' sizes, and of their squares."""


class Access(NamedTuple):
    """Loads, or changes to them. Rows of `servers`, and `needs`, are as in `Plans`."""

    servers: Rows
    demand: Demand
    needs: Indices


@kernel
def access_loads(wired: Wired, plans: Plans, chosen: Indices, keys: Keys, outage: Outage) -> Access:
    """The loads of some pairs, or if a node is down, how they change."""
    servers, pairs, leaves = wired.servers, wired.pairs, len(outage.after)
    room = min(leaves * leaves, len(chosen) * plans.sizes.shape[1])
    table, loads = empty_table(room), no_rows(len(servers.class_of), plans.loads.shape[2])
    demand = room_for_demand(room)
    number, example = number_keys(keys)
    first, members = group_by(number, len(example))
    for index in range(len(members)):
        members[index] = chosen[members[index]]
    needs, count = np.zeros(3, np.int32), 0
    for group in range(len(example)):
        alike = members[first[group] : first[group + 1]]
        slot = keys[example[group]] % len(plans.key)
        if plans.key[slot] != keys[example[group]]:
            plans.key[slot] = keys[example[group]]
            loads.used[1] += make_plan(wired, outage, pairs.example[alike[0]], plans, slot)
        loads.used[1] += len(alike) * (_PAIR_WORK + plans.sizes.shape[1] // 2)
        count = _add_demands(wired, alike, plans.sizes[slot], table, demand, count)
        _add_loads(pairs.proxies, alike, plans.loads[slot], loads)
        for need in range(3):
            needs[need] = max(needs[need], plans.needs[slot, need])
    return Access(loads, first_demands(demand, count), needs)


@inline_kernel
def room_for_demand(rows: int) -> Demand:
    """Rows to be filled in."""
    columns = np.empty((3, rows), np.int32)
    return Demand(columns[0], columns[1], columns[2], np.empty((rows, 2)))


@inline_kernel
def first_demands(demand: Demand, rows: int) -> Demand:
    """The rows that have been filled in."""
    source, target, stages, sizes = demand
    return Demand(source[:rows], target[:rows], stages[:rows], sizes[:rows])


@inner_kernel
def _add_demands(
    wired: Wired,
    alike: Indices,
    sizes: Floats,
    table: Indices,
    demand: Demand,
    count: int,
) -> int:
    """`table` finds the row of two leaves among the first `count`. Returns the new count."""
    servers, pairs, leaves = wired.servers, wired.pairs, len(wired.weight)
    roomy, mask = len(table) >= leaves * leaves, len(table) - 1
    for term in range(len(sizes)):
        size, square = sizes[term, 0], sizes[term, 1]
        if abs(size) < _NEGLIGIBLE and abs(square) < _NEGLIGIBLE * _NEGLIGIBLE:
            continue
        i, j = divmod(term, servers.leaves.shape[1])
        for pair in alike:
            start = servers.leaves[pairs.source[pair], i]
            end = servers.leaves[pairs.target[pair], j]
            if start == end:
                break
            copies = pairs.exchanges[pair] * wired.weight[end]
            if copies == 0:
                continue
            slot = start * leaves + end if roomy else mix(start, end) & mask
            row = table[slot] - 1
            while (
                not roomy and row >= 0 and (demand.source[row], demand.target[row]) != (start, end)
            ):
                slot = (slot + 1) & mask
                row = table[slot] - 1
            if row < 0:
                row, count, table[slot] = count, count + 1, count + 1
                demand.source[row], demand.target[row], demand.stages[row] = start, end, 0
                demand.sizes[row, 0] = demand.sizes[row, 1] = 0.0
            demand.stages[row] |= pairs.stages[pair]
            demand.sizes[row, 0] += copies * size
            demand.sizes[row, 1] += copies * square
    return count


@inner_kernel
def _add_loads(proxies: Groups, alike: Indices, plan: Floats, loads: Rows) -> None:
    for side in range(2):
        for pair in alike:
            index, stop = proxies.first[2 * pair + side], proxies.first[2 * pair + side + 1]
            while index < stop:
                server, start = proxies.members[index], index
                while index < stop and proxies.members[index] == server:
                    index += 1
                sums, added = loads.sums[row_for(loads, server)], plan[side]
                for slot in range(len(added)):
                    sums[slot] += (index - start) * added[slot]


@inner_kernel
def raise_to(peaks: Floats, stages: int, load: float) -> None:
    """Raise the peak of each stage in a mask to at least `load`."""
    for lane in range(len(peaks)):
        if stages >> lane & 1:
            peaks[lane] = max(peaks[lane], load)


@kernel
def add_server_peaks(
    ports: Ports, stages: Stages, loads: Rows, host_gbps: float, scale_up_gbps: float, peaks: Floats
) -> None:
    """Raise each stage's peak to the load a Gbps on its ports, host links and scale-up links.

    Where GPUs forward, any stage may be using a host link.
    """
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    for row in range(loads.used[0]):
        server, sums = loads.items[row], loads.sums[row]
        for way in range(2):
            port = host = scale_up = 0.0
            for gpu in range(gpus):
                total = 0.0
                for i in range(count):
                    load = sums[way * gpus * (count + 2) + gpu * count + i]
                    gbps = ports.gbps[server * gpus + gpu, i]
                    total += load
                    if gbps and load > port * gbps:
                        port = load / gbps
                host, scale_up = max(host, total), max(scale_up, sums[gpus * (count + way) + gpu])
            raise_to(peaks, stages.masks[server, way], max(port, host / host_gbps))
            either_way = stages.masks[server, 0] | stages.masks[server, 1]
            raise_to(peaks, either_way, scale_up / scale_up_gbps)
            if ports.forwarding:
                raise_to(peaks, (1 << len(peaks)) - 1, host / host_gbps)
