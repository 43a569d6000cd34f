import pytest

from validation.screen.cases import random_case
from validation.screen.twin import TOLERANCE, differences


@pytest.mark.parametrize("seed", [*range(24), 900])
def test_the_screen_agrees_with_failing_every_switch_in_turn(seed):
    gaps = differences(random_case(seed))
    assert max(gaps.values()) <= TOLERANCE, gaps
