"""Give every switch a rack, and every cable a length."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.floor import Floor, Grid, Places, Rows, Size, distance_mm, stock_steps
from fabricsearch.fabric.numbering import Groups, ascending, groups_of
from fabricsearch.fabric.packing import ANY_HALL, NO_QUOTAS, Items, Quotas, quotas_for
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.trunks import Trunks
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Hashes, Int32s, Int64s, inner, wrap, zero_hashes, zeros

_SEVERAL_HALLS = -1
"""The row that a switch wants if its neighbours below are not all in one hall."""


class PlacedWiring(NamedTuple):
    """A wiring on its floor."""

    trunks: Trunks
    by_high_end: Groups
    places: Places
    """Each node's rack."""
    steps: Int32s
    """Each trunk's distance plus slack, rounded up to a stock length."""


class Switches(NamedTuple):
    """What each switch takes of a rack. A rack holds the switches of one `plane`."""

    u: Int32s
    watts: Int32s
    plane: Int32s


class _Racks(NamedTuple):
    """What each rack has, and what is taken. A row has `margin` racks beyond each end."""

    rows: Rows
    server_rack: Size
    network_rack: Size
    margin: int
    planes: int
    moves: Places
    taken: Switches
    quotas: Quotas
    """They are empty unless the nearest racks have left no room."""


class _Halls(NamedTuple):
    """How a switch's hall is chosen, if that of its neighbours does not settle it."""

    keeps_leaves: bool
    in_turn: bool
    """If not, the halls take turns only where the cables would be equally long."""
    chosen: Int32s
    """How often each has been."""
    cables_mm: Int64s
    """Scratch, by hall."""


def place(
    trunks: Trunks, tier: Int32s, floor: Floor, switches: Switches | None = None
) -> PlacedWiring:
    """Give each switch the rack with room that is nearest the median of its neighbours below.

    Only switches that face GPUs may stand in server racks. Those whose neighbours are closest
    together choose first, so that a top-of-rack switch gets its own rack. One that joins halls goes
    to the hall where its cables are shortest, or to each in turn if that would overfill a route.
    If one then finds no room, the racks are first shared out by size. Raises Unbuildable if that
    finds none either.
    """
    if switches is None:
        nothing = np.zeros(len(tier), np.int32)
        switches = Switches(nothing + np.int32(floor.switch_u), nothing, nothing)
    below = groups_of(trunks.high, floor.racks + len(tier))
    if floor.site and switches.plane.any():
        _pass_planes_up(switches.plane, floor.racks, tier, below, trunks.low)
    refusals = []
    for in_turn in (False, True):
        places = _places(trunks, below, tier, floor, switches, in_turn)
        try:
            _check_routes(trunks, places, floor)
        except Unbuildable as refusal:
            refusals.append(refusal)
        else:
            steps = _steps(places, floor.grid, floor.slack_mm, trunks.low, trunks.high)
            return PlacedWiring(trunks, below, places, steps)
    raise min(refusals, key=lambda refusal: refusal.excess)


def most_steps(tier: Int32s, floor: Floor) -> int:
    """No cable is longer, wherever `place` puts switches of these tiers on a uniform floor."""
    rows, _, margin = _extent(tier, floor, floor.switch_u)
    across_mm = distance_mm(floor.grid, 0, -margin, rows, floor.racks_per_row + margin)
    return stock_steps(across_mm + floor.slack_mm)


