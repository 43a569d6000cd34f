"""Offers in a campaign's file, and how they are compared."""

import json
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.dump import campaign_json
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.cli.client.source import with_role
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.finalists import deciding
from fabricsearch.decision.offers import bid_notes, bids
from fabricsearch.decision.point import points
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.ranking import Ranking
from fabricsearch.decision.shortlist import shortlist
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.service.pool.requote import changes_to_scores
from tests.report import samples


def offers():
    """They share NICs and cables. One sprays, and asks ten times as much for its switches."""
    file = json.loads(samples.campaign_text(evaluations=240, gpu_price=30_000))
    switches, file["hardware"]["price_per_watt"] = file["hardware"].pop("switches"), 0

    def offer(name, times, routing):
        own = [s | {"name": f"{name}-{s['name']}", "price": s["price"] * times} for s in switches]
        return {"name": name, "routing": routing, "hardware": {"switches": own}}

    return file | {"offers": [offer("acme", 1, "ecmp"), offer("dear", 10, "spray")]}


def parsed(change=lambda file: None):
    change(file := offers())
    return parse_campaign(json.dumps(file).encode(), check=feasibility_problems)


def test_a_stored_campaign_reads_back_and_an_offers_own_is_whole():
    campaign = parsed(lambda file: file["offers"][1].update(lossless_classes=0))
    assert parse_campaign(campaign_json(campaign.model_dump(mode="json"))) == campaign
    own = campaign.for_offer("dear")
    assert (own.routing, own.limits.lossless_classes, len(own.hardware.nics)) == ("spray", 0, 2)
    assert own.for_offer() == own.for_offer("dear") == own


SLOW = {"name": "slow", "price": 1, "ports": {100: 8}}
MANY = [{"sku": f"s{number}", "price": 1, "ports": {400: 64}} for number in range(60)]


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda f: f["offers"][1].update(name="acme"), r"offers\[1\].name: 'acme' is used twice"),
        (lambda f: f["offers"][1].pop("hardware"), r"offers\[1\].hardware.switches: is"),
        (
            lambda f: f["offers"][1]["hardware"].update(switches=[SLOW]),
            r"offers\[1\].hardware.switches: no switch has ports at a NIC's speed",
        ),
        (
            lambda f: f["hardware"]["nics"][1].update(protocol="ib"),
            r": hardware.nics\[1\].protocol: for offer dear, no switch has",
        ),
        (lambda f: f["offers"][0]["hardware"].update(price_per_watt=1), "same for every offer"),
        (
            lambda f: f.update(
                offers=[{"name": n, "hardware": {"switches": MANY}} for n in "abcdefgh"]
            ),
            "with their defaults, the parts pass the limit",
        ),
    ],
)
def test_a_mistake_is_named_where_it_stands(change, message):
    with pytest.raises(InputError, match=message):
        parsed(change)


def test_scores_hold_while_any_offer_keeps_its_name_and_its_routing():
    def changes(*edits):
        new = parsed(lambda f: [o.update(e) for o, e in zip(f["offers"], edits, strict=True)])
        return changes_to_scores(parsed(), new)

    assert changes({"name": "other"}, {}) == changes({"routing": "spray"}, {}) == []
    assert changes({"name": "other"}, {"routing": "ecmp"}) == ["routing"]
    assert changes({"name": "one"}, {"name": "two"}) == ["offers"]


def ranking_of(*rows, gpu_price=1152 * 50_000 / 64, **limits):
    def change(file):
        file["cluster"] |= {"gpu_price": gpu_price}
        file["limits"] = file.get("limits", {}) | limits
        file["failures"] = {"restart_minutes": 0}

    results = [samples.result(number, *row[1:], 0.9) for number, row in enumerate(rows)]
    designs = (replace(r.design, offer=row[0]) for r, row in zip(results, rows, strict=True))
    return Ranking(parsed(change), points(replace(r, design=next(designs)) for r in results))


