"""The loads that no seed moves, kept once for all the resources that every transfer loads alike.

Of 100,000 resources and more, only a few hundred differ, but for links that carry hashed flows.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.routes.resources import MESSAGE, OnServers, add_rows
from fabricsearch.simulate.routing.keys import (
    Keys,
    firsts_of,
    mix,
    numbered,
    row_keys,
    scrambled,
)
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats


class Entries(NamedTuple):
    """Messages that transfers put on resources, in any order. They add up."""

    transfer: Indices
    resource: Indices
    messages: Floats


class Alike(NamedTuple):
    """Some resources, numbered so that those which are alike share a number."""

    number: Indices
    example: Indices
    loads: Entries
    """On those numbers."""


def alike_on_servers(parts: Sequence[OnServers], bytes_per_s: Floats, apart: bool) -> Alike:
    """Of the GPUs' own resources, whose speeds are indexed by server. `apart` merges none."""
    starts = firsts_of(np.array([len(part.loads) for part in parts]))
    shifted = (part._replace(row=part.row + at) for part, at in zip(parts, starts, strict=False))
    transfer, server, row, loads = map(np.concatenate, zip(*shifted, strict=True))
    speeds, factor = bytes_per_s.astype(np.uint64), scrambled(transfer) | np.uint64(1)
    width = speeds.shape[1]
    if apart:
        number = example = np.arange(speeds.size, dtype=np.int32)
    else:
        keys = row_keys(speeds)
        np.add.at(keys, server, factor * scrambled(row_keys(loads)).take(row))
        kind, servers = numbered(keys)
        own = np.flatnonzero(servers.take(kind).take(server) == server)
        transfer, server, row = transfer[own], server[own], row[own]
        keys = np.zeros((len(servers), width), np.uint64)
        add_rows(keys, kind.take(server), scrambled(loads) * (loads > 0), row, factor[own])
        number, first = numbered(keys.ravel(), speeds[servers].ravel())
        number = number.reshape(-1, width).take(kind, axis=0).ravel()
        example = servers[first // width] * width + first % width
    is_example = np.zeros(speeds.shape, np.bool_)
    is_example.flat[example] = True
    most = np.minimum(is_example.sum(axis=1).take(server), (loads > 0).sum(axis=1).take(row))
    room = int(most.sum()) + 1
    found = Entries(np.empty(room, np.int32), np.empty(room, np.int32), np.empty(room))
    resource = np.where(is_example, number.reshape(speeds.shape), np.int32(NONE))
    count = _list_loads(transfer, server, row, loads / MESSAGE, resource, found)
    return Alike(number, example, Entries._make(column[:count] for column in found))


@kernel
def _list_loads(
    transfer: Indices, server: Indices, row: Indices, loads: Floats, resource: Indices, out: Entries
) -> int:
    """Those that are above 0 and on a `resource`, which is indexed by server. Returns how many."""
    count = np.uint64(0)
    for entry in range(len(row)):
        own, messages = resource[np.uint32(server[entry])], loads[np.uint32(row[entry])]
        for column in range(len(own)):
            out.transfer[count], out.resource[count] = transfer[entry], own[column]
            out.messages[count] = messages[column]
            count += np.uint64((own[column] != NONE) & (messages[column] > 0))
    return int(count)


@kernel
def add_load_keys(uses: Uses, first_transfer: int, keys: Keys) -> None:
    """Add each use to its resource's key. Amounts that agree in single precision count as equal."""
    for transfer in range(len(uses.first) - 1):
        salt = np.uint64(first_transfer + transfer) << np.uint64(32)
        for use in range(np.uint32(uses.first[transfer]), np.uint32(uses.first[transfer + 1])):
            bits = np.float32(uses.usage[use]).view(np.uint32)
            keys[np.uint32(uses.resource[use])] += mix(salt, int(bits))