def _places(
    trunks: Trunks, below: Groups, tier: Int32s, floor: Floor, switches: Switches, in_turn: bool
) -> Places:
    grid, site = floor.grid, floor.site
    tallest = floor.switch_u if floor.is_uniform else int(switches.u.max())
    rows, depth, margin = _extent(tier, floor, tallest)
    moves = _moves_by_distance(*grid[:3], rows, depth)
    planes = int(switches.plane.max()) + 1 if site else 1
    keeps_leaves = not site or site.leaves_stay_in_hall

    def placed(quotas: Quotas) -> tuple[Places, int]:
        slots = len(grid.hall) * (grid.racks_per_row + 2 * margin)
        taken = Switches(*np.zeros((3, slots), np.int32))
        room = floor.server_rack, floor.network_rack
        racks = _Racks(floor.rows, *room, margin, planes, moves, taken, quotas)
        by_hall = np.zeros(len(floor.halls), np.int32), np.zeros(len(floor.halls), np.int64)
        halls = _Halls(keeps_leaves, in_turn, *by_hall)
        return _place_tiers(floor.server_racks, tier, grid, switches, racks, halls, below, trunks)

    places, left = placed(NO_QUOTAS)
    if left < 0:
        return places
    refusal = _no_room(floor, switches, tier, left - floor.racks, int(places.row[left]))
    if site and refusal.limit == "network_racks":
        hall, leaves = np.full(len(tier), ANY_HALL), np.flatnonzero(tier == 1)
        if keeps_leaves and len(floor.halls) > 1:
            rack = trunks.low[below.members[below.first[floor.racks + leaves]]]
            hall[leaves] = grid.hall[floor.server_racks.row[rack]]
        if quotas := quotas_for(Items(*switches, hall, tier == 1), floor, margin):
            places, left = placed(quotas)
    if left >= 0:
        raise refusal
    return places


@loop
def _place_tiers(
    servers: Places,
    tier: Int32s,
    grid: Grid,
    switches: Switches,
    racks: _Racks,
    halls: _Halls,
    below: Groups,
    trunks: Trunks,
) -> tuple[Places, int]:
    """Each node's rack, and the node that found none, or else -1."""
    start, left = len(servers.row), -1
    places = Places(zeros(start + len(tier)), zeros(start + len(tier)))
    for rack in range(start):
        places.row[rack], places.column[rack] = servers.row[rack], servers.column[rack]
    while start < len(places.row) and left < 0:
        level, count = tier[start - len(servers.row) :], 1
        while count < len(level) and level[count] == level[0]:
            count += 1
        span_mm = zero_hashes(count)
        _to_medians(places, span_mm, start, grid, racks.margin, below, trunks.low, trunks.rows)
        order, low, links = ascending(span_mm), trunks.low, trunks.links
        left = _take_racks(places, start, order, grid, switches, racks, halls, below, low, links)
        start += count
    return places, left


def _no_room(floor: Floor, sizes: Switches, tier: Int32s, switch: int, row: int) -> Unbuildable:
    stays = tier[switch] == 1 and floor.site and floor.site.leaves_stay_in_hall
    if stays and row == _SEVERAL_HALLS:
        return Unbuildable(
            "leaves_stay_in_hall",
            "a leaf has GPUs in several halls, and site.leaves_stay_in_hall is true",
        )
    where = f" of hall {floor.halls[floor.grid.hall[row]].name}" if stays else ""
    u, watts = floor.network_rack
    power = f" and {sizes.watts[switch]:,} W", f" and {watts / 1000:g} kW"
    return Unbuildable(
        "network_racks",
        f"the network racks{where} ({u} U{power[1] * bool(floor.site)} each) have no room left "
        f"for a switch of {sizes.u[switch]} U{power[0] * bool(floor.site)}",
    )


