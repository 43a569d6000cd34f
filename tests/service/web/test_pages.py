"""The service's pages, in a real browser, on a real server with a real worker."""

import contextlib
import csv
import re
from decimal import Decimal

import httpx
import pytest
from playwright.sync_api import Error as PlaywrightError
from playwright.sync_api import expect

from tests.cli.support import service_in
from tests.report import samples
from tests.report.browser import chromium, needs_chromium, tab

pytestmark = needs_chromium

# Top-of-rack leaves under two spines, which hang off them by a single link each.
PROPOSAL = "a;b;gbps\r\n" + "".join(
    [f"gpu{gpu};tor{gpu // 4};400G\r\n" for gpu in range(64)]
    + [f"tor{leaf};spine{spine};400G\r\n" for leaf in range(16) for spine in range(2)]
)


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def create_token(admin, team):
    admin.get_by_label("Team", exact=True).fill(team)
    admin.get_by_role("button", name="Create").click()
    expect(admin.locator("#tokens")).to_contain_text(team)
    return admin.locator("#secret").inner_text()


def id_in(page):
    """That of the campaign that its address names."""
    return page.url.partition("?")[0].rsplit("/")[-1]


def submit(page, text):
    page.get_by_label("Or its text").fill(text)
    page.get_by_role("button", name="Submit").click()


def watch_and_cancel(page):
    submit(page, "name: x\ncluster: {gpus: many}")
    expect(page.locator("#submit .notice")).to_contain_text("campaign:2: cluster.gpus")
    submit(page, samples.campaign_text(samples.AWKWARD, evaluations=1_000_000))
    expect(page.locator("h1")).to_have_text(f"{samples.AWKWARD}sample")
    page.get_by_label("Scores").select_option("screen")
    expect(page.locator("#heading")).to_contain_text("Screen scores")
    expect(page.locator("#plot .member").first).to_be_attached()
    expect(page.locator("#progress-line")).to_contain_text("left")
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#progress-line")).to_contain_text("cancelled")


def score_and_order(page):
    page.get_by_role("link", name="Campaigns").click()
    submit(page, samples.campaign_text(evaluations=30))
    expect(page.locator("#progress-line")).to_contain_text("done")
    expect(page.locator("#heading")).to_contain_text("Fine scores")
    for text, place, words in [
        ("a,b,gbps\ngpu0,gpu0,400", "#score .notice", "line 2"),
        (PROPOSAL, "#benchmarks", "on the front beat"),
    ]:
        upload = {"name": "vendor.csv", "mimeType": "text/csv", "buffer": text.encode()}
        page.get_by_label("Cable list").set_input_files(upload)
        page.get_by_role("button", name="Score it").click()
        expect(page.locator(place)).to_contain_text(words)
    expect(page.locator(".design")).to_contain_text("16 leaves, each with 4 x 400G")
    with page.expect_download() as download:
        page.get_by_role("button", name="Bill of materials").click()
    bill = csv.DictReader(download.value.path().read_text().splitlines())
    total = page.locator(".design tfoot").last.locator("td").nth(4).inner_text().replace(",", "")
    assert sum(Decimal(line["total"]) for line in bill) == Decimal(total)
    with page.expect_download() as download:
        page.get_by_role("button", name="front.csv").click()
    assert download.value.path().read_text().startswith("key,step_time_s,resilience,cost")


def try_an_outage(page):
    """The vendor's wiring is open."""
    expect(page.locator(".design")).to_contain_text("pairs of switches")
    for down, place, words in [
        ("<i>spine9", "form.outage .notice", "'<i>spine9': there is no such switch; the nearest"),
        ("spine0", ".outage-answer", "No GPU is cut off"),
        ("tor1", ".outage-answer", "cannot run: 8 GPUs cut off"),
    ]:
        page.get_by_label("What is down").fill(down)
        page.get_by_role("button", name="Try it").click()
        expect(page.locator(place)).to_contain_text(words)


