"""How a pattern's loads change with one switch down. Only what meets the switch is routed again."""

import numpy as np

from fabricsearch.fabric.jit import inline_kernel, inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Distances, Indices
from fabricsearch.simulate.screen.access import access_loads, add_server_peaks
from fabricsearch.simulate.screen.bench import Bench, Core, Scratch
from fabricsearch.simulate.screen.collisions import expected_peaks, retallied
from fabricsearch.simulate.screen.demand import (
    Demand,
    Words,
    copy_kind,
    ends_of,
    room_for_demand,
    unpacked,
    with_rows,
)
from fabricsearch.simulate.screen.forwarding import join_forwarded
from fabricsearch.simulate.screen.held import Held, lent
from fabricsearch.simulate.screen.links import spread
from fabricsearch.simulate.screen.loading import Flags, Loaded, Sent
from fabricsearch.simulate.screen.outage import Detours, Outage, end_outage, outage_of, tell
from fabricsearch.simulate.screen.pairs import disturbed_pairs
from fabricsearch.simulate.screen.plans import LONGEST, Wired
from fabricsearch.simulate.screen.rows import add_table, clear
from fabricsearch.simulate.workload.costs import Floats

_SKIP_WORK, _FAILURE_WORK, _EDGE_WORK, _KIND_WORK = 100, 6_000, 20, 100

UNKNOWN = 1e30
"""Stands for a pace that has not been worked out. No true one is more."""


@kernel
def failed_paces(
    bench: Held[Bench],
    sent: Held[Sent],
    loaded: Held[Loaded],
    healthy: Floats,
    failures: Detours,
    chosen: Indices,
    put_off: bool,
) -> tuple[Floats, int]:
    """As `Phase.during`."""
    (core, scratch), (pattern, stages, flows), loads = lent(bench), lent(sent), lent(loaded)
    pairs, weight, demand, _, _ = loads.routed
    wired = Wired(core.ports, core.servers, pattern, stages, pairs, weight)
    paces, work = np.empty((len(chosen), len(healthy))), 0
    for row, index in enumerate(chosen):
        if index >= len(failures.nodes):
            continue
        work += _SKIP_WORK
        pace, touches = paces[row], _touches(failures, index, loads.involved)
        for lane in range(len(pace)):
            pace[lane] = UNKNOWN if touches and put_off else healthy[lane]
        if touches and not put_off:
            outage = outage_of(failures, index, scratch.no_outage)
            work += len(pairs.source) + len(demand.rows)
            work += _fail(wired, core, loads, scratch, outage, flows, pace)
    return paces, work


@inner_kernel
def _touches(failures: Detours, index: int, involved: Flags) -> bool:
    """Whether a failure is of an involved node, or lengthens a path between two."""
    if involved[failures.nodes[index]]:
        return True
    row, end, changes = failures.first[index], failures.first[index + 1], failures.changes
    while row < end and not (involved[changes[row, 0]] and involved[changes[row, 1]]):
        row += 1
    return bool(row < end)


@inline_kernel
def _fail(
    wired: Wired,
    core: Core,
    healthy: Loaded,
    scratch: Scratch,
    outage: Outage,
    flows: int,
    pace: Floats,
) -> int:
    """Raise the parts of a healthy pace that an outage raises. Returns the work."""
    plans, front, servers, links, _, _, _, many_kinds, _ = scratch
    network, before = core.network, healthy.routed.tally
    clear(servers)
    clear(links)
    lifted = _lift_demand(core, healthy.routed.demand, outage, flows > 0, scratch)
    if outage.node < network.leaves:
        tell(outage, outage.node)
    for leaf in outage.stretched:
        tell(outage, leaf)
    pairs, keys = disturbed_pairs(wired.servers, wired.pairs, outage)
    change, needs = access_loads(wired, plans, pairs, keys, outage, servers, many_kinds)
    moved = _put_back(lifted, change)
    for row in range(len(moved.rows)):
        tell(outage, unpacked(moved, row)[2])
    nowhere = int(np.int64(NONE))  # As a literal, it would compile `spread` again.
    spread(network, core.merged, outage.distance, moved, 1.0, flows > 0, front, links, nowhere)
    end_outage(outage)
    if wired.ports.forwarding:
        join_forwarded(network, front.opposite, wired.ports, wired.stages, servers, links)
    tally, stages = retallied(before, network, core.leaf_gbps, healthy.links, links, flows)
    add_table(servers, healthy.servers)
    add_server_peaks(
        wired.ports, wired.stages, servers, core.host_gbps, core.scale_up_gbps, tally.floor
    )
    for lane, floor in enumerate(tally.floor):
        stages |= (floor > before.floor[lane]) << lane
    for lane, peak in enumerate(expected_peaks(tally, stages, 1.0) if flows else tally.floor):
        pace[lane] = max(pace[lane], peak)
    pace[-1] = max(pace[-1], needs[LONGEST])
    work = servers.used[1] + links.used[1] + _EDGE_WORK * links.used[0]
    return int(_FAILURE_WORK + work + _KIND_WORK * len(tally.keys))


@inline_kernel
def _lift_demand(
    core: Core, demand: Demand, outage: Outage, hashed: bool, scratch: Scratch
) -> Demand:
    """Take off the links the demand that has the node on a path, and return it.

    If the distances to its target stay as they are, it need only go round the node.
    """
    network, merged, front, links = core.network, core.merged, scratch.front, scratch.links
    distance, node, rows = outage.distance, outage.node, np.empty((2, len(demand.rows)), np.int64)
    away = distance[node] if node < len(distance) else distance[:, node].copy()
    passers, count = _crossing(demand, away, outage.span, rows[0], rows[1])
    if passers:
        passing = with_rows(demand, rows[0, :passers])
        spread(network, merged, distance, passing, 1.0, hashed, front, links, node)
    lifted = with_rows(demand, rows[1, :count])
    spread(network, merged, distance, lifted, -1.0, hashed, front, links, int(np.int64(NONE)))
    return lifted


@inline_kernel
def _put_back(lifted: Demand, change: Demand) -> Demand:
    count, shift = len(lifted.rows), 2 * lifted.bits
    total = count + len(change.rows)
    moved = room_for_demand(lifted.bits, np.empty(total, np.int64), total)
    for row in range(count):
        moved.rows[row] = row << shift | ends_of(lifted, row)
        copy_kind(lifted, unpacked(lifted, row)[0], moved, row)
    for row in range(count, total):
        moved.rows[row] = row << shift | ends_of(change, row - count)
        copy_kind(change, unpacked(change, row - count)[0], moved, row)
    return moved


@inner_kernel
def _crossing(
    demand: Demand, away: Distances, changed: Indices, passing: Words, lifted: Words
) -> tuple[int, int]:
    """Sort and count the rows that meet a node, given its distances.

    Those that can go round it are `passing`, and the rest `lifted`.
    """
    passers = count = 0
    for row in range(len(demand.rows)):
        kind, start, end = unpacked(demand, row)
        if away[start] + away[end] == demand.length[kind]:
            if away[start] and away[end] and not changed[end, 1]:
                passing[passers], passers = demand.rows[row], passers + 1
            else:
                lifted[count], count = demand.rows[row], count + 1
    return passers, count
