"""A report has hundreds of bills, so it proves only those of the wirings that it shows in full."""

import json

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.laying.search import Search
from fabricsearch.importing.resolve import read_design
from fabricsearch.report.exports.formats import export
from fabricsearch.report.offline import _design_html, _Job
from fabricsearch.simulate.evaluator import Evaluator
from tests.cli.test_saved_orders import QUOTE

CAMPAIGN = parse_campaign(json.dumps(QUOTE).encode())


@pytest.fixture(scope="module")
def scored():
    evaluator = Evaluator(CAMPAIGN)
    return evaluator.score(evaluator.prepare(read_design("rail-optimized", CAMPAIGN)), "screen")


@pytest.mark.parametrize("simulated", [False, True])
def test_only_a_design_in_full_is_solved_exactly(scored, simulated, monkeypatch):
    whole = _design_html(_Job(CAMPAIGN, scored, simulated, in_full=True))
    assert "is proved to be the cheapest" in whole and "bill is rough" not in whole
    monkeypatch.setattr(Search, "_solve", None)
    assert "bill is rough" in _design_html(_Job(CAMPAIGN, scored, simulated))


@pytest.mark.parametrize("simulated", [False, True])
def test_a_wiring_with_no_order_is_still_described(scored, simulated, monkeypatch):
    monkeypatch.setattr(Search, "improve", lambda *_: None)
    html = _design_html(_Job(CAMPAIGN, scored, simulated))
    assert "It has no order" in html and "The wiring" in html and "Order it" not in html
    assert ("Worst failures" in html) == simulated


def test_an_old_result_that_costs_what_its_order_does_is_given_no_other_price(scored):
    order = export(CAMPAIGN, scored.design, "bom", saved=scored)
    assert "only a floor" in " ".join(order.notes)
    old = replace(scored, simulator="screen-0", cost=order.cost)
    said = " ".join(export(CAMPAIGN, old.design, "bom", saved=old).notes)
    assert "only a floor" not in said and "earlier release" not in said
