"""Group equal things by 64-bit keys, whose collisions are too rare to matter."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.hashing import splitmix
from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import Indices

Keys = NDArray[np.uint64]
"""Unsigned, so that sums and products wrap around."""
ODD = np.uint64(0x5851F42D4C957F2D)


class Numbered(NamedTuple):
    """Distinct keys are numbered as they appear."""

    number: Indices
    """Of each key."""
    example: Indices
    """For each number, the place of its first key."""


_splitmix = inner_kernel(splitmix)


@inner_kernel
def mix(key: np.uint64, value: int) -> np.uint64:
    """In a kernel, fold a value into a key."""
    return np.uint64(_splitmix(key + np.uint64(value)))


@inner_kernel
def whole(value: int) -> int:
    """Starts a count. Given a bare number, numba compiles twice each kernel that it goes to."""
    return int(np.int64(value))


def scrambled(values: NDArray[Any]) -> Keys:
    """A key for each whole number, such that sums of keys tell multisets apart."""
    keys: Keys = splitmix(values.astype(np.uint64))
    return keys


def keys_of(*columns: NDArray[Any]) -> Keys:
    """A key for each row of some columns of whole numbers, or of keys."""
    keys = columns[0].astype(np.uint64)
    for column in columns[1:]:
        keys *= ODD
        keys += column.astype(np.uint64, copy=False)
    return keys


def row_keys(table: NDArray[Any]) -> Keys:
    """A key for each row of a table of whole numbers. A sum of rows has the sum of their keys."""
    keys: Keys = table.astype(np.uint64, copy=False) @ scrambled(np.arange(table.shape[1]))
    return keys


def empty_table(entries: int) -> Indices:
    """Slots for open addressing: a power of two of them, at most half of which will fill."""
    return np.zeros(2 << int(entries).bit_length(), np.int32)


def numbered(*columns: NDArray[Any]) -> Numbered:
    """Number the distinct rows of some columns."""
    keys = keys_of(*columns)
    number, example = np.empty((2, len(keys)), np.int32)
    count = number_keys(keys, empty_table(len(keys)), Numbered(number, example))
    return Numbered(number, example[:count])


@kernel
def number_keys(keys: Keys, table: Indices, out: Numbered) -> int:
    """`numbered` for kernels, which bring an empty table. Returns how many are distinct."""
    count, mask = 0, np.uint64(len(table) - 1)
    for index in range(len(keys)):
        if index and keys[index] == keys[index - 1]:
            out.number[index] = out.number[index - 1]
            continue
        slot = mix(keys[index], 0) & mask
        while (
            table[slot] and keys[np.uint32(out.example[np.uint32(table[slot] - 1)])] != keys[index]
        ):
            slot = (slot + np.uint64(1)) & mask
        if not table[slot]:
            out.example[count] = index
            count += 1
            table[slot] = count
        out.number[index] = table[slot] - 1
    return count


def firsts_of(counts: NDArray[Any]) -> Indices:
    """Where each of some stretches starts, if they follow each other, and where the last ends."""
    firsts = np.zeros(len(counts) + 1, np.int32)
    np.cumsum(counts, out=firsts[1:])
    return firsts


def spelled_out(counts: NDArray[Any]) -> tuple[Indices, Indices]:
    """For each item of some stretches: which stretch it is in, and its place there."""
    stretch = np.repeat(np.arange(len(counts), dtype=np.int32), counts)
    return stretch, np.arange(len(stretch), dtype=np.int32) - firsts_of(counts).take(stretch)
