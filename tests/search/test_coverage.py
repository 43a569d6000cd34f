"""A search has not settled until it has tried the plain wirings."""

from random import Random

import pytest
from msgspec.structs import replace

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.dice import Dice
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.mating import FREE_BULK
from fabricsearch.search.moves import Moves
from fabricsearch.search.survey import Survey
from fabricsearch.search.trust import SETTLED_EVALUATIONS
from tests.search.world import scored, small_campaign, trust_of

CAMPAIGN = small_campaign(gpus=96, search={"start_from_known": False})
BEST = Genome((Attached(400, 11, stride=2), Upper(0, 400, 5, 4)))


def told(log, budget, predecessor=None):
    explorer = Explorer(CAMPAIGN, budget)
    explorer.go_on_from(predecessor.tried() if predecessor else {})
    for result in log:
        explorer.tell(result)
    return explorer


def still_log(source):
    """One wiring beats all the others, and came first."""
    log = [scored("best", 1, 1, 1, design=BEST, source=source)]
    return log + [scored(n, 2, 2, 0, source=source) for n in range(SETTLED_EVALUATIONS)]


def screen_until_settled(explorer):
    tried = []
    while len(tried) % 100 or explorer.trust().verdict != "settled":
        tried.append(explorer.ask(fine=False).design)
        explorer.tell(scored(f"new-{len(tried)}", 2, 2, 0, design=tried[-1]))
    return set(tried)


def test_a_still_front_settles_only_after_the_list():
    explorer, space = told(still_log("search"), 10**5), Space(CAMPAIGN)
    assert explorer.trust().verdict == "too_short"
    assert len(explorer.trust().open_families) > 3
    tried = screen_until_settled(explorer) | {BEST}
    owed = {g for g in map(space.snap, space.plain.wishes()) if g and space.bulk(g) <= FREE_BULK}
    assert len(owed) > 15 and owed <= tried


def test_a_successor_knows_that_the_search_had_settled():
    log = still_log("search")
    tried = screen_until_settled(first := told(log, 10**5))
    log += [scored(f"new-{n}", 2, 2, 0, design=each) for n, each in enumerate(tried)]
    assert told(log, len(log), first).trust().verdict == "settled"
    assert told(log, len(log)).trust().verdict == "too_short"


def test_of_a_long_list_it_owes_the_first_and_keeps_the_rest_as_candidates(monkeypatch):
    monkeypatch.setattr("fabricsearch.search.survey.MOST_LISTED", 20)
    survey = Survey(space := Space(CAMPAIGN), Random(1))
    wishes = space.plain.wishes()
    plain = {g for g in map(space.snap, wishes) if g and space.bulk(g) <= FREE_BULK}
    rest = plain - set(iter(survey.next_listed, None))
    assert len(rest) > len(plain) / 3 and rest <= {survey.next_optional() for _ in wishes}


def test_a_long_list_spares_no_family_its_draws(monkeypatch):
    monkeypatch.setattr("fabricsearch.search.survey.MOST_LISTED", 20)
    explorer, space = told(still_log("search"), 10**5), Space(CAMPAIGN)
    draws = set(explorer.proposer.survey.listed) - set(space.plain.wishes())
    owed = {g for g in map(space.snap, draws) if g and space.bulk(g) <= FREE_BULK}
    assert len(owed) > 20 and owed <= screen_until_settled(explorer)


def test_a_late_member_keeps_its_family_open():
    explorer = told(still_log("search"), 10**5)
    screen_until_settled(explorer)
    other = Genome((Attached(400, 6, copies=2, stride=8), Upper(0, 400, 3, 5)))
    explorer.tell(scored("other", 0.98, 1, 1, design=other))
    assert explorer.trust().verdict != "settled"
    assert "2x400G a GPU, rails, 2 tiers" in explorer.trust().open_families


@pytest.mark.parametrize(("spent", "listed"), [(1000, 33), (40_000, 100)])
def test_a_copy_that_is_behind_with_the_list_gives_it_every_turn(spent, listed):
    proposer = told(still_log("search")[:10], 10**5).proposer
    proposer._spent = spent
    assert all(proposer.propose() for _ in range(100))
    assert proposer.untried().trying["list"] == listed


def test_the_list_of_a_long_catalogue_fits_in_the_default_budget():
    campaign = SUITE["1152-racks"].load()
    survey = Survey(space := Space(campaign), Random(1))
    assert len(space.plain.wishes()) > 40_000
    assert len(list(iter(survey.next_listed, None))) < 100_000 / 8 and not survey.listed


def test_reused_results_are_no_evidence():
    explorer = told(still_log("reused"), 10**5)
    assert (explorer.trust().evaluations, explorer.trust().verdict) == (0, "too_short")
    assert len(screen_until_settled(explorer)) >= SETTLED_EVALUATIONS


def test_a_find_soon_after_many_reused_results_is_early():
    log = [*still_log("reused"), scored("find", 0.5, 1, 1)]
    log += [replace(log[1], key=f"own-{n}", source="search") for n in range(10)]
    assert told(log, 100).trust().matched_share == 1


@pytest.mark.parametrize(("own", "verdict"), [(10_000, "moving"), (31_000, "settled")])
def test_a_late_find_of_an_earlier_quote_stays_as_late_as_in_an_extension(own, verdict):
    log = [*still_log("reused"), scored("find", 0.5, 1, 1, source="reused")]
    log += [replace(log[1], key=f"own-{n}", source="search") for n in range(own)]
    assert trust_of(log).verdict == verdict
    assert trust_of(replace(result, source="search") for result in log).verdict == verdict


@pytest.mark.parametrize("gene", ["group", "copies", "stride", "fold"])
def test_neighbours_vary_each_gene_of_the_leaves(gene):
    space = Space(CAMPAIGN)
    wishes = Moves(space, Dice(Random(0))).of(BEST)
    values = {getattr(genome.tiers[0], gene) for genome in filter(None, map(space.snap, wishes))}
    wanted = {"group": {10, 12}, "copies": {2}, "stride": {1, 4, 8}, "fold": {2, 3, 4, 6}}
    assert values >= wanted[gene]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an irregular wiring far from the front is left to chance",
)
def test_a_settled_search_has_tried_an_irregular_wiring_that_would_lead():
    leaves = Attached(400, 9, stride=3, fold=3, dimensions=(Dimension("ring", 400, 5, 2),))
    odd = Space(CAMPAIGN).snap(Genome((leaves, Upper(0, 400, 3, 5))))
    assert odd in screen_until_settled(told(still_log("search"), 10**5))
