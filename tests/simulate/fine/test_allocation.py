"""The final stage spends its draws where they remove the most variance."""

from itertools import product
from random import Random

import pytest

from fabricsearch.simulate.fine import final
from fabricsearch.simulate.fine.allocation import Kind, further_draws, kinds_of
from fabricsearch.simulate.fine.means import Draws
from fabricsearch.simulate.fine.stage import Outcome, Part, PlacedJob, Recheck
from fabricsearch.simulate.pieces import in_turn
from fabricsearch.simulate.routing.network import NONE
from tests.simulate.fine.test_final import thin


def random_kinds(seed, most):
    random = Random(seed)
    return [
        Kind(PlacedJob(n), False, random.randint(1, 3), most, *(random.uniform(1, 9) for _ in "vw"))
        for n in range(3)
    ]


def variance_and_work(kinds, more):
    counts = [(kind, kind.done + more.get(kind, 0)) for kind in kinds]
    return sum(k.variance / n for k, n in counts), sum(k.work_s * n for k, n in counts)


@pytest.mark.parametrize("seed", range(10))
def test_no_other_draws_of_the_same_work_are_much_more_precise(seed):
    kinds = random_kinds(seed, 20)
    variance, work_s = variance_and_work(kinds, further_draws(kinds, 0, 150))
    choices = product(*(range(kind.most - kind.done + 1) for kind in kinds))
    others = (variance_and_work(kinds, dict(zip(kinds, each, strict=True))) for each in choices)
    assert work_s <= 150
    assert 1 <= variance / min(other for other, other_s in others if other_s <= 150) < 1.1


@pytest.mark.parametrize("seed", range(10))
def test_draws_stop_at_the_aim(seed):
    kinds = random_kinds(seed, 10_000)
    assert 0.099 < variance_and_work(kinds, further_draws(kinds, 0.1, 1e9))[0] <= 0.1


def test_no_round_is_added_for_a_small_gain():
    kinds = [Kind(PlacedJob(0), False, 100, 1000, 1.0, 1.0)]
    assert not further_draws(kinds, 1 / 110, 1000) and not further_draws(kinds, 0, 110)
    assert further_draws(kinds, 1 / 200, 1000) == {kinds[0]: 100}


def test_a_long_replay_is_not_repeated_though_short_draws_are():
    job = PlacedJob(0, "drained")
    found = {Part(NONE, job, draw): Outcome(1 + draw, 1 + draw, work_s=0.1) for draw in (1, 2, 3)}
    found[Part(NONE, job, 0, 1.0)] = found[Part(NONE, PlacedJob(0), 0, 1.0)] = Outcome(
        1.9, 2.0, work_s=2.0
    )
    kinds = kinds_of(job, Draws(found, job), 1.0, {False: 50, True: 50})
    assert [(kind.replayed, n) for kind, n in further_draws(kinds, 0, 1000).items()] == [
        (False, 47)
    ]


def test_short_draws_travel_in_batches_which_change_no_bit(monkeypatch):
    sizes = []

    def noting(work, parts, each_s=0, /, *given):
        if getattr(work, "__func__", None) is Recheck.runs:
            sizes.extend(map(len, parts))
        return in_turn(work, parts, each_s, *given)

    evaluator, candidate = thin("spray", noting)
    monkeypatch.setattr(final, "_FULL_PIECE_GPUS", 1e9)
    singly, runs = evaluator.score(candidate, "final"), len(sizes)
    sizes.clear()
    monkeypatch.setattr(final, "_FULL_PIECE_GPUS", 1)
    assert evaluator.score(candidate, "final") == singly
    assert 2 * len(sizes) < sum(sizes) == runs
