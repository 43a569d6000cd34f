"""Classes of servers that are wired alike, with a row of ports for each GPU."""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, new, nones, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import Groups, counting, grouped, mix, plus
from fabricsearch.simulate.routing.network import NONE


class ClassRows(Struct):
    """The arrays of a compact wiring's `ServerClasses`."""

    class_of: Vector[Int32]
    size: Vector[Int32]
    gbps: Vector[Int32]
    place: Vector[Int32]
    first_place: Vector[Int32]
    place_leaf: Vector[Int32]


class ServerClass(Struct):
    """Port p of GPU g is at g x ports + p."""

    leaves: Vector[Int32]
    """By place."""
    place: Vector[Int32]
    """By port. NONE where a GPU lacks one, or it is down."""
    gbps: Vector[Int32]
    """A port that is down keeps its speed, and so its share of a message to pass on."""
    shape: int
    """A key for those two, whichever the leaves are."""
    size: int
    last_rank: int
    """The highest of its leaves'."""


class Servers(Struct):
    """A wiring's classes of servers."""

    gpus: int
    """In a server."""
    ports: int
    """The most that a GPU has."""
    by_position: int
    """As in `Ports`."""
    width: int
    """The columns of a `Profile`."""
    most_places: int
    most_gbps: int
    """Of all one GPU's ports."""
    class_of: Vector[Int32]
    classes: Vector[ServerClass]
    in_class: Groups
    """Each class's servers."""
    on_leaf: Groups
    """Each leaf's classes, in order."""
    ranked: Vector[Int32]
    """The leaves, as the classes come on them. So those of one class mostly stand together."""
    rank: Vector[Int32]
    """By leaf: its place in that order."""


@helper
def servers_of(
    arena: Arena, rows: ClassRows, port_rows: Vector[Int32], gpus: int, leaves: int
) -> Servers:
    """From a compact wiring's rows and `Fabric.port_rows`. `by_position` is yet to be set."""
    servers, owner = new(arena, Servers), empty(arena, np.int32, len(rows.place_leaf))
    servers.gpus, servers.class_of = gpus, rows.class_of
    servers.ports = len(port_rows) // (len(rows.size) * gpus)
    servers.width = 2 * (servers.ports + 1) * gpus
    servers.classes = zeros(arena, ServerClass, len(rows.size))
    for number in range(len(rows.size)):
        own = servers.classes[number]
        own.leaves = rows.place_leaf[rows.first_place[number] : rows.first_place[number + 1]]
        own.size, servers.most_places = rows.size[number], max(servers.most_places, len(own.leaves))
        own.place = nones(arena, np.int32, gpus * servers.ports)
        own.gbps = zeros(arena, np.int32, gpus * servers.ports)
        for place in range(len(own.leaves)):
            owner[rows.first_place[number] + place] = number
        for gpu in range(gpus):
            gbps = 0
            for port in range(gpu * servers.ports, (gpu + 1) * servers.ports):
                row = port_rows[number * len(own.place) + port]
                if row > NONE:
                    own.place[port], own.gbps[port] = rows.place[row], rows.gbps[row]
                    token = mix(port << 20 | rows.place[row], rows.gbps[row])
                    own.shape, gbps = plus(own.shape, token, 1), gbps + rows.gbps[row]
                elif row < NONE:
                    own.gbps[port] = NONE - row
                    own.shape = plus(own.shape, mix(port << 20, row), 1)
            servers.most_gbps = max(servers.most_gbps, gbps)
        own.shape = mix(own.shape, gpus << 20 | servers.ports)
    every = counting(arena, len(rows.class_of))
    servers.in_class = grouped(arena, rows.class_of, every, len(rows.size))
    servers.on_leaf = grouped(arena, rows.place_leaf, owner, leaves)
    servers.ranked, servers.rank, count = (
        empty(arena, np.int32, leaves),
        nones(arena, np.int32, leaves),
        0,
    )
    for index, leaf in enumerate(rows.place_leaf):
        if servers.rank[leaf] == NONE:
            servers.ranked[count], servers.rank[leaf], count = leaf, count, count + 1
        own = servers.classes[owner[index]]
        own.last_rank = max(own.last_rank, servers.rank[leaf])
    return servers


@inlined
def first_rank(servers: Servers, number: int) -> int:
    """That of a class's first leaf, with whose demands the class's own loads are counted."""
    leaves = servers.classes[number].leaves
    return servers.rank[leaves[0]] if len(leaves) else 0


@helper
def place_of(own: ServerClass, leaf: int) -> int:
    """NONE if the class has no port on it."""
    for place in range(len(own.leaves)):
        if own.leaves[place] == leaf:
            return place
    return NONE
