"""Wide all-to-alls beside a pipeline's sends, on a thin fabric with hosts out of use."""

from pathlib import Path

import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from tests.open_bugs import open_bug

TEAM = Path(__file__).parents[3] / "benchmarks/teams/09-everything-on-offer.yaml"


@open_bug("drained-all-to-alls-screen-too-fast")
def test_the_screen_s_drained_step_is_near_the_fine_one():
    campaign = load_campaign(TEAM)
    [job] = (each for each in campaign.workloads if each.name == "moe-256")
    evaluator = Evaluator(campaign.varied(workloads=[job], cluster={"scattered_share": 0}))
    tiers = Attached(gbps=100, group=382), Upper(parent=0, gbps=800, uplinks=15, switches=15)
    candidate = evaluator.prepare(Genome(tiers))
    screen, fine = (evaluator.score(candidate, s).workloads[job.name] for s in ("screen", "fine"))
    assert screen.drained_s == pytest.approx(fine.drained_s, rel=0.05)
