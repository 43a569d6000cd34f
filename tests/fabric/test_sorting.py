"""Rows are sorted and numbered as numpy's own functions would, by each of the three methods."""

import numpy as np
import pytest

from fabricsearch.fabric.sorting import numbered_rows, sorted_rows


@pytest.mark.parametrize("rows", [0, 1, 500])
@pytest.mark.parametrize("most", [1, 3, 1000, 2**20, 2**31 - 1])
def test_rows_of_any_range_come_in_numpy_s_order(rows, most):
    rng = np.random.default_rng(most)
    table = rng.integers(-most, most, (200, 3), np.int32)[rng.integers(200, size=rows)]
    assert sorted_rows(*table.T).tolist() == np.lexsort(table.T[::-1]).tolist()
    _, first, number = np.unique(table, True, True, axis=0)
    assert [own.tolist() for own in numbered_rows(*table.T)] == [number.tolist(), first.tolist()]
