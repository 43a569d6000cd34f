"""The kernels that work out a load's pace with every switch up."""

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    address_of,
    copied,
    empty,
    new,
    release,
    struct_at,
    vector_of,
    zeros,
)
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.moments import same
from fabricsearch.kernels.parts import separate
from fabricsearch.kernels.portable import Int64s
from fabricsearch.kernels.structs import Struct, Vector
from fabricsearch.simulate.screen.book import look_up, write_down
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.loads.circles import Circles, circles_of
from fabricsearch.simulate.screen.loads.exchanges import server_circles
from fabricsearch.simulate.screen.loads.gathering import new_gatherer
from fabricsearch.simulate.screen.loads.profiles import Sum
from fabricsearch.simulate.screen.loads.share import Share, routed_share
from fabricsearch.simulate.screen.loads.spraying import set_weighing
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.peaks.loaded import (
    Loaded,
    index_rows,
    server_tokens,
    sort_servers,
)
from fabricsearch.simulate.screen.peaks.maximum import fit_kinds, raise_peaks, write_deviations
from fabricsearch.simulate.screen.peaks.mixing import Part, mixed_share
from fabricsearch.simulate.screen.peaks.servers import (
    count_forwarders,
    count_servers,
)
from fabricsearch.simulate.screen.peaks.tally import Tally, count_links, new_tally, retallied
from fabricsearch.simulate.screen.wiring.slots import Folding, Styles
from fabricsearch.simulate.workload.costs import Floats

_SEAT_NS, _SLOT_NS = 15, 8


class Order(Struct):
    """How to route a load. What is not given is worked out."""

    pattern: Pattern
    lasts: int
    """Whether its loads are kept until the screen ends."""
    circles: Circles
    parts: Vector[Part]
    """If there are any, its share is the sum of theirs."""
    share: Share
    number: int
    """Unless it is 0, the load is routed only once, and the engine's book keeps that."""
    summands: Vector[int]
    """The numbers of its parts, if the book is to say where they are."""
    is_aspect: int
    deviates: int
    """An `Aspect` is its one part's `Deviation`, or else its `Links`."""


class Routing(Struct):
    """A load with every switch up, for the leaves that rank before `end`."""

    loaded: Loaded
    pace: Vector[float]
    end: int
    work_ns: int
    """With that of its parts."""
    longest: int
    relayed: int
    indirect: int
    """Those three are its `Needs`."""
    listing: int
    """The address of the first `Listing` of its demands, if failures have had them kept."""


@kernel
def route(
    engine: Engine,
    errands: Int64s,
    foldings: Int64s,
    first: int,
    end: int,
    most_ns: int,
    paced: bool,
) -> tuple[int, int, bool]:
    """Route loads to the leaves of some ranks, in turn, until their work passes a limit.

    An errand is the address of an order, and the place of its folding's. The last load ends early
    if it passes the limit by itself. If it does, or is not `paced`, it gets no tally, and the
    caller releases the scratch space. Returns how many were begun, the address of the last one's
    `Routing`, and whether that ended early.
    """
    start_ns, address = engine.workspace.work_ns, 0
    for index in range(len(errands)):
        order = struct_at(Order, errands[index, 0])
        address = look_up(engine.book, order.number)
        if not address:
            engine.spreader.folding = struct_at(Folding, foldings[errands[index, 1]])
            routing = _route(engine, order, (first, end), most_ns, paced)
            address = address_of(routing)
            if order.number and routing.end >= end:
                write_down(engine.book, order.number, address)
            if routing.end < end or engine.workspace.work_ns - start_ns > most_ns:
                return index + 1, address, routing.end < end
    return len(errands), address, False


@helper
def _route(
    engine: Engine, order: Order, ranks: tuple[int, int], most_ns: int, paced: bool
) -> Routing:
    workspace, folding, (first, end) = engine.workspace, engine.spreader.folding, ranks
    arena, top = workspace.lasting if order.lasts else workspace.scratch, workspace.scratch.top
    routing, circles, share = new(workspace.lasting, Routing), order.circles, order.share
    routing.end, routing.work_ns = end, -workspace.work_ns
    for index, number in enumerate(order.summands):
        part = struct_at(Routing, look_up(engine.book, number))
        order.parts[index].loaded, routing.work_ns = part.loaded, routing.work_ns + part.work_ns
    if order.is_aspect:
        routing.pace = _aspect(engine, order.parts[0].loaded, order.deviates)
        routing.work_ns += workspace.work_ns
        return routing
    if not circles:
        circles = _circles(engine, arena, order.pattern)
    if len(order.parts):
        share = mixed_share(arena, engine.spreader, engine.servers, order.parts, circles)
    elif not share:
        set_weighing(engine.spreader, circles.pattern.weighs)
        gatherer = new_gatherer(engine.planner, circles, engine.demands, folding.weight)
        share = routed_share(arena, gatherer, engine.spreader, first, end, most_ns)
        routing.end = share.end
    loaded = routing.loaded = new(arena, Loaded)
    loaded.circles, loaded.folding, loaded.share = circles, folding, share
    routing.longest, routing.relayed = share.longest, share.relayed
    routing.indirect = share.indirect
    if routing.end >= end and paced:
        loaded.pace = routing.pace = zeros(workspace.lasting, np.float64, circles.pattern.lanes + 1)
        _tally(engine, arena, loaded, order.lasts)
        release(workspace.scratch, top)
    routing.work_ns += workspace.work_ns
    return routing


@kernel
def routing_of(engine: Engine, number: int) -> int:
    """The address of a load's, or 0 if it has none."""
    return look_up(engine.book, number)


