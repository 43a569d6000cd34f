"""A page shows the answer to the question on screen or none, and a redraw loses nothing."""

import json

import pytest
from playwright.sync_api import expect

from tests.report import samples
from tests.report.browser import needs_chromium
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import cable_list, finished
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


def refreshed(page, campaign):
    """Have the page redrawn, for a result that someone else saves."""
    key = campaign.score(cable_list(8, 2 + len(campaign.proposals())), "fine", name="new").key
    expect(page.locator(f"#about-{key}")).to_be_attached()


def test_a_refresh_keeps_the_nodes_of_the_plot_and_the_table(shown, campaign):
    kept = "#plot .axis, #plot .title, #plot .member, #table thead button, #heading h1, #pick h2"
    shown.evaluate("kept => { window.nodes = [...document.querySelectorAll(kept)] }", kept)
    refreshed(shown, campaign)
    assert shown.evaluate("nodes.length > 10 && nodes.every(node => node.isConnected)")


def start_typing(page):
    page.get_by_text("Names and other options").click()
    page.get_by_label("Host names").click()
    page.keyboard.type("dgx-")


def assert_typing_goes_on(page):
    page.keyboard.type("{number}")
    assert page.get_by_label("Host names").input_value() == "dgx-{number}"
    assert page.locator(".design details.export").get_attribute("open") is not None


@pytest.mark.parametrize("is_rechecked", [True, False])
def test_typing_outlasts_the_move_to_fine_scores(page, service, campaign, is_rechecked):
    fine = {each.key for each in campaign.front().members}
    key = campaign.score(cable_list(4, 3), "screen", name="screened").key
    if is_rechecked:
        key = next(each.key for each in campaign.front("screen").members if each.key in fine)
    polls = f"**/ui/campaigns/{campaign.id}?*"
    page.route(polls, lambda route: route.continue_(url=f"{route.request.url}&stage=screen"))
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    expect(page.locator("#heading .badge")).to_have_text("screen")
    while page.locator("#more").is_visible():
        page.locator("#more").click()
    page.locator(f"#table [data-show='{key}']").click()
    start_typing(page)
    page.unroute(polls)
    expect(page.locator("#heading .badge")).to_have_text("fine")
    expect(page.locator(".design:not(.muted)")).to_be_visible()
    assert_typing_goes_on(page)
    assert ("These are screen" in page.locator("#comparison").inner_text()) != is_rechecked
    assert ("stays open" in page.locator("#absent").inner_text()) != is_rechecked


@pytest.mark.parametrize("is_typing", [True, False])
def test_the_open_pick_stays_when_a_teammate_extends_the_campaign(page, service, is_typing):
    campaign = finished(page, service, 5)
    expect(page.locator(".design:not(.muted)")).to_be_visible()
    key = page.locator(".design").get_attribute("data-key")
    if is_typing:
        start_typing(page)
    try:
        campaign.extend(1_000_000)
        expect(page.locator("#cancel")).to_be_visible()
        assert page.locator(".design:visible").get_attribute("data-key") == key
        if is_typing:
            assert_typing_goes_on(page)
    finally:
        campaign.cancel()


def test_empty_views_say_what_to_do(shown):
    shown.get_by_label("Budget").fill("1")
    expect(shown.locator("#shortlist")).to_have_text("Nothing passes the filters.")
    shown.get_by_label("Scores").select_option("screen")
    shown.get_by_label("GPU price").fill("30k")
    expect(shown.locator("#doing")).to_contain_text("Choose them at the top")
    refusal = {"error": "no majority of the nodes answered (etcdserver: no leader)"}
    shown.route("**/ui/campaigns/*", lambda route: route.fulfill(status=503, json=refusal))
    expect(shown.locator("#problem")).to_contain_text("Too few of the cluster's nodes")
