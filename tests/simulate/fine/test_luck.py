"""A front goes by one fine score of each wiring, so its luck must be within the tolerance."""

from pathlib import Path

import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from fabricsearch.search.match import MATCH
from fabricsearch.simulate.evaluator import Evaluator
from tests.open_bugs import open_bug

CAMPAIGN = Path(__file__).parents[3] / "benchmarks/search/campaigns/256-hashed.yaml"


def luck_of(leaves):
    """The spread of its fine step over twelve sets of draws, as a share."""
    campaign, design = load_campaign(CAMPAIGN), Genome((leaves,))
    evaluators = (Evaluator(campaign, later_draws=10_000 * n) for n in range(12))
    steps_s = [each.score(each.prepare(design), "fine").step_time_s for each in evaluators]
    return np.std(steps_s) / np.mean(steps_s)


def test_a_job_on_few_servers_gets_the_draws_that_its_spread_asks_for():
    ring = Dimension("ring", 400, size=8, stride=2, links=3)
    assert luck_of(Attached(200, 16, stride=2, dimensions=(ring,))) < MATCH.step_time


@open_bug("luck-pushes-wirings-off-the-front")
def test_a_starved_wiring_has_little_luck_too():
    links = tuple(Dimension(kind, 200, size=3, stride=2, links=1) for kind in ("mesh", "global"))
    assert luck_of(Attached(200, 26, stride=2, dimensions=links)) < MATCH.step_time
