"""A saved wiring's score is given for any of its designs, whether or not a worker is there."""

import pytest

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


@pytest.mark.parametrize("is_ordered", [False, True])
def test_a_list_that_is_scored_at_a_later_stage_renames_nothing_in_its_keys_files(
    is_ordered, tmp_path
):
    def named(leaf):
        rows = (f"gpu{gpu},{leaf}{gpu % 8 // 2},400\n" for gpu in range(64))
        return CableList("".join(["a,b,gbps\n", *rows]))

    def files():
        path = f"/results/{key}/export"
        served = (campaign._get(path, format="cables", stage=each) for each in ("fine", "final"))
        return {campaign.export(key, "cables").packed()[1], *served}

    with service_in(tmp_path, workers=1) as service:
        campaign = service.client.submit(
            small(search={"evaluations": 1, "start_from_known": False})
        )
        campaign.wait()
        key = campaign.score(named("first"), stage="screen").key
        assert not is_ordered or campaign.save_order(key)
        [before] = files()
        assert campaign.score(named("second"), stage="final").design == named("second")
        assert files() == {before} and b"first0" in before
        assert campaign.save_order(key) and files() == {before}
