"""The loads of a pattern, or of the share of it that goes to some leaves."""

import numpy as np

from fabricsearch.kernels.arena import Arena, copied, empty, new, struct_at, zeros
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.moments import Moments, moments
from fabricsearch.kernels.parts import separate
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.simulate.screen.loads.convoy import Spreader
from fabricsearch.simulate.screen.loads.demands import forget_demands, rows_to
from fabricsearch.simulate.screen.loads.exchanges import exchanged_profiles
from fabricsearch.simulate.screen.loads.gathering import FEW_PAIRS, Gatherer, gather
from fabricsearch.simulate.screen.loads.profiles import Profiles, Sum, profiles_of
from fabricsearch.simulate.screen.loads.spreading import enter, spread
from fabricsearch.simulate.screen.wiring.distances import Detours, sort_by_type

NO_LIMIT = 1 << 62
_LEAST_PAIR_NS = 10
_PORTS = 2
"""A route has so many links besides those between its leaves."""


class Share(Struct):
    """Shares add up. Each slot that has a load is a row of the first three vectors."""

    slots: Vector[Int32]
    stages: Vector[Int32]
    loads: Vector[Moments]
    """Of each of the slot's links."""
    profiles: Profiles
    longest: int
    relayed: int
    indirect: int
    """Those three are the most of any plan."""
    end: int
    """The first rank of leaf that it leaves out."""


@separate
def routed_share(
    arena: Arena, gatherer: Gatherer, spreader: Spreader, first: int, end: int, most_ns: int
) -> Share:
    """For the leaves that rank from `first` up to `end`, until the work passes a limit."""
    workspace, planner, circles = spreader.workspace, gatherer.planner, gatherer.circles
    share, start_ns, scratch = new(arena, Share), workspace.work_ns, workspace.scratch
    gatherer.sums, share.end = zeros(scratch, Sum, len(circles.members)), first
    if not len(circles.members):
        gatherer.tokens = zeros(scratch, np.int64, len(circles.member_at))
    most_pairs, spreader.longest = FEW_PAIRS if most_ns < NO_LIMIT else NO_LIMIT, 0
    while share.end < end and workspace.work_ns - start_ns <= most_ns:
        share.end = gather(gatherer, share.end, end, min(most_pairs, most_ns // _LEAST_PAIR_NS + 1))
        _spread_all(gatherer, spreader)
        pairs_a_ns = gatherer.pairs / (workspace.work_ns + 1 - start_ns)
        most_pairs = max(most_pairs, int(pairs_a_ns * min(most_ns, NO_LIMIT >> 20)))
    if len(circles.members):
        share.profiles = profiles_of(arena, scratch, gatherer.sums, planner.servers.width)
    else:
        pattern, tokens = circles.pattern, gatherer.tokens
        share.profiles = exchanged_profiles(arena, planner, pattern, tokens, first, share.end)
    share.longest = max(gatherer.longest, spreader.longest and spreader.longest + _PORTS)
    share.relayed, share.indirect = gatherer.relayed, gatherer.indirect
    take_links(arena, spreader, share, True)
    return share


@helper
def _spread_all(gatherer: Gatherer, spreader: Spreader) -> None:
    demands, distances = gatherer.demands, gatherer.planner.distances
    targets = demands.targets[: demands.count]
    sort_by_type(spreader.workspace.scratch, distances, targets)
    for index, target in enumerate(targets):
        rows = rows_to(demands, target)
        enter(spreader, targets[index : index + 1], rows, 1.0, struct_at(Detours, 0))
    spread(spreader)
    forget_demands(demands)


@helper
def take_links(arena: Arena, spreader: Spreader, share: Share, pooled: bool) -> None:
    """Move the spreader's sums into a share. If `pooled`, they are of all a slot's links."""
    sums = spreader.sums
    share.slots = copied(arena, sums.touched[: sums.count])
    share.stages, share.loads = (
        empty(arena, np.int32, sums.count),
        empty(arena, moments, sums.count),
    )
    for row, slot in enumerate(share.slots):
        share.stages[row] = sums.stages[slot]
        share.loads[row] = sums.loads[slot] * (
            spreader.folding.slots[slot].per_link if pooled else 1.0
        )
        sums.stages[slot], sums.loads[slot] = 0, moments(0.0, 0.0, 0.0, 0.0)
    sums.count = 0
