"""Measurements are fitted before a campaign is stored, whichever way it is submitted."""

import json

from playwright.sync_api import expect

from fabricsearch.service.server.calibrating import load_calibrated
from tests.calibration.test_fit import log, stated
from tests.report.browser import needs_chromium
from tests.service.web.test_pages import submit
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service

STEP = {"design": "fat-tree", "step_s": 0.5}


def test_a_client_reads_the_files_and_sends_the_fitted_values(service, tmp_path):
    (tmp_path / "test.log").write_text(log())
    values = stated({"design": "fat-tree", "nccl_tests": "test.log"}, STEP)
    (path := tmp_path / "c.yaml").write_text(json.dumps(values))
    campaign = service.client.submit(path)
    campaign.wait()
    stored = campaign.input()
    assert stored == load_calibrated(path) and not stored.measured
    assert stored.cluster.link_efficiency < 1 and set(stored.calibration) < set(
        campaign.pick().notes
    )


@needs_chromium
def test_a_server_fits_what_a_page_sends_and_names_a_mistake(service, page):
    page.goto(f"{service.url}/#/")
    submit(page, json.dumps(stated({"design": "fat-tree", "nccl_tests": log()[:-60]})))
    expect(page.locator("main")).to_contain_text("measured[0]: it has no line 'Avg bus bandwidth'")
    submit(page, json.dumps(stated({"design": "fat-tree", "nccl_tests": log()}, STEP)))
    expect(page.locator("#pick")).to_contain_text("Fitted for moe, gpu_tflops")
