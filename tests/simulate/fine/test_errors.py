"""The saved error covers what other seeds give."""

import numpy as np
import pytest

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from fabricsearch.simulate.fine.runs import MOST_SEEDS
from fabricsearch.simulate.fine.stage import FineStage
from fabricsearch.simulate.scores import mean_step_s
from tests.attack.jobs import heavy_case, with_cluster
from validation.fine.cases import network_and_ports, small_campaign


def misses(campaign, graph, keys):
    """How far each key's step is from the mean of all, in its own errors."""
    stage, fabric = FineStage(campaign), network_and_ports(graph, campaign)
    found = [stage.times(*fabric, f"{2 * MOST_SEEDS * key:012x}", [{}]) for key in range(keys)]
    steps_s = np.array([mean_step_s(campaign, times.workloads) for times in found])
    errors = np.array([times.relative_error for times in found])
    return np.abs(steps_s / steps_s.mean() - 1) / np.maximum(errors, 1e-12)


def test_first_seeds_that_agree_do_not_hide_a_collision_that_costs_a_tenth_of_the_step():
    model = {"layers": 32, "hidden": 8192, "seq_len": 4096}
    workload = {"model": model, "parallel": {"tp": 8, "pp": 2}, "global_batch": 128}
    campaign = small_campaign(256, workload, 64)
    pairs = Attached(400, 28, stride=8, dimensions=(Dimension("mesh", 400, 2, 8, links=10),))
    assert misses(campaign, build_graph(Genome((pairs,)), 256), 60).max() < 4


@pytest.mark.parametrize("seed", range(10))
def test_no_key_is_many_errors_from_the_mean(seed):
    campaign, graph = heavy_case(seed)
    campaign = with_cluster(campaign, scattered_share=0.1).model_copy(update={"routing": "ecmp"})
    assert misses(campaign, graph, 10).max() < 4
