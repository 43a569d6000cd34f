"""A key names its wiring's most precise result, and commands say what their user must know."""

import msgspec
import pytest

from fabricsearch.client import Saved
from fabricsearch.report.overview import Overview
from fabricsearch.report.unpriced import unpriced_html
from fabricsearch.search.front import front_of
from tests.cli.support import service_in, small, write_campaign
from tests.importing.readings import confirmed, sheet
from tests.report import samples
from tests.report.test_exported_parts import CABLES, NIC, with_links
from tests.report.test_verdicts import folder_of, screened


@pytest.mark.parametrize("digits", [8, 32])
def test_a_member_of_the_screen_s_front_is_named_by_its_fine_scores(tmp_path, digits):
    fine = [samples.result(1, 100, 1.0, 0.5), samples.result(2, 200, 2.0, 0.5)]
    screens = [screened(1, 100, 1.0, 0.5), screened(2, 200, 0.9, 0.5)]
    folder = folder_of(tmp_path, "done", fine, screens, front_of=front_of)
    assert Saved(folder).named(fine[1].key[:digits]).stage == "fine"


def test_a_report_for_a_vendor_does_not_tell_the_label_of_a_future_of_0_8_0():
    campaign = samples.campaign().with_derived(name="hall 3: if the rival wins")
    overview = Overview(campaign, samples.status(id="c1-5e0c"), samples.front([]), [])
    assert "hall 3" in (html := unpriced_html(overview, [])) and "rival" not in html


def test_extend_says_that_a_limit_on_time_may_not_grow(command, tmp_path, monkeypatch):
    with service_in(tmp_path, workers=0) as service:
        monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
        monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
        for limits in {}, {"max_minutes": 5}:
            campaign = service.client.submit(small(search={"evaluations": 9} | limits))
            assert ("limit on time" in command("extend", campaign.id).err) == bool(limits)


def test_the_export_of_a_vendor_s_file_tells_its_swaps_once(command, tmp_path):
    rows = [
        [f"n{g // 8}", f"gpu{g % 8}p{port}", f"{'ab'[port ^ (g == 5)]}{g % 8}", g // 8 + 1, 200]
        for g in range(64)
        for port in (0, 1)
    ]
    rows += [[f"{x}{n}", 31, f"{x}-spine", n + 1, 200] for x in "ab" for n in range(8)]
    campaign = with_links(cables=CABLES, nics=[NIC | {"ports": 2}])
    data = sheet(rows, ["Host", "Port", "Switch", "Port", "Speed"])
    (tmp_path / "acme.csv").write_bytes(data)
    (tmp_path / "acme.mapping.yaml").write_text(confirmed(data, question=campaign))
    file = write_campaign(tmp_path / "own.yaml", msgspec.json.decode(campaign.model_dump_json()))
    options = "--format", "cables", "--out", tmp_path / "cables.csv"
    assert command("export", file, tmp_path / "acme.csv", *options).err.count("Swap the") == 1
