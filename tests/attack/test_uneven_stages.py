"""Stages that straddle servers unevenly have unlike numbers of rings, and so unlike messages."""

import pytest

from fabricsearch.fabric.genome import Attached, Genome, Upper
from tests.attack.builds import SIDE_BY_SIDE, built_job, steps_s
from validation.fine.cases import small_campaign

EXPERTS = {"layers": 25, "hidden": 4096, "seq_len": 4096, "experts": 16, "top_k": 2}


@pytest.mark.parametrize("scattered_share", [0, 1])
def test_a_stage_with_more_rings_is_not_charged_for_larger_messages(scattered_share):
    """Stages of ten GPUs. An expert group has one ring in the outer two, and two in the others."""
    parallel = {"tp": 2, "pp": 4, "ep": 2, "virtual_stages": 2}
    workload = {"model": EXPERTS, "parallel": parallel, "global_batch": 5}
    campaign = small_campaign(40, workload, 16, "spray", scattered_share=scattered_share)
    genome = Genome((Attached(400, 8), Upper(0, 400, uplinks=4, switches=2)))
    screen_s, fine_s = steps_s(campaign, genome)
    assert screen_s == pytest.approx(fine_s, rel=0.05)


def test_the_stages_agree_on_uneven_shards_where_no_link_is_shared():
    model = EXPERTS | {"layers": 12, "hidden": 1024, "seq_len": 512}
    parallel = {"pp": 3, "fsdp": 21, "virtual_stages": 2}
    workload = {"model": model, "parallel": parallel, "gpus": 63, "global_batch": 189}
    campaign = small_campaign(64, workload, 64, "spray", scattered_share=1)
    screen_s, fine_s = steps_s(campaign, Genome((Attached(400, 64),)))
    assert screen_s == pytest.approx(fine_s, rel=0.01)


@pytest.mark.parametrize("seed", [*range(80, 100), 26, 47, 104, 113, 187, 205])
def test_the_screen_is_never_far_too_slow_on_servers_of_36(seed):
    screen_s, fine_s = steps_s(*built_job(seed, size=36))
    assert screen_s < 1.05 * fine_s


@pytest.mark.parametrize(("seed", "size"), [(187, 36), (530, 36), (191, 8)])
def test_a_neighbour_with_smaller_messages_takes_its_share_until_it_ends(seed, size):
    screen_s, fine_s = steps_s(*built_job(seed, size=size))
    assert screen_s == pytest.approx(fine_s, rel=0.07)


def test_the_stages_agree_where_a_stage_meets_several_smaller_ones_in_turn():
    screen_s, fine_s = steps_s(*built_job(201, SIDE_BY_SIDE, size=36))
    assert screen_s == pytest.approx(fine_s, rel=0.05)


def test_the_stages_agree_on_a_short_pipeline_that_mostly_communicates():
    screen_s, fine_s = steps_s(*built_job(1869, SIDE_BY_SIDE, size=36))
    assert screen_s == pytest.approx(fine_s, rel=0.1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two collectives of the passes have no meeting"
)
def test_the_stages_agree_where_one_stages_shards_meet_anothers_all_to_alls():
    screen_s, fine_s = steps_s(*built_job(3441, SIDE_BY_SIDE))
    assert screen_s == pytest.approx(fine_s, rel=0.1)
