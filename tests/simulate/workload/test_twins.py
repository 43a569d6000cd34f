"""Both stages agree with their twins where servers have idle GPUs and experts are sharded."""

import pytest

from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.short_cuts import EXPOSED_TOLERANCE, STEP_TOLERANCE, errors
from validation.screen.cases import Case as ScreenCase
from validation.screen.twin import TOLERANCE, differences


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
@pytest.mark.parametrize("family", ["fat-tree", "rail-optimized", "hpn"])
@pytest.mark.parametrize("parallel", [{"ep": 8}, {"tp": 4, "ep": 4, "etp": 2}])
def test_a_job_on_four_gpus_of_each_six(parallel, family, routing):
    model = {"layers": 4, "hidden": 4096, "seq_len": 2048, "experts": 16, "top_k": 4}
    workload = {"gpus": 32, "model": model, "parallel": parallel | {"pp": 2}, "global_batch": 32}
    campaign = small_campaign(48, workload, 16, routing, gpus_per_server=6)
    assert gpus_used_per_server(campaign.workloads[0], campaign.cluster) == 4
    graph = textbook(family, campaign).graph
    assert max(differences(ScreenCase(campaign, graph)).values()) <= TOLERANCE
    for shuffle in None, SCREEN_DRAW:
        step, exposed = errors(Case(campaign, graph, shuffle))
        assert abs(step) < STEP_TOLERANCE
        assert abs(exposed) < EXPOSED_TOLERANCE
