"""Give every switch a rack, and every cable a length."""

from bisect import bisect_right
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.floor import Floor, stock_steps
from fabricsearch.fabric.numbering import Groups, groups_of
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.trunks import Trunks
from fabricsearch.kernels.portable import Int32s, Int64s, inner, loop, zeros


class Places(NamedTuple):
    """Each node's rack. Columns below 0, or from `racks_per_row` up, are network racks."""

    row: Int32s
    column: Int32s


class Plan(NamedTuple):
    """A wiring on its floor."""

    trunks: Trunks
    by_high_end: Groups
    places: Places
    steps: Int32s
    """Each trunk's Manhattan distance plus slack, rounded up to a stock length."""


def place(trunks: Trunks, tier: Int32s, floor: Floor) -> Plan:
    """Give each switch the free slot nearest the median rack of its neighbours in the tier below.

    Only switches that face GPUs may stand in server racks. Those whose neighbours are closest
    together choose first, so that a top-of-rack switch gets its own rack.
    """
    nodes, (rows, depth, margin) = floor.racks + len(tier), _extent(tier, floor)
    places = Places(*np.divmod(np.arange(nodes, dtype=np.int32), np.int32(floor.racks_per_row)))
    below, tiers = groups_of(trunks.high, nodes), tier.tolist()
    moves = _moves_by_distance(floor, rows, depth)
    taken = np.zeros(rows * (floor.racks_per_row + 2 * margin), np.int32)
    starts = [floor.racks + bisect_right(tiers, level) for level in range(tiers[-1] + 1)]
    for start, end in pairwise(starts):
        span_mm = np.empty(end - start, np.int64)
        _to_medians(places, span_mm, start, floor, margin, below, trunks.low, trunks.rows)
        _take_slots(places, start, span_mm.argsort(kind="stable"), floor, moves, taken, margin)
    return Plan(trunks, below, places, _steps(places, floor, trunks.low, trunks.high))


def most_steps(tier: Int32s, floor: Floor) -> int:
    """No cable is longer, wherever `place` puts switches of these tiers."""
    rows, _, margin = _extent(tier, floor)
    along_mm = (floor.racks_per_row + 2 * margin) * floor.rack_pitch_mm
    return stock_steps(rows * floor.row_pitch_mm + along_mm + floor.slack_mm)


def _extent(tier: Int32s, floor: Floor) -> tuple[int, int, int]:
    """The rows, the network racks that each needs, and the most racks past its end in any plan."""
    rows = ceil_div(floor.racks, floor.racks_per_row)
    depth = 1 << ceil_div(len(tier), floor.network_rack_slots * rows).bit_length()
    return rows, depth, int(tier.max()) * (floor.racks_per_row + depth)


@lru_cache(maxsize=256)
def _moves_by_distance(floor: Floor, rows: int, depth: int) -> Places:
    """Every move of rows and columns that can reach `depth` racks past a row's end."""
    columns = floor.racks_per_row + depth
    down, along = np.mgrid[1 - rows : rows, -columns : columns + 1].reshape(2, -1)
    distance_mm = np.abs(down) * floor.row_pitch_mm + np.abs(along) * floor.rack_pitch_mm
    order = np.lexsort((-along, np.abs(along), np.abs(down), distance_mm))
    return Places(down[order].astype(np.int32), along[order].astype(np.int32))


@loop
def _to_medians(
    places: Places,
    span_mm: Int64s,
    start: int,
    floor: Floor,
    margin: int,
    below: Groups,
    low: Int32s,
    weight: Int32s,
) -> None:
    """Put each node of a tier at the median of those below it, and note how far those spread."""
    in_row, in_column = zeros(floor.racks), zeros(floor.racks_per_row + 2 * margin)
    for node in range(start, start + len(span_mm)):
        top, bottom, left, right, total = len(in_row), 0, len(in_column), 0, 0
        for at in range(below.first[node], below.first[node + 1]):
            trunk = below.members[at]
            if low[trunk] < start:
                row, column = places.row[low[trunk]], places.column[low[trunk]] + margin
                in_row[row] += weight[trunk]
                in_column[column] += weight[trunk]
                top, bottom, total = min(top, row), max(bottom, row), total + weight[trunk]
                left, right = min(left, column), max(right, column)
        places.row[node] = _median(in_row, top, bottom, total)
        places.column[node] = _median(in_column, left, right, total) - margin
        down_mm, along_mm = (
            (bottom - top) * floor.row_pitch_mm,
            (right - left) * floor.rack_pitch_mm,
        )
        span_mm[node - start] = down_mm + along_mm


@inner
def _median(count: Int32s, least: int, most: int, total: int) -> int:
    """The lower one. The counts are cleared."""
    before, median = (total - 1) // 2, least
    for value in range(least, most + 1):
        before, count[value] = before - count[value], 0
        median += before >= 0
    return median


@loop
def _take_slots(
    places: Places,
    start: int,
    order: Int64s,
    floor: Floor,
    moves: Places,
    taken: Int32s,
    margin: int,
) -> None:
    """Move each node of a tier in turn to the nearest free slot."""
    width, tried = floor.racks_per_row + 2 * margin, zeros(len(taken))
    server_racks = start == floor.racks
    for turn in range(len(order)):
        node = start + order[turn]
        wanted = places.row[node] * width + places.column[node] + margin
        for move in range(tried[wanted], len(moves.row)):
            row, column = (
                places.row[node] + moves.row[move],
                places.column[node] + moves.column[move],
            )
            rack = row * width + column + margin
            if 0 <= rack < len(taken) and taken[rack] < _slots(floor, row, column, server_racks):
                places.row[node], places.column[node], tried[wanted] = row, column, move
                taken[rack] += 1
                break


@inner
def _slots(floor: Floor, row: int, column: int, server_racks: bool) -> int:
    if not 0 <= column < floor.racks_per_row:
        return floor.network_rack_slots
    built = row * floor.racks_per_row + column < floor.racks
    return floor.server_rack_slots if server_racks and built else 0


@loop
def _steps(places: Places, floor: Floor, low: Int32s, high: Int32s) -> Int32s:
    steps: Int32s = zeros(len(low))
    for trunk in range(len(low)):
        down = abs(places.row[low[trunk]] - places.row[high[trunk]])
        along = abs(places.column[low[trunk]] - places.column[high[trunk]])
        run_mm = down * floor.row_pitch_mm + along * floor.rack_pitch_mm
        steps[trunk] = stock_steps(run_mm + floor.slack_mm)
    return steps
