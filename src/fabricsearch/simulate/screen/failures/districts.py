"""A bound on the failures of all the switches above one set of leaves.

`growth` lets every load grow. But only the demands that cross a switch are changed by its loss. A
*district* is some leaves and the switches that join them in two links. Let only the demands that
cross one of its switches grow, and one spreading bounds the failure of each, almost tightly.
"""

import numpy as np

from fabricsearch.kernels.arena import empty, new, nones, release, vector_of
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.moments import moments
from fabricsearch.kernels.structs import Int16, Int32, Struct, Vector
from fabricsearch.kernels.tables import counting
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE, Indices
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.failures.crossing import add_crossing
from fabricsearch.simulate.screen.failures.links import count_changed_links
from fabricsearch.simulate.screen.failures.rerouting import Exposed, expose, raise_to_tally
from fabricsearch.simulate.screen.peaks.tally import tally_over
from fabricsearch.simulate.screen.wiring.distances import row_of
from fabricsearch.simulate.screen.wiring.network import edges_of
from fabricsearch.simulate.screen.wiring.slots import Folding
from fabricsearch.simulate.workload.costs import Floats


class Districts(Struct):
    """Those of some merged nodes that have no GPUs."""

    of_node: Vector[Int32]
    """In the order of those nodes. NONE if it is joined to no leaf."""
    nearest: Vector[Int16]
    """By district and type of leaf: the least distance from any of those nodes."""


@kernel
def find_districts(engine: Engine, nodes: Indices) -> Districts:
    """They last until the screen ends."""
    lasting, scratch, network = engine.workspace.lasting, engine.workspace.scratch, engine.network
    top, districts, types = scratch.top, new(lasting, Districts), engine.distances.types
    chosen, joined = vector_of(nodes), counting(scratch, len(network.size))
    for node in chosen:
        for edge in edges_of(network, node):
            one, other = node, network.head[edge]
            if other < network.leaves:
                while joined[one] != one or joined[other] != other:
                    joined[one], joined[other] = joined[joined[one]], joined[joined[other]]
                    one, other = joined[one], joined[other]
                joined[max(one, other)] = min(one, other)
    number, count = nones(scratch, np.int32, len(joined)), 0
    districts.of_node = empty(lasting, np.int32, len(chosen))
    for index, lowest in enumerate(chosen):
        while joined[lowest] != lowest:
            lowest = joined[lowest]
        if lowest < network.leaves and number[lowest] == NONE:
            number[lowest], count = count, count + 1
        districts.of_node[index] = number[lowest]
    nearest = districts.nearest = empty(lasting, np.int16, count * types)
    for cell in range(len(nearest)):
        nearest[cell] = UNREACHABLE
    for leaf_type in range(types):
        away = row_of(engine.distances, leaf_type)
        for index, district in enumerate(districts.of_node):
            if district != NONE:
                cell = district * types + leaf_type
                nearest[cell] = min(nearest[cell], away[chosen[index]])
    engine.workspace.work_ns += types * len(chosen)
    release(scratch, top)
    return districts


@kernel
def bound_district(
    engine: Engine,
    exposed: Exposed,
    unfolded: Folding,
    districts: Districts,
    number: int,
    growth: float,
    pace: Floats,
) -> None:
    """Raise a healthy pace to the most that it can be if a switch with this growth fails there."""
    scratch, distances, sums = engine.workspace.scratch, engine.distances, engine.spreader.sums
    top, engine.spreader.folding = scratch.top, unfolded
    expose(engine, exposed)
    from_leaf = empty(scratch, np.int16, len(distances.type_of))
    for leaf, leaf_type in enumerate(distances.type_of):
        from_leaf[leaf] = districts.nearest[number * distances.types + leaf_type]
    add_crossing(engine, from_leaf, exposed.kept.following)
    for slot in sums.touched[: sums.count]:
        sums.loads[slot] *= moments(0.0, 1.0, 1.0, 1.0) * (growth - 1)
    tally = tally_over(scratch, exposed.loaded.tally, 2 * sums.count)
    count_changed_links(exposed.links, engine.spreader, tally)
    raise_to_tally(engine, tally, vector_of(pace))
    release(scratch, top)
