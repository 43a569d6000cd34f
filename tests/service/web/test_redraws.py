"""A page shows the answer to the question on screen or none, and a redraw loses nothing."""

import json

import pytest
from playwright.sync_api import expect

from tests.report import samples
from tests.report.browser import needs_chromium
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service

pytestmark = needs_chromium


@pytest.fixture(scope="module")
def campaign(service):
    campaign = service.client.submit(json.loads(samples.campaign_text(evaluations=150)))
    campaign.wait()
    return campaign


@pytest.fixture
def shown(page, service, campaign):
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    expect(page.locator(".export-options")).to_be_attached()
    return page


def test_an_exports_options_outlast_the_reopening_of_its_wiring(shown):
    prices = shown.locator(".export-options [name=prices]")
    prices.select_option("false", force=True)
    shown.get_by_label("Budget").fill("1")
    expect(shown.locator("#designs")).to_be_hidden()
    shown.get_by_label("Budget").clear()
    expect(shown.locator("#designs")).to_be_visible()
    assert prices.input_value() == "false"
    shown.reload()
    expect(shown.locator(".design:not(.muted)")).to_be_visible()
    assert prices.input_value() == "false"


def test_no_pick_is_shown_until_that_of_the_typed_price_has_come(shown):
    held = []
    shown.route("**/answer?*", lambda route: held.append(route))
    with shown.expect_request("**/answer?*"):
        shown.get_by_label("GPU price").fill("1000")
    assert "Recommended" not in "".join(shown.locator("#choice h2:visible").all_inner_texts())
    assert not shown.locator("#shortlist .finalist").count()
    shown.unroute_all(behavior="ignoreErrors")
    shown.get_by_label("GPU price").fill("2000")
    expect(shown.locator("#pick")).to_contain_text("2,000 a GPU", use_inner_text=True)


def test_a_click_outlasts_an_answer_that_comes_during_it(shown):
    shown.evaluate("clickUnderWay = new Promise((resolve) => (window.endClick = resolve)); 0")
    with shown.expect_request_finished(lambda request: "/answer?" in request.url):
        shown.get_by_label("Budget").fill("900M")
        button = shown.locator("#table [data-show]").last.element_handle()
        key = button.get_attribute("data-show")
    shown.evaluate("fetch('healthz').then(() => 0)")
    button.evaluate("button => { button.click(); endClick(); clickUnderWay = null; }")
    assert shown.locator(".design").get_attribute("data-key") == key


def test_a_list_keeps_its_rows_and_their_focus(page, service, campaign):
    page.goto(f"{service.url}/#/tokens")
    (button := page.locator("#tokens button").first).focus()
    name = button.get_attribute("data-revoke")
    service.client.create_token("newcomers")
    expect(page.locator("#tokens")).to_contain_text("newcomers")
    assert page.evaluate("document.activeElement.dataset.revoke") == name

    page.goto(f"{service.url}/#/")
    page.locator(f"#campaigns [href$='{campaign.id}']").focus()
    service.client.submit(json.loads(samples.campaign_text("another"))).cancel()
    expect(page.locator("#campaigns")).to_contain_text("another")
    assert page.evaluate("document.activeElement.hash") == f"#/campaigns/{campaign.id}"


def test_the_report_without_prices_is_for_the_question_on_screen(shown, campaign):
    cheapest, *_ = campaign.front().members
    shown.get_by_label("Budget").fill(str(int(cheapest.cost) + 1))
    with shown.expect_download() as download:
        shown.get_by_role("button", name="Report without prices").click()
    text = download.value.path().read_text()
    assert {m.cost for m in campaign.front().members if m.key[:8] in text} == {cheapest.cost}


def test_an_exports_options_reach_the_design_beside_it(shown):
    prices = shown.locator(".export-options [name=prices]")
    shown.locator("#pick [data-compare]").last.click()
    expect(prices).to_have_count(2)
    prices.first.select_option("false", force=True)
    assert prices.last.input_value() == "false"
