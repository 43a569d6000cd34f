"""Group the rows of columns that have every link. These need no compiler, as an export has none."""

from itertools import pairwise

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import Kinds
from fabricsearch.fabric.sorting import numbered_rows, sorted_rows, starts


def kinds_in(*columns: Integers) -> Kinds:
    """Return the kinds of the rows that these columns make, in ascending order."""
    of, example = numbered_rows(*columns)
    return Kinds(*(each.astype(np.int32) for each in (of, example, np.bincount(of))))


def distinct(*columns: Integers) -> tuple[Kinds, list[list[int]]]:
    """Return the same, and each kind's row."""
    kinds = kinds_in(*columns)
    return kinds, np.array([own[kinds.example] for own in columns], np.int64).T.tolist()


def members_of(group: Integers) -> list[Integers]:
    """Those of each group from 0 to the last, in ascending order."""
    in_turn, ends = sorted_rows(group), np.bincount(group).cumsum().tolist()
    return [in_turn[start:end] for start, end in pairwise([0, *ends])]


def places(groups: Integers) -> Integers:
    """Each one's place in its group, if they come in the order of their groups."""
    at = np.arange(len(groups))
    return at - np.maximum.accumulate(at * starts(groups))
