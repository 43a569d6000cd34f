"""A wiring's links by the host's cage that they share, in place of by rack."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact, empty_columns
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.positions import leaf_order, sorted_port_rows
from fabricsearch.fabric.pricing.assemblies import End
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue, Ports
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.trunks import Trunks
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, zeros

_PLENTY = 2**30
_Server = tuple[tuple[Ports, Cards], ...]


class CageTrunks(NamedTuple):
    """Trunks as `Trunks` has them, but the first nodes are hosts' cages, and the switches follow.

    Like servers that are neighbours in a rack are cabled alike, so one node stands for the same
    cage of each, and a host's trunk has one link for each.
    """

    low: Int32s
    high: Int32s
    speed: Int32s
    links: Int32s
    steps: Int32s


class HostCages(NamedTuple):
    """Node n is a cage like `ends[end[n]]`, in `copies[n]` servers from `server[n]` on.

    If all cages are alike and have one link, the nodes stay racks, with no `server` or `row`.
    """

    trunks: CageTrunks
    ends: list[End]
    end: Int32s
    copies: Int32s
    server: Int32s
    row: Int32s
    """For each of the hosts' trunks, its row among the classes of servers."""

    def lanes(self) -> list[int]:
        """For each end. A shared cage counts as one that holds the links of all its copies."""
        most = int(self.copies.max())
        return [end.links * most if end.links > 1 else 1 for end in self.ends]

    def cages(self) -> list[int]:
        """The cages that each end may use. A cage with one link constrains nothing."""
        return [1 if end.links > 1 else _PLENTY for end in self.ends]

    def alike(self) -> Int32s:
        """Each node's copies that must be cabled alike. A cage with one link constrains nothing."""
        is_shared = np.take([end.links > 1 for end in self.ends], self.end)
        return np.where(is_shared, self.copies, np.int32(1))

    def graph_order(self) -> tuple[Integers, Integers]:
        """The trunks' single links in the order of the graph's rows, and for a GPU's its cage."""
        links = self.trunks.links
        trunk = np.repeat(np.arange(len(self.row)), links[: len(self.row)])
        order, node = np.arange(links.sum()), self.trunks.low[trunk]
        copy = order[: len(trunk)] - (np.cumsum(links) - links)[trunk]
        order[: len(trunk)] = of_hosts = np.lexsort((self.row[trunk], self.server[node] + copy))
        return order, (np.cumsum(self.copies)[node] - 1 - copy)[of_hosts]


class _Layouts(NamedTuple):
    """Class c has layout `of[c]`. Layout k has the cages from `first_cage[k]` up to the next, and
    cage g the `port`s from `first_port[g]`, which count through the server's GPUs."""

    of: Int32s
    first_cage: Int32s
    end: Int32s
    speed: Int32s
    first_port: Int32s
    port: Int32s


def rack_trunks(plan: Plan) -> CageTrunks:
    """The plan's own, whose first nodes are racks."""
    return CageTrunks(*plan.trunks[:4], plan.steps)


def host_cages(
    compact: Compact, plan: Plan, gpus: Tally, catalogue: Catalogue, cards: Sequence[Cards]
) -> HostCages:
    """Each kind of GPU has its `cards`. Ports fill their cages in the order of their numbers."""
    size, servers = compact.server_gpus, compact.servers
    of, kinds = gpus.kind[: len(servers.size)], [[0] * size]
    if len(gpus.ports) > 1:
        of, example, _ = kinds_of_rows(gpus.kind, size)
        kinds = gpus.kind.reshape(-1, size)[example].tolist()
    ports = tuple(tuple((gpus.ports[kind], cards[kind]) for kind in server) for server in kinds)
    ends, columns, order_matters = _layouts(catalogue, ports)
    given = rack_trunks(plan)
    if len(ends) == ends[0].links == 1:
        racks = np.zeros(catalogue.floor.racks, np.int32)
        return HostCages(given, ends, racks, racks + 1, racks[:0], racks[:0])
    order = leaf_order(compact, catalogue.pairs_by_position) if order_matters else None
    rows, rack_size = sorted_port_rows(compact, order), catalogue.floor.gpus_per_rack // size
    first_server = _runs(servers.class_of, rack_size)
    room, between = (len(first_server) - 1) * len(rows) // len(of), len(compact.switches.peer) // 2
    out = CageTrunks(*empty_columns(5, room + between))
    end, copies, server, row = empty_columns(4, room)
    nodes, at = _from_hosts(
        out,
        _Hosts(end, copies, server, row),
        given,
        _Layouts(of, *columns),
        _Servers(first_server, servers.class_of, rows, servers.leaf),
        rack_size,
        compact.switch_count,
    )
    for column, old in zip(out, given, strict=True):
        column[at : at + between] = old[len(old) - between :]
    shift = nodes - catalogue.floor.racks
    out.low[at : at + between] += shift
    out.high[: at + between] += shift
    trunks = CageTrunks(*(column[: at + between] for column in out))
    return HostCages(trunks, ends, end[:nodes], copies[:nodes], server[:nodes], row[:at])


@lru_cache(maxsize=512)
def shared_cages(
    catalogue: Catalogue, ports: Ports, cards: Cards = ()
) -> list[tuple[int, list[int]]]:
    """The speed and ports of each cage that has several, on these `cards` or the usual ones."""
    cages = _cages_of_server(catalogue, ((ports, cards or catalogue.nics_for(ports)),), 0)
    return [(end.gbps, own) for end, own in cages if end.links > 1]


