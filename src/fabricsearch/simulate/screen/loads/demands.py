"""Demands between leaves, listed by target until they are spread."""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, new, release, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.workspace import Workspace

_FIRST_ROOM, _BY_SOURCE = 8, -1
_DENSE = 8
"""Once one leaf in so many is a source, finding its row directly takes less than merging rows."""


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
    """It is `_BY_SOURCE` while there is a row for every leaf, whose `source` is 1 if it is used."""
    rows: Vector[Demand]


class Demands(Struct):
    """The demands that wait to be routed."""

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
    """Allocate an empty set of demands."""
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
        if inbound.count == _BY_SOURCE:
            row = inbound.rows[source]
            row.source, row.stages = 1, row.stages | stages
            row.size, row.square = row.size + size, row.square + square
        else:
            row, inbound.count = inbound.rows[inbound.count], inbound.count + 1
            row.source, row.stages, row.size, row.square = source, stages, size, square


@helper
def _make_room(demands: Demands, target: int) -> None:
    inbound = demands.inbound[target]
    if not len(inbound.rows):
        demands.targets[demands.count], demands.count = target, demands.count + 1
    rows, leaves = merged_rows(demands, target), len(demands.inbound)
    if 2 * len(rows) < len(inbound.rows) and _DENSE * len(rows) < leaves:
        return
    if _DENSE * len(rows) < leaves:
        inbound.rows = empty(demands.arena, Demand, max(_FIRST_ROOM, 4 * len(inbound.rows)))
        for index, row in enumerate(rows):
            copy_demand(row, inbound.rows[index])
    else:
        inbound.rows, inbound.count = zeros(demands.arena, Demand, leaves), _BY_SOURCE
        for row in rows:
            copy_demand(row, inbound.rows[row.source])
            inbound.rows[row.source].source = 1


@inlined
def copy_demand(row: Demand, into: Demand) -> None:
    """Copy a demand, field by field."""
    into.source, into.stages, into.size, into.square = row.source, row.stages, row.size, row.square


@inlined
def rows_to(demands: Demands, target: int) -> Vector[Demand]:
    """A source may have several."""
    if demands.inbound[target].count == _BY_SOURCE:
        _close_up(demands.inbound[target])
    return demands.inbound[target].rows[: demands.inbound[target].count]


@helper
def _close_up(inbound: Inbound) -> None:
    count = 0
    for source, row in enumerate(inbound.rows):
        used, row.source = row.source, source
        copy_demand(row, inbound.rows[count])
        count += used
    inbound.count = count


@helper
def merged_rows(demands: Demands, target: int) -> Vector[Demand]:
    """The demands to a target, merged into one for each source."""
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
