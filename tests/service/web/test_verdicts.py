"""What the pages say and keep, in a real browser, on a real server with a real worker."""

import json
import os

import pytest
from playwright.sync_api import expect

from fabricsearch.client import InputError, Saved
from tests.cli.support import command as command
from tests.cli.support import service_in
from tests.report import samples
from tests.report.browser import chromium, needs_chromium, tab
from tests.service.web.test_pages import id_in, sign_in, submit

pytestmark = needs_chromium


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("service"), workers=1) as service:
        yield service


@pytest.fixture(scope="module")
def browser():
    with chromium() as browser:
        yield browser


@pytest.fixture
def page(browser, service):
    with tab(browser) as page:
        page.goto(service.url)
        sign_in(page, service.admin_token)
        yield page


def finished(page, service, evaluations, **search):
    campaign = json.loads(samples.campaign_text(evaluations=evaluations))
    campaign["search"] |= search
    submit(page, json.dumps(campaign))
    expect(page.locator("#progress-line")).to_contain_text("done")
    return service.client.campaign(id_in(page))


def cable_list(gpus_a_leaf, uplinks):
    leaves = range(64 // gpus_a_leaf)
    rows = [f"gpu{gpu},tor{gpu // gpus_a_leaf},400" for gpu in range(64)]
    rows += [f"tor{leaf},spine{spine},400" for leaf in leaves for spine in range(uplinks)]
    return "\n".join(["a,b,gbps", *rows])


def propose(page, name, text):
    upload = {"name": name, "mimeType": "text/csv", "buffer": text.encode()}
    page.get_by_label("Cable list").set_input_files(upload)
    with page.expect_response("**/evaluations") as answer:
        page.get_by_role("button", name="Score it").click()
    expect(page.get_by_role("button", name="Score it")).to_be_enabled()
    return answer.value.json()["key"]


def title_at_the_top(page):
    return page.locator("#benchmarks h2").evaluate_all(
        "titles => titles.find(title => title.getBoundingClientRect().top >= 0).textContent"
    )


def test_a_known_proposal_gets_its_own_verdict_under_its_name(
    page, service, command, tmp_path, monkeypatch
):
    campaign = finished(page, service, 3)
    first = propose(page, "acme <b>.csv", cable_list(4, 2))
    for uplinks in range(2, 13):  # More than a page shows.
        campaign.score({"kind": "cables", "csv": cable_list(8, uplinks)}, "fine")
    assert propose(page, "again.csv", cable_list(4, 2)) == first
    notes = "yours: again.csv, acme <b>.csv; counts not checked"
    assert title_at_the_top(page) == f"What beats {first[:8]} ({notes})"

    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
    (tmp_path / "beta.csv").write_text(cable_list(16, 2))
    scoring = ("score", campaign.id, tmp_path / "beta.csv", "--stage", "fine")
    assert "(yours: beta.csv;" in command(*scoring).out
    assert "(yours: Beta Inc, beta.csv;" in command(*scoring, "--name", " Beta Inc").out
    assert command(*scoring, "--name", "x" * 200).status == 2

    quote = service.client.submit(campaign.input().model_dump(mode="json"), reuse=campaign.id)
    quote.wait()
    assert quote.proposals() == campaign.proposals()
    campaign.archive(tmp_path / "a.zip")
    assert Saved(tmp_path / "a.zip").proposals() == campaign.proposals()
    assert "yours: again.csv" in command("shortlist", tmp_path / "a.zip").out


def knee(page):
    return page.locator(".finalist", has_text="knee").get_attribute("data-key")


def test_order_it_follows_the_knee_through_an_extension(page, service):
    finished(page, service, 1, start_from_known=False)  # A textbook design would stay the knee.
    before = knee(page)
    expect(page.locator(".design")).to_have_attribute("data-key", before)
    page.get_by_label("New total").fill("60")
    page.get_by_role("button", name="Extend").click()
    expect(page.locator("#progress-line")).to_contain_text("done: 60 of 60")
    assert page.locator(".design").get_attribute("data-key") == knee(page) != before


def test_reuse_is_not_dropped_in_silence(page, service):
    earlier = finished(page, service, 3)
    page.get_by_role("link", name="Campaigns").click()
    page.get_by_label("reuse the scores of").select_option(earlier.id)
    submit(page, samples.campaign_text(evaluations=3, gpu_tflops=123))
    expect(page.locator("#progress-line")).to_contain_text("done")
    page.reload()
    assert "cluster.gpu_tflops" in page.locator("#heading:has(h1)").inner_text()


def test_a_refused_file_can_be_mended_and_submitted_again(page, tmp_path):
    file = tmp_path / "c.yaml"
    file.write_text("name: x\ncluster: {gpus: many}")
    page.get_by_label("File", exact=True).set_input_files(file)
    page.get_by_role("button", name="Submit").click()
    expect(page.locator("#submit .notice")).to_contain_text("c.yaml:2")
    file.write_text(samples.campaign_text(evaluations=3))
    os.utime(file, (0, file.stat().st_mtime + 60))
    choosers = []
    page.on("filechooser", lambda chooser: choosers.append(chooser))
    page.get_by_role("button", name="Submit").click()
    expect(page.locator("#submit .notice")).to_be_visible()
    assert "c.yaml has changed" in page.locator("#submit .notice").inner_text()
    while not choosers:
        page.wait_for_timeout(50)
    choosers[0].set_files(file)
    expect(page.locator("#progress-line")).to_contain_text("done")


def test_the_stage_the_filters_and_the_open_design_outlast_a_reload(page, service):
    finished(page, service, 3)
    page.get_by_label("Scores").select_option("screen")
    expect(page.locator("#heading")).to_contain_text("Screen scores")
    page.get_by_label("Budget").fill("60M")
    page.locator("#table [data-show]").last.click()
    opened = page.locator("#designs h2").inner_text()
    page.reload()
    assert "Screen scores" in page.locator("#heading:has(h1)").inner_text()
    assert page.get_by_label("Budget").input_value() == "60M"
    assert page.locator("#designs h2").inner_text() == opened


def test_spaces_around_a_team_s_name_make_no_second_team(service):
    assert service.client.create_token(" vision\u00a0").team == "vision"
    with pytest.raises(InputError, match="blank"):
        service.client.create_token(" ")


def test_a_sign_in_outlasts_a_change_of_address(browser, service):
    with tab(browser) as page:
        page.goto(service.url)
        page.get_by_label("Token").fill(service.admin_token)
        page.get_by_role("button", name="Sign in").evaluate(
            """(button) => {
                button.click();
                history.pushState(null, "", "#/");
                dispatchEvent(new HashChangeEvent("hashchange"));
            }"""
        )
        expect(page.locator("h1")).to_have_text("Campaigns")


def test_a_sign_in_outlasts_a_request_of_the_page_that_was_left(browser, service):
    with tab(browser) as page:
        page.goto(service.url)
        page.get_by_label("Token").fill(service.admin_token)
        assert page.evaluate("call('v1/whoami').catch(({ status }) => status)") == 401
        assert page.get_by_label("Token").input_value() == service.admin_token
        expect(page.locator("#sign-in .notice")).to_be_hidden()
