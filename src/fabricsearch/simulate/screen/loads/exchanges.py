"""A pattern of small groups, listed exchange by exchange.

On scattered servers hardly two groups are alike, so sorting them into circles only costs time. Each
server is then a member by itself, and no switch can be failed under the load.
"""

import numpy as np

from fabricsearch.kernels.arena import Arena, new, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Vector
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.circles import Circles
from fabricsearch.simulate.screen.loads.plans import Planner, forget_plans, is_full, plan_between
from fabricsearch.simulate.screen.loads.profiles import Profiles, add_loads, unloaded_profiles
from fabricsearch.simulate.screen.pattern import Exchange, Pattern
from fabricsearch.simulate.screen.wiring.servers import Servers, first_rank


@inlined
def exchanges_to(pattern: Pattern, server: int) -> Vector[Exchange]:
    """The exchanges whose target is this server."""
    return pattern.exchanges[pattern.first_exchange[server] : pattern.first_exchange[server + 1]]


@helper
def server_circles(arena: Arena, pattern: Pattern, servers: Servers) -> Circles:
    """For a pattern with a seat for each server. It lists no circles and no members."""
    circles = new(arena, Circles)
    circles.pattern, circles.member_at = pattern, pattern.seats_of.members
    circles.receivers, circles.all_pairs = servers.in_class, len(pattern.exchanges)
    circles.pairs = zeros(arena, np.int64, len(servers.classes))
    for server in range(len(pattern.first_exchange) - 1):
        circles.pairs[servers.class_of[server]] += len(exchanges_to(pattern, server))
    return circles


@helper
def exchanged_profiles(
    arena: Arena, planner: Planner, pattern: Pattern, tokens: Vector[int], first: int, end: int
) -> Profiles:
    """Add up the loads of one server for each token, from the exchanges to leaves of some ranks."""
    scratch, servers = planner.workspace.scratch, planner.servers
    profiles, width = unloaded_profiles(arena, scratch, tokens, servers.width), servers.width
    for each in pattern.exchanges:
        sent, received = profiles.example_of[each.source], profiles.example_of[each.target]
        if max(sent, received) == NONE:
            continue
        source, target = servers.class_of[each.source], servers.class_of[each.target]
        if first <= first_rank(servers, target) < end:
            if is_full(planner.cache):
                forget_plans(planner)
            plan = plan_between(planner, source, target, pattern.motifs[each.motif])
            if sent != NONE:
                add_loads(profiles.loads[sent * width :][:width], plan.source.loads, 1)
            if received != NONE:
                add_loads(profiles.loads[received * width :][:width], plan.target.loads, 1)
    return profiles
