"""A wiring that an earlier release saved, under its own campaign and under others."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import open_priced
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import SIMULATOR
from tests.fabric.campaigns import campaign
from tests.fabric.test_growth import LEAF_SPINE
from validation.quotes.cases import parsed


def run_of(quote, simulator="screen-5", design=LEAF_SPINE, **changes):
    """A campaign whose every key names one result."""
    evaluator = Evaluator(quote.for_offer(design.offer))
    result = evaluator.score(evaluator.prepare(design), "screen")
    result = replace(result, simulator=simulator, **changes)
    answers = {"named": lambda _: result, "front": lambda _: result, "input": lambda: quote}
    return SimpleNamespace(**answers, as_ordered=lambda own, saves: own)


def test_a_new_run_of_the_same_file_prices_it_afresh(monkeypatch, tmp_path):
    old = run_of(quote := campaign(256), cost=1)
    monkeypatch.setattr("fabricsearch.cli.arguments.open_source", lambda _: old)
    name = f"{tmp_path}/abcdef12"
    afresh = open_priced(name, quote, run_of(quote, SIMULATOR["screen"]))
    assert afresh[:2] == (quote, LEAF_SPINE) and not afresh.saved
    assert open_priced(name, quote, run_of(quote)).saved.cost == 1


def test_another_offer_prices_it_afresh():
    offers = [{"name": name} for name in ("one", "two")]
    quote = parsed(campaign(256).model_dump() | {"offers": offers})
    old = run_of(quote, design=replace(LEAF_SPINE, offer="one"))
    assert open_priced("abcdef12@two", quote, old)[:2] == (quote, replace(LEAF_SPINE, offer="two"))


def test_a_campaign_without_offers_has_none_to_name():
    quote = campaign(256)
    with pytest.raises(InputError, match="has no offers"):
        open_priced("abcdef12@nonsense", quote, run_of(quote))
