"""A fine score carries a term over from the screen only where its measured error allows."""

import math
from random import Random

import pytest

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.carried import Carrier
from fabricsearch.simulate.fine.runs import Aim
from fabricsearch.simulate.fine.stage import Outcome, PlacedJob, Recheck
from fabricsearch.simulate.result import WorkloadScore
from validation.fine.cases import small_campaign

JOB = {
    "model": {"layers": 8, "hidden": 4096, "seq_len": 4096},
    "parallel": {"tp": 4, "pp": 2},
    "global_batch": 2048,
}
TREE = Genome((Attached(400, 32), Upper(0, 400, uplinks=16, switches=16)))
RAILS = Genome((Attached(400, 128, stride=8),))
AIM, MOVED = Aim(0.003, 0.1, 0.15), {PlacedJob(0, "drained"), PlacedJob(0, "scattered")}


def site_of(design, gpus=1024, job=JOB, **cluster):
    evaluator = Evaluator(small_campaign(gpus, job, 128, **cluster))
    return evaluator.site(evaluator.rebuild(design), Recheck)


def carrier(site, delay=0.001, miss=0.0, work_s=1.0):
    """All terms have the same delay in the screen."""
    step_s = site.stage.planned(PlacedJob(0), 0)[0].least_s * (1 + delay)
    packed = Outcome(step_s * (1 + miss), step_s, work_s=work_s)
    return Carrier(site, [WorkloadScore(*[step_s] * 4)], [packed], AIM)


def test_a_term_is_run_if_it_is_cheap_or_slow_or_the_screen_missed_the_packed_run():
    site = site_of(TREE)
    assert set(carrier(site).placements()) == MOVED and carrier(site).failures([0])
    for doubted in {"work_s": 1e-9}, {"delay": 1.0}, {"miss": 0.03}, {"miss": -0.03}:
        assert not carrier(site, **doubted).placements()
        assert not carrier(site, **doubted).failures([0])


def test_the_carried_errors_together_are_within_the_aim():
    site, random, counts = site_of(TREE), Random(0), set()
    for _ in range(200):
        terms = carrier(site, random.uniform(0, 0.2), random.gauss(0, 0.01), 100).placements()
        errors = (site.stage.weights[j] * (t.error + t.short_cut_error) for j, t in terms.items())
        assert math.hypot(*errors) <= AIM.error
        counts.add(len(terms))
    assert counts == {0, 1, 2}


def test_a_job_on_few_servers_is_always_run():
    assert not carrier(site_of(TREE, gpus=512)).placements()


def test_a_job_that_a_draw_could_strand_is_always_run():
    job = JOB | {"parallel": {"tp": 8, "pp": 2}}
    assert set(carrier(site_of(RAILS, job=job)).placements()) == MOVED
    shifting = site_of(RAILS, job=JOB | {"gpus": 1000, "global_batch": 2000}, gpus_per_host=4)
    assert set(carrier(shifting).placements()) == {PlacedJob(0, "scattered")}
    crossed = site_of(RAILS, job=job)
    crossed._ports.leaf[[0, 1]] = crossed._ports.leaf[[1, 0]]
    assert not carrier(crossed).placements()


@pytest.mark.parametrize("routing", ["spray", "ecmp"])
def test_the_saved_error_covers_what_is_carried_over(monkeypatch, routing):
    evaluator = Evaluator(small_campaign(1024, JOB, 128, routing))
    candidate, results = evaluator.prepare(TREE), []
    for chosen in (lambda _, costs: []), (lambda _, costs: [*costs]):
        monkeypatch.setattr(Carrier, "_chosen", chosen)
        results.append(evaluator.score(candidate, "fine"))
    run, kept = results
    assert kept.work_s < run.work_s / 2
    assert 0 < abs(kept.step_time_s - run.step_time_s) < 3 * kept.step_time_error_s
    assert abs(kept.resilience - run.resilience) < 3 * kept.failure_error