def _extent(tier: Int32s, floor: Floor, tallest: int) -> tuple[int, int, int]:
    """The rows that a switch may move, its racks past a row's length, and the most past an end."""
    if floor.site:
        margin = int(max(floor.rows.west.max(), floor.rows.east.max()))
        return int(np.bincount(floor.grid.hall).max()), 2 * margin, margin
    rows, slots = len(floor.grid.hall), max(1, floor.network_rack.u // tallest)
    depth = 1 << ceil_div(len(tier), slots * rows).bit_length()
    return rows, depth, int(tier.max()) * (floor.racks_per_row + depth)


@lru_cache(maxsize=256)
def _moves_by_distance(per_row: int, rack_mm: int, row_mm: int, rows: int, depth: int) -> Places:
    """Every move of rows and columns that can reach `depth` racks past a row's end."""
    down, along = np.mgrid[1 - rows : rows, -per_row - depth : per_row + depth + 1].reshape(2, -1)
    zero = np.zeros(1, np.int32)
    one_hall = Grid(per_row, rack_mm, row_mm, zero, zero, zero.astype(np.int64))
    far_mm = distance_mm(one_hall, down, along, 0, 0)  # type: ignore[arg-type]
    order = np.lexsort(np.array([-along, abs(along), abs(down), far_mm]))
    return Places(down[order].astype(np.int32), along[order].astype(np.int32))


def _check_routes(trunks: Trunks, places: Places, floor: Floor) -> None:
    if len(floor.halls) == 1:
        return
    between = np.zeros(len(floor.halls) ** 2, np.int64)
    hall = floor.grid.hall.take(places.row)
    _count_between(between, len(floor.halls), hall, trunks.low, trunks.high, trunks.links)
    floor.routes.check(between)


@loop
def _count_between(
    between: Int64s, halls: int, hall: Int32s, low: Int32s, high: Int32s, links: Int32s
) -> None:
    for trunk in range(len(low)):
        one, other = hall[low[trunk]], hall[high[trunk]]
        if one != other:
            between[min(one, other) * halls + max(one, other)] += links[trunk]


@loop
def _pass_planes_up(plane: Int32s, racks: int, tier: Int32s, below: Groups, low: Int32s) -> None:
    """A switch is in the plane of those below it. Switches that join planes take them in turn."""
    planes, turn = 1, zeros(len(tier))
    for switch in range(len(tier)):
        if tier[switch] == 1:
            planes = max(planes, plane[switch] + 1)
            continue
        first, joins = low[below.members[below.first[racks + switch]]] - racks, False
        for at in range(below.first[racks + switch], below.first[racks + switch + 1]):
            other = low[below.members[at]] - racks
            joins |= tier[other] < tier[switch] and plane[other] != plane[first]
        plane[switch] = turn[first] % planes if joins else plane[first]
        turn[first] += joins


@inner
def _to_medians(
    places: Places,
    span_mm: Hashes,
    start: int,
    grid: Grid,
    margin: int,
    below: Groups,
    low: Int32s,
    weight: Int32s,
) -> None:
    """Put each node of a tier at the median of those below it, and note how far those spread."""
    in_row, in_column = zeros(len(grid.hall)), zeros(grid.racks_per_row + 2 * margin)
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
        span_mm[node - start] = wrap(distance_mm(grid, top, left - margin, bottom, right - margin))
        if grid.hall[top] != grid.hall[bottom]:
            places.row[node] = _SEVERAL_HALLS


@inner
def _median(count: Int32s, least: int, most: int, total: int) -> int:
    """The lower one. The counts are cleared."""
    before, median = (total - 1) // 2, least
    for value in range(least, most + 1):
        before, count[value] = before - count[value], 0
        median += before >= 0
    return median


@inner
def _take_racks(
    places: Places,
    start: int,
    order: Int32s,
    grid: Grid,
    switches: Switches,
    racks: _Racks,
    halls: _Halls,
    below: Groups,
    low: Int32s,
    links: Int32s,
) -> int:
    """Move each node of a tier in turn to a rack. Returns one that finds none, or else -1."""
    is_leaf, count = start == len(places.row) - len(switches.u), len(grid.first_row)
    tried, in_hall = zeros(2 * len(racks.taken.u) * racks.planes), zeros(count)
    for turn in range(len(order)):
        node: int = start + order[turn]
        if places.row[node] >= 0 and _take_nearest(
            places, node, is_leaf, grid, switches, racks, tried
        ):
            continue
        if is_leaf and halls.keeps_leaves:
            return node
        for at in range(below.first[node], below.first[node + 1]):
            if low[below.members[at]] < start:
                in_hall[grid.hall[places.row[low[below.members[at]]]]] += links[below.members[at]]
        _weigh_halls(halls.cables_mm, in_hall, grid.between_mm)
        while True:
            hall = _next_hall(halls)
            if hall < 0:
                return node
            places.row[node], places.column[node] = grid.first_row[hall], 0
            if _take_nearest(places, node, is_leaf, grid, switches, racks, tried):
                halls.chosen[hall] += 1
                break
    return -1


@inner
def _weigh_halls(cables_mm: Int64s, links: Int32s, between_mm: Int64s) -> None:
    """The length on routes of so many links from each hall, to each hall. The links are cleared."""
    for hall in range(len(links)):
        cables_mm[hall] = 0
    for other in range(len(links)):
        for hall in range(len(links)):
            cables_mm[hall] += links[other] * between_mm[other * len(links) + hall]
        links[other] = 0


@inner
def _next_hall(halls: _Halls) -> int:
    """The best that is untried, or -1. It is marked as tried."""
    best, cables_mm = -1, halls.cables_mm
    for hall in range(len(cables_mm)):
        if cables_mm[hall] >= 0 and best < 0:
            best = hall
        elif cables_mm[hall] >= 0:
            longer, fuller = (
                cables_mm[hall] - cables_mm[best],
                halls.chosen[hall] - halls.chosen[best],
            )
            if (fuller if fuller and (halls.in_turn or not longer) else longer) < 0:
                best = hall
    if best >= 0:
        cables_mm[best] = -1
    return best


@inner
def _take_nearest(
    places: Places,
    node: int,
    is_leaf: bool,
    grid: Grid,
    switches: Switches,
    racks: _Racks,
    tried: Int32s,
) -> bool:
    """Move a node to the nearest rack of its hall that has room, if there is one.

    The planes take turns among the network racks. Only in a second round of the moves may a plane
    open another's rack. `tried` has where the last search from each rack ended, and its switch.
    """
    switch, moves = node - len(places.row) + len(switches.u), len(racks.moves.row)
    u, watts, plane = switches.u[switch], switches.watts[switch], switches.plane[switch]
    width, taken = grid.racks_per_row + 2 * racks.margin, racks.taken
    wanted = places.row[node] * width + places.column[node] + racks.margin
    memo = 2 * (wanted * racks.planes + plane)
    is_smaller = u < switches.u[tried[memo + 1]] or watts < switches.watts[tried[memo + 1]]
    sort, quota = racks.quotas
    sorts = len(quota) // len(taken.u)
    first, end = 0 if is_smaller or sorts else tried[memo], moves * min(2, racks.planes)
    tried[memo], tried[memo + 1] = end, switch
    for turn in range(first, end):
        move = turn if turn < moves else turn - moves
        row = places.row[node] + racks.moves.row[move]
        if not 0 <= row < len(grid.hall) or grid.hall[row] != grid.hall[places.row[node]]:
            continue
        column = places.column[node] + racks.moves.column[move]
        number = _network_rack(racks.rows, row, column, grid.racks_per_row)
        if number < 0 and not (is_leaf and 0 <= column < racks.rows.servers[row]):
            continue
        rack = row * width + column + racks.margin
        room = racks.server_rack if number < 0 else racks.network_rack
        if taken.u[rack] + u > room.u or taken.watts[rack] + watts > room.watts:
            continue
        if sorts and not quota[rack * sorts + sort[switch]]:
            continue
        is_free = not taken.u[rack] and (number < 0 or turn >= moves)
        if is_free or plane == (taken.plane[rack] if taken.u[rack] else number % racks.planes):
            places.row[node], places.column[node], tried[memo] = row, column, turn
            taken.u[rack] += u
            taken.watts[rack] += watts
            taken.plane[rack] = plane
            if sorts:
                quota[rack * sorts + sort[switch]] -= 1
            return True
    return False


@inner
def _network_rack(rows: Rows, row: int, column: int, racks_per_row: int) -> int:
    """Its number in its hall, or -1 if none stands there."""
    number: int = -1
    if -rows.west[row] <= column < 0:
        number = rows.earlier[row] - 1 - column
    elif 0 <= column - racks_per_row < rows.east[row]:
        number = rows.earlier[row] + rows.west[row] + column - racks_per_row
    return number


@loop
def _steps(places: Places, grid: Grid, slack_mm: int, low: Int32s, high: Int32s) -> Int32s:
    """A node's trunks to the switches of one rack mostly follow each other."""
    steps: Int32s = zeros(len(low))
    node, row, column, length = -1, 0, 0, 0
    for trunk in range(len(low)):
        other = high[trunk]
        if low[trunk] != node or places.row[other] != row or places.column[other] != column:
            node, row, column = low[trunk], places.row[other], places.column[other]
            run_mm = distance_mm(grid, places.row[node], places.column[node], row, column)
            length = stock_steps(run_mm + slack_mm)
        steps[trunk] = length
    return steps
