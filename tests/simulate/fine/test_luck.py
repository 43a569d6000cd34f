"""A front goes by one fine score of each wiring, so its luck must be within the tolerance."""

from pathlib import Path

import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from fabricsearch.search.match import MATCH
from fabricsearch.simulate.evaluator import Evaluator

CAMPAIGN = Path(__file__).parents[3] / "benchmarks/search/campaigns/256-hashed.yaml"


def test_a_job_on_few_servers_gets_the_draws_that_its_spread_asks_for():
    ring = Dimension("ring", 400, size=8, stride=2, links=3)
    campaign, design = load_campaign(CAMPAIGN), Genome((Attached(200, 16, 1, 2, 1, (ring,)),))
    evaluators = (Evaluator(campaign, later_draws=10_000 * n) for n in range(12))
    steps_s = [each.score(each.prepare(design), "fine").step_time_s for each in evaluators]
    assert np.std(steps_s) < MATCH.step_time * np.mean(steps_s)