def propose_what_the_search_found(page):
    row = page.locator("#table tbody tr").first
    key = row.get_attribute("data-key")
    row.get_by_role("button", name="Open").click()
    with page.expect_download() as download:
        page.locator("[data-export=cables]").click()
    page.get_by_label("Cable list").set_input_files(download.value.path())
    page.get_by_role("button", name="Score it").click()
    expect(page.locator("#benchmarks")).to_contain_text(f"What beats {key[:8]}")
    page.reload()
    expect(page.locator("#benchmarks")).to_contain_text(f"What beats {key[:8]}")


def extend_and_take_a_new_quote(page):
    earlier = id_in(page)
    for budget, place, words in [
        ("10", "#extend .notice", "It has a total of 30"),
        ("40", "#progress-line", "done: 40 of 40"),
    ]:
        page.get_by_label("New total").fill(budget)
        page.get_by_role("button", name="Extend").click()
        expect(page.locator(place)).to_contain_text(words)
    assert_only_changes_are_fetched(page)
    page.get_by_role("link", name="Campaigns").click()
    page.get_by_label("reuse the scores of").select_option(earlier)
    submit(page, samples.campaign_text(evaluations=5))
    expect(page.locator("#progress-line")).to_contain_text("done: 5 of 5")
    expect(page.locator("#reuse")).to_contain_text(re.compile(r"All [4-9]\d results"))


def assert_only_changes_are_fetched(page):
    """What the page has put together from them is what a fresh one shows."""
    bodies = []

    def is_unchanged(answer):
        with contextlib.suppress(PlaywrightError):  # The browser keeps no body of an aborted poll.
            bodies.append(answer.json())
            return not bodies[-1]["parts"]

    with page.expect_response(lambda answer: "have=" in answer.url and is_unchanged(answer)):
        pass
    assert len(next(body for body in bodies if not body["parts"])["marks"]) == 1
    shown = [page.locator(place).inner_text() for place in ("#table", "#shortlist", "#evidence")]
    page.reload()
    for place, text in zip(("#table", "#shortlist", "#evidence"), shown, strict=True):
        expect(page.locator(place)).to_have_text(text, use_inner_text=True)


def assert_hidden_from(token, page, url):
    """Another team gets nothing of the campaign, not even the design that was just studied."""
    campaign = f"/ui/campaigns/{id_in(page)}"
    design = f"{campaign}/designs/{page.locator('.design').get_attribute('data-key')}"
    other = {"Authorization": f"Bearer {token}"}
    with httpx.Client(base_url=url, trust_env=False, timeout=300) as http:
        assert http.get("/ui/campaigns", headers=other).json() == []
        for path in (
            campaign,
            f"{campaign}/front.csv",
            f"{campaign}/firmness",
            f"{campaign}/answer",
            design,
            f"{design}/export",
        ):
            assert http.get(path).status_code == 401
            assert http.get(path, headers=other).status_code == 404


@pytest.mark.timeout(900)
def test_a_team_from_its_token_to_its_order(tmp_path):
    with (
        service_in(tmp_path, workers=1) as service,
        chromium() as browser,
        tab(browser) as admin,
        tab(browser) as page,
    ):
        admin.goto(f"{service.url}/#/tokens")
        sign_in(admin, service.admin_token)
        ours, theirs = create_token(admin, "<b>ours"), create_token(admin, "theirs")

        page.goto(service.url)
        sign_in(page, "wrong")
        expect(page.locator("#sign-in .notice")).to_contain_text("wrong or revoked")
        sign_in(page, ours)
        expect(page.locator("#who")).to_have_text("<b>ours (team)")
        watch_and_cancel(page)
        score_and_order(page)
        try_an_outage(page)
        propose_what_the_search_found(page)
        assert_hidden_from(theirs, page, service.url)
        extend_and_take_a_new_quote(page)

        admin.get_by_role("row", name="<b>ours").get_by_role("button", name="Revoke").click()
        expect(page.get_by_role("button", name="Sign in")).to_be_visible()
