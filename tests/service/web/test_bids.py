"""Bids are compared as they will run and cost, by every way in, on a real server."""

import pytest
from msgspec import to_builtins
from playwright.sync_api import expect

from tests.cli.support import command as command
from tests.cli.support import write_campaign
from tests.report.browser import needs_chromium
from tests.report.test_offers import offers
from tests.service.web.test_picks import get
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service


def bids():
    file = offers() | {"ownership": {"years": 5, "price_per_kwh": 0.12, "pue": 1.3}}
    acme, dear = file["offers"]
    acme |= {"link_efficiency": 0.95, "failures": {"switch_per_year": 0.02}}
    dear |= {"link_efficiency": 0.3, "port_pairing": "best"}
    dear["hardware"]["switches"] = [own | {"price": 100} for own in dear["hardware"]["switches"]]
    return file | {"search": {"evaluations": 120}}


@pytest.fixture(scope="module")
def campaign(service):
    campaign = service.client.submit(bids())
    campaign.wait()
    return campaign


@pytest.fixture
def signed_in(service, monkeypatch):
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)


@pytest.mark.usefixtures("signed_in")
def test_a_filter_on_the_order_leaves_out_what_it_costs_to_run(service, campaign, command):
    pick = campaign.pick().pick
    most = int(pick.order_cost) + 1
    assert most < pick.cost and campaign.pick(max_order=most).pick.key == pick.key
    less = campaign.pick(max_order=most - 2)
    assert less.settled and less.pick.order_cost <= most - 2
    assert get(service, campaign, "pick", max_order=most - 2).json()["pick"]["key"] == less.pick.key
    said = " ".join(command("shortlist", campaign.id, "--max-order", most).out.split())
    assert pick.key[:8] in said and "of replaced parts" in said and "a PUE of 1.3" in said
    members = command("front", campaign.id, "--max-order", most, "--json").json["members"]
    assert members and all(each["order_cost"] <= most for each in members)
    assert float(campaign.bill(pick).order_cost) == pick.order_cost


@needs_chromium
def test_a_page_filters_by_the_order_and_shows_the_running_apart(service, campaign, page):
    most = int(campaign.pick().pick.order_cost) - 1
    key = campaign.pick(max_order=most).pick.key
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    page.get_by_label("Largest order").fill(str(most))
    expect(page.locator("#choice h2:visible")).to_contain_text(f"within the filters: {key[:8]}")
    expect(page.locator(f".design[data-key='{key}']")).to_contain_text("for replaced parts")


DECIDES = "Offer acme's link_efficiency of 0.95 decides the winner: dear wins if it is under about"


@pytest.mark.usefixtures("signed_in")
def test_the_recommendation_says_which_claim_decides(service, campaign, command, tmp_path):
    answer = campaign.pick()
    assert [claim.decides for claim in answer.claims] == [True, False, True, False]
    assert any(note.startswith(DECIDES) for note in answer.notes)
    served = get(service, campaign, "claims").json()
    assert served == get(service, campaign, "pick").json()["claims"] == to_builtins(answer.claims)
    assert DECIDES in " ".join(command("shortlist", campaign.id).out.split())


def test_a_search_under_another_value_confirms_the_change(campaign):
    at = campaign.pick().claims[0].turns_at
    futures = [{"offers": [{"name": "acme", "link_efficiency": at * by}]} for by in (1.1, 0.8)]
    found = campaign.whatif(*futures).futures
    assert [future.best.design.offer for future in found] == ["acme", "dear"]


def test_a_run_and_its_report_say_so_too(command, tmp_path):
    file = write_campaign(tmp_path / "bids.json", bids() | {"search": {"evaluations": 20}})
    assert DECIDES in " ".join(
        command("run", file, "--out", tmp_path / "out", "--workers", 1).out.split()
    )
    assert "decides the winner" in (tmp_path / "out" / "report.html").read_text()


@needs_chromium
def test_a_page_weighs_the_claims_for_its_question(service, campaign, page):
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    expect(page.locator("#claims:visible")).to_contain_text(DECIDES)
    page.get_by_label("Budget").fill("1")
    expect(page.locator("#claims")).to_be_hidden()
