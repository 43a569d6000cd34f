"""A pattern on one wiring's classes of servers.

Groups whose seats have the same classes and roles are copies of one *circle*. Its *members* are the
servers of one class that have one role. Only pairs of members are routed, never pairs of servers.
"""

import numpy as np

from fabricsearch.kernels.arena import Arena, copied, empty, new, nones, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    Groups,
    grouped,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.simulate.screen.pattern import Pattern, Streak
from fabricsearch.simulate.screen.wiring.servers import Servers

_ODD = 0x2545F4914F6CDD1D
_MOST_COPIES = 64
"""Looking farther along a streak would be wasted if another seat's class changes sooner."""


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
    """Sort a pattern's groups. Those of a streak are copies until a server's class changes."""
    seats, groups, class_of = pattern.seats, len(pattern.first_seat) - 1, servers.class_of
    circles, numbering = new(arena, Circles), new_numbering(scratch, groups)
    listed, members = empty(scratch, Circle, groups), empty(scratch, Member, len(seats))
    circles.pattern, circles.members = pattern, members[:0]
    circles.latest = nones(arena, np.int32, len(servers.classes))
    member_at = circles.member_at = empty(arena, np.int32, len(seats))
    for streak in pattern.streaks:
        own, done = seats[streak.first :][: streak.size], 0
        while done < streak.length:
            key, known, copies = 0, numbering.count, min(streak.length - done, _MOST_COPIES)
            for seat in own:
                server = seat.server + done * streak.stride
                key = plus(seat.token ^ class_of[server], key ^ key >> 29, _ODD)
                copies = _steps_in_class(class_of, server, streak.stride, copies)
            number, first = number_of(numbering, key), streak.first + done * streak.size
            circle = listed[number]
            if number == known:
                circle.first, circle.copies = len(circles.members), 0
                _add_members(circles, members, class_of, (streak, done), number)
                circle.end = len(circles.members)
            circle.copies, done = circle.copies + copies, done + copies
            for place, member in enumerate(member_at[members[circle.first].seat :][: len(own)]):
                for copy in range(copies):
                    member_at[first + copy * len(own) + place] = member
    circles.listed = copied(arena, listed[: numbering.count])
    circles.members = copied(arena, circles.members)
    _list_receivers(arena, scratch, circles)
    return circles


@inlined
def _steps_in_class(class_of: Vector[Int32], server: int, stride: int, most: int) -> int:
    """How many servers, a stride apart and from this one on, are of its class, up to a limit."""
    count = 1
    while count < most and class_of[server + count * stride] == class_of[server]:
        count += 1
    return count


@inlined
def _add_members(
    circles: Circles,
    room: Vector[Member],
    class_of: Vector[Int32],
    group: tuple[Streak, int],
    number: int,
) -> None:
    """Add those of a new circle, from the group that has some place in a streak."""
    (streak, place), pattern, latest = group, circles.pattern, circles.latest
    seats, skipped, first = pattern.seats, place * streak.size, len(circles.members)
    for index in range(streak.first, streak.first + streak.size):
        seat = seats[index]
        own = class_of[seat.server + place * streak.stride]
        like = latest[own]
        while like >= first and seats[room[like].seat - skipped].token != seat.token:
            like = room[like].earlier
        if like < first:
            like, circles.members = len(circles.members), room[: len(circles.members) + 1]
            member = room[like]
            member.server_class, member.role, member.seat = own, seat.role, index + skipped
            member.sends, member.receives = (
                pattern.sends[seat.server],
                pattern.receives[seat.server],
            )
            member.servers, member.circle, member.earlier = 0, number, latest[own]
            latest[own] = like
        room[like].servers += 1
        circles.member_at[index + skipped] = like


@inlined
def _list_receivers(arena: Arena, scratch: Arena, circles: Circles) -> None:
    count, receiving, latest = len(circles.members), 0, circles.latest
    classes, numbers = empty(scratch, np.int32, count + 1), empty(scratch, np.int32, count + 1)
    circles.pairs = zeros(arena, np.int64, len(latest))
    for number, member in enumerate(circles.members):
        circle, receives = circles.listed[member.circle], circles.pattern.is_receiver[member.role]
        classes[receiving], numbers[receiving] = member.server_class, number
        receiving, pairs = receiving + receives, (circle.end - circle.first) * receives
        circles.pairs[member.server_class] += pairs
        circles.all_pairs += pairs
    circles.receivers = grouped(arena, classes[:receiving], numbers[:receiving], len(latest))


@helper
def summed_by_server(arena: Arena, circles: Circles, keys: Vector[int]) -> Vector[int]:
    """For each server, add up the keys of its seats' members."""
    pattern = circles.pattern
    sums = zeros(arena, np.int64, len(pattern.sends))
    for streak in pattern.streaks:
        for first in range(streak.first, streak.first + streak.size):
            index, server = first, pattern.seats[first].server
            for _ in range(streak.length):
                sums[server] = plus(sums[server], keys[circles.member_at[index]], 1)
                index, server = index + streak.size, server + streak.stride
    return sums
