"""Offers compete on a real server, from the API, the Python client, commands and a page."""

import io

import pytest
from playwright.sync_api import expect
from python_calamine import CalamineWorkbook

from fabricsearch.client import InputError
from tests.cli.support import command as command
from tests.report.browser import needs_chromium
from tests.report.test_offers import offers
from tests.service.web.test_picks import get
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import cable_list, propose
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service


@pytest.fixture(scope="module")
def campaign(service):
    campaign = service.client.submit(offers())
    campaign.wait()
    return campaign


def test_each_offer_has_a_settled_best_within_one_budget(service, campaign):
    answer = campaign.pick()
    assert answer.settled and campaign.status().spent == 240
    winner, loser = answer.offers
    assert (winner.offer, winner.best) == ("acme", answer.pick) and loser.best.stage == "final"
    assert loser.wins_below < loser.best.cost
    served = get(service, campaign, "pick").json()
    assert [bid["wins_below"] for bid in served["offers"]] == [winner.wins_below, loser.wins_below]
    bill = campaign.bill("recommended@dear")
    assert bill.key == loser.best.key and float(bill.cost) == loser.best.cost
    assert all(line.name.startswith("dear") for line in bill.lines if line.kind == "switch")


def test_a_revised_bid_reuses_every_score_and_wins_below_its_price(service, campaign):
    loser, revised = campaign.pick().offers[1], offers()
    off = 1.001 - loser.wins_below / loser.best.cost
    revised["offers"][1]["hardware"]["discounts"] = [{"off": round(off, 5)}]
    revised["search"]["evaluations"] = 2
    heir = service.client.submit(revised, reuse=campaign.id)
    heir.wait()
    assert heir.status().reuse.startswith("All")
    assert heir.pick().pick.design.offer == "dear"


def test_a_wiring_has_a_key_and_scores_under_each_offer(campaign, tmp_path):
    long_list = {"kind": "cables", "csv": cable_list(8, 4).replace("tor", "t" * 100)}
    for designs in (
        ["fat-tree@acme", "fat-tree@dear"],
        [long_list | {"offer": offer} for offer in ("acme", "dear")],
    ):
        acme, dear = map(campaign.score, designs)
        assert (acme.design.offer, dear.design.offer) == ("acme", "dear")
        assert acme.key != dear.key and acme.cost < dear.cost == float(campaign.bill(dear).cost)
    assert dear.design.sha256 and dear.step_time_s < acme.step_time_s
    (path := tmp_path / "list.csv").write_text(long_list["csv"])
    assert campaign.score(path, offer="dear").key == dear.key
    for design in "fat-tree", long_list, long_list | {"offer": "other"}:
        with pytest.raises(InputError, match="the campaign has 'acme', 'dear'"):
            campaign.score(design)


def test_commands_give_a_vendor_only_its_own(service, campaign, command, monkeypatch, tmp_path):
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
    assert "would win below" in " ".join(command("shortlist", campaign.id).out.split())
    report = "report", campaign.id, "--no-prices", "--out", tmp_path / "r.html"
    assert command(*report).status == 2 and command(*report, "--offer", "dear").status == 0
    html = (tmp_path / "r.html").read_text()
    assert "dear-" in html and "acme" not in html
    assert get(service, campaign, "unpriced-report", offer="dear").text == html
    order = "export", campaign.id, "recommended@dear", "--format", "order", "--out"
    assert command(*order, tmp_path / "o.csv").status == 2
    assert command(*order, tmp_path / "o.xlsx").status == 0
    theirs = campaign.score("fat-tree@acme").key + "@dear"
    assert (
        command("score", campaign.id, theirs, "--json").json["key"]
        == campaign.score("fat-tree@dear").key
    )
    path = f"results/{campaign.pick().offers[1].best.key}/export"
    served = get(service, campaign, path, format="order")
    assert served.content == (tmp_path / "o.xlsx").read_bytes()
    stranger = service.client.create_token("strangers").secret
    for each in path, "unpriced-report":
        assert get(service, campaign, each, stranger).status_code == 404


@needs_chromium
def test_a_page_shows_the_offers_and_orders_from_one(service, campaign, page):
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    expect(page.locator("#pick")).to_contain_text("would win below")
    page.locator("#unpriced-offer").select_option("dear")
    with page.expect_download() as download:
        page.get_by_role("button", name="Report without prices").click()
    assert "dear-" in download.value.path().read_text()
    page.locator("#score select[name=offer]").select_option("dear")
    key = propose(page, "theirs.csv", cable_list(16, 2))
    with page.expect_download(timeout=120_000) as download:
        page.get_by_role("button", name="Order workbook").click(timeout=120_000)
    book = CalamineWorkbook.from_filelike(io.BytesIO(download.value.path().read_bytes()))
    facts = dict(book.get_sheet_by_name("Summary", load_merged_cells=False).to_python())
    assert (facts["Wiring"], facts["Offer"]) == (key, "dear")
