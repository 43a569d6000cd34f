"""A page keeps its user's place, says what is happening, and gives advice that works."""

import json
import re
import shlex
from itertools import combinations
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

from fabricsearch.cli.local.report import write_report_file
from fabricsearch.decision.filters import Question
from fabricsearch.fabric.design import CableList
from fabricsearch.report import pages
from fabricsearch.simulate.explanation import StepParts
from tests.cli.support import command as command
from tests.cli.support import service_in
from tests.fabric.test_site import halls, routes, stated
from tests.report import samples
from tests.report.browser import needs_chromium, tab
from tests.service.web.test_pages import sign_in
from tests.service.web.test_sheets import WORKBOOK
from tests.service.web.test_staleness import until_one_is_held
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import cable_list, finished
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service

pytestmark = needs_chromium

CHEAP = json.dumps({"name": "cheap GPUs", "cluster": {"gpu_price": 500}})
UNEVEN = cable_list(4, 3).rpartition("\n")[0]
"""One leaf lacks an uplink, so no search finds it and gives it a fine score."""


def file_of(evaluations, prefix=""):
    return json.loads(samples.campaign_text(prefix, evaluations))


@pytest.fixture(scope="module")
def campaign(service):
    (campaign := service.client.submit(file_of(150))).wait()
    return campaign


def address_of(service, campaign, query=""):
    return f"{service.url}/#/campaigns/{campaign.id}{query}"


def unplotted(page, service, campaign, stage):
    """Return the key of a wiring that has scores of the stage, and is not on its page."""
    shown = page.request.get(
        f"{service.url}/ui/campaigns/{campaign.id}?stage={stage}",
        headers={"Authorization": f"Bearer {service.admin_token}"},
    ).text()
    return next(r.key for r in campaign.results(stage) if r.cost and r.key not in shown)


def test_the_list_says_that_no_worker_is_there(browser, tmp_path):
    with service_in(tmp_path, workers=0) as idle, tab(browser) as page:
        idle.client.submit(file_of(1000))
        page.goto(idle.url)
        sign_in(page, idle.admin_token)
        expect(page.locator("#campaigns")).to_contain_text("waiting for a worker")


def test_a_wiring_that_is_only_read_stays_open_when_fine_scores_arrive(page, service, campaign):
    key = campaign.score(UNEVEN, "screen", name="screened").key
    polls = f"**/ui/campaigns/{campaign.id}?*"
    page.route(polls, lambda route: route.continue_(url=f"{route.request.url}&stage=screen"))
    page.goto(address_of(service, campaign))
    page.locator(f"#about-{key} [data-show='{key}']").click()
    expect(page.locator(".design:not(.muted)")).to_be_visible()
    page.locator(".design").evaluate("design => { window.opened = design }")
    page.unroute(polls)
    expect(page.locator("#heading .badge")).to_have_text("fine")
    assert page.evaluate("opened.checkVisibility()")
    assert "stays open with screen scores" in page.locator("#absent").inner_text()


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_a_link_opens_a_beaten_wiring_and_goes_to_it(page, service, campaign, stage):
    key = unplotted(page, service, campaign, stage)
    page.goto(address_of(service, campaign, f"?stage={stage}&open={key}"))
    expect(page.locator(f".design[data-key='{key}']:not(.muted)")).to_be_visible()
    expect(page.locator("#designs h2")).to_be_in_viewport()
    expect(page.locator("#overtaken")).to_contain_text("beats it")
    with page.expect_download() as download:
        page.get_by_role("button", name="Bill of materials").click()
    assert download.value.suggested_filename.startswith(key[:8])


def test_a_link_opens_a_wiring_that_has_only_a_screen(page, service, campaign):
    key = campaign.score(UNEVEN, "screen", name="screened").key
    page.goto(address_of(service, campaign, f"?open={key}"))
    expect(page.locator(f".design[data-key='{key}']:not(.muted)")).to_be_visible()
    expect(page.locator("#absent")).to_contain_text("stays open with screen scores")
    expect(page.locator("#comparison")).to_contain_text("These are screen scores")