@kernel
def are_routed(engine: Engine, numbers: Int64s) -> bool:
    """Whether the book has all of some loads."""
    routed = 0
    for number in numbers:
        routed += look_up(engine.book, number) != 0
    return routed == len(numbers)


@kernel
def forget_routing(engine: Engine, number: int) -> None:
    """The load counts as not routed."""
    write_down(engine.book, number, 0)


@kernel
def copy_pace(address: int, pace: Floats) -> None:
    """From a `Routing`."""
    for lane, own in enumerate(struct_at(Routing, address).pace):
        pace[lane] = own


@kernel
def copy_paces(engine: Engine, numbers: Int64s, columns: Int64s, paces: Floats) -> None:
    """Write those of the loads that are routed, each from its column on."""
    for index, number in enumerate(numbers):
        address = look_up(engine.book, number)
        if address:
            copy_pace(address, paces[columns[index] :])


@kernel
def copy_works(engine: Engine, numbers: Int64s, works_s: Floats) -> None:
    """Write the work of each load that is routed."""
    for index, number in enumerate(numbers):
        routing = struct_at(Routing, look_up(engine.book, number))
        if routing:
            works_s[index] = 1e-9 * routing.work_ns


@kernel
def find_circles(engine: Engine, pattern: Pattern) -> Circles:
    """A pattern's on this wiring, in the scratch space."""
    return _circles(engine, engine.workspace.scratch, pattern)


@helper
def _circles(engine: Engine, arena: Arena, pattern: Pattern) -> Circles:
    if not len(pattern.first_seat):
        return server_circles(arena, pattern, engine.servers)
    engine.workspace.work_ns += _SEAT_NS * len(pattern.seats)
    return circles_of(arena, engine.workspace.scratch, pattern, engine.servers)


@separate
def _tally(engine: Engine, arena: Arena, loaded: Loaded, lasts: int) -> None:
    workspace, hosts, pattern = engine.workspace, engine.hosts, loaded.circles.pattern
    scratch, share = workspace.scratch, loaded.share
    ports = engine.forwarding * len(hosts.loads) * len(engine.servers.class_of)
    tally = new_tally(scratch, pattern.lanes, pattern.flows, len(share.slots) + ports)
    _count_all_links(engine.spreader.styles, loaded, tally)
    loaded.link_floor, unchanged = copied(arena, tally.floor), empty(scratch, Sum, 0)
    loaded.tokens = server_tokens(arena, scratch, loaded)
    count_servers(hosts, loaded, loaded.tokens, tally)
    if engine.forwarding and _crosses_gpus(loaded):
        index_rows(arena, loaded)
        sort_servers(arena, scratch, loaded, engine.servers)
        count_forwarders(hosts, engine.spreader, loaded, unchanged, tally)
    loaded.tally = retallied(arena, tally, 1.0) if lasts else tally
    loaded.pace[pattern.lanes], stages = share.longest, fit_kinds(arena, scratch, loaded.tally)
    raise_peaks(workspace, engine.caches.peaks, loaded.tally, stages, loaded.pace)
    workspace.work_ns += _SLOT_NS * len(share.slots)


@separate
def _aspect(engine: Engine, part: Loaded, deviates: int) -> Vector[float]:
    workspace, top = engine.workspace, engine.workspace.scratch.top
    pace = zeros(workspace.lasting, np.float64, len(part.pace))
    if deviates:
        write_deviations(workspace, engine.caches.peaks, part.tally, pace)
    else:
        links = new(workspace.scratch, Tally)
        links.kinds, links.by_lane = part.tally.kinds, part.tally.by_lane
        links.numbering, links.floor = part.tally.numbering, part.link_floor
        raise_peaks(workspace, engine.caches.peaks, links, -1, pace)
    release(workspace.scratch, top)
    return pace


@helper
def _crosses_gpus(loaded: Loaded) -> bool:
    crosses = False
    for slot in loaded.share.slots:
        crosses |= loaded.folding.slots[slot].links == 0
    return crosses


@helper
def _count_all_links(styles: Styles, loaded: Loaded, tally: Tally) -> None:
    """Neighbours are often equal, and are then counted together."""
    rows, slots, loads, stages = (
        loaded.share.slots,
        loaded.folding.slots,
        loaded.share.loads,
        loaded.share.stages,
    )
    links = 0
    for row, number in enumerate(rows):
        style, links, after = (
            slots[number].style,
            links + slots[number].links,
            min(row + 1, len(rows) - 1),
        )
        goes_on = same(loads[row], loads[after]) and stages[row] == stages[after]
        if links and not (goes_on and after > row and slots[rows[after]].style == style):
            per_gbps, least = styles.listed[style].per_gbps, styles.listed[style].least_chance
            count_links(tally, loads[row], stages[row], links, per_gbps, least)
            links = 0


@kernel
def raise_pace(engine: Engine, loaded: Loaded, growth: float, pace: Floats) -> None:
    """To that of loads between switches that grow by a factor."""
    workspace, lanes, top = engine.workspace, len(pace) - 1, engine.workspace.scratch.top
    tally = retallied(workspace.scratch, loaded.tally, growth)
    for lane in range(0 if tally.flows else lanes):
        tally.floor[lane] = max(tally.floor[lane], growth * loaded.link_floor[lane])
    stages = fit_kinds(workspace.scratch, workspace.scratch, tally)
    raise_peaks(workspace, engine.caches.peaks, tally, stages, vector_of(pace))
    release(workspace.scratch, top)
