"""Split a convoy's traffic between a node's hops, in proportion to their capacities."""

from fabricsearch.kernels.calls import inlined
from fabricsearch.kernels.lanes import (
    DOUBLES,
    Lanes,
    lanes_at,
    lanes_meeting,
    only,
    put,
    repeated,
    union,
)
from fabricsearch.kernels.moments import moments, summed
from fabricsearch.kernels.structs import Vector
from fabricsearch.simulate.screen.loads.convoy import (
    HASHED,
    SURE,
    Hop,
    Level,
    Spreader,
    add_to_slot,
    wait,
)
from fabricsearch.simulate.screen.wiring.network import edges_of


@inlined
def _add(vector: Vector[float], index: int, more: Lanes) -> None:
    put(vector, index, lanes_at(vector, index) + more)


@inlined
def pass_on(
    spreader: Spreader,
    nearer: Level,
    node: int,
    kept: Vector[Hop],
    lost: Vector[Hop],
    loading: bool,
) -> None:
    """Split a node's traffic between its hops, and if `loading`, add it to their sums.

    Where it has `lost` any, first take off what it sent when it had them.
    """
    styles, bits, types = spreader.styles, lanes_at(spreader.bits, 0), kept[0].types
    gbps, some, several, single, even = repeated(0.0), 0, 0, 0, True
    for hop in kept:
        style = styles.listed[hop.style]
        gbps += only(repeated(style.split.mean), lanes_meeting(bits, hop.types))
        some, several = some | hop.types, several | some & hop.types
        single, even = single | hop.types & -style.single, even & (hop.types == types)
    hashed, share = spreader.hashed[HASHED * node :], repeated(1.0) / gbps
    mean, square, squared = (
        lanes_at(hashed, 0),
        lanes_at(hashed, DOUBLES),
        lanes_at(hashed, 2 * DOUBLES),
    )
    size = power = repeated(0.0)
    if spreader.sure_types[node] & some:
        size = lanes_at(spreader.sure, SURE * node)
        power = lanes_at(spreader.sure, SURE * node + DOUBLES)
    sure = spreader.sure_types[node] & single & ~several
    choosing = ~lanes_meeting(bits, sure)
    sent = (mean + only(size, choosing)) * share
    squares = (square + only(power, choosing)) * share
    squareds = (squared + only(power, choosing)) * share * share
    if len(lost):
        losing = 0
        for hop in lost:
            places = lanes_meeting(bits, hop.types)
            gbps, losing = (
                gbps + only(repeated(styles.listed[hop.style].split.mean), places),
                losing | places,
            )
        share = only(repeated(-1.0) / gbps, losing)
        mean, square = (mean + size) * share, (square + power) * share
        squared = (squared + power) * share * share * -1.0
        _send(spreader, nearer, node, lost, (mean, square, squared), False, True)
        sent, squares, squareds = sent + mean, squares + square, squareds + squared
    _send(spreader, nearer, node, kept, (sent, squares, squareds), even, loading)
    for hop in kept if sure else kept[:0]:
        if hop.types & sure:
            places = lanes_meeting(bits, hop.types & sure)
            _add(spreader.sure, SURE * hop.head, only(size, places))
            _add(spreader.sure, SURE * hop.head + DOUBLES, only(power, places))
            spreader.sure_types[hop.head] |= hop.types & sure
            if loading:
                nothing = repeated(0.0)
                load = summed(only(size, places), nothing, nothing, nothing)
                spreader.sums.loads[hop.slot] += load


@inlined
def _send(
    spreader: Spreader,
    nearer: Level,
    node: int,
    hops: Vector[Hop],
    per_gbps: tuple[Lanes, Lanes, Lanes],
    even: bool,
    loading: bool,
) -> None:
    """Hashed traffic. If the hops are `even`, they all have the same types."""
    styles, bits, hashed, held = (
        spreader.styles,
        lanes_at(spreader.bits, 0),
        spreader.hashed,
        spreader.stages,
    )
    own, load, every, known = lanes_at(held, DOUBLES * node), moments(0.0, 0.0, 0.0, 0.0), 0, False
    for hop in hops:
        places, head = lanes_meeting(bits, hop.types), hop.head
        style, stages = styles.listed[hop.style], only(own, places)
        mean, square = only(per_gbps[0], places), only(per_gbps[1], places)
        squared, split = only(per_gbps[2], places), style.split
        _add(hashed, HASHED * head, mean * split.mean)
        _add(hashed, HASHED * head + DOUBLES, square * split.mean)
        _add(hashed, HASHED * head + 2 * DOUBLES, squared * (split.squared_mean * style.parallel))
        put(held, DOUBLES * head, lanes_at(held, DOUBLES * head) | stages)
        wait(nearer, head, hop.types)
        if loading:
            if not known:
                load, every = summed(repeated(0.0), mean, square, squared), union(stages)
                known = even
            add_to_slot(spreader.sums, hop.slot, load * split, every)


@inlined
def arrive(spreader: Spreader) -> None:
    """The last hop is found from each target's side. A place's targets get equal shares."""
    network, styles = spreader.network, spreader.styles
    for place in range(spreader.count):
        targets, stages = spreader.places[place].targets, spreader.stages[place:]
        hashed, sure, share = spreader.hashed[place:], spreader.sure[place:], 1 / len(targets)
        for target in targets:
            for edge in edges_of(network, target):
                node = network.head[edge]
                if stages[DOUBLES * node]:
                    style, own = styles.listed[styles.of_opposite[edge]], hashed[HASHED * node :]
                    load = moments(0.0, own[0], own[DOUBLES], own[2 * DOUBLES]) * style.arriving
                    if spreader.sure_types[node]:
                        size, power = sure[SURE * node], sure[SURE * node + DOUBLES]
                        load += moments(size, size, power, power) * style.arriving_sure
                    slot = spreader.folding.of_opposite[edge]
                    add_to_slot(spreader.sums, slot, load * share, stages[DOUBLES * node] & 0xFFFF)
            spreader.workspace.work_ns += 2 * len(edges_of(network, target))
