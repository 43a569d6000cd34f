"""Classes of servers that are wired alike."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import NONE, Groups, Indices, group_by
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.keys import Keys, mix, number_keys, plus, row_keys


class Servers(NamedTuple):
    """Servers of one class have the same ports on the same leaves. Arrays are indexed by class."""

    class_of: Indices
    """Indexed by server."""
    places: Indices
    """How many distinct leaves it has."""
    leaves: Indices
    """Those leaves, in the order that the ports meet them."""
    place: Indices
    """For each port of each GPU, its leaf's place in `leaves`."""
    shape: Keys
    """Equal if the ports have the same places and speeds, whichever the leaves are."""
    on_leaf: Groups
    """For each leaf, where it stands in the flattened `leaves`. Places not in use come last."""
    tokens: Keys
    """Arbitrary odd numbers, two for each place."""


def server_classes(ports: Ports, leaves: int) -> Servers:
    """Sort the servers into classes."""
    servers = len(ports.leaf) // ports.gpus_per_server
    leaf, gbps = ports.leaf.reshape(servers, -1), ports.gbps.reshape(servers, -1)
    class_of, example = number_keys(_server_keys(leaf, gbps))
    count, listed, place = _list_leaves(leaf[example], leaves)
    listed = np.ascontiguousarray(listed[:, : count.max()])
    in_use = np.arange(listed.shape[1]) < count[:, None]
    on_leaf = group_by(np.where(in_use, listed, np.int32(leaves)).ravel(), leaves + 1)
    shape = row_keys(np.hstack([place, gbps[example]]))
    tokens = row_keys(np.arange(2 * listed.shape[1], dtype=np.int32).reshape(-1, 1)) | 1
    return Servers(class_of, count, listed, place, shape, on_leaf, tokens)


@kernel
def _server_keys(leaf: Indices, gbps: Indices) -> Keys:
    """A sum, unlike `row_keys`, need not wait for each port in turn."""
    keys = np.empty(len(leaf), np.int64)
    for server in range(len(leaf)):
        key = 0
        for port in range(leaf.shape[1]):
            key = plus(
                key, mix(port + 1, int(np.int64(leaf[server, port])) << 32 | gbps[server, port])
            )
        keys[server] = key
    return keys


@kernel
def _list_leaves(leaf: Indices, leaves: int) -> tuple[Indices, Indices, Indices]:
    count, place_of = np.zeros(len(leaf), np.int32), np.zeros(leaves, np.int32)
    listed, place = leaf.copy(), leaf.copy()
    for row in range(len(leaf)):
        for port in range(leaf.shape[1]):
            end = leaf[row, port]
            if end != NONE:
                if place_of[end] >= count[row] or listed[row, place_of[end]] != end:
                    place_of[end], listed[row, count[row]] = count[row], end
                    count[row] += 1
                place[row, port] = place_of[end]
    return count, listed, place
