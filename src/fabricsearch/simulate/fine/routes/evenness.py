"""Find the links that any sprayed traffic loads alike, and the fabrics on which none need move.

Each leaf gets a colour of its own, and two switches share one if they have the same links to each
colour. Links are *like* if they are of one kind, and join the same two colours. Averaging a best
split over like links then gives another. If every choice is between like links, as in an intact
Clos network, that average is the even split.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.routes.paths import Paths, onward, places_in
from fabricsearch.simulate.fine.routes.ways import HEADER
from fabricsearch.simulate.routing.keys import keys_of, numbered, scrambled
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE, Indices, group_by


class LikeLinks(NamedTuple):
    """Like links form a *sheaf*."""

    node: Indices
    """For each node, the first of its colour."""
    sheaf: Indices
    """Of each link."""
    first: Indices
    """Of each sheaf, in `links`."""
    links: Indices


def like_links(paths: Paths, failed: int, apart: NDArray[np.bool_] | bool = False) -> LikeLinks:
    """The paths must be those of sprayed traffic. A link that is `apart` is like no other."""
    (first, head, gbps), nodes = paths.links, np.arange(len(paths.links.first) - 1)
    kind = scrambled(keys_of(gbps, paths.ahead.trunk_gbps, np.arange(1, len(head) + 1) * apart))
    own = np.where((nodes < len(paths.twins.row)) | (nodes == failed), nodes, NONE)
    colour, examples = numbered(own, paths.ahead.widest_gbps)
    while True:
        colours, keys = len(examples), scrambled(keys_of(kind, colour.take(head)))
        sums = np.append(np.uint64(0), (keys * (head != failed)).cumsum())
        colour, examples = numbered(colour, np.diff(sums[first]))
        if len(examples) == colours:
            sheaf, sheaves = numbered(keys, colour.repeat(np.diff(first)))
            return LikeLinks(examples.take(colour), sheaf, *group_by(sheaf, len(sheaves)))


def is_even(paths: Paths, failed: int) -> bool:
    """The paths must be those of sprayed traffic, and no GPU may forward."""
    return has_like_choices(paths, like_links(paths, failed))


@kernel
def has_like_choices(paths: Paths, like: LikeLinks) -> bool:
    """Whether the links of every set are of one sheaf."""
    sets, seen = paths.ways.sets, np.zeros(len(paths.ways.sets), np.bool_)
    for row, target in enumerate(paths.twins.first):
        for node in range(paths.to_row.shape[1]):
            start = onward(paths, target, node)
            if paths.to_row[row, node] == UNREACHABLE or seen[start]:
                continue
            seen[start] = True
            for choice in places_in(sets, start):
                if like.sheaf[sets[choice]] != like.sheaf[sets[start + HEADER]]:
                    return False
    return True
