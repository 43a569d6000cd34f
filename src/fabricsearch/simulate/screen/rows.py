"""A table of sums in which only the rows that are touched cost anything."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.keys import mix, number_keys
from fabricsearch.simulate.workload.costs import Floats

_MANY_ROWS = 1 << 18


class Rows(NamedTuple):
    """`sums[i]` belongs to `items[i]`, for i below `used[0]`. Later rows are zeros."""

    used: NDArray[np.int64]
    """The rows in use, and the work spent on them, in units of about a nanosecond."""
    row_of: Indices
    """For each item, 1 + its row, or 0."""
    items: Indices
    stages: Indices
    """For each row, a mask of the stages that use its item."""
    sums: Floats


class Table(NamedTuple):
    """Rows that are kept, to be looked up. Row 0 is blank, and serves every item without a row."""

    row_of: Indices
    stages: Indices
    sums: Floats

    def dense(self) -> Floats:
        """A row for every item, in order."""
        return self.sums[self.row_of]


@kernel
def table_of(rows: Rows) -> Table:
    """A copy of the rows in use."""
    used, width = rows.used[0], rows.sums.shape[1]
    stages, sums = np.empty(used + 1, np.int32), np.empty((used + 1, width))
    stages[0], old, new = 0, rows.sums.reshape(-1), sums.reshape(-1)
    for column in range(width):
        new[column] = 0.0
    _copy(rows.stages, stages[1:])
    _copy(old, new[width:])
    return Table(rows.row_of.copy(), stages, sums)


@kernel
def without_repeats(table: Table, tags: Indices) -> tuple[Table, Indices]:
    """A table with equal rows kept once. Its rows after the first may each have a tag to match."""
    words = table.sums.view(np.int64)
    keys = np.empty(len(words) - 1, np.int64)
    for row in range(len(keys)):
        keys[row] = mix(mix(0, table.stages[row + 1]), tags[row] if len(tags) else 0)
        for column in range(words.shape[1]):
            keys[row] = mix(keys[row], words[row + 1, column])
    number, example = number_keys(keys)
    stages = np.zeros(len(example) + 1, np.int32)
    sums = np.zeros((len(stages), words.shape[1]))
    row_of, kept_tags = table.row_of.copy(), np.empty(min(len(example), len(tags)), np.int32)
    for item, row in enumerate(row_of):
        row_of[item] = number[row - 1] + 1 if row else 0
    for new, old in enumerate(example):
        stages[new + 1] = table.stages[old + 1]
        _copy(table.sums[old + 1], sums[new + 1])
    for new in range(len(kept_tags)):
        kept_tags[new] = tags[example[new]]
    return Table(row_of, stages, sums), kept_tags


@inner_kernel
def _copy(old: Floats | Indices, new: Floats | Indices) -> None:
    for index in range(len(new)):
        new[index] = old[index]


def blank_table(items: int, width: int) -> Table:
    """One in which no item has a row."""
    return Table(np.zeros(items, np.int32), np.zeros(1, np.int32), np.zeros((1, width)))


def no_rows(items: int, width: int) -> Rows:
    """An empty table."""
    used, row_of = np.zeros(2, np.int64), np.zeros(items, np.int32)
    columns = np.empty(items, np.int32), np.zeros(items, np.int32), np.zeros((items, width))
    return Rows(used, row_of, *columns)


@inner_kernel
def at(index: int) -> int:
    """An index that is not negative. Told so, a kernel need not check for one from the end."""
    return np.uint32(index)  # type: ignore[return-value]


@inner_kernel
def more_rows(used: int, done: float) -> int:
    """The room to give a full table, when this share of what goes into it is `done`.

    A large one gets all that is foreseen, since growing again would hold two copies at once.
    """
    return int(used * (min(1 / done + 0.25, 32.0) if used > _MANY_ROWS else 2.0))


@inner_kernel
def row_for(rows: Rows, item: int) -> int:
    """The item's row, which starts as zeros."""
    row = rows.row_of[at(item)] - 1
    if row < 0:
        row = rows.used[0]
        rows.items[at(row)], rows.row_of[at(item)], rows.used[0] = item, row + 1, row + 1
    return at(row)


@kernel
def clear(rows: Rows) -> None:
    """Empty the table."""
    for row in range(rows.used[0]):
        rows.row_of[at(rows.items[row])] = rows.stages[row] = 0
    sums = rows.sums.reshape(-1)
    for cell in range(rows.used[0] * rows.sums.shape[1]):
        sums[cell] = 0.0
    rows.used[0] = rows.used[1] = 0


@inner_kernel
def add_table(rows: Rows, table: Table) -> None:
    """Add to each touched row its item's row of a table."""
    for row in range(rows.used[0]):
        sums, added = rows.sums[row], table.sums[table.row_of[rows.items[row]]]
        for column in range(len(sums)):
            sums[column] += added[column]
