"""A search that ends early is called complete only if nothing can be missing."""

import pytest

from fabricsearch.report.progress import trust_sentence
from fabricsearch.service.pool.events import OUT_OF_MEMORY
from tests.report import samples
from tests.search.world import small_campaign
from tests.service.core.worlds import simulated


@pytest.mark.parametrize(
    ("crashes_in", "ending"), [({}, "exhausted"), ({"fine": OUT_OF_MEMORY}, "stalled")]
)
def test_a_whole_space_is_exhausted_only_if_workers_could_score_it(crashes_in, ending):
    @simulated(wirings=12, screen_s=0.001, evaluators=8)
    async def scenario(world):
        for worker in world.workers:
            worker.pool.crashes_in = crashes_in
        tiny = small_campaign(gpus=8, server=2, ports=5, nic_ports=1, max_tiers=1)
        status = await world.finished(await world.submit(tiny), within_s=900)
        assert (status.stopped_because, bool(status.search.left_out)) == (ending, bool(crashes_in))

    scenario()


def test_a_buyer_is_told_that_a_stalled_search_may_have_missed_wirings():
    assert "may be missing" in trust_sentence(samples.status(stopped_because="stalled"))
