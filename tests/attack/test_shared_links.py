"""A step lasts as long as its busiest port or link needs for the traffic of all the stages."""

import pytest
from msgspec.structs import astuple

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.stress import StressTest
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from tests.attack.builds import SIDE_BY_SIDE, STAGES_APART, built_job, steps_s
from tests.attack.jobs import leaving_gigabits, scored, through_ports_s, with_cluster
from tests.attack.test_heavy_jobs import parts_of, with_few_cables_on_one_server
from tests.open_bugs import open_bug
from validation.screen.cases import Case
from validation.screen.twin import TOLERANCE, differences

THIN = Genome((Attached(400, 16), Upper(0, 400, uplinks=1, switches=1)))
"""Two servers share one uplink."""


def fast_campaign(seed, order, routing="spray"):
    campaign, _ = built_job(seed, order, routing=routing, light=seed % 2)
    return with_cluster(campaign, gpu_tflops=8000, scale_up_gbps=14400)


@pytest.mark.parametrize("routing", ["spray", "ecmp"])
@pytest.mark.parametrize("order", [STAGES_APART, SIDE_BY_SIDE])
@pytest.mark.parametrize("seed", [0, 2, 3, 15, 29, 33, 43, 54, 129, 166])
def test_no_step_is_shorter_than_its_stages_take_to_share_an_uplink(seed, order, routing):
    campaign = fast_campaign(seed, order, routing)
    assert min(steps_s(campaign, THIN)) >= 0.999 * leaving_gigabits(campaign, 16).max() / 400


@pytest.mark.parametrize("seed", [*range(10), 171, 179, 192, 205, 281])
def test_no_scattered_step_is_shorter_than_its_stages_take_to_share_a_port(seed):
    campaign, graph = with_few_cables_on_one_server(seed)
    score = scored(with_cluster(campaign, scattered_share=0.5), graph, "screen").workloads["job"]
    assert score.scattered_s >= 0.999 * through_ports_s(campaign, graph, SCREEN_DRAW)


SLOWER = open_bug("stages-disagree-side-by-side")


@pytest.mark.parametrize(
    "seed", [136, 205, *(pytest.param(seed, marks=SLOWER) for seed in (171, 179, 190, 281))]
)
def test_a_screen_with_few_cables_on_one_server_does_not_pass_the_fine_step(seed):
    case = with_few_cables_on_one_server(seed)
    assert scored(*case, "screen").step_time_s <= scored(*case, "fine").step_time_s


@pytest.mark.parametrize("seed", [136, 171, 179, 190, 205, 281])
def test_the_floor_does_not_pass_the_fine_step_and_is_in_the_step_s_parts(seed):
    case = with_few_cables_on_one_server(seed)
    screen_s, fine_s = (scored(*case, stage).step_time_s for stage in ("screen", "fine"))
    placed = Evaluator(case[0]).placed
    screen = StressTest(placed).screen(case[1], forwarding=False)
    job = placed.packed[0].on(screen.pace)
    assert job.floor_s(job.table(screen.pace, 1))[0] <= min(screen_s, fine_s)
    assert screen_s <= 1.06 * fine_s
    assert sum(astuple(parts_of(*case))) == pytest.approx(screen_s)


def test_sends_that_fill_an_uplink_are_shown_as_the_pipeline_s():
    """There is one replica, so no gradient is sent."""
    evaluator = Evaluator(fast_campaign(54, STAGES_APART))
    parts = evaluator.explain(evaluator.prepare(THIN)).workloads["job"].parts
    assert parts.data_s == pytest.approx(0, abs=1e-12)


@pytest.mark.parametrize("seed", [98, 192])
def test_the_twin_agrees_where_the_floor_sets_the_worst_failure(seed):
    assert max(differences(Case(*with_few_cables_on_one_server(seed))).values()) < TOLERANCE
