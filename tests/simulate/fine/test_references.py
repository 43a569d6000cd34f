import pytest

from validation.fine.paper import collective_s
from validation.fine.training_runs import GROUPS, TOLERANCE, predict, predictions


def test_selene_is_predicted_from_its_first_row():
    for run, _, fine_s, ideal_s in predictions(GROUPS["selene"]):
        assert ideal_s < fine_s == pytest.approx(run.measured_s, rel=TOLERANCE)


def test_deepseeks_two_fabrics_are_equal():
    group = GROUPS["deepseek"]
    planes_s, multi_rail_s = (predict(group, run, 400)[0] for run in group.runs)
    assert planes_s == pytest.approx(multi_rail_s, rel=0.01)


@pytest.mark.parametrize("collective", ["ring", "halving-doubling", "all-to-all"])
def test_zcube_equals_rail_optimized_when_routes_do_not_collide(collective):
    zcube_s, rails_s = (
        collective_s(family, collective, 64, 16, "spray", 8)
        for family in ("zcube", "rail-optimized")
    )
    assert zcube_s == pytest.approx(rails_s, rel=0.02)
