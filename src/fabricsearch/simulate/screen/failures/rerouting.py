"""A pattern's pace with one switch down. Only what meets the switch is routed again."""

import numpy as np

from fabricsearch.kernels.arena import (
    address_of,
    clear,
    empty,
    new,
    release,
    struct_at,
    vector_of,
)
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.structs import Int8, Int32, Struct, Vector
from fabricsearch.kernels.tables import Groups, grouped, members_of, plus
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.book import look_up, write_down
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.failures.crossing import Listing, reroute_crossing, spread_waiting
from fabricsearch.simulate.screen.failures.links import (
    HealthyLinks,
    count_changed_links,
    healthy_links,
    stay_below,
)
from fabricsearch.simulate.screen.failures.outage import Outage, Ways, outage_of, ways_of
from fabricsearch.simulate.screen.failures.replanning import (
    Changes,
    forget_changes,
    no_changes,
    replan,
)
from fabricsearch.simulate.screen.healthy import Routing
from fabricsearch.simulate.screen.loads.demands import forget_demands
from fabricsearch.simulate.screen.loads.plans import make_room
from fabricsearch.simulate.screen.loads.profiles import token_of
from fabricsearch.simulate.screen.loads.spraying import set_weighing
from fabricsearch.simulate.screen.peaks.loaded import Loaded, index_rows, sort_servers
from fabricsearch.simulate.screen.peaks.maximum import fit_kinds, raise_peaks
from fabricsearch.simulate.screen.peaks.servers import count_forwarders, count_server
from fabricsearch.simulate.screen.peaks.tally import Tally, tally_over
from fabricsearch.simulate.screen.wiring.network import edges_of
from fabricsearch.simulate.screen.wiring.slots import Folding

KNOWN, PUT_OFF, UNLESS_TOUCHED, WANTED = range(4)
"""The states of one load under one failure. One that is asked for `UNLESS_TOUCHED` is `PUT_OFF` if
the failure may change it."""
UNKNOWN = 1e30
"""Stands for a pace that has been put off. No true one is more."""

_MOST_ROWS, _BLOCK_NS = 32, 3_000_000
_FAILURE_NS, _SERVER_NS = 600, 40


class Exposed(Struct):
    """A pattern's healthy loads, and what its first failure adds."""

    routing: Routing
    loaded: Loaded
    changes: Changes
    links: HealthyLinks
    servers_in: Groups
    """By member: the places of its servers in `Loaded.alike`."""


class Trials(Struct):
    """Some loads under some failures. Its tables are indexed by node and load."""

    ways: Ways
    unfolded: Folding
    loads: Vector[int]
    """Their numbers. The merged engine has routed them."""
    nodes: Vector[Int32]
    asked: Vector[Int8]
    width: int
    paces: Vector[float]
    """So many numbers in each cell."""
    work_ns: Vector[int]
    """By load."""


class _Row(Struct):
    row: int
    outage: Outage


@kernel
def find_ways(engine: Engine) -> Ways:
    """They are needed only once a switch fails."""
    return ways_of(engine.workspace.lasting, engine.network, engine.distances)


