"""A future's short search can miss a wiring that is good only in that future."""

import pytest

from benchmarks.futures import GPU_PRICE, futures, today_s_file
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from tests.service.web.test_verdicts import service as service

GPUS = 256


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bugs/future-s-search-is-short")
def test_a_future_s_best_is_no_worse_than_a_mesh_that_a_longer_search_finds(service):
    def training_cost(result):
        return (GPUS * GPU_PRICE + result.cost) * result.step_time_s

    campaign = service.client.submit(today_s_file(GPUS, evaluations=1, seed=0))
    campaign.wait()
    [future] = campaign.whatif(futures(GPUS)[-1]).futures
    mesh = Dimension(kind="mesh", gbps=400, size=6, links=4)
    design = Genome((Attached(gbps=400, group=44, stride=2, dimensions=(mesh,)),))
    known = service.client.campaign(future.campaign).score(design, "final")
    assert training_cost(future.best) <= training_cost(known)
