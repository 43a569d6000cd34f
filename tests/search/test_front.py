import math
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from fabricsearch.search.archive import crowding
from fabricsearch.search.front import LiveFront, as_points, front_of, points_of
from fabricsearch.search.match import (
    CLOSE_MATCH,
    matched,
    matched_share,
    near_fastest,
    overpay,
)
from tests.search.world import matches, scored


def naive_front(results):
    def dominates(a, b):
        ours = (a.cost, a.step_time_s, -a.resilience)
        theirs = (b.cost, b.step_time_s, -b.resilience)
        return ours != theirs and all(x <= y for x, y in zip(ours, theirs, strict=True))

    return {r.key for r in results if not any(dominates(other, r) for other in results)}


@pytest.mark.parametrize("levels", [1, 2, 3, 6, 1000])
@pytest.mark.parametrize("seed", range(8))
def test_every_prefix_has_the_naive_front_with_its_ties(seed, levels):
    random = Random(seed)
    results = [scored(key, *(random.randint(1, levels) for _ in range(3))) for key in range(120)]
    live = LiveFront()
    for count, result in enumerate(results, 1):
        live.add(result)
        if random.random() < 0.2:
            assert {member.key for member in live.members()} == naive_front(results[:count])
    random.shuffle(results)
    assert front_of(results) == live.members()


@pytest.mark.parametrize("field", ["cost", "step_time_s", "resilience"])
@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf, None])
def test_a_result_without_finite_scores_is_never_on_a_front(field, value):
    sound = scored("sound", 9, 9, 0.1)
    broken = replace(scored("broken", 1, 1, 1), **{field: value})
    assert front_of([broken]) == []
    assert front_of([broken, sound]) == [sound]


def test_a_front_of_thousands_keeps_its_first_member():
    results = [scored(n, n, 5000 - n, 0.5) for n in range(3000)]
    assert front_of(results) == results


def test_costs_that_differ_by_one_are_told_apart():
    assert [r.key for r in front_of([scored(n, 10**14 + n, 1, 1) for n in (1, 0)])] == ["0"]


def test_a_match_allows_each_tolerance_and_no_more():
    design = scored("design", 100, 10, 0.5)
    assert matches([scored("m", 100.99, 10.049, 0.491)], design)
    assert not matches([scored("m", 101.01, 10, 0.5)], design)
    assert not matches([scored("m", 100, 10.051, 0.5)], design)
    assert not matches([scored("m", 100, 10, 0.489)], design)
    assert not matches([scored("m", 100, 10.02, 0.5)], design, CLOSE_MATCH)
    assert not matches([], design)
    assert matched_share(points_of([]), points_of([])) == 1


@pytest.mark.parametrize("members", [1, 40, 1300])
def test_matching_by_table_equals_comparing_every_pair(members):
    random = np.random.default_rng(members)
    front, designs = (1 + random.random((size, 3)).round(2) for size in (members, 2000))
    worst = designs * [1.01, 1.005, 1] + [0, 0, 0.01]
    expected = (front[None] <= worst[:, None]).all(axis=2).any(axis=1)
    assert 0 < expected.sum() < len(designs)
    assert (matched(front, designs) == expected).all()


def test_crowding_copes_with_ties_constants_and_tiny_fronts():
    assert crowding(np.ones((1, 3))).tolist() == [0]
    assert crowding(np.ones((4, 3))).tolist() == [0] * 4
    line = np.array([[0, 4, 7], [1, 3, 7], [3, 1, 7], [4, 0, 7]], dtype=float)
    assert crowding(line).tolist() == [math.inf, 1.5, 1.5, math.inf]


def test_overpay_is_on_the_cheapest_member_that_is_as_fast_and_as_resilient():
    front = as_points([(90, 2, -0.5), (110, 1.004, -0.495), (130, 1, -0.7)])
    designs = as_points([(100, 1, -0.5), (100, 1, -0.7), (100, 0.9, -0.5), (100, 3, 0)])
    assert overpay(front, designs) == pytest.approx([0.1, 0.3, np.inf, -0.1])
    assert near_fastest(designs).tolist() == [False, False, True, False]
