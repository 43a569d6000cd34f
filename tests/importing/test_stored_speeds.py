"""A list that an earlier release scored keeps its wiring, however it spelt a speed."""

import pytest

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from fabricsearch.importing.resolve import design_from_json
from tests.cli.support import small


def list_with(speed):
    rows = [f"gpu{gpu},leaf{gpu // 8},400" for gpu in range(64)]
    rows += [f"leaf{leaf},spine{spine},{speed}" for leaf in range(8) for spine in range(4)]
    return "\n".join(["a,b,gbps", *rows, ""])


def key_with(speed):
    return assemble(CableList(list_with(speed)), Campaign.model_validate(small())).wiring.key


@pytest.mark.parametrize("speed", ["4_00", "+400", "\uff14\uff10\uff10"])
def test_a_number_that_was_accepted_is_still_read(speed):
    assert key_with(speed) == key_with("400")


def test_a_stored_list_keeps_bytes_as_bits_and_a_new_one_is_rewritten():
    assert key_with("400 GB/s") == key_with("HDR400") == key_with("400")
    question = Campaign.model_validate(small())
    new = design_from_json(list_with("50 GB/s"), question)
    assert assemble(new, question).wiring.key == key_with("400")
