"""Share out a site's racks by the switches' sizes alone, for when the nearest racks leave no room.

Switches of one size, plane and hall are a *sort*. Each rack gets a quota of each sort, and placing
then chooses among those by distance. It is bin packing, so a few usual rules are tried in turn.
"""

from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.floor import Floor
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.sorting import numbered_rows
from fabricsearch.kernels.portable import Int32s

ANY_HALL = -1


class Quotas(NamedTuple):
    """Switch v is of `sort[v]`. By rack and sort, `left` has how many more the rack may take."""

    sort: Int32s
    left: Int32s


NO_QUOTAS = Quotas(np.zeros(0, np.int32), np.zeros(0, np.int32))


class Items(NamedTuple):
    """A column has every switch. Only leaves may stand in server racks."""

    u: Integers
    watts: Integers
    plane: Integers
    hall: Integers
    is_leaf: Integers


class _Bins(NamedTuple):
    """A column has every place of every row, whether or not a rack stands there."""

    u: Integers
    watts: Integers
    hall: Integers
    is_for_servers: NDArray[np.bool_]


def quotas_for(items: Items, floor: Floor, margin: int) -> Quotas | None:
    """Return None if no rule finds room. A row has `margin` places beyond each end."""
    bins, (sort, example) = _bins(floor, margin), numbered_rows(*items)
    for some, among in (True, True), (items.is_leaf == 0, bins.is_for_servers == 0):
        if any(
            (own * some).sum() > (room * among).sum()
            for own, room in zip(items[:2], bins[:2], strict=True)
        ):
            return None
    sorts, numbers = Items(*(own[example] for own in items)), np.bincount(sort)
    is_bound, sizes = sorts.hall != ANY_HALL, (sorts.u, sorts.watts)
    keys = product((1, -1), (0 * is_bound, is_bound))
    orders = (np.lexsort((is_bound, *sizes[::-step], first))[::-1] for step, first in keys)
    for is_spread, in_turn in product((False, True), dict.fromkeys(map(tuple, orders))):
        if (left := _packed(sorts, numbers, in_turn, bins, is_spread)) is not None:
            return Quotas(sort.astype(np.int32), left.ravel())
    return None


def _bins(floor: Floor, margin: int) -> _Bins:
    column, per_row = np.arange(-margin, floor.racks_per_row + margin), floor.racks_per_row
    servers, west, east, _ = (own[:, None] for own in floor.rows)
    is_for_servers = ((column >= 0) & (column < servers)).ravel()
    is_network = (column >= -west) & (column < 0) | (column >= per_row) & (column < per_row + east)
    u, watts = (
        is_for_servers * small + is_network.ravel() * large
        for small, large in zip(floor.server_rack, floor.network_rack, strict=True)
    )
    return _Bins(u, watts * (u > 0), floor.grid.hall.repeat(len(column)), is_for_servers)


def _packed(
    sorts: Items, numbers: Integers, in_turn: tuple[int, ...], bins: _Bins, is_spread: bool
) -> Int32s | None:
    """Leaves fill the server racks first. Then each sort fills racks in turn, or is spread."""
    quota, left = np.zeros((len(bins.u), len(numbers)), np.int32), numbers.copy()
    u, watts, plane = bins.u.copy(), bins.watts.copy(), np.full(len(bins.u), -1)
    for in_servers, sort in product((True, False), in_turn):
        own = Items(*(each[sort] for each in sorts))
        is_open = (bins.is_for_servers == in_servers) & ((plane < 0) | (plane == own.plane))
        is_open &= (own.hall == ANY_HALL) | (bins.hall == own.hall)
        is_open &= bool(own.is_leaf or not in_servers)
        room = np.minimum(u // own.u, watts // own.watts if own.watts else u) * is_open
        taken = _spread(room, left[sort]) if is_spread else _filled(room, left[sort])
        quota[:, sort] += taken
        left[sort] -= taken.sum()
        u, watts = u - taken * own.u, watts - taken * own.watts
        plane[taken > 0] = own.plane
        if left[sort] and not in_servers:
            return None
    return quota


def _filled(room: Integers, number: int) -> Integers:
    """Return what each rack takes if they are filled in turn."""
    return np.asarray(np.clip(number - (room.cumsum() - room), 0, room))


def _spread(room: Integers, number: int) -> Integers:
    """Return what each rack takes if every switch goes where there is room for most."""
    level = int(room.max())
    while level and np.maximum(0, room - level + 1).sum() <= number:
        level -= 1
    taken = np.maximum(0, room - level)
    return taken + _filled((room >= level) * min(1, level), number - int(taken.sum()))
