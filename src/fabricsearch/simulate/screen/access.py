"""The loads that a pattern puts on servers, and the demands that it makes between leaves.

One plan serves all the pairs that have its key. For an outage, a plan is the difference it makes.
"""

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import Groups, Indices, group_by
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.demand import Demand
from fabricsearch.simulate.screen.held import uncounted
from fabricsearch.simulate.screen.keys import Keys, number_keys
from fabricsearch.simulate.screen.ledger import (
    Ledger,
    add_flows,
    demand_of,
    empty_ledger,
    has_room,
    with_room,
)
from fabricsearch.simulate.screen.outage import Outage
from fabricsearch.simulate.screen.plans import TERMS, Plans, Wired, make_plan, slot_of
from fabricsearch.simulate.screen.rows import Rows, at, row_for
from fabricsearch.simulate.screen.stages import Stages
from fabricsearch.simulate.workload.costs import Floats

_PAIR_WORK, _ENTRY_WORK = 30, 5
_LEAST_ROOM, _MOST_FORESEEN = 64, 1 << 16


@kernel
def access_loads(
    wired: Wired,
    plans: Plans,
    chosen: Indices,
    keys: Keys,
    outage: Outage,
    loads: Rows,
    many_kinds: int,
) -> tuple[Demand, Indices]:
    """The demand and needs of some pairs, or if a node is down, how they change.

    Likewise for the servers, whose `loads` it adds to. These and the needs are as in `Plans`.
    """
    wired, plans, outage, loads = uncounted((wired, plans, outage, loads))
    ledger = empty_ledger(len(outage.distance))
    number, example = number_keys(keys)
    first, members = group_by(number, len(example))
    for index in range(len(members)):
        members[index] = chosen[members[index]]
    needs = np.zeros(3, np.int32)
    for group in range(len(example)):
        alike, key = members[first[group] : first[group + 1]], keys[example[group]]
        if not plans.key[slot_of(plans, key)]:
            loads.used[1] += make_plan(wired, outage, alike[0], key, plans)
        slot = slot_of(plans, key)
        terms = plans.first[slot, TERMS + 1] - plans.first[slot, TERMS]
        added = _add_demands(wired, alike, plans, slot, ledger)
        while added < len(alike):
            more = terms + min(terms * (len(alike) - added) + _LEAST_ROOM, _MOST_FORESEEN)
            done = (first[group] + added + 1) / len(members)
            ledger = with_room(ledger, more, done, outage.distance, many_kinds)
            added += _add_demands(wired, alike[added:], plans, slot, ledger)
        _add_loads(wired.pairs.proxies, alike, plans, slot, loads)
        loads.used[1] += len(alike) * (_PAIR_WORK + _ENTRY_WORK * terms)
        for need in range(3):
            needs[need] = max(needs[need], plans.needs[slot, need])
    return demand_of(ledger), needs


@inner_kernel
def _add_demands(wired: Wired, alike: Indices, plans: Plans, slot: int, ledger: Ledger) -> int:
    """Add those of as many pairs as there is room for, and count those pairs."""
    servers, pairs = wired.servers, wired.pairs
    first, stop = at(plans.first[slot, TERMS]), at(plans.first[slot, TERMS + 1])
    for index in range(len(alike) * (first < stop)):
        if not has_room(ledger, int(np.int64(stop) - np.int64(first))):
            return index
        pair = at(alike[index])
        starts, ends = (
            servers.leaves[at(pairs.source[pair])],
            servers.leaves[at(pairs.target[pair])],
        )
        exchanges, stages = pairs.exchanges[pair], pairs.stages[pair]
        for entry in range(first, stop):
            term = plans.item[entry] - 2 * plans.width
            start, end = starts[at(term >> plans.bits)], ends[at(term & (1 << plans.bits) - 1)]
            copies = exchanges * wired.weight[at(end)]
            if copies and start != end:
                size, square = copies * plans.sizes[entry, 0], copies * plans.sizes[entry, 1]
                add_flows(ledger, start, end, stages, size, square)
    return len(alike)


@inner_kernel
def _add_loads(proxies: Groups, alike: Indices, plans: Plans, slot: int, loads: Rows) -> None:
    for side in range(2):
        first, end, shift = plans.first[slot, side], plans.first[slot, side + 1], plans.width
        for pair in alike[: len(alike) * (first < end)]:
            index, stop = proxies.first[2 * pair + side], proxies.first[2 * pair + side + 1]
            while index < stop:
                server, start = proxies.members[index], index
                while index < stop and proxies.members[index] == server:
                    index += 1
                sums = loads.sums[row_for(loads, server)]
                for entry in range(at(first), at(end)):
                    sums[at(plans.item[entry] - side * shift)] += (index - start) * plans.sizes[
                        entry, 0
                    ]


@inner_kernel
def raise_to(peaks: Floats, stages: int, load: float) -> None:
    """Raise the peak of each stage in a mask to at least `load`."""
    while stages:
        lane = at(trailing_zeros(stages))
        peaks[lane], stages = max(peaks[lane], load), stages & stages - 1


@inner_kernel
def _busiest_port(loads: Floats, speeds: Indices) -> float:
    """The load a Gbps. Looking for the next busier port in a loop of its own saves divisions."""
    most, port = 0.0, 0
    while True:
        while port < len(speeds) and not (
            loads[at(port)] > most * speeds[at(port)] and speeds[at(port)]
        ):
            port += 1
        if port == len(speeds):
            return most
        most, port = loads[at(port)] / speeds[at(port)], port + 1


@inner_kernel
def _greatest(loads: Floats) -> float:
    """Or 0. Positive numbers are in the order of their bits, and those can be compared in bulk."""
    most = 0
    for index in range(len(loads)):
        most = max(most, int(np.float64(loads[index]).view(np.int64)))
    return float(np.int64(most).view(np.float64))


@kernel
def add_server_peaks(
    ports: Ports, stages: Stages, loads: Rows, host_gbps: float, scale_up_gbps: float, peaks: Floats
) -> None:
    """Raise each stage's peak to the load a Gbps on its ports, host links and scale-up links.

    Where GPUs forward, any stage may be using a host link.
    """
    ports, stages, loads, peaks = uncounted((ports, stages, loads, peaks))
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    speeds = ports.gbps.reshape(-1, gpus * count)
    for row in range(loads.used[0]):
        server, sums = at(loads.items[row]), loads.sums[row]
        for way in range(2):
            own = sums[way * gpus * (count + 2) :]
            port, host = _busiest_port(own, speeds[server]), 0.0
            for gpu in range(gpus if host_gbps < np.inf else 0):
                total = 0.0
                for i in range(count):
                    total += own[at(gpu * count + i)]
                host = total if total > host else host
            scale_up = _greatest(sums[gpus * (count + way) : gpus * (count + way + 1)])
            raise_to(peaks, stages.masks[server, way], max(port, host / host_gbps))
            either_way = stages.masks[server, 0] | stages.masks[server, 1]
            raise_to(peaks, either_way, scale_up / scale_up_gbps)
            if ports.forwarding:
                raise_to(peaks, (1 << len(peaks)) - 1, host / host_gbps)