def test_a_beaten_offer_is_listed_with_the_price_at_which_it_would_win():
    ranking = ranking_of(("acme", 5.107e6, 2.8317), ("dear", 6.12e6, 2.8434), ("dear", 7e6, 2.84))
    winner, loser = bids(ranking)
    assert (winner.offer, loser.best.cost) == ("acme", 6.12e6)
    assert loser.wins_below == pytest.approx(4.85e6, abs=5e3)
    assert "would win below 4.849M, a cut of 1.271M (20.8%)" in bid_notes(ranking)[1]
    [listed] = (each for each in shortlist(ranking) if "best of dear" in each.roles)
    assert (listed.result, listed.wins_below) == (loser.best, loser.wins_below)
    assert len(ranking.contenders()) == 3


def test_an_offer_may_be_too_slow_at_any_price_or_have_nothing_within_the_filters():
    ranking = ranking_of(("acme", 5e6, 2), ("dear", 6e6, 3))
    assert "too slow to win at any price" in bid_notes(ranking)[1]
    assert "dear has no wiring" in bid_notes(ranking, Filters(max_cost=5.5e6))[1]


def test_under_a_cap_a_cut_may_bring_in_a_wiring_that_the_capped_copy_lacks():
    rows, cap = [("acme", 5e6, 2), ("dear", 2e6, 3), ("dear", 6e6, 1.9)], Filters(max_order=5.4e6)
    copy = ranking_of(*rows[:2], max_order=5.4e6)
    assert "at any price" not in " ".join(bid_notes(copy, cap))
    copy.uncapped = ranking_of(*rows)
    assert bids(copy, cap) == bids(copy.uncapped, cap) and bids(copy, cap)[1].cut < 0.11
    assert bid_notes(copy, cap) == bid_notes(copy.uncapped, cap)


def test_a_cut_may_bring_a_faster_wiring_within_the_budget():
    ranking = ranking_of(("dear", 2e6, 3), ("acme", 5e6, 2), ("dear", 6e6, 1.9))
    budget = Filters(max_cost=5.4e6)
    for each in ranking, ranking.of(ranking.wirings[:2]):  # It need be no finalist.
        winner, loser = bids(each, budget)
        assert (winner.wins_below, loser.cut) == pytest.approx((5.4e6, 0.1))
        assert loser.wins_with == ranking.wirings[2].key
        assert f"win with {loser.wins_with[:8]} below 5.400M" in bid_notes(each, budget)[1]


@pytest.mark.parametrize("gpu_price", [900_000, None])
@pytest.mark.parametrize("slow", [[], [("dear", 2e6, 3)], [("dear", 5e6, 2.1)]])
def test_a_cut_weighs_a_wiring_that_only_the_cut_brings_within_the_budget(slow, gpu_price):
    every = ranking_of(("acme", 5e6, 2), ("dear", 6e6, 1.9), *slow, gpu_price=gpu_price)
    true, budget = {point.key: point.result for point in every.wirings}, Filters(max_cost=5.4e6)
    evidence = Evidence(every.campaign, (replace(each, stage="screen") for each in true.values()))
    while (plan := evidence.plan(Question(None, budget))).left:
        for key in plan.keys:
            evidence.add(replace(true[key], stage=plan.stage))
    rechecked = Ranking(every.campaign, points(evidence.rechecks["fine"].values()))
    assert bids(rechecked, budget)[1].cut == pytest.approx(0.1, abs=1e-5)


def test_the_winner_wins_at_no_price_over_the_campaigns_limit():
    ranking = ranking_of(("acme", 5e6, 2), ("dear", 5e6, 3), max_cost=5.5e6)
    assert bids(ranking)[0].wins_below == pytest.approx(5.5e6)
    assert "limits.max_cost" in bid_notes(ranking)[-1]


