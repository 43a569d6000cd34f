"""The overlapped all-reduce holds up the first and last all-to-alls, if they share its links."""

import pytest

from fabricsearch.fabric.genome import Attached, Genome, Upper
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
