"""Sort the messages of some traffic into groups of servers, and the servers into roles."""

from collections.abc import Iterable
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


def seating_of(traffic: Traffic, size: int, servers: int, known: dict[object, Seating]) -> Seating:
    """On so many servers of `size` GPUs. A job's loads repeat its traffic, so some are `known`."""
    if (key := (traffic.senders.shape, _keys(*_columns(traffic))[1])) not in known:
        known[key] = _seating_of(traffic, size, servers)
    return known[key]


def masks_of(parts: Iterable[Traffic], size: int, servers: int, lane: Indices) -> Indices:
    """By sending or receiving, and server: the lanes for which it does. `lane` has each stage's."""
    masks = np.zeros((2, servers), np.int32)
    for traffic in parts:
        _mark_lanes(*_columns(traffic), lane, size, masks)
    return masks


def _seating_of(traffic: Traffic, size: int, servers: int) -> Seating:
    gpus = np.ascontiguousarray(np.concatenate(traffic[:2], axis=1, dtype=np.int32))
    server_of = gpus // np.int32(size)
    group, examples = numbered(_row_keys(server_of))
    first, rows = group_by(group, len(examples))
    seats, keys = np.empty((2, gpus.size), np.int32), np.empty(gpus.size, np.uint64)
    count = _take_seats(gpus, server_of, size, servers, first, rows, seats, keys)
    (group, server), (role, examples) = seats[:, :count], numbered(keys[:count])
    roles = np.zeros((len(examples), np.diff(first).max(), 2, size), np.bool_)
    for own, seat in zip(roles, examples.tolist(), strict=True):
        place = gpus[rows[first[group[seat]] : first[group[seat] + 1]]] - server[seat] * size
        batch, column = np.nonzero((place >= 0) & (place < size))
        own[batch, column // traffic.senders.shape[1], place[batch, column]] = True
    return Seating(group, server, role, [*roles])


def traffic_key(traffic: Traffic) -> int:
    """A hash of the traffic's rows and their stages, whatever their order."""
    return int(_keys(*_columns(traffic))[0])


def _columns(traffic: Traffic) -> tuple[Indices, Indices, Indices]:
    senders, receivers, stage = (np.ascontiguousarray(each, np.int32) for each in traffic[:3])
    return senders.ravel(), receivers.ravel(), stage


@kernel
def _keys(senders: Indices, receivers: Indices, stage: Indices) -> tuple[np.uint64, np.uint64]:
    """`traffic_key`, and one for the rows in their order, whatever their stages."""
    width, unordered, ordered = len(senders) // max(1, len(stage)), np.uint64(0), np.uint64(0)
    keys = np.zeros(len(stage), np.uint64)
    for column in range(width):
        for row in range(len(stage)):
            at = np.uint64(row * width + column)
            keys[row] = mix(keys[row], senders[at] << 32 | receivers[at])
    for row in range(len(stage)):
        unordered, ordered = unordered + mix(keys[row], stage[row]), ordered + mix(keys[row], row)
    return unordered, ordered


@kernel
def _mark_lanes(
    senders: Indices, receivers: Indices, stage: Indices, lane: Indices, size: int, masks: Indices
) -> None:
    width = len(senders) // max(1, len(stage))
    for side, gpus in enumerate((senders, receivers)):
        for column in range(width):
            for row in range(len(stage)):
                server = np.uint32(gpus[np.uint64(row * width + column)]) // np.uint32(size)
                masks[side, server] |= 1 << lane[np.uint32(stage[row])]


@kernel
def _row_keys(table: Indices) -> Keys:
    keys = np.zeros(len(table), np.uint64)
    for column in range(0, table.shape[1], 2):
        for row in range(len(table)):
            keys[row] = mix(keys[row], table[row, column] << 32 | table[row, column + 1])
    return keys


@kernel
def _take_seats(
    gpus: Indices,
    server_of: Indices,
    size: int,
    servers: int,
    first: Indices,
    rows: Indices,
    seats: Indices,
    keys: Keys,
) -> int:
    """Write each seat's group and server, and a key for its role. Returns their number."""
    seat_of, count, width = np.full(servers, NONE), 0, gpus.shape[1]
    for group in range(len(first) - 1):
        earlier = count
        for batch in range(first[group + 1] - first[group]):
            row = np.uint32(rows[first[group] + batch])
            for column in range(width):
                server, side = np.uint32(server_of[row, column]), 2 * column >= width
                if seat_of[server] < earlier:
                    seats[0, count], seats[1, count], seat_of[server] = group, server, count
                    keys[count], count = 0, count + 1
                place = (2 * batch + side - np.int64(server)) * size + gpus[row, column]
                keys[np.uint32(seat_of[server])] += mix(np.uint64(0), place)
    return count
