"""A page never shows stale state, or another team's or campaign's, in silence."""

import json
import time

from msgspec.structs import replace
from playwright.sync_api import expect

from fabricsearch.report.progress import progress_line
from tests.report import samples
from tests.report.browser import needs_chromium, tab
from tests.service.web.test_pages import create_token, sign_in
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import cable_list, finished
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service
from tests.waiting import until

pytestmark = needs_chromium


def until_one_is_held(page, held):
    while not held:
        page.wait_for_timeout(50)


def test_a_poll_that_gets_no_answer_is_noticed_and_asked_again(page, service):
    campaign, held = finished(page, service, 5, start_from_known=False), []
    page.route("**/ui/campaigns/*", lambda route: held.append(route))
    expect(page.locator("#problem")).to_contain_text("Not up to date")
    campaign.extend(6)
    page.unroute("**/ui/campaigns/*")
    expect(page.locator("#progress-line")).to_contain_text("6 of 6")
    expect(page.locator("#problem")).to_be_hidden()


def test_a_link_that_was_followed_in_an_outage_loads_after_it(page, service):
    finished(page, service, 5)
    page.context.set_offline(True)
    page.get_by_role("link", name="Campaigns").click()
    expect(page.locator("#problem")).to_contain_text("does not answer")
    page.context.set_offline(False)
    expect(page.locator("#campaigns")).to_contain_text("sample")
    expect(page.locator("#problem")).to_be_hidden()


def test_nothing_of_one_sign_in_is_left_for_the_next(page, service):
    expect(page.locator("#submit")).to_be_visible()  # Signing in asks `whoami` too.
    for _ in range(2):  # Both entries of the tab's history then hold a filter.
        with page.expect_response("**/v1/whoami"):  # By then the last view's form is gone.
            page.get_by_role("link", name="Campaigns").click()
        finished(page, service, 5)
        page.get_by_label("Budget").fill("123456")
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, service.admin_token)
    expect(page.get_by_label("Budget")).to_have_value("")
    page.go_back()
    expect(page.locator("#campaigns")).to_be_visible()
    page.go_back()
    expect(page.get_by_label("Budget")).to_have_value("")


def test_a_score_that_ends_late_leaves_another_campaign_s_page_alone(page, service):
    other, held = service.client.submit(json.loads(samples.campaign_text("other ", 5))), []
    other.wait()
    finished(page, service, 5)
    page.get_by_label("Scores").select_option("screen")
    page.route("**/evaluations", lambda route: held.append(route))
    upload = {"name": "late.csv", "mimeType": "text/csv", "buffer": cable_list(4, 2).encode()}
    page.get_by_label("Cable list").set_input_files(upload)
    page.get_by_role("button", name="Score it").click()
    until_one_is_held(page, held)
    page.evaluate("hash => { location.hash = hash }", f"#/campaigns/{other.id}")
    expect(page.locator("h1")).to_have_text("other sample")
    with page.expect_event("requestfinished", lambda request: "evaluations" in request.url):
        held[0].continue_()
    with page.expect_response(lambda answer: other.id in answer.url and "poll" in answer.url):
        pass
    page.reload()
    expect(page.locator("#heading .badge")).to_have_text("fine")


def test_a_design_that_the_other_stage_lacks_says_why_it_is_gone(page, service):
    campaign = finished(page, service, 5)
    key = campaign.score(cable_list(4, 3), "screen", name="acme").key
    expect(page.locator(f"#about-{key}")).to_contain_text("It has only screen scores")
    page.get_by_label("Scores").select_option("screen")
    page.locator(f"#about-{key} [data-show='{key}']").click()
    page.get_by_label("Scores").select_option("fine")
    expect(page.locator("#absent")).to_contain_text(f"{key[:8]} cannot stay open")
    page.get_by_label("Scores").select_option("screen")
    expect(page.locator("#designs h2")).to_contain_text(key[:8])
    expect(page.locator("#absent")).to_be_hidden()


