"""Tell the fabrics on which an even split is the best for any traffic.

Each leaf gets a colour of its own, and two switches share one if they have the same links to each
colour. Averaging a best split over like links then gives another. If every choice is between like
links, as in an intact Clos network, that average is the even split.
"""

import numpy as np

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.routes.paths import Paths, onward, places_in
from fabricsearch.simulate.fine.routes.ways import HEADER
from fabricsearch.simulate.routing.keys import Keys, keys_of, numbered, scrambled
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE


def is_even(paths: Paths, failed: int) -> bool:
    """The paths must be those of sprayed traffic, and no GPU may forward."""
    (first, head, gbps), nodes = paths.links, np.arange(len(paths.links.first) - 1)
    kind = scrambled(keys_of(gbps, paths.ahead.trunk_gbps))
    own = np.where(nodes < len(paths.twins.row), nodes, NONE)
    colour, examples = numbered(own, paths.ahead.widest_gbps)
    while True:
        colours, keys = len(examples), scrambled(keys_of(kind, colour.take(head)))
        sums = np.append(np.uint64(0), (keys * (head != failed)).cumsum())
        colour, examples = numbered(colour, np.diff(sums[first]))
        if len(examples) == colours:
            return _has_like_choices(paths, keys)


@kernel
def _has_like_choices(paths: Paths, keys: Keys) -> bool:
    sets, seen = paths.ways.sets, np.zeros(len(paths.ways.sets), np.bool_)
    for row, target in enumerate(paths.twins.first):
        for node in range(paths.to_row.shape[1]):
            start = onward(paths, target, node)
            if paths.to_row[row, node] == UNREACHABLE or seen[start]:
                continue
            seen[start] = True
            for choice in places_in(sets, start):
                if keys[sets[choice]] != keys[sets[start + HEADER]]:
                    return False
    return True
