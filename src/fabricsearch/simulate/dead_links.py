"""What one dead link does to a finalist's packed jobs, by the screen, for a few links of each kind.

They lie evenly along the cluster, so all wirings lose links of the same GPUs and share their luck.
"""

import math

import numpy as np

from fabricsearch.fabric.graph import Integers, gpu_rows
from fabricsearch.simulate.damage import with_links
from fabricsearch.simulate.outages import Outages
from fabricsearch.simulate.pieces import Spread

_OF_GPUS, _OF_TRUNKS = 4, 2
_GOLDEN = 0.3819660112501051
_MOST_S = 0.1
"""A kind gets no further link after so much counted work."""


def link_slowdowns(outages: Outages, fatal: tuple[int, int], spread: Spread) -> tuple[float, float]:
    """The mean share by which a step grows without one link: to a GPU, and between switches.

    So many of each kind are `fatal`, and those are left out. A kind that has no others gives 0.
    """
    graph = outages.wiring.graph
    to_gpus, trunks = np.split(graph.links, [split := gpu_rows(graph)])
    used = to_gpus * np.isin(graph.a[:split], np.concatenate(outages.used, axis=None))

    def slowdown(row: int) -> float | None:
        damaged = with_links(graph, graph.links - (np.arange(len(graph.links)) == row))
        return outages.of(damaged).slowdown

    def mean(rows: Integers) -> float:
        most_s, found = outages.spent_s + _MOST_S, list[float]()
        for row in rows.tolist():
            found += filter(None, spread(slowdown, [row]))  # Its end shows that the score gets on.
            if found and outages.spent_s > most_s:
                break
        return math.fsum(each - 1 for each in found) / max(1, len(found))

    of_gpus = mean(_rows(used, _OF_GPUS * (fatal[0] < int(to_gpus.sum()))))
    of_trunks = mean(split + _rows(trunks, _OF_TRUNKS))
    return round(of_gpus * int(used.sum()) / int(to_gpus.sum()), 6), round(of_trunks, 6)


def _rows(links: Integers, count: int) -> Integers:
    """The row of one link in each of so many equal stretches."""
    places = np.arange(count if links.any() else 0)
    shares = (places + (places + 1) * _GOLDEN % 1) / max(1, count)
    return np.asarray(np.searchsorted(links.cumsum(), shares * links.sum(), side="right"))
