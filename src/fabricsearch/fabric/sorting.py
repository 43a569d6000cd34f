"""Sort and number the rows of integer columns that have every link, with no compiler.

A row is packed into one integer, since numpy sorts those several times faster than it finds their
order. Where few values are possible, nothing is sorted at all.
"""

import numpy as np

from fabricsearch.fabric.graph import Integers

_ROOM = 2**62
_SLOTS_A_ROW = 4
"""A table of all possible rows is faster than sorting, up to about this size."""


def sorted_rows(*columns: Integers) -> Integers:
    """Return the rows in ascending order, by the first column first. Equals keep their order."""
    return _in_turn(*_packed(columns))


def numbered_rows(*columns: Integers) -> tuple[Integers, Integers]:
    """Number the distinct rows in ascending order. Returns each row's, and each one's first row."""
    (key, keys), rows = _packed(columns), len(columns[0])
    if keys <= _SLOTS_A_ROW * rows:
        np.minimum.at(first := np.full(keys, rows), key, np.arange(rows))
        number = np.empty(keys, np.int64)
        used = np.flatnonzero(first < rows)
        number[used] = np.arange(len(used))
        return number.take(key), first.take(used)
    in_turn, number = _in_turn(key, keys), np.empty(rows, np.int64)
    is_new = starts(key.take(in_turn))
    number[in_turn] = is_new.cumsum() - 1
    return number, in_turn[is_new]


def starts(column: Integers) -> Integers:
    """Return whether each value differs from the one before it."""
    is_new = np.ones(len(column), np.bool_)
    np.not_equal(column[1:], column[:-1], out=is_new[1:])
    return is_new  # type: ignore[return-value]


def _packed(columns: tuple[Integers, ...]) -> tuple[Integers, int]:
    """Return keys that compare as the rows do, and a number that all of them are below."""
    key, keys = np.zeros(len(columns[0]), np.int64), 1
    for column in columns if len(key) else ():
        if (span := int(column.max()) - (low := int(column.min())) + 1) > 1:
            if keys * span >= _ROOM:
                key, keys = np.unique(key, return_inverse=True)[1], len(key)
            key *= span
            key += column
            key -= low
            keys *= span
    return key, keys


def _in_turn(key: Integers, keys: int) -> Integers:
    if (key[1:] >= key[:-1]).all():
        return np.arange(len(key))
    if keys << (bits := len(key).bit_length()) >= _ROOM:
        return np.argsort(key, kind="stable")
    with_rows = key << bits
    with_rows |= np.arange(len(key))
    with_rows.sort()
    with_rows &= (1 << bits) - 1
    return with_rows
