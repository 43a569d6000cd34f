"""A table of paces by failed switch and load, and how the rest of its work is cut into batches."""

import math
from functools import cached_property
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.failures.rerouting import (
    KNOWN,
    PUT_OFF,
    WANTED,
    Trials,
    fail_nodes,
)
from fabricsearch.simulate.screen.itinerary import Itinerary
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.router import Routed, Router
from fabricsearch.simulate.workload.costs import Floats

Asked = NDArray[np.int8]
"""By row and load, one of the states in `rerouting`."""

_SHUFFLE, _NEIGHBOURS = 0.6180339887, 4


class Block(NamedTuple):
    """Some rows and columns of a table, and the work that they promise."""

    rows: Indices
    columns: list[int]
    work_s: float


class FailureTable:
    """A row is the failure of one of `nodes`, and a column is one of `loads`."""

    def __init__(self, router: Router, loads: Itinerary, nodes: Indices) -> None:
        """The loads must be routed."""
        self.router, self.loads, self.nodes = router, loads, nodes
        self.cells, width = router.cell_of[nodes], loads.width
        self.routing_s = router.routed.works_s(loads)
        """By load, the work of routing it with every switch up."""
        self.asked: Asked = np.zeros((len(nodes), len(loads)), np.int8)
        self.paces = np.zeros((len(nodes), len(loads), width))
        """Each is a `Pace`, and then zeros."""
        self._work_ns, self._settled = np.zeros(len(loads), np.int64), np.zeros(len(loads))
        """By load: the work so far, and the wanted failures that it was for."""
        self.first = nodes[:0]
        """These rows go before the others, in this order."""
        self._trials = Trials(
            ways=router.ways,
            unfolded=router.unfolded,
            loads=loads.numbers,
            nodes=self.cells,
            asked=self.asked.ravel(),
            width=width,
            paces=self.paces.ravel(),
            work_ns=self._work_ns,
        )

    @cached_property
    def routed(self) -> list[Routed]:
        """By load."""
        return [self.router.routed[load] for load in self.loads]

    @property
    def work_s(self) -> Floats:
        """The counted work so far, by load."""
        return 1e-9 * self._work_ns

    @property
    def spent_s(self) -> float:
        """The counted work so far, over all loads."""
        return 1e-9 * int(self._work_ns.sum())

    def rows_settled(self) -> Indices:
        """The rows of which nothing more is asked."""
        return np.flatnonzero((self.asked <= PUT_OFF).all(axis=1)).astype(np.int32)

    def rows_asked(self) -> Indices:
        """After the `first`, every long stretch is a fair sample. Some neighbours stay together."""
        rows = np.flatnonzero((self.asked > PUT_OFF).any(axis=1)).astype(np.int32)
        if len(rows) <= _NEIGHBOURS:
            return rows
        turn = np.zeros(len(self.nodes))
        turn[rows] = np.arange(len(rows)) // _NEIGHBOURS * _SHUFFLE % 1
        np.minimum.at(turn, self.first, np.arange(-len(self.first), 0))
        return rows[np.argsort(turn[rows], kind="stable")]

    def crossed_loads(self) -> list[Load]:
        """Those that are wanted under the failure of some switch that carries transit."""
        crossed = (self.asked[self.router.is_transit[self.cells]] == WANTED).any(axis=0).tolist()
        return list(compress(self.loads, crossed))

    def simulate(self, rows: Indices, most_s: float) -> Indices:
        """Settle rows here until the work passes a limit. Returns the rest."""
        wanted = self.asked == WANTED
        done = fail_nodes(self.router.engine, self._trials, rows, int(most_s * 1e9))
        self._settled += wanted[rows[:done]].sum(axis=0)
        return rows[done:]

    def fill(
        self, rows: Indices, columns: list[int], asked: Asked, paces: Floats, work_s: Floats
    ) -> None:
        """Take over a block that was settled in another table."""
        cells = rows[:, None], columns
        row, column = np.nonzero(settled := (self.asked[cells] > PUT_OFF) & (asked <= PUT_OFF))
        self.paces[rows[row], np.take(columns, column), : paces.shape[2]] = paces[row, column]
        self._settled[columns] += (settled & (self.asked[cells] == WANTED)).sum(axis=0)
        self.asked[cells] = asked
        self._work_ns[columns] += (work_s * 1e9).astype(np.int64)

    def batches(self, rows: Indices, batch_s: float) -> list[Block]:
        """Blocks that cover all that is asked of some rows.

        Another machine must first route a block's loads, so it has only a few. It is given those
        that are too dear for that, so each of them has blocks to itself.
        """
        each_s = self._each_s()
        open_cells, dear = self.asked[rows] > PUT_OFF, []
        light: list[list[int]] = [[]]
        for column in np.flatnonzero(open_cells.any(axis=0)).tolist():
            if self.routed[column].whole:
                dear.append([column])
            elif sum(self.routed[each].work_s for each in light[-1]) < batch_s:
                light[-1].append(column)
            else:
                light.append([column])

        def blocks(columns: list[int]) -> list[Block]:
            own = open_cells[:, columns].any(axis=1)
            work_s = math.fsum(
                (self.asked[rows[own]] == WANTED).sum(axis=0)[columns] * each_s[columns]
            )
            count = min(int(own.sum()), 1 + int(work_s / batch_s))
            parts = np.array_split(rows[own], count) if count else []
            return [Block(part, columns, work_s / count) for part in parts]

        return [block for columns in light + dear for block in blocks(columns)]

    def _each_s(self) -> Floats:
        """By load, the work of one failure. That of an untried one goes by its routing."""
        each_s, tried = self.work_s / np.maximum(self._settled, 1), self._settled > 0
        routing_s = self.routing_s
        ratio = math.fsum(each_s[tried]) / (math.fsum(routing_s[tried]) or 1.0)
        return np.where(tried, each_s, ratio * routing_s)

    def has_pace(self, row: int, column: int) -> bool:
        """False if it is still to come, or was never asked for."""
        return bool(self.asked[row, column] == KNOWN and self.paces[row, column].any())

    def least_paces(self, rows: Indices, column: int) -> Floats:
        """By row: a load's pace if it is known, and else its healthy one, which is no higher."""
        healthy = self.routed[column].pace
        known = (self.asked[rows, column] == KNOWN)[:, None]
        least: Floats = np.maximum(healthy, self.paces[rows, column, : len(healthy)] * known)
        return least
