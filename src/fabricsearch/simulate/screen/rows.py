"""A table of sums in which only the rows that are touched cost anything."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.costs import Floats


class Rows(NamedTuple):
    """`sums[i]` belongs to `items[i]`, for i below `used[0]`."""

    used: NDArray[np.int64]
    """The rows in use, and the work spent on them, in units of about a nanosecond."""
    row_of: Indices
    """For each item, 1 + its row, or 0."""
    items: Indices
    stages: Indices
    """For each row, a mask of the stages that use its item."""
    sums: Floats

    def dense(self) -> Floats:
        """A row for every item, in order."""
        table = np.zeros(self.sums.shape)
        table[self.items[: self.used[0]]] = self.sums[: self.used[0]]
        return table


@kernel
def no_rows(items: int, width: int) -> Rows:
    """An empty table."""
    used, row_of = np.zeros(2, np.int64), np.zeros(items, np.int32)
    columns = np.empty(items, np.int32), np.empty(items, np.int32), np.empty((items, width))
    return Rows(used, row_of, *columns)


@inner_kernel
def row_for(rows: Rows, item: int) -> int:
    """The item's row, which starts as zeros."""
    if not rows.row_of[item]:
        row = rows.used[0]
        rows.items[row], rows.row_of[item], rows.used[0] = item, row + 1, row + 1
        rows.stages[row] = 0
        for column in range(rows.sums.shape[1]):
            rows.sums[row, column] = 0.0
    return int(rows.row_of[item] - 1)


@inner_kernel
def add_table(rows: Rows, table: Floats) -> None:
    """Add to each touched row its item's row of a dense table."""
    for row in range(rows.used[0]):
        for column in range(table.shape[1]):
            rows.sums[row, column] += table[rows.items[row], column]
