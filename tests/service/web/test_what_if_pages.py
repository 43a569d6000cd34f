"""The pages ask, and answer, only the question that their user sees."""

import json

import pytest
from playwright.sync_api import expect

from fabricsearch.cli.local.report import write_report_file
from tests.report.browser import needs_chromium, tab
from tests.service.web.test_capped_orders import SAVING, with_cool_optics
from tests.service.web.test_pages import sign_in
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service

pytestmark = needs_chromium

CHEAP = {"name": "cheap GPUs", "cluster": {"gpu_price": 500}}


@pytest.fixture(scope="module")
def campaign(service):
    campaign = service.client.submit(with_cool_optics() | {"search": {"evaluations": 1}})
    campaign.wait()
    return campaign


def test_the_futures_are_tried_at_what_is_typed_even_while_no_pick_is_shown(
    service, campaign, page
):
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    expect(page.locator("#firmness")).to_be_visible()
    page.route("**/answer?*", lambda route: None)
    page.get_by_label("One more, as text").fill(json.dumps(CHEAP))
    page.locator("[name=gpu_price]").fill("cheap")
    page.get_by_role("button", name="Try the futures").click()
    expect(page.locator("#futures .notice")).to_contain_text("cannot be read")
    page.locator("[name=gpu_price]").fill("100k")
    page.get_by_role("button", name="Try the futures").click()
    expect(page.locator("#futures-doing")).to_contain_text("The answer is saved")
    assert campaign.last_whatif().today.gpu_price == 100_000


def test_an_open_page_shows_a_what_if_that_is_made_elsewhere(service, campaign, page):
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    expect(page.locator("#firmness h2")).to_be_visible()
    campaign.whatif(CHEAP | {"name": "from a command"})
    expect(page.locator("#firmness")).to_contain_text("from a command")


def test_another_team_s_link_keeps_its_question_through_a_change_of_token(
    service, campaign, browser
):
    with tab(browser) as page:
        page.goto(f"{service.url}/#/campaigns/{campaign.id}?max_cost=60M")
        sign_in(page, service.client.create_token("others").secret)
        expect(page.locator("[data-view=missing]")).to_be_visible()
        page.locator("#sign-out").click()
        sign_in(page, service.client.create_token(campaign.status().team, "viewer").secret)
        expect(page.get_by_label("Budget")).to_have_value("60M")
        page.locator("#sign-out").click()
        assert "60M" not in page.url


def test_the_offline_report_knows_its_what_if_s_filters_and_what_a_cap_needs(
    campaign, browser, tmp_path
):
    most = int(campaign.pick().pick.order_cost) - SAVING
    campaign.whatif(CHEAP, max_order=most)
    write_report_file(campaign.whole_overview(), file := tmp_path / "report.html", 1, campaign)
    with tab(browser, offline=True) as page:
        page.goto(file.as_uri())
        expect(page.locator("#firmness")).to_contain_text(f"the pick with --max-order {most}.")
        expect(page.locator("#firmness pre")).to_have_text(f"fabricsearch whatif {campaign.id}")
        page.get_by_label("Largest order").fill(f"{most:,}")
        expect(page.locator("#firmness")).to_contain_text("cheap GPUs")
        expect(page.locator("#repick")).to_contain_text("Other parts may bring a better wiring")
        expect(page.locator("#repick th").last).to_have_text("Order")
