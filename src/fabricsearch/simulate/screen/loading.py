"""The loads of one pattern on one wiring, with every switch up."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Indices, Network
from fabricsearch.simulate.screen.access import access_loads, add_server_peaks
from fabricsearch.simulate.screen.bench import Bench, Core
from fabricsearch.simulate.screen.collisions import (
    Tally,
    expected_peaks,
    no_tally,
    retallied,
)
from fabricsearch.simulate.screen.demand import Demand, with_rows, with_shared_kinds
from fabricsearch.simulate.screen.folding import Folding, orbit_means, unfold
from fabricsearch.simulate.screen.forwarding import join_forwarded
from fabricsearch.simulate.screen.held import Held, hold, lent
from fabricsearch.simulate.screen.links import spread
from fabricsearch.simulate.screen.pairs import Pairs, class_pairs
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.plans import LONGEST, Wired
from fabricsearch.simulate.screen.rows import Rows, Table, at, clear, table_of, without_repeats
from fabricsearch.simulate.screen.stages import Stages
from fabricsearch.simulate.workload.costs import Floats

Flags = NDArray[np.bool_]


class Sent(NamedTuple):
    """Each of the pattern's messages is `flows` hashed flows, or sprayed if that is 0."""

    pattern: Pattern
    stages: Stages
    flows: int


class Routed(NamedTuple):
    """What is known of a pattern beside the rows of loads, which are in the scratch space."""

    pairs: Pairs
    weight: Indices
    demand: Demand
    tally: Tally
    link_floor: Floats
    """The tally's floor by the links alone."""


class Loaded(NamedTuple):
    """All that it takes to fail switches under a pattern."""

    routed: Routed
    servers: Table
    """Columns as in `Plans`, filled in for the proxies."""
    links: Table
    involved: Flags
    """The nodes that pass any traffic on, and the leaves of all that send or receive."""


@kernel
def held_sent(sent: Sent) -> Held[Sent]:
    """Ready for any wiring."""
    return hold(sent)


@kernel
def route(
    bench: Held[Bench], sent: Held[Sent], proxies: int, folding: Folding
) -> tuple[Held[Routed], Floats, Indices]:
    """Route a pattern. Also returns its pace, and its needs as in `Plans`."""
    (core, scratch), (pattern, stages, flows) = lent(bench), lent(sent)
    plans, front, servers, links, orbit_links, no_links, whole, many_kinds, _ = scratch
    clear(servers)
    clear(links)
    network, ports, distance = core.network, core.ports, whole.distance
    pairs = class_pairs(pattern, stages, core.servers, distance, proxies)
    wired = Wired(ports, core.servers, pattern, stages, pairs, folding.weight)
    every_pair = np.empty(len(pairs.source), np.int32)
    for pair in range(len(every_pair)):
        every_pair[pair] = pair
    demand, needs = access_loads(
        wired, plans, every_pair, pairs.signature, whole, servers, many_kinds
    )
    nowhere = int(np.int64(NONE))  # As a literal, it would compile `spread` again.
    spread(network, core.merged, distance, demand, 1.0, flows > 0, front, links, nowhere)
    if len(folding.edge_orbit):
        orbit_means(folding, links, orbit_links)
        links = orbit_links
        if ports.forwarding:
            unfold(folding, links)
        else:
            leaves, node_of, first, tail, head, gbps, _ = network
            network = Network(leaves, node_of, first, tail, head, gbps, folding.links)
    if ports.forwarding:
        join_forwarded(network, front.opposite, ports, stages, servers, links)
    none = no_tally(stages.lanes)
    tally, busy = retallied(none, network, core.leaf_gbps, no_links, links, flows)
    routed = Routed(pairs, folding.weight, demand, tally, tally.floor.copy())
    add_server_peaks(ports, stages, servers, core.host_gbps, core.scale_up_gbps, tally.floor)
    pace = np.empty(stages.lanes + 1)
    for lane, peak in enumerate(expected_peaks(tally, busy, 1.0)):
        pace[lane] = peak
    pace[-1] = needs[LONGEST]
    return hold(routed), pace, needs


@kernel
def keep(bench: Held[Bench], last: Held[Routed]) -> Held[Loaded]:
    """Copy the loads of the pattern that was routed `last` out of the scratch space."""
    (core, scratch), (pairs, weight, demand, tally, link_floor) = lent(bench), last.value
    servers, links, kind_of = table_of(scratch.servers), table_of(scratch.links), tally.kind_of
    if scratch.cramped:
        servers, _ = without_repeats(servers, kind_of[:0])
        links, kind_of = without_repeats(links, kind_of)
    tally = Tally(tally.floor, tally.keys.copy(), tally.stages.copy(), tally.sums.copy(), kind_of)
    demand = with_shared_kinds(with_rows(demand, demand.rows.copy()), scratch.no_outage.distance)
    involved = np.zeros(len(core.merged), np.bool_)
    _mark_involved(
        core, pairs, scratch.links, np.zeros(len(core.servers.places), np.int32), involved
    )
    return hold(Loaded(Routed(pairs, weight, demand, tally, link_floor), servers, links, involved))


@inner_kernel
def _mark_involved(core: Core, pairs: Pairs, links: Rows, used: Indices, involved: Flags) -> None:
    for row in range(links.used[0]):
        involved[at(core.network.tail[at(links.items[row])])] = True
    for pair in range(len(pairs.source)):
        used[at(pairs.source[pair])] = used[at(pairs.target[pair])] = 1
    for kind in range(len(used)):
        for place in range(used[kind] * core.servers.places[kind]):
            involved[at(core.servers.leaves[kind, place])] = True
