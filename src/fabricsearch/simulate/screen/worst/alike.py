"""Switches without GPUs whose failures leave the same network.

Twins, which have the same links, plainly do. So do two of one cell if colour refinement, with every
leaf on its own, merges what is left without either into the same network.
"""

import numpy as np

from fabricsearch.kernels.arena import copied, empty, nones, release, vector_of
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.portable import Int64s
from fabricsearch.kernels.structs import Int32, Vector
from fabricsearch.kernels.tables import counting, mix, plus
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.wiring.network import link_keys, numbered, own_colours, refine
from fabricsearch.simulate.screen.wiring.symmetry import exchanging, join

_GIVEN_UP = -2


@kernel
def twin_numbers(engine: Engine) -> Vector[Int32]:
    """For each switch after the leaves, a number that it shares with its twins."""
    network, scratch = engine.switches, engine.workspace.scratch
    top, numbers = (
        scratch.top,
        empty(engine.workspace.lasting, np.int32, len(network.size) - network.leaves),
    )
    keys = link_keys(scratch, network, own_colours(scratch, len(network.size)), network.leaves)
    numbered(scratch, keys[network.leaves :], numbers)
    release(scratch, top)
    return numbers


@kernel
def write_remainder_keys(engine: Engine, switches: Indices, keys: Int64s) -> None:
    """For each, a key for the merged network that is left without it.

    That takes a refinement, so those that an automorphism exchanges share one.
    """
    network, workspace, scratch = engine.switches, engine.workspace, engine.workspace.scratch
    top, count = scratch.top, len(network.size)
    colours, orbit = empty(scratch, np.int64, count), counting(scratch, count)
    example, known = nones(scratch, np.int32, count), nones(scratch, np.int64, count)
    for switch in range(count):
        colours[switch] = mix(engine.cell_of[switch], 0)
    inner = scratch.top
    for switch in switches[::-1]:
        example[engine.cell_of[switch]] = switch
    for switch in switches[::-1]:  # From the first to the last is a cycle, if any is.
        cell = engine.cell_of[switch]
        if example[cell] != _GIVEN_UP and orbit[switch] != orbit[example[cell]]:
            if not join(orbit, exchanging(workspace, network, colours, example[cell], switch)):
                example[cell] = _GIVEN_UP
            release(scratch, inner)
    for index, switch in enumerate(vector_of(switches)):
        cell = engine.cell_of[switch]
        if example[cell] == _GIVEN_UP and known[orbit[switch]] == NONE:
            marked, key = copied(scratch, colours), 0
            marked[switch] = mix(cell, 1)
            refine(scratch, network, marked, network.leaves)
            for node, links in enumerate(link_keys(scratch, network, marked, 0)):
                key = plus(key, mix(marked[node], links), 1)
            known[orbit[switch]] = key
            workspace.work_ns += 8 * len(network.head)
            release(scratch, inner)
        vector_of(keys)[index] = mix(cell, known[orbit[switch]])
    release(scratch, top)
