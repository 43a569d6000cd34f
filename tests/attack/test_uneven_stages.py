"""Stages that straddle servers unevenly have unlike numbers of rings, and so unlike messages."""

import pytest

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES
from validation.fine.cases import small_campaign

EXPERTS = {"layers": 25, "hidden": 4096, "seq_len": 4096, "experts": 16, "top_k": 2}


def steps_s(campaign, *tiers):
    """The screen's and the fine stage's."""
    evaluator = Evaluator(campaign)
    candidate = evaluator.prepare(Genome(tiers))
    return [evaluator.score(candidate, stage).step_time_s for stage in STAGES]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a load has one size of message: 31 to 45% slow"
)
@pytest.mark.parametrize("scattered_share", [0, 1])
def test_a_stage_with_more_rings_is_not_charged_for_larger_messages(scattered_share):
    """Stages of ten GPUs. An expert group has one ring in the outer two, and two in the others."""
    parallel = {"tp": 2, "pp": 4, "ep": 2, "virtual_stages": 2}
    workload = {"model": EXPERTS, "parallel": parallel, "global_batch": 5}
    campaign = small_campaign(40, workload, 16, "spray", scattered_share=scattered_share)
    screen_s, fine_s = steps_s(campaign, Attached(400, 8), Upper(0, 400, uplinks=4, switches=2))
    assert screen_s == pytest.approx(fine_s, rel=0.05)


def test_the_stages_agree_on_uneven_shards_where_no_link_is_shared():
    model = EXPERTS | {"layers": 12, "hidden": 1024, "seq_len": 512}
    parallel = {"pp": 3, "fsdp": 21, "virtual_stages": 2}
    workload = {"model": model, "parallel": parallel, "gpus": 63, "global_batch": 189}
    campaign = small_campaign(64, workload, 64, "spray", scattered_share=1)
    screen_s, fine_s = steps_s(campaign, Attached(400, 64))
    assert screen_s == pytest.approx(fine_s, rel=0.01)
