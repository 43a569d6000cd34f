"""All that the kernels hold of one wiring, and the kernels that set it up."""

import numpy as np

from fabricsearch.kernels.arena import (
    copied,
    empty,
    new,
    release,
    vector_of,
)
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import bits_of, counting, mix
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.book import Book, new_book
from fabricsearch.simulate.screen.loads.convoy import Spreader, new_spreader
from fabricsearch.simulate.screen.loads.demands import Demands, no_demands
from fabricsearch.simulate.screen.loads.plans import PlanCache, Planner, new_planner
from fabricsearch.simulate.screen.peaks.maximum import PeakCache
from fabricsearch.simulate.screen.peaks.servers import (
    Hosts,
    ServerPeaks,
    classes_by_node,
    port_edges,
)
from fabricsearch.simulate.screen.wiring.distances import Distances, distances_of
from fabricsearch.simulate.screen.wiring.network import (
    Network,
    alike_cells,
    edge_between,
    edges_of,
    find_widest_trunks,
    merged,
    with_gpus,
)
from fabricsearch.simulate.screen.wiring.rails import rails_of
from fabricsearch.simulate.screen.wiring.servers import ClassRows, Servers, servers_of
from fabricsearch.simulate.screen.wiring.slots import Folding, folding_of, styles_of
from fabricsearch.simulate.screen.wiring.symmetry import (
    MOST_SWAPS,
    Automorphism,
    Rotation,
    Symmetries,
    join_orbits,
    symmetries_of,
    turns_among,
)


class Caches(Struct):
    """Results that depend on no wiring. What they hold changes no bit, and no count of work."""

    plans: PlanCache
    peaks: PeakCache
    servers: Vector[ServerPeaks]


class Engine(Struct):
    """Python fills in the fields as far as `forwarding`, and `start` the rest."""

    workspace: Workspace
    caches: Caches
    switches: Network
    """Each on its own, and no GPUs."""
    rows: ClassRows
    port_rows: Vector[Int32]
    apart: Vector[Int32]
    """The switches that are merged with no others."""
    merged: "Engine"
    """If it is set, that one routes the healthy loads, and this one only fails switches under them.
    Otherwise `start` makes it this one."""
    rotations: Vector[Rotation]
    gpus_per_server: int
    host_gbps: float
    scale_up_gbps: float
    by_position: int
    measures_all: int
    """Whether even the plans on rails are measured, as their `indirect` is wanted."""
    forwarding: int

    book: Book
    """It has each load's `Routing` by its number, and the `Exposed` of that by its address."""
    servers: Servers
    cell_of: Vector[Int32]
    network: Network
    """Merged."""
    distances: Distances
    planner: Planner
    demands: Demands
    spreader: Spreader
    hosts: Hosts
    symmetries: Symmetries
    """Set by `find_symmetries`."""


@kernel
def start(engine: Engine) -> None:
    """Merge the network and measure it."""
    workspace, whole, hosts = (
        engine.workspace,
        engine.switches,
        new(engine.workspace.lasting, Hosts),
    )
    lasting, top = workspace.lasting, workspace.scratch.top
    engine.book = new_book(lasting)
    servers = engine.servers = servers_of(
        lasting, engine.rows, engine.port_rows, engine.gpus_per_server, whole.leaves
    )
    servers.by_position = engine.by_position
    if engine.forwarding:
        hosts.node_of = empty(lasting, np.int32, len(servers.classes) * servers.gpus)
        whole = with_gpus(workspace, whole, servers, hosts.node_of)
    find_widest_trunks(lasting, whole)
    engine.cell_of = alike_cells(workspace, whole, engine.apart)
    for gpu, node in enumerate(hosts.node_of):
        hosts.node_of[gpu] = engine.cell_of[node]
    network = engine.network = merged(workspace, whole, engine.cell_of)
    engine.distances = distances_of(workspace, network)
    engine.planner = new_planner(
        workspace, engine.caches.plans, servers, engine.distances, engine.forwarding
    )
    engine.demands = no_demands(workspace, network.leaves)
    engine.spreader = new_spreader(
        workspace, network, engine.distances, styles_of(workspace, network)
    )
    engine.merged = engine.merged if engine.merged else engine
    engine.spreader.merged_edge = _merged_edges(engine)
    engine.hosts, hosts.servers, hosts.known = hosts, servers, engine.caches.servers
    hosts.host_gbps = engine.host_gbps if engine.host_gbps < servers.most_gbps else np.inf
    hosts.scratch, hosts.scale_up_gbps = workspace.scratch, engine.scale_up_gbps
    hosts.token = mix(bits_of(hosts.host_gbps), bits_of(hosts.scale_up_gbps))
    hosts.edge_of = port_edges(lasting, hosts, network)
    if engine.forwarding:
        hosts.classes_of = classes_by_node(lasting, hosts, len(network.size))
    hosts.loads = empty(lasting, np.int64, servers.width)
    hosts.changed_loads = copied(lasting, hosts.loads)
    release(workspace.scratch, top)


@helper
def _merged_edges(engine: Engine) -> Vector[Int32]:
    network, coarse = engine.network, engine.merged
    edges = counting(engine.workspace.lasting, len(network.head))
    if len(network.size) > len(coarse.network.size):
        cell_of = empty(engine.workspace.scratch, np.int32, len(network.size))
        for node, cell in enumerate(engine.cell_of):
            cell_of[cell] = coarse.cell_of[node]
        for node, tail in enumerate(cell_of):
            for edge in edges_of(network, node):
                head = cell_of[network.head[edge]]
                edges[edge] = edge_between(coarse.network, tail, head, network.gbps[edge])
    return edges


@kernel
def find_symmetries(engine: Engine) -> None:
    """Find the wiring's symmetries that move no GPU."""
    workspace, top = engine.workspace, engine.workspace.scratch.top
    rails = rails_of(workspace, engine.network, engine.servers, engine.distances)
    has_choice = engine.servers.ports > 1 and not engine.by_position
    engine.planner.has_fixed_rails = rails.are_paired and not (has_choice or engine.measures_all)
    engine.symmetries = symmetries_of(
        workspace, engine.network, engine.servers, rails, engine.rotations
    )
    release(workspace.scratch, top)


@kernel
def find_orbits(engine: Engine, rotations: Indices, orbit: Indices) -> None:
    """For each merged node, the lowest that is just like it for a load with these rotations."""
    top = engine.workspace.scratch.top
    join_orbits(engine.symmetries, vector_of(rotations), vector_of(orbit))
    release(engine.workspace.scratch, top)


@kernel
def keep_turns(engine: Engine, turns: Indices) -> int:
    """Move those of some turns that are worth folding by to the front, and count them."""
    top, chosen = engine.workspace.scratch.top, vector_of(turns)
    kept = turns_among(engine.symmetries, chosen)
    for index, turn in enumerate(kept):
        chosen[index] = turn
    release(engine.workspace.scratch, top)
    return len(kept)


@kernel
def folded(engine: Engine, turns: Indices, swaps: bool) -> Folding:
    """Fold the network by some turns that were kept, and by the swaps if asked."""
    by, count = empty(engine.workspace.lasting, Automorphism, len(turns) + MOST_SWAPS), 0
    for turn in vector_of(turns):
        by[count].image, count = engine.symmetries.candidates[turn].image, count + 1
    for swap in engine.symmetries.swaps if swaps else by[:0]:
        by[count].image, count = swap.image, count + 1
    return folding_of(engine.workspace, engine.network, engine.spreader.styles, by[:count])
