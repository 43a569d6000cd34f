"""The share of several loads at once is the sum of theirs, each scaled by its messages' size."""

import numpy as np

from fabricsearch.kernels.arena import Arena, address_of, empty, new, zeros
from fabricsearch.kernels.calls import helper, inlined, vectorised
from fabricsearch.kernels.moments import Moments, moments
from fabricsearch.kernels.structs import Struct, Vector
from fabricsearch.kernels.tables import bits_of, mix, plus
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.circles import Circles
from fabricsearch.simulate.screen.loads.convoy import Spreader, add_to_slot
from fabricsearch.simulate.screen.loads.profiles import Profiles, Sum, unloaded_profiles
from fabricsearch.simulate.screen.loads.share import Share, take_links
from fabricsearch.simulate.screen.peaks.loaded import Loaded, index_rows, link_load, server_loads
from fabricsearch.simulate.screen.wiring.servers import Servers

_ROW_NS = 5


class Part(Struct):
    """A load whose messages have size 1, and the sizes at which it is sent."""

    loaded: Loaded
    size: float
    square: float
    """The sums of those sizes, and of their squares."""
    background: int
    """Whether it counts only on the links that the parts before it use, and for their stages."""
    foreign: int
    """Whether it counts only between switches, and without a stage's own share, taken as even."""


@helper
def mixed_share(
    arena: Arena, spreader: Spreader, servers: Servers, parts: Vector[Part], circles: Circles
) -> Share:
    """If `circles` has members, its seats are the parts' in turn. Else each server is one."""
    scratch, share = spreader.workspace.scratch, new(arena, Share)
    for part in parts:
        own = part.loaded.share
        _add_links(spreader, part)
        share.longest, share.relayed = max(share.longest, own.longest), share.relayed | own.relayed
        share.indirect |= own.indirect
    take_links(arena, spreader, share, False)
    if len(circles.members):
        share.profiles = _by_member(arena, scratch, parts, circles, servers.width)
    else:
        share.profiles = _by_server(arena, scratch, parts, servers)
    return share


@helper
def _add_links(spreader: Spreader, part: Part) -> None:
    """The sum is the same on all of a slot's edges, so one of them tells a part's load."""
    loaded, slots, scale = (
        part.loaded,
        spreader.folding.slots,
        moments(part.size, part.size, part.square, part.square),
    )
    if address_of(loaded.folding) == address_of(spreader.folding):
        for row, slot in enumerate(loaded.share.slots):
            _add(spreader, part, slot, loaded.share.loads[row] * scale, loaded.share.stages[row])
        spreader.workspace.work_ns += _ROW_NS * len(loaded.share.slots)
        return
    index_rows(spreader.workspace.lasting, loaded)
    for slot in range(len(slots)):
        load, stages = link_load(loaded, loaded.folding.of_edge[slots[slot].edge])
        if stages:
            _add(spreader, part, slot, load * scale, stages)
    spreader.workspace.work_ns += _ROW_NS * len(slots)


@inlined
def _add(spreader: Spreader, part: Part, slot: int, load: Moments, stages: int) -> None:
    sums = spreader.sums
    sharing, stages = stages | sums.stages[slot], sums.stages[slot] if part.background else stages
    if part.foreign:
        others, sharing = 0, sharing * (spreader.folding.slots[slot].links > 0)
        while sharing & sharing - 1:
            others, sharing = others + 1, sharing & sharing - 1
        kept, stages = others / (others + 1), stages * (others > 0)
        load = load * moments(kept, kept, kept, kept)
    if stages:
        add_to_slot(sums, slot, load, stages)


@inlined
def _salt(parts: Vector[Part], index: int) -> int:
    """A factor for a part's tokens. Scaled loads are rounded, so each part has its own."""
    return 1 if parts[index].size == 1 else mix(bits_of(parts[index].size), index) | 1


@helper
def _by_server(arena: Arena, scratch: Arena, parts: Vector[Part], servers: Servers) -> Profiles:
    tokens, width = zeros(scratch, np.int64, len(servers.class_of)), servers.width
    for index, part in enumerate(parts):
        salt = _salt(parts, index)
        for server, token in enumerate(part.loaded.tokens[: len(tokens) * (not part.foreign)]):
            tokens[server] = plus(tokens[server], token, salt)
    profiles = unloaded_profiles(arena, scratch, tokens, width)
    loads, unchanged = empty(scratch, np.int64, width), empty(scratch, Sum, 0)
    for server, number in enumerate(profiles.example_of):
        for part in parts[: len(parts) * (number != NONE)]:
            if not part.foreign:
                server_loads(part.loaded, unchanged, server, loads)
                _add_scaled(profiles.loads[number * width :][:width], loads, part.size)
    return profiles


@helper
def _by_member(
    arena: Arena, scratch: Arena, parts: Vector[Part], circles: Circles, width: int
) -> Profiles:
    members, index, first = circles.members, 0, 0
    tokens = empty(scratch, np.int64, len(members))
    part_of = empty(scratch, np.int32, len(members))
    profile_of = empty(scratch, np.int32, len(members))
    for number, member in enumerate(members):
        while member.seat - first >= len(parts[index].loaded.circles.member_at):
            index, first = index + 1, first + len(parts[index].loaded.circles.member_at)
        own = parts[index].loaded
        profile = own.share.profiles.of_member[own.circles.member_at[member.seat - first]]
        tokens[number] = plus(0, own.share.profiles.tokens[profile], _salt(parts, index))
        part_of[number], profile_of[number] = index, profile
    profiles = unloaded_profiles(arena, scratch, tokens, width)
    for number, profile in enumerate(profiles.example_of):
        if profile != NONE:
            part = parts[part_of[number]]
            loads = part.loaded.share.profiles.loads[profile_of[number] * width :]
            _add_scaled(profiles.loads[profile * width :][:width], loads, part.size)
    return profiles


@vectorised
def _add_scaled(loads: Vector[int], more: Vector[int], size: float) -> None:
    for column in range(len(loads)):
        loads[column] += int(more[column] * size + 0.5)
