"""The busiest resource of each kind under a load, with every GPU and switch named."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.explanation import Resource
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.loads.drafting import UNIT
from fabricsearch.simulate.screen.peaks.loaded import Loaded
from fabricsearch.simulate.screen.portable import portable
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.costs import Floats

_AS_BUSY = 0.999
_SHADE = 1 - 1e-9


class Busiest(NamedTuple):
    """Its `ends` are nodes of the graph, and `equals` counts those of its kind that are as busy."""

    load: float
    kind: Resource
    ends: tuple[int, ...]
    gbps: int
    equals: int


def busiest_resources(screen: Screen, load: Load) -> Iterator[Busiest]:
    """Under a packed load. Loads are shaded so that a tie goes to the kind that comes first."""
    fabric, cluster, loaded = (
        screen.fabric,
        screen.cluster,
        screen.routed(load).loaded,
    )
    network, ports = fabric.network, fabric.ports
    port_loads, scale_up = np.split(_gpu_loads(loaded, cluster.gpus_per_server), [-1], axis=2)
    if fabric.forwarding:
        node_of = np.reshape(screen.router.engine.hosts.node_of, (-1, cluster.gpus_per_server))
        node = node_of[fabric.compact.servers.class_of].reshape(-1, 1)
        for way, ends in enumerate([(node, ports.leaf), (ports.leaf, node)]):
            port_loads[way] += _link_loads(screen, loaded, *ends, ports.gbps) * (ports.leaf != NONE)
    peak, equals, (way, gpu, port) = _peak(port_loads / np.maximum(ports.gbps, 1))
    if (leaf := ports.leaf[gpu, port]) != NONE:
        link = (gpu, fabric.graph_node(leaf))[:: -1 if way else 1]
        yield Busiest(peak, "GPU link", link, int(ports.gbps[gpu, port]), equals)
    within: dict[Resource, tuple[Floats, int]] = {
        "host link": (port_loads.sum(axis=2), cluster.host_gbps),
        "scale-up link": (scale_up[:, :, 0], cluster.scale_up_gbps),
    }
    for kind, (loads, gbps) in within.items():
        peak, equals, (_, gpu) = _peak(loads / gbps * cluster.link_efficiency)
        yield Busiest(peak * _SHADE, kind, (gpu,), gbps, equals)
    edges = np.flatnonzero(np.maximum(network.tail, network.head) < fabric.compact.switch_count)
    if len(edges := np.repeat(edges, network.links[edges])):
        tail, head, speeds = network.tail[edges], network.head[edges], network.gbps[edges]
        cell_of = screen.router.cell_of
        loads = _link_loads(screen, loaded, cell_of[tail], cell_of[head], speeds)
        peak, equals, (place,) = _peak(loads / speeds)
        link = fabric.graph_node(tail[place]), fabric.graph_node(head[place])
        yield Busiest(peak * _SHADE, "switch link", link, int(speeds[place]), equals)


def _gpu_loads(loaded: Loaded, gpus_per_server: int) -> Floats:
    """Of their own traffic, by out or in, GPU, and port or last the scale-up link."""
    share, circles = portable(loaded.share), loaded.circles
    loads = np.zeros((len(circles.pattern.sends), share.profiles.shape[1]))
    seated = share.profiles[share.of_member[np.asarray(circles.member_at)]] / UNIT
    np.add.at(loads, np.asarray(circles.pattern.seats)["server"], seated)
    rows = loads.reshape(len(loads), -1, gpus_per_server).swapaxes(1, 2)
    ports, scale_up = np.split(rows.reshape(len(loads) * gpus_per_server, -1), [-2], axis=1)
    return np.dstack([np.split(ports, 2, axis=1), scale_up.T])


def _link_loads(
    screen: Screen, loaded: Loaded, tail: Indices, head: Indices, gbps: Indices
) -> Floats:
    """The mean load of one link of each of some edges of the merged network."""
    network, share, folding = screen.router.engine.network, loaded.share, loaded.folding
    tails = np.repeat(np.arange(len(network.size)), np.diff(network.first))
    every = _packed(tails, np.asarray(network.head), np.asarray(network.gbps))
    edges = np.searchsorted(every, _packed(tail, head, gbps)).clip(max=len(every) - 1)
    loads = np.zeros(len(folding.slots))
    loads[np.asarray(share.slots)] = np.asarray(share.loads).reshape(-1, 4)[:, :2].sum(axis=1)
    found: Floats = loads[np.asarray(folding.of_edge)[edges]]
    return found


def _packed(high: Integers, middle: Integers, low: Integers) -> Integers:
    """Keys that sort as the triples do. Each part is below 2^21, as nodes and speeds are."""
    return high.astype(np.int64) << 42 | middle.astype(np.int64) << 21 | low


def _peak(loads: Floats) -> tuple[float, int, list[int]]:
    where = np.unravel_index(loads.argmax(), loads.shape)
    return float(loads[where]), int((loads >= loads[where] * _AS_BUSY).sum()), [*map(int, where)]