def test_a_linked_wiring_outlasts_any_number_of_switches_of_the_scores(page, service, campaign):
    key = campaign.score(cable_list(4, 2), "fine", name="switched").key
    campaign.score(cable_list(4, 2), "screen", name="switched")

    def without_it(route):
        """Only the page of fine scores plots it."""
        shown = route.fetch(url=re.sub(r"have=\w*", "have=", route.request.url)).json()
        marks = [m for m in shown["marks"] if m["key"] != key or shown["stage"] == "fine"]
        route.fulfill(json=shown | {"marks": marks, "parts": shown["parts"] | {"shortlist": ""}})

    page.route(f"**/ui/campaigns/{campaign.id}?*", without_it)
    page.goto(address_of(service, campaign, f"?open={key}"))
    for stage in "screen", "fine", "screen":
        page.get_by_label("Scores").select_option(stage)
        expect(page.locator("#heading .badge")).to_have_text(stage)
        expect(page.locator("#designs")).to_be_visible()
        expect(page.locator("#absent")).to_be_hidden()
    page.unroute_all(behavior="ignoreErrors")


def test_a_link_goes_to_a_member_of_the_front(page, service, campaign):
    key = campaign.front().members[0].key
    page.goto(address_of(service, campaign, f"?open={key}"))
    expect(page.locator(".design:not(.muted)")).to_be_visible()
    expect(page.locator("#designs h2")).to_be_in_viewport()


def test_a_link_to_an_unknown_wiring_says_so(page, service, campaign):
    page.goto(address_of(service, campaign, f"?open={'0' * 32}"))
    expect(page.locator("#absent")).to_have_text("The campaign has kept no scores of 00000000.")
    expect(page.locator("#absent")).to_be_in_viewport()


def test_each_command_in_a_served_campaign_s_report_works(
    service, browser, command, tmp_path, monkeypatch
):
    (own := service.client.submit(file_of(1))).wait()
    write_report_file(own.whole_overview(), file := tmp_path / "report.html", 1, own)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
    with tab(browser, offline=True) as page:
        page.goto(file.as_uri())
        expect(page.locator(".design pre")).to_be_visible()
        assert "run's folder" not in page.content()
        unstudied = page.evaluate("key => storedDesign(key.slice(0, 8))", own.pick().pick.key)
        advice = page.locator(".design pre").all_inner_texts() + re.findall("<pre>(.*)<", unstudied)
        assert f"fabricsearch whatif {own.id}`" in page.locator("#firmness").inner_text()
    assert len(advice) == 3
    for line in advice:
        assert command(*shlex.split(line)[1:]).status == 0


@pytest.mark.parametrize("speeds", ["400, 400", "[400, 400]", "400G"])
def test_a_mapping_s_lists_need_no_brackets(page, service, campaign, tmp_path, speeds):
    page.goto(address_of(service, campaign))
    (path := tmp_path / "acme.xlsx").write_bytes(WORKBOOK)
    page.get_by_label("Cable list").set_input_files(path)
    page.get_by_role("button", name="Score it").click()
    page.get_by_label("Speeds of the GPUs' links").fill(speeds)
    with page.expect_response("**/evaluations") as answer:
        page.get_by_role("button", name="Confirm and score it").click()
    assert answer.value.ok, answer.value.text()


def test_an_extension_is_confirmed_where_it_was_asked_for(page, service):
    own = finished(page, service, 5)
    try:
        page.get_by_label("New total").fill("1e30")
        assert page.get_by_label("New total").evaluate("field => field.validity.rangeOverflow")
        page.get_by_label("New total").fill("1000000")
        page.get_by_role("button", name="Extend").click()
        expect(page.locator("#extended")).to_contain_text("extended to 1,000,000 evaluations")
        expect(page.locator("#extended")).to_be_in_viewport()
    finally:
        own.cancel()
    expect(page.locator("#extended")).to_be_hidden()


def test_a_what_if_can_be_finished_after_a_reload_and_its_safest_wiring_opened(
    page, service, campaign
):
    held = []
    page.goto(address_of(service, campaign, "?gpu_price=20k"))
    page.route("**/whatif?*", lambda route: held.append(route), times=1)
    page.get_by_label("One more, as text").fill(CHEAP)
    page.get_by_role("button", name="Try the futures").click()
    until_one_is_held(page, held)
    page.reload()
    page.get_by_role("button", name="Finish it").click()
    page.get_by_role("button", name="Open the safest wiring").click()
    answer = campaign.last_whatif()
    assert (answer.today.gpu_price, answer.futures[0].name) == (20_000, "cheap GPUs")
    expect(page.locator("#designs h2")).to_contain_text(answer.safest.key[:8])
    expect(page.get_by_role("button", name="Try the futures")).to_be_enabled()
    page.reload()
    expect(page.locator("#futures")).to_be_visible()
    assert page.locator("#futures-unfinished").is_hidden()


