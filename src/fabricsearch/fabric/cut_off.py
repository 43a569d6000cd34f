"""The servers that a job must do without when any links are down.

As for one switch in `losses`, two members are *parted* if they shared an island and now share none.
Here the larger sets of like members stay, which is nearly always the least loss.
"""

from functools import reduce
from operator import or_

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.graph import Graph, Integers, components, count_distinct, gpu_rows

Flags = NDArray[np.bool_]


class Parting:
    """A wiring's islands, before and after some of its links went down."""

    def __init__(self, whole: Graph, damaged: Graph, cluster: Cluster, forwarding: bool) -> None:
        self._size, self._gpus = cluster.gpus_per_server, whole.gpus
        self._by_port = cluster.nic_failover == "port"
        self._contacts = [_contacts(graph, forwarding) for graph in (whole, damaged)]

    def lost_servers(self, used: Flags | None = None) -> Flags:
        """Among all GPUs, or those that are `used`."""
        size, lost = self._size, np.zeros(self._gpus // self._size, np.bool_)
        used = np.ones(self._gpus, np.bool_) if used is None else used
        if np.count_nonzero(of_servers := np.asarray(used.reshape(-1, size).any(axis=1))) > 1:
            if self._by_port:
                self._lose(1, used, lost)
            self._lose(size, of_servers & ~lost, lost)  # A GPU with no cable borrows a port.
        return lost

    def _lose(self, gpus: int, wanted: Flags, lost: Flags) -> None:
        """Add to `lost` what parts the `wanted` members, which have so many GPUs each."""
        tables = [_by_member(gpu // gpus, island, len(wanted)) for gpu, island in self._contacts]
        members = np.flatnonzero(wanted & (tables[0][:, 0] >= 0))
        rows = np.ascontiguousarray(np.hstack(tables)[members])
        _, example, kind, counts = np.unique(
            rows.view(f"V{rows.itemsize * rows.shape[1]}").ravel(), True, True, True
        )
        of_kind = np.split(members[np.argsort(kind, kind="stable")], counts.cumsum()[:-1])
        kept: list[tuple[int, int]] = []
        for each in np.lexsort((example, -counts)).tolist():
            servers = of_kind[each] * gpus // self._size
            before, after = (_bits(table[of_kind[each][0]]) for table in tables)
            if not after or any(before & was and not after & now for was, now in kept):
                lost[servers] = True
            elif not lost[servers].all():
                kept.append((before, after))


def _contacts(graph: Graph, forwarding: bool) -> tuple[Integers, Integers]:
    """For each link to a GPU, that GPU and the island at its other end."""
    split = gpu_rows(graph)
    start = 0 if forwarding else split
    root = components(graph.gpus + graph.switches, graph.a[start:], graph.b[start:])
    root = root.take(graph.b[:split])
    return graph.a[:split], (np.bincount(root) > 0).cumsum().take(root) - 1


def _by_member(member: Integers, island: Integers, members: int) -> Integers:
    """Each member's distinct islands in order, and then -1."""
    islands = int(island.max(initial=0)) + 1
    member, island = np.divmod(
        count_distinct(member.astype(np.int64) * islands + island)[0], islands
    )
    place = np.arange(len(member)) - np.searchsorted(member, member)
    table = np.full((members, int(place.max(initial=0)) + 1), -1, np.int32)
    table[member, place] = island
    return table


def _bits(islands: Integers) -> int:
    return reduce(or_, (1 << island for island in islands.tolist() if island >= 0), 0)
