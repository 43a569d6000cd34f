"""A pattern on one wiring's classes of servers.

Groups whose seats have the same classes and roles are copies of one *circle*. Its *members* are the
servers of one class that have one role. Only pairs of members are routed, never pairs of servers.
"""

import numpy as np

from fabricsearch.kernels.arena import Arena, copied, empty, new, nones, zeros
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    Groups,
    grouped,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.wiring.servers import Servers

_ODD = 0x2545F4914F6CDD1D


class Member(Struct):
    """Servers that play the same part in a circle."""

    server_class: Int32
    role: Int32
    sends: Int32
    receives: Int32
    """Masks of stages."""
    servers: Int32
    """In each copy of the circle."""
    circle: Int32
    earlier: Int32
    """The member of the same class that came before it, or NONE."""
    seat: Int32
    """Its first."""


class Circle(Struct):
    """It has the members from `first` up to `end`."""

    first: Int32
    end: Int32
    copies: Int32


class Circles(Struct):
    """All of a pattern's."""

    pattern: Pattern
    listed: Vector[Circle]
    members: Vector[Member]
    latest: Vector[Int32]
    """By class: its last member, or NONE."""
    receivers: Groups
    """By class: its members that any message goes to."""
    pairs: Vector[int]
    """By class: how many pairs those are the receivers of."""
    all_pairs: int
    member_at: Vector[Int32]
    """By seat."""


@helper
def circles_of(arena: Arena, scratch: Arena, pattern: Pattern, servers: Servers) -> Circles:
    """Sort a pattern's groups."""
    seats, groups, class_of = pattern.seats, len(pattern.first_seat) - 1, servers.class_of
    circles, numbering = new(arena, Circles), new_numbering(scratch, groups)
    listed, members = empty(scratch, Circle, groups), empty(scratch, Member, len(seats))
    latest, member_at = (
        nones(arena, np.int32, len(servers.classes)),
        empty(arena, np.int32, len(seats)),
    )
    count = last_key = number = 0
    for group in range(groups):
        first, end, key, known = (
            pattern.first_seat[group],
            pattern.first_seat[group + 1],
            0,
            numbering.count,
        )
        for seat in seats[first:end]:
            key = plus(seat.token ^ class_of[seat.server], key ^ key >> 29, _ODD)
        if key != last_key:
            last_key, number = key, number_of(numbering, key)
        circle = listed[number]
        if number < known:
            circle.copies += 1
            for index in range(first, end):
                member_at[index] = member_at[members[circle.first].seat + index - first]
            continue
        circle.first, circle.copies = count, 1
        for index in range(first, end):
            server, own = seats[index].server, class_of[seats[index].server]
            like = latest[own]
            while like >= circle.first and seats[members[like].seat].token != seats[index].token:
                like = members[like].earlier
            if like < circle.first:
                like, member, count = count, members[count], count + 1
                member.server_class, member.role, member.seat = own, seats[index].role, index
                member.sends, member.receives = pattern.sends[server], pattern.receives[server]
                member.servers, member.circle, member.earlier = 0, number, latest[own]
                latest[own] = like
            members[like].servers += 1
            member_at[index] = like
        circle.end = count
    circles.pattern, circles.latest, circles.member_at = pattern, latest, member_at
    circles.listed = copied(arena, listed[: numbering.count])
    circles.members = copied(arena, members[:count])
    classes, numbers, receiving = (
        empty(scratch, np.int32, count + 1),
        empty(scratch, np.int32, count + 1),
        0,
    )
    circles.pairs = zeros(arena, np.int64, len(latest))
    for number, member in enumerate(circles.members):
        classes[receiving], numbers[receiving] = member.server_class, number
        receiving += pattern.is_receiver[member.role]
        pairs = (listed[member.circle].end - listed[member.circle].first) * pattern.is_receiver[
            member.role
        ]
        circles.pairs[member.server_class] += pairs
        circles.all_pairs += pairs
    circles.receivers = grouped(arena, classes[:receiving], numbers[:receiving], len(latest))
    return circles