@lru_cache(maxsize=512)
def _layouts(
    catalogue: Catalogue, servers: tuple[_Server, ...]
) -> tuple[list[End], list[Int32s], bool]:
    """The kinds of cage, the columns of `_Layouts`, and whether a port's number tells its cage."""
    width = max(sum(links for _, links in ports) for server in servers for ports, _ in server)
    each = [_cages_of_server(catalogue, server, width) for server in servers]
    cages = [cage for own in each for cage in own]
    ends = sorted({end for end, _ in cages})
    columns = [
        [0, *accumulate(map(len, each))],
        [ends.index(end) for end, _ in cages],
        [catalogue.speeds.tolist().index(end.gbps) for end, _ in cages],
        [0, *accumulate(len(ports) for _, ports in cages)],
        [port for _, ports in cages for port in ports],
    ]
    has_several = any(ports[0] % width for _, ports in cages)
    are_unlike = len(ends) > 1 or ends[0].links > 1
    return ends, [np.array(column, np.int32) for column in columns], has_several and are_unlike


def _cages_of_server(
    catalogue: Catalogue, gpus: _Server, width: int
) -> list[tuple[End, list[int]]]:
    """Each cage, and its ports. Those of GPU j count from j times `width`."""
    cages: dict[tuple[str, int, int, int], list[int]] = defaultdict(list)
    for gpu, (ports, cards) in enumerate(gpus):
        port, used = gpu * width, Counter[str]()
        nics = [dict(catalogue.nics)[card] for card in cards]
        for gbps, left in ports:
            for nic in (each for each in nics if each.gbps == gbps):
                sharing, lanes = catalogue.cage_of(nic)
                for own in range(min(left, nic.ports)):
                    cage = used[nic.name] + own // lanes
                    cages[nic.name, gbps, gpu // sharing, cage].append(port)
                    port, left = port + 1, left - 1
                used[nic.name] += ceil_div(nic.ports, lanes)
    return [(End(nic, gbps, len(own), True), own) for (nic, gbps, *_), own in cages.items()]


class _Hosts(NamedTuple):
    end: Int32s
    copies: Int32s
    server: Int32s
    row: Int32s


class _Servers(NamedTuple):
    first_of_run: Int32s
    class_of: Int32s
    port_rows: Int32s
    leaf: Int32s


@loop
def any_gpu_is_mixed(
    compact: Compact, by_rack: Trunks, rack_gpus: int, kind_of: Int32s, band: Int32s
) -> bool:
    """Whether one has two links of a speed and unlike kinds. Trunk t is of `kind_of[band[t]]`."""
    size, (class_of, _, first_row, leaf, gbps) = compact.server_gpus, compact.servers[:5]
    rack_size, racks = rack_gpus // size, (compact.gpus - 1) // rack_gpus + 1
    kind, read = zeros(len(compact.tier)), 0
    for rack in range(racks):
        start, unlike = read, False
        while read < len(by_rack.low) and by_rack.low[read] == rack:
            kind[by_rack.high[read] - racks] = kind_of[band[read]]
            unlike, read = unlike or kind_of[band[read]] != kind_of[band[start]], read + 1
        for trunk in range(start, read if unlike else 0):
            if kind[by_rack.high[trunk] - racks] != kind_of[band[trunk]]:
                return True  # A leaf with two speeds is rare, and is left to the full count.
        for server in range(rack * rack_size, min((rack + 1) * rack_size, len(class_of)) * unlike):
            if server == rack * rack_size or class_of[server] != class_of[server - 1]:
                for gpu in range(class_of[server] * size, (class_of[server] + 1) * size):
                    for row in range(first_row[gpu] + 1, first_row[gpu + 1]):
                        for other in range(first_row[gpu], row):
                            if kind[leaf[row]] != kind[leaf[other]] and gbps[row] == gbps[other]:
                                return True
    return False


@loop
def _runs(class_of: Int32s, rack_size: int) -> Int32s:
    """The first of each run of like servers within a rack, and then the number of servers."""
    first: Int32s = zeros(len(class_of) + 1)
    runs = 0
    for start in range(0, len(class_of), rack_size):
        for server in range(start, min(start + rack_size, len(class_of))):
            if server == start or class_of[server] != class_of[server - 1]:
                first[runs], runs = server, runs + 1
    first[runs] = len(class_of)
    return first[: runs + 1]


@loop
def _from_hosts(
    out: CageTrunks,
    hosts: _Hosts,
    by_rack: CageTrunks,
    layouts: _Layouts,
    servers: _Servers,
    rack_size: int,
    switches: int,
) -> tuple[int, int]:
    """Returns the numbers of nodes and of trunks. Lengths are those of the racks' trunks."""
    racks = (len(servers.class_of) - 1) // rack_size + 1
    steps_to, ports = zeros(racks + switches), len(servers.port_rows) // len(layouts.of)
    node = at = read = 0
    for run in range(len(servers.first_of_run) - 1):
        server = servers.first_of_run[run]
        own, copies = servers.class_of[server], servers.first_of_run[run + 1] - server
        while read < len(by_rack.low) and by_rack.low[read] * rack_size <= server:
            steps_to[by_rack.high[read]], read = by_rack.steps[read], read + 1
        layout = layouts.of[own]
        for cage in range(layouts.first_cage[layout], layouts.first_cage[layout + 1]):
            for port in range(layouts.first_port[cage], layouts.first_port[cage + 1]):
                row = servers.port_rows[own * ports + layouts.port[port]]
                high = racks + servers.leaf[row]
                out.low[at], out.high[at], out.speed[at] = node, high, layouts.speed[cage]
                out.links[at], out.steps[at], hosts.row[at] = copies, steps_to[high], row
                at += 1
            hosts.end[node], hosts.copies[node] = layouts.end[cage], copies
            hosts.server[node], node = server, node + 1
    return node, at
