"""Kernels and Python see the same structs, and an arena takes back what it hands out."""

import numba
import numpy as np
import pytest

from fabricsearch.kernels.arena import new, new_arena, release, vector_of, zeros
from fabricsearch.kernels.moments import Moments, moments
from fabricsearch.kernels.structs import Int16, Int32, Struct, Vector
from fabricsearch.kernels.tables import find, new_numbering, number_of


class Node(Struct):
    small: Int16
    load: Moments
    numbers: Vector[Int32]
    following: "Node"


@numba.njit
def appended(arena, node):
    last = new(arena, Node)
    while node.following:
        node = node.following
    node.following, last.numbers = last, node.numbers[1:]
    last.load = (node.load + moments(1, 2, 3, 4)) * 2.0
    for number in last.numbers:
        last.small -= number
    return last


def test_a_kernel_reads_what_python_wrote_and_python_what_it_made():
    arena, first = new_arena(), Node(load=[1, 1, 1, 1], numbers=[5, 6, 7])
    appended(arena, first)
    last = appended(arena, first)
    assert (last.small, last.load, last.numbers.tolist()) == (-7, [10, 16, 22, 28], [7])
    assert first.following.following.address == last.address
    assert not last.following


@numba.njit
def sum_after_filling(arena, sizes):
    top, first = arena.top, zeros(arena, np.int64, 1)
    for size in vector_of(sizes):
        more = zeros(arena, np.int8, size)
        more[size - 1] += 1
        first[0] += more[size - 1]
    total = first[0]
    release(arena, top)
    return total


def test_an_arena_grows_as_needed_and_returns_to_its_first_block():
    arena = new_arena()
    before = arena.start, arena.top, arena.end, arena.used
    assert sum_after_filling(arena, np.array([3, 20 << 20, 20 << 20, 50 << 20, 5])) == 5
    assert (arena.start, arena.top, arena.end, arena.used) == before
    with pytest.raises(MemoryError):
        sum_after_filling(arena, np.array([1 << 60]))


@numba.njit
def numbers_of(arena, keys):
    numbering = new_numbering(arena, len(keys))
    return [number_of(numbering, key) for key in keys], find(numbering, -1)


@pytest.mark.parametrize("shift", [0, 20, 44])
def test_keys_are_numbered_as_a_dictionary_would(shift):
    keys, known = np.random.default_rng(shift).integers(0, 3_000, 5_000) << shift, {}
    expected = [known.setdefault(key, len(known)) for key in keys.tolist()]
    assert numbers_of(new_arena(), keys) == (expected, -1)
