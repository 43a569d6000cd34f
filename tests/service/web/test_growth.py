"""A cluster that grows in phases, with two offers, on a real server."""

import pytest
from playwright.sync_api import expect

from tests.report.browser import needs_chromium
from tests.report.test_offers import offers
from tests.service.web.test_picks import get
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service


@pytest.fixture(scope="module")
def campaign(service):
    file = offers()
    file["cluster"]["phases"] = [{"gpus": 32}, {"gpus": 64, "months": 18}]
    file["search"]["evaluations"] = 80
    campaign = service.client.submit(file)
    campaign.wait()
    return campaign


def test_the_picks_phases_have_the_bills_that_they_were_scored_with(service, campaign):
    answer, bill = campaign.pick(), campaign.bill()
    assert answer.settled and float(bill.cost) == answer.pick.cost
    assert answer.pick.cost < sum(phase.cost for phase in answer.pick.phases)
    for number, (phase, lines) in enumerate(zip(answer.pick.phases, bill.phases, strict=True), 1):
        assert float(sum(line.total for line in lines if line.kind != "deferral")) == phase.cost
        served = get(service, campaign, f"results/{bill.key}/export", format="cables", phase=number)
        assert len(served.text.splitlines()) == 1 + phase.links
    refused = get(service, campaign, f"results/{bill.key}/export", phase=3)
    assert refused.status_code == 422 and "no phase 3" in refused.text


@needs_chromium
def test_a_page_shows_the_phases_and_orders_one(service, campaign, page):
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    expect(page.locator("#pick")).to_contain_text("Phase 1 (32 GPUs) costs")
    page.locator("#table tbody tr").first.get_by_role("button", name="Open").click()
    expect(page.locator(".design")).to_contain_text("Cables moved")
    page.locator(".design select[name=phase]").select_option("2")
    with page.expect_download() as download:
        page.get_by_role("button", name="Bill of materials").click()
    assert download.value.suggested_filename.endswith("phase2-bom.csv")
    assert "deferral,to month 18" in download.value.path().read_text()