def test_a_viewer_is_offered_no_form(service, browser):
    with tab(browser) as page:
        page.goto(f"{service.url}/#/tokens")
        sign_in(page, service.client.create_token("onlookers", "viewer").secret)
        expect(page.locator("#none")).to_have_text("No campaign yet.", use_inner_text=True)
        assert page.locator("form:visible, .notice:visible").count() == 0


def test_a_deleted_campaign_is_no_longer_offered_for_reuse(page, service):
    (own := service.client.submit(file_of(5))).cancel()
    expect(option := page.locator(f"option[value='{own.id}']")).to_be_attached()
    own.delete()
    expect(option).not_to_be_attached()


def test_back_does_not_show_the_last_team_s_question(page, service, campaign):
    page.goto(address_of(service, campaign, "?max_cost=60M"))
    expect(page.get_by_label("Budget")).to_have_value("60M")
    page.get_by_role("link", name="Campaigns").click()
    page.locator("#sign-out").click()
    page.go_back()
    expect(page).to_have_url(address_of(service, campaign))


def test_a_link_may_end_a_sentence_and_a_garbled_one_says_so(page, service, campaign):
    page.goto(address_of(service, campaign, "."))
    expect(page.locator("h1")).to_have_text("sample")
    page.goto(address_of(service, campaign, "%20and"))
    expect(page.locator("h1")).to_have_text("No such campaign")


def test_doubt_about_a_cancel_ends_once_the_campaign_has(page, service):
    own = service.client.submit(file_of(10**6))
    try:
        page.goto(address_of(service, own))
        page.route("**/cancel", lambda route: route.abort())
        page.locator("#cancel").click()
        expect(page.locator("#failure")).to_contain_text("may not have worked")
    finally:
        own.cancel()
    expect(page.locator("#failure")).to_be_hidden()


def test_a_bill_s_amounts_have_the_same_decimals(page, service, campaign):
    page.goto(address_of(service, campaign))
    bill = page.locator(".design section", has=page.get_by_text("Unit price"))
    expect(bill).to_be_visible()
    amounts = bill.locator("tbody td:is(:nth-child(4), :nth-child(5))").all_inner_texts()
    assert len({len(each.rpartition(".")[2]) for each in amounts}) == 1


CUT_OFF = """places => [...document.querySelectorAll(places)]
    .filter(cell => cell.getBoundingClientRect().right
        > cell.closest(".scroll, section").getBoundingClientRect().right + 1)
    .map(cell => cell.outerHTML)"""


@pytest.mark.parametrize("width", [1400, 1100, 390])
def test_no_figure_or_field_is_cut_off(page, service, campaign, width):
    key = campaign.score(cable_list(8, 3), "fine", name="Acme_quote_" * 7).key
    page.set_viewport_size({"width": width, "height": 900})
    page.goto(address_of(service, campaign))
    page.get_by_text("Names and other options").click()
    figures = f", .design th, #about-{key} th" * (width > 700)  # A phone's tables scroll.
    assert page.evaluate(CUT_OFF, f".design input, .design select{figures}") == []
    assert page.locator(".export-options label").evaluate_all(
        "labels => labels.every(label => label.getClientRects().length === 1)"
    )


def test_the_floor_shows_a_hall_that_only_cables_cross(page, service):
    site = {"halls": halls(8, 8), "routes": routes(AE=20, EB=20)}
    site["halls"].append({"name": "E", "racks": 0, "network_racks": 1})
    (own := service.client.submit(stated(site) | {"search": {"evaluations": 1}})).wait()
    rows = [f"gpu{gpu},leaf{gpu // 16},400" for gpu in range(128)]
    rows += [f"leaf{a},leaf{b},400" for a, b in combinations(range(8), 2)]
    mesh = own.score(CableList("\n".join(["a,b,gbps", *rows])), "fine")
    page.goto(address_of(service, own, f"?open={mesh.key}"))
    expect(page.locator(".floor")).to_contain_text("Hall E: only cables")
    expect(page.locator(".floor .route")).to_have_count(2)


def test_a_part_that_saves_time_gets_no_negative_bar(browser):
    parts = StepParts(1, 0, 0, 0, 0.5, 0, 0, neighbours_s=-0.01)
    explanation = SimpleNamespace(workloads={"job": SimpleNamespace(parts=parts)})
    with tab(browser) as page:
        dossier = SimpleNamespace(explanation=explanation)
        page.set_content(pages.render("breakdown.html", dossier=dossier))
        widths = page.locator("rect").evaluate_all("all => all.map(r => r.getAttribute('width'))")
    assert widths[-1] == "0.00%"


def test_a_small_price_is_suggested_as_it_was_typed():
    assert Question.read(gpu_price="500").options() == " --gpu-price 500"
