"""Choose wirings that no estimate need favour, so that their scores show where it is blind.

Each goes by its first result, and keeps its place once it is scored. So asking again ends.
"""

import numpy as np

from fabricsearch.search.race.estimates import Estimates
from fabricsearch.search.race.table import Mask, Places, Rows, Values


def sample(estimates: Estimates, could_matter: Mask, count: int) -> Places:
    """Half are drawn from all. For the others the families take turns, so that rare ones count."""
    places = _in_random_order(estimates, could_matter)
    firsts, rest = np.split(places, [count // 2])
    in_turns = rest[np.argsort(_turns(estimates.rows["kind"][rest]), kind="stable")]
    return estimates.latest(np.concatenate([firsts, in_turns])[:count])


def best_of_each_family(
    estimates: Estimates, could_matter: Mask, values: Values, count: int
) -> Places:
    """Each family's least value, for the `count` families whose least are lowest."""
    places = _in_random_order(estimates, could_matter)
    places = places[np.argsort(values[places], kind="stable")]
    return estimates.latest(places[_turns(estimates.rows["kind"][places]) == 0][:count])


def _in_random_order(estimates: Estimates, could_matter: Mask) -> Places:
    return estimates.in_random_order[could_matter[estimates.in_random_order]]


def _turns(kinds: Rows) -> Places:
    """For each, how many of its kind come before it."""
    order = np.argsort(kinds, kind="stable")
    turns = np.empty(len(kinds), np.intp)
    turns[order] = np.arange(len(kinds)) - np.searchsorted(kinds[order], kinds[order])
    return turns
