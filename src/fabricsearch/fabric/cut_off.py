"""The servers that a job must do without when any links or GPUs are down.

As for one switch in `losses` and `pairing`, two members are *parted* if they shared an island and
now share none. Where ports pair by position, two GPUs that had all their ports must share one in
the same position. The fewest servers are lost that leave no two members parted.
"""

from collections.abc import Iterable
from functools import cached_property, reduce
from itertools import compress
from operator import or_
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.canonical import Wiring
from fabricsearch.fabric.graph import Graph, Integers, components, count_distinct, gpu_rows
from fabricsearch.fabric.losses import most_kept
from fabricsearch.fabric.positions import EMPTY, most_ports, of_ports, port_rows

Flags = NDArray[np.bool_]

_MOST_KINDS = 256
"""Among more kinds of member, the larger sets stay, and no lesser loss is searched for."""


class _Touched(NamedTuple):
    """The islands of one kind of member, as sets of bits."""

    before: int
    after: int
    in_position: int
    """Each island with the position that reaches it, or 0 if its ports pair freely."""

    def is_parted_from(self, other: "_Touched") -> bool:
        if self.in_position and other.in_position:
            return bool(self.before & other.before) and not self.in_position & other.in_position
        return bool(self.before & other.before) and not self.after & other.after


class _Members(NamedTuple):
    """They are either GPUs or servers."""

    gpus: int
    kind: Integers
    kinds: list[_Touched]


