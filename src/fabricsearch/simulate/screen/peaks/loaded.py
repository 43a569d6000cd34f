"""A pattern's healthy loads, indexed so that a resource's can be looked up."""

import numpy as np

from fabricsearch.kernels.arena import Arena, clear, copied, empty, nones
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.moments import Moments, moments
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    members_of,
    mix,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.circles import Circles, summed_by_server
from fabricsearch.simulate.screen.loads.profiles import Sum, add_loads, add_sum
from fabricsearch.simulate.screen.loads.share import Share
from fabricsearch.simulate.screen.peaks.tally import Tally
from fabricsearch.simulate.screen.wiring.servers import Servers
from fabricsearch.simulate.screen.wiring.slots import Folding


class Alike(Struct):
    """Servers of one class and of the same members. They have the same loads whatever fails."""

    server: Int32
    count: Int32
    token: int
    """For their healthy loads."""
    change: int
    """To that, by the failure in hand."""
    forwards: int
    """Whether their GPUs pass any of the healthy traffic on."""


class Loaded(Struct):
    """The last two vectors are filled in when they are first needed."""

    circles: Circles
    folding: Folding
    share: Share
    tally: Tally
    link_floor: Vector[float]
    """The tally's floor by the links between switches alone."""
    pace: Vector[float]
    tokens: Vector[int]
    """Its `server_tokens`."""
    row_of: Vector[Int32]
    """By slot: its row in the share, or NONE."""
    alike: Vector[Alike]


@helper
def index_rows(arena: Arena, loaded: Loaded) -> None:
    """Fill in `row_of`."""
    if len(loaded.row_of) < len(loaded.folding.slots):
        loaded.row_of = nones(arena, np.int32, len(loaded.folding.slots))
        for row, slot in enumerate(loaded.share.slots):
            loaded.row_of[slot] = row


@helper
def sort_servers(arena: Arena, scratch: Arena, loaded: Loaded, servers: Servers) -> None:
    """Fill in `alike`."""
    if len(loaded.alike):
        return
    circles, pattern, class_of = loaded.circles, loaded.circles.pattern, servers.class_of
    alike, numbering = empty(scratch, Alike, len(class_of)), new_numbering(scratch, len(class_of))
    keys, tokens = empty(scratch, np.int64, len(circles.members) or len(class_of)), loaded.tokens
    if len(circles.members):
        for member in range(len(keys)):
            keys[member] = mix(member, 0)
        keys = summed_by_server(scratch, circles, keys)
    else:  # Nothing fails under it.
        for server, token in enumerate(tokens):
            keys[server] = mix(mix(token, pattern.sends[server]), pattern.receives[server])
    last_key = number = NONE
    for server in range(len(keys)):
        key = plus(keys[server], class_of[server], 1)
        if key != last_key:
            known, last_key, number = numbering.count, key, number_of(numbering, key)
            if number == known:
                alike[number].server, alike[number].token = server, tokens[server]
                alike[number].count = alike[number].change = alike[number].forwards = 0
        alike[number].count += 1
    loaded.alike = copied(arena, alike[: numbering.count])


@inlined
def link_load(loaded: Loaded, slot: int) -> tuple[Moments, int]:
    """That of each link of one of its folding's slots, and its stages."""
    row = loaded.row_of[slot]
    if row == NONE:
        return moments(0.0, 0.0, 0.0, 0.0), 0
    return loaded.share.loads[row], loaded.share.stages[row]


@helper
def server_tokens(arena: Arena, scratch: Arena, loaded: Loaded) -> Vector[int]:
    """For each server, a key for its healthy `server_loads`."""
    profiles, are_servers = loaded.share.profiles, not len(loaded.circles.members)
    tokens = empty(arena if are_servers else scratch, np.int64, len(profiles.of_member))
    for member, profile in enumerate(profiles.of_member):
        tokens[member] = profiles.tokens[profile]
    return tokens if are_servers else summed_by_server(arena, loaded.circles, tokens)


@helper
def server_loads(loaded: Loaded, changes: Vector[Sum], server: int, loads: Vector[int]) -> None:
    """Write its own loads as in a `Profile`, with each member's changes if there are any."""
    circles, profiles = loaded.circles, loaded.share.profiles
    clear(loads)
    for seat in members_of(circles.pattern.seats_of, server):
        member = circles.member_at[seat]
        add_loads(loads, profiles.loads[profiles.of_member[member] * len(loads) :], 1)
        if len(changes):
            add_sum(loads, changes[member])
