"""A vendor's workbook through the pages, the client and the commands, on a real server."""

import re

from playwright.sync_api import expect

from tests.cli.support import command as command
from tests.importing.workbooks import as_workbook
from tests.report.browser import needs_chromium
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import cable_list, finished, propose
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service

pytestmark = needs_chromium

ROWS = [[f"<i>n{g // 8}", f"ib{g % 8}", f"<b>tor{g % 4}", f"swp{g // 4}"] for g in range(64)]
ROWS += [[f"<b>tor{n % 4}", f"up{n // 4}", f"sp{n // 12}", f"swp{n}"] for n in range(24)]
ROWS += [[f"<b>tor{n % 4}", f"up{9 + n // 4}", "sp2", f"swp{n}", "<u>later"] for n in range(12)]
WORKBOOK = as_workbook({"Links": [["Host", "Port", "Switch", "Port", "Phase"], *ROWS]})


def test_a_workbook_is_scored_by_the_forms_answers_and_exported_with_its_names(
    page, service, command, tmp_path, monkeypatch, caplog
):
    campaign = finished(page, service, 3)
    (path := tmp_path / "acme.xlsx").write_bytes(WORKBOOK)
    page.get_by_label("Cable list").set_input_files(path)
    page.get_by_role("button", name="Score it").click()
    expect(page.locator("#answers")).to_contain_text("'<u>later' (12 rows")
    expect(page.locator("#answers")).to_contain_text("lacks speeds")
    expect(page.get_by_label("nics")).to_have_value(re.compile('"ib0","ib1"'))

    page.get_by_label("Switches in the quote").fill("6")
    page.get_by_label("Links in the quote").fill("88")
    page.get_by_role("button", name="Confirm and score it").click()
    expect(page.locator("#score [role=alert]")).to_contain_text("7 switches where 6 are expected")
    page.get_by_label("Phase=<u>later").select_option("Left out")
    with page.expect_response("**/evaluations") as answer:
        page.get_by_role("button", name="Confirm and score it").click()
    key = answer.value.json()["key"]
    expect(page.locator("#score .notes")).to_contain_text("8 hosts of 8 GPUs, from '<i>n0'")
    design = page.locator(f".design[data-key='{key}']")
    with page.expect_download() as download:
        design.get_by_role("button", name="topology.dot").click()
    assert '"<i>n7":"ib7" -- "<b>tor3":"swp15"' in download.value.path().read_text()
    design.get_by_role("button", name="SimAI").click()
    expect(design.locator(".notes")).to_contain_text("merges 24 parallel links")
    expect(design).to_contain_text("<b>tor")

    with page.expect_download() as download:
        page.get_by_role("link", name="Save this mapping").click()
    download.value.save_as(tmp_path / download.value.suggested_filename)

    (tmp_path / "short.csv").write_text("Host,Port,Switch,Port\nn1,ib0,tor1,1\n")
    page.get_by_label("Cable list").set_input_files(tmp_path / "short.csv")
    page.get_by_role("button", name="Score it").click()
    expect(page.locator("#score [role=alert]")).to_contain_text("has 8 hosts")
    expect(page.locator("#score .notes")).to_have_count(0)

    assert campaign.score(path).key == key and "acme.xlsx: 8 hosts of 8" in caplog.text
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
    scored = command("score", campaign.id, path, "--json")
    assert scored.json["key"] == key and scored.err.count("8 hosts of 8") == 1


def test_a_list_is_marked_on_the_page_until_its_counts_are_given(page, service):
    finished(page, service, 3)
    rows = [f"gpu{gpu},sw{leaf % 2},400" for gpu, leaf in enumerate([1, 0, 2, 3, 0, 1, 2, 3] * 8)]
    key = propose(page, "cheap.csv", text := "\n".join(["a,b,gbps", *rows]))
    expect(page.locator(f"#about-{key}")).to_contain_text("cheap.csv; counts not checked")
    expect(page.locator("#pick")).to_contain_text("The counts of cheap.csv are not checked")
    expect(page.locator("#pick table")).not_to_contain_text(key[:8])

    page.get_by_label("Switches in the quote").fill("2")
    page.get_by_label("Links in the quote").fill("64")
    assert propose(page, "cheap.csv", text) == key
    expect(page.locator("#score .notes")).to_contain_text("Counts checked")
    for place in "#pick", f"#about-{key}":
        expect(page.locator(place)).not_to_contain_text("not checked")


def test_a_list_can_be_sent_before_the_front_has_loaded(page, service):
    finished(page, service, 3)
    held = []
    page.route(re.compile("have="), lambda route: held.append(route), times=1)
    page.reload()
    key = propose(page, "early.csv", cable_list(8, 2))
    expect(page.locator(f"#about-{key}")).to_contain_text("early.csv")
    assert held


def test_a_pasted_mapping_s_counts_outlast_its_questions(page, service, tmp_path):
    finished(page, service, 3)
    (path := tmp_path / "acme.xlsx").write_bytes(WORKBOOK)
    page.get_by_label("Cable list").set_input_files(path)
    page.get_by_label("Mapping, if").fill("expect: {switches: [4, 2], links: 88}")
    page.get_by_role("button", name="Score it").click()
    confirm = page.get_by_role("button", name="Confirm and score it")
    expect(confirm).to_be_enabled()
    with page.expect_response("**/evaluations") as answer:
        confirm.click()
    assert "are expected" in answer.value.json().get("error", "")
    expect(confirm).to_be_enabled()
    page.get_by_label("Phase=<u>later").select_option("Left out")
    confirm.click()
    expect(page.locator("#score .notes")).to_contain_text("Counts checked")
