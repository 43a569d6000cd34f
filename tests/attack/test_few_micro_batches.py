"""With few micro-batches the stages seldom send together. A slow screen hides a wiring."""

from random import Random

import pytest

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from tests.attack.builds import SIDE_BY_SIDE, STAGES_APART, built_job, steps_s
from validation.fine.cases import small_campaign

SHARED = Genome((Attached(400, 12, stride=16), Upper(0, 400, uplinks=1, switches=1)))
"""On 192 GPUs, every leaf's one uplink serves all the stages."""
MODEL = {"layers": 16, "hidden": 1024, "seq_len": 4096}


def on_shared_uplinks_s(workload, routing="spray"):
    cluster = {"gpu_tflops": 500, "scattered_share": 0, "drained_share": 0}
    return steps_s(small_campaign(192, workload, 16, routing, **cluster), SHARED)


def test_the_end_stages_embeddings_are_not_charged_to_every_stage():
    workload = {"model": MODEL, "recompute": "full", "parallel": {"tp": 8, "pp": 8}}
    screen_s, fine_s = on_shared_uplinks_s(workload | {"global_batch": 6})
    assert screen_s == pytest.approx(fine_s, rel=0.15)


def test_the_sends_of_one_micro_batch_never_meet():
    workload = {"model": MODEL | {"layers": 24}, "parallel": {"tp": 8, "pp": 24}, "global_batch": 1}
    screen_s, fine_s = on_shared_uplinks_s(workload)
    assert screen_s == pytest.approx(fine_s, rel=0.01)


@pytest.mark.parametrize("seed", range(24))
def test_the_stages_stay_together_on_random_short_pipelines(seed):
    random = Random(seed)
    tp, pp, order = (
        random.choice(each) for each in ([4, 8], [3, 4, 8], [STAGES_APART] * 2 + [SIDE_BY_SIDE])
    )
    workload = {
        "model": MODEL | {"vocab": random.choice([1000, 51200, 128000])},
        "parallel": {"tp": tp, "pp": pp, "order": order, "virtual_stages": random.choice([1, 2])},
        "global_batch": 192 // (tp * pp) * random.choice([1, 2, 3, pp]),
    }
    screen_s, fine_s = on_shared_uplinks_s(workload, random.choice(["spray", "ecmp"]))
    assert screen_s == pytest.approx(fine_s, rel=0.2)


def test_the_stages_agree_where_sends_fill_a_link_for_the_whole_step():
    model = MODEL | {"layers": 25, "vocab": 1000}
    workload = {"model": model, "parallel": {"tp": 8, "pp": 8}, "global_batch": 32}
    cluster = {"gpu_tflops": 500, "scattered_share": 0, "drained_share": 0}
    links = Dimension("mesh", 400, 2), Dimension("global", 400, 2)
    thin = Genome((Attached(400, 14, fold=2, dimensions=links),))
    screen_s, fine_s = steps_s(small_campaign(64, workload, 16, "spray", **cluster), thin)
    assert screen_s == pytest.approx(fine_s, rel=0.1)


def test_the_stages_agree_on_small_layers_whose_sends_overlap():
    screen_s, fine_s = steps_s(*built_job(100, routing="ecmp", light=True))
    assert screen_s == pytest.approx(fine_s, rel=0.1)


@pytest.mark.parametrize(
    ("seed", "order", "routing"),
    [
        pytest.param(250, STAGES_APART, "spray", id="sends fill other links"),
        pytest.param(250, STAGES_APART, "ecmp", id="and are not added to the floor"),
        pytest.param(2444, STAGES_APART, "spray", id="each way has its own links"),
        pytest.param(2617, SIDE_BY_SIDE, "spray", id="a lone micro-batch meets no send"),
    ],
)
def test_sends_are_charged_only_to_what_they_meet(seed, order, routing):
    screen_s, fine_s = steps_s(*built_job(seed, order, routing=routing, light=True))
    assert screen_s == pytest.approx(fine_s, rel=0.12)
