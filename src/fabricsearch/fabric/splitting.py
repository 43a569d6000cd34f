"""What is left of an island without a switch that splits it.

A wiring can have thousands of such switches. So the heaviest piece keeps the island's number and is
never walked, and only the members on the other pieces are looked at.
"""

from collections.abc import Iterator
from typing import NamedTuple

from fabricsearch.fabric.islands import Contacts, Forest, Islands, Members
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


class Split(NamedTuple):
    """The islands that are left with one switch down."""

    of: Int32s
    """By switch, a number for its island. -1 for the one that is down."""
    size: Int32s
    """As in `Contacts`."""
    strays: Int32s
    """The members that needed the island, and do not touch its heaviest piece."""


class _Seated(NamedTuple):
    """The members on the switch at place p of a `Forest` are `member[first[p] : first[p + 1]]`."""

    first: Int32s
    member: Int32s


def splits_of(
    switches: Int32s, islands: Islands, members: Members, contacts: Contacts, needed: Int32s
) -> Iterator[tuple[int, Split]]:
    """Each of some switches that split an island, and what it leaves."""
    if not len(switches):
        return
    seated = _seated(members, islands.forest.place)
    for switch in switches.tolist():
        left, moved = _pieces(islands.of, islands.forest, seated.first, switch)
        size, strays = _strays(members, seated, contacts, needed, left, moved, islands.of[switch])
        yield switch, Split(left, size, strays)


@loop
def _seated(members: Members, place: Int32s) -> _Seated:
    first, member = zeros(len(place) + 1), zeros(len(members.leaf))
    for row in range(len(members.leaf)):
        first[place[members.leaf[row]]] += 1
    for at in range(len(place)):
        first[at + 1] += first[at]
    for each in range(len(members.size)):
        for row in range(members.first[each], members.first[each + 1]):
            at = place[members.leaf[row]]
            first[at] -= 1
            member[first[at]] = each
    return _Seated(first, member)


@inner
def _weight(seats: Int32s, start: int, end: int) -> int:
    """The work of walking some places."""
    return int(seats[end]) - int(seats[start]) + end - start


@loop
def _pieces(island: Int32s, forest: Forest, seats: Int32s, down: int) -> tuple[Int32s, Int32s]:
    """Each switch's island without one, and the places of those that have left the old one.

    A piece that hung from it is numbered by its top switch, and the rest by the one that is down.
    """
    order, place, end, parent, hangs = forest
    root, at, heaviest, most = island[down], place[down] + 1, -1, 0
    rest = _weight(seats, place[root], end[root]) - _weight(seats, place[down], at)
    while at < end[down]:
        child = order[at]
        weight = hangs[child] * _weight(seats, at, end[child])
        if weight > most:
            heaviest, most = child, weight
        rest, at = rest - weight, end[child]
    left, moved, count = zeros(len(island)), zeros(len(island)), 0
    for switch in range(len(island)):
        left[switch] = island[switch]
    at, stop = (place[down], end[down]) if rest >= most else (place[root], end[root])
    while at < stop:
        switch = order[at]
        is_child = parent[switch] == down
        if (is_child and not hangs[switch]) if rest >= most else switch == heaviest:
            at = end[switch]
            continue
        if switch == down:
            left[switch] = -1
        elif is_child or switch == root:
            left[switch] = switch if hangs[switch] else down
        else:
            left[switch] = left[parent[switch]]
        moved[count], count, at = at, count + 1, at + 1
    return left, moved[:count]


@loop
def _strays(
    members: Members,
    seated: _Seated,
    contacts: Contacts,
    needed: Int32s,
    left: Int32s,
    moved: Int32s,
    island: int,
) -> tuple[Int32s, Int32s]:
    """The `size` and `strays` of a `Split`."""
    size, counted, seen = zeros(len(left)), zeros(len(left)), zeros(len(members.size))
    strays, count = zeros(len(members.size)), 0
    for home in range(len(left)):
        size[home] = contacts.size[home]
    for index in range(len(moved)):
        for seat in range(seated.first[moved[index]], seated.first[moved[index] + 1]):
            member = seated.member[seat]
            if seen[member]:
                continue
            seen[member] = 1
            for row in range(members.first[member], members.first[member + 1]):
                home = left[members.leaf[row]]
                if home >= 0 and counted[home] != member + 1:
                    counted[home], is_new = member + 1, not contacts.size[home]
                    size[home] += is_new * members.size[member]
            if counted[island] != member + 1:
                size[island] -= members.size[member]
                start = contacts.kind[member] * contacts.width
                for at in range(start, start + contacts.width):
                    if contacts.islands[at] == island and needed[at]:
                        strays[count], count = member, count + 1
    return size, strays[:count]
