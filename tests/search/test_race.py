"""The race's estimates, and its choice of what to score for the front."""

import lzma
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.front import front_of, points_of
from fabricsearch.search.match import Staircase, matched_share
from fabricsearch.search.race.estimates import Estimates
from fabricsearch.search.race.front import greedy_cover
from fabricsearch.search.race.risks import RiskTaker
from fabricsearch.search.race.table import Tables
from tests.search.test_recheck import recheck, two_stages
from tests.search.world import scored


def estimates_of(results):
    tables = Tables()
    for result in results:
        tables.add(result)
    return Estimates(tables)


def next_round(estimates):
    return RiskTaker().riskiest(estimates, estimates.unscored(()), np.arange(0), 10)


def real_search():
    """The screens and fine scores of 3,000 wirings of the benchmark's `256-hashed`."""
    text = lzma.decompress((Path(__file__).parent / "both_stages.json.xz").read_bytes())
    rows = msgspec.json.decode(text, type=list[tuple[Genome, float, float, float, float, float]])
    screen = [scored(n, *row[1:4], design=row[0]) for n, row in enumerate(rows)]
    return screen, [scored(n, row[1], *row[4:], "fine") for n, row in enumerate(rows)]


@pytest.mark.parametrize(("known", "least"), [(100, 0.1), (1000, 0.4)])
def test_real_wirings_beat_their_estimates_as_often_as_is_claimed(known, least):
    """With few known, the claims are cautious."""
    screen, fine = real_search()
    Random(1).shuffle(fine)
    estimates = estimates_of(screen + fine[:known])
    estimate = estimates.of(estimates.places(each.key for each in fine[known:]))
    gains = -estimate.residuals(points_of(fine[known:]))[:, 0]
    chances = estimates.chance(gains / estimate.error[:, 0])
    for claimed in 0.02, 0.1, 0.5:
        assert least < np.mean(chances < claimed) / claimed < 1.6


def test_estimates_do_not_depend_on_the_order_of_the_log():
    screen, fine = real_search()
    log = [replace(r, stage="bound", step_time_s=0.99 * r.step_time_s) for r in screen[1000:]]
    log += screen[:2000] + fine[:700]
    found = []
    for _ in range(2):
        Random(1).shuffle(log)
        estimates = estimates_of(log)
        found.append(np.hstack(estimates.of(estimates.places(each.key for each in screen))))
    np.testing.assert_allclose(*found, rtol=1e-8, atol=2e-9)


def test_screened_bounds_show_which_others_are_as_good_as_their_screens():
    """Bounds on rails are 10% too fast, and the others are exact."""
    screen, fine = two_stages(0, 1)
    screen[::2] = [replace(r, design=Genome((Attached(400, 8, stride=8),))) for r in screen[::2]]
    log = [replace(r, stage="bound") for r in screen]
    log[::2] = [replace(r, step_time_s=r.step_time_s / 1.1) for r in log[::2]]
    estimates = estimates_of(log + screen[:300] + [fine[r.key] for r in screen[:200]])
    tightness = estimates.tightness(estimates.places(r.key for r in screen[300:]))
    assert np.quantile(tightness[::2], 0.9) < 0.15 and np.quantile(tightness[1::2], 0.1) > 0.85


def test_many_twins_that_agree_do_not_vouch_for_an_unlike_wiring_of_their_speed():
    """Elsewhere the screen is off by 1% at random."""
    draw, rails = Random(1), Genome((Attached(400, 8, stride=8),))
    twins = [scored(f"twin-{n}", 100 + n / 100, 5, 0.8) for n in range(600)]
    others = [scored(n, 90 - n / 10, 5.5 + n / 100, 0.8) for n in range(600)]
    fine = [replace(r, stage="fine") for r in twins[1:]]
    fine += [
        replace(r, stage="fine", step_time_s=r.step_time_s * draw.gauss(1, 0.01)) for r in others
    ]
    unlike = scored("unlike", 130, 5, 0.8, design=rails)
    estimates = estimates_of([*twins, *others, unlike, *fine])
    of_twin, of_unlike = estimates.of(estimates.places(["twin-0", "unlike"])).error[:, 0]
    assert of_twin < 1e-4 and of_unlike > 5e-4


