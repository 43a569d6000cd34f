"""Wirings with some of their links down."""

import numpy as np

from fabricsearch.fabric.compact import ServerClasses, SwitchLinks, compact_of, joined
from fabricsearch.fabric.cut_off import Flags, live_ports
from fabricsearch.fabric.graph import Graph, Integers, gpu_rows
from fabricsearch.fabric.reach import Reach
from fabricsearch.simulate.routing.fabric import Fabric, fabric_of
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.routing.ports import Ports


def damaged_fabric(whole: Fabric, damaged: Graph) -> Fabric:
    """What is left of a fabric, with only the links of that graph. Ports keep their positions."""
    size, leaves = whole.compact.server_gpus, damaged.b[: gpu_rows(damaged)]
    if np.count_nonzero(np.bincount(leaves)) < whole.compact.leaves:
        fabric = fabric_of(damaged, size, whole.forwarding, "best")
    else:
        is_whole = ports_of_gpus(damaged) == ports_of_gpus(whole.graph)
        alike = np.where(is_whole.reshape(-1, size).all(1), whole.compact.servers.class_of, NONE)
        fabric = Fabric(compact_of(damaged, size, alike), whole.forwarding, "best")
    fabric.detours = whole.detours
    if whole.by_position:
        fabric.port_rows = _in_their_positions(whole, fabric, damaged)
        fabric.by_position = fabric.port_rows.shape[1] > 1
    return fabric


def _in_their_positions(whole: Fabric, fabric: Fabric, damaged: Graph) -> Indices:
    """The damaged fabric's `port_rows`, less any position in which no GPU has a port left."""
    servers, size = fabric.compact.servers, fabric.compact.server_gpus
    gpus = (np.unique(servers.class_of, return_index=True)[1][:, None] * size + range(size)).ravel()
    leaf, gbps = whole.ports.leaf[gpus], whole.ports.gbps[gpus]

    def keys(member: Indices, leaf: Indices, gbps: Indices) -> Indices:
        return (member.astype(np.int64) << 20 | leaf) << 20 | gbps

    members, is_up = np.arange(len(gpus), dtype=np.int32), live_ports(gpus, leaf, gbps, damaged)
    held = keys(members.repeat(np.diff(servers.first_row)), servers.leaf, servers.gbps)
    row = np.searchsorted(held, keys(members[:, None], fabric.node_of[leaf], gbps))
    return np.ascontiguousarray(np.where(is_up, row, NONE - gbps)[:, is_up.any(axis=0)], np.int32)


def without_switch(whole: Fabric, node: int) -> Fabric:
    """`damaged_fabric` for one node of the network, without making a graph of single GPUs.

    A leaf that is down becomes the first of the other switches.
    """
    compact, name = whole.compact, np.arange(whole.compact.switch_count, dtype=np.int32)
    servers, rows = compact.servers, whole.port_rows
    if node < compact.leaves:
        name[node + 1 : compact.leaves] -= 1
        name[node], is_up = compact.leaves - 1, servers.leaf != node
        moved = np.where(is_up, _kept_before(is_up)[:-1], NONE - servers.gbps)
        rows = np.where(rows > NONE, moved[np.maximum(rows, 0)], rows)
        servers = _classes_without(servers, node, name)
    switches = _links_without(compact.switches, node, name)
    left = joined(compact.gpus, compact.server_gpus, servers, switches)
    fabric = Fabric(left, whole.forwarding, "best", whole.detours)
    if whole.by_position:
        fabric.port_rows = np.ascontiguousarray(rows[:, (rows > NONE).any(axis=0)])
        fabric.by_position = fabric.port_rows.shape[1] > 1
    return fabric


def whole_planes(fabric: Fabric) -> list[int]:
    """The leaves that have all the ports of one position, of three or more.

    Without one, GPUs share evenly among the positions that are left, as they do on a cable list
    that lacks it. Any other dead port passes its share to the next, which is the same for two.
    """
    if not fabric.by_position or fabric.port_rows.shape[1] < 3:
        return []
    leaves = (fabric.compact.servers.leaf[rows[rows > NONE]] for rows in fabric.port_rows.T)
    return sorted({int(own[0]) for own in leaves if len(own) and (own == own[0]).all()})


