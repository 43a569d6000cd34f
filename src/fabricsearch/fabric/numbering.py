"""Number equal things alike, and group things by number, and sort."""

from typing import NamedTuple

from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Hashes, Int32s, inner, signed, wrap, zeros

_ODD = 0x5851F42D4C957F2D


class Kinds(NamedTuple):
    """Kinds are numbered as they first appear."""

    of: Int32s
    example: Int32s
    """For each kind, its first member."""
    size: Int32s


class Groups(NamedTuple):
    """Group g has `members[first[g] : first[g + 1]]`, in ascending order."""

    first: Int32s
    members: Int32s


@inner
def number_hashes(hashes: Hashes) -> Kinds:
    """Equal hashes are of one kind."""
    rows = len(hashes)
    of, example, size, slots, kinds = zeros(rows), zeros(rows), zeros(rows), _slots(rows), 0
    for row in range(rows):
        slot = _slot_of(hashes[row], slots)
        while slots[slot] and hashes[example[slots[slot] - 1]] != hashes[row]:
            slot = (slot + 1) & (len(slots) - 1)
        if not slots[slot]:
            example[kinds] = row
            slots[slot] = kinds = kinds + 1
        of[row] = slots[slot] - 1
        size[slots[slot] - 1] += 1
    return Kinds(of, example[:kinds], size[:kinds])


@inner
def _slot_of(digest: int, slots: Int32s) -> int:
    return signed(wrap(digest * wrap(_ODD)) >> wrap(36)) & (len(slots) - 1)


@inner
def number_rows(table: Int32s, width: int) -> Kinds:
    """Equal rows of a flattened table are of one kind. They are compared in full."""
    rows = len(table) // width
    of, example, size, slots, kinds = zeros(rows), zeros(rows), zeros(rows), _slots(rows), 0
    for row in range(rows):
        if row and _equal(table, row, row - 1, width):
            of[row] = of[row - 1]
        else:
            digest = wrap(0)
            for cell in range(row * width, (row + 1) * width):
                digest = wrap(digest * wrap(_ODD) + wrap(table[cell]))
            slot = _slot_of(digest, slots)
            while slots[slot] and not _equal(table, row, example[slots[slot] - 1], width):
                slot = (slot + 1) & (len(slots) - 1)
            if not slots[slot]:
                example[kinds] = row
                slots[slot] = kinds = kinds + 1
            of[row] = slots[slot] - 1
        size[of[row]] += 1
    return Kinds(of, example[:kinds], size[:kinds])


kinds_of_rows = loop(number_rows)


@inner
def rows_at(table: Int32s, width: int, rows: Int32s) -> Int32s:
    """Some rows of a flattened table."""
    taken: Int32s = zeros(len(rows) * width)
    for row in range(len(rows)):
        for column in range(width):
            taken[row * width + column] = table[rows[row] * width + column]
    return taken


@inner
def ascending(keys: Hashes) -> Int32s:
    """The order that sorts the keys, in which equals keep theirs. It merges the runs they have."""
    order: Int32s = zeros(len(keys))
    merged, first, runs = zeros(len(keys)), zeros(len(keys) + 2), 0
    for index in range(len(keys)):
        order[index], first[runs] = index, index
        runs += index == 0 or keys[index] < keys[index - 1]
    while runs > 1:
        first[runs] = first[runs + 1] = len(keys)
        for run in range(0, runs, 2):
            left, middle, right, end = first[run], first[run + 1], first[run + 1], first[run + 2]
            first[run // 2] = left
            for at in range(left, end):
                if right == end or (left < middle and keys[order[left]] <= keys[order[right]]):
                    merged[at], left = order[left], left + 1
                else:
                    merged[at], right = order[right], right + 1
        order, merged, runs = merged, order, (runs + 1) // 2
    return order


@loop
def groups_of(group: Int32s, groups: int) -> Groups:
    """The members of each group, given each one's group."""
    first, members = zeros(groups + 2), zeros(len(group))
    sort_by_group(group, first, members)
    return Groups(first[: groups + 1], members)


@inner
def sort_by_group(group: Int32s, first: Int32s, members: Int32s) -> None:
    """Write the two parts of `Groups`. `first` starts as zeros, and has one to spare."""
    for item in range(len(group)):
        first[group[item] + 2] += 1
    for each in range(len(first) - 2):
        first[each + 2] += first[each + 1]
    for item in range(len(group)):
        members[first[group[item] + 1]] = item
        first[group[item] + 1] += 1


@inner
def _slots(items: int) -> Int32s:
    size = 8
    while size < 2 * items:
        size *= 2
    slots: Int32s = zeros(size)
    return slots


@inner
def _equal(table: Int32s, row: int, other: int, width: int) -> bool:
    difference = 0
    for cell in range(width):
        difference |= table[row * width + cell] ^ table[other * width + cell]
    return difference == 0
