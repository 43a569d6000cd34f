"""Offers share one budget."""

import json
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.offers import OfferSearch, shares_of
from tests.search.world import World, small_campaign


def with_offers(gpus, ports, **limits):
    file = small_campaign(gpus, server=2, **limits).model_dump(mode="json")
    [switch] = file["hardware"].pop("switches")
    file["offers"] = [
        {"name": name, "hardware": {"switches": [switch | {"ports": {400: radix}}]}}
        for name, radix in ports.items()
    ]
    return parse_campaign(json.dumps(file).encode())


def spent(world):
    return Counter(result.design.offer for result in world.results("screen"))


def test_shares_add_up_and_cover_what_is_owed():
    random = Random(1)
    for _ in range(2000):
        least = {
            str(n): random.choice([0, random.randrange(200)]) for n in range(random.randint(1, 8))
        }
        shares = shares_of(budget := random.randrange(1000), least)
        assert sum(shares.values()) == budget
        assert budget < sum(least.values()) or all(shares[n] >= least[n] for n in least)


def test_a_successor_and_an_extension_keep_to_one_budget():
    campaign = with_offers(32, {"a": 16, "b": 16, "c": 12})
    world, first = World(campaign), OfferSearch(campaign, 150)
    world.run(first, workers=8, until=lambda: first.spent > 70)
    search = OfferSearch(campaign, 150)
    search.start_early(first.hand_over(), first.spent)
    for result in world.log:
        assert search.ask() is None
        search.tell(result)
    search.caught_up()
    for budget in 150, 210:
        search.extend(budget)
        world.run(search, workers=8)
        assert search.stopped_because == "budget"
        assert spent(world) == dict.fromkeys("abc", budget // 3)


def test_an_offer_that_runs_dry_leaves_its_share_to_the_other():
    campaign = with_offers(8, {"tiny": 3, "large": 16}, max_tiers=1)
    world, search = World(campaign), OfferSearch(campaign, 120)
    while not search.stopped_because:
        world.run(search, workers=8)
    assert search.stopped_because == "budget"
    assert spent(world).total() == 120 and spent(world)["tiny"] < 60


@pytest.mark.parametrize("workers", [1, 50])
def test_the_budget_holds_when_a_limit_refuses_one_offers_builds(workers):
    def spent_of(budget):
        def carry_out(task, search):
            if task.design.offer == "dear" and task.source == "textbook":
                search.unbuildable(task, "max_cost")
            else:
                World.carry_out(world, task, search)

        world, search = World(campaign), OfferSearch(campaign, budget)
        world.carry_out = carry_out
        while not search.stopped_because:
            world.run(search, workers=workers)
        assert search.stopped_because == "budget"
        return search.spent

    campaign = with_offers(32, {"cheap": 16, "dear": 16})
    builds = spent_of(1)
    for budget in builds - 1, builds, builds + 2, 2 * builds - 1:
        assert spent_of(budget) == max(budget, builds)


def test_a_search_that_tried_nothing_blames_no_limit_of_the_quote():
    campaign = with_offers(32, {"a": 16}, search={"start_from_known": False})
    search = OfferSearch(campaign, 50)
    search.extend(0)
    assert search.ask() is None and search.stopped_because == "budget"
    assert search.message.endswith("ran out before any wiring was scored")


def run_with_a_refused_offer(campaign, budget, monkeypatch, spared=0):
    """A limit refuses all wirings of the offer `dear`, but for its first few."""
    monkeypatch.setattr("fabricsearch.search.proposer.MAX_FRUITLESS", 50)

    def carry_out(task, search):
        is_new = task.stage == "screen" and task.design.offer == "dear" and not task.key
        if is_new and spent(world)["dear"] >= spared:
            search.unbuildable(task, "max_cost")
        else:
            World.carry_out(world, task, search)

    world, search = World(campaign), OfferSearch(campaign, budget)
    world.carry_out = carry_out
    while not search.stopped_because:
        world.run(search, workers=8)
    return search


@pytest.mark.parametrize(("spared", "note"), [(0, "no wiring"), (3, "the search stalled")])
def test_an_offer_that_has_run_dry_does_not_hold_up_the_verdict(monkeypatch, spared, note):
    own_trust = Explorer.trust

    def settled_at_its_budget(explorer):
        trust = own_trust(explorer)
        if explorer.stopped_because != "budget":
            return trust
        return replace(trust, verdict="settled", missing=None, open_families=[])

    monkeypatch.setattr(Explorer, "trust", settled_at_its_budget)
    campaign = with_offers(32, {"cheap": 16, "dear": 16}, max_tiers=2, nic_ports=1)
    search = run_with_a_refused_offer(campaign, 120, monkeypatch, spared)
    trust = search.trust()
    assert (search.stopped_because, trust.verdict, trust.missing) == ("budget", "settled", None)
    assert not trust.open_families and search.message.startswith(f"for offer dear, {note}")


def test_an_offer_with_no_wiring_does_not_make_an_exhausted_search_stall(monkeypatch):
    campaign = with_offers(8, {"cheap": 5, "dear": 16}, max_tiers=1, nic_ports=1)
    search = run_with_a_refused_offer(campaign, 100_000, monkeypatch)
    assert (search.stopped_because, search.trust().verdict) == ("exhausted", "settled")
