"""How switches join the rails. Here a *rail* is the GPUs that have one place in their servers."""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, new, nones, zeros
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import counting, members_of, mix, plus
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.screen.wiring.distances import Distances, row_of
from fabricsearch.simulate.screen.wiring.network import Network, link_keys
from fabricsearch.simulate.screen.wiring.servers import Servers


class Rails(Struct):
    """What a search for symmetries may assume of the routes between GPUs."""

    are_joined: int
    """Whether all the GPUs of each rail meet by one of their ports. If not, some messages may take
    the next GPU's route."""
    are_paired: int
    """Whether they also meet by every port that they have in one position."""
    offset: Vector[Int32]
    """By rail: so much is added to its ports' positions, cyclically.

    That changes no pairing, since rails that switches join have the same. Rails that are wired
    alike then count their ports alike, whichever they have first."""


@helper
def rails_of(
    workspace: Workspace, network: Network, servers: Servers, distances: Distances
) -> Rails:
    """Find a wiring's `Rails`."""
    scratch, rails = workspace.scratch, new(workspace.lasting, Rails)
    island, islands = nones(scratch, np.int32, network.leaves), 0
    for leaf, leaf_type in enumerate(distances.type_of):
        if island[leaf] == NONE:
            for other, length in enumerate(row_of(distances, leaf_type)[: len(island)]):
                island[other] = island[other] if length == UNREACHABLE else islands
            island[leaf], islands = islands, islands + 1
    rails.are_joined, rails.offset = 1, zeros(workspace.lasting, np.int32, servers.gpus)
    for gpu in range(servers.gpus):
        rails.are_joined = rails.are_joined and _is_joined(servers, island, gpu)
    rails.are_paired = rails.are_joined and (islands == 1 or _are_paired(scratch, servers, island))
    if islands > 1 and servers.ports > 1 and servers.by_position:
        _choose_offsets(scratch, network, servers, _lowest_met(scratch, servers, island), rails)
    return rails


@helper
def _is_joined(servers: Servers, island: Vector[Int32], gpu: int) -> int:
    first = servers.classes[0]
    for port in range(gpu * servers.ports, (gpu + 1) * servers.ports):
        for own in servers.classes:
            if own.place[port] == NONE:
                break
            if island[own.leaves[own.place[port]]] != island[first.leaves[first.place[port]]]:
                break
        else:
            return 1
    return 0


@helper
def _are_paired(scratch: Arena, servers: Servers, island: Vector[Int32]) -> int:
    island_of = nones(scratch, np.int32, servers.gpus * servers.ports)
    for own in servers.classes:
        for port, place in enumerate(own.place):
            if place != NONE:
                if island_of[port] != NONE and island_of[port] != island[own.leaves[place]]:
                    return 0
                island_of[port] = island[own.leaves[place]]
    return 1


@helper
def _lowest_met(scratch: Arena, servers: Servers, island: Vector[Int32]) -> Vector[Int32]:
    """By rail: the lowest that a chain of islands leads to."""
    lowest, rail_on = counting(scratch, servers.gpus), nones(scratch, np.int32, len(island))
    for own in servers.classes:
        for gpu in range(servers.gpus):
            for place in own.place[gpu * servers.ports :][: servers.ports]:
                if place != NONE:
                    number = island[own.leaves[place]]
                    other, rail_on[number] = rail_on[number], gpu
                    if other != NONE and lowest[other] != lowest[gpu]:
                        low, high = min(lowest[other], lowest[gpu]), max(lowest[other], lowest[gpu])
                        for rail, old in enumerate(lowest):
                            lowest[rail] = low if old == high else old
    return lowest


@helper
def _choose_offsets(
    scratch: Arena, network: Network, servers: Servers, lowest: Vector[Int32], rails: Rails
) -> None:
    """Each position gets a key for its leaves' servers and links. The least order of those wins."""
    ports, colours = servers.ports, empty(scratch, np.int64, len(network.size))
    for node, size in enumerate(network.size):
        colours[node] = size
    for leaf in range(network.leaves):
        for number in members_of(servers.on_leaf, leaf):
            colours[leaf] = mix(colours[leaf], number)
    links, keys = (
        link_keys(scratch, network, colours, 0),
        zeros(scratch, np.int64, len(lowest) * ports),
    )
    for leaf in range(network.leaves):
        colours[leaf] = mix(colours[leaf], links[leaf])
    for own in servers.classes:
        for gpu, rail in enumerate(lowest):
            for port, place in enumerate(own.place[gpu * ports :][:ports], rail * ports):
                keys[port] = plus(keys[port], 0 if place == NONE else colours[own.leaves[place]], 1)
    for gpu, rail in enumerate(lowest):
        least = 0
        for offset in range(ports):
            key = 0
            for port in range(ports):
                key = plus(key, mix(keys[rail * ports + port], (port + offset) % ports), 1)
            if not offset or key < least:
                least, rails.offset[gpu] = key, offset
