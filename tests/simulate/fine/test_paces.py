import numba
import numpy as np
import pytest

from fabricsearch.simulate.fine.pacing.contention import (
    OVERLOAD,
    contention_of,
    most_overloaded,
    note_peaks,
    set_paces,
)
from fabricsearch.simulate.fine.routes.loads import Loads
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.sharing.dense import add_resource, empty_table, solve
from fabricsearch.simulate.sharing.problem import Uses
from validation.fine.max_min import max_min_rates

NEAR_TIE = 1 + 3e-13


def random_case(seed, most_columns):
    """Few distinct values, so that there are ties, and near ones."""
    random = np.random.default_rng(seed)
    transfers, columns = random.integers(1, 14), random.integers(1, most_columns)
    usage = random.choice([1, 0.5, 0.25, 0.3, 0.501, random.random()], (transfers, columns))
    usage *= random.random(usage.shape) < random.choice([0.02, 0.2, 0.9])
    weight = random.choice([1, 1, NEAR_TIE, 2, 0.3], transfers)
    active = random.permutation(transfers)[: random.integers(1, transfers + 1)].astype(np.uint32)
    return usage.astype(np.float32), weight, active


def uses_with_caps(usage):
    """Each variable also has a resource of its own, which caps its rate at 1."""
    table = np.hstack([usage, np.eye(len(usage))])
    variable, resource = np.nonzero(table)
    first = np.searchsorted(variable, np.arange(len(table) + 1)).astype(np.int32)
    return Uses(first, resource.astype(np.int32), table[variable, resource]), table.shape[1]


@numba.njit
def solve_all(table, usage, active, paces):
    for column in range(usage.shape[1]):
        add_resource(table, usage, column)
    solve(table, active, len(active), paces)


def test_paces_are_those_of_the_plain_solver():
    """Within a last bit, unless two weights are so close that they may be settled together."""
    for seed in range(2000):
        usage, weight, active = random_case(seed, 50)
        (uses, resources), paces = uses_with_caps(usage[active]), np.zeros(len(weight))
        solve_all(empty_table(weight), usage, active, paces)
        expected = max_min_rates(uses, weight[active], np.ones(resources))
        tolerance = 1e-12 if NEAR_TIE in weight[active] else 3e-16
        np.testing.assert_allclose(paces[active], expected, tolerance, err_msg=str(seed))


@numba.njit
def check_all(contention, active, paces, passed, peak):
    faster = set_paces(contention, active, len(active), paces, passed)
    note_peaks(contention, active, len(active), faster, peak)
    return most_overloaded(contention, active, len(active), faster)[0]


@pytest.mark.parametrize("pace", [0.2, 0.5, 1.0])
def test_skipping_vectors_finds_what_reading_them_all_does(pace):
    for seed in range(200):
        usage, weight, active = random_case(seed, 640)
        contention = contention_of(Loads(*uses_with_caps(usage), weight, weight))
        paces, peak = pace / np.maximum(weight, 1), np.zeros(contention.usage.shape[1], np.float32)
        loads = sum(np.float32(paces[t]) * usage[t] for t in active)
        column = check_all(contention, active, paces, np.zeros_like(paces), peak)
        found = NONE if column == NONE else contention.resource[column]
        assert found == (loads.argmax() if loads.max() > np.float32(OVERLOAD) else NONE)
        assert (peak[: len(contention.resource)] == loads[contention.resource]).all()


def test_reading_only_what_faster_transfers_use_finds_the_same_overload_and_peaks():
    overloads = 0
    for seed in range(400):
        usage, weight, active = random_case(seed, 640)
        contention = contention_of(Loads(*uses_with_caps(usage), weight, weight))
        random, none = np.random.default_rng(seed), np.zeros_like(weight)
        passed, peak = none.copy(), np.zeros(contention.usage.shape[1], np.float32)
        passed[active] = 1 / max(1.0, usage[active].sum(axis=0).max())
        assert check_all(contention, active, passed, none, peak) == NONE
        paces, every = passed * random.choice([0.9, 1, 1, 2], len(passed)), peak.copy()
        column = check_all(contention, active, paces, passed, peak)
        assert column == check_all(contention, active, paces, none, every)
        assert (peak == every).all()
        overloads += column != NONE
    assert overloads > 100