class Parting:
    """A wiring's islands, before and after some of its links went down."""

    def __init__(self, whole: Wiring, damaged: Graph, cluster: Cluster, forwarding: bool) -> None:
        self._compact, self._graphs = whole.compact, (whole.graph, damaged)
        self._size, self._by_port = cluster.gpus_per_server, cluster.nic_failover == "port"
        self._by_position = cluster.port_pairing == "position" and not forwarding
        self._islands = [_islands(graph, forwarding) for graph in self._graphs]

    def lost_servers(self, used: Integers | None = None, dead: Flags | None = None) -> Flags:
        """Among all GPUs, or those that are `used`. A GPU that is `dead` loses its server."""
        size, lost = self._size, np.zeros(self._compact.gpus // self._size, np.bool_)
        used = np.arange(self._compact.gpus) if used is None else used
        if dead is not None:
            lost[used[dead[used]] // size] = True
            used = used[~lost[used // size]]
        if len(servers := np.flatnonzero(np.bincount(used // size))) + lost.sum() > 1:
            if self._by_port:
                self._lose(self._gpus, used, lost)
            # A GPU with no cable borrows a port.
            self._lose(self._servers, servers[~lost[servers]], lost)
        return lost

    @cached_property
    def port_islands(self) -> tuple[Integers, Integers]:
        """By GPU and position, the island of each port before and after. It is EMPTY for none."""
        servers, gpus = self._compact.servers, self._compact.gpus
        rows = port_rows(self._compact, True).reshape(len(servers.size), -1)
        rows = rows[servers.class_of].reshape(gpus, -1)
        leaf, gbps = of_ports(servers.leaf, rows), of_ports(servers.gbps, rows, 0)
        live = np.where(live_ports(np.arange(gpus), leaf, gbps, self._graphs[1]), leaf, EMPTY)
        return of_ports(self._islands[0], leaf), of_ports(self._islands[1], live.astype(np.int32))

    @cached_property
    def splits_an_island(self) -> bool:
        """Whether two leaves that still have GPUs were joined, and no longer are."""
        damaged = self._graphs[1]
        leaves = np.flatnonzero(np.bincount(damaged.b[: gpu_rows(damaged)] - damaged.gpus))
        before, after = (len(np.unique(of_switch[leaves])) for of_switch in self._islands)
        return before < after

    @cached_property
    def _gpus(self) -> _Members:
        if not self._by_position or (width := most_ports(self._compact)) == 1:
            return self._members(1)
        before, after = self.port_islands
        is_paired = (after != EMPTY) & (before != EMPTY).all(axis=1, keepdims=True)
        return self._members(1, np.where(is_paired, after * width + np.arange(width), EMPTY))

    @cached_property
    def _servers(self) -> _Members:
        return self._members(self._size)

    def _members(self, gpus: int, in_position: Integers | None = None) -> _Members:
        count = self._compact.gpus // gpus
        tables = [
            _by_member(graph.a[rows] // gpus, of_switch.take(graph.b[rows] - graph.gpus), count)
            for graph, of_switch in zip(self._graphs, self._islands, strict=True)
            for rows in [slice(gpu_rows(graph))]
        ]
        tables.append(np.full((count, 0), EMPTY) if in_position is None else in_position)
        rows_ = np.ascontiguousarray(np.hstack(tables), np.int32)
        _, example, kind = np.unique(rows_.view(f"V{rows_[0].nbytes}").ravel(), True, True)
        kinds = zip(*(map(_bits, table[example].tolist()) for table in tables), strict=True)
        return _Members(gpus, kind, [*map(_Touched._make, kinds)])

    def _lose(self, members: _Members, wanted: Integers, lost: Flags) -> None:
        """Add to `lost` what parts the `wanted` members, none of whose servers it has yet."""
        kind = members.kind[wanted]
        numbers, example, counts = np.unique(kind, return_index=True, return_counts=True)
        servers = wanted[np.argsort(kind, kind="stable")] * members.gpus // self._size
        of_kind, kinds = (
            np.split(servers, counts.cumsum()[:-1]),
            [members.kinds[n] for n in numbers],
        )
        before, kept, has_choice = lost.copy(), list[_Touched](), False
        for each in np.lexsort((example, -counts)).tolist():
            if (own := kinds[each]).is_parted_from(own) or any(map(own.is_parted_from, kept)):
                lost[of_kind[each]], has_choice = True, has_choice or bool(own.after)
            elif not lost[of_kind[each]].all():
                kept.append(own)
        if has_choice and len(kinds) <= _MOST_KINDS:
            lost[:] = before | _least_lost(kinds, of_kind, lost & ~before)


def _least_lost(kinds: list[_Touched], servers: list[Integers], lost: Flags) -> Flags:
    """Each kind is in some `servers`. It is enough to do without the `lost` ones."""
    sets = [_bits(np.unique(own).tolist()) for own in servers]
    rifts = [
        (own, reduce(or_, compress(sets, map(kind.is_parted_from, kinds)), 0))
        for kind, own in zip(kinds, sets, strict=True)
    ]
    kept = most_kept([rift for rift in rifts if rift[1]], len(lost), int((~lost).sum()))
    return np.array([not kept >> server & 1 for server in range(len(lost))]) if kept else lost


def live_ports(gpus: Integers, leaf: Integers, gbps: Integers, damaged: Graph) -> Flags:
    """Which ports of some GPUs are up. The tables are by GPU and position, with switches from 0.

    Of a GPU's parallel links to one leaf, those in the first positions are the last to go.
    """

    def keys(gpu: Integers, switch: Integers, speed: Integers) -> Integers:
        return (gpu.astype(np.int64) << 20 | switch) << 20 | speed

    rows = slice(gpu_rows(damaged))
    held = keys(damaged.a[rows], damaged.b[rows] - damaged.gpus, damaged.gbps[rows])
    wanted = np.where(leaf == EMPTY, -1, keys(gpus[:, None], leaf, gbps))
    row = np.searchsorted(held, wanted)
    earlier = np.tril(wanted[:, :, None] == wanted[:, None], -1).sum(axis=2)
    links = np.append(damaged.links[rows], 0)[row] * (np.append(held, -2)[row] == wanted)
    return np.asarray(earlier < links)


def _islands(graph: Graph, forwarding: bool) -> NDArray[np.int32]:
    """Each switch's. They are numbered from 0."""
    start = 0 if forwarding else gpu_rows(graph)
    root = components(graph.gpus + graph.switches, graph.a[start:], graph.b[start:])[graph.gpus :]
    return np.asarray((np.bincount(root) > 0).cumsum().take(root) - 1, np.int32)


def _by_member(member: Integers, island: Integers, members: int) -> Integers:
    """Each member's distinct islands in order, and then EMPTY."""
    islands = int(island.max(initial=0)) + 1
    member, island = np.divmod(
        count_distinct(member.astype(np.int64) * islands + island)[0], islands
    )
    place = np.arange(len(member)) - np.searchsorted(member, member)
    table = np.full((members, int(place.max(initial=0)) + 1), EMPTY, np.int32)
    table[member, place] = island
    return table


def _bits(numbers: Iterable[int]) -> int:
    return reduce(or_, (1 << number for number in numbers if number != EMPTY), 0)
