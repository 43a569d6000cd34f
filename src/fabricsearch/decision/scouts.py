"""Choose wirings that screen too badly to win, so that their re-checks show the screen's errors."""

import numpy as np
from numpy.typing import NDArray

Places = NDArray[np.intp]
Column = NDArray[np.float64]


def best_of_each_kind(kinds: Column, values: Column, most: int) -> Places:
    """The place of each kind's least value, for the `most` kinds whose least are lowest."""
    order = np.argsort(values, kind="stable")
    return order[np.flatnonzero(_turns(kinds[order]) == 0)[:most]]


def across_kinds(kinds: Column, most: int) -> Places:
    """Half are the first of all. For the others the kinds take turns, so that rare ones count."""
    firsts = min(len(kinds), most // 2)
    in_turns = firsts + np.argsort(_turns(kinds[firsts:]), kind="stable")
    return np.concatenate([np.arange(firsts), in_turns])[:most]


def _turns(kinds: Column) -> Places:
    """For each, how many of its kind come before it."""
    order = np.argsort(kinds, kind="stable")
    turns = np.empty(len(kinds), np.intp)
    turns[order] = np.arange(len(kinds)) - np.searchsorted(kinds[order], kinds[order])
    return turns
