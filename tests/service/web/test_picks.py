"""The pick and the bill are the same from the API, the Python client, a command and a page."""

import csv
import json
from decimal import Decimal

import httpx
import msgspec
import pytest
from playwright.sync_api import expect

from fabricsearch.client import Client, InputError, Saved
from fabricsearch.report.recommendation import BillOfMaterials, Recommendation
from tests.cli.support import command as command
from tests.report import samples
from tests.report.browser import needs_chromium, tab
from tests.service.web.test_pages import sign_in
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import cable_list
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service


def searched(service):
    """A campaign with a question left open. One so small may settle all of them with its own."""
    values = json.loads(samples.campaign_text(evaluations=150))
    for seed in range(30):
        campaign = service.client.submit(values | {"search": values["search"] | {"seed": seed}})
        campaign.wait()
        if unsettled_budget(service, campaign):
            return campaign
    raise AssertionError("every budget is settled")


@pytest.fixture(scope="module")
def campaign(service):
    return searched(service)


def get(service, campaign, path, token=None, **query):
    headers = {"Authorization": f"Bearer {token or service.admin_token}"}
    url = f"{service.url}/v1/campaigns/{campaign.id}/{path}"
    return httpx.get(url, params=query, headers=headers, timeout=300, verify=False)


def unsettled_budget(service, campaign):
    """One that leaves wirings whose final scores the campaign has not needed."""
    for budget in sorted(int(member.cost) + 1 for member in campaign.front().members):
        questions = {"max_cost": budget}, {"max_cost": budget, "gpu_price": 20_000}
        if not any(get(service, campaign, "question", **q).json()["settled"] for q in questions):
            return budget
    return None


def test_every_interface_gives_one_pick(service, campaign, command, monkeypatch):
    question = {"gpu_price": 20_000, "max_cost": unsettled_budget(service, campaign)}
    before = campaign.status().all_saved
    provisional = get(service, campaign, "pick", **question).json()
    assert not provisional["settled"] and "provisional" in " ".join(provisional["notes"])
    assert campaign.status().all_saved == before

    answer = campaign.pick(**question)
    assert answer.settled and answer.pick.stage == "final" and answer.gpu_price == 20_000
    assert answer.pick.cost <= question["max_cost"]
    costs = [choice.training_cost for choice in answer.choices]
    assert answer.choices[0].result == answer.pick and costs[0] == min(costs)
    served = get(service, campaign, "pick", **question).content
    assert msgspec.json.decode(served, type=Recommendation) == answer

    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
    options = "--gpu-price", 20_000, "--max-cost", question["max_cost"], "--json"
    listed = json.loads(command("shortlist", campaign.id, *options).out)
    assert listed == json.loads(served)["shortlist"]


def test_a_question_with_no_answer_or_no_sense_says_so(service, campaign):
    assert campaign.pick(max_cost=1).pick is None
    assert get(service, campaign, "pick", max_cost="1").json()["pick"] is None
    assert get(service, campaign, "pick", max_cost="lots").status_code == 422
    assert get(service, campaign, f"results/{'0' * 32}/bill").status_code == 404
    with pytest.raises(InputError):
        campaign.pick(gpu_price=-1)
    stranger = service.client.create_token("strangers").secret
    for path in "pick", f"results/{campaign.pick().pick.key}/bill":
        assert get(service, campaign, path, stranger).status_code == 404


def test_every_interface_gives_one_bill(service, campaign, command, monkeypatch, tmp_path):
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
    own = campaign.score({"kind": "cables", "csv": cable_list(8, 2)}, "fine")
    assert campaign.bill() == campaign.bill(campaign.pick().pick)
    for result in campaign.pick().pick, own:
        bill = campaign.bill(result)
        assert bill.key == result.key and bill.cost == Decimal(str(result.cost))
        served = get(service, campaign, f"results/{result.key}/bill").content
        assert msgspec.json.decode(served, type=BillOfMaterials) == bill
        command("export", campaign.id, result.key, "--format", "bom", "--out", tmp_path / "bom.csv")
        rows = csv.DictReader((tmp_path / "bom.csv").read_text().splitlines())
        exported = [(row["name"], Decimal(row["quantity"]), Decimal(row["total"])) for row in rows]
        assert exported == [(line.name, line.quantity, line.total) for line in bill.lines]


