"""A list that an earlier release scored keeps its wiring, however it spelt a speed."""

import pytest

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from tests.cli.support import small


def key_with(speed):
    rows = [f"gpu{gpu},leaf{gpu // 8},400" for gpu in range(64)]
    rows += [f"leaf{leaf},spine{spine},{speed}" for leaf in range(8) for spine in range(4)]
    stored = CableList("\n".join(["a,b,gbps", *rows, ""]))
    return assemble(stored, Campaign.model_validate(small())).wiring.key


@pytest.mark.xfail(strict=True, reason="a stored list is read with a narrower rule for numbers")
@pytest.mark.parametrize("speed", ["4_00", "+400", "\uff14\uff10\uff10"])
def test_a_number_that_was_accepted_is_still_read(speed):
    assert key_with(speed) == key_with("400")