def test_a_cut_leaves_the_cost_of_power():
    ranking = ranking_of(("acme", 5e6, 2), ("dear", 6e6, 2))
    hardware = ranking.campaign.hardware.model_copy(update={"price_per_watt": 10})
    campaign = ranking.campaign.model_copy(update={"hardware": hardware})
    powered = Ranking(campaign, [replace(point, watts=2e5) for point in ranking.wirings])
    assert bids(powered)[1].cut == pytest.approx(0.25)


@pytest.mark.parametrize("gpu_price", [900_000, None])
@pytest.mark.parametrize("seed", range(25))
def test_an_offer_wins_just_past_its_cut_and_not_before(seed, gpu_price):
    rng = Random(seed)
    rows = [(name, rng.uniform(3e6, 7e6), rng.uniform(2, 2.3)) for name in ("acme", "dear") * 3]
    filters = Filters(max_cost=rng.choice([None, 1.3 * min(cost for _, cost, _ in rows)]))

    def wins(offer, cut):
        own = ((name, cost * (1 - cut * (name == offer)), step) for name, cost, step in rows)
        return bids(ranking_of(*own, gpu_price=gpu_price), filters)[0].offer == offer

    winner, loser = bids(ranking_of(*rows, gpu_price=gpu_price), filters)
    assert winner.cut is None or wins(winner.offer, winner.cut + 1e-4)
    assert not wins(loser.offer, min(1, loser.cut) - 1e-4)
    assert loser.cut >= 1 or wins(loser.offer, loser.cut + 1e-4)


def test_finalists_that_lack_an_offers_best_do_not_decide():
    fine = ranking_of(("acme", 5e6, 2), ("dear", 6e6, 3))
    assert deciding(fine, fine.of(fine.wirings[:1])) is fine
    assert deciding(fine, finals := fine.of(fine.wirings)) is finals


def test_the_notes_say_if_the_costs_include_power():
    ranking = ranking_of(("acme", 5e6, 2), ("dear", 6e6, 2))
    powered = Ranking(parsed(lambda f: f["hardware"].update(price_per_watt=3)), ranking.wirings)
    assert "include power" in bid_notes(powered)[-1] and "power" not in bid_notes(ranking)[-1]


def test_without_a_gpu_price_an_offers_recommended_wiring_is_its_best():
    rows = ("acme", 4e6, 2), ("dear", 5e6, 2.02), ("dear", 6e6, 1.99), ("dear", 9e6, 1.98)
    rows += ("dear", 4e6, 2.07), ("acme", 1e6, 2.4)
    ranking = ranking_of(*rows, gpu_price=None)
    overview = SimpleNamespace(ranking_for=lambda _: ranking)
    assert any(bid.best != ranking.of_offer(bid.offer).order[0].result for bid in bids(ranking))
    for bid in bids(ranking):
        assert with_role(overview, "recommended", Filters(), bid.offer) == bid.best


@pytest.mark.parametrize("names", [("Acme", "Dear"), ("a1", "a2"), ("a-1", "a_1")])
def test_each_offers_best_can_be_named_whatever_the_offer_is_called(names):
    def rename(file):
        for offer, name in zip(file["offers"], names, strict=True):
            offer["name"] = name

    results = [samples.result(number, 5e6 + number, 2, 0.9) for number in range(2)]
    results = [
        replace(r, design=replace(r.design, offer=n)) for r, n in zip(results, names, strict=True)
    ]
    overview = SimpleNamespace(ranking_for=lambda _: Ranking(parsed(rename), points(results)))
    assert [with_role(overview, f"best of {name}", Filters()) for name in names] == results


@pytest.mark.parametrize(("cost", "shown"), [(1_003_060, "0.31%"), (1_031_100, "3.1%")])
def test_a_cut_is_rounded_up_in_its_last_shown_digit(cost, shown):
    assert f"({shown})" in bid_notes(ranking_of(("acme", 1e6, 2.8), ("dear", cost, 2.8)))[1]
