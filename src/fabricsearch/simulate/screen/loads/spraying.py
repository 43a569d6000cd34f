"""Spray a convoy's traffic by the capacity that lies ahead, as `routing.network` defines it.

The weights depend only on the paths from a node to the target. So the convoy's hops are first noted
from the sources inward, then weighed from the targets outward, and then loaded.
"""

import numpy as np

from fabricsearch.kernels.arena import empty, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.lanes import (
    DOUBLES,
    Lanes,
    higher,
    lanes_at,
    lanes_meeting,
    lower,
    only,
    put,
    repeated,
    union,
    where,
)
from fabricsearch.kernels.moments import summed
from fabricsearch.kernels.structs import Vector
from fabricsearch.simulate.screen.loads.convoy import (
    HASHED,
    SURE,
    Hop,
    Level,
    Spreader,
    Visit,
    add_to_slot,
    let_go,
    wait,
)
from fabricsearch.simulate.screen.loads.splitting import arrive
from fabricsearch.simulate.screen.wiring.network import edges_of


@helper
def set_weighing(spreader: Spreader, weighs: int) -> None:
    """Choose how traffic is split from now on. A node or an edge is met once for each place."""
    lasting, network, spreader.weighs = spreader.workspace.lasting, spreader.network, weighs
    if weighs and not len(spreader.visits):
        spreader.visits = empty(lasting, Visit, DOUBLES * len(network.size))
        spreader.visited_hops = empty(lasting, Hop, DOUBLES * len(network.head))
        spreader.trunks_ahead = zeros(lasting, np.float64, DOUBLES * len(network.size))


@inlined
def note_visit(
    spreader: Spreader, nearer: Level, node: int, types: int, length: int, hops: Vector[Hop]
) -> None:
    """Keep a node's hops for `spray`, and put their heads on the next level."""
    visit = spreader.visits[spreader.visit_count]
    visit.node, visit.length, visit.types = node, length, types
    visit.hops = spreader.visited_hops[spreader.hop_count :][: len(hops)]
    for index, hop in enumerate(hops):
        kept = visit.hops[index]
        kept.head, kept.style, kept.slot, kept.types = hop.head, hop.style, hop.slot, hop.types
        wait(nearer, hop.head, hop.types)
    spreader.visit_count += 1
    spreader.hop_count += len(hops)


@helper
def spray(spreader: Spreader) -> None:
    """Take the traffic along the visits that were noted, and forget them."""
    visits, bits = spreader.visits[: spreader.visit_count], lanes_at(spreader.bits, 0)
    _measure_last_hops(spreader)
    for index in range(len(visits) - 1, -1, -1):
        if visits[index].length > 1:
            _measure(spreader, visits[index])
    has_arrived = False
    for visit in visits:
        if visit.length > 1:
            _send(spreader, visit)
        elif not has_arrived:
            arrive(spreader)
            has_arrived = True
        let_go(spreader, visit.node, visit.types, lanes_meeting(bits, visit.types))
    spreader.visit_count = spreader.hop_count = 0


@inlined
def _measure_last_hops(spreader: Spreader) -> None:
    network = spreader.network
    for place in range(spreader.count):
        edges = edges_of(network, spreader.places[place].targets[0])
        ahead = spreader.trunks_ahead[place:]
        for edge in edges:
            ahead[DOUBLES * network.head[edge]] = 0.0
        for edge in edges:
            node, gbps = network.head[edge], float(network.gbps[edge] * network.links[edge])
            ahead[DOUBLES * node] += gbps / (network.size[node] * network.widest_gbps[node])


@inlined
def _onward(spreader: Spreader, hop: Hop) -> Lanes:
    """The trunks ahead of its head, in the places that take the hop."""
    places = lanes_meeting(lanes_at(spreader.bits, 0), hop.types)
    return only(lanes_at(spreader.trunks_ahead, DOUBLES * hop.head), places)


@inlined
def _measure(spreader: Spreader, visit: Visit) -> None:
    network, node, gbps = spreader.network, visit.node, repeated(0.0)
    for hop in visit.hops:
        gbps += _onward(spreader, hop) * spreader.styles.listed[hop.style].split.mean
    places = lanes_meeting(lanes_at(spreader.bits, 0), visit.types)
    own = gbps / float(network.size[node] * network.widest_gbps[node])
    others = lanes_at(spreader.trunks_ahead, DOUBLES * node)
    put(spreader.trunks_ahead, DOUBLES * node, where(places, own, others))


@inlined
def _leaf_scale(spreader: Spreader, visit: Visit) -> Lanes:
    """What brings the most capacity ahead of a leaf's hops to their widest trunk."""
    widest = most = repeated(0.0)
    for hop in visit.hops:
        ahead, gbps = _onward(spreader, hop), float(spreader.network.widest_gbps[hop.head])
        widest, most = higher(widest, only(repeated(gbps), ahead > 0.0)), higher(most, ahead * gbps)
    return only(widest / most, most > 0.0)


@inlined
def _weight(spreader: Spreader, hop: Hop, is_leaf: bool, scale: Lanes) -> Lanes:
    style, factor = spreader.styles.listed[hop.style], _onward(spreader, hop)
    if is_leaf:
        room = factor * scale * (spreader.network.widest_gbps[hop.head] * style.per_trunk_gbps)
        factor = lower(room, repeated(1.0))
    return factor * style.split.mean


@inlined
def _send(spreader: Spreader, visit: Visit) -> None:
    node, held, bits = visit.node, spreader.stages, lanes_at(spreader.bits, 0)
    is_leaf, nothing = node < spreader.network.leaves, repeated(0.0)
    scale = _leaf_scale(spreader, visit) if is_leaf and visit.length > 2 else repeated(1.0)
    total = nothing
    for hop in visit.hops:
        total += _weight(spreader, hop, is_leaf, scale)
    amount = lanes_at(spreader.hashed, HASHED * node) + lanes_at(spreader.sure, SURE * node)
    each, own = only(amount / total, total > 0.0), lanes_at(held, DOUBLES * node)
    for hop in visit.hops:
        head, sent = hop.head, each * _weight(spreader, hop, is_leaf, scale)
        stages = only(own, lanes_meeting(bits, hop.types))
        put(spreader.hashed, HASHED * head, lanes_at(spreader.hashed, HASHED * head) + sent)
        put(held, DOUBLES * head, lanes_at(held, DOUBLES * head) | stages)
        add_to_slot(spreader.sums, hop.slot, summed(nothing, sent, nothing, nothing), union(stages))