def test_a_lucky_draw_sets_no_bar():
    """The luckiest of 200 twins seem to match a wiring that is truly 1% faster than they are."""
    draw = Random(1)
    log = [scored(n, 100 + n / 1000, 5 + n / 1e6, 0.8) for n in range(200)]
    log += [
        replace(r, stage="fine", step_time_s=draw.gauss(5, 0.025), step_time_error_s=0.025)
        for r in log
    ]
    better = scored("better", 100.1, 4.95, 0.8)
    assert matched_share(points_of(log[200:]), points_of([better])) == 1
    estimates = estimates_of([*log, better])
    chosen = next_round(estimates)
    assert [estimates.keys[place] for place in chosen] == ["better"]


def test_probes_find_that_some_wirings_are_underrated_though_none_on_the_screens_front_is():
    screen, fine = two_stages(0, 1)
    members = {member.key for member in front_of(screen)}
    for key in [result.key for result in screen if result.key not in members][::10]:
        fine[key] = replace(fine[key], step_time_s=0.93 * fine[key].step_time_s)
    truth = points_of(front_of(fine.values()))
    assert matched_share(points_of(fine[key] for key in members), truth) < 0.9
    assert matched_share(points_of(recheck(screen, fine)[0]), truth) >= 0.98


def test_a_small_chance_is_worth_a_recheck_if_a_buyer_would_save_much():
    """It is likely to be matched, but if it is not, the next faster member costs 30% more."""
    draw, log = Random(1), []
    for n in range(3000):
        cost, step_s = (130 + n / 100, 10 - n / 1e4) if n % 30 else (100 + n / 1e4, 10.5)
        log.append(result := scored(n, cost, step_s, -n / 1e9))
        log.append(replace(result, stage="fine", step_time_s=step_s * draw.gauss(1, 0.003)))
    log += [scored(f"near-{n}", 100.3, 10.42 + n / 1e4, 0) for n in range(20)]
    estimates = estimates_of(log)
    assert len(next_round(estimates))


def naive_cover(settles, risks, chances, work, left, most):
    chosen = []

    def after(column):
        kept = 1 - chances[column] * settles[:, column]
        return risks * np.where(np.arange(len(risks)) == column, 0, kept)

    while len(chosen) < most and risks.sum() > left:
        gains = [(risks - after(n)).sum() / work[n] * (n not in chosen) for n in range(len(risks))]
        chosen.append(gains.index(max(gains)))
        risks = after(chosen[-1])
    return chosen


@pytest.mark.parametrize("seed", range(20))
def test_the_cover_is_its_naive_twins(seed):
    random, count = np.random.default_rng(seed), 2 * seed
    settles = (random.random((count, count)) < 0.08) | np.eye(count, dtype=bool)
    terms = settles, *random.random((3, count)), 2, 12
    assert greedy_cover(*terms).tolist() == naive_cover(*terms)


@pytest.mark.parametrize("points", [0, 1, 2, 8, 63, 64, 65, 1000])
@pytest.mark.parametrize("targets", [0, 1000, 10**9])
def test_a_staircase_of_any_shape_is_its_naive_twin(points, targets):
    random = np.random.default_rng(points)
    front, designs = (random.choice([*range(12), np.inf], (n, 3)) for n in (points, 300))
    naive = [front[(front <= d)[:, :2].all(axis=1), 2].min(initial=np.inf) for d in designs]
    assert Staircase(front, targets).least(designs).tolist() == naive


def test_the_least_steps_are_their_naive_twins():
    front, designs = np.random.default_rng(1).integers(0, 30, (2, 200, 3)).astype(float)
    naive = [front[(front <= d)[:, ::2].all(axis=1), 1].min(initial=np.inf) for d in designs]
    stairs = Staircase(front[:, [0, 2, 1]], len(designs))
    assert stairs.least(designs[:, [0, 2, 1]]).tolist() == naive
