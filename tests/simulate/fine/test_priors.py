"""A fine score leans on the screen only as far as the screen's measured error allows."""

import math
from random import Random

import numpy as np
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.priors import Prior, Priors, Wanted, blend
from fabricsearch.simulate.fine.quick import quick_times
from fabricsearch.simulate.fine.stage import MOST_DRAWS, Outcome, PlacedJob, Recheck
from fabricsearch.simulate.result import WorkloadScore
from validation.attack.campaigns import TEAMS
from validation.fine.cases import small_campaign

JOB = {
    "model": {"layers": 8, "hidden": 4096, "seq_len": 4096},
    "parallel": {"tp": 4, "pp": 2},
    "global_batch": 2048,
}
TREE = Genome((Attached(400, 32), Upper(0, 400, uplinks=16, switches=16)))
RAILS = Genome((Attached(400, 128, stride=8),))
MOVED = {PlacedJob(0, "drained"), PlacedJob(0, "scattered")}


def site_of(design, gpus=1024, job=JOB, **cluster):
    evaluator = Evaluator(small_campaign(gpus, job, 128, **cluster))
    return evaluator.site(evaluator.rebuild(design), Recheck)


def priors_of(site, delay=0.001, change=0.0, miss=0.0, work_s=1.0):
    """All other terms are slower than the packed one by the same `change` in the screen."""
    step_s = site.stage.planned(PlacedJob(0), 0)[0].least_s * (1 + delay)
    packed = Outcome(step_s * (1 + miss), step_s, work_s=work_s)
    return Priors(site, [WorkloadScore(step_s, *[step_s * (1 + change)] * 3)], [packed])


def unrun(priors):
    return {job for job, own in priors.wanted(priors.placements()).items() if not own.draws}


def test_a_term_is_run_if_it_is_cheap_or_far_from_the_packed_one_or_the_screen_missed_that():
    site = site_of(TREE)
    assert unrun(priors_of(site)) == MOVED and priors_of(site).unfailed([0])
    for doubted in (
        {"change": 0.2},
        {"change": 0.001, "work_s": 1e-9},
        {"miss": 0.1},
        {"miss": -0.1},
    ):
        priors = priors_of(site, **{"delay": 0.12, "work_s": 0.02} | doubted)
        assert not unrun(priors) and not priors.unfailed([0])


def test_no_term_leaves_a_large_error_however_dear_its_run():
    site, random, counts = site_of(TREE), Random(0), set()
    for _ in range(200):
        delay, change = random.uniform(0, 0.5), random.expovariate(20)
        priors = priors_of(site, delay, change, random.gauss(0, 0.1), 1e9)
        left, terms = unrun(priors), priors.placements()
        assert all(site.stage.weights[job] * terms[job].error <= 0.006 for job in left)
        counts.add(len(left))
    assert counts == {0, 1, 2}


def test_the_carried_errors_together_are_within_the_aim():
    site, random = site_of(TREE), Random(0)
    for _ in range(200):
        delay, change = random.uniform(0, 0.5), random.expovariate(20)
        priors = priors_of(site, delay, change, random.gauss(0, 0.1), 1e9)
        terms = priors.placements()
        errors = (site.stage.weights[job] * terms[job].error for job in unrun(priors))
        assert math.hypot(*errors) <= 0.003


def test_a_job_on_few_servers_has_no_prior():
    assert not priors_of(site_of(TREE, gpus=512)).placements()


def test_a_job_that_a_draw_could_strand_gets_all_its_draws():
    job = JOB | {"parallel": {"tp": 8, "pp": 2}}
    assert unrun(priors_of(site_of(RAILS, job=job))) == MOVED
    shifting = site_of(RAILS, job=JOB | {"gpus": 1000, "global_batch": 2000}, gpus_per_host=4)
    assert unrun(priors_of(shifting)) == {PlacedJob(0, "scattered")}
    crossed = site_of(RAILS, job=job)
    crossed._ports.leaf[[0, 1]] = crossed._ports.leaf[[1, 0]]
    priors = priors_of(crossed)
    draws = {job: own.draws for job, own in priors.wanted(priors.placements()).items()}
    assert draws == {job: crossed.stage.fine_draws(job) for job in MOVED}


@pytest.mark.parametrize("true_error", [0.002, 0.01, 0.3])
def test_a_blend_gains_from_a_sound_prior_and_loses_little_to_a_wrong_one(true_error):
    random, misses, errors = Random(0), [], []
    for _ in range(2000):
        prior = Prior(1 + random.uniform(-1.73, 1.73) * true_error, 0.01, 0.0, False)
        step_s = 1 + random.gauss(0, 0.01)
        found = blend(prior, Outcome(step_s, step_s, 0.01), Outcome(1.0, 1.0)).outcome
        misses.append(found.step_s - 1)
        errors.append(found.error)
    miss, error = (math.sqrt(np.square(each).mean()) for each in (misses, errors))
    assert miss < (0.009 if true_error <= 0.01 else 0.0105) and miss < 1.15 * error


