"""A pick goes by final scores, whatever their errors."""

import pytest

from fabricsearch.decision.filters import Question
from fabricsearch.decision.point import points
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.ranking import Ranking
from tests.report import samples
from tests.report.test_question import PRICE, at


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing is scored again when noisy leaders tie"
)
def test_a_finalist_that_leads_only_by_luck_is_not_a_settled_pick():
    campaign = samples.campaign(gpu_price=PRICE)
    best, worse = samples.result(1, 500, 1, 0.8), samples.result(2, 499.9, 1.008, 0.8)
    finals = [
        at("final", best, 0.003, step_time_error_s=0.005),
        at("final", worse, -0.006, step_time_error_s=0.005),
    ]
    log = [at(stage, each) for stage in ("screen", "fine") for each in (best, worse)] + finals
    log += map(samples.order, finals)
    pick = Ranking(campaign, points(finals)).passing()[0]
    assert pick.key == best.key or Evidence(campaign, log).plan(Question()).left
