"""What the parts of an order's checker share."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.sorting import numbered_rows


class FaultyOrder(InputError):
    """An order cannot be built, or its totals are not those of its parts."""


def require(holds: object, fault: str) -> None:
    """Raise FaultyOrder unless it holds, for every element if it is an array."""
    if not np.all(np.asarray(holds)):
        raise FaultyOrder(f"The order fails its check: {fault}.")


class Grouped(NamedTuple):
    """Rows with equal values are a group. Groups are numbered in the order of those values."""

    of: Integers
    """Each row's group."""
    first: Integers
    """Each group's first row."""

    def size(self) -> Integers:
        return np.bincount(self.of, minlength=len(self.first))

    def agree(self, column: Integers) -> bool:
        """Whether the rows of each group have one value."""
        return bool((column[self.first][self.of] == column).all())

    def most(self, column: Integers) -> Integers:
        """Each group's greatest value."""
        np.maximum.at(found := column[self.first], self.of, column)
        return found

    def least(self, column: Integers) -> Integers:
        return -self.most(-column)


def grouped(*columns: Integers) -> Grouped:
    """The groups of a table's rows."""
    return Grouped(*numbered_rows(*columns))


def tallied(*columns: Integers) -> Iterator[tuple[int, ...]]:
    """Each distinct row of a table, followed by how often it occurs."""
    rows = grouped(*columns)
    return zip(*(each[rows.first].tolist() for each in columns), rows.size().tolist(), strict=True)
