"""Sort the messages of some traffic into groups of servers, and the servers into roles."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.routing.keys import Keys, mix, numbered
from fabricsearch.simulate.routing.network import NONE, Indices, group_by
from fabricsearch.simulate.workload.traffic import Traffic

Role = NDArray[np.bool_]
"""By batch, sending or receiving, and GPU. In a batch every sender sends to every receiver."""


class Seating(NamedTuple):
    """Rows with the same servers are the batches of a group. A seat is a server's part in one."""

    group: Indices
    """By seat, like the next two."""
    server: Indices
    role: Indices
    roles: list[Role]
    masks: Indices
    """By sending or receiving, and server: the lanes for which it does."""


def seating_of(traffic: Traffic, size: int, servers: int, lane: Indices) -> Seating:
    """On so many servers of `size` GPUs. `lane` has each stage's."""
    gpus = _rows(traffic)
    group, examples = numbered(_row_keys(gpus // np.int32(size)))
    first, rows = group_by(group, len(examples))
    seats, keys = np.empty((2, gpus.size), np.int32), np.zeros(gpus.size, np.uint64)
    masks, bits = np.zeros((2, servers), np.int32), (1 << lane).take(traffic.stage)
    count = _take_seats(gpus, bits, size, first, rows, seats, keys, masks)
    (group, server), (role, examples) = seats[:, :count], numbered(keys[:count])
    roles = np.zeros((len(examples), np.diff(first).max(), 2, size), np.bool_)
    for own, seat in zip(roles, examples.tolist(), strict=True):
        place = gpus[rows[first[group[seat]] : first[group[seat] + 1]]] - server[seat] * size
        batch, column = np.nonzero((place >= 0) & (place < size))
        own[batch, column // traffic.senders.shape[1], place[batch, column]] = True
    return Seating(group, server, role, [*roles], masks)


def traffic_key(traffic: Traffic) -> int:
    """For its rows and their stages, in any order."""
    return int(_row_keys(_rows(traffic, traffic.stage[:, None])).sum())


def _rows(traffic: Traffic, *more: Indices) -> Indices:
    rows = np.concatenate([traffic.senders, traffic.receivers, *more], axis=1, dtype=np.int32)
    return np.ascontiguousarray(rows)


def _row_keys(table: Indices) -> Keys:
    keys = np.zeros(len(table), np.uint64)
    _write_row_keys(table, keys)
    return keys


@kernel
def _write_row_keys(table: Indices, keys: Keys) -> None:
    for column in range(table.shape[1]):
        for row in range(len(table)):
            keys[row] = mix(keys[row], int(table[row, column]))


@kernel
def _take_seats(
    gpus: Indices,
    lane_bits: Indices,
    size: int,
    first: Indices,
    rows: Indices,
    seats: Indices,
    keys: Keys,
    masks: Indices,
) -> int:
    """Write each seat's group and server, and a key for its role. Returns their number."""
    seat_of, count, width = np.full(masks.shape[1], NONE), 0, gpus.shape[1]
    for group in range(len(first) - 1):
        earlier = count
        for batch in range(first[group + 1] - first[group]):
            row = rows[first[group] + batch]
            for column in range(width):
                server, side = np.uint32(gpus[row, column]) // np.uint32(size), 2 * column >= width
                if seat_of[server] < earlier:
                    seats[0, count], seats[1, count], seat_of[server] = group, server, count
                    count += 1
                place = (2 * batch + side - np.int64(server)) * size + gpus[row, column]
                keys[seat_of[server]] += mix(np.uint64(0), place)
                masks[np.int64(side), server] |= lane_bits[row]
    return count
