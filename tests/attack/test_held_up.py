"""The overlapped all-reduce holds up the first and last all-to-alls, if they share its links."""

from pathlib import Path

import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from validation.fine.cases import Case, small_campaign


def screen_over_fine(parallel, global_batch, ep_overlap, uplinks):
    workload = {"model": "deepseek-v3", "parallel": parallel, "global_batch": global_batch}
    campaign = small_campaign(512, workload | {"ep_overlap": ep_overlap}, 64, "spray")
    evaluator = Evaluator(campaign)
    candidate = evaluator.prepare(Genome((Attached(400, 16), Upper(0, 400, uplinks, uplinks))))
    screen_s = evaluator.score(candidate, "screen").workloads["job"].packed_s
    return screen_s / Case(campaign, candidate.wiring.graph).fine_s()


@pytest.mark.parametrize(("ep", "uplinks"), [(32, 2), (32, 4), (32, 8), (16, 2)])
def test_the_screen_follows_the_fine_stage_on_thin_uplinks(ep, uplinks):
    """Groups of 32 cross the uplinks, and lose up to a quarter of the step. Those of 16 do not."""
    assert screen_over_fine({"pp": 8, "ep": ep}, 512, 0.7, uplinks) == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize(
    ("parallel", "uplinks", "ep_overlap"),
    [
        ({"pp": 1, "ep": 32}, 8, 1.0),
        ({"pp": 2, "ep": 32}, 2, 1.0),
        ({"pp": 2, "ep": 32, "virtual_stages": 2}, 8, 1.0),
        ({"pp": 8, "ep": 16}, 2, 0.0),
    ],
)
def test_the_gather_holds_up_only_the_sends_that_it_meets(parallel, uplinks, ep_overlap):
    """Groups of 16 share only their NICs with it, of which thin uplinks let it use little."""
    assert screen_over_fine(parallel, 1024, ep_overlap, uplinks) == pytest.approx(1, abs=0.015)


def test_a_thin_link_that_only_the_end_stages_share_does_not_speed_up_the_others():
    team = Path(__file__).parents[2] / "benchmarks/teams/03-multiplane-experts.yaml"
    evaluator = Evaluator(load_campaign(team))
    sides = Dimension("global", 400, 62, 4, 16), Dimension("global", 400, 63, 4, 1)
    tiers = [
        (Attached(100, 128, 4, dimensions=d), Upper(0, 400, 68, 68, planes=4)) for d in (sides, ())
    ]
    thin, plain = (evaluator.score(evaluator.prepare(Genome(each)), "screen") for each in tiers)
    assert thin.step_time_s > 0.995 * plain.step_time_s
