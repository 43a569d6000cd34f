"""Keys, and tables of them. Things are grouped by 64-bit keys, whose collisions are ignored."""

from typing import Any, Protocol, TypeVar

import numpy as np
from llvmlite import ir
from numba import types

from fabricsearch.kernels.arena import Arena, clear, empty, new, zeros
from fabricsearch.kernels.calls import WORD, helper, inlined, primitive
from fabricsearch.kernels.structs import Int32, Struct, Vector

_ODD = 0x2545F4914F6CDD1D, 0x5851F42D4C957F2D, 0x14057B7EF767814F
_PROBES = 4
_FIRST_SLOTS, _GROWTH = 1024, 8


def _words(*kinds: Any) -> Any:
    return types.int64(*[types.int64] * len(kinds))


def _emit_mix(_: Any, builder: Any, __: Any, values: Any) -> Any:
    """A round float has only high bits, which a product alone would leave few of."""
    key = builder.mul(builder.xor(values[0], builder.lshr(values[0], WORD(29))), WORD(_ODD[0]))
    bits = builder.add(builder.add(key, values[1]), WORD(_ODD[1]))
    for odd in _ODD[1:]:
        bits = builder.mul(builder.xor(bits, builder.lshr(bits, WORD(31))), WORD(odd))
    return builder.xor(bits, builder.lshr(bits, WORD(32)))


@primitive(_words, _emit_mix)
def mix(key: int, value: int) -> int:
    """A key for `value` appended to `key`."""
    raise NotImplementedError


@primitive(_words, lambda _, builder, __, values: builder.add(values[0], builder.mul(*values[1:])))
def plus(key: int, other: int, times: int) -> int:
    """key + other x times, wrapping around. Signed overflow is undefined in a kernel, as in C."""
    raise NotImplementedError


@primitive(_words, lambda _, builder, __, values: builder.cttz(values[0], ir.IntType(1)(1)))
def lowest_bit(bits: Any) -> int:
    """The index of the lowest set bit, in a word that is not 0."""
    raise NotImplementedError


@primitive(
    lambda _: types.int64(types.float64),
    lambda _, builder, __, values: builder.bitcast(values[0], WORD),
)
def bits_of(number: float) -> int:
    """A float's bits as an integer. Positive numbers keep their order."""
    raise NotImplementedError


@primitive(
    lambda _: types.float64(types.int64),
    lambda _, builder, __, values: builder.bitcast(values[0], ir.DoubleType()),
)
def float_of(bits: int) -> float:
    """The inverse of `bits_of`."""
    raise NotImplementedError


class Numbering(Struct):
    """Gives keys the numbers 0, 1, 2, ... in the order that it first meets them."""

    slots: Vector[Int32]
    """Open addressing: 1 + a number, or 0."""
    room: Vector[Int32]
    """The slots are its start, and grow into it. Most tables get far fewer keys than they might."""
    keys: Vector[int]
    count: int


@helper
def new_numbering(arena: Arena, most: int) -> Numbering:
    """An empty numbering, with room for `most` distinct keys."""
    numbering, slots = new(arena, Numbering), 4
    while slots < 2 * most:
        slots *= 2
    numbering.room, numbering.keys = empty(arena, np.int32, slots), empty(arena, np.int64, most)
    _rehash(numbering, _FIRST_SLOTS)
    return numbering


@helper
def _rehash(numbering: Numbering, slots: int) -> None:
    numbering.slots = numbering.room[:slots]
    clear(numbering.slots)
    for number, key in enumerate(numbering.keys[: numbering.count]):
        numbering.slots[_slot_of(numbering, key)] = number + 1


@inlined
def _slot_of(numbering: Numbering, key: int) -> int:
    slots = numbering.slots
    slot = plus(0, key ^ key >> 32, _ODD[0]) >> 36 & len(slots) - 1
    while slots[slot] and numbering.keys[slots[slot] - 1] != key:
        slot = slot + 1 & len(slots) - 1
    return slot


@helper
def number_of(numbering: Numbering, key: int) -> int:
    """A key's number. A new key gets the next one."""
    slot = _slot_of(numbering, key)
    if numbering.slots[slot]:
        return numbering.slots[slot] - 1
    numbering.keys[numbering.count] = key
    numbering.slots[slot] = numbering.count = numbering.count + 1
    if len(numbering.slots) < min(4 * numbering.count, len(numbering.room)):
        _rehash(numbering, _GROWTH * len(numbering.slots))
    return numbering.count - 1


@inlined
def find(numbering: Numbering, key: int) -> int:
    """A key's number, or -1 if it has none."""
    return numbering.slots[_slot_of(numbering, key)] - 1


class _Keyed(Protocol):
    key: int


K = TypeVar("K", bound=_Keyed)


@inlined
def recall(memo: Vector[K], key: int) -> K:
    """The entry that has a well mixed key, or else one to write over. A memo may forget."""
    for probe in range(_PROBES):
        entry = memo[(key & len(memo) - 1) ^ probe]
        if entry.key == key or entry.key == 0:
            return entry
    return memo[key & len(memo) - 1]


class Groups(Struct):
    """Group g has the members from `first[g]` up to `first[g + 1]`."""

    first: Vector[Int32]
    members: Vector[Int32]


@helper
def grouped(arena: Arena, group: Vector[Int32], members: Vector[Int32], groups: int) -> Groups:
    """Sort members by their groups. Equals keep their order."""
    result, ends = new(arena, Groups), zeros(arena, np.int32, groups + 2)
    result.first, result.members = ends[: groups + 1], empty(arena, np.int32, len(members))
    for each in group:
        ends[each + 2] += 1
    for each in range(groups):
        ends[each + 2] += ends[each + 1]
    for index in range(len(members)):
        result.members[ends[group[index] + 1]] = members[index]
        ends[group[index] + 1] += 1
    return result


@inlined
def members_of(groups: Groups, group: int) -> Vector[Int32]:
    """The members of one group."""
    return groups.members[groups.first[group] : groups.first[group + 1]]


@helper
def counting(arena: Arena, length: int) -> Vector[Int32]:
    """0, 1, 2, ..."""
    numbers = empty(arena, np.int32, length)
    for number in range(length):
        numbers[number] = number
    return numbers
