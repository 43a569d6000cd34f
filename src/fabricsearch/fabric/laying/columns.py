"""Group the rows of columns that have every link. These need no compiler, as an export has none."""

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import Kinds


def distinct(*columns: Integers) -> tuple[Kinds, list[list[int]]]:
    """The kinds of the rows that these columns make, in ascending order, and each kind's row."""
    key = np.zeros(len(columns[0]), np.int64)
    for column in columns:
        if key.max(initial=0) >= 2**31:
            key = np.unique(key, return_inverse=True)[1]
        key = key * (int(column.max(initial=0)) + 2) + column + 1
    _, example, of, size = np.unique(key, True, True, True)
    rows = np.array([column[example] for column in columns], np.int64).T.tolist()
    return Kinds(*(each.astype(np.int32) for each in (of, example, size))), rows


def members_of(group: Integers) -> list[Integers]:
    """Those of each group from 0 to the last, in ascending order."""
    in_turn = np.argsort(group, kind="stable")
    return [*np.split(in_turn, np.bincount(group).cumsum())[:-1]]


def places(groups: Integers) -> Integers:
    """Each one's place in its group, if they come in the order of their groups."""
    return np.arange(len(groups)) - groups.searchsorted(groups)
