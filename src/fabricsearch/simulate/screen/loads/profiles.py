"""Add up the profiles of the exchanges that each member's servers take part in."""

import numpy as np

from fabricsearch.kernels.arena import Arena, copied, empty, new, nones, zeros
from fabricsearch.kernels.calls import helper, inlined, vectorised
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import new_numbering, number_of, plus
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.drafting import Profile


class Sum(Struct):
    """Most of a member's exchanges have the same profile, so the latest is only counted."""

    token: int
    loads: Vector[int]
    """Those two are of the earlier profiles. There are no loads if there were none."""
    latest: Profile
    latest_token: int
    times: int


class Profiles(Struct):
    """The loads on one server of each member. Members with the same loads share them."""

    of_member: Vector[Int32]
    tokens: Vector[int]
    loads: Vector[int]
    """By profile and column."""
    example_of: Vector[Int32]
    """While they are filled in, by member: the profile that it is the first to have, or NONE."""


@inlined
def add_profile(scratch: Arena, total: Sum, profile: Profile, times: int) -> None:
    """Add it so many times."""
    if profile.token != total.latest_token:
        if total.times:
            settle(scratch, total)
        total.latest, total.latest_token = profile, profile.token
    total.times += times * (profile.token != 0)


@helper
def settle(scratch: Arena, total: Sum) -> None:
    """Add the latest profile in, so that the sum no longer depends on it."""
    if total.times:
        if not len(total.loads):
            total.loads = zeros(scratch, np.int64, len(total.latest.loads))
        add_loads(total.loads, total.latest.loads, total.times)
    total.token, total.latest_token, total.times = token_of(total), 0, 0


@inlined
def token_of(total: Sum) -> int:
    """A hash of all the loads in a sum."""
    return plus(total.token, total.latest_token, total.times)


@helper
def add_sum(loads: Vector[int], total: Sum) -> None:
    """Add all its loads to others."""
    add_loads(loads[: len(total.loads)], total.loads, 1)
    if total.times:
        add_loads(loads, total.latest.loads, total.times)


@vectorised
def add_loads(loads: Vector[int], more: Vector[int], times: int) -> None:
    """Add `more` x `times` to `loads`, column by column."""
    for column in range(len(loads)):
        loads[column] += more[column] * times


@helper
def unloaded_profiles(arena: Arena, scratch: Arena, tokens: Vector[int], width: int) -> Profiles:
    """For members that have these tokens. The loads are zeros, to be filled in for the examples."""
    profiles, numbering = new(arena, Profiles), new_numbering(scratch, len(tokens))
    profiles.of_member = empty(arena, np.int32, len(tokens))
    profiles.example_of, number = nones(scratch, np.int32, len(tokens)), NONE
    for member, token in enumerate(tokens):
        if number == NONE or token != numbering.keys[number]:
            known, number = numbering.count, number_of(numbering, token)
            profiles.example_of[member] = number if number == known else NONE
        profiles.of_member[member] = number
    profiles.tokens = copied(arena, numbering.keys[: numbering.count])
    profiles.loads = zeros(arena, np.int64, numbering.count * width)
    return profiles


@helper
def profiles_of(arena: Arena, scratch: Arena, sums: Vector[Sum], width: int) -> Profiles:
    """Each member's, from its sum."""
    tokens = empty(scratch, np.int64, len(sums))
    for member, total in enumerate(sums):
        tokens[member] = token_of(total)
    profiles = unloaded_profiles(arena, scratch, tokens, width)
    for member, number in enumerate(profiles.example_of):
        if number != NONE:
            add_sum(profiles.loads[number * width : (number + 1) * width], sums[member])
    return profiles
