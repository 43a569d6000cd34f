import numba
import numpy as np
import pytest

from fabricsearch.simulate.fine.contention import OVERLOAD, Contention
from fabricsearch.simulate.fine.overloads import most_overloaded, raise_peaks, survey_of
from fabricsearch.simulate.fine.paces import none_watched, solve, watch
from fabricsearch.simulate.lanes import SINGLES
from fabricsearch.simulate.maxmin import Uses
from fabricsearch.simulate.routing.network import NONE
from validation.fine.max_min import max_min_rates


def random_case(seed, most_vectors):
    """Few distinct values, so that there are ties, and near ones."""
    random = np.random.default_rng(seed)
    transfers, columns = random.integers(1, 14), SINGLES * random.integers(1, most_vectors)
    usage = random.choice([1, 0.5, 0.25, 0.3, 0.501, random.random()], (transfers, columns))
    usage *= random.random(usage.shape) < random.choice([0.02, 0.2, 0.9])
    weight = random.choice([1, 1, 1 + 3e-13, 2, 0.3], transfers)
    span = np.tile(np.int32([0, columns]), (transfers, 1))
    active = random.permutation(transfers)[: random.integers(1, transfers + 1)].astype(np.uint32)
    return Contention(weight, weight, usage.astype(np.float32), span, np.arange(columns)), active


@numba.njit
def solved(contention, columns, active):
    watched, paces = none_watched(contention), np.zeros(len(contention.weight))
    for column in range(columns):
        watch(watched, contention, column)
    solve(watched, active, paces)
    return paces[active]


@numba.njit
def checked(contention, active, paces):
    survey, peak = survey_of(contention), np.zeros(contention.usage.shape[1], np.float32)
    raise_peaks(survey, active, paces, peak)
    return most_overloaded(survey, active, paces), peak


def test_paces_have_the_bits_of_the_plain_solver():
    for seed in range(2000):
        contention, active = random_case(seed, 4)
        usage = contention.usage[active, : seed % 50].astype(float)
        table = np.hstack([usage[:, usage.sum(axis=0) > 1], np.eye(len(active))])
        variable, resource = np.nonzero(table)
        first = np.searchsorted(variable, np.arange(len(table) + 1)).astype(np.int32)
        uses = Uses(first, resource.astype(np.int32), table[variable, resource])
        expected = max_min_rates(uses, contention.weight[active], np.ones(table.shape[1]))
        assert solved(contention, usage.shape[1], active).tolist() == expected.tolist(), seed


@pytest.mark.parametrize("pace", [0.2, 0.5, 1.0])
def test_skipping_vectors_finds_what_reading_them_all_does(pace):
    for seed in range(200):
        contention, active = random_case(seed, 40)
        paces = pace / np.maximum(contention.weight, 1)
        loads = sum(np.float32(paces[t]) * contention.usage[t] for t in active)
        column, peak = checked(contention, active, paces)
        assert column == (loads.argmax() if float(loads.max()) > OVERLOAD else NONE)
        assert (peak == loads).all()