def test_only_what_works_is_offered(page, service, tmp_path):
    campaign = finished(page, service, 5)
    page.get_by_label("New total").fill("5")
    page.get_by_role("button", name="Extend").click()
    expect(page.locator("#extend .notice")).to_contain_text("Type a larger one")
    campaign.archive(tmp_path / "archive.zip")
    expect(page.locator("#archived")).to_be_visible()
    assert page.locator("#extend").is_hidden() and page.locator("#score").is_hidden()


def test_a_cancelled_campaign_can_be_finished_on_what_it_has_screened(page, service):
    file = json.loads(samples.campaign_text(evaluations=10**6))
    file["search"]["start_from_known"] = False  # Textbook builds are screened even past a budget.
    campaign = service.client.submit(file)
    until(lambda: campaign.status().spent > 1)
    spent = campaign.cancel().spent
    page.evaluate("hash => { location.hash = hash }", f"#/campaigns/{campaign.id}")
    for budget, place, words in [
        (1, "#extend .notice", f"already spent {spent:,}"),
        (spent, "#progress-line", f"done: {spent:,} of {spent:,}"),
    ]:
        page.get_by_label("New total").fill(str(budget))
        page.get_by_role("button", name="Extend").click()
        expect(page.locator(place)).to_contain_text(words)
    assert campaign.front().members


def test_a_campaign_s_duration_leaves_out_the_time_that_it_lay_ended(service):
    campaign = service.client.submit(json.loads(samples.campaign_text(evaluations=2)))
    ended_at, asked_at = campaign.wait().finished_at, time.time()
    campaign.extend(3)
    status = campaign.wait()
    assert asked_at - ended_at <= status.idle_s <= status.finished_at - ended_at
    an_hour_later = replace(status, finished_at=status.submitted_at + 3607, idle_s=3600)
    assert 0 < status.ran_s <= status.finished_at - status.submitted_at - status.idle_s
    assert progress_line(replace(an_hour_later, ran_s=9)).endswith("in 9 s")
    assert progress_line(replace(an_hour_later, ran_s=0)).endswith("in 7 s")  # Up to 0.6.0.


def test_an_export_takes_the_site_s_names(page, service):
    finished(page, service, 5)
    page.get_by_text("Names and other options").click()
    page.get_by_label("Host names").fill("dgx-{number:03}")
    with page.expect_download() as download:
        page.get_by_role("button", name="topology.dot").click()
    assert "dgx-008" in download.value.path().read_text()
    page.get_by_label("Host names").fill("{nonsense}")
    page.get_by_role("button", name="topology.dot").click()
    expect(page.locator(".design .notes")).to_contain_text("nonsense")


def test_a_revoked_token_s_secret_goes(page):
    page.get_by_role("link", name="Tokens").click()
    secret = create_token(page, "brief")
    page.locator("#tokens tr", has_text="brief").get_by_role("button", name="Revoke").click()
    expect(page.locator("#created")).to_be_hidden()
    assert secret and secret not in page.content()


def test_a_wrong_token_gets_a_plain_message(browser, service):
    with tab(browser) as page:
        for token in "wrong", "交换机…":
            page.goto(service.url)
            sign_in(page, token)
            expect(page.locator("#sign-in .notice")).to_contain_text("That token is wrong")


def test_a_cancel_that_failed_in_an_outage_is_still_reported_after_it(page, service):
    campaign = service.client.submit(json.loads(samples.campaign_text(evaluations=10**6)))
    try:
        page.goto(f"{service.url}/#/campaigns/{campaign.id}")
        expect(page.locator("#cancel")).to_be_visible()
        page.on("dialog", lambda dialog: dialog.accept())
        page.context.set_offline(True)
        page.locator("#cancel").click()
        expect(page.locator("#problem")).to_contain_text("Not up to date")
        page.context.set_offline(False)
        expect(page.locator("#problem")).to_be_hidden()
        expect(page.get_by_role("alert").filter(has_text="may not have worked")).to_contain_text(
            "Cancel"
        )
        page.locator("#cancel").click()
        expect(page.locator("#cancel")).to_be_hidden()
        expect(page.locator("#failure")).to_be_hidden()
    finally:
        campaign.cancel()
