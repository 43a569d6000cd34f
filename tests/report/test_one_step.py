"""A wiring's page has the steps of its row, and each download's name tells what it holds."""

import pytest
from msgspec.structs import replace

from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.prose import text
from fabricsearch.report.offline import _design_html, _Job
from fabricsearch.service.server.web.designs import ExportQuery, _export
from fabricsearch.simulate.evaluator import Evaluator
from tests.report import samples

CAMPAIGN = samples.campaign()


@pytest.fixture(scope="module")
def screen():
    return Evaluator(CAMPAIGN).score(named_baseline("fat-tree", CAMPAIGN).candidate, "screen")


def test_placements_have_the_saved_scores_and_name_their_stage(screen):
    slower = {name: replace(each, packed_s=77.7) for name, each in screen.workloads.items()}
    final = replace(screen, stage="final", workloads=slower)
    placements = _design_html(_Job(CAMPAIGN, final, True)).partition("Placements")[2]
    assert "By final scores" in placements and text.seconds(77.7) in placements


@pytest.mark.parametrize("format", ["bom", "order"])
def test_a_download_without_prices_has_another_name(screen, format):
    queries = (ExportQuery(format=format, prices=prices) for prices in (True, False))
    priced, unpriced = (_export(CAMPAIGN, screen, query)[0] for query in queries)
    assert unpriced == priced.replace(".", "-without-prices.")
