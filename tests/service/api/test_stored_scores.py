"""A saved wiring's score is given for any of its designs, whether or not a worker is there."""

from fabricsearch.fabric.design import CableList
from tests.cli.support import service_in, small


def test_a_wiring_that_was_saved_under_another_design_needs_no_worker(tmp_path):
    rows = [f"gpu{gpu},leaf{gpu % 8 // 2},400\n" for gpu in range(64)]
    saved, reordered = (CableList("".join(["a,b,gbps\n", *each])) for each in (rows, rows[::-1]))
    with service_in(tmp_path, workers=1) as service:
        campaign = service.client.submit(small())
        campaign.cancel()
        result = campaign.score(saved, stage="screen")

    with service_in(tmp_path, workers=0) as service:
        assert service.client.campaign(campaign.id).score(reordered, stage="screen") == result
