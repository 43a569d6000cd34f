import numba
import numpy as np
import pytest

from fabricsearch.kernels.lanes import (
    DOUBLES,
    SINGLES,
    greatest,
    higher,
    lanes_at,
    least,
    lower,
    put,
    repeated,
    where,
)
from fabricsearch.kernels.tables import lowest_bit


@numba.njit(boundscheck=True)
def everything(values, place, out):
    a, b = lanes_at(values, 0), lanes_at(values, place)
    put(out[0], 0, (a * b + a) / b - repeated(values[0]))
    put(out[1], 0, where(a > b, lower(a, b), higher(a, a * b)))
    return least(a), greatest(a), a > b, lowest_bit(a == repeated(least(a)))


@pytest.mark.parametrize(("dtype", "count"), [(np.float64, DOUBLES), (np.float32, SINGLES)])
def test_each_lane_has_the_bits_of_a_lone_float(dtype, count):
    for seed in range(100):
        values = np.random.default_rng(seed).normal(size=count + 3).astype(dtype)
        a, b, out = values[:count], values[3:], np.empty((2, count), dtype)
        mask = sum(1 << int(lane) for lane in np.flatnonzero(a > b))
        assert everything(values, 3, out) == (a.min(), a.max(), mask, a.argmin())
        assert (out[0] == (a * b + a) / b - a[0]).all()
        assert (out[1] == np.where(a > b, b, np.maximum(a, a * b))).all()
    with pytest.raises(IndexError):
        everything(values, 4, out)
