"""The pages say what they show and why, on any screen."""

import json

import pytest
from playwright.sync_api import expect

from tests.report import samples
from tests.report.browser import needs_chromium, tab
from tests.service.web.test_pages import id_in, sign_in, submit
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import cable_list, finished, propose
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service

pytestmark = needs_chromium

BOXES = "nodes => nodes.map(node => node.getBoundingClientRect().toJSON())"


def test_an_early_proposal_does_not_pin_the_page_to_screen_scores(page, service):
    submit(page, samples.campaign_text(evaluations=1_000_000))
    expect(page.locator("#heading")).to_contain_text("Screen scores")
    campaign = service.client.campaign(id_in(page))
    campaign.cancel()
    key = propose(page, "early.csv", cable_list(4, 2))
    campaign.extend(campaign.status().spent + 1)
    expect(page.locator("#progress-line")).to_contain_text("done")
    assert "Fine scores" in page.locator("#heading").inner_text()
    assert page.locator(f"#about-{key}").count() == 1


def test_a_campaign_that_is_gone_says_so_and_leads_back(page, service):
    finished(page, service, 1, start_from_known=False).delete()
    expect(page.locator("h1")).to_have_text("No such campaign")
    assert page.title() == "No such campaign · fabricsearch"
    assert page.locator("#problem").is_hidden()
    page.get_by_role("link", name="Back to your campaigns").click()
    expect(page).to_have_title("Campaigns · fabricsearch")


def test_a_revoked_user_is_told_why(browser, service):
    token = service.client.create_token("leavers")
    with tab(browser) as page:
        page.goto(service.url)
        sign_in(page, token.secret)
        expect(page.locator("h1")).to_have_text("Campaigns")
        service.client.revoke_token(token.id)
        expect(page.locator("#sign-in .notice")).to_contain_text("has been revoked")


def test_columns_cards_and_the_tab_are_named(page, service):
    finished(page, service, 3)
    assert page.title() == "sample · fabricsearch"
    page.locator("#table [data-show]").first.press("Enter")
    expect(page.locator("#designs > header h2")).to_be_focused()
    page.locator("#table [data-compare]").last.click()
    expect(page.locator(".design .order")).to_have_count(2)
    names = page.locator("#comparison tbody td:first-child").all_inner_texts()
    assert page.locator(".design .name").all_inner_texts() == names
    assert page.locator(".design .order").all_inner_texts() == [f"Order {n}" for n in names]

    page.get_by_label("Budget").fill("1")
    page.get_by_label("Most power").fill("1")
    titles = page.locator(".finalist h3").all_inner_texts()
    assert {title.split("\n")[-1] for title in titles} == {"Fails: budget, most power"}
    assert not any("knee" in title.lower() for title in titles)


def overlap(a, b):
    return all(a[low] < b[high] and b[low] < a[high] for low, high in EDGES)


EDGES = ("left", "right"), ("top", "bottom")


@pytest.mark.parametrize("width", [1280, 390])
def test_long_names_hide_nothing_and_fit_the_screen(browser, service, width):
    text = json.loads(samples.campaign_text(evaluations=20)) | {"name": "W" * 200}
    campaign = service.client.submit(text)
    campaign.wait()
    for uplinks in range(2, 7):
        name = f"Larkspur-vendor-proposal-for-the-east-hall-revision-{uplinks}.csv"
        campaign.score({"kind": "cables", "csv": cable_list(8, uplinks)}, "fine", name=name)
    token = service.admin_token
    with tab(browser, viewport={"width": width, "height": 800}) as page:
        page.goto(service.url)
        sign_in(page, token)
        expect(page.locator("#campaigns")).to_contain_text("WWW")
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        page.goto(f"{service.url}/#/campaigns/{campaign.id}")
        expect(page.locator("#plot .label.yours")).to_have_count(5)
        expect(page.locator(".design .order")).to_be_visible()
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        panel = page.locator("#plot > svg").first
        [frame] = panel.evaluate_all(BOXES)
        labels = panel.locator(".label:not(.rank) text, .label circle").evaluate_all(BOXES)
        points = panel.locator(".member, .textbook, .own").evaluate_all(BOXES)
        for index, label in enumerate(labels):
            assert frame["left"] <= label["left"] and label["right"] <= frame["right"]
            assert not any(overlap(label, other) for other in labels[:index] + points)
