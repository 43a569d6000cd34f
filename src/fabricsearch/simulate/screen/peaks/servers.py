"""The busiest port, host link and scale-up link of each server."""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, nones, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.moments import moments
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import Groups, grouped, members_of, mix, plus, recall
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.convoy import Spreader
from fabricsearch.simulate.screen.loads.drafting import UNIT
from fabricsearch.simulate.screen.loads.profiles import Sum
from fabricsearch.simulate.screen.pattern import MOST_LANES
from fabricsearch.simulate.screen.peaks.loaded import (
    Loaded,
    link_load,
    server_loads,
)
from fabricsearch.simulate.screen.peaks.tally import Tally, count_links, raise_floor
from fabricsearch.simulate.screen.wiring.network import Network, edge_between
from fabricsearch.simulate.screen.wiring.servers import ServerClass, Servers
from fabricsearch.simulate.screen.wiring.slots import Folding

_SERVER_NS, _PORT_NS = 15, 25
_SEEN, _ODD = 1 << 10, 0x2545F4914F6CDD1D


class ServerPeaks(Struct):
    """The most messages for each Gbps, of a server with some shape and loads."""

    key: int
    sending: float
    """Of a port or a host link, like the next."""
    receiving: float
    scale_up: float
    host: float


class Hosts(Struct):
    """The links within servers."""

    scratch: Arena
    servers: Servers
    host_gbps: float
    """Infinite if it cannot bind."""
    scale_up_gbps: float
    token: int
    """A key for those two."""
    known: Vector[ServerPeaks]
    loads: Vector[int]
    """Scratch space for a profile, like the next."""
    changed_loads: Vector[int]
    node_of: Vector[Int32]
    """By class and GPU, its node in the merged network. There are none unless GPUs forward."""
    classes_of: Groups
    """By node, these are the classes that have a GPU of it."""
    edge_of: Vector[Int32]
    """By class, GPU and port: the edge from that node to the port's leaf."""


@helper
def count_servers(hosts: Hosts, loaded: Loaded, tokens: Vector[int], tally: Tally) -> None:
    """`count_server` for all that are busy, with every switch up. Most are like an earlier one."""
    pattern, servers, unchanged = (
        loaded.circles.pattern,
        hosts.servers,
        empty(hosts.scratch, Sum, 0),
    )
    class_of, classes, seen = (
        servers.class_of,
        servers.classes,
        zeros(hosts.scratch, np.int64, _SEEN),
    )
    for server in pattern.busy:
        stages = pattern.sends[server] << MOST_LANES | pattern.receives[server]
        key = plus(0, plus(tokens[server], classes[class_of[server]].shape ^ stages, _ODD), _ODD)
        if seen[key >> 48 & _SEEN - 1] != key:
            seen[key >> 48 & _SEEN - 1] = key
            count_server(hosts, loaded, unchanged, server, tokens[server], tally)


@inlined
def count_server(
    hosts: Hosts, loaded: Loaded, changes: Vector[Sum], server: int, token: int, tally: Tally
) -> None:
    """Raise its stages' floors by its own traffic, whose loads have this token."""
    pattern, own = loaded.circles.pattern, hosts.servers.classes[hosts.servers.class_of[server]]
    key = mix(own.shape ^ hosts.token, token)
    peaks = recall(hosts.known, key)
    if peaks.key != key:
        server_loads(loaded, changes, server, hosts.loads)
        _find_peaks(hosts, own, peaks)
        peaks.key = key
    sends, receives = pattern.sends[server], pattern.receives[server]
    if len(hosts.node_of) and peaks.host:  # Any stage may be using a host link that forwards.
        raise_floor(tally, (1 << len(tally.floor)) - 1, peaks.host)
    if sends == receives:
        raise_floor(tally, sends, max(peaks.sending, peaks.receiving, peaks.scale_up))
    else:
        raise_floor(tally, sends, max(peaks.sending, peaks.scale_up))
        raise_floor(tally, receives, max(peaks.receiving, peaks.scale_up))


@helper
def _find_peaks(hosts: Hosts, own: ServerClass, peaks: ServerPeaks) -> None:
    gpus, ports, loads, scale_up = hosts.servers.gpus, hosts.servers.ports, hosts.loads, 0
    peaks.host = 0.0
    for way in range(2):
        most, most_gbps, host = 0.0, 1.0, 0
        for gpu in range(gpus):
            total = 0
            for port in range(ports):
                load, gbps = loads[(way * ports + port) * gpus + gpu], own.gbps[gpu * ports + port]
                if load * most_gbps > most * gbps:
                    most, most_gbps = float(load), float(gbps)
                total += load
            host, scale_up = max(host, total), max(scale_up, loads[(2 * ports + way) * gpus + gpu])
        peaks.sending, peaks.host = peaks.receiving, max(peaks.host, host / hosts.host_gbps / UNIT)
        peaks.receiving = max(most / most_gbps, host / hosts.host_gbps) / UNIT
    peaks.scale_up = scale_up / hosts.scale_up_gbps / UNIT