def ports_without(ports: Ports, node: int) -> Ports:
    """The same ports, less the positions that have a port on no other node."""
    if not ports.by_position or ports.leaf.shape[1] < 3 or node == NONE:
        return ports
    is_kept = ((ports.leaf != node) & (ports.leaf != NONE)).any(axis=0)
    if is_kept.all() or is_kept.sum() < 2:
        return ports
    leaf, gbps = (np.ascontiguousarray(own[:, is_kept]) for own in (ports.leaf, ports.gbps))
    return ports._replace(leaf=leaf, gbps=gbps)


def _classes_without(servers: ServerClasses, leaf: int, name: Indices) -> ServerClasses:
    is_up, is_kept = servers.leaf != leaf, servers.place_leaf != leaf
    places, classes = _kept_before(is_kept), len(servers.size)
    rows = np.diff(servers.first_row[:: len(servers.first_row[1:]) // classes])
    first_place = servers.first_place[:-1].repeat(rows)
    return servers._replace(
        first_row=_kept_before(is_up)[servers.first_row],
        leaf=name[servers.leaf[is_up]],
        gbps=servers.gbps[is_up],
        links=servers.links[is_up],
        place=(places[first_place + servers.place] - places[first_place])[is_up],
        first_place=places[servers.first_place],
        place_leaf=name[servers.place_leaf[is_kept]],
    )


def _links_without(links: SwitchLinks, switch: int, name: Indices) -> SwitchLinks:
    """The other switches must keep their order under their new names."""
    is_up = links.peer != switch
    is_up[links.first[switch] : links.first[switch + 1]] = False
    edges, first = _kept_before(is_up), np.zeros_like(links.first)
    first[name + 1] = np.diff(edges[links.first])
    peer, gbps, parallel, opposite = (column[is_up] for column in links[1:])
    return SwitchLinks(first.cumsum(dtype=np.int32), name[peer], gbps, parallel, edges[opposite])


def _kept_before(is_kept: Flags) -> Indices:
    """For each item, and for the end, this counts the earlier items that are kept."""
    counts = np.zeros(len(is_kept) + 1, np.int32)
    is_kept.cumsum(out=counts[1:])
    return counts


def with_links_down(
    graph: Graph, share: float, random: np.random.Generator, spare_last: bool = False
) -> Graph:
    """The graph without a share of its links, drawn at random, and at least one.

    With `spare_last`, a GPU whose links are all drawn keeps one of them.
    """
    links = links_left(graph.links, share, random)
    if spare_last:
        gpu = graph.a[: gpu_rows(graph)]
        links[np.searchsorted(gpu, np.setdiff1d(gpu, gpu[links[: len(gpu)] > 0]))] = 1
    return with_links(graph, links)


def with_trunks_down(graph: Graph, share: float, random: np.random.Generator) -> Graph:
    """The same for a share of the links between its switches. It must have some."""
    to_gpus, trunks = np.split(graph.links, [gpu_rows(graph)])
    return with_links(graph, np.concatenate([to_gpus, links_left(trunks, share, random)]))


def with_switches_down(graph: Graph, nodes: list[int]) -> Graph:
    """The graph without the links of some switches."""
    return with_links(graph, graph.links * ~(np.isin(graph.a, nodes) | np.isin(graph.b, nodes)))


def ports_of_gpus(graph: Graph) -> Integers:
    """How many links each GPU has."""
    rows = slice(gpu_rows(graph))
    return np.bincount(graph.a[rows], graph.links[rows], graph.gpus).astype(np.int32)


def links_left(links: Integers, share: float, random: np.random.Generator) -> Integers:
    """Each row's links, after a share of all is drawn at random, and at least one."""
    row_of_link = np.repeat(np.arange(len(links)), links)
    down = random.choice(row_of_link, max(1, round(share * len(row_of_link))), replace=False)
    return links - np.bincount(down, minlength=len(links))


def with_links(graph: Graph, links: Integers) -> Graph:
    """The graph with so many links in each of its rows."""
    live = links > 0
    return graph._replace(
        a=graph.a[live], b=graph.b[live], gbps=graph.gbps[live], links=links[live].astype(np.int32)
    )


def is_routable(graph: Graph, gpus_per_server: int, forwarding: bool) -> bool:
    """Whether every server still has a link, and reaches every other."""
    linked = np.unique(graph.a[: gpu_rows(graph)] // gpus_per_server)
    whole = len(linked) * gpus_per_server == graph.gpus
    return whole and not Reach(compact_of(graph, gpus_per_server), forwarding).unreachable_gpus()
