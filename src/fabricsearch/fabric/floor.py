"""The floor plan: where each device stands, and how long each cable is.

Servers fill racks in rank order, row by row. Network racks stand beyond both ends of each row.
Prices play no part, so a new quote moves nothing.
"""

from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.shape import ceil_div

STEPS_PER_M = 2
"""Lengths are counted in steps of half a metre."""
_HALF_METRE_STOCK_M = 3

_Rack = tuple[int, int]


class Floor(NamedTuple):
    """Everything about a cluster that decides a cable's length."""

    gpus: int
    gpus_per_rack: int
    racks: int
    racks_per_row: int
    rack_pitch_mm: int
    row_pitch_mm: int
    slack_mm: int
    server_rack_slots: int
    network_rack_slots: int


class Places(NamedTuple):
    """Each node's rack. Columns below 0, or from `racks_per_row` up, are network racks."""

    row: Integers
    column: Integers


def floor_of(cluster: Cluster) -> Floor:
    """The cluster's room, in whole numbers."""
    gpus_per_rack = min(cluster.gpus, cluster.gpus_per_server * cluster.servers_per_rack)
    racks = ceil_div(cluster.gpus, gpus_per_rack)
    return Floor(
        gpus=cluster.gpus,
        gpus_per_rack=gpus_per_rack,
        racks=racks,
        racks_per_row=min(racks, cluster.racks_per_row),
        rack_pitch_mm=round(cluster.rack_pitch_m * 1000),
        row_pitch_mm=round(cluster.row_pitch_m * 1000),
        slack_mm=round(cluster.cable_slack_m * 1000),
        server_rack_slots=cluster.switch_space_u // cluster.switch_height_u,
        network_rack_slots=max(1, cluster.network_rack_u // cluster.switch_height_u),
    )


def place(graph: Graph, tiers: Integers, floor: Floor) -> Places:
    """Give each switch the free slot nearest the median rack of its neighbours in the tier below.

    Only switches that face GPUs may stand in server racks. Those whose neighbours are closest
    together choose first, so that a top-of-rack switch gets its own rack.
    """
    rack = np.arange(graph.gpus + graph.switches) // floor.gpus_per_rack
    places = Places(*np.divmod(rack, floor.racks_per_row))
    room = _Room(floor, graph.switches)
    tier_a, tier_b = tiers.take(graph.a), tiers.take(graph.b)
    for tier in range(1, int(tiers.max()) + 1):
        # In canonical order a lower tier has lower numbers, so it is a row's `a` end.
        rows = (tier_b == tier) & (tier_a < tier)
        switches = np.flatnonzero(tiers == tier)
        below, switch = graph.a[rows], graph.b[rows] - switches[0]
        row, row_span = _median_and_span(switch, places.row.take(below))
        column, column_span = _median_and_span(switch, places.column.take(below))
        span_mm = row_span * floor.row_pitch_mm + column_span * floor.rack_pitch_mm
        order = np.argsort(span_mm, kind="stable")
        chosen = room.take(row[order], column[order], server_racks=tier == 1)
        places.row[switches[order]], places.column[switches[order]] = chosen.T
    return places


def cable_steps(graph: Graph, places: Places, floor: Floor) -> Integers:
    """Each row's Manhattan distance plus slack, rounded up to a stock length."""
    y_mm, x_mm = places.row * floor.row_pitch_mm, places.column * floor.rack_pitch_mm
    run_mm = np.abs(y_mm.take(graph.a) - y_mm.take(graph.b))
    run_mm += np.abs(x_mm.take(graph.a) - x_mm.take(graph.b))
    return stock_steps(run_mm + floor.slack_mm)


def stock_steps(run_mm: Integers) -> Integers:
    """Stock cables come in half metres up to 3 m, and then in whole metres."""
    step_mm = 1000 // STEPS_PER_M
    steps = np.maximum(1, (run_mm + (step_mm - 1)) // step_mm)
    rounded: Integers = steps + (steps & (steps > _HALF_METRE_STOCK_M * STEPS_PER_M))
    return rounded


def _median_and_span(group: Integers, values: Integers) -> tuple[Integers, Integers]:
    least = values.min()
    width = int(values.max() - least) + 1
    keys = group * np.int64(width) + (values - least)
    if keys.max() < 2**16:  # numpy has a radix sort for these.
        keys = keys.astype(np.uint16)
    ordered = np.sort(keys, kind="stable").astype(np.int64, copy=False)
    groups = np.arange(int(ordered[-1]) // width + 2)
    bounds = np.searchsorted(ordered, groups * width)
    first, last = bounds[:-1], bounds[1:] - 1
    return ordered[(first + last) // 2] % width + least, ordered[last] - ordered[first]


class _Room:
    """The slots that switches have taken so far."""

    def __init__(self, floor: Floor, switches: int) -> None:
        self._floor = floor
        self._rows = ceil_div(floor.racks, floor.racks_per_row)
        depth = ceil_div(switches, floor.network_rack_slots * self._rows)
        self._moves = _moves_by_distance(floor, self._rows, 1 << depth.bit_length())
        self._taken: dict[_Rack, int] = {}

    def take(self, rows: Integers, columns: Integers, server_racks: bool) -> Integers:
        """Take, in turn, the free slot nearest each wanted rack. Returns a row and column each."""
        firsts = np.flatnonzero(
            np.append(True, (rows[1:] != rows[:-1]) | (columns[1:] != columns[:-1]))
        )
        runs = zip(rows[firsts].tolist(), columns[firsts].tolist(), strict=True)
        nearby: dict[_Rack, Iterator[tuple[_Rack, int]]] = {}
        nearest: dict[_Rack, tuple[_Rack, int]] = {}
        shares: list[int] = []
        taken = self._taken
        for wanted, (first, end) in zip(runs, pairwise([*firsts.tolist(), len(rows)]), strict=True):
            if wanted not in nearby:
                nearby[wanted] = self._racks_near(wanted, server_racks)
                nearest[wanted] = next(nearby[wanted])
            while first < end:
                rack, slots = nearest[wanted]
                if count := min(end - first, slots - (used := taken.get(rack, 0))):
                    taken[rack], first = used + count, first + count
                    shares += *rack, count
                else:
                    nearest[wanted] = next(nearby[wanted])
        table = np.array(shares).reshape(-1, 3)
        return np.repeat(table[:, :2], table[:, 2], axis=0)

    def _racks_near(self, wanted: _Rack, server_racks: bool) -> Iterator[tuple[_Rack, int]]:
        """From the nearest on, each with its slots."""
        floor = self._floor
        for rows, columns in self._moves:
            row, column = rack = wanted[0] + rows, wanted[1] + columns
            if not 0 <= row < self._rows:
                continue
            if not 0 <= column < floor.racks_per_row:
                yield rack, floor.network_rack_slots
            elif server_racks and row * floor.racks_per_row + column < floor.racks:
                yield rack, floor.server_rack_slots


@lru_cache(maxsize=16)
def _moves_by_distance(floor: Floor, rows: int, depth: int) -> list[_Rack]:
    """Every move of rows and columns that can reach `depth` racks past a row's end."""
    columns = floor.racks_per_row + depth
    down, along = np.mgrid[1 - rows : rows, -columns : columns + 1].reshape(2, -1)
    distance_mm = np.abs(down) * floor.row_pitch_mm + np.abs(along) * floor.rack_pitch_mm
    order = np.lexsort((-along, np.abs(along), np.abs(down), distance_mm))
    return list(zip(down[order].tolist(), along[order].tolist(), strict=True))
