"""A future's short search can miss a wiring that is good only in that future."""

import pytest

from benchmarks.capped import file_of
from benchmarks.futures import GPU_PRICE, futures, today_s_file
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from tests.open_bugs import open_bug
from tests.service.web.test_verdicts import service as service

GPUS, CAP = 256, 670_000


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


@pytest.fixture(scope="module")
def unsearched(service):
    """A campaign that has only the textbook designs, none of which keeps the cap."""
    (campaign := service.client.submit(file_of(GPUS, evaluations=1, seed=0))).wait()
    return campaign


def test_a_cap_that_no_known_wiring_keeps_says_how_to_search_under_it(service, unsearched):
    answer = unsearched.pick(max_order=CAP)
    assert answer.notes[0] == "Nothing passes the filters." and "under `limits`" in answer.notes[1]
    file = file_of(GPUS, evaluations=3, seed=0) | {"limits": {"max_order": CAP}}
    (limited := service.client.submit(file, reuse=unsearched.id)).wait()
    assert limited.pick().pick.order_cost <= CAP


@open_bug("capped-copy-does-not-search")
def test_a_capped_copy_has_a_pick_if_a_search_under_its_cap_would(unsearched):
    assert unsearched.pick(max_order=CAP).pick
