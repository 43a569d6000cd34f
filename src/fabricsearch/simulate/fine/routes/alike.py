"""The loads that no seed moves, kept once for all the resources that every transfer loads alike.

Of 100,000 resources and more, only a few hundred differ, but for links that carry hashed flows.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.routes.resources import MESSAGE, OnServers, OwnResources, add_rows
from fabricsearch.simulate.routing.keys import (
    Keys,
    firsts_of,
    mix,
    numbered,
    row_keys,
    scrambled,
)
from fabricsearch.simulate.routing.network import NONE, Indices, group_by
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats


class Alike(NamedTuple):
    """Some resources, numbered so that those which are alike share a number."""

    number: Indices
    example: Indices
    loads: Uses
    """Each transfer's messages on those numbers. They add up."""


def alike_on_servers(parts: Sequence[OnServers], own: OwnResources, transfers: int) -> Alike:
    """Of the GPUs' own resources, indexed by server."""
    starts = firsts_of(np.array([len(part.loads) for part in parts]))
    shifted = (part._replace(row=part.row + at) for part, at in zip(parts, starts, strict=False))
    transfer, server, row, loads = map(np.concatenate, zip(*shifted, strict=True))
    width, factor = own.keys.shape[1], scrambled(np.arange(transfers)) | np.uint64(1)
    entries, keys = OnServers(transfer, server, row, loads), own.server_keys.copy()
    _add_keys(entries, factor, scrambled(row_keys(loads)), keys)
    kind, servers = numbered(keys)
    kept = np.flatnonzero((servers.take(kind) == np.arange(len(kind))).take(server))
    first, order = group_by(transfer.take(kept), transfers)
    transfer, server, row = (column.take(kept.take(order)) for column in (transfer, server, row))
    keys = own.keys.take(servers, axis=0)
    add_rows(keys, kind.take(server), scrambled(loads) * (loads > 0), row, factor.take(transfer))
    number, place = numbered(keys.ravel())
    number = number.reshape(-1, width).take(kind, axis=0).ravel()
    example = servers[place // width] * width + place % width
    resource = np.full(own.keys.shape, NONE, np.int32)
    resource.flat[example] = np.arange(len(example))
    most = np.bincount(example // width, minlength=len(kind)).take(server).sum() + 1
    found = Uses(np.zeros(transfers + 1, np.int32), np.empty(most, np.int32), np.empty(most))
    _list_loads(first, server, row, loads / MESSAGE, resource, found)
    return Alike(number, example, found.used(transfers))


@kernel
def _add_keys(entries: OnServers, of_transfer: Keys, of_row: Keys, of_server: Keys) -> None:
    for entry in range(len(entries.row)):
        key = of_transfer[np.uint32(entries.transfer[entry])]
        of_server[np.uint32(entries.server[entry])] += key * of_row[np.uint32(entries.row[entry])]


@kernel
def _list_loads(
    first: Indices, server: Indices, row: Indices, loads: Floats, resource: Indices, out: Uses
) -> None:
    """Those that are above 0 and on a `resource`, which is indexed by server."""
    count = np.uint64(0)
    for transfer in range(len(first) - 1):
        for entry in range(np.uint32(first[transfer]), np.uint32(first[transfer + 1])):
            own, messages = resource[np.uint32(server[entry])], loads[np.uint32(row[entry])]
            for column in range(len(own)):
                out.resource[count], out.usage[count] = own[column], messages[column]
                count += np.uint64((own[column] != NONE) & (messages[column] > 0))
        out.first[transfer + 1] = count


@kernel
def add_load_keys(uses: Uses, first_transfer: int, keys: Keys) -> None:
    """Add each use to its resource's key. Amounts that agree in single precision count as equal."""
    for transfer in range(len(uses.first) - 1):
        salt = np.uint64(first_transfer + transfer) << np.uint64(32)
        for use in range(np.uint32(uses.first[transfer]), np.uint32(uses.first[transfer + 1])):
            bits = np.float32(uses.usage[use]).view(np.uint32)
            keys[np.uint32(uses.resource[use])] += mix(salt, int(bits))
