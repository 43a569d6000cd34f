"""The ways that cables take between halls, and the links that this puts on each route."""

from collections.abc import Iterator, Sequence
from itertools import combinations, islice, pairwise

import numpy as np

from fabricsearch.campaign.site import Route
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.kernels.portable import Int32s, Int64s

_NO_ROUTE_MM = 2**60
_MOST_WAYS = 8
"""Halls in a line that are all joined to each other have thousands of equally short ones."""


class Routes:
    """The links between two halls take turns among the shortest ways."""

    def __init__(self, halls: list[str], routes: Sequence[Route]) -> None:
        self._routes, count = routes, len(halls)
        self._direct_mm = np.full((count, count), _NO_ROUTE_MM, np.int64)
        route_of = np.zeros((count, count), np.intp)
        for index, route in enumerate(routes):
            ends = [*map(halls.index, route.between)]
            self._direct_mm[ends, ends[::-1]] = max(1, round(route.metres * 1000))
            route_of[ends, ends[::-1]] = index
        between_mm = self._direct_mm * (1 - np.eye(count, dtype=np.int64))
        for hall in range(count):
            between_mm = np.minimum(between_mm, between_mm[:, [hall]] + between_mm[hall])
        self.between_mm: Int64s = between_mm
        self.distances_mm, ranks = np.unique(between_mm, return_inverse=True)
        self.apart: Int32s = ranks.ravel().astype(np.int32)
        """For each pair of halls, its place among the `distances_mm`."""
        self.ways = {
            pair: [*islice(self._ways(*pair), _MOST_WAYS)] for pair in combinations(range(count), 2)
        }
        """The halls along each, from the first of the pair on."""
        turns = [(way, at, len(own)) for own in self.ways.values() for at, way in enumerate(own)]
        self._turns = np.array([(way[0] * count + way[-1], at, of) for way, at, of in turns]).T
        self._takes = np.zeros((len(routes), len(turns)), np.int64)
        for index, (way, _, _) in enumerate(turns):
            self._takes[[route_of[step] for step in pairwise(way)], index] = 1

    def check(self, between: Int64s) -> None:
        """Raise Unbuildable if the links `between` each hall and each later one are too many."""
        pair, turn, ways = self._turns
        loads = (self._takes @ ((between[pair] + ways - 1 - turn) // ways)).tolist()
        shares = [n / (r.max_links or np.inf) for n, r in zip(loads, self._routes, strict=True)]
        if (worst := max(shares)) > 1:
            route, links = self._routes[shares.index(worst)], loads[shares.index(worst)]
            raise Unbuildable(
                "max_links",
                f"the wiring has {links:,} links on the route between halls "
                f"{' and '.join(route.between)}, over its max_links ({route.max_links:,})",
                worst - 1,
            )

    def _ways(self, hall: int, goal: int) -> Iterator[list[int]]:
        if hall == goal:
            yield [goal]
        onward = self._direct_mm[hall] + self.between_mm[goal] == self.between_mm[hall, goal]
        for following in sorted(np.flatnonzero(onward).tolist(), key=self.between_mm[goal].item):
            yield from ([hall, *rest] for rest in self._ways(following, goal))
