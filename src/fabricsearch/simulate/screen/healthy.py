"""The kernels that work out a load's pace with every switch up."""

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    copied,
    empty,
    new,
    release,
    struct_at,
    vector_of,
)
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.moments import same
from fabricsearch.kernels.portable import Int64s
from fabricsearch.kernels.structs import Struct, Vector
from fabricsearch.simulate.routing.network import NONE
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
from fabricsearch.simulate.screen.peaks.maximum import fit_kinds, raise_peaks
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


class Errand(Struct):
    """A load to route to the leaves of some ranks. `route` fills in the fields from `loaded` on."""

    order: Order
    folding: Folding
    column: int
    """Where its pace goes, or NONE."""
    first: int
    end: int
    """It is lowered to the rank that was reached."""
    loaded: Loaded
    work_ns: int
    longest: int
    relayed: int
    indirect: int
    """Its `Needs`."""


@kernel
def route(engine: Engine, errands: Int64s, most_ns: int, paces: Floats) -> int:
    """Do some errands in turn, until their work passes a limit. Returns how many were begun.

    Each is a row of words. The last ends early if it passes that limit by itself. If it does, or
    has no column, it gets no tally, and the caller releases the scratch space.
    """
    start_ns = engine.workspace.work_ns
    for index in range(len(errands)):
        errand = struct_at(Errand, int(np.int64(errands[index].ctypes.data)))
        _route(engine, errand, most_ns, vector_of(paces))
        if engine.workspace.work_ns - start_ns > most_ns:
            return index + 1
    return len(errands)


@helper
def _route(engine: Engine, errand: Errand, most_ns: int, paces: Vector[float]) -> None:
    workspace, order, folding, end = engine.workspace, errand.order, errand.folding, errand.end
    arena, top = workspace.lasting if order.lasts else workspace.scratch, workspace.scratch.top
    circles, share, start_ns = order.circles, order.share, workspace.work_ns
    engine.spreader.folding = folding
    if not circles:
        circles = _circles(engine, arena, order.pattern)
    if len(order.parts):
        share = mixed_share(arena, engine.spreader, engine.servers, order.parts, circles)
    elif not share:
        set_weighing(engine.spreader, circles.pattern.weighs)
        gatherer = new_gatherer(engine.planner, circles, engine.demands, folding.weight)
        share = routed_share(arena, gatherer, engine.spreader, errand.first, end, most_ns)
        errand.end = share.end
    loaded = errand.loaded = new(arena, Loaded)
    loaded.circles, loaded.folding, loaded.share = circles, folding, share
    errand.longest, errand.relayed, errand.indirect = share.longest, share.relayed, share.indirect
    if errand.end >= end and errand.column != NONE:
        loaded.pace = paces[errand.column :][: circles.pattern.lanes + 1]
        _tally(engine, arena, loaded, order.lasts)
        release(workspace.scratch, top)
    errand.work_ns = workspace.work_ns - start_ns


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


@helper
def _tally(engine: Engine, arena: Arena, loaded: Loaded, lasts: int) -> None:
    workspace, hosts, pattern = engine.workspace, engine.hosts, loaded.circles.pattern
    scratch, share = workspace.scratch, loaded.share
    ports = engine.forwarding * len(hosts.loads) * len(engine.servers.class_of)
    tally = new_tally(scratch, pattern.lanes, pattern.flows, len(share.slots) + ports)
    _count_all_links(engine.spreader.styles, loaded, tally)
    loaded.link_floor, unchanged = copied(arena, tally.floor), empty(scratch, Sum, 0)
    loaded.tokens = server_tokens(arena, loaded)
    count_servers(hosts, loaded, loaded.tokens, tally)
    if engine.forwarding:
        index_rows(arena, loaded)
        sort_servers(arena, scratch, loaded, engine.servers)
        count_forwarders(hosts, engine.spreader, loaded, unchanged, tally)
    loaded.tally = retallied(arena, tally, 1.0) if lasts else tally
    loaded.pace[pattern.lanes], stages = share.longest, fit_kinds(arena, scratch, loaded.tally)
    raise_peaks(workspace, engine.caches.peaks, loaded.tally, stages, loaded.pace)
    workspace.work_ns += _SLOT_NS * len(share.slots)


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
