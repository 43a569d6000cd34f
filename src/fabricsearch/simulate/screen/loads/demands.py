"""Demands between leaves, listed by target until they are spread."""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, new, release, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.workspace import Workspace

_FIRST_ROOM = 8


class Demand(Struct):
    """Flows from one leaf to another."""

    source: Int32
    stages: Int32
    size: float
    square: float
    """The sums of their sizes, and of those squared."""


class Inbound(Struct):
    """Those to one leaf. A source may have several, until room runs out."""

    count: int
    rows: Vector[Demand]


class Demands(Struct):
    """Those that wait."""

    arena: Arena
    bottom: int
    inbound: Vector[Inbound]
    """By leaf."""
    targets: Vector[Int32]
    count: int
    """Of the targets that have any."""
    row_of: Vector[Int32]
    """Scratch space, by source."""


@helper
def no_demands(workspace: Workspace, leaves: int) -> Demands:
    """Room for some."""
    lasting = workspace.lasting
    demands = new(lasting, Demands)
    demands.arena, demands.bottom = workspace.demands, workspace.demands.top
    demands.inbound = zeros(lasting, Inbound, leaves)
    demands.targets = empty(lasting, np.int32, leaves)
    demands.row_of = zeros(lasting, np.int32, leaves)
    return demands


@inlined
def add_demand(
    demands: Demands, source: int, target: int, stages: int, size: float, square: float
) -> None:
    """Flows within a leaf cross no link between switches, so they are left out."""
    if source != target:
        inbound = demands.inbound[target]
        if inbound.count == len(inbound.rows):
            _make_room(demands, target)
        row, inbound.count = inbound.rows[inbound.count], inbound.count + 1
        row.source, row.stages, row.size, row.square = source, stages, size, square


@helper
def _make_room(demands: Demands, target: int) -> None:
    inbound = demands.inbound[target]
    if not len(inbound.rows):
        demands.targets[demands.count], demands.count = target, demands.count + 1
    rows = merged_rows(demands, target)
    if 2 * len(rows) >= len(inbound.rows):
        room = min(max(_FIRST_ROOM, 4 * len(inbound.rows)), 2 * len(demands.inbound))
        inbound.rows = empty(demands.arena, Demand, room)
        for index, row in enumerate(rows):
            copy_demand(row, inbound.rows[index])


@inlined
def copy_demand(row: Demand, into: Demand) -> None:
    """Field by field."""
    into.source, into.stages, into.size, into.square = row.source, row.stages, row.size, row.square


@inlined
def rows_to(demands: Demands, target: int) -> Vector[Demand]:
    """As they are."""
    return demands.inbound[target].rows[: demands.inbound[target].count]


@helper
def merged_rows(demands: Demands, target: int) -> Vector[Demand]:
    """With one for each source."""
    rows, row_of, count = rows_to(demands, target), demands.row_of, 0
    for row in rows:
        known = row_of[row.source]
        if known < count and rows[known].source == row.source:
            like = rows[known]
            like.stages, like.size = like.stages | row.stages, like.size + row.size
            like.square += row.square
        else:
            row_of[row.source] = count
            copy_demand(row, rows[count])
            count += 1
    demands.inbound[target].count = count
    return rows[:count]


@helper
def forget_demands(demands: Demands) -> None:
    """Once they have been spread."""
    for target in demands.targets[: demands.count]:
        inbound = demands.inbound[target]
        inbound.count, inbound.rows = 0, inbound.rows[:0]
    demands.count = 0
    release(demands.arena, demands.bottom)