@needs_chromium
def test_a_page_settles_a_question_and_an_archive_calls_it_provisional(service, page, tmp_path):
    campaign = searched(service)
    budget = unsettled_budget(service, campaign)
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    expect(page.locator("#pick h2")).to_contain_text(campaign.pick().pick.key[:8])
    page.evaluate(
        """() => {
        window.said = [];
        const doing = document.getElementById("doing");
        new MutationObserver(() => said.push(doing.textContent)).observe(doing, {childList: true});
    }"""
    )
    page.get_by_label("GPU price").fill("20k")
    page.get_by_label("Budget").fill(str(budget))
    expect(page.locator("#pick")).to_contain_text("The screened wirings that would win")
    expect(page.locator("#doing")).to_be_hidden()
    assert any(page.evaluate("said"))
    answer = get(service, campaign, "pick", gpu_price=20_000, max_cost=budget).json()
    key = answer["pick"]["key"]
    assert answer["settled"] and "20,000 a GPU" in page.locator("#pick").inner_text()
    assert f"within the filters: {key[:8]}" in page.locator("#pick h2").inner_text()
    expect(page.locator(".design")).to_have_attribute("data-key", key)
    cards = page.locator(".finalist").evaluate_all("cards => cards.map(c => c.dataset.key)")
    assert cards == [finalist["result"]["key"] for finalist in answer["shortlist"]]

    # A proposal with only screen scores is no mark on the plot, and yet a challenger.
    with page.expect_response("**/answer?*"):
        campaign.score({"kind": "cables", "csv": cable_list(4, 3)}, "screen")
    expect(page.locator("#doing")).to_be_hidden()

    page.get_by_label("GPU price").fill("20.000")
    expect(page.get_by_text('"20.000" cannot be read')).to_be_visible()
    expect(page.get_by_role("heading", name="No recommendation")).to_be_visible()
    page.get_by_label("GPU price").fill("")
    page.get_by_label("Budget").fill("")
    expect(page.locator("#pick h2")).to_contain_text(f"Recommended: {campaign.pick().pick.key[:8]}")

    campaign.archive(tmp_path / "a.zip")
    assert Saved(tmp_path / "a.zip").pick(gpu_price=20_000, max_cost=budget).settled
    assert campaign.pick(gpu_price="20k", max_cost=budget).settled
    page.get_by_label("Budget").fill(str(budget))
    expect(page.locator("#pick")).to_contain_text("provisional")
    assert not campaign.pick(max_cost=budget).settled


@needs_chromium
def test_a_viewer_reads_a_provisional_pick_and_changes_nothing(service, browser):
    campaign = searched(service)
    budget, before = unsettled_budget(service, campaign), campaign.status().all_saved
    secret = service.client.create_token("admin", "viewer").secret
    with Client([service.url], secret) as viewer:
        answer = viewer.campaign(campaign.id).pick(max_cost=budget)
        assert answer.pick and not answer.settled
    with tab(browser) as page:
        page.goto(service.url)
        sign_in(page, secret)
        expect(page.locator("#campaigns")).to_be_visible()
        expect(page.locator("#submit")).to_be_hidden()
        held = []
        page.route("**/ui/campaigns/*?*", lambda route: held.append(route), times=1)
        page.goto(f"{service.url}/#/campaigns/{campaign.id}")
        page.get_by_label("Budget").fill(str(budget))  # Before the front has arrived.
        held.pop().continue_()
        expect(page.locator("#doing")).to_contain_text("this token only reads")
        expect(page.locator("#pick")).to_contain_text("provisional")
        for form in "#extend", "#score":
            expect(page.locator(form)).to_be_hidden()
    assert campaign.status().all_saved == before
    stranger = service.client.create_token("strangers", "viewer").secret
    assert get(service, campaign, "pick", stranger).status_code == 404
