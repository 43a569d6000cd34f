"""What is said of layouts is true of the simulator that made the scores."""

from msgspec.structs import replace

from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.report import placements
from fabricsearch.simulate.evaluator import Evaluator
from tests.simulate.test_tenants import read


def test_an_older_simulator_s_scores_are_not_said_to_leave_a_layout_out():
    layouts = [{"tp": 1}, {"tp": 8, "pp": 8}]
    job = {"name": "a", "model": "llama3-70b", "parallel": layouts, "global_batch": 64}
    campaign = read(job, cluster={"gpus": 64, "gpu": "h100"})
    result = Evaluator(campaign).score(named_baseline("fat-tree", campaign).candidate, "screen")
    results = result, replace(result, simulator="screen-7")
    new, old = (str(placements.placement_section(each, campaign)) for each in results)
    assert "is left out" in new and "is left out" not in old and "may not run" in old
