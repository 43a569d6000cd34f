"""A search that ends early is called complete only if nothing can be missing."""

import pytest

from fabricsearch.report.progress import trust_sentence
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.trust import SETTLED_EVALUATIONS
from fabricsearch.service.pool.events import OUT_OF_MEMORY
from tests.report import samples
from tests.search.world import World, scored, small_campaign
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


def test_an_exhausted_search_has_settled_however_short():
    world = World(small_campaign(gpus=8, server=2, ports=5, nic_ports=1, max_tiers=1))
    explorer = Explorer(world.campaign, 100_000)
    world.run(explorer, workers=8)
    trust = explorer.trust()
    assert explorer.stopped_because == "exhausted" and trust.evaluations < SETTLED_EVALUATIONS
    assert (trust.verdict, trust.open_families) == ("settled", [])


def test_a_search_stalls_only_once_it_has_tried_every_listed_wiring(monkeypatch):
    monkeypatch.setattr("fabricsearch.search.proposer.MAX_FRUITLESS", 50)
    campaign, tried = small_campaign(nic_ports=1, max_tiers=2), set()
    explorer = Explorer(campaign, 100)
    while task := explorer.ask():
        tried.add(task.design)
        explorer.unbuildable(task, "max_cost")
    listed = set(iter(Explorer(campaign, 100).proposer.survey.next_listed, None))
    assert explorer.stopped_because == "stalled"
    assert len(listed) > 50 and listed <= tried


def test_screening_a_saved_bound_does_not_begin_the_hunt_again(monkeypatch):
    monkeypatch.setattr("fabricsearch.search.proposer.MAX_FRUITLESS", 50)
    explorer = Explorer(small_campaign(search={"start_from_known": False}), 100)
    design = explorer.ask().design
    explorer.tell(scored("only", 1, 1, 1, "bound", design=design))
    while task := explorer.ask():
        explorer.duplicate(task, "only")
    assert explorer.proposer.is_dry
    explorer.tell(scored("only", 1, 1, 1, design=design, after_bound=True))
    assert explorer.proposer.is_dry