@helper
def count_forwarders(
    hosts: Hosts, spreader: Spreader, loaded: Loaded, changes: Vector[Sum], tally: Tally
) -> None:
    """Where GPUs forward, a port carries its GPU's own traffic and that of others.

    With `changes`, only the GPUs whose loads a failure changes are counted, in place of their old
    loads. What changes between switches is then in the spreader's sums. Either way, GPUs that pass
    no traffic on may be left out, since they are counted with their servers.
    """
    sums, gpus, folding = spreader.sums, hosts.servers.gpus, spreader.folding
    touched = zeros(spreader.workspace.scratch, np.int8, len(spreader.network.size))
    has_touched = zeros(spreader.workspace.scratch, np.int8, len(hosts.servers.classes))
    for slot in sums.touched[: sums.count] if tally.under else loaded.share.slots:
        node = folding.slots[slot].last_node
        if tally.under and not touched[node]:
            for number in members_of(hosts.classes_of, node):
                has_touched[number] = 1
        touched[node] = 1
    for alike in loaded.alike:
        server, read, copies = alike.server, False, 0
        number = hosts.servers.class_of[server]
        if tally.under and not (has_touched[number] or (alike.change and alike.forwards)):
            continue
        nodes = hosts.node_of[number * gpus :]
        spreader.workspace.work_ns += _SERVER_NS
        for gpu in range(gpus):
            if alike.change or touched[folding.of_node[nodes[gpu]]]:
                if not read:
                    server_loads(loaded, changes, server, hosts.changed_loads)
                    if tally.under:
                        server_loads(loaded, changes[:0], server, hosts.loads)
                    read = True
                copies, alike.forwards = copies + alike.count, alike.forwards or not tally.under
                if gpu + 1 == gpus or not _is_like_next(hosts, folding, server, gpu, tally):
                    for way in range(2):
                        _count_ports(hosts, spreader, loaded, (server, gpu, way), copies, tally)
                    copies = 0
    spreader.workspace.work_ns += len(loaded.alike) * bool(tally.under)


@inlined
def _is_like_next(hosts: Hosts, folding: Folding, server: int, gpu: int, tally: Tally) -> bool:
    """Whether the next GPU's ports are in the same slots, and have the same loads of their own."""
    gpus, ports = hosts.servers.gpus, hosts.servers.ports
    edges = hosts.edge_of[(hosts.servers.class_of[server] * gpus + gpu) * ports :]
    after, before = hosts.changed_loads, hosts.loads if tally.under else hosts.changed_loads
    for port in range(ports):
        one, other = edges[port], edges[ports + port]
        if one != other and (one | other < 0 or folding.of_edge[one] != folding.of_edge[other]):
            return False
    for column in range(gpu, 2 * ports * gpus, gpus):
        if after[column] != after[column + 1] or before[column] != before[column + 1]:
            return False
    return True


@inlined
def _count_ports(
    hosts: Hosts,
    spreader: Spreader,
    loaded: Loaded,
    ports: tuple[int, int, int],
    copies: int,
    tally: Tally,
) -> None:
    """Those of a server's GPU, out (0) or in (1). Any stage may be using its host link."""
    server, gpu, way = ports
    network, styles, sums, servers = spreader.network, spreader.styles, spreader.sums, hosts.servers
    number, pattern, host = servers.class_of[server], loaded.circles.pattern, 0.0
    edges = hosts.edge_of[(number * servers.gpus + gpu) * servers.ports :]
    own_stages, most = pattern.receives[server] if way else pattern.sends[server], 0.0
    slot_of = loaded.folding.of_opposite if way else loaded.folding.of_edge
    style_of = styles.of_opposite if way else styles.of_edge
    for port, edge in enumerate(edges[: servers.ports]):
        if edge == NONE:
            continue
        column, style = (
            (way * servers.ports + port) * servers.gpus + gpu,
            styles.listed[style_of[edge]],
        )
        load, stages = link_load(loaded, slot_of[spreader.merged_edge[edge]])
        per_gbps, least = style.per_gbps, style.least_chance
        if tally.under:
            before = load + moments(hosts.loads[column] / UNIT, 0.0, 0.0, 0.0)
            count_links(tally, before, stages | own_stages, -copies, per_gbps, least)
            slot = spreader.folding.of_opposite[edge] if way else spreader.folding.of_edge[edge]
            load, stages = (
                load + sums.loads[slot] * (1 / network.links[edge]),
                stages | sums.stages[slot],
            )
        load += moments(hosts.changed_loads[column] / UNIT, 0.0, 0.0, 0.0)
        if stages:
            count_links(tally, load, stages | own_stages, copies, per_gbps, least)
        most, host = (
            max(most, (load.certain + load.mean) * per_gbps),
            host + load.certain + load.mean,
        )
    raise_floor(tally, own_stages, most)
    if hosts.host_gbps < np.inf:
        raise_floor(tally, (1 << len(tally.floor)) - 1, host / hosts.host_gbps)
    spreader.workspace.work_ns += _PORT_NS * servers.ports


@helper
def classes_by_node(arena: Arena, hosts: Hosts, nodes: int) -> Groups:
    """See `Hosts.classes_of`."""
    classes = empty(hosts.scratch, np.int32, len(hosts.node_of))
    for index in range(len(classes)):
        classes[index] = index // hosts.servers.gpus
    return grouped(arena, hosts.node_of, classes, nodes)


@helper
def port_edges(arena: Arena, hosts: Hosts, network: Network) -> Vector[Int32]:
    """See `Hosts.edge_of`. It is NONE where a GPU lacks the port."""
    servers = hosts.servers
    edge_of = nones(arena, np.int32, len(hosts.node_of) * servers.ports)
    for index, node in enumerate(hosts.node_of):
        own, first = servers.classes[index // servers.gpus], index % servers.gpus * servers.ports
        for port in range(servers.ports):
            place, gbps = own.place[first + port], own.gbps[first + port]
            if place != NONE:
                edge = edge_between(network, node, own.leaves[place], gbps)
                edge_of[index * servers.ports + port] = edge
    return edge_of