def fine_result(monkeypatch, routing, draws, screened=lambda prior: prior):
    evaluator, placements = Evaluator(small_campaign(1024, JOB, 128, routing)), Priors.placements
    with monkeypatch.context() as patch:
        patch.setattr(
            Priors, "placements", lambda p: {j: screened(x) for j, x in placements(p).items()}
        )
        if draws is not None:
            patch.setattr(Priors, "wanted", lambda _, own: dict.fromkeys(own, Wanted(draws, True)))
            patch.setattr(Priors, "unfailed", lambda _, own: {} if draws else dict.fromkeys(own, 0))
        return evaluator.score(evaluator.prepare(TREE), "fine")


@pytest.mark.parametrize("routing", ["spray", "ecmp"])
def test_the_saved_error_covers_what_is_taken_from_the_screen(monkeypatch, routing):
    run, kept = (fine_result(monkeypatch, routing, draws) for draws in (3, 0))
    assert kept.work_s < run.work_s / 2
    assert 0 < abs(kept.step_time_s - run.step_time_s) < 3 * kept.step_time_error_s
    assert abs(kept.resilience - run.resilience) < 3 * kept.failure_error


def test_runs_overrule_a_screen_that_is_far_off(monkeypatch):
    def too_slow(prior):
        return prior._replace(step_s=1.35 * prior.step_s, error=0.02)

    usual, misled = (
        fine_result(monkeypatch, "ecmp", 3),
        fine_result(monkeypatch, "ecmp", None, too_slow),
    )
    assert misled.step_time_s == pytest.approx(usual.step_time_s, rel=0.003)


def test_the_saved_error_covers_scattered_draws_that_have_two_values():
    evaluator = Evaluator(load_campaign(TEAMS / "01-dense-ethernet.yaml"))
    sides = (Dimension("global", 200, 18, stride=4, links=2),)
    leaves = Attached(200, 64, copies=2, stride=2, dimensions=sides)
    candidate = evaluator.rebuild(
        Genome((leaves, Upper(0, 400, uplinks=20, switches=20, planes=4)))
    )
    results = []
    for evaluator._later_draws in range(7000, 7060, 10):
        results.append(evaluator.score(candidate, "fine"))
    mean_s = np.mean([one.step_time_s for one in results])
    assert all(abs(one.step_time_s - mean_s) < 3 * one.step_time_error_s for one in results)


@pytest.mark.parametrize(
    ("spread", "correction", "draws", "replays"),
    [(0.001, 0.001, 3, 1), (0.1, 0.0, MOST_DRAWS, 1), (0.1, 0.2, MOST_DRAWS, 4)],
)
def test_draws_and_replays_are_added_where_the_first_ones_differ(
    monkeypatch, spread, correction, draws, replays
):
    site, made = site_of(TREE), []
    step_s = 1.3 * site.stage.planned(PlacedJob(0), 0)[0].least_s

    def run(_, part):
        made.append(part)
        if part.job.placement != "drained":
            return Outcome(step_s, step_s, work_s=0.02)
        paced_s = step_s * (1 + spread * (part.draw % 3 - 1))
        return Outcome(paced_s * (1 - correction * bool(part.replay)), paced_s, work_s=0.02)

    monkeypatch.setattr(Recheck, "run", run)
    monkeypatch.setattr(Priors, "wanted", lambda _, own: dict.fromkeys(own, Wanted(3, True)))
    quick_times(site, {}, [WorkloadScore(step_s, step_s, None, step_s)])
    drained = [part for part in made if part.job.placement == "drained"]
    assert len({part.draw for part in drained}) == len(drained) == draws
    assert sum(part.replay > 0 for part in drained) == replays


@pytest.mark.parametrize("placement", ["drained", "scattered"])
def test_two_draws_that_agree_by_chance_against_the_screen_do_not_set_the_step(
    monkeypatch, placement
):
    """One draw in eight is 40% slower than the rest, and the first two both are."""
    site, draws = site_of(TREE), set()
    step_s = 1.05 * site.stage.planned(PlacedJob(0), 0)[0].least_s

    def run(_, part):
        if part.job.placement == placement:
            draws.add(part.draw)
        is_slow = part.job.placement == placement and part.draw - min(draws) < 2
        return Outcome(*[step_s * (1 + 0.4 * is_slow)] * 2, 0.001, work_s=0.02)

    monkeypatch.setattr(Recheck, "run", run)
    monkeypatch.setattr(Priors, "wanted", lambda _, own: dict.fromkeys(own, Wanted(2, True)))
    [score] = quick_times(site, {}, [WorkloadScore(step_s, step_s, None, step_s)]).workloads
    assert len(draws) == MOST_DRAWS
    assert step_s < getattr(score, f"{placement}_s") <= 1.05 * step_s