@kernel
def fail_nodes(engine: Engine, trials: Trials, rows: Indices, most_ns: int) -> int:
    """Settle some rows of the tables in turn until the work passes a limit, and count them.

    A few rows are done load by load, which keeps each load in the processor's cache.
    """
    workspace = engine.workspace
    start_ns, top, engine.spreader.folding = (
        workspace.work_ns,
        workspace.scratch.top,
        trials.unfolded,
    )
    clear(engine.planner.recent)
    exposed = empty(workspace.scratch, np.int64, len(trials.loads))
    for load, number in enumerate(trials.loads):
        exposed[load] = _exposed(engine, number)
    inner = workspace.scratch.top
    done, size = 0, 1
    while done < len(rows) and workspace.work_ns - start_ns <= most_ns:
        block, before_ns = vector_of(rows)[done : done + size], workspace.work_ns
        outages = empty(workspace.scratch, _Row, len(block))
        for index, row in enumerate(block):
            outages[index].row, outages[index].outage = (
                row,
                outage_of(engine, trials.ways, trials.nodes[row]),
            )
        outages_ns = (workspace.work_ns - before_ns) // len(trials.loads)
        for load in range(len(trials.loads)):
            trials.work_ns[load] += outages_ns - workspace.work_ns
            for each in outages:
                cell = each.row * len(exposed) + load
                _settle(engine, trials, each.outage, struct_at(Exposed, exposed[load]), cell)
            trials.work_ns[load] += workspace.work_ns
        release(workspace.scratch, inner)
        done += len(block)
        size = min(2 * size, _MOST_ROWS, 1 + size * _BLOCK_NS // (workspace.work_ns - before_ns))
    release(workspace.scratch, top)
    return done


@helper
def _exposed(engine: Engine, number: int) -> int:
    """The address of a load's. It is made when a failure is first asked of it."""
    routing = look_up(engine.merged.book, number)
    if not look_up(engine.book, routing):
        exposed = new(engine.workspace.lasting, Exposed)
        exposed.routing = struct_at(Routing, routing)
        exposed.loaded = exposed.routing.loaded
        write_down(engine.book, routing, address_of(exposed))
    return look_up(engine.book, routing)


@inlined
def _settle(engine: Engine, trials: Trials, outage: Outage, exposed: Exposed, cell: int) -> None:
    asked, pace = trials.asked[cell], trials.paces[cell * trials.width :]
    if asked > PUT_OFF:
        touched = _touches(engine, outage, exposed.loaded)
        trials.asked[cell] = PUT_OFF if touched and asked == UNLESS_TOUCHED else KNOWN
        for lane, healthy in enumerate(exposed.loaded.pace):
            pace[lane] = UNKNOWN if trials.asked[cell] == PUT_OFF else healthy
        if touched and asked == WANTED:
            _fail(engine, outage, exposed, pace)


@helper
def _touches(engine: Engine, outage: Outage, loaded: Loaded) -> bool:
    """Whether it concerns any member, or the node passes any traffic on."""
    for number in outage.classes:
        if loaded.circles.latest[number] != NONE:
            return True
    if outage.transit:
        index_rows(engine.merged.workspace.lasting, loaded)
        for edge in edges_of(engine.network, outage.node):
            if loaded.row_of[loaded.folding.of_edge[engine.spreader.merged_edge[edge]]] != NONE:
                return True
    return False


@helper
def _expose(engine: Engine, exposed: Exposed) -> None:
    """Fill it in, if this is its first failure."""
    if exposed.changes:
        return
    lasting, scratch, loaded = engine.workspace.lasting, engine.workspace.scratch, exposed.loaded
    circles, merged, count = loaded.circles, engine.merged, 0
    index_rows(merged.workspace.lasting, loaded)
    sort_servers(merged.workspace.lasting, scratch, loaded, engine.servers)
    members = empty(scratch, np.int32, len(circles.member_at))
    servers = empty(scratch, np.int32, len(circles.member_at))
    for number, alike in enumerate(loaded.alike):
        for seat in members_of(circles.pattern.seats_of, alike.server):
            members[count], servers[count], count = circles.member_at[seat], number, count + 1
    exposed.links = healthy_links(lasting, loaded, merged.spreader.styles, len(engine.network.head))
    exposed.servers_in = grouped(lasting, members[:count], servers[:count], len(circles.members))
    exposed.changes = no_changes(engine, circles)


@helper
def _fail(engine: Engine, outage: Outage, exposed: Exposed, pace: Vector[float]) -> None:
    """Raise the parts of a healthy pace that an outage raises."""
    workspace, loaded = engine.workspace, exposed.loaded
    top, lanes = workspace.scratch.top, loaded.circles.pattern.lanes
    _expose(engine, exposed)
    make_room(engine.planner)
    set_weighing(engine.spreader, loaded.circles.pattern.weighs)
    if outage.transit:
        reroute_crossing(
            engine, outage, loaded.circles, struct_at(Listing, exposed.routing.listing)
        )
    changes = exposed.changes
    replan(engine, outage, changes)
    ports = engine.forwarding * len(engine.hosts.loads) * len(loaded.alike)
    tally = tally_over(workspace.scratch, loaded.tally, 0)
    if not engine.forwarding:
        _count_changed_servers(engine, exposed, tally)
    if engine.forwarding or outage.transit or not _are_spare(exposed, tally):
        spread_waiting(engine, outage)
        floor, kinds = tally.floor, 2 * (engine.spreader.sums.count + ports)
        tally = tally_over(workspace.scratch, loaded.tally, kinds)
        tally.floor = floor
        if engine.forwarding:
            _count_changed_servers(engine, exposed, tally)
        count_changed_links(exposed.links, engine.spreader, tally)
    forget_demands(engine.demands)
    _raise_to_tally(engine, tally, pace)
    workspace.work_ns += _FAILURE_NS
    pace[lanes] = max(pace[lanes], changes.longest)
    forget_changes(changes)
    release(workspace.scratch, top)


@inlined
def _are_spare(exposed: Exposed, tally: Tally) -> bool:
    changes = exposed.changes
    return stay_below(exposed.links, changes.stages, changes.growth, tally.floor)


@helper
def _raise_to_tally(engine: Engine, tally: Tally, pace: Vector[float]) -> None:
    """Raise a healthy pace to that of a failure's tally."""
    scratch = engine.workspace.scratch
    stages = fit_kinds(scratch, scratch, tally)
    for lane, floor in enumerate(tally.floor if tally.flows else tally.floor[:0]):
        stages |= (floor > tally.under.floor[lane]) << lane
    raise_peaks(engine.workspace, engine.caches.peaks, tally, stages, pace)


@helper
def _count_changed_servers(engine: Engine, exposed: Exposed, tally: Tally) -> None:
    loaded, changes, hosts, count = exposed.loaded, exposed.changes, engine.hosts, 0
    changed = empty(engine.workspace.scratch, np.int32, len(exposed.servers_in.members) + 1)
    for member in changes.members[: changes.count]:
        token = token_of(changes.sums[member])
        for number in members_of(exposed.servers_in, member):
            alike, changed[count] = loaded.alike[number], number
            count, alike.change = count + (alike.change == 0), plus(alike.change, token, 1)
    if engine.forwarding:
        count_forwarders(hosts, engine.spreader, loaded, changes.sums, tally)
    for number in changed[:count]:
        alike = loaded.alike[number]
        if alike.change:
            token, alike.change = plus(alike.token, alike.change, 1), 0
            count_server(hosts, loaded, changes.sums, alike.server, token, tally)
    engine.workspace.work_ns += _SERVER_NS * count
