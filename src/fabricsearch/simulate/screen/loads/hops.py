"""Find the edges by which a convoy leaves each node."""

from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Vector
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.convoy import (
    Hop,
    Level,
    Spreader,
    wait,
)
from fabricsearch.simulate.screen.wiring.distances import (
    Digits,
    nearer_types,
)
from fabricsearch.simulate.screen.wiring.network import edges_of

_FEW_EDGES = 128


@inlined
def hops_of(spreader: Spreader, digits: Vector[Digits], node: int, types: int) -> Vector[Hop]:
    """A node's, for the traffic to some types. They last until the next node's."""
    hops, failed, count = spreader.hops, spreader.failed, 0
    for edge in edges_of(spreader.network, node):
        head, hop = spreader.network.head[edge], hops[count]
        hop.slot, hop.types = edge, nearer_types(digits[node], digits[head]) & types
        count += (hop.types != 0) & (head != failed)
    for hop in hops[:count]:
        edge = hop.slot
        hop.head, hop.style = spreader.network.head[edge], spreader.styles.of_edge[edge]
        hop.slot = spreader.folding.of_edge[edge]
    return hops[:count]


@helper
def list_last_hops(spreader: Spreader, here: Level, nearer: Level) -> bool:
    """From the targets' neighbours, if those have fewer edges than the nodes 2 away.

    In a Clos network a core has few hops among many edges. `nearer` is lent, and left empty.
    """
    network, hops, edges, count = spreader.network, spreader.last_hops, 0, 0
    for node in here.nodes[: here.count]:
        edges += len(edges_of(network, node))
    if edges < _FEW_EDGES:
        return False
    for place, own in enumerate(spreader.places[: spreader.count]):
        for edge in edges_of(network, own.targets[0]):
            wait(nearer, network.head[edge], spreader.bits[place])
    heads, nearer.count, below = nearer.nodes[: nearer.count], 0, 0
    for head in heads:
        below += len(edges_of(network, head))
    for head in heads:
        types, nearer.types[head] = nearer.types[head] * (head != spreader.failed), 0
        first = count
        for edge in edges_of(network, head) if below < edges else range(0):
            hops[count].slot, hops[count].types = edge, here.types[network.head[edge]] & types
            count += hops[count].types != 0
        for number in range(first, count):
            hop, edge = hops[number], hops[number].slot
            hop.head, hop.style = head, spreader.styles.of_opposite[edge]
            hop.slot, node = spreader.folding.of_opposite[edge], network.head[edge]
            hop.behind, spreader.last_hop_of[node] = spreader.last_hop_of[node], number
    spreader.workspace.work_ns += below * (below < edges)
    return below < edges


@inlined
def last_hops_of(spreader: Spreader, node: int) -> Vector[Hop]:
    """`hops_of`, once they are listed."""
    number, count = spreader.last_hop_of[node], 0
    while number != NONE:
        listed = spreader.last_hops[number]
        _copy_hop(listed, listed.types, spreader.hops[count])
        count += 1
        number = listed.behind
    return spreader.hops[:count]


@helper
def without_dead_ends(
    spreader: Spreader, node: int, hops: Vector[Hop], at_fork: bool
) -> tuple[Vector[Hop], Vector[Hop]]:
    """The hops that a node keeps, and those that it loses. At the fork, only losers go on."""
    dead_ends, lost, losers, losses, count = spreader.dead_ends, spreader.hops[len(hops) :], 0, 0, 0
    for hop in hops:
        types = hop.types & dead_ends[hop.head] & ~dead_ends[node]
        if types:
            _copy_hop(hop, types, lost[losses])
            hop.types, losers, losses = hop.types & ~types, losers | types, losses + 1
    for hop in hops:
        _copy_hop(hop, hop.types & losers if at_fork else hop.types, hops[count])
        count += hops[count].types != 0
    return hops[:count], lost[:losses]


@inlined
def _copy_hop(hop: Hop, types: int, into: Hop) -> None:
    into.head, into.style, into.slot, into.types = hop.head, hop.style, hop.slot, types
