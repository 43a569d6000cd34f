import pytest

from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from tests.attack.builds import SIDE_BY_SIDE, built_job, steps_s
from validation.attack.shapes import DENSE
from validation.fine.cases import small_campaign
from validation.screen.cases import campaign_of


@pytest.mark.parametrize("stages_a_leaf", [1, 2, 4, 8])
def test_the_stages_agree_however_many_pipeline_stages_share_thin_uplinks(stages_a_leaf):
    parallel = {"tp": 8, "pp": 8, "order": ["tp", "pp", "dp"]}
    model = DENSE | {"seq_len": 16_384}
    workload = {"name": "job", "model": model, "global_batch": 32, "parallel": parallel}
    cluster = {"gpus": 256, "scattered_share": 0, "drained_share": 0, "gpu_tflops": 100}
    evaluator = Evaluator(campaign_of(cluster, workload | {"gradient_bytes": 8}, routing="spray"))
    leaves = Attached(400, 8 * stages_a_leaf)
    thin = evaluator.prepare(Genome((leaves, Upper(0, 200, uplinks=1, switches=1))))
    screen, fine = (evaluator.score(thin, stage).step_time_s for stage in ("screen", "fine"))
    assert screen == pytest.approx(fine, rel=0.03)


def stages_gap(family, parallel):
    """The fine step over the screen's, with one micro-batch a stage."""
    batch = 256 // parallel["tp"] // parallel.get("cp", 1)
    parallel = parallel | {"pp": 4, "order": ["tp", "pp", "dp"]}
    model = {"layers": 32, "hidden": 4096, "seq_len": 4096}
    workload = {"model": model, "parallel": parallel, "global_batch": batch}
    campaign = small_campaign(256, workload, 40, "spray", scattered_share=0, drained_share=0)
    evaluator, candidate = Evaluator(campaign), named_baseline(family, campaign).candidate
    screen, fine = (evaluator.score(candidate, stage).step_time_s for stage in ("screen", "fine"))
    return fine / screen


@pytest.mark.parametrize(("tp", "cp"), [(8, 4), (2, 8), (1, 16)])
def test_the_all_reduce_holds_up_the_last_laps_of_stages_that_lie_side_by_side(tp, cp):
    assert 0.95 < stages_gap("rail-optimized", {"tp": tp, "cp": cp}) < 1.03


def test_the_stages_agree_on_sharded_weights_that_share_thin_uplinks():
    gap = stages_gap("fat-tree:switch:1x400G:4:1", {"tp": 8, "fsdp": 8})
    assert gap == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("size", [8, 36])
@pytest.mark.parametrize("seed", [*range(20), 152, 237])
def test_the_stages_agree_on_random_jobs_whose_stages_lie_side_by_side(seed, size):
    screen_s, fine_s = steps_s(*built_job(seed, SIDE_BY_SIDE, size))
    assert 0.87 < fine_s / screen_s < 1.13


PACKED = {"scattered_share": 0, "drained_share": 0}


def test_short_sends_of_stages_that_lie_side_by_side_dovetail():
    """All stages' sends share thin uplinks. If they always met, the step would be 5.6% longer."""
    parallel = {"tp": 8, "pp": 16, "order": ["tp", "pp", "dp"]}
    model = {"layers": 64, "hidden": 8192, "seq_len": 8192}
    workload = {"model": model, "global_batch": 32, "parallel": parallel}
    design = Genome((Attached(400, 16, stride=16), Upper(0, 400, uplinks=2, switches=1)))
    screen_s, fine_s = steps_s(small_campaign(256, workload, 32, "spray", **PACKED), design)
    assert screen_s == pytest.approx(fine_s, rel=0.015)


def test_the_laps_of_stages_that_share_links_do_not_come_in_bursts():
    """If each pass made all its laps at its end, those of all stages would collide."""
    parallel = {"tp": 8, "cp": 8, "pp": 8, "virtual_stages": 4}
    model = {"preset": "llama3-405b", "seq_len": 131_072}
    workload = {"model": model, "global_batch": 144, "parallel": parallel}
    campaign = small_campaign(9216, workload, 256, "spray", ((2, 200),), gpu="gb300", **PACKED)
    tiers = Attached(200, 384, copies=2, stride=24), Upper(0, 400, 14, switches=2, planes=4)
    evaluator = Evaluator(campaign)
    candidate = evaluator.prepare(Genome(tiers))
    for stage in "screen", "fine", "final":
        assert 1.005 < evaluator.score(candidate, stage).failure_slowdown < 1.03
